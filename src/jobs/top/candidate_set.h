#pragma once

#include "record/block.h"

namespace tercet {

// Keeps the net count of every key up to a *threshold*, which only falls. The keys up to it always came from at least
// `min_record_count` records.
class CandidateSet {
 public:
  CandidateSet(MemoryBudget& budget, size_t key_word_count, size_t min_record_count);
  static size_t get_memory_bytes(size_t key_word_count, size_t min_record_count);

  // Empty while every key is kept.
  const std::vector<Word>& get_threshold() const { return threshold_; }
  // The caller adds `min_record_count` records up to `key`, which must not be above the threshold.
  void lower_threshold(std::span<const Word> key) { threshold_.assign_range(key); }
  void add_record(std::span<const Word> key, int64_t count);
  // Merges equal keys, and drops those above the threshold or with the count 0. Returns the number of remaining rows.
  size_t compact_rows();
  // Returns a key followed by its count as an encoded i64.
  std::span<const Word> get_row(size_t index) const { return {&words_[slots_[index] * stride_], stride_}; }

 private:
  static size_t get_capacity(size_t min_record_count);

  size_t stride_;
  size_t min_record_count_;
  Array<Word> words_;
  Array<uint32_t> slots_;  // A permutation of the rows of `words_`, whose first `row_count_` are in use.
  size_t row_count_ = 0;
  std::vector<Word> threshold_;
};

}  // namespace tercet
