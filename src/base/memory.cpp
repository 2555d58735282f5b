#include "base/memory.h"

#include <malloc.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <cstdlib>
#include <cstring>
#include <fstream>

#include "base/error.h"
#include "base/freed_heap.h"
#include "base/page_pool.h"

namespace tercet {
namespace {

#ifdef __SANITIZE_ADDRESS__
constexpr size_t kMinMappedBytes = SIZE_MAX;  // AddressSanitizer does not check the bounds of a mapping.
#else
constexpr size_t kMinMappedBytes = 128 * kKiB;
#endif
constexpr size_t kHugePageBytes = 2 * kMiB;
constexpr size_t kAlignment = 64;

#ifdef TERCET_SANITIZED
// A sanitizer replaces malloc, so glibc's allocator would be initialized by the first malloc_trim or mallinfo2. That is
// not thread-safe, and two threads that race on it abort when they exit.
[[maybe_unused]] const int kInitialTrimResult = malloc_trim(0);
#endif

// The kernel aligns a mapping to a huge page only if its size is a multiple of one.
size_t get_allocation_size(size_t size) {
  const size_t unit = size >= 16 * kHugePageBytes ? kHugePageBytes : kAlignment;
  return divide_rounding_up(size + kArrayPaddingBytes, unit) * unit;
}

#ifdef __SANITIZE_ADDRESS__
void* allocate_aligned(size_t size) { return std::aligned_alloc(kAlignment, size); }
void free_aligned(void* data) { std::free(data); }
#else
// Before glibc 2.38, aligned_alloc cannot reuse a freed block of the same size between two live ones, so the heap grows
// until it reaches the cap. Here the byte before the data holds its offset in a block from malloc.
void* allocate_aligned(size_t size) {
  auto* block = static_cast<uint8_t*>(std::malloc(size + kAlignment));
  if (block == nullptr) return nullptr;
  const size_t offset = kAlignment - reinterpret_cast<uintptr_t>(block) % kAlignment;
  block[offset - 1] = offset;
  return block + offset;
}

void free_aligned(void* data) {
  auto* bytes = static_cast<uint8_t*>(data);
  std::free(bytes - bytes[-1]);
}
#endif

}  // namespace

void MemoryBudget::reserve_bytes(size_t size) {
  size_t reserved_bytes = reserved_bytes_;
  do {
    if (size > limit_bytes_ - reserved_bytes) {
      throw MemoryLimitError(format_text("cannot reserve {} bytes: {} of limit_bytes={} are reserved", size,
                                         reserved_bytes, limit_bytes_));
    }
  } while (!reserved_bytes_.compare_exchange_weak(reserved_bytes, reserved_bytes + size));
  record_reserved_bytes(static_cast<int64_t>(size));
}

void MemoryBudget::release_bytes(size_t size) {
  reserved_bytes_ -= size;
  record_reserved_bytes(-static_cast<int64_t>(size));
}

MemoryBudget& get_unlimited_budget() {
  static MemoryBudget budget;
  return budget;
}

void* allocate_zeroed(size_t size) {
  size = get_allocation_size(size);
  if (size < kMinMappedBytes) {
    void* data = allocate_aligned(size);
    if (data == nullptr) throw std::bad_alloc();
    return std::memset(data, 0, size);
  }
  if (void* data = take_pooled_mapping(size)) return std::memset(data, 0, size);
  void* data =
      has_freed_heap() ? MAP_FAILED : mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (data == MAP_FAILED) return std::memset(allocate_heap_pages(size), 0, size);
  if (size >= kHugePageBytes) madvise(data, size, MADV_HUGEPAGE);
  return data;
}

void free_allocation(void* data, size_t size) {
  size = get_allocation_size(size);
  if (size < kMinMappedBytes) {
    free_aligned(data);
  } else if (!try_free_heap_pages(data)) {
    release_mapping(data, size);
  }
}

void limit_process_memory([[maybe_unused]] size_t cap_bytes) {
#ifndef TERCET_SANITIZED
  const rlimit limit{cap_bytes, cap_bytes};
  check_invariant(setrlimit(RLIMIT_DATA, &limit) == 0, "cannot set RLIMIT_DATA to {} bytes", cap_bytes);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, 256 * kKiB);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
  mallopt(M_MMAP_THRESHOLD, kMinMappedBytes);
  mallopt(M_ARENA_MAX, static_cast<int>(1 + cap_bytes / (256 * kMiB)));
#endif
}

uint64_t read_peak_memory_bytes(int pid) {
  std::ifstream status(format_text("/proc/{}/status", pid));
  uint64_t peak_kibibytes = 0;
  for (std::string token; status >> token;) {
    if (token == "VmHWM:") status >> peak_kibibytes;
  }
  return peak_kibibytes * kKiB;
}

}  // namespace tercet
