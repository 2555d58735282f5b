#pragma once

#include <deque>

#include "coordinator/scheduling/worker_event.h"
#include "simulation/model_task.h"
#include "worker/admission_queue.h"

namespace tercet::simulation {

// A worker and the exporter on its machine.
class ModelWorker {
 public:
  ModelWorker(WorkerId id, const MachineModel& machine, ModelExchange& exchange, RackUplink& uplink);

  void execute_command(WorkerCommand command);
  // `workers` is indexed by ID.
  void probe_links(const LinkProbeCommand& command, const std::deque<ModelWorker>& workers);
  // A step has two phases, each for all workers: the first sets what others can read from this one.
  void start_step(double seconds, double uplink_receivable_bytes);
  // Returns the attempts whose part has been exported.
  std::vector<AttemptName> run_step(Clock::time_point now, double seconds);
  // Returns what the worker tells a leader that it can reach.
  std::vector<WorkerEvent> take_events();
  void end_session() { has_session_ = false; }
  // Faults of one kind may overlap.
  void start_fault(FaultKind kind);
  void end_fault(FaultKind kind);

  bool is_running() const { return serving_.is_running; }
  bool can_receive_input() const;
  uint64_t get_session_id() const { return has_session_ ? session_id_ : 0; }
  bool is_empty() const { return tasks_.empty() && succeeded_attempts_.empty(); }
  const ResourceAmounts& get_used_resources() const { return used_resources_; }

 private:
  struct WaitingPart {
    AttemptId attempt_id = 0;
    int64_t memory_bytes = 0;
    double disk_seconds = 0;  // That its export still needs.
  };
  double get_speed(FaultKind kind) const;
  void apply_action(const AttemptCommand& command);
  void admit_tasks();
  void share_resources(ResourceAmounts& resources, double seconds);
  void export_parts(double& disk_seconds, std::vector<AttemptName>& exported_attempts);
  void delete_part(AttemptId id);
  void end_task(TaskId id);
  void crash_process();
  int64_t sum_resident_bytes() const;
  // Writes the newest outputs to the disk until the others fit the idle memory.
  void evict_outputs();

  const MachineModel& machine_;
  ModelExchange& exchange_;
  WorkerDescription description_;
  std::map<FaultKind, int> fault_counts_;
  ServingState serving_;
  ResourceAmounts used_resources_;
  Clock::time_point now_;
  double granted_disk_seconds_ = 0;  // To readers, at the start of the step.
  double served_disk_seconds_ = 0;   // Used by readers in the previous step, and so not available to tasks in this one.
  double link_debt_bytes_ = 0;
  double eviction_disk_seconds_ = 0;  // Of writes that precede all tasks' use of the disk.
  std::map<AttemptId, int64_t> resident_bytes_;

  bool has_session_ = false;
  uint64_t session_id_ = 0;
  std::optional<AdmissionQueue> queue_;
  std::map<TaskId, ModelTask> tasks_;
  std::vector<ModelTask*> running_tasks_;
  std::shared_ptr<const std::vector<StageInput>> last_inputs_;
  std::map<AttemptId, AttemptStatus> succeeded_attempts_;
  std::vector<AttemptStatus> ended_attempts_;
  std::deque<WaitingPart> waiting_parts_;
  std::optional<LinkProbeResult> probe_result_;
};

}  // namespace tercet::simulation
