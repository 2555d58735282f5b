// The compiled form of `where` expressions: a directed acyclic graph in which equal subexpressions are one node.
#pragma once

#include <map>

#include "record/literal.h"
#include "record/term.h"

namespace tercet {

using FilterNodeIndex = uint32_t;

struct TermCondition {
  ColumnTerm term;
  std::vector<uint32_t> source_words;
  TableReference table;  // Of a lookup, with the distinct, ascending labels that it selects.
  std::vector<std::string> labels;
  auto operator<=>(const TermCondition&) const = default;
};

struct FilterNode {
  enum class Operation : uint8_t {
    kAnd,   // All children hold. True without children.
    kNot,   // The only child does not hold.
    kSet,   // An odd number of `boundaries` are at or below the value in words [word, word + word_count).
    kLess,  // The value at `word` is below the value at `other_word`.
    kMask,  // The bits of `word` that are set in `boundaries[0]` equal `boundaries[1]`.
    kTerm,  // `end_time` is in the set of `boundaries`, or a lookup in a stored table gives a selected label.
  };
  Operation operation = Operation::kAnd;
  uint32_t word = 0;
  uint32_t other_word = 0;
  uint32_t word_count = 0;
  std::vector<Word> boundaries;  // Ascending values of `word_count` words each.
  std::vector<FilterNodeIndex> children;
  std::vector<TermCondition> conditions;  // One for kTerm.

  // Returns the words that the node itself reads.
  std::vector<uint32_t> list_words() const;
  auto operator<=>(const FilterNode&) const = default;
};

// Each add_ method returns the index of a new or existing node, which is above those of its children.
class FilterGraph {
 public:
  FilterNodeIndex add_and(const std::vector<FilterNodeIndex>& children);
  FilterNodeIndex add_or(std::vector<FilterNodeIndex> children);
  FilterNodeIndex add_not(FilterNodeIndex child);
  // `ranges` may overlap or be empty.
  FilterNodeIndex add_ranges(uint32_t word, uint32_t word_count, std::vector<ValueRange> ranges);
  // `boundaries` are as in FilterNode.
  FilterNodeIndex add_set(uint32_t word, uint32_t word_count, std::vector<Word> boundaries);
  FilterNodeIndex add_less(uint32_t word, uint32_t other_word, uint32_t word_count);
  FilterNodeIndex add_mask(uint32_t word, Word mask, Word value);
  // `ranges` is ignored for a lookup.
  FilterNodeIndex add_term(TermCondition condition, std::vector<ValueRange> ranges);

  size_t get_node_count() const { return nodes_.size(); }
  const FilterNode& get_node(FilterNodeIndex index) const { return *nodes_[index]; }
  // Returns the most memory that the arguments and copies of one set took while it was added.
  size_t get_peak_temporary_bytes() const { return peak_temporary_bytes_; }

 private:
  FilterNodeIndex add_node(FilterNode node);
  FilterNodeIndex add_word_set(uint32_t word, std::vector<Word> boundaries);
  FilterNodeIndex add_two_word_set(uint32_t word, std::span<const Word> boundaries);

  std::map<FilterNode, FilterNodeIndex> indexes_;
  std::vector<const FilterNode*> nodes_;  // The keys of indexes_.
  size_t peak_temporary_bytes_ = 0;
};

// Adds the expression `where` to `graph` and returns its node. Throws kInvalidInput with the position and cause.
FilterNodeIndex parse_filter(const Schema& schema, std::string_view where, FilterGraph& graph);
// Returns `where` with an ISO 8601 time for each literal such as 'now-15m' that is compared with a timestamp. Throws as
// parse_filter does.
std::string resolve_time_literals(const Schema& schema, std::string_view where, int64_t now_unix_ms);

}  // namespace tercet
