#include "record/term_matcher.h"

#include <set>

#include "record/stored_table.h"

namespace tercet {
namespace {

TermSet build_term_set(const TermCondition& condition) {
  TermSet terms{.computed_terms = {condition.term}};
  if (condition.term.kind == TermKind::kLookup)
    terms.prefixes[condition.term.table_name].stored_table = condition.table;
  return terms;
}

}  // namespace

TermMatcher::TermMatcher(const Schema& schema, const FilterNode& node)
    : condition_(node.conditions.at(0)),
      evaluator_(get_unlimited_budget(), schema, build_term_set(condition_)),
      boundaries_(node.boundaries) {
  if (condition_.term.kind != TermKind::kLookup) return;
  const auto table = open_stored_table(condition_.table);
  for (const std::string& label : condition_.labels) {
    if (const auto index = table->find_label(label))
      boundaries_.append_range(std::array{Word{*index}, Word{*index} + 1});
  }
}

size_t TermMatcher::get_memory_bytes(const FilterGraph& graph) {
  constexpr size_t kMatcherBytes = kKiB;
  constexpr size_t kLabelOverheadBytes = 128;
  constexpr size_t kLabelSearchBytes = 2 * kMiB;  // The pieces that a binary search loads.
  std::set<TableReference> tables;
  size_t size = 0;
  for (size_t index = 0; index < graph.get_node_count(); ++index) {
    for (const auto& [term, source_words, table, labels] : graph.get_node(index).conditions) {
      size += kMatcherBytes + labels.size() * kLabelOverheadBytes +
              std::min(table.label_bytes, labels.size() * kLabelSearchBytes);
      if (tables.insert(table).second) size += table.index_bytes;
    }
  }
  return size;
}

size_t TermMatcher::count_boundaries_up_to(Word value) const {
  return count_boundaries(boundaries_, 1, [&](size_t) { return value; });
}

std::optional<bool> TermMatcher::try_decide_block(const BlockView& block) const {
  if (boundaries_.empty()) return false;
  if (condition_.term.kind != TermKind::kEndTime) return std::nullopt;
  const WordBounds start_times = block.get_bounds(condition_.source_words[0]);
  const WordBounds durations = block.get_bounds(condition_.source_words[1]);
  const size_t count =
      count_boundaries_up_to(compute_end_time(condition_.term, start_times.minimum, durations.minimum));
  if (count != count_boundaries_up_to(compute_end_time(condition_.term, start_times.maximum, durations.maximum)))
    return std::nullopt;
  return count % 2 == 1;
}

void TermMatcher::match_rows(BlockView& block, RowBitmap& result) const {
  std::array<Word, kMaxBlockRowCount> values;
  evaluator_.compute_words(0, block, values.data());
  for (size_t row = 0, row_count = block.get_row_count(); row < row_count; ++row)
    result[row / 64] |= uint64_t{count_boundaries_up_to(values[row]) % 2} << row % 64;
}

}  // namespace tercet
