// How long finished batches keep their results and their snapshots.
#pragma once

#include <generator>

#include "coordinator/jobs/batch_records.h"

namespace tercet {

// The limits on batches and results apply to the evictable batches, and separately to all others.
inline constexpr size_t kMaxKeptBatchCount = 20'000;
inline constexpr uint64_t kMaxKeptResultBytes = 256 * kMiB;
// Large tables of manifests have their own limit, so that they displace or block no batch without such tables.
inline constexpr uint64_t kMaxKeptTableBytes = 256 * kMiB;
inline constexpr uint64_t kMinLargeTableBytes = kMiB;

// Returns whether the batch runs, or has ended recently enough to be rerun or repaired on its own snapshot.
bool is_within_rerun_period(const BatchSummary& summary, int64_t retention_time);
bool holds_snapshot(const BatchSummary& summary, int64_t retention_time);

inline constexpr size_t kMaxExpiredCount = 4096;

struct RetentionDecision {
  // At most kMaxExpiredCount, which bounds their memory. A later decision has the rest.
  std::vector<std::string> expired_ids;
  std::vector<int64_t> expired_submit_times;  // The submit_unix_ms of each.
  bool is_full = false;                       // Whether the batches that cannot be evicted exceed a limit.
  bool has_too_many_tables = false;           // Like `is_full`, for kMaxKeptTableBytes.
  // The leader's memory for the ended batches that do not expire.
  uint64_t evictable_memory_bytes = 0;
  uint64_t retained_memory_bytes = 0;
};

// Expires the batches past their retention, and the oldest evictable ones beyond the limits or beyond
// `max_evictable_memory_bytes`. `summaries` has the newest first.
RetentionDecision apply_retention(std::generator<const BatchSummary&> summaries, int64_t retention_time,
                                  uint64_t max_evictable_memory_bytes = UINT64_MAX);

}  // namespace tercet
