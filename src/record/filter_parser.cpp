// A recursive-descent parser for `where`. docs/filters.md has the grammar.
#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <ranges>
#include <set>

#include "base/error.h"
#include "base/number.h"
#include "record/address_set.h"
#include "record/filter.h"
#include "record/filter_graph.h"
#include "record/filter_lookups.h"
#include "record/filter_restriction.h"
#include "record/filter_tokenizer.h"
#include "record/protocol_names.h"
#include "record/timestamp.h"
#include "record/value.h"

namespace tercet {
namespace {

// The orderings of a left and a right operand for which a comparison holds.
struct Comparison {
  std::string_view symbol;
  bool accepts_less;
  bool accepts_equal;
  bool accepts_greater;
};

constexpr auto kComparisons = std::to_array<Comparison>({{"=", false, true, false},
                                                         {"!=", true, false, true},
                                                         {"<>", true, false, true},
                                                         {"<", true, false, false},
                                                         {"<=", true, true, false},
                                                         {">", false, false, true},
                                                         {">=", false, true, true}});

// Parses a number such as 0x1F.
std::optional<Word> parse_hexadecimal(std::string_view text) {
  if (!boost::istarts_with(text, "0x")) return std::nullopt;
  Word value = 0;
  const auto [end, error] = std::from_chars(text.begin() + 2, text.end(), value, 16);
  return error == std::errc{} && end == text.end() ? std::optional(value) : std::nullopt;
}

class FilterParser : FilterTokenizer {
 public:
  FilterParser(const Schema& schema, std::string_view text, FilterGraph& graph, std::optional<int64_t> now_unix_ms = {})
      : FilterTokenizer(text),
        schema_(schema),
        end_time_(find_end_time_term(schema)),
        graph_(graph),
        now_unix_ms_(now_unix_ms) {
    check_filter_size(text, text.starts_with('@') || text.contains("@'") ? kMaxExpandedFilterBytes : kMaxFilterBytes);
    if (end_time_) schema_.columns.push_back(get_term_column(schema, *end_time_));
  }

  // After parse_expression, returns the text with its relative times resolved.
  std::string get_resolved_text() const { return resolved_text_ + std::string(text_.substr(resolved_offset_)); }

  FilterNodeIndex parse_expression() {
    return parse_with_position([&] {
      std::vector<FilterNodeIndex> conditions;
      while (conditions.size() < kMaxFilterRestrictionCount && is_at_restriction())
        conditions.push_back(parse_restriction());
      if (token_.kind != TokenKind::kEnd) conditions.push_back(parse_disjunction(0));
      check_token(token_.kind == TokenKind::kEnd, "\"and\", \"or\" or the end");
      return graph_.add_and(conditions);
    });
  }

 private:
  bool is_end_time(size_t column) const { return end_time_ && column + 1 == schema_.columns.size(); }

  bool is_at_restriction() const {
    return token_.kind == TokenKind::kSymbol && token_.text == "@" && offset_ < text_.size() &&
           is_digit(text_[offset_]);
  }

  // What restrict_filter writes.
  FilterNodeIndex parse_restriction() {
    expect_token("@");
    const size_t column = try_parse_number<size_t>(token_.text).value_or(SIZE_MAX);
    check_token(column < schema_.columns.size() && schema_.columns[column].type.get_word_count() == 1,
                "the index of a one-word column");
    read_token();
    return add_ranges(column, parse_restriction_ranges(parse_literal().text));
  }

  FilterNodeIndex parse_disjunction(size_t depth) {
    std::vector<FilterNodeIndex> alternatives;
    do {
      std::vector<FilterNodeIndex> conditions;
      do {
        conditions.push_back(parse_condition(depth));
      } while (accept_token("and"));
      alternatives.push_back(graph_.add_and(conditions));
    } while (accept_token("or"));
    return graph_.add_or(alternatives);
  }

  FilterNodeIndex parse_condition(size_t depth) {
    check_input(depth <= kMaxFilterDepth, "the expression is nested deeper than {} levels", kMaxFilterDepth);
    if (accept_token("not")) return graph_.add_not(parse_condition(depth + 1));
    if (!accept_token("(")) return parse_predicate();
    const FilterNodeIndex node = parse_disjunction(depth + 1);
    expect_token(")");
    return node;
  }

  FilterNodeIndex parse_predicate() {
    check_input(++predicate_count_ <= kMaxFilterPredicateCount,
                "the expression has more than {} comparisons; use \"in (...)\" for a list", kMaxFilterPredicateCount);
    if (accept_token("@")) return parse_stored_lookup();
    if (token_.kind == TokenKind::kNumber || token_.kind == TokenKind::kText) {
      const Token literal = read_token();
      Comparison comparison = parse_comparison();
      std::swap(comparison.accepts_less, comparison.accepts_greater);
      return compare_with_literal(parse_column(), comparison, literal);
    }
    const size_t column = parse_column();
    if (accept_token("&")) return parse_mask_test(column);
    if (accept_token("not")) {
      const auto node = parse_membership(column);
      check_token(node.has_value(), "\"in\", \"between\" or \"<<=\"");
      return graph_.add_not(*node);
    }
    if (const auto node = parse_membership(column)) return *node;
    const Comparison comparison = parse_comparison();
    if (find_column()) return compare_columns(column, comparison, parse_column());
    return compare_with_literal(column, comparison, parse_literal());
  }

  FilterNodeIndex parse_mask_test(size_t column) {
    const auto& [name, type] = schema_.columns[column];
    check_input(type.is_unsigned(), "a mask needs an unsigned column, but \"{}\" has type {}", name,
                format_column_type(type));
    const Word mask = parse_bits();
    const bool is_negated = accept_token("!=") || accept_token("<>");
    check_token(is_negated || accept_token("="), "= or != after a mask");
    const FilterNodeIndex node = graph_.add_mask(schema_.get_first_word(column), mask, parse_bits());
    return is_negated ? graph_.add_not(node) : node;
  }

  Word parse_bits() {
    const auto bits = parse_hexadecimal(token_.text).or_else([&] { return try_parse_number<Word>(token_.text); });
    check_token(token_.kind == TokenKind::kNumber && bits, "an unsigned integer below 2^64, such as 18 or 0x12");
    read_token();
    return bits.value_or(0);
  }

  std::optional<FilterNodeIndex> parse_membership(size_t column) {
    if (accept_token("between")) {
      const Boundary begin = locate_token(column, parse_literal()).begin;
      expect_token("and");
      return add_ranges(column, {{begin, locate_token(column, parse_literal()).end}});
    }
    const bool is_prefix_test = accept_token("<<=");
    if (!is_prefix_test && !accept_token("in")) return std::nullopt;
    if (is_prefix_test && accept_token("@")) return parse_address_set(column);
    const bool is_list = accept_token("(");
    check_token(is_list || is_prefix_test, "\"(\"");
    const ColumnType type = schema_.columns[column].type;
    const bool is_address = type.kind == TypeKind::kIp || type.kind == TypeKind::kIpv4;
    std::vector<ValueRange> ranges;
    do {
      const Token literal = parse_literal();
      if (is_prefix_test || (is_address && literal.text.contains('/'))) {
        check_quoting(column, literal);
        std::ranges::copy(locate_prefix(type, literal.text), std::back_inserter(ranges));
      } else {
        ranges.push_back(locate_token(column, literal));
      }
    } while (is_list && accept_token(","));
    if (is_list) expect_token(")");
    return add_ranges(column, std::move(ranges));
  }

  // What LookupExpander writes for a lookup.
  FilterNodeIndex parse_address_set(size_t column) {
    check_token(token_.kind == TokenKind::kText, "an address set");
    const ColumnType type = schema_.columns[column].type;
    std::vector<Word> boundaries = decode_address_set(type, token_.text);
    read_token();
    return graph_.add_set(schema_.get_first_word(column), type.get_word_count(), std::move(boundaries));
  }

  // What resolve_stored_lookups writes for a lookup.
  FilterNodeIndex parse_stored_lookup() {
    const auto [name, table] = parse_table_reference(parse_literal().text);
    std::vector<size_t> columns;
    do {
      columns.push_back(parse_column());
    } while (accept_token(","));
    const ColumnTerm term = make_lookup_term(schema_, name, table.key_count, columns);
    expect_token("in");
    expect_token("(");
    std::set<std::string> labels;
    while (token_.kind == TokenKind::kText) labels.insert(read_token().text);
    expect_token(")");
    return graph_.add_term({term, term.list_source_words(schema_), table, {std::from_range, labels}}, {});
  }

  Comparison parse_comparison() {
    const auto* match = std::ranges::find(kComparisons, token_.text, &Comparison::symbol);
    check_token(token_.kind == TokenKind::kSymbol && match != kComparisons.end(),
                "one of = != < <= > >= <<= in between");
    read_token();
    return *match;
  }

  std::optional<size_t> find_column() const {
    if (!token_.is_name()) return std::nullopt;
    const auto match = std::ranges::find_if(
        schema_.columns, [&](const Column& column) { return boost::iequals(column.name, token_.text); });
    return match == schema_.columns.end() ? std::nullopt : std::optional<size_t>(match - schema_.columns.begin());
  }

  size_t parse_column() {
    check_token(token_.is_name(), "a column name");
    check_input(!boost::iequals(token_.text, "sign"),
                "a filter cannot name \"sign\": it must select a record and its retraction alike");
    const std::optional<size_t> match = find_column();
    const size_t column = match ? *match : schema_.get_column_index(token_.text.substr(0, 128));
    read_token();
    return column;
  }

  Token parse_literal() {
    check_token(token_.kind == TokenKind::kNumber || token_.kind == TokenKind::kText || token_.kind == TokenKind::kName,
                "a number or text in single quotes");
    return read_token();
  }

  void check_quoting(size_t column, const Token& literal) {
    error_offset_ = literal.offset;
    const auto& [name, type] = schema_.columns[column];
    const bool is_number = literal.kind == TokenKind::kNumber && parse_decimal(literal.text);
    check_input(literal.kind == TokenKind::kText || (is_number && type.kind <= TypeKind::kIpv4),
                "{:.80} is not a value of column \"{}\" ({}); put addresses, times and text in single quotes",
                literal.text, name, format_column_type(type));
  }

  // Returns the text of the time that replaces `literal`.
  std::string replace_time(const Token& literal, int64_t unix_ms) {
    std::string time_text;
    append_value_text({TypeKind::kTimestamp}, std::array{encode_i64(unix_ms)}, time_text);
    const size_t offset = literal.offset + 1;  // After the opening quote.
    resolved_text_.append(text_.substr(resolved_offset_, offset - resolved_offset_)).append(time_text);
    resolved_offset_ = offset + literal.text.size();
    return time_text;
  }

  ValueRange locate_token(size_t column, const Token& literal) {
    if (const auto range = try_locate_code(schema_.columns[column], literal.text)) return *range;
    const ColumnType type = schema_.columns[column].type;
    check_quoting(column, literal);
    if (type.kind == TypeKind::kTimestamp && now_unix_ms_) {
      if (const auto time = parse_relative_time(literal.text, *now_unix_ms_))
        return locate_literal(type, replace_time(literal, *time));
    }
    const bool is_integer_address = type.kind == TypeKind::kIpv4 && literal.kind == TokenKind::kNumber;
    return locate_literal(is_integer_address ? ColumnType{TypeKind::kU32} : type, literal.text);
  }

  FilterNodeIndex add_ranges(size_t column, std::vector<ValueRange> ranges) {
    if (end_time_ && is_end_time(column))
      return graph_.add_term({*end_time_, end_time_->list_source_words(schema_)}, std::move(ranges));
    return graph_.add_ranges(schema_.get_first_word(column), schema_.columns[column].type.get_word_count(),
                             std::move(ranges));
  }

  FilterNodeIndex compare_with_literal(size_t column, const Comparison& comparison, const Token& literal) {
    const ValueRange equal_values = locate_token(column, literal);
    std::vector<ValueRange> ranges;
    if (comparison.accepts_less) {
      ranges.push_back({std::vector<Word>(schema_.columns[column].type.get_word_count()), equal_values.begin});
    }
    if (comparison.accepts_equal) ranges.push_back(equal_values);
    if (comparison.accepts_greater) ranges.push_back({equal_values.end, std::nullopt});
    return add_ranges(column, std::move(ranges));
  }

  FilterNodeIndex compare_columns(size_t left, const Comparison& comparison, size_t right) {
    check_input(!is_end_time(left) && !is_end_time(right),
                "end_time can be compared with a time, but not with a column");
    const ColumnType left_type = schema_.columns[left].type;
    const ColumnType right_type = schema_.columns[right].type;
    check_input(left_type == right_type || (left_type.is_unsigned() && right_type.is_unsigned()),
                "cannot compare columns of types {} and {}", format_column_type(left_type),
                format_column_type(right_type));
    const auto add_less = [&](size_t first, size_t second) {
      return graph_.add_less(schema_.get_first_word(first), schema_.get_first_word(second), left_type.get_word_count());
    };
    // The orderings whose outcome differs from that of equal values.
    std::vector<FilterNodeIndex> orderings;
    if (comparison.accepts_less != comparison.accepts_equal) orderings.push_back(add_less(left, right));
    if (comparison.accepts_greater != comparison.accepts_equal) orderings.push_back(add_less(right, left));
    const FilterNodeIndex node = graph_.add_or(orderings);
    return comparison.accepts_equal ? graph_.add_not(node) : node;
  }

  Schema schema_;  // With `end_time_` as a further column.
  std::optional<ColumnTerm> end_time_;
  FilterGraph& graph_;
  std::optional<int64_t> now_unix_ms_;
  std::string resolved_text_;  // Replaces the text before `resolved_offset_`.
  size_t resolved_offset_ = 0;
  size_t predicate_count_ = 0;
};

}  // namespace

FilterNodeIndex parse_filter(const Schema& schema, std::string_view where, FilterGraph& graph) {
  return FilterParser(schema, where, graph).parse_expression();
}

std::string resolve_time_literals(const Schema& schema, std::string_view where, int64_t now_unix_ms) {
  const auto may_be_relative = [](auto text) {
    return boost::istarts_with(std::string_view(text), "now") || boost::istarts_with(std::string_view(text), "today");
  };
  if (std::ranges::none_of(std::views::split(where, '\''), may_be_relative)) return std::string(where);
  FilterGraph graph;
  FilterParser parser(schema, where, graph, now_unix_ms);
  parser.parse_expression();
  return parser.get_resolved_text();
}

}  // namespace tercet
