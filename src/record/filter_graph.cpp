#include "record/filter_graph.h"

#include <algorithm>
#include <ranges>
#include <set>

namespace tercet {
namespace {

using enum FilterNode::Operation;

// A set of two-word values with at most this many distinct high words is evaluated as sets of single words.
constexpr size_t kMaxSplitHighWordCount = 16;
constexpr size_t kAllocationOverheadBytes = 24;

size_t get_range_bytes(size_t word_count) {
  return 2 * (sizeof(ValueRange) + word_count * sizeof(Word) + kAllocationOverheadBytes);
}

bool is_before(const Boundary& left, const Boundary& right) { return left && (!right || *left < *right); }

// Returns the boundaries of the union of `ranges`.
std::vector<Word> merge_ranges(std::vector<ValueRange> ranges, size_t word_count) {
  std::erase_if(ranges, [](const ValueRange& range) { return !is_before(range.begin, range.end); });
  std::ranges::sort(ranges, is_before, &ValueRange::begin);
  size_t merged_count = 0;
  for (size_t index = 0; index < ranges.size();) {
    auto [begin, end] = std::exchange(ranges[index], {});
    for (++index; index < ranges.size() && !is_before(end, ranges[index].begin); ++index) {
      if (is_before(end, ranges[index].end)) end = ranges[index].end;
    }
    ranges[merged_count++] = {std::move(begin), std::move(end)};
  }
  std::vector<Word> boundaries;
  boundaries.reserve(2 * merged_count * word_count);
  for (const auto& [begin, end] : std::span(ranges).first(merged_count)) {
    boundaries.insert(boundaries.end(), begin->begin(), begin->end());
    if (end) boundaries.insert(boundaries.end(), end->begin(), end->end());
  }
  return boundaries;
}

}  // namespace

std::vector<uint32_t> FilterNode::list_words() const {
  if (operation == kTerm) return conditions[0].source_words;
  std::vector<uint32_t> words(std::from_range, std::views::iota(word, word + word_count));
  if (operation == kLess) words.append_range(std::views::iota(other_word, other_word + word_count));
  return words;
}

FilterNodeIndex FilterGraph::add_node(FilterNode node) {
  const auto [entry, is_new] = indexes_.emplace(std::move(node), nodes_.size());
  if (is_new) nodes_.push_back(&entry->first);
  return entry->second;
}

FilterNodeIndex FilterGraph::add_and(const std::vector<FilterNodeIndex>& children) {
  std::set<FilterNodeIndex> operands;
  for (const FilterNodeIndex child : children) {
    const FilterNode& node = get_node(child);
    if (node.operation != kAnd || !node.children.empty()) operands.insert(child);
  }
  if (operands.size() == 1) return *operands.begin();
  return add_node({.operation = kAnd, .children = {operands.begin(), operands.end()}});
}

FilterNodeIndex FilterGraph::add_or(std::vector<FilterNodeIndex> children) {
  if (children.size() == 1) return children[0];
  for (FilterNodeIndex& child : children) child = add_not(child);
  return add_not(add_and(children));
}

FilterNodeIndex FilterGraph::add_not(FilterNodeIndex child) {
  const FilterNode& node = get_node(child);
  return node.operation == kNot ? node.children[0] : add_node({.operation = kNot, .children = {child}});
}

FilterNodeIndex FilterGraph::add_less(uint32_t word, uint32_t other_word, uint32_t word_count) {
  return add_node({.operation = kLess, .word = word, .other_word = other_word, .word_count = word_count});
}

FilterNodeIndex FilterGraph::add_mask(uint32_t word, Word mask, Word value) {
  return add_node({.operation = kMask, .word = word, .word_count = 1, .boundaries = {mask, value}});
}

FilterNodeIndex FilterGraph::add_term(TermCondition condition, std::vector<ValueRange> ranges) {
  if (condition.term.kind == TermKind::kLookup)
    return add_node({.operation = kTerm, .conditions = {std::move(condition)}});
  peak_temporary_bytes_ = std::max(peak_temporary_bytes_, ranges.size() * get_range_bytes(1));
  std::vector<Word> boundaries = merge_ranges(std::move(ranges), 1);
  const bool is_negated = !boundaries.empty() && boundaries[0] == 0;  // As in add_word_set.
  if (is_negated) boundaries.erase(boundaries.begin());
  const FilterNodeIndex node =
      add_node({.operation = kTerm, .boundaries = std::move(boundaries), .conditions = {std::move(condition)}});
  return is_negated ? add_not(node) : node;
}

FilterNodeIndex FilterGraph::add_ranges(uint32_t word, uint32_t word_count, std::vector<ValueRange> ranges) {
  peak_temporary_bytes_ = std::max(peak_temporary_bytes_, ranges.size() * get_range_bytes(word_count));
  std::vector<Word> boundaries = merge_ranges(std::move(ranges), word_count);
  return add_set(word, word_count, std::move(boundaries));
}

FilterNodeIndex FilterGraph::add_set(uint32_t word, uint32_t word_count, std::vector<Word> boundaries) {
  peak_temporary_bytes_ = std::max(peak_temporary_bytes_, boundaries.size() * sizeof(Word));
  if (word_count == 1 || boundaries.empty()) return add_word_set(word, std::move(boundaries));
  if (word_count == 2) {
    std::set<Word> split_high_words;
    for (size_t index = 0; index < boundaries.size(); index += 2) {
      if (boundaries[index + 1] != 0) split_high_words.insert(boundaries[index]);
    }
    if (split_high_words.size() <= kMaxSplitHighWordCount) return add_two_word_set(word, boundaries);
  }
  return add_node({.operation = kSet, .word = word, .word_count = word_count, .boundaries = std::move(boundaries)});
}

FilterNodeIndex FilterGraph::add_word_set(uint32_t word, std::vector<Word> boundaries) {
  if (boundaries.empty()) return add_not(add_and({}));
  // `x < 5` is stored as `not x >= 5`, so that both share one comparison.
  if (boundaries[0] == 0) return add_not(add_word_set(word, {boundaries.begin() + 1, boundaries.end()}));
  return add_node({.operation = kSet, .word = word, .word_count = 1, .boundaries = std::move(boundaries)});
}

// A value matches if all values with its high word do, or if its low word is in the set for that high word.
FilterNodeIndex FilterGraph::add_two_word_set(uint32_t word, std::span<const Word> boundaries) {
  std::vector<ValueRange> high_ranges;
  std::map<Word, std::vector<Word>> low_sets;
  for (size_t index = 0; index < boundaries.size(); index += 4) {
    const bool has_end = index + 2 < boundaries.size();
    const Word begin_high = boundaries[index];
    const Word begin_low = boundaries[index + 1];
    const Word end_high = has_end ? boundaries[index + 2] : 0;
    const Word end_low = has_end ? boundaries[index + 3] : 0;
    if (has_end && begin_high == end_high) {
      low_sets[begin_high].append_range(std::array{begin_low, end_low});
      continue;
    }
    if (begin_low != 0) low_sets[begin_high].push_back(begin_low);
    if (end_low != 0) low_sets[end_high].append_range(std::array{Word{0}, end_low});
    high_ranges.push_back({begin_low == 0 ? std::vector{begin_high} : compute_successor({begin_high}),
                           has_end ? Boundary{std::vector{end_high}} : std::nullopt});
  }
  std::vector<FilterNodeIndex> alternatives;
  if (!high_ranges.empty()) alternatives.push_back(add_ranges(word, 1, high_ranges));
  for (const auto& [high, low_set] : low_sets) {
    const FilterNodeIndex has_high_word = add_ranges(word, 1, {{std::vector{high}, compute_successor({high})}});
    alternatives.push_back(add_and({has_high_word, add_word_set(word + 1, low_set)}));
  }
  return add_or(alternatives);
}

}  // namespace tercet
