#pragma once

#include <map>

#include "exchange/attempt_output.h"

namespace tercet {

struct WrittenOutput {
  std::map<JobIndex, uint64_t> written_bytes;  // Of framed chunks.
  uint64_t scratch_written_bytes = 0;          // Of files.
};

// The chunk writers of one attempt. Thread-safe. Its destruction releases their memory.
class OutputWriter {
 public:
  // With `is_transient`, any run buffer may stay in memory.
  OutputWriter(std::shared_ptr<AttemptOutput> output, MemoryBudget& budget, bool is_transient = false);
  ~OutputWriter();

  ChunkWriter& open_writer();
  // Numbers the partitions of later chunks as SliceNumbering describes. No writer may be in use, since open_writer
  // returns them again.
  void start_slice(uint32_t slice_index, uint32_t slice_count);
  // Flushes the writers, and makes the output readable.
  WrittenOutput finish_output(const Coverage& coverage);

 private:
  class Writer;
  RunBuffer& open_run_buffer(const RunBufferOptions& options);

  const std::shared_ptr<AttemptOutput> output_;
  MemoryBudget& budget_;
  std::mutex mutex_;
  std::unique_ptr<RunBuffer> run_buffer_;
  bool may_stay_in_memory_;
  std::vector<std::unique_ptr<Writer>> writers_;
  size_t open_writer_count_ = 0;
  uint32_t slice_index_ = 0;
  uint32_t slice_count_ = 1;
};

}  // namespace tercet
