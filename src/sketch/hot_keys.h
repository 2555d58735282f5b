#pragma once

#include "record/filter.h"
#include "sketch/key_hasher.h"

namespace tercet {

// Tracks the few keys that fill several percent of the recent blocks. Vector comparisons find their rows, and a vector
// sum nets them, in less time than one table probe for each row.
class HotKeys {
 public:
  static constexpr size_t kMaxKeyCount = 6;
  using Bitmaps = std::array<RowBitmap, kMaxKeyCount>;

  // Returns the rows of each hot key, which it stores in `bitmaps`. Bits past `row_count` are unspecified. `keys` has
  // the hashes of at least the first half, for every row.
  std::span<const RowBitmap> match_rows(const HashedKeys& keys, size_t row_count, Bitmaps& bitmaps);

 private:
  using HashPair = std::array<uint64_t, 2>;

  void choose_keys(const uint64_t* hashes, const uint64_t* second_hashes, size_t row_count);

  std::vector<HashPair> keys_;
  size_t block_count_ = 0;
};

}  // namespace tercet
