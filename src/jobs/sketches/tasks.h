#pragma once

#include "jobs/sketches/protocol.h"
#include "task/scan_consumer.h"

namespace tercet::statistics {

std::unique_ptr<ScanConsumer> create_scan_consumer(TaskContext& context);
Bytes run_reduce_task(TaskContext& context);

// Returns what a scan thread needs besides its tables, filters, weights and terms.
size_t get_scan_overhead_bytes(const Schema& schema);
// Returns what each of `thread_count` scan threads needs for the time bins and lookups among `terms`.
size_t get_term_overhead_bytes(const Schema& schema, const PrefixTables& tables, std::span<const ColumnTerm> terms,
                               size_t thread_count);
// Returns what a reducer needs besides the buffer and the table of its ReduceParameters.
size_t get_reduce_overhead_bytes();

}  // namespace tercet::statistics
