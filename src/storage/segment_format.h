// The structures of a segment file, shared by its writer and readers. docs/internals/formats.md describes them.
//
// A segment is a sequence of frames. A frame stores consecutive blocks word by word, after a directory with the bounds,
// checksum and extent of each word of each block. In format 1, every frame has one block. Format 3 encodes the
// directory, and adds frames of pages: value filters and an index.
#pragma once

#include "base/hash.h"
#include "record/codec.h"
#include "storage/segment.h"

namespace tercet::segment_format {

inline constexpr uint64_t kMagic = 0x4753544543524554;  // "TERCETSG"
inline constexpr uint32_t kSingleBlockVersion = 1;
inline constexpr uint32_t kUnindexedVersion = 2;
inline constexpr uint32_t kIndexedVersion = 3;
inline constexpr FeatureVersion kIndexedFeatureVersion = 6;
inline constexpr size_t kMaxFrameEntryCount = 2048;

struct FileHeader {
  uint64_t magic = kMagic;
  uint32_t version = kUnindexedVersion;
  uint16_t word_count = 0;
  uint16_t sequence_word_count = 0;  // See SegmentLayout::has_sequence_word.
  SegmentId id = 0;

  size_t get_stored_word_count() const { return word_count + sequence_word_count; }
};

enum class FrameKind : uint8_t { kRecords = 1, kSample, kEnd, kPages };

// Starts every frame. In a frame of blocks, the directory and then the encoded words follow, both ordered by word and
// then by block.
struct FrameHeader {
  uint64_t checksum = 0;  // Of the rest of this header.
  FrameKind kind : 8 = FrameKind::kEnd;
  uint32_t directory_size : 24 = 0;  // Only in format 3.
  // The rows of a frame of blocks, or the bytes after the header of a frame of pages.
  // The end frame repeats those of the index, which precedes it.
  uint32_t size = 0;
  uint64_t directory_checksum = 0;
  uint64_t previous_sample_offset = 0;  // Of the last sample frame before this frame, or 0.
  uint64_t record_count = 0;            // In the frames before this one.
  uint64_t retraction_count = 0;
};
static_assert(sizeof(FrameHeader) == 48);

struct WordEntry {
  WordBounds bounds;
  uint64_t checksum = 0;
  uint32_t offset = 0;  // From the start of the frame.
  uint32_t size = 0;
};

// A page ends with a checksum of its content. Only the last page of a frame can be shorter.
inline constexpr size_t kPageBytes = kKiB;
inline constexpr size_t kPageContentBytes = kPageBytes - sizeof(uint64_t);

// Bounds the size of a frame's header and directory.
constexpr size_t get_max_prefix_size(uint32_t version) {
  return sizeof(FrameHeader) + kMaxFrameEntryCount * sizeof(WordEntry) * (version < kIndexedVersion ? 1 : 2);
}

constexpr size_t get_max_block_size(size_t word_count, size_t sequence_word_count = 0) {
  return (word_count + sequence_word_count) * get_max_encoded_size(get_block_capacity(word_count));
}

// The seed binds a frame to its file and position, and so also protects the file header.
inline uint64_t compute_checksum(const FileHeader& file, uint64_t offset, ByteSpan bytes) {
  return hash_bytes(bytes, hash_bytes(view_bytes(std::span(&file, 1)), offset));
}

inline uint64_t compute_frame_checksum(const FileHeader& file, uint64_t offset, const FrameHeader& frame) {
  return compute_checksum(file, offset, view_bytes(std::span(&frame, 1)).subspan(sizeof(frame.checksum)));
}

// verify_word and verify_and_decode_word throw kCorrupt.
void verify_word(const WordEntry& entry, const uint8_t* encoded);
void verify_and_decode_word(const WordEntry& entry, const uint8_t* encoded, size_t row_count, Word* output);

// For the encoded arrays of a directory or an index. `input` is a result of pad_bytes.
void append_encoded_words(std::span<const Word> words, Bytes& output);
std::vector<Word> take_encoded_words(ByteSpan& input, size_t count);
// Appends the padding that the codec needs, and returns the original bytes.
ByteSpan pad_bytes(Bytes& bytes);

// Returns the directory of format 3. `first_values` has the first row's value for each of `entries`.
Bytes encode_directory(std::span<const WordEntry> entries, std::span<const Word> first_values,
                       std::span<const Word> row_counts);

// The validated headers of a segment and of its current frame. Every method throws kCorrupt.
struct FrameParser {
  std::string name;  // For error messages.
  FileHeader file;
  FrameHeader frame;
  uint64_t offset = 0;             // Of the frame.
  size_t block_count = 0;          // 0 in a frame of pages.
  std::vector<size_t> first_rows;  // Of each block and of the end, within the frame.
  std::vector<WordEntry> entries;
  std::vector<Word> first_values;  // For each of `entries`; only in format 3.

  void read_file_header(const ByteSource& source);
  // Reads the header and any directory. Returns false at the end frame.
  bool read_frame_prefix(uint64_t frame_offset, const ByteSource& source);
  // Returns the content of the page that starts at `page_offset` of the file.
  ByteSpan verify_page(uint64_t page_offset, ByteSpan page) const;
  void check_condition(bool condition, std::string_view reason) const;

  bool is_indexed() const { return file.version >= kIndexedVersion; }
  const WordEntry& get_entry(size_t word, size_t block) const { return entries[word * block_count + block]; }
  size_t get_block_row_count(size_t block) const { return first_rows[block + 1] - first_rows[block]; }
  size_t get_frame_size() const {
    return block_count == 0 ? sizeof(frame) + frame.size : entries.back().offset + entries.back().size;
  }
};

}  // namespace tercet::segment_format
