// The reducers of the order rounds. Each sorts and nets the values of its bucket runs.
#include "base/failpoint.h"
#include "base/message.h"
#include "jobs/quantiles/bucket_selector.h"
#include "jobs/quantiles/histogram_kernels.h"
#include "jobs/quantiles/percentile_selector.h"
#include "jobs/row_chunk.h"
#include "jobs/sorted_row_cursor.h"
#include "jobs/task_sorter.h"
#include "sort/block_builder.h"
#include "sort/block_projection.h"

namespace tercet {
namespace {

// A task's input: the counts of its series, and the values of its runs in order.
class SortedRuns {
 public:
  // With `separates_signs`, a value's count is a sum of kInsertionWeight and kRetractionWeight.
  SortedRuns(TaskContext& context, bool separates_signs)
      : context_(context),
        parameters_(decode_message<SeriesRoundParameters>(context.get_stage_parameters())),
        runs_(decode_message<std::vector<BucketRun>>(context.get_task_parameters())),
        word_count_(parameters_.series[0].bounds.size()),
        separates_signs_(separates_signs),
        block_(context.get_memory(), word_count_ + 2),
        sorter_input_(word_count_ + 2) {
    for (size_t word = 0; word < word_count_ + 2; ++word) {
      sorter_input_.set_words((word + 1) % (word_count_ + 2), block_.get_words(word));
    }
    std::map<StageId, std::map<uint32_t, Source>> stage_sources;
    size_t bucket_count = 0;
    for (size_t index = 0; index < runs_.size(); ++index) {
      const BucketRun& run = runs_[index];
      ReducedSeries& series = parameters_.series[run.series_index];
      auto& sources = stage_sources[run.stage];
      if (run.begin < run.end) sources[series.first_partition + run.begin] = {run.end - run.begin, index, false};
      if (index == 0 || runs_[index - 1].series_index != run.series_index) bucket_count += series.bucket_count;
      if (!series.counts.empty()) continue;
      series.counts.resize(series.bucket_count);
      sources[series.first_partition + series.bucket_count] = {1, index, true};
      if (run.begin == 0) summed_series_.push_back(run.series_index);
    }
    reservation_ = Reservation(context.get_memory(),
                               bucket_count * sizeof(BucketCount) + get_report_memory_bytes(parameters_.series));
    for (const auto& [stage, sources] : stage_sources) read_stage(stage, sources);
  }

  const SeriesRoundParameters& get_parameters() const { return parameters_; }
  const std::vector<BucketRun>& get_runs() const { return runs_; }
  // Returns the series whose counts this task must report.
  const std::vector<uint32_t>& get_summed_series() const { return summed_series_; }

  // Calls `visit(value, count)` for each distinct value of a run, ascending. Runs must be visited in order.
  template <class Visit>
  void visit_values(size_t run_index, Visit visit) {
    if (!sorter_) return;
    if (!cursor_) cursor_.emplace(*sorter_, word_count_ + 2);
    cursor_->visit_rows({run_index}, [&](std::span<const Word> row) { visit(row.first(word_count_), row.back()); });
  }

 private:
  // Consecutive partitions of one stage.
  struct Source {
    uint32_t partition_count = 0;
    size_t run_index = 0;
    bool has_counts = false;
  };

  void read_stage(StageId stage, const std::map<uint32_t, Source>& sources) {
    std::vector<PartitionRange> ranges;
    for (const auto& [first, source] : sources) {
      if (ranges.empty() || ranges.back().end != first) ranges.push_back({kSharedJob, first, first});
      ranges.back().end += source.partition_count;
    }
    const std::unique_ptr<ChunkReader> reader = context_.open_input(stage, ranges);
    while (const Chunk* chunk = reader->read_next_chunk()) {
      const Source& source = std::prev(sources.upper_bound(chunk->partition.index))->second;
      if (source.has_counts) {
        add_counts(chunk->bytes, parameters_.series[runs_[source.run_index].series_index].counts);
      } else {
        add_values(chunk->bytes, source.run_index);
      }
    }
  }

  void add_counts(ByteSpan chunk, std::vector<BucketCount>& counts) {
    decode_slice(chunk, block_);
    for (size_t row = 0; row < block_.get_row_count(); ++row) {
      BucketCount& count = counts.at(block_.get_words(0)[row]);
      count.insertion_count += block_.get_words(1)[row];
      count.retraction_count += block_.get_words(2)[row];
    }
  }

  void add_values(ByteSpan chunk, size_t run_index) {
    const size_t row_count = decode_slice(chunk, block_).row_count;
    std::fill_n(block_.get_mutable_words(word_count_ + 1), row_count, run_index);
    Word* counts = block_.get_mutable_words(word_count_);
    if (separates_signs_) {
      convert_signs_to_weights(counts, row_count, counts);
    } else {
      for (size_t row = 0; row < row_count; ++row) --counts[row];
    }
    if (!sorter_) {  // The open reader has charged its memory, so the sorter can take the rest.
      sorter_ = create_task_sorter(context_, kSharedJob, get_sorter_bounds(parameters_.series, runs_.size()), 1,
                                   context_.get_memory().get_available_bytes());
    }
    sorter_input_.set_row_count(row_count);
    sorter_->add_block(sorter_input_);
  }

  TaskContext& context_;
  SeriesRoundParameters parameters_;
  std::vector<BucketRun> runs_;
  size_t word_count_;
  bool separates_signs_;
  Block block_;                   // A spooled row, then the run index.
  BlockProjection sorter_input_;  // `block_` with the run index first.
  Reservation reservation_;
  std::vector<uint32_t> summed_series_;
  std::unique_ptr<ExternalSorter> sorter_;
  std::optional<SortedRowCursor> cursor_;
};

}  // namespace

size_t get_reducer_memory_bytes(size_t word_count) {
  return ChunkReader::kMemoryBytes + get_block_bytes(word_count + 2);
}

size_t get_report_memory_bytes(size_t match_bytes) {
  // The worker copies a report several times while it sends it, and has an allowance for small ones.
  constexpr size_t kWorkerCopyCount = 5;
  const size_t copy_bytes = kWorkerCopyCount * match_bytes;
  return copy_bytes - std::min(copy_bytes, kMaxBatchedReportBytes);
}

size_t get_report_memory_bytes(std::span<const ReducedSeries> series) {
  size_t match_bytes = 0;
  for (const ReducedSeries& member : series)
    match_bytes += get_match_bytes(member.percentiles.size(), member.bounds.size());
  return get_report_memory_bytes(match_bytes);
}

std::vector<WordBounds> get_sorter_bounds(std::span<const ReducedSeries> series, size_t run_count) {
  std::vector<WordBounds> bounds = {{0, run_count - 1}};
  for (size_t word = 0; word < series[0].bounds.size(); ++word) {
    WordBounds& united = bounds.emplace_back(series[0].bounds[word]);
    for (const ReducedSeries& other : series) {
      united = {std::min(united.minimum, other.bounds[word].minimum),
                std::max(united.maximum, other.bounds[word].maximum)};
    }
  }
  bounds.emplace_back();
  return bounds;
}

Bytes choose_bucket_layouts(TaskContext& context) {
  SortedRuns input(context, true);
  std::vector<SeriesSample> samples;
  for (const BucketRun& run : input.get_runs()) {
    const ReducedSeries& series = input.get_parameters().series[run.series_index];
    const BucketPolicy& policy = input.get_parameters().policies[run.series_index];
    BucketSelector selector(policy, series.percentiles, series.counts[0]);
    uint64_t min_bit_count = 0;
    std::vector<Word> previous_value;
    input.visit_values(samples.size(), [&](std::span<const Word> value, uint64_t weight) {
      const auto [previous_word, word] = std::ranges::mismatch(previous_value, value);
      if (previous_word != previous_value.end()) min_bit_count += std::bit_width(*word - *previous_word);
      previous_value.assign_range(value);
      selector.add_value(value, {weight % kRetractionWeight, weight / kRetractionWeight});
    });
    samples.push_back({selector.finish_layout(), min_bit_count, selector.get_spooled_row_count()});
    // Has the effect of a sample whose brackets miss every percentile.
    if (!policy.spools_every_bucket && evaluate_failpoint("order.miss_brackets"))
      std::ranges::fill(samples.back().layout.is_spooled, 0);
  }
  return encode_message(samples);
}

Bytes select_percentiles(TaskContext& context) {
  SortedRuns input(context, false);
  const std::vector<ReducedSeries>& all_series = input.get_parameters().series;
  SelectionReport report;
  for (const uint32_t index : input.get_summed_series()) report.counts[index] = all_series[index].counts;

  std::optional<PercentileSelector> selector;
  const std::vector<BucketRun>& runs = input.get_runs();
  for (size_t index = 0; index < runs.size(); ++index) {
    const BucketRun& run = runs[index];
    if (index == 0 || runs[index - 1].series_index != run.series_index)
      selector.emplace(run.series_index, all_series[run.series_index], report.matches);
    selector->start_buckets(run.begin);
    input.visit_values(index, std::bind_front(&PercentileSelector::add_value, &*selector));
    selector->finish_buckets(run.end);
  }
  return encode_message(report);
}

}  // namespace tercet
