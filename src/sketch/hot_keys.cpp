#include "sketch/hot_keys.h"

namespace tercet {
namespace {

constexpr size_t kBlocksPerSample = 8;
constexpr size_t kSampleSize = 256;
constexpr size_t kMinSampleCount = 10;

}  // namespace

void HotKeys::choose_keys(const uint64_t* hashes, const uint64_t* second_hashes, size_t row_count) {
  keys_.clear();
  std::array<uint16_t, 2 * kSampleSize> counts{};
  for (size_t row = 0; row < row_count && keys_.size() < kMaxKeyCount;
       row += divide_rounding_up(row_count, kSampleSize)) {
    if (++counts[hashes[row] / 2 % counts.size()] == kMinSampleCount)
      keys_.push_back({hashes[row], second_hashes[row]});
  }
}

std::span<const RowBitmap> HotKeys::match_rows(const HashedKeys& keys, size_t row_count, Bitmaps& bitmaps) {
  const uint64_t* const hashes = keys.halves[0].hashes;
  const uint64_t* const second_hashes = keys.halves[keys.halves[1].hashes != nullptr ? 1 : 0].hashes;
  if (block_count_++ % kBlocksPerSample == 0) choose_keys(hashes, second_hashes, row_count);
  for (size_t index = 0; index < keys_.size(); ++index) {
    match_hashes(hashes, second_hashes, row_count, keys_[index], bitmaps[index].data());
  }
  return std::span(bitmaps).first(keys_.size());
}

}  // namespace tercet
