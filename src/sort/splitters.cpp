#include "sort/splitters.h"

#include <zstd.h>

#include <ranges>

#include "base/error.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "sort/splitters.cpp"
#include <hwy/foreach_target.h>

#include "sort/row_window-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tercet::HWY_NAMESPACE {
namespace {

// Independent searches hide each other's latency. Their states fit the general registers.
constexpr size_t kInterleavedRowCount = 10;

// Writes, for each row at `indexes`, the number of nodes whose window is not above the row's, up to `max_rank`. Windows
// are reversed, so that the first differing word has the highest bit of two masks, which then compare as integers.
void search_tree(const Word* nodes, size_t leaf_count, size_t max_rank, const Word* rows, size_t stride,
                 std::span<const uint16_t> indexes, uint16_t* ranks) {
  const size_t row_count = indexes.size();
  for (size_t first_row = 0; first_row < row_count; first_row += kInterleavedRowCount) {
    const size_t count = std::min(kInterleavedRowCount, row_count - first_row);
    HWY_ALIGN Word windows[kInterleavedRowCount][kWindowWordCount];
    size_t positions[kInterleavedRowCount];
#pragma GCC unroll 16
    for (size_t index = 0; index < kInterleavedRowCount; ++index) {
      const Word* row = rows + indexes[first_row + std::min(index, count - 1)] * stride;
#pragma GCC unroll 8
      for (size_t word = 0; word < kWindowWordCount; word += kLaneCount) {
        hn::Store(hn::Reverse(kWordTag, hn::LoadU(kWordTag, row + word)), kWordTag,
                  windows[index] + kWindowWordCount - kLaneCount - word);
      }
      positions[index] = 1;
    }
    while (positions[0] < leaf_count) {
#pragma GCC unroll 16
      for (size_t index = 0; index < kInterleavedRowCount; ++index) {
        const WindowOrder order = compare_windows(windows[index], nodes + positions[index] * kWindowWordCount);
        positions[index] += positions[index] + (order.greater_words < order.less_words ? 1 : 0);
      }
    }
#pragma GCC unroll 16
    for (size_t index = 0; index < kInterleavedRowCount; ++index) {
      if (index < count) ranks[indexes[first_row + index]] = std::min(2 * leaf_count - 1 - positions[index], max_rank);
    }
  }
}

}  // namespace
}  // namespace tercet::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tercet {
namespace {

// An upper bound on the state of zstd's level 1.
constexpr size_t kCompressorBytes = 768 * kKiB;

// The cost of a search by its prefix's word count, in percent of the cost of a search by whole windows.
constexpr std::array<size_t, 4> kPrefixSearchCosts = {0, 38, 70, 78};
constexpr size_t kMaxPrefixWordCount = kPrefixSearchCosts.size() - 1;

bool has_bits_after_prefix(std::span<const Word> splitter, size_t prefix_word_count) {
  return std::ranges::any_of(splitter.subspan(prefix_word_count), [](Word word) { return word != 0; });
}

// Ranges are equal in rows, so the share of splitters that exceed a prefix is the share of rows searched twice.
size_t choose_prefix_word_count(std::span<const Word> splitters, size_t stride) {
  const size_t range_count = splitters.size() / stride + 1;
  size_t best_word_count = 0;
  size_t best_cost = 100;
  for (size_t word_count = 1; word_count <= std::min(stride, kMaxPrefixWordCount); ++word_count) {
    size_t long_splitter_count = 0;
    for (size_t offset = 0; offset < splitters.size(); offset += stride) {
      long_splitter_count += has_bits_after_prefix(splitters.subspan(offset, stride), word_count) ? 1 : 0;
    }
    const size_t cost = kPrefixSearchCosts[word_count] + 100 * long_splitter_count / range_count;
    if (cost < best_cost) std::tie(best_word_count, best_cost) = std::pair(word_count, cost);
  }
  return best_word_count;
}

// Returns the child of the node at `position` under which the first kWordCount words of `row` belong.
template <size_t kWordCount>
HWY_INLINE size_t select_child(const Word* nodes, size_t position, const Word* row) {
  const Word* node = nodes + position * kWordCount;
  Word borrow = 0;
#pragma GCC unroll 4
  for (size_t word = kWordCount; word-- > 0;) __builtin_subcl(row[word], node[word], borrow, &borrow);
  return __builtin_addcl(position, position, borrow, &borrow);
}

// Like search_tree, for the first kWordCount words of consecutive rows. Returns the number of rows that it classified,
// a multiple of the number that it interleaves.
template <size_t kWordCount>
size_t search_prefixes(const Word* nodes, size_t leaf_count, size_t max_rank, const Word* rows, size_t stride,
                       size_t row_count, uint16_t* ranks) {
  constexpr size_t kRowCount = 8;
  size_t first_row = 0;
  for (; first_row + kRowCount <= row_count; first_row += kRowCount) {
    Word prefixes[kRowCount][kWordCount];
    size_t positions[kRowCount];
#pragma GCC unroll 8
    for (size_t index = 0; index < kRowCount; ++index) {
      std::memcpy(prefixes[index], rows + (first_row + index) * stride, sizeof(prefixes[index]));
      positions[index] = 1;
    }
    while (positions[0] < leaf_count) {
#pragma GCC unroll 8
      for (size_t index = 0; index < kRowCount; ++index) {
        positions[index] = select_child<kWordCount>(nodes, positions[index], prefixes[index]);
      }
    }
#pragma GCC unroll 8
    for (size_t index = 0; index < kRowCount; ++index) {
      ranks[first_row + index] = std::min(2 * leaf_count - 1 - positions[index], max_rank);
    }
  }
  return first_row;
}

// Clears the bits of `splitter` below the first in which it differs from `predecessor`.
void shorten_splitter(const Word* predecessor, std::span<Word> splitter) {
  const size_t word = find_first_difference(predecessor, splitter.data(), splitter.size());
  if (word == splitter.size()) return;
  splitter[word] &= ~(std::bit_floor(predecessor[word] ^ splitter[word]) - 1);
  std::ranges::fill(splitter.subspan(word + 1), 0);
}

}  // namespace

HWY_EXPORT(search_tree);

Array<Word> select_splitters(MemoryBudget& budget, const RowLayout& layout, ExternalSorter& sample,
                             uint64_t sample_count, size_t range_count) {
  const size_t stride = layout.get_stride();
  Array<Word> splitters(budget, (range_count - 1) * stride);
  Array<Word> predecessor(budget, stride);
  size_t range = 1;
  uint64_t first_rank = 0;
  while (BlockView* block = sample.read_next_block()) {
    const uint64_t end_rank = first_rank + block->get_row_count();
    for (; range < range_count; ++range) {
      const uint64_t rank = sample_count * range / range_count;
      if (rank > first_rank && rank <= end_rank) layout.pack_rows(*block, rank - 1 - first_rank, 1, predecessor.data());
      if (rank >= end_rank) break;
      Word* splitter = splitters.data() + (range - 1) * stride;
      layout.pack_rows(*block, rank - first_rank, 1, splitter);
      shorten_splitter(predecessor.data(), {splitter, stride});
    }
    first_rank = end_rank;
  }
  check_invariant(first_rank == sample_count, "sample_count={} but the sorter returned {}", sample_count, first_rank);
  return splitters;
}

// The splitters are stored word by word, which puts equal and zero words side by side.
Bytes encode_splitters(MemoryBudget& budget, std::span<const Word> splitters, size_t stride, size_t range_count) {
  const size_t source_range_count = splitters.size() / stride + 1;
  const size_t count = range_count - 1;
  Array<Word> columns(budget, count * stride);
  for (size_t index = 0; index < count; ++index) {
    const size_t source_index = (index + 1) * source_range_count / range_count - 1;
    for (size_t word = 0; word < stride; ++word)
      columns[word * count + index] = splitters[source_index * stride + word];
  }
  const ByteSpan input = view_bytes(columns);
  const Reservation reservation(budget, ZSTD_compressBound(input.size()) + kCompressorBytes);
  Bytes output(ZSTD_compressBound(input.size()));
  const size_t size = ZSTD_compress(output.data(), output.size(), input.data(), input.size(), 1);
  check_invariant(ZSTD_isError(size) == 0, "cannot compress the splitters: {}", ZSTD_getErrorName(size));
  output.resize(size);
  return output;
}

size_t get_splitter_selection_bytes(size_t stride, size_t range_count) {
  const size_t size = range_count * stride * sizeof(Word);
  return 2 * size + ZSTD_compressBound(size) + kCompressorBytes;
}

SplitterTree::SplitterTree(MemoryBudget& budget, ByteSpan encoded_splitters, size_t stride, size_t range_count)
    : stride_(stride),
      range_count_(range_count),
      splitters_(budget, (range_count - 1) * stride),
      nodes_(budget, std::bit_ceil(range_count) * kWindowWordCount) {
  const size_t count = range_count - 1;
  Array<Word> columns(budget, splitters_.size());
  const MutableByteSpan output = view_mutable_bytes(columns);
  if (ZSTD_decompress(output.data(), output.size(), encoded_splitters.data(), encoded_splitters.size()) !=
      output.size()) {
    throw_error(ErrorCode::kCorrupt, "the splitters do not match range_count={} and stride={}", range_count, stride);
  }
  for (size_t index = 0; index < count; ++index) {
    for (size_t word = 0; word < stride; ++word) splitters_[index * stride + word] = columns[word * count + index];
  }
  prefix_word_count_ = choose_prefix_word_count(splitters_, stride);
  prefix_nodes_ = Array<Word>(budget, std::bit_ceil(range_count) * prefix_word_count_);
  is_ambiguous_ = Array<uint8_t>(budget, range_count);
  // A node's words past the stride are 0, so whatever follows a row in its window cannot make it less.
  const size_t leaf_count = std::bit_ceil(range_count);
  for (size_t rank = 1; rank < leaf_count; ++rank) {
    const size_t position = (2 * leaf_count - rank) >> (std::countr_zero(rank) + 1);
    Word* node = nodes_.data() + position * kWindowWordCount;
    if (rank <= count) {
      std::copy_n(get_splitter(rank - 1), std::min(stride, kWindowWordCount),
                  std::reverse_iterator(node + kWindowWordCount));
      is_ambiguous_[rank] = has_bits_after_prefix({get_splitter(rank - 1), stride}, prefix_word_count_) ? 1 : 0;
    } else {
      std::fill_n(node, kWindowWordCount, ~Word{0});
    }
    std::copy_n(std::reverse_iterator(node + kWindowWordCount), prefix_word_count_,
                prefix_nodes_.data() + position * prefix_word_count_);
  }
}

size_t SplitterTree::get_memory_bytes(size_t stride, size_t range_count) {
  return range_count * (2 * (stride + kWindowWordCount + kMaxPrefixWordCount) * sizeof(Word) + sizeof(uint8_t));
}

void SplitterTree::classify_rows(const Word* rows, size_t row_count, uint16_t* ranges) const {
  static constexpr std::array kSearches = {search_prefixes<1>, search_prefixes<2>, search_prefixes<3>};
  static_assert(kSearches.size() == kMaxPrefixWordCount);
  check_invariant(row_count <= kMaxBlockRowCount, "cannot classify row_count={} rows at once", row_count);
  const size_t searched_count =
      prefix_word_count_ == 0 ? 0
                              : kSearches[prefix_word_count_ - 1](prefix_nodes_.data(), std::bit_ceil(range_count_),
                                                                  range_count_ - 1, rows, stride_, row_count, ranges);
  std::array<uint16_t, kMaxBlockRowCount> undecided_rows;
  size_t undecided_count = 0;
  for (size_t row = 0; row < searched_count; ++row) {
    undecided_rows[undecided_count] = row;
    undecided_count += is_ambiguous_[ranges[row]];
  }
  for (size_t row = searched_count; row < row_count; ++row) undecided_rows[undecided_count++] = row;
  classify_whole_rows(rows, {undecided_rows.data(), undecided_count}, ranges);
}

void SplitterTree::classify_whole_rows(const Word* rows, std::span<const uint16_t> indexes, uint16_t* ranges) const {
  HWY_DYNAMIC_DISPATCH(search_tree)
  (nodes_.data(), nodes_.size() / kWindowWordCount, range_count_ - 1, rows, stride_, indexes, ranges);
  if (stride_ <= kWindowWordCount) return;
  // A longer row can be below splitters whose first window it equals.
  for (const size_t index : indexes) {
    const Word* row = rows + index * stride_;
    const auto is_not_above_row = [&](size_t splitter) { return !is_row_less(row, get_splitter(splitter), stride_); };
    if (ranges[index] == 0 || is_not_above_row(ranges[index] - 1)) continue;
    const auto candidates = std::views::iota(size_t{0}, size_t{ranges[index]});
    ranges[index] = std::ranges::partition_point(candidates, is_not_above_row) - candidates.begin();
  }
}

}  // namespace tercet
#endif
