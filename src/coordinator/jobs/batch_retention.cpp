#include "coordinator/jobs/batch_retention.h"

namespace tercet {
namespace {

constexpr double kRerunPeriodSeconds = 24 * 3600;
constexpr uint64_t kSummaryBytes = 336;      // A PackedSummary with its entry in BatchService.
constexpr uint64_t kListElementBytes = 256;  // A held dataset or a slow machine.

struct KeptTotals {
  size_t batch_count = 0;
  uint64_t byte_count = 0;
  uint64_t memory_bytes = 0;
  uint64_t table_bytes = 0;

  bool is_past_limits() const { return batch_count > kMaxKeptBatchCount || byte_count > kMaxKeptResultBytes; }
};

double get_age_seconds(const BatchSummary& summary, int64_t retention_time) {
  return (retention_time - summary.end_retention_time.value_or(retention_time)) / 1e3;
}

uint64_t estimate_summary_memory(const BatchSummary& summary) {
  uint64_t size = kSummaryBytes + summary.id.size() + sizeof(JobIndex) * summary.output_jobs.size() +
                  kListElementBytes * summary.slow_machines.size();
  for (const std::string& dataset : summary.held_datasets) size += kListElementBytes + 3 * dataset.size();
  return size;
}

}  // namespace

bool is_within_rerun_period(const BatchSummary& summary, int64_t retention_time) {
  return get_age_seconds(summary, retention_time) < kRerunPeriodSeconds;
}

bool holds_snapshot(const BatchSummary& summary, int64_t retention_time) {
  return !summary.held_datasets.empty() && is_within_rerun_period(summary, retention_time);
}

RetentionDecision apply_retention(std::generator<const BatchSummary&> summaries, int64_t retention_time,
                                  uint64_t max_evictable_memory_bytes) {
  RetentionDecision decision;
  const auto expire_batch = [&](const BatchSummary& summary) {
    if (decision.expired_ids.size() == kMaxExpiredCount) return;
    decision.expired_ids.push_back(summary.id);
    decision.expired_submit_times.push_back(summary.submit_unix_ms);
  };
  KeptTotals evictable_totals;
  KeptTotals retained_totals;
  for (const BatchSummary& summary : summaries) {
    if (summary.end_unix_ms == 0 || summary.is_query()) continue;
    if (get_age_seconds(summary, retention_time) > summary.retention_seconds) {
      expire_batch(summary);
      continue;
    }
    KeptTotals& totals = summary.is_evictable ? evictable_totals : retained_totals;
    ++totals.batch_count;
    totals.byte_count += summary.stored_bytes - summary.table_bytes;
    totals.table_bytes += summary.table_bytes;
    const bool has_excess_tables = summary.table_bytes > 0 && totals.table_bytes > kMaxKeptTableBytes;
    totals.memory_bytes += estimate_summary_memory(summary);
    if (summary.is_evictable &&
        (totals.is_past_limits() || has_excess_tables || totals.memory_bytes > max_evictable_memory_bytes))
      expire_batch(summary);
  }
  decision.evictable_memory_bytes = std::min(evictable_totals.memory_bytes, max_evictable_memory_bytes);
  decision.retained_memory_bytes = retained_totals.memory_bytes;
  decision.is_full = retained_totals.is_past_limits();
  decision.has_too_many_tables = retained_totals.table_bytes > kMaxKeptTableBytes;
  return decision;
}

}  // namespace tercet
