#pragma once

#include "jobs/sketches/protocol.h"
#include "task/scan_consumer.h"

namespace tercet::statistics {

std::unique_ptr<ScanConsumer> create_scan_consumer(TaskContext& context);
Bytes run_reduce_task(TaskContext& context);

// Returns what a scan thread needs besides its tables, filters and weights.
size_t get_scan_overhead_bytes(const Schema& schema);
// Returns what a reducer needs besides the buffer and the table of its ReduceParameters.
size_t get_reduce_overhead_bytes();

}  // namespace tercet::statistics
