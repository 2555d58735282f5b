#include "record/filter_bounds.h"

#include "record/filter_graph.h"
#include "record/summary.h"

namespace tercet {
namespace {

// Like SelectedRanges::boundaries.
using WordSet = std::vector<Word>;

bool contains_value(const WordSet& set, Word value) {
  return (std::ranges::upper_bound(set, value) - set.begin()) % 2 == 1;
}

WordSet combine_sets(const WordSet& left, const WordSet& right, auto is_member) {
  WordSet candidates;
  std::ranges::set_union(left, right, std::back_inserter(candidates));
  WordSet result;
  for (const Word value : candidates) {
    if (is_member(contains_value(left, value), contains_value(right, value)) != (result.size() % 2 == 1))
      result.push_back(value);
  }
  return result;
}

// The values of the word for which a node can hold, and those for which it can fail.
struct PossibleValues {
  SelectedRanges if_true;
  WordSet if_false{0};
};

PossibleValues describe_set(const WordSet& set) {
  PossibleValues values{.if_true = {.boundaries = set}, .if_false = combine_sets({0}, set, std::not_equal_to())};
  for (size_t index = 0; index < set.size(); index += 2) values.if_true.first_values.push_back(set[index]);
  for (size_t index = 1; index < set.size(); index += 2) values.if_true.last_values.push_back(set[index] - 1);
  return values;
}

// Returns `end_times` together with the start times from which a duration within `durations` can reach one of them.
WordSet add_start_times(const WordSet& end_times, const ColumnTerm& term, WordBounds durations) {
  constexpr Word kMaxWord = ~Word{0};
  const Word max_increase = compute_end_time(term, 0, durations.maximum);
  const Word max_decrease = kMaxWord - compute_end_time(term, kMaxWord, durations.minimum);
  WordSet times;
  for (size_t index = 0; index < end_times.size(); index += 2) {
    const Word begin = end_times[index] - std::min(end_times[index], max_increase);
    if (!times.empty() && begin <= times.back()) {
      times.pop_back();
    } else {
      times.push_back(begin);
    }
    if (index + 1 == end_times.size() || end_times[index + 1] > kMaxWord - max_decrease) break;
    times.push_back(end_times[index + 1] + max_decrease);
  }
  return times;
}

PossibleValues negate_values(const PossibleValues& child) {
  PossibleValues values{
      .if_true = {.boundaries = child.if_false, .has_column_comparison = child.if_true.has_column_comparison},
      .if_false = child.if_true.boundaries};
  for (const Word last : child.if_true.last_values) values.if_true.first_values.push_back(last + 1);
  for (const Word first : child.if_true.first_values) values.if_true.last_values.push_back(first - 1);
  return values;
}

}  // namespace

WordBounds SelectedRanges::get_bounds() const {
  if (boundaries.empty()) return {.minimum = ~Word{0}, .maximum = 0};
  return {.minimum = boundaries.front(), .maximum = boundaries.size() % 2 == 1 ? ~Word{0} : boundaries.back() - 1};
}

SelectedRanges intersect_ranges(SelectedRanges left, const SelectedRanges& right) {
  left.boundaries = combine_sets(left.boundaries, right.boundaries, std::logical_and());
  for (const auto member : {&SelectedRanges::first_values, &SelectedRanges::last_values}) {
    (left.*member).append_range(right.*member);
    std::erase_if(left.*member, [&](Word value) { return !contains_value(left.boundaries, value); });
  }
  left.has_column_comparison |= right.has_column_comparison;
  return left;
}

SelectedRanges compute_selected_ranges(const Schema& schema, std::string_view where, size_t word,
                                       std::span<const WordBounds> word_bounds) {
  using enum FilterNode::Operation;
  FilterGraph graph;
  const FilterNodeIndex root = parse_filter(schema, where, graph);
  std::vector<PossibleValues> values(graph.get_node_count());
  for (size_t index = 0; index < values.size(); ++index) {
    const FilterNode& node = graph.get_node(index);
    auto& [if_true, if_false] = values[index];
    const bool is_end_time = node.operation == kTerm && node.conditions[0].term.kind == TermKind::kEndTime;
    if ((node.operation == kSet && node.word == word && node.word_count == 1) ||
        (is_end_time && word == kEndTimeWord)) {
      values[index] = describe_set(node.boundaries);  // The graph has no such set that starts at 0.
    } else if (is_end_time && node.conditions[0].source_words[0] == word) {
      const TermCondition& condition = node.conditions[0];
      const WordBounds durations =
          word_bounds.empty()
              ? WordBounds{0, ~Word{0} >> (64 - schema.list_word_bit_counts()[condition.source_words[1]])}
              : word_bounds[condition.source_words[1]];
      values[index] = describe_set(node.boundaries);
      for (WordSet* set : {&if_true.boundaries, &if_false}) *set = add_start_times(*set, condition.term, durations);
    } else if (node.operation == kLess) {
      if_true.has_column_comparison = node.word == word || node.other_word == word;
    } else if (node.operation == kNot) {
      values[index] = negate_values(values[node.children[0]]);
    } else if (node.operation == kAnd) {
      if_false.clear();
      for (const FilterNodeIndex child : node.children) {
        if_true = intersect_ranges(std::move(if_true), values[child].if_true);
        if_false = combine_sets(if_false, values[child].if_false, std::logical_or());
      }
    }
  }
  return std::move(values[root].if_true);
}

}  // namespace tercet
