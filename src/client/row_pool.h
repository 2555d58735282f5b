// Holds an ingest's rows, encoded and grouped by time bucket, until they fill an ordered segment. All threads share it,
// so that the runs are long however the input is divided among them.
#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "storage/run_sorter.h"

namespace tercet {

// Rows of one time bucket, not yet sorted.
struct BucketRows {
  // The rows [begin, end) of a slice.
  struct Piece {
    std::shared_ptr<const Bytes> slice;
    size_t begin = 0;
    size_t end = 0;
    size_t size = 0;  // The share of the slice's bytes.
  };

  std::deque<Piece> pieces;
  std::vector<WordBounds> bounds;
  size_t row_count = 0;
};

using SegmentRows = std::vector<BucketRows>;

// Writes one sorted run for each bucket.
void write_sorted_runs(SegmentRows rows, const SegmentLayout& layout, SegmentWriter& writer);

// Thread-safe.
class RowPool {
 public:
  RowPool(size_t word_count, size_t max_bytes, size_t max_segment_bytes)
      : word_count_(word_count), max_bytes_(max_bytes), max_segment_bytes_(max_segment_bytes) {}

  void add_rows(TimeBucket bucket, BlockView& block);
  // Removes a segment of up to `segment_row_count` rows: from a bucket that has as many, or else, if the pool exceeds
  // its bytes or `max_segment_count` segments, from the buckets that have been idle longest. Otherwise returns none.
  SegmentRows take_full_segment(size_t segment_row_count, size_t max_segment_count);
  bool has_full_segment(size_t segment_row_count, size_t max_segment_count) const;
  // Removes the earliest rows. Returns none if the pool is empty.
  SegmentRows take_first_segment(size_t segment_row_count);
  bool is_empty() const;

 private:
  struct Bucket : BucketRows {
    uint64_t last_addition = 0;
  };
  using Buckets = std::map<TimeBucket, Bucket>;

  size_t limit_row_count(size_t segment_row_count) const;
  bool is_full(size_t row_count, size_t max_segment_count) const {
    return size_ >= max_bytes_ || row_count_ >= max_segment_count * row_count;
  }
  // Takes from `choose_bucket()` until the segment is full or the pool is empty.
  SegmentRows take_rows(size_t row_count, const std::function<Buckets::iterator()>& choose_bucket);

  const size_t word_count_;
  const size_t max_bytes_;
  const size_t max_segment_bytes_;
  mutable std::mutex mutex_;
  Buckets buckets_;
  size_t row_count_ = 0;
  size_t size_ = 0;
  uint64_t addition_count_ = 0;
};

}  // namespace tercet
