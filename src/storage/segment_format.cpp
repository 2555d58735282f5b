#include "storage/segment_format.h"

#include "base/error.h"

namespace tercet::segment_format {
namespace {

template <class T>
MutableByteSpan view_object(T& object) {
  return view_mutable_bytes(std::span(&object, 1));
}

}  // namespace

void verify_word(const WordEntry& entry, const uint8_t* encoded) {
  if (hash_bytes({encoded, entry.size}) != entry.checksum) {
    throw Error(ErrorCode::kCorrupt, "a segment is corrupt: word checksum mismatch");
  }
}

void verify_and_decode_word(const WordEntry& entry, const uint8_t* encoded, size_t row_count, Word* output) {
  verify_word(entry, encoded);
  if (decode_words({encoded, entry.size}, row_count, output) != entry.size) {
    throw Error(ErrorCode::kCorrupt, "a segment is corrupt: a word has trailing bytes");
  }
}

void FrameParser::read_file_header(const ByteSource& source) {
  offset = 0;
  source(view_object(file));
  check_condition(file.magic == kMagic, "the magic number is wrong");
  if (file.version < kSingleBlockVersion || file.version > kVersion) {
    throw_error(ErrorCode::kCorrupt, "{} has format version {}; expected {} to {}", name, file.version,
                kSingleBlockVersion, kVersion);
  }
  // A ranked part has one more word than its dataset.
  check_condition(file.word_count > 0 && file.word_count <= 2 * kMaxRecordWordCount, "the word count is invalid");
}

bool FrameParser::read_frame_prefix(uint64_t frame_offset, const ByteSource& source) {
  offset = frame_offset;
  source(view_object(frame));
  check_condition(frame.checksum == compute_frame_checksum(file, offset, frame), "frame header checksum mismatch");
  check_condition(frame.previous_sample_offset < offset, "the sample offset is invalid");
  if (frame.kind == FrameKind::kEnd) return false;

  const size_t capacity = get_block_capacity(file.word_count);
  block_count = divide_rounding_up(frame.row_count, capacity);
  check_condition(block_count > 0 && block_count * file.word_count <= kMaxFrameEntryCount, "the row count is invalid");
  entries.resize(block_count * file.word_count);
  source(view_mutable_bytes(entries));
  check_condition(frame.entries_checksum == hash_bytes(view_bytes(entries)), "word directory checksum mismatch");
  size_t size = get_prefix_size(entries.size());
  for (const WordEntry& entry : entries) {
    check_condition(entry.offset == size && entry.size <= get_max_encoded_size(capacity), "a word's extent is invalid");
    size += entry.size;
  }
  check_condition(size <= kMaxSegmentFrameBytes, "the frame is too large");
  return true;
}

void FrameParser::check_word_count(size_t word_count) const {
  check_condition(file.word_count == word_count, "the word count differs from the schema's");
}

void FrameParser::check_condition(bool condition, std::string_view reason) const {
  if (!condition) throw_error(ErrorCode::kCorrupt, "{} is corrupt at offset {}: {}", name, offset, reason);
}

}  // namespace tercet::segment_format
