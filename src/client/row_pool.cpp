#include "client/row_pool.h"

#include <ranges>

#include "record/codec.h"
#include "sort/slice.h"
#include "storage/block_packer.h"

namespace tercet {
namespace {

// Of a segment's words while they are sorted; two million flows fit.
constexpr size_t kMaxDecodedSegmentBytes = 256 * kMiB;
constexpr size_t kPieceOverheadBytes = 128;

// The buckets are numbered from 0.
SorterOptions choose_sorter_options(const SegmentRows& rows) {
  SorterOptions options{.bounds = rows.front().bounds};
  size_t row_count = 0;
  for (const BucketRows& bucket : rows) {
    std::ranges::transform(options.bounds, bucket.bounds, options.bounds.begin(), merge_bounds);
    row_count += bucket.row_count;
  }
  options.bounds.push_back({0, rows.size() - 1});
  options.memory_bytes = ExternalSorter::get_memory_bytes(options.bounds, row_count);
  return options;
}

}  // namespace

void write_sorted_runs(SegmentRows rows, const SegmentLayout& layout, SegmentWriter& writer) {
  const size_t word_count = rows.front().bounds.size();
  RunSorter sorter(get_unlimited_budget(), layout, choose_sorter_options(rows));
  Block block(get_unlimited_budget(), word_count);
  for (const auto [index, bucket] : std::views::enumerate(rows)) {
    for (BucketRows::Piece& piece : bucket.pieces) {
      decode_slice(*std::exchange(piece.slice, nullptr), block);
      sorter.add_rows(index, block, piece.begin, piece.end);
    }
  }
  RunWriter run_writer(get_unlimited_budget(), word_count, layout, writer);
  sorter.write_runs(run_writer);
}

void RowPool::add_rows(TimeBucket bucket, BlockView& block) {
  const size_t row_count = block.get_row_count();
  thread_local Bytes buffer;
  buffer.resize(std::max(buffer.size(), get_max_slice_size(word_count_, row_count) + kArrayPaddingBytes));
  const size_t size = encode_slice(block, word_count_, 0, buffer.data()) + kArrayPaddingBytes;
  BucketRows::Piece piece{std::make_shared<Bytes>(buffer.data(), buffer.data() + size), 0, row_count,
                          size + kPieceOverheadBytes};
  std::vector<WordBounds> bounds(word_count_);
  for (size_t word = 0; word < word_count_; ++word) bounds[word] = compute_bounds({block.get_words(word), row_count});

  const std::scoped_lock lock(mutex_);
  Bucket& target = buckets_[bucket];
  std::ranges::transform(target.bounds, bounds, bounds.begin(), merge_bounds);
  target.bounds = std::move(bounds);
  target.row_count += row_count;
  target.last_addition = ++addition_count_;
  row_count_ += row_count;
  size_ += piece.size;
  target.pieces.push_back(std::move(piece));
}

size_t RowPool::limit_row_count(size_t segment_row_count) const {
  return std::min({segment_row_count, kMaxDecodedSegmentBytes / sizeof(Word) / word_count_,
                   1 + max_segment_bytes_ * row_count_ / (size_ + 1)});
}

SegmentRows RowPool::take_rows(size_t row_count, const std::function<Buckets::iterator()>& choose_bucket) {
  SegmentRows segment;
  while (row_count > 0 && !buckets_.empty()) {
    const auto entry = choose_bucket();
    Bucket& source = entry->second;
    BucketRows& target =
        segment.emplace_back(BucketRows{.bounds = source.bounds, .row_count = std::min(row_count, source.row_count)});
    for (size_t missing_count = target.row_count; missing_count > 0;) {
      BucketRows::Piece& piece = source.pieces.front();
      const size_t count = std::min(missing_count, piece.end - piece.begin);
      const size_t size = piece.size * count / (piece.end - piece.begin);
      target.pieces.push_back({piece.slice, piece.begin, piece.begin + count, size});
      piece.begin += count;
      piece.size -= size;
      size_ -= size;
      missing_count -= count;
      if (piece.begin == piece.end) source.pieces.pop_front();
    }
    for (size_t* count : {&row_count, &row_count_, &source.row_count}) *count -= target.row_count;
    if (source.row_count == 0) buckets_.erase(entry);
  }
  return segment;
}

SegmentRows RowPool::take_full_segment(size_t segment_row_count, size_t max_segment_count) {
  const std::scoped_lock lock(mutex_);
  const size_t row_count = limit_row_count(segment_row_count);
  const auto full =
      std::ranges::find_if(buckets_, [&](const auto& entry) { return entry.second.row_count >= row_count; });
  if (full != buckets_.end()) return take_rows(row_count, [&] { return full; });
  if (!is_full(row_count, max_segment_count)) return {};
  return take_rows(row_count, [&] {
    return std::ranges::min_element(buckets_, {}, [](const auto& entry) { return entry.second.last_addition; });
  });
}

bool RowPool::has_full_segment(size_t segment_row_count, size_t max_segment_count) const {
  const std::scoped_lock lock(mutex_);
  const size_t row_count = limit_row_count(segment_row_count);
  return is_full(row_count, max_segment_count) ||
         std::ranges::any_of(buckets_, [&](const auto& entry) { return entry.second.row_count >= row_count; });
}

SegmentRows RowPool::take_first_segment(size_t segment_row_count) {
  const std::scoped_lock lock(mutex_);
  return take_rows(limit_row_count(segment_row_count), [&] { return buckets_.begin(); });
}

bool RowPool::is_empty() const {
  const std::scoped_lock lock(mutex_);
  return buckets_.empty();
}

}  // namespace tercet
