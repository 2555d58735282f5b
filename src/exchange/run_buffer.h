// Groups a task's chunks by partition before they reach the disk. journal/design/shuffle-write-once.md has the
// measurements.
//
// Once the buffer has filled, a thread sweeps over the partitions again and again, and writes each one's chunks
// whenever free pages are scarce. A sweep is a run. A partition has had a whole sweep to grow when its turn comes, and
// the others half a sweep on average, so a run is twice as large as the buffer, as in replacement selection.
#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>

#include "base/page_chains.h"
#include "exchange/run_file.h"

namespace tercet {

class RunBuffer {
 public:
  RunBuffer(const RunBufferOptions& options, OutputResources& resources, std::string file_name);
  // Returns the size of one write to the disk.
  static size_t get_write_bytes(size_t memory_bytes);
  // Returns the part of RunBufferOptions::memory_bytes that holds no chunks.
  static size_t get_overhead_bytes(size_t memory_bytes, size_t partition_count);
  static size_t get_min_memory_bytes(size_t partition_count);
  // Returns the expected size of a run of a long output.
  static double estimate_run_bytes(size_t memory_bytes, size_t partition_count);

  // Thread-safe. `frames` holds whole framed chunks. Waits while the buffer is full; throws if a write has failed.
  void append_frames(ByteSpan frames);

  // The remaining methods follow the last append.
  bool has_written_runs() const { return writer_thread_.joinable(); }
  size_t get_resident_bytes() const { return budget_.get_limit_bytes() - budget_.get_available_bytes(); }
  // Returns the chunks of `ranges`, in the order that they would have in a run. Requires !has_written_runs().
  std::vector<PageChainReader> open_chains(std::span<const PartitionRange> ranges) const;
  // Writes the remaining chunks. If no run was written before, open_chains works during and after this call.
  std::vector<StoredRun> write_remaining_runs();

 private:
  size_t find_chain(Partition partition) const;
  Partition get_partition(size_t chain) const;
  void create_file_writer();
  void write_chain(size_t index, PageChain chain);
  void write_runs(const std::stop_token& stop_token);

  const RunBufferOptions options_;
  OutputResources& resources_;
  const std::string file_name_;
  std::vector<size_t> first_chains_;  // For each of options_.partitions, and for the end.
  MemoryBudget budget_;
  std::optional<RunFileWriter> file_writer_;

  std::mutex mutex_;
  std::condition_variable_any scarce_condition_;
  std::condition_variable released_condition_;
  Array<PageChain> chains_;
  PageArena arena_;
  size_t next_chain_ = 0;  // The position of the sweep.
  bool has_blocked_append_ = false;
  std::exception_ptr write_failure_;
  std::jthread writer_thread_;
};

}  // namespace tercet
