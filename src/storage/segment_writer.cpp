#include "base/error.h"
#include "base/write_buffer.h"
#include "storage/segment_format.h"

namespace tercet {

using namespace segment_format;

namespace {

constexpr size_t kWriteAlignment = 256 * kKiB;
constexpr size_t kMaxAppendBytes = std::max(kMaxDirectoryBytes, get_max_encoded_size(kMaxBlockRowCount));

size_t get_frame_buffer_size(size_t word_count, size_t frame_bytes) {
  return std::clamp(frame_bytes, get_max_block_size(word_count),
                    kMaxSegmentFrameBytes - get_prefix_size(kMaxFrameEntryCount));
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

  // The open frame, in the order of its blocks. The entries' offsets refer to `encoded`.
  FrameHeader frame;
  std::vector<WordEntry> entries;
  Array<uint8_t> encoded;
  size_t encoded_size = 0;

  size_t sample_capacity = 0;  // 0 without a sample.
  Array<Word> sample;          // One array of `sample_capacity` words per word.
  size_t sample_row_count = 0;
  uint64_t last_sample_offset = 0;

  uint64_t get_size() const { return output.get_file_size() - start_offset; }

  void write_bytes(ByteSpan bytes) {
    std::ranges::copy(bytes, output.start_append());
    output.finish_append(bytes.size());
  }

  void start_frame(FrameKind kind) {
    frame = {.kind = kind,
             .previous_sample_offset = last_sample_offset,
             .record_count = info.record_count,
             .retraction_count = info.retraction_count};
  }

  void encode_block(FrameKind kind, size_t row_count, auto get_words) {
    if (entries.empty()) start_frame(kind);
    for (size_t word = 0; word < file.word_count; ++word) {
      uint8_t* const start = encoded.data() + encoded_size;
      WordEntry entry{.offset = static_cast<uint32_t>(encoded_size)};
      entry.size = encode_words({get_words(word), row_count}, start, entry.bounds);
      entry.checksum = hash_bytes({start, entry.size});
      entries.push_back(entry);
      encoded_size += entry.size;
    }
    frame.row_count += row_count;
    if (row_count < get_block_capacity(file.word_count) || entries.size() + file.word_count > kMaxFrameEntryCount ||
        encoded_size + get_max_block_size(file.word_count) > encoded.size()) {
      write_frame();
    }
  }

  // Transposes the open frame from the order of blocks to that of words.
  void write_frame() {
    const auto visit_entries = [&](auto visit) {
      for (size_t word = 0; word < file.word_count; ++word) {
        for (size_t index = word; index < entries.size(); index += file.word_count) visit(entries[index]);
      }
    };
    std::vector<WordEntry> directory;
    directory.reserve(entries.size());
    size_t frame_size = get_prefix_size(entries.size());
    visit_entries([&](const WordEntry& entry) {
      directory.emplace_back(entry).offset = frame_size;
      frame_size += entry.size;
    });
    frame.entries_checksum = hash_bytes(view_bytes(directory));
    frame.checksum = compute_frame_checksum(file, get_size(), frame);
    if (frame.kind == FrameKind::kSample) last_sample_offset = get_size();

    write_bytes(view_bytes(std::span(&frame, 1)));
    write_bytes(view_bytes(directory));
    visit_entries([&](const WordEntry& entry) { write_bytes({encoded.data() + entry.offset, entry.size}); });
    entries.clear();
    encoded_size = 0;
  }

  void flush_frame() {
    if (!entries.empty()) write_frame();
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
    for (size_t word = 0; word < file.word_count; ++word) {
      const Word* words = block.get_words(word);
      Word* sampled_words = sample.data() + word * sample_capacity + sample_row_count;
      for (size_t index = 0; index < count; ++index) sampled_words[index] = words[rows[index]];
    }
    sample_row_count += count;
  }
};

SegmentWriter::SegmentWriter(MemoryBudget& budget, SegmentId id, size_t word_count, bool has_sample, Sink sink,
                             size_t frame_bytes)
    : state_(new State{.file = {.word_count = static_cast<uint32_t>(word_count)},
                       .output = {budget, kWriteAlignment, kMaxAppendBytes,
                                  [sink = std::move(sink)](uint64_t, ByteSpan bytes) { sink(bytes); }},
                       .encoded = {budget, get_frame_buffer_size(word_count, frame_bytes)},
                       .sample_capacity = has_sample ? get_sample_capacity(word_count, frame_bytes) : 0}) {
  state_->sample = {budget, word_count * state_->sample_capacity};
  start_segment(id);
}

void SegmentWriter::start_segment(SegmentId id) {
  state_->file.id = id;
  state_->info = {.id = id};
  state_->start_offset = state_->output.get_file_size();
  state_->last_sample_offset = 0;
  state_->write_bytes(view_bytes(std::span(&state_->file, 1)));
}

SegmentWriter::~SegmentWriter() = default;

size_t SegmentWriter::get_memory_bytes(size_t word_count, bool has_sample, size_t frame_bytes) {
  return kWriteAlignment + kMaxAppendBytes + get_frame_buffer_size(word_count, frame_bytes) +
         (has_sample ? word_count * get_sample_capacity(word_count, frame_bytes) * sizeof(Word) : 0);
}

void SegmentWriter::append_block(BlockView& block) {
  State& state = *state_;
  const size_t row_count = block.get_row_count();
  if (row_count == 0) return;
  check_invariant(row_count <= get_block_capacity(state.file.word_count), "row_count={} exceeds the block capacity",
                  row_count);
  if (state.sample_capacity > 0) state.sample_block(block);
  state.encode_block(FrameKind::kRecords, row_count, [&](size_t word) { return block.get_words(word); });
  const Word* signs = block.get_words(state.file.word_count - 1);
  state.info.record_count += row_count;
  state.info.retraction_count += count_zero_words({signs, row_count});
}

SegmentInfo SegmentWriter::finish_segment() {
  state_->flush_sample();
  state_->start_frame(FrameKind::kEnd);
  state_->write_frame();
  state_->output.flush_bytes();
  state_->info.size = state_->get_size();
  return state_->info;
}

}  // namespace tercet
