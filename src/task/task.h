// What a job's task function sees of a worker. It knows nothing of sockets, retries or replicas.
//
// The purity contract: attempts of a task may run several times, and a scan may be split differently each time. One
// consumer can read partition A from one attempt while another reads partition B from a different one. So the
// *meaning* of each partition (the multiset of records, or the sum of counters) must be a pure function of the
// input and the parameters, and additive over segments. Chunk boundaries, order and encoding are free.
#pragma once

#include <memory>

#include "base/file.h"
#include "pages/page_stream.h"
#include "record/block.h"
#include "storage/segment.h"
#include "task/chunk.h"

namespace tercet {

using StageId = uint32_t;
class SummaryTransport;

// Consecutive rows of a part, which one thread encodes while other threads encode other fragments.
class PartFragment : public BlockWriter {
 public:
  // A fragment charges this much more memory than open_part does.
  static constexpr size_t kBufferBytes = kMiB;

  // Waits for the fragment's turn, and appends its remaining rows to the part.
  virtual void commit_fragment() = 0;
};

// All methods are thread-safe. Reads and writes throw when the attempt is cancelled or an input is lost; a task
// function lets every exception propagate.
class TaskContext {
 public:
  virtual ~TaskContext() = default;

  virtual ByteSpan get_stage_parameters() const = 0;
  // The parameters and index of a round's task; empty and 0 in a scan.
  virtual ByteSpan get_task_parameters() const = 0;
  virtual uint32_t get_task_index() const = 0;
  // The slice that a scan's consumer was created for; see ScanSlicing.
  virtual uint32_t get_slice_index() const { return 0; }
  virtual const Schema& get_schema() const = 0;
  // Limited to the stage's memory_bytes. Every allocation that grows with data or parameters is charged to it.
  virtual MemoryBudget& get_memory() = 0;
  virtual size_t get_thread_count() const = 0;
  // Throws kCancelled if the attempt is no longer needed. Long computations call it periodically.
  virtual void check_cancelled() const = 0;

  // Rounds only. `stage` is one of the round's inputs. The first requests are sent at once, so opening the next
  // reader early overlaps its transfer with computation. Each reader costs one request per producer.
  virtual std::unique_ptr<ChunkReader> open_input(StageId stage, std::span<const PartitionRange> ranges) = 0;

  // The context owns the writer and flushes it when the task function returns.
  virtual ChunkWriter& open_output() = 0;
  // Returns the writer of this task's part of the round's PartOutput `output_index`. The context finishes it. The
  // part's rows must be the same in every attempt.
  virtual BlockWriter& open_part(size_t output_index) = 0;
  // Lets a later open_part charge `size` more bytes, for dictionaries that make its Parquet pages smaller.
  virtual void set_part_dictionary_bytes(size_t /*output_index*/, size_t /*size*/) {}
  virtual bool can_open_part_fragments() const { return false; }
  // Replaces open_part if can_open_part_fragments. `wait_for_turn` must return only when the preceding fragments are
  // committed, or throw. The fragment also calls it when it has no memory to buffer more rows.
  virtual std::unique_ptr<PartFragment> open_part_fragment(size_t /*output_index*/, size_t /*dictionary_bytes*/,
                                                           const std::function<void()>& /*wait_for_turn*/) {
    return nullptr;
  }

  // Returns an unnamed file on the worker's disk.
  virtual File create_spill_file() = 0;
  virtual void record_spilled_bytes(JobIndex job, uint64_t size) = 0;
  // For SummaryAccess.
  virtual std::unique_ptr<SummaryTransport> open_summary_transport();
};

// Returns what open_part charges to the task's memory. The worker accounts for the encoded part separately.
inline size_t get_part_writer_bytes(size_t word_count) {
  return std::max(SegmentWriter::get_memory_bytes(word_count, false), PageStreamWriter::get_memory_bytes(word_count));
}

// A larger report is sent alone and is not saved, and its task keeps its memory until the leader has it.
inline constexpr size_t kMaxBatchedReportBytes = kMiB;

// Returns the task's report for the plan. A scan's report must be empty: its data moves only in a round.
using TaskFunction = Bytes (*)(TaskContext&);

}  // namespace tercet
