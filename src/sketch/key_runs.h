// In an ordered segment, the records of a key that starts like the sort key are adjacent. Such a run needs one update.
#pragma once

#include "sketch/key_hasher.h"

namespace tercet {

// Consecutive elements of a block's bitmaps, of 64 rows each, whose rows all have the same hashes.
struct KeyRun {
  size_t first_group = 0;
  size_t group_count = 0;
  bool operator==(const KeyRun&) const = default;
};

// Replaces `runs`. Compares the halves of `keys` that have `hashes`, and finds no run if neither has.
void find_key_runs(const HashedKeys& keys, size_t row_count, std::vector<KeyRun>& runs);

// Estimates whether enough of the values `get_key(index)` for [0, count) equal their predecessor to combine the runs.
bool should_combine_runs(size_t count, auto get_key) {
  constexpr size_t kSampleCount = 16;
  constexpr size_t kMinRepeatCount = 6;
  constexpr size_t kMinSampleInterval = 4;
  const size_t interval = count / kSampleCount;
  if (interval < kMinSampleInterval) return false;
  size_t repeat_count = 0;
  for (size_t sample = 0, index = interval / 2; sample < kSampleCount; ++sample, index += interval)
    repeat_count += static_cast<size_t>(get_key(index) == get_key(index - 1));
  return repeat_count >= kMinRepeatCount;
}

}  // namespace tercet
