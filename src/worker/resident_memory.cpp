#include "worker/resident_memory.h"

#include <link.h>
#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <bit>
#include <fstream>
#include <span>

#include "base/freed_heap.h"
#include "base/memory_cap.h"
#include "base/types.h"

namespace tercet {
namespace {

constexpr uint64_t kStackReserveBytes = 2 * kMiB;  // Freed heap cannot hold a stack.

uint64_t read_file_backed_bytes() {
  uint64_t total_page_count = 0;
  uint64_t resident_page_count = 0;
  uint64_t file_page_count = 0;
  std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count >> file_page_count;
  return file_page_count * getpagesize();
}

int unmap_read_only_segments(dl_phdr_info* object, size_t /*size*/, void* /*data*/) {
  const uintptr_t page_bytes = getpagesize();
  for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
    // Rounded inward, because a writable segment can share the first or last page.
    const uintptr_t address = object->dlpi_addr + segment.p_vaddr;
    const uintptr_t begin = divide_rounding_up(address, page_bytes) * page_bytes;
    const uintptr_t end = (address + segment.p_memsz) / page_bytes * page_bytes;
    if (begin < end) madvise(std::bit_cast<void*>(begin), end - begin, MADV_DONTNEED);
  }
  return 0;
}

}  // namespace

void release_program_pages(uint64_t cap_bytes) {
  if (read_file_backed_bytes() > 4 * kMiB + cap_bytes / 8) dl_iterate_phdr(unmap_read_only_segments, nullptr);
}

void release_heap_pages(uint64_t cap_bytes) {
  if (mallinfo2().fordblks <= cap_bytes / 32) return set_freed_heap_bytes(0);
  malloc_trim(0);
  const size_t freed_bytes = mallinfo2().fordblks;
  set_freed_heap_bytes(freed_bytes > cap_bytes / 8 ? freed_bytes : 0);
  decommit_freed_heap(kStackReserveBytes);
}

}  // namespace tercet
