// Derives from a filter the values of one word that it can select, for pruning by time.
#include "record/filter.h"
#include "record/filter_graph.h"

namespace tercet {
namespace {

// Ascending boundaries. A value is a member if an odd number of them are at or below it.
using WordSet = std::vector<Word>;

WordSet combine_sets(const WordSet& left, const WordSet& right, auto is_member) {
  const auto contains = [](const WordSet& set, Word value) {
    return (std::ranges::upper_bound(set, value) - set.begin()) % 2 == 1;
  };
  WordSet candidates;
  std::ranges::set_union(left, right, std::back_inserter(candidates));
  WordSet result;
  for (const Word value : candidates) {
    if (is_member(contains(left, value), contains(right, value)) != (result.size() % 2 == 1)) result.push_back(value);
  }
  return result;
}

// The values of the word for which a node can hold, and those for which it can fail.
struct PossibleValues {
  WordSet if_true{0};
  WordSet if_false{0};
};

}  // namespace

WordBounds compute_filter_bounds(const Schema& schema, std::string_view where, size_t word) {
  using enum FilterNode::Operation;
  FilterGraph graph;
  const FilterNodeIndex root = parse_filter(schema, where, graph);
  std::vector<PossibleValues> values(graph.get_node_count());
  for (size_t index = 0; index < values.size(); ++index) {
    const FilterNode& node = graph.get_node(index);
    auto& [if_true, if_false] = values[index];
    if (node.operation == kSet && node.word == word && node.word_count == 1) {
      if_true = node.boundaries;
      if_false = combine_sets(if_false, if_true, std::not_equal_to());
    } else if (node.operation == kNot) {
      if_true = values[node.children[0]].if_false;
      if_false = values[node.children[0]].if_true;
    } else if (node.operation == kAnd) {
      if_false.clear();
      for (const FilterNodeIndex child : node.children) {
        if_true = combine_sets(if_true, values[child].if_true, std::logical_and());
        if_false = combine_sets(if_false, values[child].if_false, std::logical_or());
      }
    }
  }
  const WordSet& selected = values[root].if_true;
  if (selected.empty()) return {.minimum = ~Word{0}, .maximum = 0};
  return {.minimum = selected.front(), .maximum = selected.size() % 2 == 1 ? ~Word{0} : selected.back() - 1};
}

}  // namespace tercet
