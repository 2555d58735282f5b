// Finds the frames, blocks and words of one segment that a scan needs, from its index, value filters and directories.
#pragma once

#include "storage/boundary_cache.h"
#include "storage/segment_format.h"
#include "storage/segment_index.h"
#include "storage/value_filter.h"

namespace tercet {

// Shared by the windows of a segment. Its *stored* words are the reader's without the appended columns that it lacks.
struct OpenSegment : ScanSegment {
  explicit OpenSegment(const ScanSegment& segment) : ScanSegment(segment), file(path) {}

  ScanFile file;
  segment_format::FileHeader header;
  std::span<const Word> default_words;  // They precede the reader's sign word.

  // Returns null if `word` is stored.
  const Word* find_default_value(size_t word) const {
    const size_t index = word - (header.word_count - 1);
    return index < default_words.size() ? &default_words[index] : nullptr;
  }
  size_t get_stored_index(size_t word) const {
    return word + 1 < header.word_count ? word : word - default_words.size();
  }
  size_t get_reader_index(size_t word) const {
    return word + 1 < header.word_count ? word : word + default_words.size();
  }
};

// Bit i is set if no row has the value of ReadPlan::probes[i].
using ProbeMask = uint64_t;
bool is_probe_absent(const ReadPlan& plan, ProbeMask absent_probes, size_t word, Word value);

// Every method that reads throws kCorrupt or kIo.
class FrameCursor {
 public:
  FrameCursor(const ScanSegment& segment, size_t word_count, ReadPlan& plan);

  // Moves to the next frame of the plan's kind that the index cannot exclude. Returns false after the last.
  bool advance_frame();

  const std::shared_ptr<OpenSegment>& get_segment() const { return segment_; }
  const segment_format::FrameParser& get_frame() const { return parser_; }
  uint64_t get_first_row(size_t block) const { return first_row_ + parser_.first_rows[block]; }
  ProbeMask get_absent_probes(size_t block) const { return absent_probes_[block]; }
  // Returns whether any word of `block` is needed, even one that is not stored.
  bool is_block_selected(size_t block) const {
    return std::ranges::contains(std::span(uses_).subspan(block * word_count_, word_count_), kNeededWord);
  }
  uint8_t get_use(size_t stored_word, size_t block) const {
    const size_t word = segment_->get_reader_index(stored_word);
    return word == word_count_ ? kDeferredWord : uses_[block * word_count_ + word];
  }
  // Returns whether the scan reads only a key range of this segment.
  bool is_sliced() const { return plan_.has_key_range && !key_words_.empty(); }

  void read_at(uint64_t offset, MutableByteSpan output) const { retained_.read_at(segment_->file, offset, output); }
  // Returns the part of `range` that read_at may have to read from the file.
  FileRange trim_range(FileRange range) const { return retained_.trim_range(range); }
  // Returns where to end a read of the current frame's words that must reach `end`; see BoundaryCache.
  uint64_t find_read_ahead_end(uint64_t end) const;
  // Returns whether the scan of the next key range needs `block` too.
  bool is_boundary_block(size_t block) const;
  // Keeps an encoded word of such a block, which starts at `offset`, in the plan's BoundaryCache.
  void retain_word(uint64_t offset, ByteSpan bytes);

 private:
  class Summary;
  struct Piece : segment_format::IndexedPiece {
    uint64_t first_row = 0;
    bool is_selected = false;
  };

  void read_file_header();
  Bytes read_metadata(uint64_t offset, size_t size, bool is_retained);
  bool parse_frame_prefix(uint64_t offset, ByteSpan prefix);
  void read_index();
  void check_record_count(uint64_t record_count) const;
  bool advance_by_headers();
  bool advance_by_index();
  void read_filter_pages(const segment_format::IndexedPiece& piece);
  ProbeMask find_absent_probes(segment_format::FilterScope scope) const;
  bool is_piece_selected(const Piece& piece) const;
  const Piece& find_piece(size_t block) const;
  Summary summarize_piece(const Piece& piece) const;
  Summary summarize_block(size_t block) const;
  bool is_needed_later(const BlockSummary& summary) const;
  void select_words();

  size_t word_count_;
  ReadPlan& plan_;
  std::shared_ptr<OpenSegment> segment_;
  RetainedRanges retained_;
  segment_format::FrameParser parser_{.name = "the segment"};
  uint64_t next_frame_offset_ = sizeof(segment_format::FileHeader);  // 0 after the last sample frame.
  uint64_t first_row_ = 0;                                           // Of the current frame.
  uint64_t end_row_ = 0;

  std::optional<segment_format::SegmentIndex> index_;  // Only for the records of format 3.
  std::vector<Piece> pieces_;                          // Of the current frame.
  size_t next_piece_index_ = 0;
  std::vector<uint32_t> key_words_;  // The stored words that start the reader's order.
  uint64_t filter_offset_ = 0;
  std::vector<Bytes> filter_pages_;  // By probe; empty if the segment cannot tell.

  std::vector<uint8_t> uses_;  // By block, then by the reader's word.
  std::vector<ProbeMask> absent_probes_;
};

}  // namespace tercet
