#include "base/freed_heap.h"

#include <cstdlib>
#include <map>
#include <memory>
#include <mutex>

#include "base/memory_cap.h"
#include "base/page_pool.h"

namespace tercet {
namespace {

constexpr size_t kPageBytes = 4 * kKiB;

using HeapBlock = std::unique_ptr<void, decltype([](void* block) { std::free(block); })>;

struct HeapBlocks {
  std::mutex mutex;
  std::map<void*, HeapBlock> by_data;
};

std::atomic<int64_t> freed_heap_bytes = 0;

// Never destroyed, since arrays with static storage outlive any other static object.
HeapBlocks& get_heap_blocks() {
  static HeapBlocks& blocks = *new HeapBlocks;
  return blocks;
}

}  // namespace

void set_freed_heap_bytes(size_t size) {
  const auto new_bytes = static_cast<int64_t>(size);
  record_reserved_bytes(new_bytes - freed_heap_bytes.exchange(new_bytes));
}

bool has_freed_heap() { return freed_heap_bytes > 0; }

void* allocate_heap_pages(size_t size) {
  size += kPageBytes;
  // The allocator maps a large block only if no free one can hold it.
  HeapBlock block(std::malloc(size));
  if (block == nullptr) {
    decommit_freed_heap(size + kPageBytes);
    block.reset(std::malloc(size));
  }
  if (block == nullptr) throw std::bad_alloc();
  void* data = static_cast<uint8_t*>(block.get()) + -reinterpret_cast<uintptr_t>(block.get()) % kPageBytes;
  HeapBlocks& blocks = get_heap_blocks();
  const std::scoped_lock lock(blocks.mutex);
  blocks.by_data.emplace(data, std::move(block));
  return data;
}

bool try_free_heap_pages(void* data) {
  HeapBlocks& blocks = get_heap_blocks();
  const std::scoped_lock lock(blocks.mutex);
  return blocks.by_data.erase(data) > 0;
}

}  // namespace tercet
