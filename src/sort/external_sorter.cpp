// Records are packed into rows and sorted by index. When the row buffer fills, it is written as a sorted run. Runs are
// merged without a priority queue: each run has a window in the row buffer, and every step sorts, with the same
// vectorized kernel, the rows that are not above the smallest last row of a window.
#include "sort/external_sorter.h"

#include <cstring>
#include <deque>
#include <numeric>
#include <ranges>

#include "base/error.h"
#include "base/page_pool.h"
#include "base/spill_file.h"
#include "sort/block_builder.h"
#include "sort/row_sort.h"
#include "sort/slice.h"

namespace tercet {
namespace {

constexpr size_t kIoBufferBytes = 512 * kKiB;
constexpr size_t kMinRowCapacity = 64;
constexpr size_t kPreferredFanIn = 128;
constexpr size_t kMinSlicesPerWindow = 2;
constexpr size_t kMaxSlicesPerWindow = 4;

size_t get_fixed_bytes(size_t word_count) { return kIoBufferBytes + get_block_bytes(word_count); }

// A row, its sort entry and its index.
size_t get_bytes_per_row(size_t stride) { return (stride + 1) * sizeof(Word) + sizeof(uint32_t); }

// Slices in the spill file.
struct Run {
  uint64_t offset = 0;
  uint64_t end_offset = 0;
  uint32_t first_slice_size = 0;
};

// A run that is being merged. Rows [begin, end) of the buffer are loaded and not yet merged.
struct MergeWindow {
  Run unread;
  size_t base = 0;
  size_t begin = 0;
  size_t end = 0;

  bool has_unread_rows() const { return unread.offset < unread.end_offset; }
};

}  // namespace

class ExternalSorter::State {
 public:
  State(MemoryBudget& budget, SorterOptions options)
      : budget_(budget),
        options_(std::move(options)),
        word_count_(options_.bounds.size()),
        layout_(options_.bounds, options_.sum_word_count),
        stride_(layout_.get_stride()),
        row_capacity_(std::min(kMaxRowCapacity,
                               (options_.memory_bytes - get_fixed_bytes(word_count_)) / get_bytes_per_row(stride_))),
        slice_row_count_(std::clamp(row_capacity_ / kMinSlicesPerWindow / kPreferredFanIn, size_t{8},
                                    get_max_slice_row_count(word_count_, kIoBufferBytes / 2))),
        block_(budget, word_count_),
        rows_(budget, row_capacity_ * stride_),
        entries_(budget, row_capacity_),
        indexes_(budget, row_capacity_),
        io_reservation_(budget, kIoBufferBytes) {}

  void narrow_bounds(std::span<const WordBounds> bounds) {
    check_invariant(!is_reading_ && row_count_ == 0 && runs_.empty(), "narrow_bounds was called on a non-empty sorter");
    std::vector<WordBounds> intersection = options_.bounds;
    for (auto&& [result, narrower] : std::views::zip(intersection, bounds)) {
      result = {std::clamp(narrower.minimum, result.minimum, result.maximum),
                std::clamp(narrower.maximum, result.minimum, result.maximum)};
    }
    layout_ = RowLayout(intersection, options_.sum_word_count);
    stride_ = layout_.get_stride();
  }

  void add_block(BlockView& block) {
    check_invariant(!is_reading_, "add_block was called before the sorter returned its last block");
    for (size_t first_row = 0; first_row < block.get_row_count();) {
      if (row_count_ == row_capacity_) spill_rows();
      const size_t count = std::min(block.get_row_count() - first_row, row_capacity_ - row_count_);
      layout_.pack_rows(block, first_row, count, get_row(row_count_));
      first_row += count;
      row_count_ += count;
    }
  }

  BlockView* read_next_block() {
    if (!std::exchange(is_reading_, true)) finish_input();
    if (sorted_.empty() && !merge_next_rows()) {
      is_reading_ = false;
      spill_file_ = {};
      spill_size_ = 0;
      return nullptr;
    }
    // Blocks of equal size avoid a short last one.
    unpack_sorted_rows(divide_rounding_up(sorted_.size(), divide_rounding_up(sorted_.size(), block_.get_capacity())));
    return &block_;
  }

 private:
  Word* get_row(size_t index) { return rows_.data() + index * stride_; }

  void unpack_sorted_rows(size_t row_count) {
    if (options_.check_cancelled) options_.check_cancelled();
    layout_.unpack_rows(rows_.data(), sorted_, row_count, block_);
    sorted_ = sorted_.subspan(row_count);
  }

  void sort_indexes(size_t count) {
    sorted_ = {indexes_.data(), count};
    sort_row_indexes(rows_.data(), stride_, layout_.get_key_stride(), sorted_, entries_);
    if (options_.sum_word_count > 0 && count > 0) sum_equal_rows();
  }

  void sum_equal_rows() {
    constexpr size_t kPrefetchRowCount = 16;
    const size_t key_stride = layout_.get_key_stride();
    size_t last = 0;
    for (size_t position = 1; position < sorted_.size(); ++position) {
      __builtin_prefetch(get_row(sorted_[std::min(position + kPrefetchRowCount, sorted_.size() - 1)]));
      Word* total = get_row(sorted_[last]);
      const Word* row = get_row(sorted_[position]);
      if (!is_row_equal(total, row, key_stride)) {
        sorted_[++last] = sorted_[position];
        continue;
      }
      Uint128 carry = 0;
      for (size_t word = stride_; word-- > key_stride; carry >>= 64) {
        carry += Uint128{total[word]} + row[word];
        total[word] = static_cast<Word>(carry);
      }
    }
    sorted_ = sorted_.first(last + 1);
  }

  void sort_buffered_rows() {
    std::iota(indexes_.begin(), indexes_.begin() + row_count_, 0);
    sort_indexes(std::exchange(row_count_, 0));
  }

  void spill_rows() {
    if (runs_.empty()) {
      spill_file_ = SpillFile(options_.create_spill_file);
      io_reservation_ = {};
      if (io_buffer_.size() == 0) io_buffer_ = Array<uint8_t>(budget_, kIoBufferBytes);
    }
    sort_buffered_rows();
    write_run();
  }

  // Writes the sorted rows, and those of the open windows, as a new run.
  void write_run() {
    Run run{.offset = spill_size_};
    do {
      size_t buffered_size = 0;
      while (!sorted_.empty()) {
        unpack_sorted_rows(std::min(slice_row_count_, sorted_.size()));
        const size_t size = encode_slice(block_, word_count_, 0, io_buffer_.data() + buffered_size);
        if (run.first_slice_size == 0) run.first_slice_size = size;
        buffered_size += size;
        if (sorted_.empty() || buffered_size >= kIoBufferBytes / 2) {
          spill_file_.write_at(spill_size_, {io_buffer_.data(), buffered_size});
          if (options_.record_spilled_bytes) options_.record_spilled_bytes(buffered_size);
          spill_size_ += std::exchange(buffered_size, 0);
        }
      }
    } while (merge_next_rows());
    run.end_offset = spill_size_;
    runs_.push_back(run);
  }

  void finish_input() {
    if (runs_.empty()) return sort_buffered_rows();
    if (row_count_ > 0) spill_rows();
    const size_t max_fan_in = row_capacity_ / (kMinSlicesPerWindow * slice_row_count_);
    while (runs_.size() > max_fan_in) {
      open_windows(std::min(max_fan_in, runs_.size() - max_fan_in + 1));
      write_run();
    }
    open_windows(runs_.size());
  }

  void open_windows(size_t run_count) {
    window_capacity_ = std::min(row_capacity_ / run_count, kMaxSlicesPerWindow * slice_row_count_);
    for (size_t index = 0; index < run_count; ++index) {
      const size_t base = index * window_capacity_;
      windows_.push_back({.unread = runs_.front(), .base = base, .begin = base, .end = base});
      runs_.pop_front();
    }
  }

  void refill_window(MergeWindow& window) {
    const size_t loaded_row_count = window.end - window.begin;
    if (loaded_row_count > window_capacity_ / 2 || !window.has_unread_rows()) return;
    std::memmove(get_row(window.base), get_row(window.begin), loaded_row_count * stride_ * sizeof(Word));
    window.begin = window.base;
    window.end = window.base + loaded_row_count;
    // Packing overruns the window's last row, which may be followed by the next window.
    Word* next_window = get_row(window.base + window_capacity_);
    Word saved_words[kWindowWordCount];
    std::memcpy(saved_words, next_window, sizeof(saved_words));
    while (window.has_unread_rows() && window.end + slice_row_count_ <= window.base + window_capacity_) {
      read_next_slice(window.unread);
      layout_.pack_rows(block_, 0, block_.get_row_count(), get_row(window.end));
      window.end += block_.get_row_count();
    }
    std::memcpy(next_window, saved_words, sizeof(saved_words));
  }

  // Decodes a slice into block_. The same read fetches the size of the slice after it.
  void read_next_slice(Run& run) {
    const size_t slice_size = run.first_slice_size;
    const size_t read_size = std::min<uint64_t>(slice_size + sizeof(SliceHeader::size), run.end_offset - run.offset);
    if (read_size > kIoBufferBytes) throw_error(ErrorCode::kCorrupt, "spilled slice has size={}", slice_size);
    spill_file_.read_at(run.offset, {io_buffer_.data(), read_size});
    if (decode_slice({io_buffer_.data(), slice_size}, block_).row_count > slice_row_count_) {
      throw_error(ErrorCode::kCorrupt, "spilled slice has more than {} rows", slice_row_count_);
    }
    std::memcpy(&run.first_slice_size, io_buffer_.data() + slice_size, sizeof(run.first_slice_size));
    run.offset += slice_size;
  }

  // Sorts the next rows of the open windows. Returns false, and closes the windows, if none remain.
  bool merge_next_rows() {
    const size_t key_stride = layout_.get_key_stride();
    const Word* bound = nullptr;
    for (MergeWindow& window : windows_) {
      refill_window(window);
      if (!window.has_unread_rows()) continue;
      const Word* last_row = get_row(window.end - 1);
      if (bound == nullptr || is_row_less(last_row, bound, key_stride)) bound = last_row;
    }
    size_t count = 0;
    for (MergeWindow& window : windows_) {
      const auto loaded_rows = std::views::iota(window.begin, window.end);
      const auto end = std::ranges::partition_point(
          loaded_rows, [&](size_t row) { return bound == nullptr || !is_row_less(bound, get_row(row), key_stride); });
      for (auto remaining = end - loaded_rows.begin(); remaining > 0; --remaining) indexes_[count++] = window.begin++;
    }
    if (count == 0) windows_.clear();
    sort_indexes(count);
    return count > 0;
  }

  MemoryBudget& budget_;
  SorterOptions options_;
  size_t word_count_;
  RowLayout layout_;
  size_t stride_;
  size_t row_capacity_;
  size_t slice_row_count_;
  Block block_;
  ScratchArray<Word> rows_;
  ScratchArray<Word> entries_;
  ScratchArray<uint32_t> indexes_;
  Reservation io_reservation_;  // Holds the bytes of io_buffer_ until the first spill.
  Array<uint8_t> io_buffer_;

  size_t row_count_ = 0;        // Added and not yet sorted.
  std::span<uint32_t> sorted_;  // The indexes of the rows that are sorted and not yet returned or written.
  bool is_reading_ = false;
  SpillFile spill_file_;
  uint64_t spill_size_ = 0;
  std::deque<Run> runs_;
  std::vector<MergeWindow> windows_;
  size_t window_capacity_ = 0;
};

ExternalSorter::ExternalSorter(MemoryBudget& budget, SorterOptions options) {
  const size_t word_count = options.bounds.size();
  check_invariant(options.sum_word_count < word_count, "sum_word_count={} leaves no key in word_count={}",
                  options.sum_word_count, word_count);
  check_invariant(options.memory_bytes >= get_min_memory_bytes(word_count),
                  "memory_bytes={} is below the sorter's minimum of {}", options.memory_bytes,
                  get_min_memory_bytes(word_count));
  state_ = std::make_unique<State>(budget, std::move(options));
}

ExternalSorter::~ExternalSorter() = default;

size_t ExternalSorter::get_min_memory_bytes(size_t word_count) {
  return get_fixed_bytes(word_count) + kMinRowCapacity * get_bytes_per_row(word_count + 1);
}

size_t ExternalSorter::get_memory_bytes(std::span<const WordBounds> bounds, uint64_t row_count) {
  size_t stride = RowLayout(bounds).get_stride();
  // A sum takes whole words.
  for (size_t sum_word_count = 1; sum_word_count < std::min<size_t>(bounds.size(), 3); ++sum_word_count) {
    stride = std::max(stride, RowLayout(bounds, sum_word_count).get_stride());
  }
  return get_min_memory_bytes(bounds.size()) +
         std::min<uint64_t>(row_count, kMaxRowCapacity) * get_bytes_per_row(stride);
}

void ExternalSorter::narrow_bounds(std::span<const WordBounds> bounds) { state_->narrow_bounds(bounds); }

void ExternalSorter::add_block(BlockView& block) { state_->add_block(block); }

BlockView* ExternalSorter::read_next_block() { return state_->read_next_block(); }

}  // namespace tercet
