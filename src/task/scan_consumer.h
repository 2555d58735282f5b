// A scan stage is declared, not coded: it is a ScanConsumer, to which the scan driver passes blocks. The driver reads,
// decodes and filters each block once for all the stages that share a scan.
#pragma once

#include "record/filter.h"
#include "storage/sort_key.h"
#include "task/task.h"

namespace tercet {

// Whether a consumer reads the segments that are ordered by its declaration's `sort_key_words`, or all the others.
enum class SegmentSelection : uint8_t { kAll, kOrdered, kUnordered };

struct ScanDeclaration {
  BlockKind block_kind = BlockKind::kRecords;
  // The words that add_block passes to get_words, in any order and with any repetition. The sign word and the words of
  // `filters` are implied. No other word is read from the disk.
  std::vector<uint32_t> words;
  // At least one; an empty expression selects every row. A block in which none selects a row may be skipped.
  std::vector<std::string> filters;
  SegmentSelection segments = SegmentSelection::kAll;  // The others are skipped, but count in the task's coverage.
  std::vector<uint32_t> sort_key_words;
  SortKeyRange range;  // Needs kOrdered and BlockKind::kRecords. Only the blocks that may have rows in it are read.
  // For a BoundaryCache from each range to the next. The stage's memory includes it, but the task does not allocate it.
  uint64_t boundary_cache_bytes = 0;
  bool needs_ingest_sequences = false;  // Only a scan with a slice has them.
  // Whether only the values of the rows that its one filter selects matter. The driver may then remove the other rows
  // from a block, and does not open a ScanThread that would get no block, unless none gets one.
  bool is_selective = false;
};

// A consumer needs no further rows whose `word` is outside `bounds`.
struct WordLimit {
  uint32_t word = 0;
  WordBounds bounds;
};

struct ScannedBlock {
  BlockView* block = nullptr;
  SegmentId segment_id = 0;
  uint64_t first_row = 0;  // The index of the block's first row among the segment's rows of its kind.
  // The rows of `block` that are in the declared range; at least one. The filters also cover the other rows.
  size_t begin_row = 0;
  size_t end_row = 0;
  const uint64_t* ingest_sequences = nullptr;  // By row of `block`, if they are declared.
};

// The results of one consumer's filters for the current block, by their index in its declaration. See FilterSet.
class ScanFilters {
 public:
  explicit ScanFilters(FilterSet& filters, size_t first_index = 0) : filters_(filters), first_index_(first_index) {}

  std::span<const uint64_t> get_bitmap(size_t index) { return filters_.get_bitmap(first_index_ + index); }
  size_t count_rows(size_t index) { return filters_.count_rows(first_index_ + index); }
  std::span<const uint16_t> select_rows(size_t index) { return filters_.select_rows(first_index_ + index); }

 private:
  FilterSet& filters_;
  size_t first_index_;
};

// One thread's share of a consumer. Calls never overlap, but may come from different threads.
class ScanThread {
 public:
  virtual ~ScanThread() = default;
  // The block holds only rows that the batch's filter selects, and at least one. It is valid during the call.
  virtual void add_block(const ScannedBlock& scanned, ScanFilters& filters) = 0;
  // Writes the remaining output. Called once, after the last block of this instance, even if it had none.
  virtual void finish_scan() = 0;
};

// An exception from any method of a consumer or its threads ends only that consumer.
class ScanConsumer {
 public:
  virtual ~ScanConsumer() = default;
  virtual ScanDeclaration declare_scan() const = 0;
  // Called concurrently, once for each `thread_index` below the task's thread count.
  virtual std::unique_ptr<ScanThread> open_thread(size_t thread_index) = 0;
  // Called concurrently at any time. The bounds can only narrow. The driver may still pass rows outside them.
  virtual std::optional<WordLimit> get_word_limit() const { return std::nullopt; }
  // Called after every ScanThread has finished and been destroyed.
  virtual void finish_scan() {}
};

// Returns what the driver charges to a scan stage's memory for each of its threads.
size_t get_scan_driver_thread_bytes(const Schema& schema, std::span<const std::string> filters);

}  // namespace tercet
