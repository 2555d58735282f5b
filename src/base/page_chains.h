#pragma once

#include <deque>

#include "base/page_pool.h"

namespace tercet {

// A sequence of bytes in linked pages of a PageArena. Each page begins with the address of the next.
struct PageChain {
  uint8_t* first_page = nullptr;
  uint8_t* last_page = nullptr;
  uint64_t size = 0;
};

// Memory for many byte sequences that grow and are released independently. Memory is allocated on first use. Not
// thread-safe, except that a chain can be read while others change.
class PageArena {
 public:
  // Charges at most `memory_bytes` to `budget`. The page size keeps the unused ends of `chain_count` chains small.
  PageArena(MemoryBudget& budget, size_t memory_bytes, size_t chain_count);

  bool can_append_bytes(const PageChain& chain, size_t size) const {
    return count_pages(chain.size + size) - count_pages(chain.size) <= free_page_count_;
  }
  // Requires can_append_bytes.
  void append_bytes(PageChain& chain, ByteSpan bytes);
  // Frees the chain's pages, and empties it.
  void release_chain(PageChain& chain);
  // Returns the next contiguous bytes of `unread`, a copy of a chain, and removes them from it. Empty at the end.
  ByteSpan read_next_page(PageChain& unread) const;

  double get_free_share() const { return static_cast<double>(free_page_count_) / static_cast<double>(page_count_); }
  size_t get_allocated_bytes() const { return allocated_page_count_ * page_bytes_; }

 private:
  size_t get_page_capacity() const { return page_bytes_ - sizeof(uint8_t*); }
  size_t count_pages(uint64_t size) const { return divide_rounding_up(size, get_page_capacity()); }
  uint8_t* take_page();

  MemoryBudget& budget_;
  size_t page_bytes_;
  size_t page_count_;
  size_t free_page_count_;
  size_t allocated_page_count_ = 0;
  uint8_t* released_pages_ = nullptr;
  std::deque<ScratchMemory> slabs_;
  MutableByteSpan unused_bytes_;  // Of the last slab.
};

// Reads a chain front to back.
class PageChainReader {
 public:
  PageChainReader(const PageArena& arena, const PageChain& chain) : arena_(&arena), unread_(chain) {}

  uint64_t get_remaining_size() const { return page_.size() + unread_.size; }
  // Returns between 1 and `max_size` bytes, unless none remain.
  ByteSpan read_some(uint64_t max_size);
  // `output` must not exceed the remaining size.
  void read_bytes(MutableByteSpan output);

 private:
  const PageArena* arena_;
  PageChain unread_;
  ByteSpan page_;
};

}  // namespace tercet
