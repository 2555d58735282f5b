#include "coordinator/scheduling/scan_deferral.h"

#include <ranges>

#include "coordinator/scheduling/scan_estimate.h"

namespace tercet {
namespace {

// The recovery of a shorter scan ends before another scan could start and stop.
constexpr double kMinScanSeconds = 120;
// In a smaller cluster, a recovery keeps a large share of the workers busy.
constexpr size_t kMinWorkerCount = 128;
// Each stop leaves a further output on every worker, which costs each reader a request.
constexpr size_t kMaxOutputsPerWorker = 8;
// Beside a scan, the tasks that write parts have less memory and disk time, and advance at about this relative speed.
constexpr double kConcurrentRoundSpeed = 0.5;

enum class ScanTiming : uint8_t { kRunNow, kDeferred, kDue };

const Stage* find_previous_scan(const ScheduledPlan& plan, const Stage& scan) {
  for (const auto& [id, stage] : plan.stages | std::views::reverse) {
    if (id < scan.get_definition().id && stage.is_scan()) return &stage;
  }
  return nullptr;
}

// Returns the share of the rounds' work that has no report. A task's memory stands for its size.
double compute_remaining_share(std::span<const Stage* const> rounds) {
  double total_size = 0;
  double remaining_size = 0;
  for (const Stage* round : rounds) {
    const auto size = static_cast<double>(round->get_definition().memory_bytes * round->get_units().get_unit_count());
    total_size += size;
    remaining_size += size * (1 - round->get_status().progress);
  }
  return remaining_size / std::max(total_size, 1.0);
}

ScanTiming choose_timing(const TaskGraph& graph, const Stage& scan) {
  const ScheduledPlan& plan = graph.get_plans().at(scan.get_plan().id);
  if (std::ranges::none_of(plan.stages | std::views::values, &Stage::has_repeated_tasks)) return ScanTiming::kRunNow;
  const Stage* previous_scan = find_previous_scan(plan, scan);
  if (previous_scan == nullptr || !previous_scan->has_completed()) return ScanTiming::kRunNow;
  if (scan.get_units().get_outputs().size() >= kMaxOutputsPerWorker * graph.get_workers().get_workers().size() ||
      ScanEstimate(graph, *previous_scan).estimate_share_seconds() < kMinScanSeconds) {
    return ScanTiming::kDue;
  }
  std::vector<const Stage*> rounds = graph.list_consumers(*previous_scan);
  std::erase_if(rounds, [](const Stage* round) { return !round->has_parts() || round->is_stopped(); });
  if (compute_remaining_share(rounds) <= kConcurrentRoundSpeed * (1 - scan.get_status().progress))
    return ScanTiming::kDue;
  // A suspect's output blocks its readers already during the grace period.
  const auto is_unreachable = [&](const UnitTable::Attempt& output) {
    return graph.get_workers().get_worker(output.worker).suspect_time.has_value();
  };
  const UnitTable& sources = previous_scan->get_units();
  if (!sources.has_all_outputs() || std::ranges::any_of(sources.get_outputs() | std::views::values, is_unreachable))
    return ScanTiming::kRunNow;
  // Rounds without attempts are waiting for an exporter or a retry.
  return std::ranges::any_of(rounds, &Stage::has_running_attempts) ? ScanTiming::kDeferred : ScanTiming::kDue;
}

}  // namespace

void ScanDeferral::defer_scans(std::span<const Stage* const> active_stages) {
  deferred_stages_.clear();
  const auto previous_due_scans = std::exchange(due_scans_, {});
  if (graph_.get_workers().get_workers().size() < kMinWorkerCount) return;
  for (const Stage* stage : active_stages) {
    if (!stage->is_scan() || stage->is_recovery()) continue;
    const std::pair key(stage->get_plan().id, stage->get_definition().id);
    const ScanTiming timing = previous_due_scans.contains(key) ? ScanTiming::kDue : choose_timing(graph_, *stage);
    if (timing == ScanTiming::kDue) due_scans_.insert(key);
    if (timing != ScanTiming::kDeferred) continue;
    deferred_stages_.insert(stage);
    withdraw_units(*stage);
  }
}

void ScanDeferral::withdraw_units(const Stage& scan) {
  for (const ScheduledTask* task : graph_.get_tasks().list_stage_tasks(scan)) {
    const auto units = task->get_units() | std::views::drop(task->progress.claimed_unit_count);
    if (task->role == TaskRole::kPrimary && task->pending_removal_id == 0 && !units.empty())
      graph_.request_unit_removal(*task, {std::from_range, units});
  }
}

}  // namespace tercet
