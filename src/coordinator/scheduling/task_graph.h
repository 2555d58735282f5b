#pragma once

#include "coordinator/scheduling/replica_directory.h"
#include "coordinator/scheduling/task_table.h"
#include "coordinator/scheduling/worker_event.h"
#include "coordinator/scheduling/worker_table.h"

namespace tercet {

struct ScheduledPlan {
  PlanDefinition definition;
  std::map<StageId, Stage> stages;
  bool is_closed = false;  // It adds no further stage.
  // Attempts of an earlier leader, for stages that the replay has not reached.
  std::map<AttemptId, std::pair<WorkerId, AttemptStatus>> offered_attempts;
};

struct AttemptLocation {
  const Stage* stage = nullptr;
  WorkerId worker = 0;
  TimePoint assign_time;
  std::map<JobIndex, JobTraffic> interim_traffic;  // The last report of an attempt that has no final status.
  std::optional<TimePoint> unreadable_time;        // When the exporter first failed to read one of its parts.
};

// What the tasks of one placement share.
struct TaskData {
  std::shared_ptr<const std::vector<StageInput>> inputs;                   // Of a round.
  std::map<const Stage*, std::vector<PartitionRange>> omitted_partitions;  // Of scans.
};

// The injected clock.
struct SchedulerTime {
  TimePoint now;
  int64_t unix_ms = 0;
  Duration heartbeat_timeout{};  // Grows with the cluster and with the load of the leader's host.

  // A fetch outlasts the heartbeat timeout, so that a dead producer is not taken for a broken link.
  Duration get_fetch_timeout() const { return 2 * heartbeat_timeout; }
};

// The plans, their stages, and the attempts that connect those to workers. It applies events and decisions, and queues
// the commands that tell the workers about them. It makes no placement decision.
class TaskGraph {
 public:
  TaskGraph(uint64_t epoch, WorkerTable& workers, ReplicaDirectory& replicas, const SchedulerTime& time)
      : workers_(workers), replicas_(replicas), time_(time), last_id_(epoch << 32) {}

  // Events from plans. See Scheduler for their meaning.
  void add_plan(PlanDefinition definition);
  void close_plan(const std::string& plan_id) { plans_.at(plan_id).is_closed = true; }
  void remove_plan(const std::string& plan_id);
  void remove_batch(const std::string& batch_id) { batch_usages_.erase(batch_id); }
  void add_stage(const std::string& plan_id, StageDefinition definition);
  void release_stage(const Stage& stage) { get_mutable(stage).release_outputs(); }
  std::vector<Bytes> take_reports(const Stage& stage) { return get_mutable(stage).take_reports(); }
  void cancel_stage(const Stage& stage);
  void grant_input_permits(const Stage& stage, std::span<const AttemptId> ids);
  void acknowledge_part(const Stage& stage, StagePartIndex index);
  void invalidate_part(const Stage& stage, StagePartIndex index, AttemptId attempt_id);

  // Events from workers. A new session lists all of a worker's attempts: others are lost, and new ones are adopted.
  void reconcile_attempts(WorkerId worker, std::vector<AttemptStatus> attempts);
  void apply_status(WorkerId worker, const AttemptStatus& status, bool is_adopted = false);
  // Returns whether the task is still running.
  bool apply_progress(WorkerId worker, const TaskProgress& progress);

  // Decisions. A task has one attempt of each of `stages`.
  void start_task(std::span<const Stage* const> stages, WorkerId worker, const std::vector<uint32_t>& units,
                  TaskRole role, const TaskData& data = {});
  // Returns the sources of each input of a round, with a placeholder for each gap.
  std::shared_ptr<const std::vector<StageInput>> list_stage_inputs(const Stage& stage);
  void add_scan_units(const ScheduledTask& task, std::span<const uint32_t> units);
  // The units become pending when the worker confirms that it has not claimed them.
  void request_unit_removal(const ScheduledTask& task, std::vector<uint32_t> units);
  void recall_task(const ScheduledTask& task);
  void mark_straggler(const ScheduledTask& task);
  // Cancels a running attempt, or deletes an output. Ignores an unknown ID.
  void discard_attempt(AttemptId id);
  // Computes an attempt's units again. An output stays on its worker, for its readers and for a later adoption.
  void abandon_attempt(AttemptId id);
  // A reader found the output missing or corrupt, so its repetition avoids its worker. Ignores an unknown ID.
  void record_damaged_output(AttemptId id);
  // See RetryPolicy for blockages and failures.
  void clear_blockage(const Stage& stage) { get_mutable(stage).get_retry_policy().record_progress(); }
  void record_blockage(const Stage& stage, const std::string& cause);
  void record_failure(const Stage& stage, const std::string& cause, TimePoint assign_time);
  void send_command(WorkerId worker, WorkerCommand command);
  // Follows each plan's lineage: requires the outputs that active stages read, deletes those that nothing can read,
  // and passes failures on to the consumers.
  void propagate_requirements();

  std::vector<AddressedCommand> take_commands() { return std::exchange(commands_, {}); }
  const std::map<std::string, ScheduledPlan>& get_plans() const { return plans_; }
  const Stage& get_stage(const std::string& plan_id, StageId id) const { return plans_.at(plan_id).stages.at(id); }
  // Returns the stages with pending units or running attempts, by priority, plan order and ID.
  std::vector<const Stage*> list_active_stages() const;
  std::vector<const Stage*> list_consumers(const Stage& stage) const;
  const TaskTable& get_tasks() const { return tasks_; }
  const WorkerTable& get_workers() const { return workers_; }
  const ReplicaDirectory& get_replicas() const { return replicas_; }
  const SchedulerTime& get_time() const { return time_; }
  // find_attempt and list_worker_attempts cover running attempts and outputs.
  const AttemptLocation* find_attempt(AttemptId id) const;
  std::vector<AttemptId> list_worker_attempts(WorkerId worker) const;
  // Returns whether the readers of `source` will get, or have been sent, a replacement for it.
  bool has_replacement(const Stage& consumer, AttemptId source) const;
  BatchUsage get_batch_usage(const std::string& batch_id) const;

 private:
  Stage& get_mutable(const Stage& stage) { return plans_.at(stage.get_plan().id).stages.at(stage.get_definition().id); }
  std::shared_ptr<const ScanInput> share_scan_input(const PlanDefinition& plan, const StageDefinition& stage) const;
  void propagate_requirements(ScheduledPlan& plan);
  void discard_stage_attempts(Stage& stage);
  // Returns whether the worker of an unreadable part may be restarting, so that the part may become readable again.
  bool is_restart_possible(AttemptId id);

  ScheduledTask& add_attempt(const Stage& stage, WorkerId worker, TaskId task_id, const AttemptName& name);
  AttemptLocation remove_attempt(AttemptId id);
  void apply_interim_status(const AttemptStatus& status);
  void adopt_attempt(WorkerId worker, AttemptStatus status);
  void set_task_units(const ScheduledTask& task, const std::vector<uint32_t>& units);
  void apply_success(Stage& stage, WorkerId worker, const AttemptStatus& status);
  void apply_failure(Stage& stage, WorkerId worker, const AttemptStatus& status);
  void record_io(const Stage& stage, const AttemptStatus& status);
  void publish_replacement(const Stage& stage, const UnitTable::Acceptance& acceptance);
  // Sets how a recovery and the readers that wait for it share a worker's memory.
  void set_preemption_policy(TaskAssignment& task, const Stage& stage, WorkerId worker) const;

  WorkerTable& workers_;
  ReplicaDirectory& replicas_;
  const SchedulerTime& time_;
  uint64_t last_id_;
  std::map<std::string, ScheduledPlan> plans_;
  std::map<std::string, BatchUsage> batch_usages_;
  TaskTable tasks_;
  std::unordered_map<AttemptId, AttemptLocation> attempts_;
  std::map<WorkerId, std::set<AttemptId>> worker_attempts_;
  // Discarded while running. Their final status is awaited for the traffic that they caused.
  std::map<AttemptId, AttemptLocation> cancelled_attempts_;
  std::map<AttemptId, AttemptLocation> abandoned_outputs_;
  std::vector<SourceReplacement> replacements_;  // In the order of publication, since they can nest.
  std::map<AttemptId, AttemptId> placeholders_;  // By the lost source of an open gap.
  // By worker: its session, and the last source lists sent in it.
  std::map<WorkerId, std::pair<uint64_t, std::shared_ptr<const std::vector<StageInput>>>> sent_inputs_;
  // The last result of list_stage_inputs for each stage, so that equal lists have equal pointers.
  std::map<const Stage*, std::shared_ptr<const std::vector<StageInput>>> stage_inputs_;
  std::vector<AddressedCommand> commands_;
};

}  // namespace tercet
