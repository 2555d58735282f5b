// Reads a whole segment front to back.
#include <ranges>

#include "storage/segment_format.h"

namespace tercet {

using namespace segment_format;

namespace {

constexpr size_t kVerificationBufferBytes = 128 * kKiB;
constexpr size_t kVerifiedPageCount = 32;

void verify_pages(const FrameParser& parser, const ByteSource& source) {
  Bytes buffer;
  for (size_t offset = 0; offset < parser.frame.size;) {
    buffer.resize(std::min(parser.frame.size - offset, kVerifiedPageCount * kPageBytes));
    source(buffer);
    for (const auto page : std::views::chunk(buffer, kPageBytes)) {
      parser.verify_page(parser.offset + sizeof(FrameHeader) + offset, page);
      offset += page.size();
    }
  }
}

// Calls `read_words` after each frame's directory, to consume the rest of the frame from `source`.
SegmentInfo read_frames(FrameParser& parser, const ByteSource& source, const std::function<void()>& read_words) {
  uint64_t record_count = 0;
  for (uint64_t offset = sizeof(FileHeader); parser.read_frame_prefix(offset, source);
       offset += parser.get_frame_size()) {
    parser.block_count > 0 ? read_words() : verify_pages(parser, source);
    if (parser.frame.kind == FrameKind::kRecords) record_count += parser.frame.size;
  }
  parser.check_condition(parser.frame.record_count == record_count, "the record count differs from the frames' sum");
  return {.id = parser.file.id,
          .size = parser.offset + sizeof(FrameHeader),
          .record_count = record_count,
          .retraction_count = parser.frame.retraction_count};
}

// A block of the parser's frame, with its stored bounds.
class DecodedBlock final : public BlockView {
 public:
  DecodedBlock(MemoryBudget& budget, const FrameParser& parser)
      : parser_(parser), block_(budget, parser.file.word_count) {}

  // `encoded` holds the frame from the end of its directory.
  void decode_block(size_t index, const uint8_t* encoded) {
    index_ = index;
    for (size_t word = 0; word < block_.get_word_count(); ++word) {
      const WordEntry& entry = parser_.get_entry(word, index);
      verify_and_decode_word(entry, encoded + (entry.offset - parser_.entries[0].offset), get_row_count(),
                             block_.get_mutable_words(word));
    }
  }

  size_t get_row_count() const override { return parser_.get_block_row_count(index_); }
  const Word* get_words(size_t word) override { return block_.get_words(word); }
  WordBounds get_bounds(size_t word) const override { return parser_.get_entry(word, index_).bounds; }

 private:
  const FrameParser& parser_;
  Block block_;
  size_t index_ = 0;
};

}  // namespace

SegmentInfo read_segment_stream(MemoryBudget& budget, size_t word_count, const ByteSource& source,
                                const std::function<void(BlockView&)>& consume) {
  FrameParser parser{.name = "the segment stream"};
  parser.read_file_header(source);
  parser.check_condition(parser.file.word_count == word_count, "the word count differs from the schema's");
  DecodedBlock block(budget, parser);
  Array<uint8_t> buffer(budget, get_max_block_size(word_count));
  return read_frames(parser, source, [&] {
    const size_t size = parser.get_frame_size() - parser.entries[0].offset;
    if (size > buffer.size()) {
      buffer = {};
      buffer = {budget, kMaxSegmentFrameBytes};
    }
    source({buffer.data(), size});
    for (size_t index = 0; index < parser.block_count; ++index) {
      block.decode_block(index, buffer.data());
      if (parser.frame.kind == FrameKind::kRecords) consume(block);
    }
  });
}

SegmentInfo verify_segment_file(const Path& path) {
  const File file = File::open_for_reading(path);
  uint64_t offset = 0;
  const ByteSource source = [&](MutableByteSpan output) {
    file.read_at(offset, output);
    offset += output.size();
  };
  FrameParser parser{.name = path.string()};
  parser.read_file_header(source);
  Array<uint8_t> buffer(get_unlimited_budget(), kVerificationBufferBytes);
  const SegmentInfo info = read_frames(parser, source, [&] {
    for (auto entry = parser.entries.begin(); entry != parser.entries.end();) {
      const size_t start = entry->offset;
      const auto end = std::find_if(entry, parser.entries.end(), [&](const WordEntry& next) {
        return next.offset + next.size - start > buffer.size();
      });
      source({buffer.data(), end[-1].offset + end[-1].size - start});
      for (; entry != end; ++entry) verify_word(*entry, buffer.data() + (entry->offset - start));
    }
  });
  parser.check_condition(info.size == file.get_size(), "bytes follow the end frame");
  return info;
}

}  // namespace tercet
