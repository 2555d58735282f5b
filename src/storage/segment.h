// The segment file: an immutable, checksummed sequence of encoded blocks. docs/formats.md has the layout.
#pragma once

#include <functional>
#include <memory>

#include "base/file.h"
#include "record/block.h"

namespace tercet {

// A dataset segment also stores one row, at a pseudorandom position, of every kSampleInterval rows. Every row has
// the same probability, so a last, shorter interval may contribute none.
inline constexpr size_t kSampleInterval = 64;

struct SegmentInfo {
  SegmentId id = 0;
  uint64_t size = 0;  // Of the file, in bytes.
  uint64_t record_count = 0;
  uint64_t retraction_count = 0;
};

// Receives a sequence of records. Calls must not overlap, but may come from different threads.
class BlockWriter {
 public:
  virtual ~BlockWriter() = default;
  // `block` has at most get_block_capacity(word_count) rows, and may be empty.
  virtual void append_block(BlockView& block) = 0;
};

// Encodes a segment front to back.
class SegmentWriter final : public BlockWriter {
 public:
  using Sink = std::function<void(ByteSpan)>;
  // `sink` receives the file's bytes in order, in large pieces.
  SegmentWriter(MemoryBudget& budget, SegmentId id, size_t word_count, bool has_sample, Sink sink);
  ~SegmentWriter() override;
  static size_t get_memory_bytes(size_t word_count, bool has_sample);

  // Stores `block`, of at most get_block_capacity(word_count) rows, as one block. Ignores an empty one.
  void append_block(BlockView& block) override;
  SegmentInfo finish_segment();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

enum class BlockKind : uint8_t { kRecords, kSample };

// Reads local segment files, one after another, with one set of buffers. A damaged, truncated or different file
// throws kCorrupt, from these methods or from the block's get_words.
class SegmentReader {
 public:
  SegmentReader(MemoryBudget& budget, size_t word_count);
  ~SegmentReader();
  static size_t get_memory_bytes(size_t word_count);

  void open_segment(const Path& path, const SegmentInfo& expected, BlockKind kind);
  // Returns the next block of the chosen kind, valid until the next call, or nullptr after the last.
  BlockView* read_next_block();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Fills its argument with the next bytes of a stream, or throws.
using ByteSource = std::function<void(MutableByteSpan)>;

// Decodes a whole segment from `source` and passes each record block to `consume`. Throws kCorrupt.
SegmentInfo read_segment_stream(MemoryBudget& budget, size_t word_count, const ByteSource& source,
                                const std::function<void(BlockView&)>& consume);

// Checks every checksum of a file without decoding it, in under 256 KiB of memory. Throws kCorrupt.
SegmentInfo verify_segment_file(const Path& path);

}  // namespace tercet
