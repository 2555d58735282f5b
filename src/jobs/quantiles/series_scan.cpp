// The scan of every order round: counts the buckets of many series and spools the chosen ones.
#include <ranges>

#include "base/hash.h"
#include "base/message.h"
#include "base/prefetch.h"
#include "jobs/quantiles/histogram_kernels.h"
#include "jobs/quantiles/row_selector.h"
#include "jobs/quantiles/series.h"
#include "jobs/row_chunk.h"
#include "jobs/task_sorter.h"
#include "record/filter.h"
#include "record/filter_kernels.h"
#include "sort/block_builder.h"

namespace tercet {
namespace {

// Above this many thresholds, a binary search per row is faster than a comparison with each.
constexpr size_t kMaxThresholdCount = 192;
constexpr size_t kMaxWideThresholdCount = 64;  // For a column of several words.

constexpr size_t kRangeGroupSize = 7;  // Its thresholds, with the next group's first, fill one pass of a vector kernel.
constexpr size_t kSearchBatchSize = 8;

// Like count_boundaries for each of `values`. The searches advance together, so that their loads overlap.
[[gnu::always_inline]] inline std::array<size_t, kSearchBatchSize> count_boundaries_in_batch(
    std::span<const Word> boundaries, const std::array<Word, kSearchBatchSize>& values) {
  std::array<size_t, kSearchBatchSize> counts{};
  for (size_t length = boundaries.size() + 1; length > 1; length -= length / 2) {
    const size_t half = length / 2;
#pragma GCC unroll 8
    for (size_t index = 0; index < values.size(); ++index) {
      counts[index] += half & -size_t{boundaries[counts[index] + half - 1] <= values[index]};
    }
  }
  return counts;
}

class BucketAccumulator {
 public:
  BucketAccumulator(const ScannedSeries& series, bool may_net, MemoryBudget& budget, ChunkWriter& writer)
      : series_(series),
        word_count_(series.bounds.size()),
        row_capacity_(series.buffer_word_count / (word_count_ + 1)),
        writer_(writer),
        reservation_(budget, series.layout.is_spooled.size() * (get_bucket_memory_bytes(word_count_) - sizeof(Bucket))),
        buckets_(budget, series.layout.is_spooled.size()),
        buffers_(budget, std::ranges::count(series.layout.is_spooled, 1) * size_t{series.buffer_word_count}) {
    const std::vector<uint8_t>& is_spooled = series.layout.is_spooled;
    Word* buffer = buffers_.data();
    thresholds_.reserve(buckets_.size() * word_count_);
    for (size_t index = 0; index < buckets_.size(); ++index) {
      if (index == 0 || !is_spooled[index - 1] || !is_spooled[index]) {
        range_buckets_.push_back(index);
        thresholds_.append_range(index == 0 ? std::vector<Word>(word_count_) : get_first_value(index));
      }
      if (!is_spooled[index]) continue;
      buckets_[index].buffer = std::exchange(buffer, buffer + series.buffer_word_count);
      if (may_net) choose_counters(index);
    }
    range_buckets_.push_back(buckets_.size());
  }

  const ScannedSeries& get_series() const { return series_; }

  void add_rows(RowSelector& selector) {
    if (buckets_.size() == 1 && buckets_[0].counter_count != 0 && word_count_ == 1) return net_rows(selector);
    if (word_count_ > 1) return add_wide_values(selector);
    // Only the ranges within the block's bounds can have rows.
    const auto [minimum, maximum] = selector.get_bounds();
    const size_t first_range = std::ranges::upper_bound(thresholds_, minimum) - thresholds_.begin() - 1;
    const size_t end_range = std::ranges::upper_bound(thresholds_, maximum) - thresholds_.begin();
    if (end_range - first_range > kMaxThresholdCount || (end_range - first_range == 1 && is_spooled(first_range))) {
      return classify_rows(selector.gather_rows(), range_buckets_[first_range], range_buckets_[end_range]);
    }
    // Codes suffice if only the last range has values that exceed them, and it is only counted.
    const Word last_exact_value = is_spooled(end_range - 1) ? maximum : std::max(thresholds_[end_range - 1], minimum);
    if (last_exact_value - minimum < kMaxCodeOffset) return add_codes(selector, first_range, end_range);
    add_values(selector.gather_rows(), first_range, end_range);
  }

  // `scratch` has the words of a spooled row, and of a row of counts.
  void write_output(Block& scratch) {
    std::ranges::for_each(increments_, apply_increment);
    for (size_t index = 0; index < buckets_.size(); ++index) {
      const Bucket& bucket = buckets_[index];
      write_buffered_rows(index);
      if (bucket.counter_count == 0) continue;
      std::vector<Word> row = get_first_value(index);
      row.push_back(0);
      write_nonzero_rows(scratch, index, row.size(), bucket.counter_count, [&](size_t offset) {
        row[word_count_ - 1] = bucket.counter_base + offset;
        row[word_count_] = bucket.buffer[offset] + 1;
        return bucket.buffer[offset] != 0 ? row.data() : nullptr;
      });
    }
    std::array<Word, kBucketRowWordCount> row{};
    write_nonzero_rows(scratch, buckets_.size(), row.size(), buckets_.size(), [&](size_t index) {
      row = {index, buckets_[index].count.insertion_count, buckets_[index].count.retraction_count};
      return row[1] + row[2] != 0 ? row.data() : nullptr;
    });
  }

 private:
  struct Bucket {
    BucketCount count;
    Word* buffer;  // Null unless spooled. Holds rows, or a net count for each last word from counter_base.
    Word counter_base;
    uint32_t counter_count;
    uint32_t row_count;

    Word* get_counter(Word last_word) const {
      check_invariant(last_word - counter_base < counter_count,
                      "a value is outside the bounds of the dataset's summary");
      return buffer + (last_word - counter_base);
    }
  };

  struct Increment {
    Word* counter = nullptr;
    Word amount = 0;
  };

  static void apply_increment(Increment increment) {
    if (increment.counter != nullptr) *increment.counter += increment.amount;
  }

  static void add_weight(Bucket& bucket, uint64_t weight) {
    bucket.count.insertion_count += weight % kRetractionWeight;
    bucket.count.retraction_count += weight / kRetractionWeight;
  }

  static size_t count_rows(uint64_t weight) { return weight % kRetractionWeight + weight / kRetractionWeight; }

  bool is_spooled(size_t range) const { return buckets_[range_buckets_[range]].buffer != nullptr; }

  // `sums` has the weight from the start of each range on, and from `end_range` on. Counts the ranges that are not
  // spooled, and calls `spool_range(range, row_count)` for the others that have rows.
  void add_ranges(size_t first_range, size_t end_range, std::span<const uint64_t> sums, auto spool_range) {
    for (size_t range = first_range; range < end_range; ++range) {
      const uint64_t weight = sums[range - first_range] - sums[range - first_range + 1];
      if (!is_spooled(range)) {
        add_weight(buckets_[range_buckets_[range]], weight);
      } else if (weight != 0) {
        spool_range(range, count_rows(weight));
      }
    }
  }

  Word get_last_value(size_t range) const {
    return range + 1 < thresholds_.size() ? thresholds_[range + 1] - 1 : ~Word{0};
  }

  void add_wide_values(RowSelector& selector) {
    const size_t range_count = range_buckets_.size() - 1;
    if (range_count > kMaxWideThresholdCount) return classify_rows(selector.gather_rows(), 0, buckets_.size());
    selector.visit_ranges(std::span(thresholds_).subspan(word_count_), [&](size_t range, uint64_t weight) {
      if (!is_spooled(range)) {
        add_weight(buckets_[range_buckets_[range]], weight);
      } else if (weight != 0) {
        classify_rows(selector.gather_rows(), range_buckets_[range], range_buckets_[range + 1]);
      }
    });
  }

  void add_codes(RowSelector& selector, size_t first_range, size_t end_range) {
    const WordBounds bounds = selector.get_bounds();
    std::span<const uint32_t> codes = selector.get_codes(bounds.minimum);
    const auto get_offset = [&](Word value) {
      return std::clamp(value, bounds.minimum, bounds.maximum) - bounds.minimum;
    };
    // Thresholds crowd in the upper tail, so each group of ranges leaves few rows to the next.
    for (size_t begin = first_range; begin < end_range && !codes.empty(); begin += kRangeGroupSize) {
      const size_t end = std::min(begin + kRangeGroupSize, end_range);
      const size_t threshold_count = std::min(end + 1, end_range) - begin;
      std::array<Word, kRangeGroupSize + 1> offsets{};
      std::ranges::transform(std::span(thresholds_).subspan(begin, threshold_count), offsets.begin(), get_offset);
      std::array<uint64_t, kRangeGroupSize + 1> sums{};
      sum_code_weights(codes.data(), codes.size(), {offsets.data(), threshold_count}, sums.data());
      add_ranges(begin, end, sums, [&](size_t range, size_t row_count) {
        classify_rows(
            selector.decode_range(codes, offsets[range - begin], get_offset(get_last_value(range)), row_count),
            range_buckets_[range], range_buckets_[range + 1]);
      });
      if (const size_t row_count = count_rows(sums.back()); end < end_range && 4 * row_count < 3 * codes.size()) {
        codes = selector.keep_codes_from(codes, offsets.back(), row_count);
      }
    }
  }

  void add_values(const SeriesRows& rows, size_t first_range, size_t end_range) {
    const size_t group_count = divide_rounding_up(rows.row_count, 64);
    std::array<uint64_t, kMaxThresholdCount + 1> sums;
    sum_value_weights(rows.values[0], rows.weights, rows.row_count,
                      std::span(thresholds_).subspan(first_range, end_range - first_range), sums.data());
    sums[end_range - first_range] = 0;
    add_ranges(first_range, end_range, sums, [&](size_t range, size_t row_count) {
      RowBitmap bitmap{};
      match_word_range(rows.values[0], group_count, thresholds_[range], get_last_value(range), bitmap.data());
      // Bits past the last row follow the others in the list.
      std::array<uint16_t, kMaxBlockRowCount + kArrayPaddingBytes> indexes;
      list_set_bits(bitmap.data(), group_count, indexes.data());
      classify_rows(rows, range_buckets_[range], range_buckets_[range + 1], std::span(indexes).first(row_count));
    });
  }

  std::vector<Word> get_bound(size_t boundary_index, Word WordBounds::* outer_bound) const {
    if (boundary_index < buckets_.size() - 1) {
      const auto first = series_.layout.boundaries.begin() + boundary_index * word_count_;
      return {first, first + word_count_};
    }
    return series_.bounds | std::views::transform(outer_bound) | std::ranges::to<std::vector>();
  }
  std::vector<Word> get_first_value(size_t index) const { return get_bound(index - 1, &WordBounds::minimum); }

  // Uses the buffer as counters if the bucket's values differ only in their last word, and by little.
  void choose_counters(size_t index) {
    const std::vector<Word> first = get_first_value(index);
    const std::vector<Word> end = get_bound(index, &WordBounds::maximum);
    const Word last_offset = end.back() - first.back() - (index + 1 < buckets_.size() ? 1 : 0);
    if (std::equal(first.begin(), first.end() - 1, end.begin()) && last_offset < series_.buffer_word_count) {
      buckets_[index].counter_base = first.back();
      buckets_[index].counter_count = last_offset + 1;
    }
  }

  // For a series that is one bucket of counters.
  void net_rows(RowSelector& selector) {
    const Bucket bucket = buckets_[0];
    const std::span<const uint32_t> codes = selector.get_codes(bucket.counter_base);
    std::array<uint64_t, 2> weights{};
    sum_code_weights(codes.data(), codes.size(), std::array<Word, 2>{0, bucket.counter_count}, weights.data());
    check_invariant(weights[1] == 0, "a value is outside the bounds of the dataset's summary");
    add_weight(buckets_[0], weights[0]);
#pragma GCC unroll 4
    for (const uint32_t code : codes) __builtin_prefetch(bucket.buffer + code / 2);
#pragma GCC unroll 4
    for (const Word code : codes) bucket.buffer[code / 2] += 2 * (code % 2) - 1;
  }

  void classify_rows(const SeriesRows& rows, size_t first_bucket, size_t end_bucket) {
    classify_rows(rows, first_bucket, end_bucket, std::views::iota(size_t{0}, rows.row_count));
  }

  // Adds the rows `indexes`, which are known to belong to the buckets [first_bucket, end_bucket).
  void classify_rows(const SeriesRows& rows, size_t first_bucket, size_t end_bucket, auto indexes) {
    const auto boundaries = std::span(series_.layout.boundaries)
                                .subspan(first_bucket * word_count_, (end_bucket - first_bucket - 1) * word_count_);
    const Word* last_words = rows.values.back();
    const auto add_row = [&](size_t row, size_t offset) __attribute__((always_inline)) {
      const size_t index = first_bucket + offset;
      Bucket& bucket = buckets_[index];
      const uint64_t weight = rows.weights[row];
      add_weight(bucket, weight);
      if (bucket.counter_count != 0) {
        Word* counter = bucket.get_counter(last_words[row]);
        prefetch_to_second_level(counter);
        apply_increment(
            std::exchange(increments_[increment_count_++ % increments_.size()], {counter, 2 * (weight & 1) - 1}));
      } else if (bucket.buffer != nullptr) {
        Word* output = bucket.buffer + bucket.row_count;
        for (const Word* words : rows.values) *std::exchange(output, output + row_capacity_) = words[row];
        *output = 2 * (weight & 1);
        if (++bucket.row_count == row_capacity_) write_buffered_rows(index);
      }
    };
    if (word_count_ == 1) {
      std::array<Word, kSearchBatchSize> values{};
      for (size_t first = 0; first < indexes.size(); first += values.size()) {
        const size_t count = std::min(values.size(), indexes.size() - first);
        for (size_t index = 0; index < count; ++index) values[index] = last_words[indexes[first + index]];
        const auto offsets = count_boundaries_in_batch(boundaries, values);
        for (size_t index = 0; index < count; ++index) add_row(indexes[first + index], offsets[index]);
      }
    } else {
      for (const size_t row : indexes) {
        add_row(row, count_boundaries(boundaries, word_count_, [&](size_t word) { return rows.values[word][row]; }));
      }
    }
  }

  Partition get_partition(size_t index) const {
    return {kSharedJob, static_cast<uint32_t>(series_.first_partition + index)};
  }

  void write_buffered_rows(size_t index) {
    Bucket& bucket = buckets_[index];
    write_row_chunks(writer_, get_partition(index), bucket.buffer, row_capacity_, word_count_ + 1,
                     std::exchange(bucket.row_count, 0));
  }

  // Writes the rows that `get_row` returns for [0, candidate_count), skipping null.
  template <class GetRow>
  void write_nonzero_rows(Block& scratch, size_t index, size_t word_count, size_t candidate_count, GetRow get_row) {
    for (size_t candidate = 0; candidate < candidate_count;) {
      size_t row_count = 0;
      for (; candidate < candidate_count && row_count < scratch.get_capacity(); ++candidate) {
        const Word* row = get_row(candidate);
        if (row == nullptr) continue;
        for (size_t word = 0; word < word_count; ++word) scratch.get_mutable_words(word)[row_count] = row[word];
        ++row_count;
      }
      write_row_chunks(writer_, get_partition(index), scratch.get_words(0), scratch.get_stride(), word_count,
                       row_count);
    }
  }

  const ScannedSeries& series_;
  size_t word_count_;
  size_t row_capacity_;
  ChunkWriter& writer_;
  Reservation reservation_;
  Array<Bucket> buckets_;
  Array<Word> buffers_;
  // Counters are mostly out of cache, so their increments wait in this ring for a prefetch.
  std::array<Increment, 32> increments_{};
  size_t increment_count_ = 0;
  // A range is one bucket that is only counted, or a run of spooled buckets.
  std::vector<Word> thresholds_;         // The first value of each range.
  std::vector<uint32_t> range_buckets_;  // The first bucket of each range, and then the number of buckets.
};

size_t get_scratch_word_count(size_t word_count) { return std::max(word_count + 1, kBucketRowWordCount); }

// The rows of a block that a sample keeps. They depend only on the rows' positions.
RowBitmap sample_rows(const ScannedBlock& scanned, uint64_t threshold) {
  RowBitmap bitmap{};
  const uint64_t first_position = mix_bits(scanned.segment_id) + scanned.first_row;
  for (size_t row = 0, row_count = scanned.block->get_row_count(); row < row_count; ++row) {
    bitmap[row / 64] |= uint64_t{mix_bits(first_position + row) <= threshold} << (row % 64);
  }
  return bitmap;
}

class SeriesScanThread final : public ScanThread {
 public:
  SeriesScanThread(TaskContext& context, const SeriesScanParameters& parameters)
      : sample_threshold_(parameters.sample_threshold),
        scratch_(context.get_memory(), get_scratch_word_count(parameters.series[0].bounds.size())),
        selector_(context.get_memory(), scratch_, parameters.series[0].bounds.size(),
                  context.get_schema().get_sign_word()) {
    ChunkWriter& writer = context.open_output();
    accumulators_.reserve(parameters.series.size());
    for (const ScannedSeries& series : parameters.series) {
      if (std::ranges::binary_search(series.slice_indexes, context.get_slice_index()))
        accumulators_.emplace_back(series, !sample_threshold_, context.get_memory(), writer);
    }
  }

  void add_block(const ScannedBlock& scanned, ScanFilters& filters) override {
    selector_.start_block(*scanned.block);
    const RowBitmap kept_rows = sample_threshold_ ? sample_rows(scanned, *sample_threshold_) : RowBitmap();
    RowBitmap sampled_rows;
    for (BucketAccumulator& accumulator : accumulators_) {
      const ScannedSeries& series = accumulator.get_series();
      std::span<const uint64_t> bitmap = filters.get_bitmap(series.filter_index);
      size_t row_count = filters.count_rows(series.filter_index);
      if (sample_threshold_) {
        intersect_bitmaps(bitmap.data(), kept_rows.data(), false, bitmap.size(), sampled_rows.data());
        bitmap = {sampled_rows.data(), bitmap.size()};
        row_count = count_set_bits(bitmap.data(), bitmap.size());
      }
      if (row_count == 0) continue;
      selector_.select_rows(series.first_word, bitmap, row_count);
      accumulator.add_rows(selector_);
    }
  }

  void finish_scan() override {
    for (BucketAccumulator& accumulator : accumulators_) accumulator.write_output(scratch_);
  }

 private:
  std::optional<uint64_t> sample_threshold_;
  Block scratch_;
  RowSelector selector_;
  std::vector<BucketAccumulator> accumulators_;
};

class SeriesScan final : public ScanConsumer {
 public:
  explicit SeriesScan(TaskContext& context)
      : context_(context), parameters_(decode_message<SeriesScanParameters>(context.get_stage_parameters())) {
    // The series of one column are adjacent, and so share its codes.
    std::ranges::stable_sort(parameters_.series, {}, &ScannedSeries::first_word);
  }

  ScanDeclaration declare_scan() const override {
    ScanDeclaration declaration{.block_kind = parameters_.sample_threshold ? BlockKind::kSample : BlockKind::kRecords,
                                .filters = parameters_.filters};
    for (const ScannedSeries& series : parameters_.series) {
      declaration.words.append_range(std::views::iota(series.first_word) | std::views::take(series.bounds.size()));
    }
    return declaration;
  }

  std::unique_ptr<ScanThread> open_thread(size_t /*thread_index*/) override {
    return std::make_unique<SeriesScanThread>(context_, parameters_);
  }

 private:
  TaskContext& context_;
  SeriesScanParameters parameters_;
};

}  // namespace

size_t get_scan_thread_memory_bytes(const Schema& schema, std::span<const std::string> filters, size_t word_count) {
  return ChunkWriter::kMemoryBytes + get_scan_driver_thread_bytes(schema, filters) +
         get_block_bytes(get_scratch_word_count(word_count)) + RowSelector::get_memory_bytes();
}

std::unique_ptr<ScanConsumer> create_series_scan(TaskContext& context) { return std::make_unique<SeriesScan>(context); }

}  // namespace tercet
