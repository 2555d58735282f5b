#include "coordinator/scheduling/scan_placement.h"

#include <ranges>

#include "base/failpoint.h"
#include "coordinator/scheduling/partial_outputs.h"
#include "coordinator/scheduling/scan_balancer.h"
#include "coordinator/scheduling/scan_estimate.h"
#include "coordinator/scheduling/slice_placement.h"
#include "task/window_scan.h"

namespace tercet {
namespace {

// A unit moves only if it then ends earlier by this time, and by this share of its task's remaining time.
constexpr double kMinMoveGainSeconds = 0.1;
constexpr double kMinMoveGainShare = 0.03;
// If a further task sends a further output of the full size, a task must have run for this time, and gain as much.
constexpr double kMinFixedOutputMoveGainSeconds = 3;
// A further task on a worker is assumed to cost this time, plus this share of a worker's time for the whole scan.
constexpr double kTaskOverheadSeconds = 0.25;
constexpr double kTaskOverheadShare = 0.01;
// A unit that has left n tasks before they claimed any unit stays in the next such task for 2^n times this time.
// Otherwise it moves for ever among workers whose tasks take longer to start than a move does.
constexpr double kMoveBackoffSeconds = 0.5;
// Bounds the work of one rebalancing step.
constexpr size_t kMaxRebalancedTaskCount = 32;
// A task gets backups if it has not advanced for this time and this share of the scan's duration.
constexpr double kMinBackupDelaySeconds = 2;
constexpr double kBackupDelayShare = 0.1;
// After this many such delays, a task gets its backups even if no other task of the scan has finished.
constexpr double kStalledDelayFactor = 5;
// The units of a key window move only if their task's remaining time is this multiple of a worker's time for the scan.
constexpr double kMinWindowDelayFactor = 3;

// Returns the run time of the readers that a recovery of `memory_bytes` would cancel on `worker`. It counts only rounds
// without pending tasks, whose end such a repetition would delay.
double estimate_cancelled_seconds(const TaskGraph& graph, WorkerId worker, uint64_t memory_bytes) {
  double seconds = 0;
  for (const ScheduledTask* task : graph.get_tasks().get_worker_tasks(worker)) {
    const Stage& stage = task->get_first_stage();
    if (stage.is_scan() || !task->has_started()) continue;
    memory_bytes += stage.get_definition().memory_bytes;
    if (memory_bytes > graph.get_workers().get_task_memory_bytes() && !stage.has_pending_units())
      seconds += task->progress.run_seconds;
  }
  return seconds;
}

// The workers that can take units of one shared scan, with their predicted loads.
class ScanTargets {
 public:
  // The units lie in the same gaps as `sample_unit`.
  ScanTargets(const TaskGraph& graph, const ScanEstimate& estimate, std::span<const Stage* const> stages,
              uint32_t sample_unit)
      : graph_(graph), stages_(stages), sample_unit_(sample_unit) {
    const double overhead_seconds = kTaskOverheadSeconds + kTaskOverheadShare * estimate.estimate_share_seconds();
    const bool is_recovery = std::ranges::any_of(stages, &Stage::is_recovery);
    uint64_t memory_bytes = 0;
    for (const Stage* stage : stages) memory_bytes += stage->get_definition().memory_bytes;
    for (const auto& [id, worker] : graph.get_workers().get_workers()) {
      if (worker.suspect_time) continue;
      indexes_[id] = targets_.size();
      Target target{.worker = id, .is_isolated = worker.is_isolated};
      for (const Stage* stage : stages) target.damaged_output_count += stage->count_damaged_outputs(id);
      target.is_avoided = worker.get_health() == WorkerHealth::kAvoided || target.damaged_output_count > 0;
      targets_.push_back(target);
      loads_.push_back({overhead_seconds, estimate.get_worker_rate(id)});
      if (is_recovery) loads_.back().seconds += estimate_cancelled_seconds(graph, id, memory_bytes);
    }
    for (const ScheduledTask* task : estimate.get_tasks()) {
      if (!indexes_.contains(task->worker)) continue;
      const uint32_t index = indexes_.at(task->worker);
      loads_[index].seconds += estimate.estimate_remaining_seconds(*task);
      loads_[index].records_per_second = estimate.get_task_rate(*task);
      if (targets_[index].task != nullptr || !can_take_units(*task)) continue;
      targets_[index].task = task;
      loads_[index].seconds -= overhead_seconds;
    }
  }

  // Returns whether `task` belongs to this scan and is still claiming units.
  bool can_take_units(const ScheduledTask& task) const {
    const std::vector<uint32_t>& units = task.get_units();
    const auto is_in_same_gap = [&](const Stage* stage) {
      return stage->get_units().get_gap(units[0]) == stage->get_units().get_gap(sample_unit_);
    };
    return task.role == TaskRole::kPrimary && task.progress.claimed_unit_count < units.size() &&
           std::ranges::is_permutation(task.attempts | std::views::values, stages_) &&
           std::ranges::all_of(stages_, is_in_same_gap);
  }

  // Returns an item for each unit. It has no candidate if no replica other than `excluded_worker` is available.
  std::vector<ScanItem> list_items(std::span<const uint32_t> units, std::optional<WorkerId> excluded_worker) const {
    const ScanInput& input = *stages_[0]->get_scan_input();
    std::vector<GroupId> groups;
    groups.reserve(units.size());
    for (const uint32_t unit : units) groups.push_back(input.get_group(unit).id);
    const auto is_avoided = [&](uint32_t index) { return targets_[index].is_avoided; };
    // A slow replica only delays the readers. One that damages its outputs may serve them, and an isolated one cannot.
    const auto get_penalty = [&](uint32_t index) {
      const Target& target = targets_[index];
      return std::tuple(target.is_isolated, target.damaged_output_count, target.is_avoided);
    };
    std::vector<ScanItem> items;
    items.reserve(units.size());
    for (const auto& [unit, replicas] : std::views::zip(units, graph_.get_replicas().list_replicas(groups))) {
      ScanItem& item = items.emplace_back(input.estimate_record_count(unit));
      for (const WorkerId worker : replicas) {
        if (worker != excluded_worker && indexes_.contains(worker)) item.candidates.push_back(indexes_.at(worker));
      }
      // A unit that already has a worker never moves to an avoided one.
      if (excluded_worker) std::erase_if(item.candidates, is_avoided);
      if (item.candidates.empty()) continue;
      const auto min_penalty = std::ranges::min(item.candidates | std::views::transform(get_penalty));
      std::erase_if(item.candidates, [&](uint32_t index) { return get_penalty(index) > min_penalty; });
    }
    return items;
  }

  // Returns the units that have no available replica.
  std::vector<uint32_t> assign_units(TaskGraph& graph, std::span<const uint32_t> units,
                                     std::optional<WorkerId> straggler) {
    std::vector<uint32_t> placed_units;
    std::vector<uint32_t> unplaced_units;
    std::vector<ScanItem> items = list_items(units, straggler);
    for (const auto& [unit, item] : std::views::zip(units, items)) {
      (item.candidates.empty() ? unplaced_units : placed_units).push_back(unit);
    }
    std::erase_if(items, [](const ScanItem& item) { return item.candidates.empty(); });
    const auto get_slice_index = [&](uint32_t unit) { return stages_[0]->get_scan_input()->get_slice_index(unit); };
    const std::vector slice_indexes(std::from_range, placed_units | std::views::transform(get_slice_index));
    concentrate_slices(items, slice_indexes, loads_);
    std::map<uint32_t, std::vector<uint32_t>> target_units;
    for (const auto [unit, index] : std::views::zip(placed_units, balance_scan(items, loads_))) {
      target_units[index].push_back(unit);
    }
    if (target_units.empty()) return unplaced_units;
    TaskData data;
    for (const Stage* stage : stages_) data.omitted_partitions[stage] = list_unneeded_partitions(graph, *stage);
    for (auto& [index, task_units] : target_units) {
      stages_[0]->get_scan_input()->sort_task_units(task_units);
      const Target& target = targets_[index];
      if (target.task != nullptr && !straggler) {
        graph.add_scan_units(*target.task, task_units);
      } else {
        graph.start_task(stages_, target.worker, task_units, straggler ? TaskRole::kBackup : TaskRole::kPrimary, data);
      }
    }
    return unplaced_units;
  }

  // Returns the unclaimed units of `task` that other workers would finish earlier, and moves them in the prediction.
  std::vector<uint32_t> select_movable_units(const ScheduledTask& task) {
    const auto units = std::span(task.get_units()).subspan(task.progress.claimed_unit_count);
    const std::vector<ScanItem> items = list_items(units, task.worker);
    const uint32_t index = indexes_.at(task.worker);
    ScanLoad& load = loads_[index];
    const bool has_fixed_output_size =
        std::ranges::any_of(stages_, [](const Stage* stage) { return stage->get_definition().has_fixed_output_size; });
    if (has_fixed_output_size && !targets_[index].is_avoided &&
        task.progress.get_service_seconds() < kMinFixedOutputMoveGainSeconds) {
      return {};
    }
    const double min_gain_seconds = std::max(
        has_fixed_output_size ? kMinFixedOutputMoveGainSeconds : kMinMoveGainSeconds, kMinMoveGainShare * load.seconds);
    std::vector<uint32_t> moved_units;
    for (const auto& [unit, item] : std::views::zip(units, items) | std::views::reverse) {
      if (item.candidates.empty() || is_in_backoff(task, unit)) continue;
      ScanLoad& other_load = loads_[find_earliest_candidate(item, loads_)];
      const double end_seconds = other_load.estimate_end_seconds(item.record_count);
      if (!targets_[index].is_avoided && end_seconds + min_gain_seconds > load.seconds) continue;
      other_load.seconds = end_seconds;
      load.seconds = load.estimate_end_seconds(-item.record_count);
      moved_units.push_back(unit);
    }
    return moved_units;
  }

 private:
  struct Target {
    WorkerId worker = 0;
    bool is_isolated = false;
    size_t damaged_output_count = 0;
    bool is_avoided = false;
    const ScheduledTask* task = nullptr;  // A running task to which units can be added.
  };

  bool is_in_backoff(const ScheduledTask& task, uint32_t unit) const {
    const auto recall_count = static_cast<int>(task.get_first_stage().get_recall_count(unit));
    return task.progress.claimed_unit_count == 0 && recall_count > 0 &&
           convert_to_seconds(graph_.get_time().now - task.assign_time) < std::ldexp(kMoveBackoffSeconds, recall_count);
  }

  const TaskGraph& graph_;
  std::span<const Stage* const> stages_;
  uint32_t sample_unit_;
  std::unordered_map<WorkerId, uint32_t> indexes_;  // Into the next two.
  std::vector<Target> targets_;
  std::vector<ScanLoad> loads_;
};

std::vector<const Stage*> list_task_stages(const ScheduledTask& task) {
  return std::ranges::to<std::vector>(task.attempts | std::views::values);
}

// Backups repeat work, so they wait until most of the scan is done.
bool needs_backup(const TaskGraph& graph, const ScanEstimate& estimate, const ScheduledTask& task) {
  const UnitTable& units = task.get_first_stage().get_units();
  if (!task.has_started()) return false;
  const double max_seconds = std::max(kMinBackupDelaySeconds, kBackupDelayShare * estimate.estimate_share_seconds());
  const double idle_seconds = task.get_idle_seconds(graph.get_time().now);
  if (std::min<double>(idle_seconds, task.progress.run_seconds) > kStalledDelayFactor * max_seconds) return true;
  if (!estimate.has_measurement() || units.get_outputs().size() < units.get_running_attempts().size()) return false;
  if (idle_seconds > max_seconds) return true;
  // A slow worker also takes long to write its output, which no estimate includes.
  return graph.get_workers().get_worker(task.worker).slowdown &&
         task.progress.claimed_unit_count >= task.get_units().size() &&
         task.record_count / estimate.get_median_rate() / kRescanSpeedup <
             std::max(max_seconds, estimate.estimate_remaining_seconds(task));
}

// The other replicas lack a key window's boundary blocks, and the next windows hide a short delay.
bool should_keep_units(const TaskGraph& graph, const ScanEstimate& estimate, const ScheduledTask& task) {
  return task.get_first_stage().get_definition().function == kWindowScanFunction &&
         graph.get_workers().get_worker(task.worker).get_health() == WorkerHealth::kHealthy &&
         (!task.has_started() ||
          estimate.estimate_remaining_seconds(task) < kMinWindowDelayFactor * estimate.estimate_share_seconds());
}

}  // namespace

void place_scan(TaskGraph& graph, const SharedScan& scan) {
  const ScanEstimate estimate(graph, *scan.stages[0]);
  const std::vector<uint32_t> unplaced_units =
      ScanTargets(graph, estimate, scan.stages, scan.units[0]).assign_units(graph, scan.units, std::nullopt);
  if (unplaced_units.empty()) return;
  std::set<GroupId> groups;
  for (const uint32_t unit : unplaced_units) groups.insert(scan.stages[0]->get_scan_input()->get_group(unit).id);
  for (const Stage* stage : scan.stages) {
    graph.record_blockage(*stage,
                          format_text("every replica of segment group {:016x} is down or damaged ({} such groups)",
                                      *groups.begin(), groups.size()));
  }
}

void rebalance_scan(TaskGraph& graph, const Stage& stage) {
  if (evaluate_failpoint("scan.skip_rebalancing")) return;
  const ScanEstimate estimate(graph, stage);
  std::vector<std::pair<double, const ScheduledTask*>> late_tasks;
  for (const ScheduledTask* task : estimate.get_tasks()) {
    if (&task->get_first_stage() != &stage || task->role == TaskRole::kStraggler) continue;
    if (task->pending_removal_id != 0 || graph.get_workers().get_worker(task->worker).suspect_time) continue;
    // A queued recovery makes room for itself after a delay, which every move would start again.
    if (stage.is_recovery() && !task->has_started()) continue;
    if (needs_backup(graph, estimate, *task)) {
      graph.mark_straggler(*task);
      ScanTargets(graph, estimate, list_task_stages(*task), task->get_units()[0])
          .assign_units(graph, task->get_units(), task->worker);
    } else if (task->role == TaskRole::kPrimary && task->progress.claimed_unit_count < task->get_units().size() &&
               !should_keep_units(graph, estimate, *task)) {
      late_tasks.emplace_back(estimate.estimate_remaining_seconds(*task), task);
    }
  }
  if (!estimate.has_measurement()) return;
  std::ranges::stable_sort(late_tasks, std::greater(), [](const auto& entry) { return entry.first; });
  late_tasks.resize(std::min(late_tasks.size(), kMaxRebalancedTaskCount));
  // Units move only among the tasks that have the same stages and gaps, which normally are all.
  while (!late_tasks.empty()) {
    const std::vector<const Stage*> stages = list_task_stages(*late_tasks[0].second);
    ScanTargets targets(graph, estimate, stages, late_tasks[0].second->get_units()[0]);
    for (const ScheduledTask* task : late_tasks | std::views::values) {
      if (!targets.can_take_units(*task)) continue;
      std::vector<uint32_t> units = targets.select_movable_units(*task);
      if (!units.empty()) graph.request_unit_removal(*task, std::move(units));
    }
    std::erase_if(late_tasks, [&](const auto& entry) { return targets.can_take_units(*entry.second); });
  }
}

}  // namespace tercet
