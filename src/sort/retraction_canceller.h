#pragma once

#include "sort/block_builder.h"

namespace tercet {

inline constexpr size_t kMaxUnmatchedExampleCount = 3;

struct UnmatchedRetractions {
  uint64_t count = 0;
  std::vector<std::vector<Word>> examples;  // The first distinct ones.
};

// Cancels each retraction against one equal insertion, in ascending records whose last word is the sign. Every record
// goes to one of two sinks; the kept ones keep their order.
class RetractionCanceller {
 public:
  // With `keeps_last_pair`, a record whose copies all cancel keeps one retraction and one insertion.
  RetractionCanceller(MemoryBudget& budget, size_t word_count, bool keeps_unmatched, BlockSink keep, BlockSink remove,
                      bool keeps_last_pair = false);
  static size_t get_memory_bytes(size_t word_count);

  void add_block(BlockView& block);
  // Nets the copies of `record`, whose sign is ignored, among themselves.
  void add_copies(std::span<const Word> record, uint64_t insertion_count, uint64_t retraction_count);
  UnmatchedRetractions finish_records();

 private:
  void close_group();

  bool keeps_unmatched_;
  bool keeps_last_pair_;
  BlockBuilder kept_;
  BlockBuilder removed_;
  Array<uint16_t> kept_rows_;
  // The open group: equal records that begin with a retraction.
  std::vector<Word> record_;
  uint64_t insertion_count_ = 0;
  uint64_t retraction_count_ = 0;
  UnmatchedRetractions unmatched_;
};

}  // namespace tercet
