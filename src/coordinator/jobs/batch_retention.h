// How long finished batches keep their results and their snapshots.
#pragma once

#include "coordinator/jobs/batch_records.h"

namespace tercet {

// These two apply to the evictable batches, and separately to all others.
inline constexpr size_t kMaxKeptBatchCount = 20'000;
inline constexpr uint64_t kMaxKeptResultBytes = 256 * kMiB;

// Returns whether the batch runs, or has ended recently enough to be rerun or repaired on its own snapshot.
bool is_within_rerun_period(const BatchSummary& summary, int64_t retention_time);
bool holds_snapshot(const BatchSummary& summary, int64_t retention_time);

struct RetentionDecision {
  std::set<std::string> expired_ids;
  bool is_full = false;  // Whether the batches that cannot be evicted exceed a limit.
};

// Expires the batches past their retention, and the oldest evictable ones beyond the limits. `summaries` has the
// newest first.
RetentionDecision apply_retention(std::span<const BatchSummary> summaries, int64_t retention_time);

}  // namespace tercet
