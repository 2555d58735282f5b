#pragma once

#include "base/memory.h"

namespace tercet {

// A static B-tree of uint32_t or uint64_t keys. A node is one cache line, which a search compares without a branch.
template <class Key>
class SearchTree {
 public:
  static constexpr size_t kNodeKeyCount = 64 / sizeof(Key);

  SearchTree() = default;
  // `get_key(index)` must ascend, though not strictly, from 0.
  template <class GetKey>
  SearchTree(MemoryBudget& budget, size_t key_count, GetKey get_key) {
    for (size_t stride = 1; stride < key_count; stride *= kNodeKeyCount) {
      const size_t count = divide_rounding_up(key_count, stride);
      Array<Key>& keys = levels_.emplace_back(Array<Key>(budget, count + kNodeKeyCount), count).keys;
      for (size_t index = 0; index < keys.size(); ++index)
        keys[index] = index < count ? get_key(index * stride) : ~Key{0};
    }
  }

  static size_t get_memory_bytes(size_t key_count) {
    size_t size = 0;
    for (size_t stride = 1; stride < key_count; stride *= kNodeKeyCount)
      size += (divide_rounding_up(key_count, stride) + kNodeKeyCount) * sizeof(Key);
    return size;
  }

  // Writes, for each of `values`, the index of the last key that is at or below it.
  void find_indexes(std::span<const Key> values, uint32_t* indexes) const;

 private:
  struct Level {
    Array<Key> keys;  // Padded with the greatest value.
    size_t key_count = 0;
  };

  std::vector<Level> levels_;  // All keys, and then in each level the first key of every node of the previous one.
};

}  // namespace tercet
