// The index at the end of a segment of format 3, by which a scan skips frames without reading their directories.
#pragma once

#include "record/block.h"
#include "storage/segment_layout.h"

namespace tercet::segment_format {

// A row's *key* is its first words in the segment's order, at most this many.
inline constexpr size_t kMaxKeyWordCount = 16;
using IndexKey = std::array<Word, kMaxKeyWordCount>;

// A *piece* is the part of a sorted run that lies in one frame. All its blocks but the last are full.
struct IndexedPiece {
  uint64_t offset = 0;       // Of the frame.
  uint64_t prefix_size = 0;  // Of the frame's header and directory.
  uint64_t row_count = 0;
  uint64_t filter_offset = 0;  // Of the pages of the value filter that covers it.
  uint64_t filter_size = 0;
  WordBounds time_bounds;
  IndexKey first_key{};
  IndexKey last_key{};
};

struct SegmentIndex {
  SegmentLayout layout;
  std::vector<IndexedPiece> pieces;
};

// Returns the words of a key, or none for an unordered segment.
std::vector<uint32_t> list_key_words(const SegmentLayout& layout, size_t word_count);

Bytes encode_segment_index(const SegmentIndex& index);
// Throws kCorrupt.
SegmentIndex decode_segment_index(Bytes content, size_t word_count);

}  // namespace tercet::segment_format
