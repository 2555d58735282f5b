#pragma once

#include "storage/run_sorter.h"

namespace tercet {

struct SegmentBuilderOptions {
  SegmentId id = 0;
  size_t word_count = 0;
  SegmentLayout layout;
  bool is_input_ordered = false;  // The rows arrive as sorted runs of the layout's key.
  uint64_t max_row_count = 0;
  size_t memory_bytes = 0;  // Beyond the 1 to 3 MiB that a builder needs in any case.
  SegmentWriter::Sink sink;
  std::function<File()> create_spill_file;
  std::function<void()> report_progress;
};

// Writes a dataset's segment from rows in any order, in bounded memory.
class SegmentBuilder {
 public:
  explicit SegmentBuilder(SegmentBuilderOptions options);

  // `block` has the layout's sequence word too. Full blocks give the longest runs.
  void append_block(BlockView& block);
  // Returns the segment and the bounds of its times.
  std::pair<SegmentInfo, WordBounds> finish_segment();

 private:
  RunWriter& get_run_writer();

  SegmentBuilderOptions options_;
  MemoryBudget budget_;
  size_t frame_bytes_;
  std::optional<BucketSplitter> splitter_;
  std::optional<RunSorter> sorter_;
  // The writers are created after the input's buffers are freed, if there is a sorter.
  std::optional<SegmentWriter> writer_;
  std::optional<RunWriter> run_writer_;
};

}  // namespace tercet
