#include "base/memory_cap.h"

#include <malloc.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

#include "base/memory.h"

namespace tercet {
namespace {

constexpr uint64_t kBaseMemoryBytes = 10 * kMiB;
constexpr uint64_t kCapStepBytes = 16 * kMiB;

}  // namespace

std::optional<uint64_t> get_usable_memory_bytes() {
  rlimit limit{};
  if (getrlimit(RLIMIT_DATA, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) return std::nullopt;
  return limit.rlim_cur - std::min<uint64_t>(limit.rlim_cur, kBaseMemoryBytes);
}

void check_memory_cap(uint64_t required_bytes, std::string_view description) {
  const uint64_t usable_bytes = get_usable_memory_bytes().value_or(UINT64_MAX);
  if (required_bytes <= usable_bytes) return;
  const uint64_t cap_bytes = (divide_rounding_up(kBaseMemoryBytes + required_bytes, kCapStepBytes) + 1) * kCapStepBytes;
  throw MemoryLimitError(
      std::format("the coordinator's memory cap of {}MiB has no room for {}; it needs at least `tercet cluster up "
                  "--coordinator-memory {}MiB` and a restart of the coordinators",
                  (kBaseMemoryBytes + usable_bytes) / kMiB, description, cap_bytes / kMiB));
}

void check_free_memory(uint64_t required_bytes, std::string_view description) {
  if (!get_usable_memory_bytes()) return;
  const auto heap = mallinfo2();
  check_memory_cap(heap.uordblks + heap.hblkhd + required_bytes, description);
}

uint64_t read_mapped_memory_bytes() {
  if (!get_usable_memory_bytes()) return 0;
  constexpr int kDataFieldIndex = 5;
  std::ifstream fields("/proc/self/statm");
  uint64_t page_count = 0;
  for (int index = 0; index <= kDataFieldIndex; ++index) fields >> page_count;
  return std::max(page_count * getpagesize(), kBaseMemoryBytes) - kBaseMemoryBytes;
}

void terminate_if_heap_fragmented() {
  if (mallinfo2().fordblks >= get_usable_memory_bytes().value_or(UINT64_MAX) / 4) std::terminate();
}

}  // namespace tercet
