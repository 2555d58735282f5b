#pragma once

#include <mutex>

#include "storage/stored_segment.h"
#include "task/row_restriction.h"

namespace tercet {

// Selects the rows of one slice of a scan.
class SliceSelector final : public RowRestriction {
 public:
  SliceSelector(const Schema& schema, RecordExtent extent);

  // Must precede the segment's blocks. Returns nullopt if its bounds and runs show that it has no row of the slice.
  std::optional<ScanSegment> add_segment(const LocalSegment& segment);
  // Adds the slice's rows in all segments to `counts`; see ScanSlicing::count_boundaries. Reads the times of a segment
  // that spans a boundary.
  void count_records(MemoryBudget& budget, std::span<const Word> boundaries, std::map<Word, uint64_t>& counts) const;

  bool can_select_rows(const BlockView& bounds) const override;
  void mark_needed_words(const BlockView& bounds, std::span<uint8_t> is_needed) const override;
  std::span<const uint16_t> restrict_rows(SegmentReader& reader, BlockView& block, std::span<const uint16_t> rows,
                                          std::vector<uint16_t>& buffer) const override;

 private:
  struct SelectedSegment {
    ScanSegment file;
    WordBounds time_bounds;
    uint64_t max_row_count = 0;  // The rows of the ingests that have intervals.
    // The selected times, ascending, for the ingests from each sequence up to the next.
    std::map<uint64_t, std::vector<WordBounds>> intervals;
  };

  WordBounds get_block_times(const BlockView& block) const;

  const size_t word_count_;
  const std::vector<Word> default_words_;
  const std::optional<uint32_t> time_word_;
  const RecordExtent extent_;
  mutable std::mutex mutex_;  // Guards the map, but not its elements, which never change.
  std::map<SegmentId, SelectedSegment> segments_;
};

}  // namespace tercet
