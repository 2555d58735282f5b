#include "coordinator/scheduling/round_placement.h"

#include <cmath>
#include <ranges>

#include "base/failpoint.h"
#include "coordinator/scheduling/median.h"
#include "coordinator/scheduling/partial_outputs.h"

namespace tercet {
namespace {

// A worker holds this many round tasks of one batch per thread, so the next is there when one ends.
constexpr size_t kTasksPerThread = 2;
// No worker runs more than this multiple of its share of a round's tasks, which keeps the load bound.
constexpr double kMaxTaskShare = 1.25;
// A worker gets no task with parts while the batch's parts that wait for the exporter take this share of its memory.
constexpr double kMaxWaitingPartShare = 0.25;
// A straggler has run for this time and this multiple of the median task's, at less than this share of its rate.
constexpr double kMinStragglerSeconds = 2;
constexpr double kStragglerDurationFactor = 2;
constexpr double kStragglerRateShare = 0.25;
// Until most tasks have ended, only one that has neither advanced nor awaited input for this time is a straggler.
constexpr Duration kStoppedTaskBackupDelay = 10s;
// Until then, a stall of shared disks can still lose both a stopped task and its backup.
constexpr Duration kMaxDiskStallDetectionTime = 45s;
// Backups repeat traffic that is charged to the round budget, so a round has at most one per this many tasks.
constexpr size_t kTasksPerBackup = 4;

struct RoundTarget {
  const ScheduledWorker* worker = nullptr;
  size_t busy_thread_count = 0;     // Of all its tasks.
  size_t similar_thread_count = 0;  // Of the tasks that count toward this round's kTasksPerThread.
  size_t max_attempt_count = 0;
  size_t machine_rank = 0;  // The number of earlier targets on its machine.
};

// Old penalties must not concentrate a round on a few workers. So until the round itself has been blocked, workers are
// avoided only if most others are healthy. Isolation, damaged outputs of this round, a disk that would refuse
// its parts, and a drain always count.
std::vector<const ScheduledWorker*> list_round_workers(const WorkerTable& table, const Stage& stage) {
  std::vector<const ScheduledWorker*> workers;
  for (const ScheduledWorker& worker : table.get_workers() | std::views::values) {
    if (!worker.suspect_time) workers.push_back(&worker);
  }
  if (workers.empty()) return workers;
  const auto get_penalty = [&](const ScheduledWorker* worker) {
    return std::tuple(worker->is_isolated, worker->is_disk_full && stage.has_stored_parts(),
                      stage.count_damaged_outputs(worker->description.id), worker->is_draining);
  };
  const auto min_penalty = std::ranges::min(workers | std::views::transform(get_penalty));
  std::erase_if(workers, [&](const ScheduledWorker* worker) { return get_penalty(worker) > min_penalty; });
  const auto is_avoided = [](const ScheduledWorker* worker) {
    return worker->get_health() == WorkerHealth::kAvoided || worker->is_disk_full;
  };
  const size_t healthy_count = workers.size() - std::ranges::count_if(workers, is_avoided);
  if (stage.get_retry_policy().has_been_blocked() ? healthy_count > 0 : 2 * healthy_count > workers.size()) {
    std::erase_if(workers, is_avoided);
  }
  return workers;
}

// The workers that can take tasks of one round.
class RoundTargets {
 public:
  RoundTargets(TaskGraph& graph, const Stage& stage) : graph_(graph), stage_(stage) {
    const std::vector<const ScheduledWorker*> workers = list_round_workers(graph.get_workers(), stage);
    double total_thread_count = 0;
    for (const ScheduledWorker* worker : workers) total_thread_count += worker->description.thread_count;
    const double tasks_per_thread = static_cast<double>(stage.get_units().get_unit_count()) / total_thread_count;
    const std::vector<const Stage*> exporting_stages = list_exporting_stages();
    for (const ScheduledWorker* worker : workers) {
      RoundTarget target = describe_target(*worker, tasks_per_thread * worker->description.thread_count);
      if (has_capacity(target) && has_part_memory(*worker, exporting_stages)) targets_.push_back(target);
    }
    sort_targets();
  }

  bool is_empty() const { return targets_.empty(); }
  size_t get_count() const { return targets_.size(); }

  void keep_idle_targets() {
    std::erase_if(targets_, [](const RoundTarget& target) {
      return target.busy_thread_count >= target.worker->description.thread_count;
    });
  }
  void remove_worker(WorkerId worker) {
    std::erase_if(targets_, [&](const RoundTarget& target) { return target.worker->description.id == worker; });
  }

  // Uses the targets in rotation. There must be one.
  void start_task(uint32_t task_index, TaskRole role) {
    RoundTarget target = targets_.front();
    targets_.pop_front();
    if (!data_.inputs) data_.inputs = graph_.list_stage_inputs(stage_);
    graph_.start_task(std::array{&stage_}, target.worker->description.id, {task_index}, role, data_);
    target.similar_thread_count += stage_.get_definition().thread_count;
    if (role == TaskRole::kPrimary && has_capacity(target)) targets_.push_back(target);
  }

 private:
  RoundTarget describe_target(const ScheduledWorker& worker, double task_share) const {
    const double max_attempt_count = std::max(std::ceil(task_share), kMaxTaskShare * task_share);
    RoundTarget target{.worker = &worker, .max_attempt_count = static_cast<size_t>(max_attempt_count)};
    // Backups and moved tasks need room beyond an exact division.
    if (stage_.get_reassignment_count() > 0 || !stage_.has_pending_units()) ++target.max_attempt_count;
    for (const auto& [other, task_count] : graph_.get_tasks().get_worker_loads(worker.description.id)) {
      const size_t thread_count = task_count * other->get_definition().thread_count;
      target.busy_thread_count += thread_count;
      if (shares_task_limit(*other)) target.similar_thread_count += thread_count;
    }
    return target;
  }

  // The tasks of any other round may be waiting for a recovery, or be queued behind tasks that are.
  bool shares_task_limit(const Stage& other) const {
    if (stage_.is_recovery()) return &other == &stage_;
    return !other.is_scan() && other.has_parts() == stage_.has_parts() &&
           other.get_plan().batch_id == stage_.get_plan().batch_id;
  }

  bool has_capacity(const RoundTarget& target) const {
    const WorkerDescription& worker = target.worker->description;
    // The worker may have restarted with fewer threads than the round was planned for.
    const uint32_t thread_count = std::min(stage_.get_definition().thread_count, worker.thread_count);
    return target.similar_thread_count + thread_count <= tasks_per_thread_ * worker.thread_count &&
           stage_.count_attempts(worker.id) < target.max_attempt_count;
  }

  std::vector<const Stage*> list_exporting_stages() const {
    std::vector<const Stage*> stages;
    for (const ScheduledPlan& plan : graph_.get_plans() | std::views::values) {
      if (!stage_.has_parts() || plan.definition.batch_id != stage_.get_plan().batch_id) continue;
      for (const Stage& other : plan.stages | std::views::values) {
        if (!other.get_parts().are_all_delivered()) stages.push_back(&other);
      }
    }
    return stages;
  }

  static bool has_part_memory(const ScheduledWorker& worker, std::span<const Stage* const> exporting_stages) {
    uint64_t size = 0;
    for (const Stage* stage : exporting_stages) size += stage->get_parts().get_waiting_bytes(worker.description.id);
    return static_cast<double>(size) < kMaxWaitingPartShare * static_cast<double>(worker.description.memory_cap_bytes);
  }

  // Puts the least busy workers first. Among equally busy ones, few tasks still use every machine's cores.
  void sort_targets() {
    std::ranges::sort(targets_, {}, [&](const RoundTarget& target) {
      const uint64_t hash = mix_bits(target.worker->description.id ^ stage_.get_definition().parameter_hash);
      return std::pair(target.busy_thread_count, hash);
    });
    std::unordered_map<std::string_view, size_t> machine_target_counts;
    for (RoundTarget& target : targets_)
      target.machine_rank = machine_target_counts[target.worker->description.machine]++;
    std::ranges::stable_sort(targets_, {}, [](const RoundTarget& target) {
      return std::pair(target.busy_thread_count, target.machine_rank);
    });
  }

  TaskGraph& graph_;
  const Stage& stage_;
  std::deque<RoundTarget> targets_;
  // A round that lacks a source leaves room for the tasks of others.
  const size_t tasks_per_thread_ = stage_.has_all_inputs() ? kTasksPerThread : 1;
  TaskData data_;
};

std::optional<std::string> find_missing_workers(const WorkerTable& table, const Stage& stage) {
  std::set<std::string_view> domains;
  bool has_racks = false;
  for (const ScheduledWorker& worker : table.get_workers() | std::views::values) {
    const WorkerDescription& description = worker.description;
    has_racks |= !description.rack.empty();
    if (!worker.suspect_time) domains.insert(description.rack.empty() ? description.machine : description.rack);
    if (domains.size() > (stage.has_stored_parts() ? 1 : 0)) return std::nullopt;
  }
  if (domains.empty()) return "no worker is up";
  return format_text("storing its output needs workers {}, and only 1 is up",
                     has_racks ? "in 2 racks" : "on 2 machines");
}

// A recovery gets no placeholders, since it would hold the memory that the recovery of its own input needs.
bool can_read_inputs(const Stage& stage) {
  return std::ranges::all_of(stage.get_inputs(), [&](const Stage* input) {
    const UnitTable& units = input->get_units();
    return units.has_all_outputs() || (!stage.is_recovery() && units.has_sources() && input->has_running_attempts() &&
                                       !input->has_pending_units());
  });
}

AttemptSample compute_median_sample(const Stage& stage) {
  if (stage.get_recent_samples().empty()) return {};
  const auto compute = [&](double AttemptSample::* field) {
    return compute_upper_median(
        std::ranges::to<std::vector>(stage.get_recent_samples() | std::views::transform(field)));
  };
  return {.run_seconds = compute(&AttemptSample::run_seconds), .work_count = compute(&AttemptSample::work_count)};
}

// The input of every attempt but one is charged, so a backup beyond the round budget can only abort the job.
bool needs_backup_after_stop(const TaskGraph& graph, const ScheduledTask& task) {
  const auto stop_duration = graph.get_time().now - task.advance_time;
  if (task.progress.input.awaited_source != 0 || stop_duration <= kStoppedTaskBackupDelay) return false;
  const Stage& stage = task.get_first_stage();
  const bool may_lose_both =
      !graph.find_attempt(task.id)->interim_traffic.empty() && stop_duration <= kMaxDiskStallDetectionTime;
  return !stage.has_input_permit(task.id) || stage.can_repeat_tasks(may_lose_both ? 2 : 1);
}

// A task that is merely large, or that waits for a lost source, would not end sooner on another worker.
bool is_straggler(const TaskGraph& graph, const ScheduledTask& task, const AttemptSample& median) {
  const TaskProgress& progress = task.progress;
  const double seconds = progress.get_service_seconds() - task.unblocked_service_seconds;
  if (!progress.input.unreachable_sources.empty() || seconds < kMinStragglerSeconds) return false;
  if (graph.get_workers().get_worker(task.worker).slowdown) return seconds > median.run_seconds;
  const double max_seconds = std::max(kMinStragglerSeconds, kStragglerDurationFactor * median.run_seconds);
  if (std::min(task.get_idle_seconds(graph.get_time().now), seconds) > max_seconds) return true;
  const double rate = static_cast<double>(progress.work_count) / seconds;
  return seconds > max_seconds && rate * median.run_seconds < kStragglerRateShare * median.work_count;
}

}  // namespace

void place_round(TaskGraph& graph, const Stage& stage) {
  if (!stage.has_pending_units() || !stage.get_retry_policy().can_start_attempt(graph.get_time().now)) return;
  if (const auto cause = find_missing_workers(graph.get_workers(), stage)) return graph.record_blockage(stage, *cause);
  repeat_partial_inputs(graph, stage);
  if (!can_read_inputs(stage)) return;
  for (RoundTargets targets(graph, stage); !targets.is_empty();) {
    const std::optional<uint32_t> task_index = find_startable_task(stage);
    if (!task_index) return;
    targets.start_task(*task_index, TaskRole::kPrimary);
  }
}

void rebalance_round(TaskGraph& graph, const Stage& stage) {
  if (stage.has_pending_units() || !stage.has_all_inputs() || evaluate_failpoint("round.skip_rebalancing")) return;
  RoundTargets targets(graph, stage);
  targets.keep_idle_targets();
  if (targets.is_empty()) return;
  const AttemptSample median = compute_median_sample(stage);
  const double max_queue_seconds = std::max(median.run_seconds, 2 * convert_to_seconds(kHeartbeatInterval));
  const std::vector<const ScheduledTask*> tasks = graph.get_tasks().list_stage_tasks(stage);
  // The first tasks to end are the shortest, so their median is too low until most have ended.
  const bool is_median_reliable = stage.get_units().get_covered_count() >= tasks.size();
  size_t recall_count = 0;
  for (const ScheduledTask* task : tasks) {
    if (task->role != TaskRole::kPrimary || recall_count >= targets.get_count()) continue;
    if (!task->has_started()) {
      // A queued recovery preempts readers after a delay, which every recall would start again.
      if (stage.is_recovery() || stage.get_recent_samples().empty()) continue;
      // A worker makes room for a task only after it has waited, so each recall doubles the time until the next.
      const double queue_seconds =
          std::ldexp(max_queue_seconds, static_cast<int>(stage.get_recall_count(task->get_units()[0])));
      if (task->is_recalled || convert_to_seconds(graph.get_time().now - task->assign_time) < queue_seconds) continue;
      graph.recall_task(*task);
      ++recall_count;
    } else if (((is_median_reliable && !stage.is_retry_budget_low()) || needs_backup_after_stop(graph, *task)) &&
               is_straggler(graph, *task, median) &&
               kTasksPerBackup * stage.get_backup_count() <= stage.get_units().get_unit_count()) {
      targets.remove_worker(task->worker);
      if (targets.is_empty()) return;
      graph.mark_straggler(*task);
      targets.start_task(task->get_units()[0], TaskRole::kBackup);
    }
  }
}

}  // namespace tercet
