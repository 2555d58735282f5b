#include <ranges>

#include "base/error.h"
#include "base/write_buffer.h"
#include "record/compact_encoder.h"
#include "storage/block_packer.h"
#include "storage/segment_format.h"
#include "storage/segment_index.h"
#include "storage/value_filter.h"

namespace tercet {

using namespace segment_format;

namespace {

constexpr size_t kWriteAlignment = 256 * kKiB;
constexpr size_t kMaxAppendBytes = 64 * kKiB;

FileHeader make_file_header(size_t word_count, const std::optional<SegmentLayout>& layout) {
  return {.version = layout ? kIndexedVersion : kUnindexedVersion,
          .word_count = static_cast<uint16_t>(word_count),
          .sequence_word_count = static_cast<uint16_t>(layout && layout->has_sequence_word)};
}

size_t get_frame_buffer_size(const FileHeader& file, size_t frame_bytes) {
  return std::clamp(frame_bytes, get_max_block_size(file.word_count, file.sequence_word_count),
                    kMaxSegmentFrameBytes - get_max_prefix_size(file.version));
}

// Returns the most values that one block adds to the value filter.
size_t count_filtered_values(size_t word_count, const SegmentLayout& layout) {
  return (layout.block_filter_words.size() + layout.piece_filter_words.size()) * get_block_capacity(word_count);
}

size_t get_filter_capacity(size_t word_count, size_t frame_bytes, const std::optional<SegmentLayout>& layout) {
  const size_t count = layout ? count_filtered_values(word_count, *layout) : 0;
  return count == 0 ? 0 : std::max(2 * count, std::min(frame_bytes, kMaxSegmentFrameBytes) / sizeof(Word));
}

// Returns the number of sampled rows that are collected, not yet encoded, for one sample frame.
size_t get_sample_capacity(size_t word_count, size_t frame_bytes) {
  return std::max(get_block_capacity(word_count),
                  std::min(frame_bytes, kMaxSegmentFrameBytes) / sizeof(Word) / word_count) /
         4;
}

}  // namespace

struct SegmentWriter::State {
  FileHeader file;
  WriteBuffer output;
  uint64_t start_offset = 0;  // Of the segment, in `output`.
  SegmentInfo info;
  bool is_run_open = false;
  bool is_piece_open = false;

  SegmentIndex index;
  std::vector<uint32_t> key_words = list_key_words(index.layout, file.word_count);
  ValueFilterBuilder filter;
  size_t filtered_piece_count = 0;  // These pieces of `index` precede those that `filter` covers.
  std::optional<CompactEncoder> encoder;
  std::vector<EncodingHint> hints;  // By stored word.

  // The open frame, in the order of its blocks. The entries' offsets refer to `encoded`.
  FrameHeader frame;
  std::vector<WordEntry> entries;
  std::vector<Word> first_values;
  std::vector<Word> row_counts;
  Array<uint8_t> encoded;
  size_t encoded_size = 0;

  size_t sample_capacity = 0;  // 0 without a sample.
  Array<Word> sample;          // One array of `sample_capacity` words per word.
  size_t sample_row_count = 0;
  uint64_t last_sample_offset = 0;

  bool is_indexed() const { return file.version >= kIndexedVersion; }
  uint64_t get_size() const { return output.get_file_size() - start_offset; }

  void write_bytes(ByteSpan bytes) {
    for (const auto piece : std::views::chunk(bytes, kMaxAppendBytes)) {
      std::ranges::copy(piece, output.start_append());
      output.finish_append(piece.size());
    }
  }

  void start_frame(FrameKind kind) {
    frame = {.kind = kind,
             .previous_sample_offset = last_sample_offset,
             .record_count = info.record_count,
             .retraction_count = info.retraction_count};
  }

  void write_frame_header() {
    frame.checksum = compute_frame_checksum(file, get_size(), frame);
    write_bytes(view_bytes(std::span(&frame, 1)));
  }

  void encode_block(FrameKind kind, size_t row_count, auto get_words) {
    if (entries.empty()) start_frame(kind);
    for (size_t word = 0; word < file.get_stored_word_count(); ++word) {
      const std::span words(get_words(word), row_count);
      uint8_t* const start = encoded.data() + encoded_size;
      WordEntry entry{.offset = static_cast<uint32_t>(encoded_size)};
      entry.size = encoder ? encoder->encode_array(words, start, entry.bounds, hints[word])
                           : encode_words(words, start, entry.bounds);
      entry.checksum = hash_bytes({start, entry.size});
      entries.push_back(entry);
      first_values.push_back(words[0]);
      encoded_size += entry.size;
      if (kind == FrameKind::kRecords && word == index.layout.time_word) {
        index.pieces.back().time_bounds = merge_bounds(index.pieces.back().time_bounds, entry.bounds);
      }
    }
    frame.size += row_count;
    row_counts.push_back(row_count);
    if ((row_count < get_block_capacity(file.word_count) && !is_indexed()) ||
        entries.size() + file.get_stored_word_count() > kMaxFrameEntryCount ||
        encoded_size + get_max_block_size(file.word_count, file.sequence_word_count) > encoded.size() ||
        filter.get_free_count() < count_filtered_values(file.word_count, index.layout)) {
      flush_frame();
    }
  }

  // Transposes the open frame from the order of blocks to that of words.
  void flush_frame() {
    if (entries.empty()) return;
    const size_t word_count = file.get_stored_word_count();
    const auto visit_entries = [&](auto visit) {
      for (size_t word = 0; word < word_count; ++word) {
        for (size_t entry = word; entry < entries.size(); entry += word_count) visit(entry);
      }
    };
    std::vector<WordEntry> transposed_entries;
    std::vector<Word> transposed_values;
    transposed_entries.reserve(entries.size());
    size_t frame_size = sizeof(frame) + entries.size() * sizeof(WordEntry);
    visit_entries([&](size_t entry) {
      transposed_entries.emplace_back(entries[entry]).offset = frame_size;
      transposed_values.push_back(first_values[entry]);
      frame_size += entries[entry].size;
    });
    const Bytes encoded_directory =
        is_indexed() ? encode_directory(transposed_entries, transposed_values, row_counts) : Bytes();
    const ByteSpan directory = is_indexed() ? ByteSpan(encoded_directory) : view_bytes(transposed_entries);
    frame.directory_size = encoded_directory.size();
    frame.directory_checksum = hash_bytes(directory);
    if (frame.kind == FrameKind::kSample) last_sample_offset = get_size();
    for (IndexedPiece& piece : std::ranges::equal_range(index.pieces, get_size(), {}, &IndexedPiece::offset)) {
      piece.prefix_size = sizeof(frame) + directory.size();
    }

    write_frame_header();
    write_bytes(directory);
    visit_entries([&](size_t entry) { write_bytes({encoded.data() + entries[entry].offset, entries[entry].size}); });
    entries.clear();
    first_values.clear();
    row_counts.clear();
    is_piece_open = false;
    encoded_size = 0;
    if (filter.is_half_full()) flush_filter();
  }

  // Returns the size of the pages.
  uint32_t write_page_frame(ByteSpan content) {
    start_frame(FrameKind::kPages);
    frame.size = content.size() + divide_rounding_up(content.size(), kPageContentBytes) * sizeof(uint64_t);
    write_frame_header();
    for (const auto page : std::views::chunk(content, kPageContentBytes)) {
      const uint64_t checksum = compute_checksum(file, get_size(), page);
      write_bytes(page);
      write_bytes(view_bytes(std::span(&checksum, 1)));
    }
    return frame.size;
  }

  void flush_filter() {
    const auto pieces = std::span(index.pieces).subspan(std::exchange(filtered_piece_count, index.pieces.size()));
    if (pieces.empty() || count_filtered_values(file.word_count, index.layout) == 0) return;
    const uint32_t size = write_page_frame(filter.finish_filter());
    for (IndexedPiece& piece : pieces) {
      piece.filter_offset = get_size() - size;
      piece.filter_size = size;
    }
  }

  // `block` starts at record `info.record_count`, and is encoded next.
  void index_block(BlockView& block) {
    const size_t row_count = block.get_row_count();
    const auto get_key = [&](size_t row) {
      IndexKey key{};
      std::ranges::transform(key_words, key.begin(), [&](uint32_t word) { return block.get_words(word)[row]; });
      return key;
    };
    if (!std::exchange(is_piece_open, row_count == get_block_capacity(file.word_count)))
      index.pieces.push_back({.offset = get_size(), .time_bounds = kEmptyBounds, .first_key = get_key(0)});
    IndexedPiece& piece = index.pieces.back();
    for (const uint32_t word : index.layout.block_filter_words) {
      filter.add_values(word, {block.get_words(word), row_count}, {.first_row = info.record_count, .is_block = true});
    }
    for (const uint32_t word : index.layout.piece_filter_words) {
      filter.add_values(word, {block.get_words(word), row_count}, {.first_row = info.record_count - piece.row_count});
    }
    piece.row_count += row_count;
    piece.last_key = get_key(row_count - 1);
    if (!key_words.empty() && !std::exchange(is_run_open, true)) ++info.sorted_run_count;
  }

  void flush_sample() {
    flush_frame();
    const size_t capacity = get_block_capacity(file.word_count);
    for (size_t first_row = 0; first_row < sample_row_count; first_row += capacity) {
      encode_block(FrameKind::kSample, std::min(capacity, sample_row_count - first_row),
                   [&](size_t word) { return sample.data() + word * sample_capacity + first_row; });
    }
    flush_frame();
    sample_row_count = 0;
  }

  // `block` starts at record `info.record_count`.
  void sample_block(BlockView& block) {
    std::array<uint32_t, kMaxBlockRowCount / kSampleInterval + 1> rows;
    size_t count = 0;
    const uint64_t end = info.record_count + block.get_row_count();
    for (uint64_t interval = info.record_count / kSampleInterval; interval * kSampleInterval < end; ++interval) {
      const uint64_t position = interval * kSampleInterval + mix_bits(mix_bits(file.id) + interval) % kSampleInterval;
      if (position >= info.record_count && position < end) rows[count++] = position - info.record_count;
    }
    if (sample_row_count + count > sample_capacity) flush_sample();
    for (size_t word = 0; word < file.get_stored_word_count(); ++word) {
      const Word* words = block.get_words(word);
      Word* sampled_words = sample.data() + word * sample_capacity + sample_row_count;
      for (const uint32_t row : std::span(rows).first(count)) *sampled_words++ = words[row];
    }
    sample_row_count += count;
  }
};

SegmentWriter::SegmentWriter(MemoryBudget& budget, SegmentId id, size_t word_count, bool has_sample, Sink sink,
                             size_t frame_bytes, const std::optional<SegmentLayout>& layout)
    : state_(new State{.file = make_file_header(word_count, layout),
                       .output = {budget, kWriteAlignment, kMaxAppendBytes,
                                  [sink = std::move(sink)](uint64_t, ByteSpan bytes) { sink(bytes); }},
                       .index = {layout.value_or(SegmentLayout())},
                       .filter = {budget, get_filter_capacity(word_count, frame_bytes, layout)},
                       .encoded = {budget, get_frame_buffer_size(make_file_header(word_count, layout), frame_bytes)},
                       .sample_capacity = has_sample ? get_sample_capacity(word_count, frame_bytes) : 0}) {
  if (layout) check_feature_enabled("segment format 3", kIndexedFeatureVersion);
  state_->sample = {budget, state_->file.get_stored_word_count() * state_->sample_capacity};
  if (layout) state_->encoder.emplace(budget);
  state_->hints.resize(state_->file.get_stored_word_count());
  start_segment(id);
}

void SegmentWriter::start_segment(SegmentId id) {
  state_->file.id = id;
  state_->info = {.id = id, .sort_key_id = hash_sort_key(state_->index.layout.sort_key_words)};
  state_->index.pieces.clear();
  state_->filtered_piece_count = 0;
  state_->start_offset = state_->output.get_file_size();
  state_->last_sample_offset = 0;
  state_->write_bytes(view_bytes(std::span(&state_->file, 1)));
}

SegmentWriter::~SegmentWriter() = default;

size_t SegmentWriter::get_memory_bytes(size_t word_count, bool has_sample, size_t frame_bytes,
                                       const std::optional<SegmentLayout>& layout) {
  const FileHeader file = make_file_header(word_count, layout);
  return kWriteAlignment + kMaxAppendBytes + (layout ? CompactEncoder::get_memory_bytes() : 0) +
         get_frame_buffer_size(file, frame_bytes) +
         ValueFilterBuilder::get_memory_bytes(get_filter_capacity(word_count, frame_bytes, layout)) +
         (has_sample ? file.get_stored_word_count() * get_sample_capacity(word_count, frame_bytes) * sizeof(Word) : 0);
}

void SegmentWriter::append_block(BlockView& block) {
  State& state = *state_;
  const size_t row_count = block.get_row_count();
  if (row_count == 0) return;
  check_invariant(row_count <= get_block_capacity(state.file.word_count), "row_count={} exceeds the block capacity",
                  row_count);
  if (state.sample_capacity > 0) state.sample_block(block);
  if (state.is_indexed()) state.index_block(block);
  state.encode_block(FrameKind::kRecords, row_count, [&](size_t word) { return block.get_words(word); });
  const Word* signs = block.get_words(state.file.word_count - 1);
  state.info.record_count += row_count;
  state.info.retraction_count += count_zero_words({signs, row_count});
}

WordBounds SegmentWriter::get_time_bounds() const {
  if (!state_->index.layout.time_word) return {0, 0};
  return std::ranges::fold_left(state_->index.pieces | std::views::transform(&IndexedPiece::time_bounds), kEmptyBounds,
                                merge_bounds);
}

void SegmentWriter::finish_sorted_run() {
  state_->is_piece_open = false;
  state_->is_run_open = false;
}

SegmentInfo SegmentWriter::finish_segment() {
  finish_sorted_run();
  state_->flush_frame();
  state_->flush_filter();
  state_->flush_sample();
  const uint32_t index_size = state_->is_indexed() ? state_->write_page_frame(encode_segment_index(state_->index)) : 0;
  state_->start_frame(FrameKind::kEnd);
  state_->frame.size = index_size;
  state_->write_frame_header();
  state_->output.flush_bytes();
  state_->info.size = state_->get_size();
  return state_->info;
}

}  // namespace tercet
