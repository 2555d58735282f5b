// The segment file: an immutable, checksummed sequence of encoded blocks. docs/internals/formats.md has the layout.
#pragma once

#include <functional>
#include <memory>

#include "base/feature_version.h"
#include "base/file.h"
#include "record/record_extent.h"
#include "storage/segment_layout.h"
#include "storage/sort_key.h"

namespace tercet {

class BoundaryCache;

// A dataset segment also stores one row, at a pseudorandom position, of every kSampleInterval rows. Every row has
// the same probability, so a last, shorter interval may contribute none.
inline constexpr size_t kSampleInterval = 64;

// A frame stores each word of its blocks contiguously. With its alignment, it fits one device request of 4 MiB.
inline constexpr size_t kMaxSegmentFrameBytes = 4 * kMiB - 16 * kKiB;

struct SegmentInfo {
  SegmentId id = 0;
  uint64_t size = 0;  // Of the file, in bytes.
  uint64_t record_count = 0;
  uint64_t retraction_count = 0;
  SinceVersion<6> since_version_6;
  // An *ordered* segment is a sequence of *sorted runs*, in each of which the rows ascend. See sort_key.h.
  uint32_t sort_key_id = 0;  // 0 if the segment is unordered.
  uint32_t sorted_run_count = 0;
};

// Receives a sequence of records. Calls must not overlap, but may come from different threads.
class BlockWriter {
 public:
  virtual ~BlockWriter() = default;
  // `block` has at most get_block_capacity(word_count) rows, and may be empty.
  virtual void append_block(BlockView& block) = 0;
};

// Encodes records front to back, as a segment or as a page stream.
class SegmentEncoder : public BlockWriter {
 public:
  using Sink = std::function<void(ByteSpan)>;
  virtual SegmentInfo finish_segment() = 0;
};

class SegmentWriter final : public SegmentEncoder {
 public:
  // `sink` receives the file's bytes in order, in large pieces. Frames have up to `frame_bytes`, but at least one
  // block. Scans need large frames, and a segment that is only read whole does not.
  // With a `layout`, as in a dataset, the segment is indexed and encoded more compactly.
  SegmentWriter(MemoryBudget& budget, SegmentId id, size_t word_count, bool has_sample, Sink sink,
                size_t frame_bytes = 0, const std::optional<SegmentLayout>& layout = {});
  ~SegmentWriter() override;
  static size_t get_memory_bytes(size_t word_count, bool has_sample, size_t frame_bytes = 0,
                                 const std::optional<SegmentLayout>& layout = {});

  // Stores `block`, of at most get_block_capacity(word_count) rows, as one block. Ignores an empty one.
  void append_block(BlockView& block) override;
  // With a sort key, the rows between two calls must ascend.
  void finish_sorted_run();
  SegmentInfo finish_segment() override;
  // Returns the bounds of the layout's time word, or {0, 0} without one.
  WordBounds get_time_bounds() const;
  // After finish_segment, starts another segment with the same buffers and sink.
  void start_segment(SegmentId id);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

enum class BlockKind : uint8_t { kRecords, kSample };

struct ScanSegment {
  SegmentInfo info;  // What the file must contain.
  Path path;
  std::vector<RowRun> runs;  // Set only if the scan calls get_ingest_sequences.
};

// A failure to read `segment`. A damaged, truncated or different file has the code kCorrupt.
struct SegmentError : Error {
  SegmentError(const Error& cause, ScanSegment segment);
  ScanSegment segment;
};

// Other threads may read these while a scan runs.
struct ScanCounters {
  std::atomic<uint64_t> scanned_record_count = 0;    // Includes the records of skipped blocks.
  std::atomic<uint64_t> storage_read_bytes = 0;      // Read from the device, not from the page cache.
  std::atomic<uint64_t> disk_wait_microseconds = 0;  // Summed over the threads.
};

// What is known of a block, or of a whole frame, before it is read. Its get_words throws.
class BlockSummary : public BlockView {
 public:
  virtual const SegmentInfo& get_segment() const = 0;
  // Returns false only if no row is in `range`, which refers to the segment's own order.
  virtual bool may_intersect_range(const SortKeyRange& range) const = 0;
};

// The uses of a word. A deferred word is read only when it is accessed, with a request of its own.
inline constexpr uint8_t kUnusedWord = 0;
inline constexpr uint8_t kNeededWord = 1;
inline constexpr uint8_t kDeferredWord = 2;

inline constexpr size_t kMaxProbeCount = 64;

// What the readers of one scan share. They call its functions from any thread.
struct ReadPlan {
  BlockKind block_kind = BlockKind::kRecords;
  std::function<std::optional<ScanSegment>()> claim_segment;
  // Sets the use of each word of a block. A block or frame without a needed word is skipped. By default, every word is
  // needed.
  std::function<void(BlockSummary& summary, std::span<uint8_t> uses)> select_words;
  ScanCounters& counters;
  // Pays for reading ahead, 8 MiB per reader. A reader without that memory waits for each frame.
  MemoryBudget* read_ahead_budget = nullptr;
  // After the scan has needed this many bytes, reads from the device bypass the page cache.
  std::atomic<int64_t> cacheable_bytes = INT64_MAX;
  // The words of the schema's appended columns. A segment may lack the last of them, and its rows then have these.
  std::vector<Word> default_words;
  // The values for which may_contain_value consults the value filters; at most kMaxProbeCount.
  std::vector<std::pair<uint32_t, Word>> probes;
  bool has_key_range = false;
  // The rows at the end of that range, if it has one. `boundary_cache`, if any, keeps their blocks for the next scan.
  std::optional<SortKeyRange> boundary;
  BoundaryCache* boundary_cache = nullptr;
};

// One thread's reader of local segment files. Its methods and its blocks' get_words throw SegmentError.
class SegmentReader {
 public:
  SegmentReader(MemoryBudget& budget, size_t word_count, ReadPlan& plan);
  ~SegmentReader();
  static size_t get_memory_bytes(size_t word_count, size_t default_word_count = 0);

  // Returns the next block, valid until the next call, or nullptr after the last segment.
  BlockView* read_next_block();
  // Removes all but the ascending `rows` from the current block. They must stay valid as long as the block.
  void keep_rows(std::span<const uint16_t> rows);
  const SegmentInfo& get_segment() const;
  SegmentId get_segment_id() const { return get_segment().id; }
  // Returns the index of the current block's first row among the segment's rows of its kind.
  uint64_t get_first_row() const;
  // Returns the ingest of each row of the current block, before keep_rows. A sampled row's is approximate.
  const uint64_t* get_ingest_sequences();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Passes each record block of a local segment to `consume`, in order, in SegmentReader::get_memory_bytes.
// `sequences` has each row's ingest, or is null if `segment` has no `runs`.
void read_segment_file(MemoryBudget& budget, size_t word_count, const ScanSegment& segment,
                       const std::function<void(BlockView&, const Word* sequences)>& consume,
                       std::span<const Word> default_words = {});

// Fills its argument with the next bytes of a stream, or throws.
using ByteSource = std::function<void(MutableByteSpan)>;

// Decodes a whole segment from `source` and passes each record block to `consume`. Buffers one frame, so
// `budget` needs kMaxSegmentFrameBytes for a dataset's segment. Throws kCorrupt.
SegmentInfo read_segment_stream(MemoryBudget& budget, size_t word_count, const ByteSource& source,
                                const std::function<void(BlockView&)>& consume);

// Checks every checksum of a file without decoding it, in under 256 KiB of memory. Throws kCorrupt.
SegmentInfo verify_segment_file(const Path& path);

}  // namespace tercet
