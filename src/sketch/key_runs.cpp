#include "sketch/key_runs.h"

namespace tercet {

void find_key_runs(const HashedKeys& keys, size_t row_count, std::vector<KeyRun>& runs) {
  runs.clear();
  const auto [first_half, second_half] = keys.halves;
  const uint64_t* const hashes = first_half.hashes != nullptr ? first_half.hashes : second_half.hashes;
  if (hashes == nullptr) return;
  const auto has_one_key = [&](size_t first_row, size_t last_row) {
    return hashes[first_row] == hashes[last_row] && std::ranges::all_of(keys.halves, [&](const HashArrays& half) {
             return half.hashes == nullptr ||
                    std::equal(half.hashes + first_row, half.hashes + last_row, half.hashes + first_row + 1);
           });
  };
  for (size_t group = 0; group < row_count / 64; ++group) {
    const size_t row = 64 * group;
    if (!has_one_key(row, row + 63)) continue;
    if (runs.empty() || runs.back().first_group + runs.back().group_count < group || !has_one_key(row - 1, row))
      runs.push_back({.first_group = group});
    ++runs.back().group_count;
  }
}

}  // namespace tercet
