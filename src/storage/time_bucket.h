// A sorted run has the rows of one *time bucket*, so that time filters still skip most runs. A bucket is an hour, or
// for rows that arrive with scattered times a span that is not much longer than the one that their block had anyway.
#pragma once

#include <functional>

#include "record/block.h"

namespace tercet {

// Buckets ascend with their start.
using TimeBucket = Word;
inline constexpr TimeBucket kMaxTimeBucket = (Word{1} << 50) - 1;

class BucketSplitter {
 public:
  // The rows are valid during the call.
  using Sink = std::function<void(TimeBucket bucket, BlockView& rows)>;

  BucketSplitter(MemoryBudget& budget, size_t word_count, std::optional<uint32_t> time_word)
      : time_word_(time_word), part_(budget, word_count) {}

  // Passes every row of `block` to `sink` once, in at most three calls.
  void split_block(BlockView& block, const Sink& sink);

 private:
  std::optional<uint32_t> time_word_;
  Block part_;
};

}  // namespace tercet
