#pragma once

#include <condition_variable>

#include "exchange/input_reader.h"
#include "exchange/output_writer.h"
#include "task/slice_output.h"
#include "worker/boundary_caches.h"
#include "worker/part_store.h"
#include "worker/storage_node.h"

namespace tercet {

class SummaryStore;

// What tasks need from their worker.
struct TaskEnvironment {
  DiskSet& disks;
  size_t max_request_count = 0;  // Per input reader.
  RpcClient& client;
  StorageNode& storage;
  OutputStore& outputs;
  PartStore& parts;
  SummaryStore& summaries;
  MemoryBudget& read_buffer_budget;
  std::function<std::shared_ptr<const Bytes>(const AttemptName&, const std::stop_token&)> fetch_parameters;
  std::function<void(AttemptId)> request_input_permit;
  mutable BoundaryCaches boundary_caches;
};

// The context in which one stage's function runs within a task, and the outputs that it writes.
class TaskAttempt final : public TaskContext {
 public:
  // All arguments outlive the attempt.
  TaskAttempt(const TaskEnvironment& environment, const TaskAssignment& task, const AttemptAssignment& assignment);

  // For the task's thread, up to end_attempt. prepare_attempt and finish_outputs enclose the function, and may throw.
  void prepare_attempt();
  void finish_outputs(const Coverage& coverage);
  void append_part_checksums(Bytes& report) const;
  // Frees the attempt's memory. `error` is null if it has succeeded.
  AttemptStatus end_attempt(const std::exception_ptr& error);
  // Precedes the creation of a scan's consumer, and calls prepare_attempt the first time.
  void start_scan_pass(uint32_t slice_index);
  void write_slice_counts(const SliceCounts& counts);

  // The remaining methods are thread-safe.
  const AttemptAssignment& get_assignment() const { return assignment_; }
  void cancel_attempt() { stop_source_.request_stop(); }
  void permit_input();
  bool is_cancelled() const { return stop_source_.stop_requested(); }
  AttemptInputs& get_inputs() { return inputs_; }
  uint64_t get_work_count() const { return work_count_ + inputs_.get_progress(); }

  ByteSpan get_stage_parameters() const override;
  ByteSpan get_task_parameters() const override { return task_.task_parameters; }
  uint32_t get_task_index() const override { return task_.is_scan() ? 0 : assignment_.name.units.at(0); }
  uint32_t get_slice_index() const override { return slice_index_; }
  const Schema& get_schema() const override { return task_.schema; }
  MemoryBudget& get_memory() override { return budget_; }
  size_t get_thread_count() const override { return task_.thread_count; }
  void check_cancelled() const override;
  std::unique_ptr<ChunkReader> open_input(StageId stage, std::span<const PartitionRange> ranges) override;
  ChunkWriter& open_output() override { return output_writer_->open_writer(); }
  SegmentEncoder& open_part(size_t output_index) override;
  void set_part_dictionary_bytes(size_t output_index, size_t size) override;
  bool can_open_part_fragments() const override;
  std::unique_ptr<PartFragment> open_part_fragment(size_t output_index, size_t dictionary_bytes,
                                                   const std::function<void()>& wait_for_turn) override;
  File create_spill_file() override;
  void record_spilled_bytes(JobIndex job, uint64_t size) override;
  std::unique_ptr<SummaryTransport> open_summary_transport() override;

 private:
  struct OpenPart {
    std::shared_ptr<PartBuffer> file;
    std::unique_ptr<SegmentEncoder> writer;
    size_t dictionary_bytes = 0;
    uint64_t checksum = 0;
  };
  void wait_for_input_permit();
  AttemptPart finish_part(uint32_t output_index);

  const TaskEnvironment& environment_;
  const TaskAssignment& task_;
  const AttemptAssignment& assignment_;
  std::stop_source stop_source_;
  MemoryBudget budget_;
  std::shared_ptr<const Bytes> fetched_parameters_;
  AttemptInputs inputs_;
  std::unique_ptr<OutputWriter> output_writer_;
  uint32_t slice_index_ = 0;
  mutable std::atomic<uint64_t> work_count_ = 0;

  std::mutex permit_mutex_;
  std::condition_variable_any permit_condition_;
  std::atomic<bool> has_input_permit_ = !task_.needs_input_permit;

  std::mutex mutex_;
  std::vector<OpenPart> parts_;
  AttemptStatus status_;
};

}  // namespace tercet
