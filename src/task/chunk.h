// How a task function writes and reads the data that moves between stages. task/task.h has the purity contract.
#pragma once

#include <algorithm>
#include <functional>

#include "base/types.h"

namespace tercet {

using JobIndex = uint32_t;  // The job's position in its batch.

// Marks data that serves several jobs of a round. Its bytes are divided evenly among them.
inline constexpr JobIndex kSharedJob = 0xFFFFFFFF;
inline constexpr size_t kMaxChunkBytes = 256 * kKiB;

// The address of data in a stage's output. Indexes need not be dense.
struct Partition {
  JobIndex job = 0;
  uint32_t index = 0;
  auto operator<=>(const Partition&) const = default;
};

// The partitions of `job` with an index in [begin, end).
struct PartitionRange {
  JobIndex job = 0;
  uint32_t begin = 0;
  uint32_t end = 0;
  bool operator==(const PartitionRange&) const = default;
};

// A buffer that collects the chunks of all a task's writers by partition, and writes them in runs of about twice its
// size. A reader then needs one disk read per run.
struct RunBufferOptions {
  // Part of the stage's memory_bytes, but not charged to the task's budget, since the buffer can outlive the task.
  uint64_t memory_bytes = 0;               // If 0, each writer has its own file, as without a buffer.
  std::vector<PartitionRange> partitions;  // Ascending. The task writes to no others.
  uint64_t expected_bytes = 0;             // Of the stage's output on one worker.
  // Whether an output that fits the buffer stays in memory until another task needs that. A restart then loses it.
  bool may_stay_in_memory = false;
};

// Appends chunks, in any partition order, to the task's output. Chunks that are written consecutively and read by one
// request are sent as one extent. Not thread-safe: open one per thread.
class ChunkWriter {
 public:
  static constexpr size_t kMemoryBytes = 640 * kKiB;  // Charged to the task's budget until the task ends.
  virtual ~ChunkWriter() = default;
  // Must precede the first chunk, on every writer of the task or on none, with equal options.
  virtual void use_run_buffer(const RunBufferOptions& /*options*/) {}
  // Returns an 8-byte-aligned, padded buffer of `max_size` <= kMaxChunkBytes bytes to fill.
  virtual uint8_t* start_chunk(size_t max_size) = 0;
  virtual void finish_chunk(Partition partition, size_t size) = 0;
  void write_chunk(Partition partition, ByteSpan bytes) {
    std::ranges::copy(bytes, start_chunk(bytes.size()));
    finish_chunk(partition, bytes.size());
  }
};

struct Chunk {
  Partition partition;
  uint32_t producer_index = 0;  // Equal for all chunks of one producer within one reader.
  ByteSpan bytes;               // Verified, 8-byte aligned and padded; valid until the next read.
};

// Reads partitions from producers that together cover the stage's input once, one producer after another. A producer's
// chunks come in no particular partition order, but those of one partition and writer keep their order.
//
// The reader replaces a lost producer unnoticed, unless it has returned some but not all of that producer's chunks,
// which happens only if they exceed kMaxChunkBytes together. It then calls the discard handler, or throws without one.
class ChunkReader {
 public:
  static constexpr size_t kMemoryBytes = 384 * kKiB;  // Charged from the first read until destruction.
  // Must undo every chunk that was returned with `producer_index`, which is the last chunk's and is not used again.
  using DiscardHandler = std::function<void(uint32_t producer_index)>;

  virtual ~ChunkReader() = default;
  virtual void set_discard_handler(const DiscardHandler& /*handler*/) {}
  // Returns nullptr at the end, after checking that the producers cover the stage's input exactly once.
  virtual const Chunk* read_next_chunk() = 0;
};

}  // namespace tercet
