#pragma once

#include "jobs/grouping/grouping_spec.h"

namespace tercet {

// Applies a spec's limit to group rows that ascend by their keys, and passes the remaining ones on in output order.
class TopRows {
 public:
  TopRows(MemoryBudget& budget, const GroupingSpec& spec, GroupSink sink);
  static size_t get_memory_bytes(const GroupingSpec& spec);

  void add_row(Row row);
  void flush_rows();

 private:
  // Candidates order as their rows do in the output.
  struct Candidate {
    Int128 negated_figure = 0;
    uint64_t arrival_index = 0;
    Word* row = nullptr;
    auto operator<=>(const Candidate&) const = default;
  };

  const GroupingSpec& spec_;
  RowLimit limit_;
  GroupSink sink_;
  size_t word_count_;
  Array<Word> rows_;
  Array<Candidate> heap_;  // The last candidate of the output is at the top.
  size_t heap_size_ = 0;
  uint64_t arrival_count_ = 0;
};

}  // namespace tercet
