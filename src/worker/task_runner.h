#pragma once

#include <condition_variable>
#include <set>

#include "rpc/monitoring.h"
#include "worker/admission_queue.h"
#include "worker/link_prober.h"
#include "worker/part_sender.h"
#include "worker/summary_store.h"
#include "worker/worker_task.h"

namespace tercet {

// A worker's tasks: it runs them, and keeps the outputs and statuses of their attempts until the leader discards them,
// also across a restart. Thread-safe. It lives as long as the process.
class TaskRunner {
 public:
  TaskRunner(const ProcessConfig& config, const WorkerMemory& memory, RpcServer& server, RpcClient& client,
             LeaderConnection& leader, StorageNode& storage, DiskSet& disks);

  // Does not block. Tasks are admitted after the last command, so their order does not depend on that of `commands`.
  void execute_commands(std::vector<WorkerCommand> commands);
  // Returns the status of every attempt that is running or has an output, for the start of a session.
  // Attempts whose reports do not fit the request are listed as running.
  std::vector<AttemptStatus> list_attempts();
  // Discards the succeeded attempts that had files on a disk that has failed. If it returns true, a new session must
  // start.
  bool discard_lost_outputs();
  // Reports the attempts that list_attempts deferred. Call it once the session has started.
  void confirm_session();
  // Call it once the leader has `statuses`.
  void release_report_memory(std::span<const AttemptStatus> statuses);
  std::vector<TaskProgress> list_progress();
  // Waits for attempts to end, to receive much input or to request a permit, and returns each status once.
  std::vector<AttemptStatus> take_reports();
  uint64_t get_served_bytes() const { return outputs_.get_served_bytes(); }
  void collect_metrics(MetricsPage& page);

 private:
  struct TaskEntry {
    std::unique_ptr<WorkerTask> task;
    bool is_admitted = false;
    uint64_t reported_input_bytes = 0;
  };
  // The methods of this group require `mutex_`.
  void execute_command(WorkerCommand command);
  void apply_action(const AttemptCommand& command);
  void discard_outputs(AttemptId id);
  void schedule_save(const AttemptStatus& status);
  // Appends the traffic of running attempts, which the leader charges if this worker dies.
  void append_interim_reports(std::vector<AttemptStatus>& reports);
  void start_admitted_tasks(std::span<const TaskId> blocked_readers = {});
  std::vector<TaskId> list_blocked_readers();
  // Returns whether the waiting parts must move to the disk.
  bool preempt_tasks(std::span<const TaskId> blocked_readers);
  void end_task(TaskId id, std::vector<AttemptStatus> statuses);
  // Returns the oldest ended attempts that fit one request.
  std::vector<AttemptStatus> take_ended_batch();

  void run_task(WorkerTask& task);
  void save_output(AttemptId id);
  PartMemory build_part_memory();
  int64_t get_idle_bytes();
  std::shared_ptr<const Bytes> fetch_parameters(const AttemptName& name, const std::stop_token& stop_token);
  void request_input_permit(AttemptId id);
  [[noreturn]] void admit_tasks();
  [[noreturn]] void maintain_files();

  LeaderConnection& leader_;
  DiskSet& disks_;
  const uint64_t memory_cap_bytes_;
  LinkProber link_prober_;
  // For a request of an absent output or part. kNotFound means damage, so it applies only once a session has told the
  // leader which attempts were lost in the restart.
  std::atomic<ErrorCode> missing_code_ = ErrorCode::kUnavailable;

  std::mutex mutex_;  // The stores call back into it, so `parts_` is never called under it.
  AdmissionQueue queue_;
  std::map<TaskId, TaskEntry> tasks_;
  std::shared_ptr<const std::vector<StageInput>> last_inputs_;  // See TaskAssignment::reuses_inputs.
  std::map<AttemptId, AttemptStatus> succeeded_attempts_;
  std::vector<AttemptStatus> ended_attempts_;  // Not yet reported.
  std::vector<AttemptId> unsaved_ids_;         // Their outputs are to survive a restart.
  std::vector<AttemptId> discarded_ids_;       // They may have added parts after the command that deletes those.
  std::set<TaskId> reporting_task_ids_;        // Ended, and still admitted for the memory of their large reports.
  std::set<AttemptId> deferred_report_ids_;
  std::set<AttemptId> permit_request_ids_;  // Not yet sent.
  bool must_spill_parts_ = false;
  bool must_evict_outputs_ = false;
  std::condition_variable ended_condition_;
  std::condition_variable admission_condition_;
  std::condition_variable maintenance_condition_;
  std::map<std::string, double> ended_counts_;  // By outcome.
  JobTraffic total_traffic_;
  uint64_t scanned_record_count_ = 0;

  OutputStore outputs_;
  PartStore parts_;
  SummaryStore summaries_;
  PartSender part_sender_{parts_, disks_, leader_};
  MemoryBudget read_buffer_budget_;
  const TaskEnvironment environment_;

  std::mutex parameters_mutex_;
  uint64_t cached_parameter_hash_ = 0;
  std::shared_ptr<const Bytes> cached_parameters_;
};

}  // namespace tercet
