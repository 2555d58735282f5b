// The structures of a segment file, shared by its writer and readers. docs/formats.md describes them.
//
// A segment is a sequence of frames. A frame stores consecutive blocks word by word, after a directory with the bounds,
// checksum and extent of each word of each block. Format 1 differs only in that every frame has one block.
#pragma once

#include "base/hash.h"
#include "record/codec.h"
#include "storage/segment.h"

namespace tercet::segment_format {

inline constexpr uint64_t kMagic = 0x4753544543524554;  // "TERCETSG"
inline constexpr uint32_t kSingleBlockVersion = 1;
inline constexpr uint32_t kVersion = 2;
inline constexpr size_t kMaxFrameEntryCount = 2048;

struct FileHeader {
  uint64_t magic = kMagic;
  uint32_t version = kVersion;
  uint32_t word_count = 0;
  SegmentId id = 0;
};

enum class FrameKind : uint32_t { kRecords = 1, kSample, kEnd };

// Starts every frame. Except in the end frame, the directory and then the encoded words follow, both ordered by word
// and then by block.
struct FrameHeader {
  uint64_t checksum = 0;  // Of the rest of this header.
  FrameKind kind = FrameKind::kEnd;
  uint32_t row_count = 0;  // Every block but the last is full.
  uint64_t entries_checksum = 0;
  uint64_t previous_sample_offset = 0;  // Of the last sample frame before this frame, or 0.
  uint64_t record_count = 0;            // In the frames before this one.
  uint64_t retraction_count = 0;
};

struct WordEntry {
  WordBounds bounds;
  uint64_t checksum = 0;
  uint32_t offset = 0;  // From the start of the frame.
  uint32_t size = 0;
};

inline constexpr size_t kMaxDirectoryBytes = kMaxFrameEntryCount * sizeof(WordEntry);

constexpr size_t get_prefix_size(size_t entry_count) { return sizeof(FrameHeader) + entry_count * sizeof(WordEntry); }

constexpr size_t get_max_block_size(size_t word_count) {
  return word_count * get_max_encoded_size(get_block_capacity(word_count));
}

// The seed binds a frame to its file and position, and so also protects the file header.
inline uint64_t compute_frame_checksum(const FileHeader& file, uint64_t offset, const FrameHeader& frame) {
  const uint64_t seed = hash_bytes(view_bytes(std::span(&file, 1)), offset);
  return hash_bytes(view_bytes(std::span(&frame, 1)).subspan(sizeof(frame.checksum)), seed);
}

// These two throw kCorrupt.
void verify_word(const WordEntry& entry, const uint8_t* encoded);
void verify_and_decode_word(const WordEntry& entry, const uint8_t* encoded, size_t row_count, Word* output);

// The validated headers of a segment and of its current frame. Every method throws kCorrupt.
struct FrameParser {
  std::string name;  // For error messages.
  FileHeader file;
  FrameHeader frame;
  uint64_t offset = 0;  // Of the frame.
  size_t block_count = 0;
  std::vector<WordEntry> entries;

  void read_file_header(const ByteSource& source);
  // Reads the header and the directory. Returns false at the end frame.
  bool read_frame_prefix(uint64_t frame_offset, const ByteSource& source);
  void check_word_count(size_t word_count) const;
  void check_condition(bool condition, std::string_view reason) const;

  const WordEntry& get_entry(size_t word, size_t block) const { return entries[word * block_count + block]; }
  size_t get_block_row_count(size_t block) const {
    const size_t capacity = get_block_capacity(file.word_count);
    return std::min(capacity, frame.row_count - block * capacity);
  }
  size_t get_frame_size() const { return entries.back().offset + entries.back().size; }
};

}  // namespace tercet::segment_format
