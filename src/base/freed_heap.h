// One live block keeps the heap below it mapped, and RLIMIT_DATA counts that even if it is free. The arrays that would
// get mappings of their own therefore use freed heap while there is much of it. Thread-safe.
#pragma once

#include <cstddef>

namespace tercet {

// Sets how much freed heap the arrays should use. The page pool leaves room for it.
void set_freed_heap_bytes(size_t size);
bool has_freed_heap();

// Returns page-aligned memory with unspecified content. Throws std::bad_alloc.
void* allocate_heap_pages(size_t size);
// Returns false if `data` is not from allocate_heap_pages.
bool try_free_heap_pages(void* data);

}  // namespace tercet
