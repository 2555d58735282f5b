#pragma once

#include "storage/segment.h"

namespace tercet {

// Hides rows from every consumer of a scan, as the batch's filter does. Thread-safe.
class RowRestriction {
 public:
  virtual ~RowRestriction() = default;
  // Judges by the block's bounds, and so has false positives.
  virtual bool can_select_rows(const BlockView& bounds) const = 0;
  virtual void mark_needed_words(const BlockView& bounds, std::span<uint8_t> is_needed) const = 0;
  // Returns the visible ones among the ascending `rows` of `block`, the current one of `reader`: either `rows` itself,
  // or a padded list in `buffer`.
  virtual std::span<const uint16_t> restrict_rows(SegmentReader& reader, BlockView& block,
                                                  std::span<const uint16_t> rows,
                                                  std::vector<uint16_t>& buffer) const = 0;
};

}  // namespace tercet
