#pragma once

#include "record/filter.h"
#include "record/filter_graph.h"

namespace tercet {

// Evaluates a filter node of the operation kTerm. Thread-safe.
class TermMatcher {
 public:
  TermMatcher(const Schema& schema, const FilterNode& node);
  // Returns the memory of the matchers of `graph`, with the stored tables that they map.
  static size_t get_memory_bytes(const FilterGraph& graph);

  // Returns the result for all rows of `block`, if its bounds decide it.
  std::optional<bool> try_decide_block(const BlockView& block) const;
  // `result` must have no bit set.
  void match_rows(BlockView& block, RowBitmap& result) const;

 private:
  size_t count_boundaries_up_to(Word value) const;

  const TermCondition& condition_;
  TermEvaluator evaluator_;
  std::vector<Word> boundaries_;
};

}  // namespace tercet
