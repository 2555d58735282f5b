#include "storage/segment_format.h"

#include <cstring>
#include <ranges>

#include "base/error.h"

namespace tercet::segment_format {
namespace {

template <class T>
MutableByteSpan view_object(T& object) {
  return view_mutable_bytes(std::span(&object, 1));
}

void set_block_count(size_t block_count, FrameParser& parser) {
  const size_t word_count = parser.file.get_stored_word_count();
  parser.check_condition(block_count > 0 && block_count <= kMaxFrameEntryCount / word_count,
                         "the row count is invalid");
  parser.block_count = block_count;
  parser.entries.resize(block_count * word_count);
  parser.first_rows = {0};
}

// Before format 3, all blocks of a frame but the last are full.
void set_full_blocks(FrameParser& parser) {
  const size_t capacity = get_block_capacity(parser.file.word_count);
  set_block_count(divide_rounding_up(parser.frame.size, capacity), parser);
  for (size_t count = 1; count <= parser.block_count; ++count)
    parser.first_rows.push_back(std::min<size_t>(count * capacity, parser.frame.size));
}

void decode_directory(Bytes directory, FrameParser& parser) {
  ByteSpan input = pad_bytes(directory);
  size_t offset = sizeof(FrameHeader) + input.size();
  set_block_count(take_encoded_words(input, 1)[0], parser);
  for (const Word row_count : take_encoded_words(input, parser.block_count)) {
    parser.check_condition(row_count > 0 && row_count <= get_block_capacity(parser.file.word_count),
                           "a block's row count is invalid");
    parser.first_rows.push_back(parser.first_rows.back() + row_count);
  }
  parser.check_condition(parser.first_rows.back() == parser.frame.size, "the row count differs from the blocks' sum");
  parser.first_values.clear();
  for (const auto entries : parser.entries | std::views::chunk(parser.block_count)) {
    const std::vector<Word> minima = take_encoded_words(input, parser.block_count);
    const std::vector<Word> maxima = take_encoded_words(input, parser.block_count);
    const std::vector<Word> sizes = take_encoded_words(input, parser.block_count);
    parser.first_values.append_range(take_encoded_words(input, parser.block_count));
    for (auto [entry, minimum, maximum, size] : std::views::zip(entries, minima, maxima, sizes)) {
      entry = {
          .bounds = {minimum, maximum}, .offset = static_cast<uint32_t>(offset), .size = static_cast<uint32_t>(size)};
      offset += size;
    }
  }
  parser.check_condition(input.size() == parser.entries.size() * sizeof(uint64_t), "the directory's size is invalid");
  for (const auto [index, entry] : std::views::enumerate(parser.entries)) {
    std::memcpy(&entry.checksum, input.data() + index * sizeof(uint64_t), sizeof(uint64_t));
  }
}

}  // namespace

void append_encoded_words(std::span<const Word> words, Bytes& output) {
  const size_t size = output.size();
  output.resize(size + get_max_encoded_size(words.size()));
  output.resize(size + encode_words(words, output.data() + size));
}

std::vector<Word> take_encoded_words(ByteSpan& input, size_t count) {
  std::vector<Word> words(count + kArrayPaddingBytes / sizeof(Word));
  input = input.subspan(decode_words(input, count, words.data()));
  words.resize(count);
  return words;
}

ByteSpan pad_bytes(Bytes& bytes) {
  bytes.resize(bytes.size() + kArrayPaddingBytes);
  return ByteSpan(bytes).first(bytes.size() - kArrayPaddingBytes);
}

Bytes encode_directory(std::span<const WordEntry> entries, std::span<const Word> first_values,
                       std::span<const Word> row_counts) {
  const size_t block_count = row_counts.size();
  Bytes directory;
  append_encoded_words(std::array{Word{block_count}}, directory);
  append_encoded_words(row_counts, directory);
  for (size_t first = 0; first < entries.size(); first += block_count) {
    const auto append_field = [&](auto get_field) {
      const auto values = entries.subspan(first, block_count) | std::views::transform(get_field);
      append_encoded_words(std::vector<Word>(std::from_range, values), directory);
    };
    append_field([](const WordEntry& entry) { return entry.bounds.minimum; });
    append_field([](const WordEntry& entry) { return entry.bounds.maximum; });
    append_field(&WordEntry::size);
    append_encoded_words(first_values.subspan(first, block_count), directory);
  }
  for (const WordEntry& entry : entries) directory.append_range(view_bytes(std::span(&entry.checksum, 1)));
  return directory;
}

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
  if (file.version < kSingleBlockVersion || file.version > kIndexedVersion) {
    throw_error(ErrorCode::kCorrupt, "{} has format version {}; expected {} to {}", name, file.version,
                kSingleBlockVersion, kIndexedVersion);
  }
  // A ranked part has one more word than its dataset.
  check_condition(file.word_count > 0 && file.word_count <= 2 * kMaxRecordWordCount &&
                      file.sequence_word_count <= (is_indexed() ? 1 : 0),
                  "the word count is invalid");
}

bool FrameParser::read_frame_prefix(uint64_t frame_offset, const ByteSource& source) {
  offset = frame_offset;
  source(view_object(frame));
  check_condition(frame.checksum == compute_frame_checksum(file, offset, frame), "frame header checksum mismatch");
  check_condition(frame.previous_sample_offset < offset, "the sample offset is invalid");
  block_count = 0;
  if (frame.kind == FrameKind::kEnd || frame.kind == FrameKind::kPages) return frame.kind != FrameKind::kEnd;

  const size_t capacity = get_block_capacity(file.word_count);
  if (!is_indexed()) set_full_blocks(*this);
  check_condition(frame.directory_size <= get_max_prefix_size(file.version), "the directory is too large");
  Bytes encoded_directory(frame.directory_size);
  const MutableByteSpan directory = is_indexed() ? MutableByteSpan(encoded_directory) : view_mutable_bytes(entries);
  source(directory);
  check_condition(frame.directory_checksum == hash_bytes(directory), "word directory checksum mismatch");
  size_t size = sizeof(frame) + directory.size();
  if (is_indexed()) decode_directory(std::move(encoded_directory), *this);
  for (const WordEntry& entry : entries) {
    check_condition(entry.offset == size && entry.size <= get_max_encoded_size(capacity), "a word's extent is invalid");
    size += entry.size;
  }
  check_condition(size <= kMaxSegmentFrameBytes, "the frame is too large");
  return true;
}

ByteSpan FrameParser::verify_page(uint64_t page_offset, ByteSpan page) const {
  uint64_t checksum = 0;
  check_condition(page.size() > sizeof(checksum), "a page is empty");
  const ByteSpan content = page.first(page.size() - sizeof(checksum));
  std::memcpy(&checksum, page.data() + content.size(), sizeof(checksum));
  check_condition(checksum == compute_checksum(file, page_offset, content), "page checksum mismatch");
  return content;
}

void FrameParser::check_condition(bool condition, std::string_view reason) const {
  if (!condition) throw_error(ErrorCode::kCorrupt, "{} is corrupt at offset {}: {}", name, offset, reason);
}

}  // namespace tercet::segment_format
