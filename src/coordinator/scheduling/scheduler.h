#pragma once

#include <thread>

#include "coordinator/scheduling/session_expiry.h"
#include "coordinator/scheduling/task_graph.h"

namespace tercet {

// Runs stages on the workers: it serves their polls and reports, and places tasks on a background thread. It knows
// nothing of jobs or etcd. Thread-safe; it lives as long as the process.
class Scheduler {
 public:
  Scheduler(uint64_t epoch, Membership& membership, StorageService& storage);
  // Call it after adding the plans that an earlier leader left; attempts of any other plan are discarded.
  void start_serving(RpcServer& server);

  void add_plan(PlanDefinition definition);
  // The plan starts no further round. Lost parts are still recomputed until remove_plan.
  void close_plan(const std::string& plan_id);
  void remove_plan(const std::string& plan_id);
  void add_stage(const std::string& plan_id, StageDefinition definition);
  void release_stage(const std::string& plan_id, StageId id);
  void cancel_stage(const std::string& plan_id, StageId id);
  // For an exporter that acknowledges no part before it has them all.
  void lift_part_limit(const std::string& plan_id, StageId id);
  // Deletes the part on its worker.
  void acknowledge_part(const std::string& plan_id, StageId id, uint32_t index);
  // Computes a part again, unless an attempt other than `attempt_id` has replaced it. 0 matches any attempt.
  void invalidate_part(const std::string& plan_id, StageId id, uint32_t index, AttemptId attempt_id);

  void acknowledge_part(const std::string& plan_id, StageId id, StagePartIndex index) {
    acknowledge_part(plan_id, id, index.task_index);
  }
  void invalidate_part(const std::string& plan_id, StageId id, StagePartIndex index, AttemptId attempt_id) {
    invalidate_part(plan_id, id, index.task_index, attempt_id);
  }

  StageStatus get_stage_status(const std::string& plan_id, StageId id);
  RoundUsage get_stage_usage(const std::string& plan_id, StageId id);
  // These two return one entry per task.
  std::vector<Bytes> list_reports(const std::string& plan_id, StageId id);
  std::vector<ScheduledPart> list_parts(const std::string& plan_id, StageId id, uint32_t output_index);
  // Includes the batch's removed plans, until remove_batch.
  BatchUsage get_batch_usage(const std::string& batch_id);
  void remove_batch(const std::string& batch_id);

  // Returns `inspect(stage)`, called under the scheduler's lock.
  auto inspect_stage(const std::string& plan_id, StageId id, auto inspect) {
    const std::scoped_lock lock(mutex_);
    return inspect(std::as_const(get_stage(plan_id, id)));
  }

 private:
  Stage& get_stage(const std::string& plan_id, StageId id) { return graph_.plans.at(plan_id).stages.at(id); }
  // Calls `update` under the lock, then wakes the placement thread.
  void update_graph(const std::function<void()>& update);
  void serve_poll(PollRequest request, const Responder& responder);
  void serve_report(ReportAttemptsRequest request, const Responder& responder);
  void serve_parameters(const ReadParametersRequest& request, const Responder& responder);
  [[noreturn]] void run_placement();
  // Returns whether every known worker is up.
  bool apply_membership();
  void end_silent_sessions(Clock::time_point now);

  uint64_t epoch_;
  Membership& membership_;
  StorageService& storage_;
  ChangeSignal signal_;
  std::mutex mutex_;
  TaskGraph graph_;
  SessionExpiry session_expiry_;
  bool has_new_session_ = false;
};

}  // namespace tercet
