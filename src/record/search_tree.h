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
  SearchTree(MemoryBudget& budget, size_t key_count, GetKey get_key)
      : storage_(budget, get_memory_bytes(key_count) / sizeof(Key)), keys_(storage_), key_count_(key_count) {
    Key* output = storage_.data();
    for (size_t stride = 1; stride < key_count; stride *= kNodeKeyCount) {
      for (size_t index = 0; index < get_level_size(key_count, stride); ++index)
        *output++ = index * stride < key_count ? get_key(index * stride) : ~Key{0};
    }
  }
  // Refers to a 64-byte-aligned copy of another tree's get_keys().
  SearchTree(std::span<const Key> keys, size_t key_count) : keys_(keys), key_count_(key_count) {}

  static size_t get_memory_bytes(size_t key_count) {
    size_t size = 0;
    for (size_t stride = 1; stride < key_count; stride *= kNodeKeyCount) size += get_level_size(key_count, stride);
    return size * sizeof(Key);
  }

  std::span<const Key> get_keys() const { return keys_; }
  // Writes, for each of `values`, the index of the last key that is at or below it.
  void find_indexes(std::span<const Key> values, uint32_t* indexes) const;

 private:
  static size_t get_level_size(size_t key_count, size_t stride) {
    return divide_rounding_up(key_count, stride * kNodeKeyCount) * kNodeKeyCount;
  }

  Array<Key> storage_;
  // All keys, and then in each level the first key of every node of the previous one. The greatest value pads a level.
  std::span<const Key> keys_;
  size_t key_count_ = 0;
};

}  // namespace tercet
