#include "coordinator/jobs/batch_retention.h"

namespace tercet {
namespace {

constexpr double kRerunPeriodSeconds = 24 * 3600;

struct KeptTotals {
  size_t batch_count = 0;
  uint64_t byte_count = 0;

  bool is_past_limits() const { return batch_count > kMaxKeptBatchCount || byte_count > kMaxKeptResultBytes; }
};

double get_age_seconds(const BatchSummary& summary, int64_t retention_time) {
  return (retention_time - summary.end_retention_time.value_or(retention_time)) / 1e3;
}

}  // namespace

bool is_within_rerun_period(const BatchSummary& summary, int64_t retention_time) {
  return get_age_seconds(summary, retention_time) < kRerunPeriodSeconds;
}

bool holds_snapshot(const BatchSummary& summary, int64_t retention_time) {
  return !summary.held_datasets.empty() && is_within_rerun_period(summary, retention_time);
}

RetentionDecision apply_retention(std::span<const BatchSummary> summaries, int64_t retention_time) {
  RetentionDecision decision;
  KeptTotals evictable_totals;
  KeptTotals retained_totals;
  for (const BatchSummary& summary : summaries) {
    if (summary.end_unix_ms == 0) continue;
    if (get_age_seconds(summary, retention_time) > summary.retention_seconds) {
      decision.expired_ids.insert(summary.id);
      continue;
    }
    KeptTotals& totals = summary.is_evictable ? evictable_totals : retained_totals;
    ++totals.batch_count;
    totals.byte_count += summary.stored_bytes;
    if (summary.is_evictable && totals.is_past_limits()) decision.expired_ids.insert(summary.id);
  }
  decision.is_full = retained_totals.is_past_limits();
  return decision;
}

}  // namespace tercet
