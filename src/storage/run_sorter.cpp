#include "storage/run_sorter.h"

#include <numeric>
#include <ranges>

namespace tercet {
namespace {

SorterOptions reorder_bounds(SorterOptions options, std::span<const uint32_t> order_words) {
  std::vector<WordBounds> bounds{options.bounds.back()};
  for (const uint32_t word : order_words) bounds.push_back(options.bounds[word]);
  options.bounds = std::move(bounds);
  return options;
}

}  // namespace

RunWriter::RunWriter(MemoryBudget& budget, size_t word_count, const SegmentLayout& layout, SegmentWriter& writer)
    : writer_(writer),
      order_words_(layout.sort_key_words.empty() ? std::vector<uint32_t>()
                                                 : list_order_words(layout.sort_key_words, word_count)),
      last_row_(word_count),
      builder_(budget, word_count + (layout.has_sequence_word ? 1 : 0), get_block_capacity(word_count),
               [&writer](BlockView& block) { writer.append_block(block); }) {}

void RunWriter::append_rows(BlockView& block, size_t begin, size_t end) {
  static constexpr auto kRows = [] {
    std::array<uint16_t, kMaxBlockRowCount + kArrayPaddingBytes> rows{};
    std::ranges::iota(rows, 0);
    return rows;
  }();
  builder_.append_rows(block, std::span(kRows).subspan(begin, end - begin));
}

void RunWriter::append_runs(BlockView& block) {
  std::vector<const Word*> columns;
  columns.reserve(order_words_.size());
  for (const uint32_t word : order_words_) columns.push_back(block.get_words(word));
  const auto is_descent = [&](size_t row) {
    for (const auto [word, column] : std::views::zip(order_words_, columns)) {
      const Word previous = row == 0 ? last_row_[word] : column[row - 1];
      if (column[row] != previous) return column[row] < previous;
    }
    return false;
  };
  size_t begin = 0;
  for (const size_t row : std::views::iota(size_t{0}, block.get_row_count()) | std::views::filter(is_descent)) {
    append_rows(block, std::exchange(begin, row), row);
    finish_run();
  }
  append_rows(block, begin, block.get_row_count());
  if (block.get_row_count() > 0) copy_record(block, block.get_row_count() - 1, last_row_);
}

void RunWriter::finish_run() {
  builder_.flush_rows();
  writer_.finish_sorted_run();
}

RunSorter::RunSorter(MemoryBudget& budget, const SegmentLayout& layout, SorterOptions options)
    : order_words_(list_order_words(layout.sort_key_words, options.bounds.size() - 1)),
      sorter_(budget, reorder_bounds(std::move(options), order_words_)) {}

void RunSorter::add_rows(TimeBucket bucket, BlockView& block, size_t begin, size_t end) {
  std::fill_n(buckets_.begin(), end - begin, bucket);
  BlockProjection rows(order_words_.size() + 1);
  rows.set_words(0, buckets_.data());
  for (const auto [index, word] : std::views::enumerate(order_words_))
    rows.set_words(index + 1, block.get_words(word) + begin);
  rows.set_row_count(end - begin);
  sorter_.add_block(rows);
}

void RunSorter::write_runs(RunWriter& writer) {
  BlockProjection rows(order_words_.size());
  TimeBucket bucket = 0;
  while (BlockView* const block = sorter_.read_next_block()) {
    for (const auto [index, word] : std::views::enumerate(order_words_))
      rows.set_words(word, block->get_words(index + 1));
    rows.set_row_count(block->get_row_count());
    const std::span buckets(block->get_words(0), block->get_row_count());
    for (size_t begin = 0, end = 0; begin < buckets.size(); begin = end) {
      if (std::exchange(bucket, buckets[begin]) != buckets[begin]) writer.finish_run();
      end = std::ranges::upper_bound(buckets, bucket) - buckets.begin();
      writer.append_rows(rows, begin, end);
    }
  }
  writer.finish_run();
}

}  // namespace tercet
