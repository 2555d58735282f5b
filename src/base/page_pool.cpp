#include "base/page_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <deque>
#include <memory>
#include <mutex>

#include "base/freed_heap.h"

namespace tercet {
namespace {

constexpr size_t kPageBytes = 2 * kMiB;
constexpr size_t kSmallPageBytes = 4 * kKiB;
// Each page can be a mapping of its own, and a process may have 65,530 of those by default.
constexpr size_t kMaxPooledPageCount = 4096;

// Small mappings take at most this fraction of the pool's limit.
constexpr size_t kSmallMappingDivisor = 8;
constexpr size_t kMaxSmallMappingCount = 256;
constexpr size_t kMinPooledTailBytes = 128 * kKiB;

struct MappingDeleter {
  size_t size = kPageBytes;
  void operator()(void* data) const { munmap(data, size); }
};
using Mapping = std::unique_ptr<void, MappingDeleter>;

struct PagePool {
  std::atomic<int64_t> unreserved_bytes = 0;  // The limit less the reserved bytes; can be negative.
  std::atomic<int64_t> pooled_bytes = 0;      // For reading without the mutex.
  std::mutex mutex;
  int64_t limit_bytes = 0;
  std::vector<Mapping> pages;
  std::deque<Mapping> small_mappings;  // The oldest first.
  size_t small_mapping_bytes = 0;

  bool is_over_limit() const { return pooled_bytes > std::max<int64_t>(unreserved_bytes, 0); }

  // The remaining methods require the mutex.
  void update_pooled_bytes() { pooled_bytes = static_cast<int64_t>(pages.size() * kPageBytes + small_mapping_bytes); }
  Mapping take_small_mapping(const std::deque<Mapping>::iterator& position) {
    Mapping mapping = std::move(*position);
    small_mappings.erase(position);
    small_mapping_bytes -= mapping.get_deleter().size;
    update_pooled_bytes();
    return mapping;
  }
  // A page goes first, because it makes room for the reservation that precedes the reuse of any small mapping.
  void trim_mappings() {
    pages.resize(std::min(pages.size(), kMaxPooledPageCount));
    for (update_pooled_bytes(); is_over_limit(); update_pooled_bytes()) {
      if (pages.empty()) {
        take_small_mapping(small_mappings.begin());
      } else {
        pages.pop_back();
      }
    }
  }
};

// Never destroyed, since budgets with static storage outlive any other static object.
PagePool& get_pool() {
  static PagePool& pool = *new PagePool;
  return pool;
}

size_t get_mapping_size(size_t size) {
  return divide_rounding_up(size + kArrayPaddingBytes, kSmallPageBytes) * kSmallPageBytes;
}

// Returns inaccessible address space, which counts against no limit, aligned to a huge page.
uint8_t* map_address_space(size_t size) {
  void* mapping = mmap(nullptr, size + kPageBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) throw std::bad_alloc();
  const size_t offset = -reinterpret_cast<uintptr_t>(mapping) % kPageBytes;
  uint8_t* data = static_cast<uint8_t*>(mapping) + offset;
  if (offset > 0) munmap(mapping, offset);
  munmap(data + size, kPageBytes - offset);
  madvise(data, size, MADV_HUGEPAGE);
  return data;
}

// Returns the latest of the pooled small mappings whose size is closest to `size`, unless it differs by over a half.
Mapping take_similar_mapping(size_t size) {
  PagePool& pool = get_pool();
  const std::scoped_lock lock(pool.mutex);
  const auto get_difference = [size](const Mapping& mapping) {
    return std::max(mapping.get_deleter().size, size) - std::min(mapping.get_deleter().size, size);
  };
  const auto match =
      std::ranges::min_element(pool.small_mappings.rbegin(), pool.small_mappings.rend(), {}, get_difference);
  if (match == pool.small_mappings.rend() || get_difference(*match) > size / 2) return nullptr;
  return pool.take_small_mapping(std::prev(match.base()));
}

// Resizes `mapping` and moves it to `target`, or anywhere if that is null. On success, `mapping` no longer owns it.
void* try_remap(Mapping& mapping, size_t size, void* target) {
  void* const data = mremap(mapping.get(), mapping.get_deleter().size, size,
                            MREMAP_MAYMOVE | (target != nullptr ? MREMAP_FIXED : 0), target);
  if (data == MAP_FAILED) return nullptr;
  std::ignore = mapping.release();
  return data;
}

}  // namespace

void set_page_pool_limit(size_t limit_bytes) {
  PagePool& pool = get_pool();
  const std::scoped_lock lock(pool.mutex);
  pool.unreserved_bytes += static_cast<int64_t>(limit_bytes) - std::exchange(pool.limit_bytes, limit_bytes);
  pool.trim_mappings();
}

size_t get_page_pool_bytes() { return get_pool().pooled_bytes; }

void record_reserved_bytes(int64_t size) {
  PagePool& pool = get_pool();
  pool.unreserved_bytes -= size;
  if (!pool.is_over_limit()) return;
  const std::scoped_lock lock(pool.mutex);
  pool.trim_mappings();
}

void* take_pooled_mapping(size_t size) {
  Mapping mapping = take_similar_mapping(size);
  if (mapping == nullptr || mapping.get_deleter().size == size) return mapping.release();
#ifdef __SANITIZE_THREAD__
  return nullptr;  // ThreadSanitizer does not see mremap, and would keep the earlier accesses to the new address.
#else
  return try_remap(mapping, size, nullptr);
#endif
}

void release_mapping(void* data, size_t size) {
  Mapping mapping(data, {size});
  if (size >= kPageBytes) return;
  PagePool& pool = get_pool();
  const std::scoped_lock lock(pool.mutex);
  pool.small_mappings.push_back(std::move(mapping));
  pool.small_mapping_bytes += size;
  pool.update_pooled_bytes();
  while (pool.small_mapping_bytes > pool.limit_bytes / kSmallMappingDivisor ||
         pool.small_mappings.size() > kMaxSmallMappingCount) {
    pool.take_small_mapping(pool.small_mappings.begin());
  }
}

ScratchMemory::ScratchMemory(MemoryBudget& budget, size_t size) : size_(size) {
  if (size < kPageBytes) {
    reservation_ = Reservation(budget, size);
    data_ = allocate_zeroed(size);
    return;
  }
  const size_t mapping_size = get_mapping_size(size);
  if (has_freed_heap()) {
    reservation_ = Reservation(budget, size);
    data_ = allocate_heap_pages(mapping_size);
    return;
  }
  // The pages leave the pool before the reservation can evict them.
  std::vector<Mapping> pages;
  {
    PagePool& pool = get_pool();
    const std::scoped_lock lock(pool.mutex);
    for (; !pool.pages.empty() && pages.size() < size / kPageBytes; pool.pages.pop_back()) {
      pages.push_back(std::move(pool.pages.back()));
    }
    pool.update_pooled_bytes();
  }
  reservation_ = Reservation(budget, size);
  uint8_t* data = map_address_space(mapping_size);
  size_t offset = 0;
  for (Mapping& page : pages) {
    if (try_remap(page, kPageBytes, data + offset) == nullptr) break;
    offset += kPageBytes;
  }
  pages.clear();
  const size_t tail_offset = size / kPageBytes * kPageBytes;
  if (Mapping tail = take_similar_mapping(mapping_size - tail_offset))
    try_remap(tail, mapping_size - tail_offset, data + tail_offset);
  if (mprotect(data + offset, mapping_size - offset, PROT_READ | PROT_WRITE) != 0) {
    munmap(data, mapping_size);
    data = static_cast<uint8_t*>(allocate_heap_pages(mapping_size));
  }
  data_ = data;
}

ScratchMemory::~ScratchMemory() {
  if (size_ < kPageBytes) {
    free_allocation(data_, size_);
    return;
  }
  if (try_free_heap_pages(data_)) return;
  auto* data = static_cast<uint8_t*>(data_);
  const size_t page_count = std::min(size_ / kPageBytes, kMaxPooledPageCount);
  const size_t tail_size = get_mapping_size(size_) - page_count * kPageBytes;
  if (tail_size >= kMinPooledTailBytes) {
    release_mapping(data + page_count * kPageBytes, tail_size);
  } else {
    munmap(data + page_count * kPageBytes, tail_size);
  }
  reservation_ = {};
  PagePool& pool = get_pool();
  const std::scoped_lock lock(pool.mutex);
  // The first pages are the likeliest to have been touched, so they are reused first.
  for (size_t index = page_count; index-- > 0;) pool.pages.emplace_back(data + index * kPageBytes);
  pool.trim_mappings();
}

}  // namespace tercet
