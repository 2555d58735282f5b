#include "sort/partition_buffer.h"

#include <cstring>
#include <numeric>

#include "base/prefetch.h"

namespace tercet {
namespace {

// Rows are packed, classified and scattered while they are in L1.
constexpr size_t kBatchBytes = 24 * kKiB;
constexpr size_t kMinBatchRowCount = 64;
constexpr size_t kMaxBatchRowCount = 768;
constexpr size_t kMinPageRowCount = 4;
constexpr size_t kMaxPageRowCount = 64;
constexpr size_t kPagesPerRange = 4;
// Several ranges are flushed together, so that the sink can prefetch the first rows of the next.
constexpr size_t kMaxFlushRowCount = 2 * kMaxBlockRowCount;
constexpr size_t kFlushesPerCapacity = 16;
// A prefix of the unflushed ranges has less than kMaxFlushRowCount rows, and one more range can follow it.
constexpr size_t kMaxIndexCount = kMaxFlushRowCount + kMaxBlockRowCount + kMaxBatchRowCount + kMaxPageRowCount;

size_t get_batch_row_count(size_t stride) {
  return std::clamp(kBatchBytes / sizeof(Word) / stride / kMinBatchRowCount * kMinBatchRowCount, kMinBatchRowCount,
                    kMaxBatchRowCount);
}

uint32_t choose_page_row_count(const PartitionBufferOptions& options) {
  const size_t rows_per_range = options.row_capacity / (options.end_range - options.first_range);
  return std::clamp(std::bit_floor(rows_per_range / kPagesPerRange), kMinPageRowCount, kMaxPageRowCount);
}

// `row_count` is a multiple of kMinPageRowCount, which the compiler writes as one vector.
void list_rows(uint32_t first_row, uint32_t row_count, uint32_t* indexes) {
  for (uint32_t row = first_row; row < first_row + row_count; row += kMinPageRowCount, indexes += kMinPageRowCount) {
    for (uint32_t lane = 0; lane < kMinPageRowCount; ++lane) indexes[lane] = row + lane;
  }
}

// kStride is 0 if it is not known at compile time.
template <size_t kStride>
void scatter_rows(const Word* input, size_t variable_stride, std::span<const uint32_t> targets, Word* rows) {
  const size_t stride = kStride > 0 ? kStride : variable_stride;
  for (const uint32_t target : targets) {
    std::memcpy(rows + target * stride, input, stride * sizeof(Word));
    input += stride;
  }
}

constexpr auto kScatterFunctions = []<size_t... kStrides>(std::index_sequence<kStrides...>) {
  return std::array{scatter_rows<kStrides>...};
}(std::make_index_sequence<kWindowWordCount + 1>());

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
      next_pages_(budget, (options.row_capacity - 1) / page_row_count_),
      batch_rows_(budget, get_batch_row_count(layout.get_stride()) * layout.get_stride()),
      indexes_(budget, kMaxIndexCount),
      free_page_count_(next_pages_.size()) {
  check_invariant(free_page_count_ > 0, "row_capacity={} is less than a page", options.row_capacity);
  std::iota(next_pages_.begin(), next_pages_.end(), 1);
}

size_t PartitionBuffer::get_fixed_bytes(size_t stride, size_t range_count) {
  return range_count * (sizeof(uint32_t) + sizeof(PageList)) + get_batch_row_count(stride) * stride * sizeof(Word) +
         kMaxIndexCount * sizeof(uint32_t);
}

double PartitionBuffer::estimate_sink_row_count(size_t row_capacity, size_t range_count) {
  // A range's last page is half empty on average.
  return (2 - 1.0 / kPagesPerRange) * static_cast<double>(row_capacity) / static_cast<double>(range_count);
}

void PartitionBuffer::add_block(BlockView& block) {
  const size_t stride = layout_.get_stride();
  std::array<uint32_t, kMaxBatchRowCount> ranges;
  std::array<uint32_t, kMaxBatchRowCount> targets;
  const size_t batch_row_count = get_batch_row_count(stride);
  for (size_t first_row = 0; first_row < block.get_row_count(); first_row += batch_row_count) {
    const size_t row_count = std::min(batch_row_count, block.get_row_count() - first_row);
    layout_.pack_rows(block, first_row, row_count, batch_rows_.data());
    tree_.classify_rows(batch_rows_.data(), row_count, ranges.data());
    for (size_t row = 0; row < row_count;) {
      free_pages();
      const size_t count = assign_rows({&ranges[row], row_count - row}, targets.data());
      kScatterFunctions[stride <= kWindowWordCount ? stride : 0](&batch_rows_[row * stride], stride,
                                                                 {targets.data(), count}, rows_.data());
      for (const size_t range : full_ranges_) flush_ranges(range, 1);
      full_ranges_.clear();
      row += count;
    }
  }
}

void PartitionBuffer::free_pages() {
  while (free_page_count_ == 0) {
    const size_t row_count = std::min(options_.row_capacity / kFlushesPerCapacity + 1, kMaxFlushRowCount);
    next_flushed_range_ = flush_ranges(next_flushed_range_, row_count) % next_rows_.size();
  }
}

size_t PartitionBuffer::assign_rows(std::span<const uint32_t> ranges, uint32_t* targets) {
  const size_t first_range = options_.first_range;
  const std::span<uint32_t> next_rows = next_rows_;
  const uint32_t page_mask = page_row_count_ - 1;
  const size_t stride = layout_.get_stride();
  const Word* last_words = rows_.data() + stride - 1;
  const auto dropped_row = static_cast<uint32_t>(options_.row_capacity - 1);
  for (size_t index = 0; index < ranges.size(); ++index) {
    const size_t range = ranges[index] - first_range;
    uint32_t row = dropped_row;
    if (range < next_rows.size()) {
      row = next_rows[range];
      if ((row & page_mask) == 0) [[unlikely]] {
        if (options_.dropped_ranges != nullptr && (*options_.dropped_ranges)[range]) {
          targets[index] = dropped_row;
          continue;
        }
        if (free_page_count_ == 0) return index;
        row = add_page(range);
      }
      next_rows[range] = row + 1;
    }
    prefetch_to_second_level(last_words + row * stride);
    targets[index] = row;
  }
  return ranges.size();
}

uint32_t PartitionBuffer::add_page(size_t range) {
  PageList& pages = page_lists_[range];
  // Ordered input fills one range after another, whose pages are then reused while they are in the cache.
  if (pages.page_count * page_row_count_ == kMaxBlockRowCount) full_ranges_.push_back(range);
  const uint32_t page = first_free_page_;
  first_free_page_ = next_pages_[page];
  --free_page_count_;
  const uint32_t last_page = (next_rows_[range] - 1) >> std::countr_zero(page_row_count_);
  (pages.page_count++ == 0 ? pages.first_page : next_pages_[last_page]) = page;
  return page * page_row_count_;
}

size_t PartitionBuffer::count_rows(size_t range) const {
  return page_lists_[range].page_count * page_row_count_ - (-next_rows_[range] & (page_row_count_ - 1));
}

size_t PartitionBuffer::flush_ranges(size_t first_range, size_t min_row_count) {
  size_t end_range = first_range;
  for (index_count_ = 0; end_range < next_rows_.size() && index_count_ < min_row_count; ++end_range) {
    uint32_t* page_indexes = indexes_.data() + index_count_;
    auto [page, page_count] = page_lists_[end_range];
    free_page_count_ += page_count;
    for (; page_count > 0; --page_count, page_indexes += page_row_count_) {
      list_rows(page * page_row_count_, page_row_count_, page_indexes);
      const uint32_t next_page = next_pages_[page];
      next_pages_[page] = first_free_page_;
      first_free_page_ = page;
      page = next_page;
    }
    index_count_ += count_rows(end_range);
  }
  uint32_t* indexes = indexes_.data();
  for (size_t range = first_range; range < end_range; ++range) {
    const size_t row_count = count_rows(range);
    next_rows_[range] = 0;
    page_lists_[range] = {};
    for (size_t rest = row_count, piece_count = divide_rounding_up(rest, options_.max_sink_row_count); rest > 0;
         --piece_count) {
      const size_t count = piece_count == 1 ? rest : rest / piece_count;
      sink_(options_.first_range + range, rows_.data(), {indexes, count});
      indexes += count;
      rest -= count;
    }
  }
  return end_range;
}

void PartitionBuffer::flush_rows() {
  for (size_t range = 0; range < next_rows_.size();) range = flush_ranges(range, kMaxFlushRowCount);
}

}  // namespace tercet
