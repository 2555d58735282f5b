#pragma once

#include "base/change_signal.h"
#include "coordinator/scheduling/stage.h"
#include "coordinator/scheduling/worker_session.h"

namespace tercet {

class StorageService;

struct ScheduledPlan {
  PlanDefinition definition;
  std::map<StageId, Stage> stages;
  bool is_feeding_exporter = false;  // Until the plan has computed all its parts.
  // Attempts of an earlier leader, for stages that the replay has not reached.
  std::map<AttemptId, std::pair<WorkerId, AttemptStatus>> unclaimed_attempts;
};

// The plans, the worker sessions and the attempts that connect them. It applies what workers report, and turns
// every failure into lost attempts, which makes their units pending again. Not thread-safe.
class TaskGraph {
 public:
  TaskGraph(uint64_t epoch, StorageService& storage) : epoch_(epoch), storage_(storage) {}

  void add_stage(ScheduledPlan& plan, StageDefinition definition);
  // Also cancels the stage's prefetches.
  void discard_stage_attempts(const ScheduledPlan& plan, Stage& stage);
  void remove_plan(const std::string& plan_id);

  // Starts a session, and adopts those of `attempts` that a plan can still use.
  WorkerSession& start_session(const WorkerDescription& worker, std::vector<AttemptStatus> attempts);
  void end_session(WorkerId worker);

  // Sets the assignment's attempt ID and sends it.
  void start_attempt(ScheduledPlan& plan, Stage& stage, WorkerSession& session, TaskAssignment assignment);
  void apply_status(WorkerId worker, AttemptStatus status, bool is_adopted = false);
  // Cancels a running attempt, or deletes a finished one's output and stops its readers.
  void discard_attempt(AttemptId id);
  // Cancels the prefetch of a task that runs on `worker`, unless it is that worker's.
  void cancel_other_prefetch(const ScheduledPlan& plan, Stage& stage, uint32_t unit, WorkerId worker);
  void send_action(WorkerId worker, AttemptId id, AttemptAction action);
  // Delays the stage's next attempt, and aborts the stage if it has made no progress within the stall timeout.
  static void record_stall(const ScheduledPlan& plan, Stage& stage, const std::string& cause);

  std::map<std::string, ScheduledPlan> plans;
  std::map<std::string, BatchUsage> batch_usages;
  WorkerSessions sessions;
  Duration heartbeat_timeout{};

 private:
  struct AttemptLocation {
    ScheduledPlan* plan = nullptr;
    Stage* stage = nullptr;
    WorkerId worker = 0;
    bool is_running = true;
  };
  void adopt_attempt(WorkerId worker, AttemptStatus status);
  void track_attempt(AttemptId id, const AttemptLocation& location);
  void mark_ended(AttemptLocation& location);
  void forget_attempt(AttemptId id);
  void update_relative_speeds(const Stage& stage);
  void cancel_prefetch_source(const ScheduledPlan& plan, StageId producer, AttemptId id);
  void send_cancellation(WorkerId worker, PrefetchCancellation cancellation);
  void apply_failure(const AttemptLocation& location, const AttemptStatus& status);
  void blame_unreachable_source(WorkerSession& reader, Stage& reader_stage, AttemptId source);

  uint64_t epoch_;
  StorageService& storage_;
  uint32_t attempt_count_ = 0;
  std::map<AttemptId, AttemptLocation> attempts_;
};

}  // namespace tercet
