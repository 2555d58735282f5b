// Damages a valid segment and recomputes its checksums, so that the readers' other checks are reached.
#include <cstring>

#include "fuzz_target.h"
#include "storage/segment_format.h"

namespace tercet {
namespace {

using namespace segment_format;

constexpr size_t kWordCount = 3;

template <class Structure>
Structure read_structure(const Bytes& file, size_t offset) {
  Structure value;
  std::memcpy(&value, file.data() + offset, sizeof(value));
  return value;
}

void write_structure(Bytes& file, size_t offset, const auto& value) {
  std::memcpy(file.data() + offset, &value, sizeof(value));
}

struct ValidSegment {
  Bytes file;
  SegmentInfo info;
  std::vector<FrameParser> frames;
};

std::vector<FrameParser> list_frames(const Bytes& file) {
  size_t offset = 0;
  const auto read_bytes = [&](MutableByteSpan output) {
    std::copy_n(file.data() + std::exchange(offset, offset + output.size()), output.size(), output.begin());
  };
  FrameParser parser;
  parser.read_file_header(read_bytes);
  std::vector<FrameParser> frames;
  for (; offset < file.size(); offset = parser.offset + parser.get_frame_size()) {
    parser.read_frame_prefix(offset, read_bytes);
    frames.push_back(parser);
  }
  return frames;
}

// The segment has format 3 with a `layout`, and format 2 without.
ValidSegment build_segment(const std::optional<SegmentLayout>& layout, size_t frame_bytes) {
  Bytes file;
  SegmentWriter writer(
      get_unlimited_budget(), 1, kWordCount, /*has_sample=*/true, [&](ByteSpan bytes) { file.append_range(bytes); },
      frame_bytes, layout);
  Block block(get_unlimited_budget(), kWordCount + 1);
  block.set_row_count(100);
  for (size_t row = 0; row < block.get_row_count(); ++row) {
    block.get_mutable_words(0)[row] = row * 3;
    block.get_mutable_words(1)[row] = mix_bits(row % 4);
    block.get_mutable_words(2)[row] = row % 9 == 0 ? 0 : 1;
    block.get_mutable_words(kWordCount)[row] = row % 3;  // The sequence word.
  }
  writer.append_block(block);
  writer.finish_sorted_run();
  writer.append_block(block);
  const SegmentInfo info = writer.finish_segment();
  return {file, info, list_frames(file)};
}

// Returns the directory's checksum. In format 3, each word keeps its extent of `original`.
uint64_t recompute_word_checksums(const FrameParser& original, Bytes& file) {
  const size_t directory_offset = original.offset + sizeof(FrameHeader);
  const size_t directory_end = original.offset + original.entries.front().offset;
  for (size_t index = 0; index < original.entries.size(); ++index) {
    const size_t entry_offset = directory_offset + index * sizeof(WordEntry);
    const auto entry = original.is_indexed() ? original.entries[index] : read_structure<WordEntry>(file, entry_offset);
    const size_t checksum_offset = original.is_indexed()
                                       ? directory_end - (original.entries.size() - index) * sizeof(uint64_t)
                                       : entry_offset + offsetof(WordEntry, checksum);
    if (original.offset + entry.offset + entry.size <= file.size())
      write_structure(file, checksum_offset, hash_bytes({file.data() + original.offset + entry.offset, entry.size}));
  }
  return hash_bytes({file.data() + directory_offset, directory_end - directory_offset});
}

// `original` is the frame before the damage.
void recompute_checksums(const FrameParser& original, Bytes& file) {
  const auto header = read_structure<FileHeader>(file, 0);
  auto frame = read_structure<FrameHeader>(file, original.offset);
  if (original.block_count > 0) frame.directory_checksum = recompute_word_checksums(original, file);
  if (original.frame.kind == FrameKind::kPages) {
    const size_t end = original.offset + original.get_frame_size();
    for (size_t offset = original.offset + sizeof(frame); offset < end; offset += kPageBytes) {
      const size_t size = std::min(end - offset, kPageBytes) - sizeof(uint64_t);
      write_structure(file, offset + size, compute_checksum(header, offset, {file.data() + offset, size}));
    }
  }
  frame.checksum = compute_frame_checksum(header, original.offset, frame);
  write_structure(file, original.offset, frame);
}

// Consults the bounds and both kinds of value filter, and defers the sign.
void select_words(Word value, BlockSummary& summary, std::span<uint8_t> uses) {
  if (summary.get_bounds(0).maximum >= value && summary.may_contain_value(0, value) &&
      summary.may_contain_value(1, mix_bits(value)))
    std::ranges::copy(std::array{kNeededWord, kNeededWord, kDeferredWord}, uses.begin());
}

void decode_block(BlockView& block) {
  for (size_t word = 0; word < kWordCount; ++word)
    hash_bytes(view_bytes(std::span(block.get_words(word), block.get_row_count())));
}

}  // namespace

void run_input(FuzzedDataProvider& input) {
  static const std::array kSegments{
      build_segment(std::nullopt, 0), build_segment(SegmentLayout{.time_word = 0, .block_filter_words = {1}}, 0),
      build_segment(SegmentLayout{.sort_key_words = {0}, .block_filter_words = {1}, .piece_filter_words = {0}}, kMiB),
      build_segment(SegmentLayout{.sort_key_words = {0}, .has_sequence_word = true}, kMiB)};
  const ValidSegment& original = kSegments[input.ConsumeIntegralInRange<size_t>(0, kSegments.size() - 1)];
  const auto reader_index = input.ConsumeIntegralInRange(0, 4);
  const Word probed_value = input.ConsumeIntegralInRange(3, 4);  // Only the first is stored.
  Bytes bytes = original.file;
  const size_t removed_size = input.ConsumeBool() ? input.ConsumeIntegralInRange<size_t>(0, bytes.size()) : 0;
  while (input.remaining_bytes() > 0) {
    const auto offset = input.ConsumeIntegralInRange<size_t>(0, bytes.size() - 1);
    bytes[offset] = input.ConsumeIntegral<uint8_t>();
  }
  for (const FrameParser& frame : original.frames) recompute_checksums(frame, bytes);
  bytes.resize(bytes.size() - removed_size);
  if (reader_index == 0) {
    ByteSpan remaining = bytes;
    const auto read_bytes = [&](MutableByteSpan output) {
      check_input(output.size() <= remaining.size(), "the stream ended");
      std::ranges::copy(remaining.first(output.size()), output.begin());
      remaining = remaining.subspan(output.size());
    };
    read_segment_stream(get_unlimited_budget(), kWordCount, read_bytes, decode_block);
    return;
  }
  const Path path = write_input_file(bytes);
  if (reader_index == 1) {
    verify_segment_file(path);
    return;
  }
  std::optional<ScanSegment> segment{{original.info, path}};
  ScanCounters counters;
  ReadPlan plan{.block_kind = reader_index == 3 ? BlockKind::kSample : BlockKind::kRecords,
                .claim_segment = [&] { return std::exchange(segment, std::nullopt); },
                .counters = counters};
  if (reader_index == 4) {
    plan.probes = {{0, probed_value}, {1, mix_bits(probed_value)}};
    plan.select_words = std::bind_front(select_words, probed_value);
  }
  SegmentReader reader(get_unlimited_budget(), kWordCount, plan);
  while (BlockView* block = reader.read_next_block()) decode_block(*block);
}

}  // namespace tercet
