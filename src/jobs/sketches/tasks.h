#pragma once

#include "jobs/sketches/protocol.h"

namespace tercet::statistics {

Bytes run_scan_task(TaskContext& context);
Bytes run_reduce_task(TaskContext& context);

// These return what a scan thread with a window of one block needs besides its tables and filters, and for each weight.
size_t get_scan_overhead_bytes(const Schema& schema);
size_t get_weight_overhead_bytes(const Schema& schema);
// Returns what a reducer needs besides the buffer and the table of its ReduceParameters.
size_t get_reduce_overhead_bytes();

}  // namespace tercet::statistics
