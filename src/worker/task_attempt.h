#pragma once

#include <mutex>

#include "exchange/chunk_file.h"
#include "exchange/prefetcher.h"
#include "storage/scratch_file_pool.h"
#include "worker/storage_node.h"

namespace tercet {

// What an attempt needs from its worker.
struct AttemptEnvironment {
  Path scratch_directory;
  size_t max_request_count = 0;  // Per input reader.
  RpcClient& client;
  StorageNode& storage;
  Prefetcher& prefetcher;
  ScratchFilePool& part_files;
  std::function<std::shared_ptr<const TaskOutput>(AttemptId)> find_local_output;
  std::function<std::shared_ptr<const Bytes>(const AttemptName&, const std::stop_token&)> fetch_parameters;
};

// What remains of an attempt after it ends.
struct AttemptOutcome {
  AttemptStatus status;
  std::shared_ptr<const TaskOutput> output;
  std::shared_ptr<const File> part_file;  // A part that waits for its export; deleted with the last reference.
};

// One execution of a task function, and the context that the function sees.
class TaskAttempt final : public TaskContext {
 public:
  TaskAttempt(const AttemptEnvironment& environment, TaskAssignment assignment);

  const TaskAssignment& get_assignment() const { return assignment_; }
  // Grows while the attempt runs.
  std::shared_ptr<const TaskOutput> get_output() const { return output_; }
  // Runs the task function on the calling thread. Failures are returned in the status.
  AttemptOutcome run_attempt();
  void cancel_attempt() { stop_source_.request_stop(); }
  // Cancels the attempt if it is reading an input, or when it next opens one.
  void stop_input();

  ByteSpan get_stage_parameters() const override;
  ByteSpan get_task_parameters() const override { return assignment_.task_parameters; }
  uint32_t get_task_index() const override { return assignment_.segments.empty() ? assignment_.name.units[0] : 0; }
  const Schema& get_schema() const override { return assignment_.schema; }
  MemoryBudget& get_memory() override { return budget_; }
  size_t get_thread_count() const override { return assignment_.thread_count; }
  void check_cancelled() const override;
  std::span<const SegmentInfo> get_segments() const override { return assignment_.segments; }
  std::unique_ptr<ScanPass> start_pass(BlockKind kind) override;
  std::unique_ptr<ChunkReader> open_input(StageId stage, std::span<const PartitionRange> ranges) override;
  ChunkWriter& open_output() override;
  SegmentWriter& open_part() override;
  File create_spill_file() override { return File::create_temporary(environment_.scratch_directory); }
  void record_spilled_bytes(JobIndex job, uint64_t size) override;

 private:
  void execute_function(AttemptOutcome& outcome);
  void finish_part(AttemptOutcome& outcome);
  void describe_failure(const std::exception& exception, AttemptStatus& status);

  const AttemptEnvironment& environment_;
  TaskAssignment assignment_;
  std::stop_source stop_source_;
  MemoryBudget budget_;
  std::shared_ptr<const Bytes> fetched_parameters_;

  const std::shared_ptr<TaskOutput> output_ = std::make_shared<TaskOutput>();

  std::mutex mutex_;
  std::list<ChunkFile> chunk_files_;
  std::shared_ptr<File> part_file_;
  std::optional<SegmentWriter> part_writer_;
  std::map<JobIndex, JobTraffic> traffic_;
  std::vector<SegmentInfo> interrupted_segments_;  // Those that a cursor had open when it was destroyed.
  size_t open_input_count_ = 0;
  bool is_input_stopped_ = false;
};

}  // namespace tercet
