#include "base/memory_cap.h"

#include <malloc.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <mutex>

#include "base/memory.h"

namespace tercet {
namespace {

constexpr uint64_t kBaseMemoryBytes = 10 * kMiB;
constexpr uint64_t kCapStepBytes = 16 * kMiB;
constexpr size_t kMinDecommitBytes = 64 * kKiB;
constexpr size_t kMaxDecommitBytes = 2 * kMiB;
constexpr size_t kMaxDecommitCount = 256;  // One page of each decommitted block stays mapped.

std::atomic<uint64_t> decommitted_bytes = 0;  // The allocator counts them as allocated.

bool is_heap_fragmented() { return mallinfo2().fordblks >= get_usable_memory_bytes().value_or(UINT64_MAX) / 4; }

// Takes a free block of `size` bytes from the allocator permanently. RLIMIT_DATA counts only writable pages.
bool try_decommit_block(size_t size) {
  const uint64_t mapped_bytes = read_mapped_memory_bytes();
  auto* block = static_cast<char*>(std::malloc(size));
  if (block == nullptr) return false;
  const size_t page_bytes = getpagesize();
  char* first_page = block + (page_bytes - reinterpret_cast<uintptr_t>(block) % page_bytes);
  if (read_mapped_memory_bytes() > mapped_bytes || mprotect(first_page, size - page_bytes, PROT_NONE) != 0) {
    std::free(block);
    return false;
  }
  madvise(first_page, size - page_bytes, MADV_DONTNEED);
  decommitted_bytes += size - page_bytes;
  return true;
}

}  // namespace

std::optional<uint64_t> get_usable_memory_bytes() {
  rlimit limit{};
  if (getrlimit(RLIMIT_DATA, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) return std::nullopt;
  return limit.rlim_cur - std::min<uint64_t>(limit.rlim_cur, kBaseMemoryBytes);
}

void check_memory_cap(uint64_t required_bytes, std::string_view description, uint64_t growth_bytes) {
  const uint64_t usable_bytes = get_usable_memory_bytes().value_or(UINT64_MAX);
  if (required_bytes <= usable_bytes) return;
  const uint64_t cap_bytes =
      (divide_rounding_up(kBaseMemoryBytes + required_bytes + growth_bytes, kCapStepBytes) + 1) * kCapStepBytes;
  throw MemoryLimitError(
      format_text("the coordinator's memory cap of {}MiB has no room for {}; it needs at least `tercet cluster up "
                  "--coordinator-memory {}MiB` and a restart of the coordinators",
                  (kBaseMemoryBytes + usable_bytes) / kMiB, description, cap_bytes / kMiB));
}

void check_free_memory(uint64_t required_bytes, std::string_view description, uint64_t growth_bytes) {
  if (!get_usable_memory_bytes()) return;
  const uint64_t excluded_bytes = decommitted_bytes;
  const auto heap = mallinfo2();
  check_memory_cap(heap.uordblks + heap.hblkhd - excluded_bytes + required_bytes, description, growth_bytes);
}

uint64_t read_mapped_memory_bytes() {
  if (!get_usable_memory_bytes()) return 0;
  constexpr int kDataFieldIndex = 5;
  std::ifstream fields("/proc/self/statm");
  uint64_t page_count = 0;
  for (int index = 0; index <= kDataFieldIndex; ++index) fields >> page_count;
  return std::max(page_count * getpagesize(), kBaseMemoryBytes) - kBaseMemoryBytes;
}

void decommit_freed_heap(uint64_t required_bytes) {
  static std::mutex mutex;
  static size_t block_count = 0;
  const std::scoped_lock lock(mutex);
  const uint64_t usable_bytes = get_usable_memory_bytes().value_or(UINT64_MAX);
  size_t size = kMaxDecommitBytes;
  while (size >= kMinDecommitBytes && block_count < kMaxDecommitCount &&
         read_mapped_memory_bytes() + required_bytes > usable_bytes && is_heap_fragmented()) {
    if (try_decommit_block(size)) {
      ++block_count;
    } else {
      size /= 2;
    }
  }
}

void terminate_if_heap_fragmented() {
  if (is_heap_fragmented()) std::terminate();
}

}  // namespace tercet
