// Resident pages that no budget accounts for, but that count toward a worker's cap. These functions release them only
// when they are a significant part of `cap_bytes`, so they cost nothing under a large cap.
#pragma once

#include <cstdint>

namespace tercet {

// Unmaps the code and constants of the program and its libraries. Those still in use return from the page cache.
void release_program_pages(uint64_t cap_bytes);
// Returns the allocator's free pages to the kernel, and offers those that stay mapped to the tasks' arrays.
void release_heap_pages(uint64_t cap_bytes);

}  // namespace tercet
