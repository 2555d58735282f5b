// Refuses work for which a coordinator's memory cap has no room, since a failed allocation can end the process.
#pragma once

#include <optional>
#include <string_view>

#include "base/types.h"

namespace tercet {

// Returns the cap that limit_process_memory has set, less what the process needs for its threads and connections.
std::optional<uint64_t> get_usable_memory_bytes();
// Throws MemoryLimitError, naming the cap that would do, unless the usable memory is at least `required_bytes`.
// Under a larger cap, the work may require `growth_bytes` more.
void check_memory_cap(uint64_t required_bytes, std::string_view description, uint64_t growth_bytes = 0);
// The same for `required_bytes` beside everything that is allocated now.
void check_free_memory(uint64_t required_bytes, std::string_view description, uint64_t growth_bytes = 0);

// Returns how much of the usable memory counts toward the cap now, with stacks and freed heap. Returns 0 without a cap.
uint64_t read_mapped_memory_bytes();

// Freed heap still counts toward the cap. While it takes a quarter of the usable memory, this returns its large blocks
// to the kernel, until `required_bytes` can be mapped.
void decommit_freed_heap(uint64_t required_bytes);

// Only a restart releases all freed heap. While a memory failure is being handled, this
// calls the termination handler, which restarts a coordinator, if freed heap takes a quarter of the usable memory.
void terminate_if_heap_fragmented();

}  // namespace tercet
