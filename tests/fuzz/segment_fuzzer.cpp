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

std::pair<Bytes, SegmentInfo> build_segment() {
  Bytes file;
  SegmentWriter writer(get_unlimited_budget(), 1, kWordCount, /*has_sample=*/true,
                       [&](ByteSpan bytes) { file.append_range(bytes); });
  Block block(get_unlimited_budget(), kWordCount);
  block.set_row_count(100);
  for (size_t row = 0; row < block.get_row_count(); ++row) {
    block.get_mutable_words(0)[row] = row * 3;
    block.get_mutable_words(1)[row] = mix_bits(row % 4);
    block.get_mutable_words(2)[row] = row % 9 == 0 ? 0 : 1;
  }
  writer.append_block(block);
  writer.append_block(block);
  const SegmentInfo info = writer.finish_segment();
  return {file, info};
}

// The frames are found through `original`, which is undamaged.
void recompute_checksums(const Bytes& original, Bytes& file) {
  for (size_t offset = sizeof(FileHeader), frame_size = 0; offset < file.size(); offset += frame_size) {
    auto frame = read_structure<FrameHeader>(file, offset);
    frame_size = sizeof(FrameHeader);
    if (read_structure<FrameHeader>(original, offset).kind != FrameKind::kEnd) {
      const size_t entries_offset = offset + sizeof(FrameHeader);
      for (size_t word = 0, entry_offset = entries_offset; word < kWordCount;
           ++word, entry_offset += sizeof(WordEntry)) {
        auto entry = read_structure<WordEntry>(file, entry_offset);
        if (offset + entry.offset + entry.size <= file.size())
          entry.checksum = hash_bytes({file.data() + offset + entry.offset, entry.size});
        std::memcpy(file.data() + entry_offset, &entry, sizeof(entry));
        const auto original_entry = read_structure<WordEntry>(original, entry_offset);
        frame_size = std::max<size_t>(frame_size, original_entry.offset + original_entry.size);
      }
      frame.directory_checksum = hash_bytes({file.data() + entries_offset, kWordCount * sizeof(WordEntry)});
    }
    frame.checksum = compute_frame_checksum(read_structure<FileHeader>(file, 0), offset, frame);
    std::memcpy(file.data() + offset, &frame, sizeof(frame));
  }
}

void decode_block(BlockView& block) {
  for (size_t word = 0; word < kWordCount; ++word)
    hash_bytes(view_bytes(std::span(block.get_words(word), block.get_row_count())));
}

}  // namespace

void run_input(FuzzedDataProvider& input) {
  static const auto kSegment = build_segment();
  const auto reader_index = input.ConsumeIntegralInRange(0, 3);
  Bytes bytes = kSegment.first;
  const size_t removed_size = input.ConsumeBool() ? input.ConsumeIntegralInRange<size_t>(0, bytes.size()) : 0;
  while (input.remaining_bytes() > 0) {
    const auto offset = input.ConsumeIntegralInRange<size_t>(0, bytes.size() - 1);
    bytes[offset] = input.ConsumeIntegral<uint8_t>();
  }
  recompute_checksums(kSegment.first, bytes);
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
  std::optional<ScanSegment> segment{{kSegment.second, path}};
  ScanCounters counters;
  ReadPlan plan{.block_kind = reader_index == 2 ? BlockKind::kRecords : BlockKind::kSample,
                .claim_segment = [&] { return std::exchange(segment, std::nullopt); },
                .counters = counters};
  SegmentReader reader(get_unlimited_budget(), kWordCount, plan);
  while (BlockView* block = reader.read_next_block()) decode_block(*block);
}

}  // namespace tercet
