#include "record/filter_lookups.h"

#include <boost/algorithm/string/replace.hpp>
#include <ranges>
#include <sstream>

#include "record/address.h"
#include "record/address_set.h"
#include "record/filter_tokenizer.h"

namespace tercet {
namespace {

// Bounds the leader's memory for one batch.
constexpr size_t kMaxAddedBytes = 256 * kMiB;

void check_expanded_size(size_t size, size_t max_size) {
  check_input(size <= max_size,
              "the address ranges that the lookups select take more than {} bytes; select fewer labels", max_size);
}

// A condition `table(column) = 'label'`, or one with `!=` or `[not] in`.
struct LookupCondition {
  size_t begin_offset = 0;
  size_t end_offset = 0;
  std::string_view column;
  bool has_several_columns = false;
  bool is_negated = false;
  LookupExpander::Lookup lookup;
};

class LookupFinder : FilterTokenizer {
 public:
  using FilterTokenizer::FilterTokenizer;

  std::vector<LookupCondition> list_conditions() {
    return parse_with_position([&] {
      std::vector<LookupCondition> conditions;
      while (token_.kind != TokenKind::kEnd) {
        if (accept_token("and") || accept_token("or") || accept_token("not") || accept_token("in")) continue;
        const Token token = read_token();
        if (token.is_name() && accept_token("(")) conditions.push_back(parse_condition(token));
      }
      return conditions;
    });
  }

 private:
  LookupCondition parse_condition(const Token& table) {
    LookupCondition condition{.begin_offset = table.offset, .lookup = {.table_name = table.text}};
    check_token(token_.is_name(), "a column name");
    const size_t column_offset = read_token().offset;
    while (accept_token(",")) {
      check_token(token_.is_name(), "a column name");
      read_token();
      condition.has_several_columns = true;
    }
    condition.column = text_.substr(column_offset, token_.offset - column_offset);
    expect_token(")");

    const bool has_not = accept_token("not");
    const bool is_list = accept_token("in");
    check_token(is_list || !has_not, "\"in\"");
    condition.is_negated = is_list ? has_not : accept_token("!=") || accept_token("<>");
    check_token(is_list || condition.is_negated || accept_token("="), "=, != or \"in\" after a lookup");
    if (is_list) expect_token("(");
    do {
      check_token(token_.kind == TokenKind::kText, "a label in single quotes");
      condition.lookup.labels.insert(read_token().text);
    } while (is_list && accept_token(","));
    if (is_list) expect_token(")");
    condition.end_offset = token_.offset;
    return condition;
  }
};

// Appends the boundaries of the selected labels within [first, last]. `offset` is added to the intervals' addresses.
template <class Address>
void append_boundaries(const LabelIntervals<Address>& intervals, const std::vector<bool>& is_selected, Uint128 offset,
                       Address first, Address last, std::vector<Uint128>& boundaries) {
  const std::span<const Address> starts = intervals.get_starts();
  for (size_t index = std::ranges::upper_bound(starts, first) - starts.begin() - 1;
       index < starts.size() && starts[index] <= last; ++index) {
    if (is_selected[intervals.get_labels()[index]] != (boundaries.size() % 2 == 1)) {
      boundaries.push_back(offset + std::max(starts[index], first));
    }
  }
}

}  // namespace

std::string resolve_stored_lookups(std::string_view where, const TableReferences& tables) {
  std::string result;
  size_t offset = 0;
  for (const LookupCondition& condition : LookupFinder(where).list_conditions()) {
    const auto& [name, labels] = condition.lookup;
    check_input(tables.contains(name),
                "the batch's field \"tables\" has no table \"{:.80}\", and none of that name is stored", name);
    const TableReference& table = tables.at(name);
    result +=
        format_text("{} {}@'{} {} {} {} {} {} {}' {} in (", where.substr(offset, condition.begin_offset - offset),
                    condition.is_negated ? "not " : "", name, table.content_hash, table.index_bytes, table.label_bytes,
                    table.label_count, table.key_count, table.signed_key_mask, condition.column);
    for (const std::string& label : labels) result += format_text("'{}' ", boost::replace_all_copy(label, "'", "''"));
    result += ") ";
    offset = condition.end_offset;
  }
  return result.append(where.substr(offset));
}

std::pair<std::string, TableReference> parse_table_reference(const std::string& text) {
  std::string name;
  TableReference table;
  std::istringstream stream(text);
  stream >> name >> table.content_hash >> table.index_bytes >> table.label_bytes >> table.label_count >>
      table.key_count >> table.signed_key_mask;
  check_input(!stream.fail() && table.key_count <= 2 && std::max(table.index_bytes, table.label_bytes) <= UINT32_MAX,
              "{:.80?} is not a reference to a stored table", text);
  return {name, table};
}

std::string LookupExpander::expand_filter(std::string_view where, size_t max_size) {
  check_filter_size(where, kMaxFilterBytes);
  auto entry = filters_.find(where);
  if (entry == filters_.end()) entry = filters_.emplace(where, replace_lookups(where, max_size)).first;
  const std::string& result = entry->second;
  check_expanded_size(result.size(), max_size);
  if (result.size() > where.size()) {
    added_bytes_ += result.size() - where.size();
    check_input(added_bytes_ <= kMaxAddedBytes,
                "the address ranges that the lookups of all jobs select take more than {} bytes", kMaxAddedBytes);
  }
  return result;
}

std::string LookupExpander::replace_lookups(std::string_view where, size_t max_size) {
  std::string result;
  size_t offset = 0;
  for (const LookupCondition& condition : LookupFinder(where).list_conditions()) {
    if (!tables_.contains(condition.lookup.table_name)) continue;
    check_input(!condition.has_several_columns, "a lookup in table \"{}\" takes one column",
                condition.lookup.table_name);
    result += format_text("{} {} {}<<= @'{}' ", where.substr(offset, condition.begin_offset - offset), condition.column,
                          condition.is_negated ? "not " : "", get_address_set(condition.lookup));
    offset = condition.end_offset;
    check_expanded_size(result.size(), max_size);
  }
  result += where.substr(offset);
  return result;
}

const std::string& LookupExpander::get_address_set(const Lookup& lookup) {
  if (const auto entry = address_sets_.find(lookup); entry != address_sets_.end()) return entry->second;
  const PrefixTable& table = *tables_.at(lookup.table_name);
  std::vector<bool> is_selected(table.labels.size());
  for (const std::string& label : lookup.labels) {
    const auto matches = std::ranges::equal_range(table.labels, label);
    if (!matches.empty()) is_selected[matches.begin() - table.labels.begin()] = true;
  }
  const PrefixIndex& index =
      indexes_.try_emplace(lookup.table_name, get_unlimited_budget(), table.prefixes).first->second;
  std::vector<Uint128> boundaries;
  append_boundaries<Uint128>(index.get_ipv6_intervals(), is_selected, 0, 0, map_ipv4_address(0) - 1, boundaries);
  append_boundaries<uint32_t>(index.get_ipv4_intervals(), is_selected, map_ipv4_address(0), 0, UINT32_MAX, boundaries);
  append_boundaries<Uint128>(index.get_ipv6_intervals(), is_selected, 0, map_ipv4_address(UINT32_MAX) + 1, ~Uint128{0},
                             boundaries);
  return address_sets_[lookup] = encode_address_set(boundaries);
}

}  // namespace tercet
