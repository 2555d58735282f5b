#include "jobs/sort/thread_choice.h"

#include <cmath>

#include "jobs/sort/sizing.h"
#include "planning/hardware_cost.h"

namespace tercet {
namespace {

// Fewer threads must reduce the estimated time to this share.
constexpr double kMaxTimeShare = 0.85;
// The estimate ignores the page cache, with which a single thread would be far slower.
constexpr uint32_t kMinThreadCount = 2;

// Only the size of a sort without a filter is known before its sample.
std::optional<SortSpec> find_widest_full_sort(std::span<const JobSpec> jobs, const DatasetProfile& dataset) {
  std::optional<SortSpec> widest;
  for (const JobSpec& job : jobs) {
    if (job.has_filter()) continue;
    try {
      SortSpec spec = parse_sort_job(job, dataset).spec;
      if (!widest || spec.get_word_count() > widest->get_word_count()) widest = std::move(spec);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kInvalidInput) throw;
    }
  }
  return widest;
}

double estimate_sort_seconds(const SortSizing& sizing, const ClusterProfile& cluster) {
  const JobEstimate estimate = sizing.estimate_job(1);
  const WorkerIo io{.disk_bytes = estimate.scanned_bytes + 2 * estimate.temporary_bytes + estimate.output_bytes,
                    .disk_operation_count = estimate.disk_operation_count};
  return std::max((estimate.cpu_seconds + estimate.idle_thread_seconds) / cluster.thread_count,
                  estimate_disk_seconds(io, cluster)) /
         cluster.worker_count;
}

}  // namespace

uint32_t choose_sort_thread_count(std::span<const JobSpec> jobs, const DatasetProfile& dataset,
                                  ClusterProfile cluster) {
  uint32_t best_count = cluster.thread_count;
  if (best_count <= kMinThreadCount || WindowSizing(dataset, cluster, 1).has_large_windows()) return best_count;
  const std::optional<SortSpec> spec = find_widest_full_sort(jobs, dataset);
  if (!spec || SortSizing::get_min_task_bytes(*spec, dataset.schema) > cluster.task_memory_bytes) return best_count;
  double best_seconds = INFINITY;
  for (; cluster.thread_count >= kMinThreadCount; cluster.thread_count = cluster.thread_count * 3 / 4) {
    const SortSizing sizing(*spec, false, 1, dataset, cluster);
    if (const double seconds = estimate_sort_seconds(sizing, cluster); seconds < kMaxTimeShare * best_seconds) {
      best_seconds = seconds;
      best_count = cluster.thread_count;
    }
    // Each range fits a sorter, so the slices no longer limit the number of parts.
    if (sizing.get_policy().max_ranges_per_part > 1) break;
  }
  return best_count;
}

}  // namespace tercet
