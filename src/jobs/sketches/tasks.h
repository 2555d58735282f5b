#pragma once

#include "jobs/sketches/protocol.h"

namespace tercet::statistics {

Bytes run_scan_task(TaskContext& context);
Bytes run_reduce_task(TaskContext& context);

// Returns what a scan thread needs besides its aggregations and their filters.
size_t get_scan_overhead_bytes(const Schema& schema, size_t packed_word_count);
// Returns what a reducer needs besides the buffer and the table of its ReduceParameters.
size_t get_reduce_overhead_bytes();

}  // namespace tercet::statistics
