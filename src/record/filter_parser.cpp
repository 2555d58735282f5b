// A recursive-descent parser for `where`. docs/filters.md has the grammar.
#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>

#include "base/error.h"
#include "base/number.h"
#include "record/address_set.h"
#include "record/filter.h"
#include "record/filter_graph.h"
#include "record/filter_tokenizer.h"
#include "record/protocol_names.h"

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
  FilterParser(const Schema& schema, std::string_view text, FilterGraph& graph)
      : FilterTokenizer(text), schema_(schema), graph_(graph) {}

  FilterNodeIndex parse_expression() {
    return parse_with_position([&] {
      if (token_.kind == TokenKind::kEnd) return graph_.add_and({});
      const FilterNodeIndex node = parse_disjunction(0);
      check_token(token_.kind == TokenKind::kEnd, "\"and\", \"or\" or the end");
      return node;
    });
  }

 private:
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

  ValueRange locate_token(size_t column, const Token& literal) {
    if (const auto range = try_locate_code(schema_.columns[column], literal.text)) return *range;
    const ColumnType type = schema_.columns[column].type;
    check_quoting(column, literal);
    const bool is_integer_address = type.kind == TypeKind::kIpv4 && literal.kind == TokenKind::kNumber;
    return locate_literal(is_integer_address ? ColumnType{TypeKind::kU32} : type, literal.text);
  }

  FilterNodeIndex add_ranges(size_t column, std::vector<ValueRange> ranges) {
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

  const Schema& schema_;
  FilterGraph& graph_;
  size_t predicate_count_ = 0;
};

}  // namespace

FilterNodeIndex parse_filter(const Schema& schema, std::string_view where, FilterGraph& graph) {
  check_filter_size(where, where.contains("@'") ? kMaxExpandedFilterBytes : kMaxFilterBytes);
  return FilterParser(schema, where, graph).parse_expression();
}

}  // namespace tercet
