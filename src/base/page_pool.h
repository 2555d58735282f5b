// Keeps the huge pages of freed scratch arrays for the next ones. The first touch of a new page costs 50 ms per GiB
// for zeroing, and up to 2.5 s per GiB in a virtual machine whose host has reclaimed it; see
// journal/design/sort-page-pool.md.
#pragma once

#include "base/memory.h"

namespace tercet {

// Enables the pool. It shrinks whenever its pages plus the reserved bytes of all budgets would exceed `limit_bytes`.
void set_page_pool_limit(size_t limit_bytes);
size_t get_page_pool_bytes();
// Called by every MemoryBudget, with a negative `size` for a release.
void record_reserved_bytes(int64_t size);

// The pool also keeps whole mappings below the size of a huge page, which tasks allocate again and again.
// Returns a pooled mapping of exactly `size` bytes, with unspecified content, or nullptr.
void* take_pooled_mapping(size_t size);
// Pools or unmaps a mapping. Its reservation must be released afterwards.
void release_mapping(void* data, size_t size);

// Padded, 64-byte-aligned memory with unspecified content, charged to a budget.
class ScratchMemory {
 public:
  ScratchMemory(MemoryBudget& budget, size_t size);
  ScratchMemory(const ScratchMemory&) = delete;
  ScratchMemory& operator=(const ScratchMemory&) = delete;
  ~ScratchMemory();

  void* get_data() const { return data_; }

 private:
  Reservation reservation_;
  size_t size_;
  void* data_ = nullptr;
};

// An Array that is not initialized. A large one may hold what an earlier task of this process left in it.
template <class T>
class ScratchArray : private ScratchMemory, public std::span<T> {
 public:
  ScratchArray(MemoryBudget& budget, size_t size)
      : ScratchMemory(budget, size * sizeof(T)), std::span<T>(static_cast<T*>(get_data()), size) {}
};

}  // namespace tercet
