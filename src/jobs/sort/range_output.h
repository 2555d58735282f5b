// Orders the output of the threads that sort one part's ranges. journal/design/part-fragments.md has the measurements.
#pragma once

#include <condition_variable>
#include <mutex>

#include "jobs/sort/sorted_output.h"

namespace tercet {

// Returns the further memory with which a part's threads encode their output in parallel. Returns 0 if that exceeds
// `free_bytes`, or if the part is too small.
size_t get_fragment_memory_bytes(const Schema& schema, const PartParameters& parameters, size_t thread_count,
                                 size_t free_bytes);

// A *fragment* is a sequence of ranges that one thread sorts and outputs. In a large part, each has its own encoders,
// so that only appending its bytes is serial. Otherwise it is one range, and the threads share the encoders in turn.
class RangeOutput {
 public:
  // Returns the outputs for a range's rows. It may wait for the preceding ranges.
  using OutputGetter = std::function<SortedOutputs&()>;
  using RangeWriter = std::function<void(size_t range, const OutputGetter&)>;

  // `free_bytes` is the task's memory beyond that of its store, its sorters and get_part_task_bytes.
  RangeOutput(TaskContext& context, const PartParameters& parameters, size_t free_bytes);
  // Returns the share of `free_bytes` that it needs.
  size_t get_fragment_bytes() const { return fragment_bytes_; }

  // Calls `write_range` for the ranges that no other thread takes. Returns early if another thread's call throws.
  void write_ranges(const RangeWriter& write_range);
  std::vector<PartReport> finish_parts();

 private:
  void write_fragment(size_t fragment_index, const RangeWriter& write_range);
  void wait_for_turn(size_t fragment_index);

  TaskContext& context_;
  const PartParameters& parameters_;
  size_t fragment_bytes_;
  size_t fragment_count_;
  std::optional<SortedOutputs> shared_outputs_;
  std::vector<PartReport> reports_;  // Of the committed fragments, without shared_outputs_.
  std::atomic<size_t> started_fragment_count_ = 0;

  std::stop_source failure_;
  std::mutex mutex_;
  std::condition_variable_any turn_condition_;
  size_t finished_fragment_count_ = 0;
};

}  // namespace tercet
