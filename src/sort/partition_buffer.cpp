#include "sort/partition_buffer.h"

#include <cstring>
#include <numeric>

namespace tercet {
namespace {

// Rows are packed, classified and scattered while they are in L1.
constexpr size_t kBatchBytes = 24 * kKiB;
constexpr size_t kMinBatchRowCount = 64;
constexpr size_t kMaxBatchRowCount = 768;
constexpr size_t kPrefetchRowCount = 32;
constexpr size_t kMinPageRowCount = 4;
constexpr size_t kMaxPageRowCount = 64;
constexpr size_t kPagesPerRange = 4;
// Several ranges are flushed together, so that the sink can prefetch the first rows of the next.
constexpr size_t kMaxFlushRowCount = 2 * kMaxBlockRowCount;
constexpr size_t kFlushesPerCapacity = 16;
// A prefix of the unflushed ranges has less than kMaxFlushRowCount rows, and one more range can follow it.
constexpr size_t kMaxIndexCount = kMaxFlushRowCount + kMaxBlockRowCount;

size_t get_batch_row_count(size_t stride) {
  return std::clamp(kBatchBytes / sizeof(Word) / stride / kMinBatchRowCount * kMinBatchRowCount, kMinBatchRowCount,
                    kMaxBatchRowCount);
}

uint32_t choose_page_row_count(const PartitionBufferOptions& options) {
  const size_t rows_per_range = options.row_capacity / (options.end_range - options.first_range);
  return std::min(std::clamp(std::bit_floor(rows_per_range / kPagesPerRange), kMinPageRowCount, kMaxPageRowCount),
                  options.max_sink_row_count);
}

}  // namespace

PartitionBuffer::PartitionBuffer(MemoryBudget& budget, const RowLayout& layout, const SplitterTree& tree,
                                 const PartitionBufferOptions& options, Sink sink)
    : layout_(layout),
      tree_(tree),
      options_(options),
      sink_(std::move(sink)),
      next_rows_(budget, options.end_range - options.first_range),
      page_lists_(budget, next_rows_.size()),
      page_row_count_(choose_page_row_count(options)),
      rows_(budget, options.row_capacity * layout.get_stride()),
      next_pages_(budget, options.row_capacity / page_row_count_),
      batch_rows_(budget, get_batch_row_count(layout.get_stride()) * layout.get_stride()),
      batch_ranges_(budget, kMaxBatchRowCount + kPrefetchRowCount),
      indexes_(budget, kMaxIndexCount) {
  check_invariant(page_row_count_ >= kMinPageRowCount && !next_pages_.empty(),
                  "row_capacity={} or max_sink_row_count={} is too small", options.row_capacity,
                  options.max_sink_row_count);
  std::iota(next_pages_.begin(), next_pages_.end(), 1);
}

size_t PartitionBuffer::get_fixed_bytes(size_t stride, size_t range_count) {
  return range_count * (sizeof(uint32_t) + sizeof(PageList)) + get_batch_row_count(stride) * stride * sizeof(Word) +
         (kMaxBatchRowCount + kPrefetchRowCount) * sizeof(uint16_t) + kMaxIndexCount * sizeof(uint32_t);
}

double PartitionBuffer::estimate_sink_row_count(size_t row_capacity, size_t range_count) {
  // A range's last page is half empty on average.
  return (2 - 1.0 / kPagesPerRange) * static_cast<double>(row_capacity) / static_cast<double>(range_count);
}

// kStride is 0 if it is not known at compile time.
template <size_t kStride>
void PartitionBuffer::scatter_rows(size_t row_count) {
  const size_t stride = kStride > 0 ? kStride : layout_.get_stride();
  const size_t first_range = options_.first_range;
  const size_t range_count = next_rows_.size();
  const uint32_t page_mask = page_row_count_ - 1;
  const uint16_t* const ranges = batch_ranges_.data();
  const Word* const batch_rows = batch_rows_.data();
  uint32_t* const next_rows = next_rows_.data();
  Word* const rows = rows_.data();
  const auto prefetch_target = [&](size_t row) {
    const Word* target = rows + next_rows[std::min(ranges[row] - first_range, range_count - 1)] * stride;
    __builtin_prefetch(target + stride - 1, 1);
  };
  for (size_t row = 0; row < kPrefetchRowCount; ++row) prefetch_target(row);
  for (size_t row = 0; row < row_count; ++row) {
    prefetch_target(row + kPrefetchRowCount);
    const size_t range = ranges[row] - first_range;
    if (range >= range_count) continue;
    uint32_t index = next_rows[range];
    if ((index & page_mask) == 0) [[unlikely]] {
      index = add_page(range);
    }
    next_rows[range] = index + 1;
    std::memcpy(rows + index * stride, batch_rows + row * stride, stride * sizeof(Word));
  }
}

void PartitionBuffer::add_block(BlockView& block) {
  static constexpr auto kScatterFunctions = []<size_t... kStrides>(std::index_sequence<kStrides...>) {
    return std::array{&PartitionBuffer::scatter_rows<kStrides>...};
  }(std::make_index_sequence<kWindowWordCount + 1>());
  const size_t stride = layout_.get_stride();
  const size_t batch_row_count = get_batch_row_count(stride);
  for (size_t first_row = 0; first_row < block.get_row_count(); first_row += batch_row_count) {
    const size_t count = std::min(batch_row_count, block.get_row_count() - first_row);
    layout_.pack_rows(block, first_row, count, batch_rows_.data());
    tree_.classify_rows(batch_rows_.data(), count, batch_ranges_.data());
    (this->*kScatterFunctions[stride <= kWindowWordCount ? stride : 0])(count);
  }
}

uint32_t PartitionBuffer::add_page(size_t range) {
  // Ordered input fills one range after another, and its rows then never leave the cache.
  if (count_rows(range) == options_.max_sink_row_count) flush_ranges(range, 1);
  while (first_free_page_ == next_pages_.size()) {
    const size_t row_count = std::min(options_.row_capacity / kFlushesPerCapacity + 1, kMaxFlushRowCount);
    next_flushed_range_ = flush_ranges(next_flushed_range_, row_count) % next_rows_.size();
  }
  const uint32_t page = first_free_page_;
  first_free_page_ = next_pages_[page];
  PageList& pages = page_lists_[range];
  (pages.page_count++ == 0 ? pages.first_page : next_pages_[(next_rows_[range] - 1) / page_row_count_]) = page;
  return page * page_row_count_;
}

size_t PartitionBuffer::count_rows(size_t range) const {
  return page_lists_[range].page_count * page_row_count_ - (-next_rows_[range] & (page_row_count_ - 1));
}

size_t PartitionBuffer::flush_ranges(size_t first_range, size_t min_row_count) {
  size_t end_range = first_range;
  for (index_count_ = 0; end_range < next_rows_.size() && index_count_ < min_row_count; ++end_range) {
    const size_t end = index_count_ + count_rows(end_range);
    for (uint32_t page = page_lists_[end_range].first_page; index_count_ < end;) {
      const std::span indexes(indexes_.data() + index_count_, std::min<size_t>(page_row_count_, end - index_count_));
      std::iota(indexes.begin(), indexes.end(), page * page_row_count_);
      index_count_ += indexes.size();
      const uint32_t next_page = next_pages_[page];
      next_pages_[page] = first_free_page_;
      first_free_page_ = page;
      page = next_page;
    }
  }
  uint32_t* indexes = indexes_.data();
  for (size_t range = first_range; range < end_range; ++range) {
    const size_t row_count = count_rows(range);
    next_rows_[range] = 0;
    page_lists_[range] = {};
    if (row_count > 0) sink_(options_.first_range + range, rows_.data(), {indexes, row_count});
    indexes += row_count;
  }
  return end_range;
}

void PartitionBuffer::flush_rows() {
  for (size_t range = 0; range < next_rows_.size();) range = flush_ranges(range, kMaxFlushRowCount);
}

}  // namespace tercet
