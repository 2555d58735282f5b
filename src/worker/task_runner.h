#pragma once

#include <condition_variable>

#include "rpc/monitoring.h"
#include "worker/admission_queue.h"
#include "worker/task_attempt.h"

namespace tercet {

// A worker's attempts: it runs them, serves their outputs, and keeps their statuses until the leader discards them.
// Thread-safe. It lives as long as the process.
class TaskRunner {
 public:
  TaskRunner(const ProcessConfig& config, const WorkerMemory& memory, RpcServer& server, RpcClient& client,
             LeaderConnection& leader, StorageNode& storage);

  // Does not block.
  void execute_command(WorkerCommand command);
  // Prepares the start of a session: ends the prefetches, which no leader adopts, and returns every attempt's status.
  std::vector<AttemptStatus> restart_session();
  // Waits for attempts to end, and returns each status once.
  std::vector<AttemptStatus> take_ended_attempts();
  void collect_metrics(MetricsPage& page);

 private:
  struct Entry {
    std::unique_ptr<TaskAttempt> attempt;  // Until it ends.
    bool is_started = false;
    bool is_discarded = false;
    AttemptOutcome outcome;
  };
  void add_handlers(RpcServer& server);
  template <class Request>
  void add_output_handler(RpcServer& server, std::string_view failpoint);
  void apply_action(AttemptCommand command);
  void start_admitted_attempts();
  void run_attempt(TaskAttempt& attempt);
  void record_outcome(AttemptId id, AttemptOutcome outcome);
  [[noreturn]] void delete_files();
  [[noreturn]] void admit_attempts();
  AttemptOutcome find_files(AttemptId id);
  std::shared_ptr<const Bytes> fetch_parameters(const AttemptName& name, const std::stop_token& stop_token);

  LeaderConnection& leader_;
  uint64_t memory_cap_bytes_;
  ScratchFilePool part_files_;  // Also for the prefetched input of parts.
  Prefetcher prefetcher_;
  AttemptEnvironment environment_;

  std::mutex mutex_;
  AdmissionQueue queue_;
  std::map<AttemptId, Entry> entries_;
  std::vector<AttemptStatus> ended_attempts_;
  std::condition_variable ended_condition_;
  std::condition_variable admission_condition_;
  std::map<std::string, double> ended_counts_;  // By outcome.
  JobTraffic total_traffic_;
  // Deleting a large file takes milliseconds, so a background thread drops the last references.
  std::vector<std::shared_ptr<const void>> discarded_files_;
  std::condition_variable discarded_condition_;

  std::mutex parameters_mutex_;
  uint64_t cached_parameter_hash_ = 0;
  std::shared_ptr<const Bytes> cached_parameters_;
};

}  // namespace tercet
