#pragma once

#include <algorithm>

#include "base/error.h"
#include "base/page_pool.h"

namespace tercet {

// One allocation for all the tables of a scan or a reducer. It has pooled huge pages, so random accesses seldom miss
// the TLB.
class TableArena {
 public:
  static constexpr size_t kAlignment = 64;

  // `size` is the sum of the arrays' sizes, each rounded up by get_aligned_size.
  TableArena(MemoryBudget& budget, size_t size) : bytes_(budget, size) {}
  static size_t get_aligned_size(size_t size) { return divide_rounding_up(size, kAlignment) * kAlignment; }

  // Returns zeros that are valid while the arena is.
  template <class T>
  std::span<T> allocate_array(size_t count) {
    const size_t offset = std::exchange(used_size_, used_size_ + get_aligned_size(count * sizeof(T)));
    check_invariant(used_size_ <= bytes_.size(), "tables of {} bytes exceed an arena of {}", used_size_, bytes_.size());
    std::fill(bytes_.data() + offset, bytes_.data() + used_size_, 0);
    return {reinterpret_cast<T*>(bytes_.data() + offset), count};
  }

 private:
  ScratchArray<uint8_t> bytes_;
  size_t used_size_ = 0;
};

}  // namespace tercet
