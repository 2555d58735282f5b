#pragma once

#include "task/row_restriction.h"
#include "task/scan_consumer.h"

namespace tercet {

// Supplies the segments of a scan. The driver scans every segment that it claims, and claims at most one per thread
// ahead of those in progress. Calls never overlap.
class SegmentSource {
 public:
  virtual ~SegmentSource() = default;
  // After std::nullopt, it is not called again.
  virtual std::optional<ScanSegment> claim_segment() = 0;
};

// The tasks of one scan have the same schema and block kind.
struct ScanTask {
  TaskContext& context;
  std::function<std::unique_ptr<ScanConsumer>(TaskContext&)> create_consumer;
};

struct ScanEnvironment {
  SegmentSource& segments;
  ScanCounters& counters;
  // Shared by a worker's scans, and limited to WorkerMemory::scan_bytes. Without it, reads are smaller.
  MemoryBudget& read_buffer_budget;
  std::string batch_filter;
  const RowRestriction* row_restriction = nullptr;
  // Optional. Called if a task declares `boundary_cache_bytes`.
  std::function<std::shared_ptr<BoundaryCache>(size_t limit_bytes, bool is_last_range)> get_boundary_cache;
};

struct ScanOutcome {
  std::vector<std::exception_ptr> errors;  // By task; null if the task has consumed every claimed segment.
  std::vector<SegmentId> damaged_segments;
};

// Reads the whole file, to tell damage from a transient failure.
bool is_segment_intact(const ScanSegment& segment);

// Passes the blocks of the segments to all `tasks`, on as many threads as the task with the most. It ends early once
// every task has failed or been cancelled. An unreadable segment fails them all. Does not throw.
ScanOutcome run_scan(std::span<const ScanTask> tasks, const ScanEnvironment& environment);

}  // namespace tercet
