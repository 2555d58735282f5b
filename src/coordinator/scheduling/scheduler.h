#pragma once

#include "coordinator/scheduling/definitions.h"
#include "coordinator/scheduling/worker_sessions.h"

namespace tercet {

class ReplicaDirectory;
class SchedulerCore;
class StorageService;

// Runs stages on the workers, by driving a SchedulerCore with the real clock and sessions on a background thread. It
// knows nothing of jobs or etcd. Thread-safe; it lives as long as the process.
class Scheduler {
 public:
  Scheduler(WorkerSessions& sessions, Membership& membership, StorageService& storage);
  ~Scheduler();
  // Call it after adding the plans that an earlier leader left; attempts of any other plan are discarded.
  void start_serving(RpcServer& server);

  // Add all plans of a batch before their first stage, so that their first scans can be shared.
  void add_plan(PlanDefinition definition);
  // The plan adds no further stage. Lost parts are still recomputed until remove_plan.
  void close_plan(const std::string& plan_id);
  void remove_plan(const std::string& plan_id);
  void add_stage(const std::string& plan_id, StageDefinition definition);
  // Lets the workers delete the stage's chunks once its present consumers are settled.
  void release_stage(const std::string& plan_id, StageId id);
  void cancel_stage(const std::string& plan_id, StageId id);
  // Lets attempts that a stored checkpoint lists read their input.
  void grant_input_permits(const std::string& plan_id, StageId id, std::span<const AttemptId> attempt_ids);
  // Marks a part as delivered, even before it is computed, and deletes it on its worker.
  void acknowledge_part(const std::string& plan_id, StageId id, StagePartIndex index);
  // Computes a part again if `attempt_id` still holds it, or, with an `attempt_id` of 0, if it is delivered.
  void invalidate_part(const std::string& plan_id, StageId id, StagePartIndex index, AttemptId attempt_id);

  StageStatus get_stage_status(const std::string& plan_id, StageId id);
  RoundUsage get_stage_usage(const std::string& plan_id, StageId id);
  // take_reports and list_parts return one entry per task. The reports can be taken once.
  std::vector<Bytes> take_reports(const std::string& plan_id, StageId id);
  std::vector<ScheduledPart> list_parts(const std::string& plan_id, StageId id, uint32_t output_index);
  // See StageParts.
  std::vector<std::pair<uint32_t, ScheduledPart>> list_ready_parts(const std::string& plan_id, StageId id,
                                                                   uint32_t output_index);
  // Returns whether a stage whose retry budget is low has running or pending tasks.
  bool has_low_budget_tasks();
  // See JobGateway.
  bool has_irreplaceable_attempts(WorkerId worker);
  // Includes the batch's removed plans, until remove_batch.
  BatchUsage get_batch_usage(const std::string& batch_id);
  void remove_batch(const std::string& batch_id);

 private:
  // Calls `update(graph)` under the lock, then wakes the scheduling thread.
  void update_graph(auto update);
  void serve_parameters(const ReadParametersRequest& request, const Responder& responder);
  [[noreturn]] void run_passes();

  WorkerSessions& sessions_;
  Membership& membership_;
  StorageService& storage_;
  const std::unique_ptr<ReplicaDirectory> replicas_;
  std::mutex mutex_;  // Guards `core_`. Locked before the storage service's mutex.
  const std::unique_ptr<SchedulerCore> core_;
};

}  // namespace tercet
