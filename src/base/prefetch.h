#pragma once

namespace tercet {

// Many more of these prefetches overlap than loads do, or prefetches to the first-level cache. Issue them in a loop of
// their own, before the loop that accesses the addresses; journal/design/statistics-scan.md has the measurements.
inline void prefetch_to_second_level(const void* address) { __builtin_prefetch(address, 0, 2); }

}  // namespace tercet
