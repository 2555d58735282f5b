#include "storage/frame_cursor.h"

#include <ranges>

#include "base/failpoint.h"

namespace tercet {

using namespace segment_format;

bool is_probe_absent(const ReadPlan& plan, ProbeMask absent_probes, size_t word, Word value) {
  for (; absent_probes != 0; absent_probes &= absent_probes - 1) {
    if (plan.probes[std::countr_zero(absent_probes)] == std::pair<uint32_t, Word>(word, value)) return true;
  }
  return false;
}

// A block as its frame's directory describes it, or else a piece as the index does.
class FrameCursor::Summary final : public BlockSummary {
 public:
  Summary(const FrameCursor& cursor, size_t block)
      : cursor_(cursor), block_(block), row_count_(cursor.parser_.get_block_row_count(block)) {}
  Summary(const FrameCursor& cursor, const Piece& piece)
      : first_key(piece.first_key),
        last_key(piece.last_key),
        cursor_(cursor),
        row_count_(std::min(piece.row_count, kMaxBlockRowCount)),
        time_bounds_(piece.time_bounds) {}

  size_t get_row_count() const override { return row_count_; }
  const Word* get_words(size_t word) override {
    throw_error(ErrorCode::kInternal, "word {} was accessed before its block was read", word);
  }
  const SegmentInfo& get_segment() const override { return cursor_.segment_->info; }

  WordBounds get_bounds(size_t word) const override {
    if (const Word* value = cursor_.segment_->find_default_value(word)) return {*value, *value};
    word = cursor_.segment_->get_stored_index(word);
    if (block_) return cursor_.parser_.get_entry(word, *block_).bounds;
    if (word == cursor_.index_->layout.time_word) return time_bounds_;
    // The keys bound their words up to the first in which they differ.
    for (const auto [key_word, first, last] : std::views::zip(cursor_.key_words_, first_key, last_key)) {
      if (key_word == word) return {first, last};
      if (first != last) break;
    }
    return {};
  }

  bool may_contain_value(size_t word, Word value) const override {
    return !is_probe_absent(cursor_.plan_, absent_probes, word, value);
  }

  bool may_intersect_range(const SortKeyRange& range) const override {
    const size_t size = cursor_.key_words_.size();
    return std::is_lteq(compare_with_bound([&](size_t index) { return first_key[index]; }, size, range.last)) &&
           std::is_gteq(compare_with_bound([&](size_t index) { return last_key[index]; }, size, range.first));
  }

  IndexKey first_key{};
  IndexKey last_key{};  // Not below that of the last row.
  ProbeMask absent_probes = 0;

 private:
  const FrameCursor& cursor_;
  std::optional<size_t> block_;
  size_t row_count_;
  WordBounds time_bounds_;
};

FrameCursor::FrameCursor(const ScanSegment& segment, size_t word_count, ReadPlan& plan)
    : word_count_(word_count), plan_(plan), segment_(std::make_shared<OpenSegment>(segment)) {
  const SegmentInfo& expected = segment.info;
  if (plan.boundary_cache != nullptr && plan.has_key_range) retained_ = plan.boundary_cache->take_ranges(expected.id);
  read_file_header();
  segment_->header = parser_.file;
  const size_t missing_word_count = word_count - parser_.file.word_count;
  parser_.check_condition(missing_word_count <= plan.default_words.size(), "the word count differs from the schema's");
  segment_->default_words = std::span(plan.default_words).last(missing_word_count);
  parser_.check_condition(parser_.file.id == expected.id, "the segment ID differs from the catalog's");
  parser_.check_condition(
      segment_->file.get_size() == expected.size && expected.size >= sizeof(FileHeader) + sizeof(FrameHeader),
      "the file size differs from the catalog's");
  if (plan.block_kind == BlockKind::kRecords && !parser_.is_indexed()) return;

  const uint64_t end_offset = expected.size - sizeof(FrameHeader);
  parser_.check_condition(!parse_frame_prefix(end_offset, read_metadata(end_offset, sizeof(FrameHeader), true)),
                          "the end frame is missing");
  check_record_count(parser_.frame.record_count);
  next_frame_offset_ = parser_.frame.previous_sample_offset;
  if (plan.block_kind == BlockKind::kRecords) read_index();
}

// The header seeds the end frame's checksum, so that frame can confirm the expected one, which saves a device request.
void FrameCursor::read_file_header() {
  if (segment_->info.sort_key_id != 0) {
    const uint64_t end_offset = segment_->file.get_size() - sizeof(FrameHeader);
    FrameHeader end;
    std::ranges::copy(read_metadata(end_offset, sizeof(end), true), view_mutable_bytes(std::span(&end, 1)).begin());
    parser_.file = {
        .version = kIndexedVersion, .word_count = static_cast<uint16_t>(word_count_), .id = segment_->info.id};
    if (end.checksum == compute_frame_checksum(parser_.file, end_offset, end)) return;
  }
  parser_.read_file_header(
      [&](MutableByteSpan output) { std::ranges::copy(read_metadata(0, output.size(), true), output.begin()); });
}

Bytes FrameCursor::read_metadata(uint64_t offset, size_t size, bool is_retained) {
  const uint64_t file_size = segment_->file.get_size();
  parser_.check_condition(offset <= file_size && size <= file_size - offset, "the file is truncated");
  Bytes bytes(size);
  read_at(offset, bytes);
  if (is_retained && plan_.boundary_cache != nullptr && plan_.boundary) {
    retained_.retain_range(plan_.boundary_cache->get_budget(), segment_->file, offset, bytes);
  }
  return bytes;
}

bool FrameCursor::parse_frame_prefix(uint64_t offset, ByteSpan prefix) {
  return parser_.read_frame_prefix(offset, [&](MutableByteSpan output) {
    parser_.check_condition(output.size() <= prefix.size(), "a frame's directory exceeds its expected size");
    std::ranges::copy(prefix.first(output.size()), output.begin());
    prefix = prefix.subspan(output.size());
  });
}

void FrameCursor::read_index() {
  uint64_t offset = parser_.offset - parser_.frame.size;
  const Bytes pages = read_metadata(offset, parser_.frame.size, true);
  Bytes content;
  for (const auto page : std::views::chunk(pages, kPageBytes)) {
    content.append_range(parser_.verify_page(std::exchange(offset, offset + kPageBytes), page));
  }
  index_ = decode_segment_index(std::move(content), parser_.file.word_count);
  const uint32_t sort_key_id = segment_->info.sort_key_id;
  parser_.check_condition(sort_key_id == 0 || sort_key_id == hash_sort_key(index_->layout.sort_key_words),
                          "the sort key differs from the catalog's");
  key_words_ = list_key_words(index_->layout, parser_.file.word_count);
  // In the reader's order, the missing words precede the sign.
  if (!segment_->default_words.empty()) std::erase(key_words_, parser_.file.word_count - 1U);
}

void FrameCursor::check_record_count(uint64_t record_count) const {
  parser_.check_condition(record_count == segment_->info.record_count, "the record count differs from the catalog's");
}

bool FrameCursor::advance_frame() {
  if (index_ ? advance_by_index() : advance_by_headers()) {
    select_words();
    return true;
  }
  if (plan_.block_kind == BlockKind::kRecords) check_record_count(end_row_);
  if (plan_.boundary_cache != nullptr) plan_.boundary_cache->store_ranges(segment_->info.id, std::move(retained_));
  return false;
}

bool FrameCursor::advance_by_headers() {
  const bool is_sample = plan_.block_kind == BlockKind::kSample;
  while (next_frame_offset_ != 0) {
    uint64_t offset = next_frame_offset_;
    const auto read_bytes = [&](MutableByteSpan output) {
      read_at(std::exchange(offset, offset + output.size()), output);
    };
    if (!parser_.read_frame_prefix(offset, read_bytes)) {
      check_record_count(parser_.frame.record_count);
      break;
    }
    next_frame_offset_ = is_sample ? parser_.frame.previous_sample_offset : parser_.offset + parser_.get_frame_size();
    if (parser_.frame.kind == (is_sample ? FrameKind::kSample : FrameKind::kRecords)) {
      first_row_ = std::exchange(end_row_, end_row_ + parser_.frame.size);
      return true;
    }
  }
  return false;
}

bool FrameCursor::advance_by_index() {
  while (next_piece_index_ < index_->pieces.size()) {
    const IndexedPiece& first = index_->pieces[next_piece_index_];
    if (std::exchange(filter_offset_, first.filter_offset) != first.filter_offset) read_filter_pages(first);
    first_row_ = end_row_;
    pieces_.clear();
    bool is_retained = false;
    while (next_piece_index_ < index_->pieces.size() && index_->pieces[next_piece_index_].offset == first.offset) {
      Piece& piece = pieces_.emplace_back(index_->pieces[next_piece_index_++], end_row_);
      parser_.check_condition(piece.row_count <= kMaxFrameEntryCount * kMaxBlockRowCount, "the row count is invalid");
      end_row_ += piece.row_count;
      piece.is_selected = is_piece_selected(piece);
      is_retained |= piece.is_selected && is_sliced() && is_needed_later(summarize_piece(piece));
    }
    if (std::ranges::any_of(pieces_, &Piece::is_selected)) {
      parse_frame_prefix(first.offset, read_metadata(first.offset, first.prefix_size, is_retained));
      parser_.check_condition(parser_.frame.kind == FrameKind::kRecords && parser_.frame.record_count == first_row_ &&
                                  parser_.frame.size == end_row_ - first_row_,
                              "a frame differs from the index");
      return true;
    }
    plan_.counters.scanned_record_count += end_row_ - first_row_;
  }
  return false;
}

bool FrameCursor::is_piece_selected(const Piece& piece) const {
  if (!plan_.select_words) return true;
  Summary summary = summarize_piece(piece);
  std::vector<uint8_t> uses(word_count_);
  plan_.select_words(summary, uses);
  return std::ranges::contains(uses, kNeededWord);
}

const FrameCursor::Piece& FrameCursor::find_piece(size_t block) const {
  return *std::prev(std::ranges::upper_bound(pieces_, get_first_row(block), {}, &Piece::first_row));
}

void FrameCursor::read_filter_pages(const IndexedPiece& piece) {
  const SegmentLayout& layout = index_->layout;
  filter_pages_.assign(plan_.probes.size(), {});
  for (auto [probe, content] : std::views::zip(plan_.probes, filter_pages_)) {
    const auto [word, value] = probe;
    const bool is_filtered = std::ranges::contains(layout.block_filter_words, word) ||
                             std::ranges::contains(layout.piece_filter_words, word);
    if (!is_filtered || value == kUnfilteredValue) continue;
    const size_t start = find_filter_page(word, value, divide_rounding_up(piece.filter_size, kPageBytes)) * kPageBytes;
    const Bytes page =
        read_metadata(piece.filter_offset + start, std::min(piece.filter_size - start, kPageBytes), false);
    content.assign_range(parser_.verify_page(piece.filter_offset + start, page));
  }
}

ProbeMask FrameCursor::find_absent_probes(FilterScope scope) const {
  const auto& words = scope.is_block ? index_->layout.block_filter_words : index_->layout.piece_filter_words;
  ProbeMask absent_probes = 0;
  for (const auto [index, page] : std::views::enumerate(filter_pages_)) {
    const auto [word, value] = plan_.probes[index];
    if (!page.empty() && std::ranges::contains(words, word) && !may_page_contain_value(page, word, value, scope)) {
      absent_probes |= ProbeMask{1} << index;
    }
  }
  return absent_probes;
}

FrameCursor::Summary FrameCursor::summarize_piece(const Piece& piece) const {
  Summary summary(*this, piece);
  const size_t capacity = get_block_capacity(parser_.file.word_count);
  ProbeMask absent_probes = find_absent_probes({.first_row = piece.first_row, .is_block = true});
  for (size_t row = capacity; absent_probes != 0 && row < piece.row_count; row += capacity) {
    absent_probes &= find_absent_probes({.first_row = piece.first_row + row, .is_block = true});
  }
  summary.absent_probes = absent_probes | find_absent_probes({.first_row = piece.first_row});
  return summary;
}

FrameCursor::Summary FrameCursor::summarize_block(size_t block) const {
  Summary summary(*this, block);
  if (!index_) return summary;
  const Piece& piece = find_piece(block);
  const bool is_last_block = get_first_row(block + 1) >= piece.first_row + piece.row_count;
  for (const auto [index, word] : std::views::enumerate(key_words_)) {
    const Word* first_values = &parser_.first_values[word * parser_.block_count + block];
    summary.first_key[index] = first_values[0];
    summary.last_key[index] = is_last_block ? piece.last_key[index] : first_values[1];
  }
  summary.absent_probes = find_absent_probes({.first_row = get_first_row(block), .is_block = true}) |
                          find_absent_probes({.first_row = piece.first_row});
  return summary;
}

void FrameCursor::select_words() {
  uses_.assign(parser_.block_count * word_count_, plan_.select_words ? kUnusedWord : kNeededWord);
  absent_probes_.assign(parser_.block_count, 0);
  // A planted bug, for tests of a sort's verification.
  const size_t first_block = is_sliced() && evaluate_failpoint("bug.skip_window_block") ? 1 : 0;
  for (size_t block = first_block; plan_.select_words && block < parser_.block_count; ++block) {
    if (index_ && !find_piece(block).is_selected) continue;
    Summary summary = summarize_block(block);
    absent_probes_[block] = summary.absent_probes;
    plan_.select_words(summary, std::span(uses_).subspan(block * word_count_, word_count_));
  }
}

bool FrameCursor::is_needed_later(const BlockSummary& summary) const {
  return is_sliced() && plan_.boundary_cache != nullptr && plan_.boundary &&
         summary.may_intersect_range(*plan_.boundary);
}

bool FrameCursor::is_boundary_block(size_t block) const {
  return is_sliced() && is_needed_later(summarize_block(block));
}

uint64_t FrameCursor::find_read_ahead_end(uint64_t end) const {
  if (!is_sliced() || plan_.boundary_cache == nullptr || !plan_.boundary) return end;
  const auto get_end = [&](const WordEntry& entry) { return parser_.offset + entry.offset + entry.size; };
  const size_t index = std::ranges::lower_bound(parser_.entries, end, {}, get_end) - parser_.entries.begin();
  // The word's later blocks belong to other sorted runs.
  const Piece& piece = find_piece(index % parser_.block_count);
  const size_t end_block =
      std::ranges::lower_bound(parser_.first_rows, piece.first_row + piece.row_count - first_row_) -
      parser_.first_rows.begin();
  const uint64_t word_end = get_end(parser_.get_entry(index / parser_.block_count, end_block - 1));
  const size_t alignment = plan_.boundary_cache->get_read_alignment();
  return std::min(word_end, divide_rounding_up(end, alignment) * alignment);
}

void FrameCursor::retain_word(uint64_t offset, ByteSpan bytes) {
  retained_.retain_range(plan_.boundary_cache->get_budget(), segment_->file, offset, bytes,
                         find_read_ahead_end(offset + bytes.size()));
}

}  // namespace tercet
