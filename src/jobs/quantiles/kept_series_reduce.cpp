// The reducer of an incremental order round. It nets and keeps each scanned slice, adds the kept summaries, and selects
// the percentiles that lie in its runs.
#include <ranges>

#include "base/message.h"
#include "jobs/quantiles/kept_series.h"
#include "jobs/quantiles/percentile_selector.h"
#include "jobs/row_chunk.h"
#include "jobs/sorted_row_cursor.h"
#include "jobs/summary_rows.h"
#include "jobs/task_sorter.h"
#include "record/value.h"

namespace tercet {
namespace {

// Every summary repeats the least values of a one-word column, so that many are added in an array, and sorted once.
constexpr size_t kDenseValueCount = 1 << 16;

size_t get_dense_value_count(size_t word_count) { return word_count == 1 ? kDenseValueCount : 0; }
size_t get_word_count(const KeptRoundParameters& parameters) { return parameters.series[0].series.bounds.size(); }

class KeptSeriesReducer {
 public:
  explicit KeptSeriesReducer(TaskContext& context)
      : context_(context),
        parameters_(decode_message<KeptRoundParameters>(context.get_stage_parameters())),
        task_(decode_message<KeptTaskParameters>(context.get_task_parameters())),
        word_count_(get_word_count(parameters_)),
        summaries_(context, task_.summaries),
        block_(context.get_memory(), word_count_ + 2),
        dense_counts_(context.get_memory(), get_dense_value_count(word_count_)) {
    const size_t sorter_bytes =
        (context.get_memory().get_limit_bytes() - get_kept_reducer_memory_bytes(parameters_)) / 2;
    slice_sorter_ =
        create_task_sorter(context, kSharedJob, get_slice_sorter_bounds(parameters_, task_), 1, sorter_bytes);
    value_sorter_ =
        create_task_sorter(context, kSharedJob, std::vector(word_count_ + 2, WordBounds{0, ~Word{0}}), 1, sorter_bytes);
  }

  Bytes reduce_series() {
    read_scan();
    SortedRowCursor slices(*slice_sorter_, word_count_ + 3);
    SelectionReport report;
    for (Word source_index = 0; const auto& [index, runs] : task_.runs) {
      KeptSeries& kept = parameters_.series[index];
      const SummarySeries& summaries = task_.summaries.series.at(index);
      const bool keeps_counts = runs[0].partition_index == 0;
      bool is_complete = add_counts(kept, summaries, keeps_counts, slices, source_index++);
      const std::vector<uint32_t> candidates =
          list_candidate_buckets(kept.series.percentiles, kept.layout, kept.series.counts, word_count_).buckets;
      PercentileSelector selector(index, kept.series, report.matches);
      for (const KeptRun& run : std::span(runs).subspan(keeps_counts)) {
        std::vector<uint32_t> buckets = candidates;
        std::erase_if(buckets, [&](uint32_t bucket) {
          return !is_complete || bucket < run.begin || bucket >= run.end || kept.layout.is_spooled[bucket] == 0;
        });
        is_complete &= add_values(kept, summaries, run.partition_index, buckets, slices, source_index++);
        select_percentiles(buckets, is_complete, selector);
      }
      std::vector<BucketCount> counts = std::move(kept.series.counts);
      if (keeps_counts) report.counts[index] = std::move(counts);
    }
    return encode_message(KeptSelectionReport{std::move(report), summaries_.get_access().get_report()});
  }

 private:
  struct Source {
    Word index = 0;
    bool has_counts = false;
  };

  BlockBuilder create_builder(size_t word_count, BlockSink sink) {
    return {context_.get_memory(), word_count, get_block_capacity(word_count_ + 3), std::move(sink)};
  }

  BlockBuilder create_summary_builder(size_t word_count) {
    return create_builder(word_count, [this, word_count](BlockView& rows) { summaries_.write_rows(rows, word_count); });
  }

  // A series' counts are its first source. In the sorter, their first word is twice the bucket, plus 1 for retractions.
  void read_scan() {
    const SliceNumbering numbering = task_.summaries.numbering;
    std::map<uint32_t, Source> sources;  // By the first partition.
    std::vector<PartitionRange> ranges;
    for (const auto& [index, runs] : task_.runs) {
      const ReducedSeries& series = parameters_.series[index].series;
      const auto add_source = [&](uint32_t begin, uint32_t end) {
        sources.emplace(series.first_partition + begin, Source{sources.size(), begin == series.bucket_count});
        ranges.push_back({kSharedJob, numbering.get_range({kSharedJob, series.first_partition + begin}).begin,
                          numbering.get_range({kSharedJob, series.first_partition + end}).begin});
      };
      add_source(series.bucket_count, series.bucket_count + 1);
      for (const KeptRun& run : runs) {
        if (run.partition_index > 0) add_source(run.begin, run.end);
      }
    }
    std::ranges::sort(ranges, {}, &PartitionRange::begin);
    const std::unique_ptr<ChunkReader> reader = context_.open_input(parameters_.scan, ranges);
    BlockBuilder rows = create_builder(word_count_ + 3, std::bind_front(&ExternalSorter::add_block, &*slice_sorter_));
    std::vector<Word> record(word_count_ + 3);
    while (const Chunk* chunk = reader->read_next_chunk()) {
      const uint32_t partition = numbering.get_consumer_partition(chunk->partition).index;
      const Source source = std::prev(sources.upper_bound(partition))->second;
      std::ranges::fill(record, 0);
      record[0] = source.index;
      record[1] = numbering.get_slice_index(chunk->partition);
      add_scanned_rows(chunk->bytes, source.has_counts, record, rows);
    }
    rows.flush_rows();
  }

  // `record` starts with the source and the slice.
  void add_scanned_rows(ByteSpan chunk, bool has_counts, std::span<Word> record, BlockBuilder& rows) {
    const size_t row_count = decode_slice(chunk, block_).row_count;
    for (size_t row = 0; row < row_count; ++row) {
      if (!has_counts) {
        for (size_t word = 0; word <= word_count_; ++word) record[word + 2] = block_.get_mutable_words(word)[row];
        --record.back();
        rows.append_copies(record, 1);
        continue;
      }
      for (const Word is_retraction : {0, 1}) {
        record[2] = 2 * block_.get_words(0)[row] + is_retraction;
        record.back() = block_.get_words(1 + is_retraction)[row];
        rows.append_copies(record, record.back() != 0);
      }
    }
  }

  // Returns false if a summary is lost.
  bool add_counts(KeptSeries& kept, const SummarySeries& summaries, bool keeps_counts, SortedRowCursor& slices,
                  Word source_index) {
    std::vector<BucketCount>& counts = kept.series.counts;
    counts.resize(kept.series.bucket_count);
    const auto add_rows = [&](BlockView& rows) {
      for (size_t row = 0; row < rows.get_row_count(); ++row) {
        BucketCount& count = counts.at(std::max(rows.get_words(0)[row], kept.bucket_offset) - kept.bucket_offset);
        count.insertion_count += rows.get_words(1)[row];
        count.retraction_count += rows.get_words(2)[row];
      }
    };
    BlockBuilder builder = create_builder(kBucketRowWordCount, [&](BlockView& rows) {
      add_rows(rows);
      if (keeps_counts) summaries_.write_rows(rows, kBucketRowWordCount);
    });
    for (const uint32_t slice_index : summaries.slice_indexes) {
      if (keeps_counts) summaries_.get_access().start_partition(summaries, slice_index, 0);
      slices.visit_rows({source_index, slice_index}, [&](std::span<const Word> row) {
        std::array<Word, kBucketRowWordCount> record = {row[0] / 2 + kept.bucket_offset};
        record[1 + row[0] % 2] = row.back();
        builder.append_copies(record, 1);
      });
      builder.flush_rows();
      if (keeps_counts) summaries_.get_access().finish_partition();
    }
    return read_summaries(summaries, 0, [&] { add_rows(block_); });
  }

  // Keeps each slice's values of one partition, and sorts all values in `buckets`. Returns false if a summary is lost.
  bool add_values(const KeptSeries& kept, const SummarySeries& summaries, uint32_t partition_index,
                  std::span<const uint32_t> buckets, SortedRowCursor& slices, Word source_index) {
    BlockBuilder needed_rows =
        create_builder(word_count_ + 2, std::bind_front(&ExternalSorter::add_block, &*value_sorter_));
    BlockBuilder kept_rows = create_summary_builder(word_count_ + 1);
    std::vector<Word> record(word_count_ + 2);  // The bucket, the value and its count.
    const std::span<Word> row = std::span(record).subspan(1);
    const auto sort_needed_row = [&] {
      record[0] = kept.layout.find_bucket(row.first(word_count_));
      if (std::ranges::binary_search(buckets, record[0])) needed_rows.append_copies(record, 1);
    };
    const Word first_dense_value = kept.series.bounds[0].minimum;
    size_t dense_size = 0;
    const auto add_needed_row = [&] {
      row.back() = static_cast<Word>(decode_i64(row.back()));
      const Word offset = row[0] - first_dense_value;
      if (offset >= dense_counts_.size()) return sort_needed_row();
      dense_counts_[offset] += row.back();
      dense_size = std::max<size_t>(dense_size, offset + 1);
    };
    for (const uint32_t slice_index : summaries.slice_indexes) {
      summaries_.get_access().start_partition(summaries, slice_index, partition_index);
      slices.visit_rows({source_index, slice_index}, [&](std::span<const Word> netted_row) {
        if (netted_row.back() == 0) return;
        std::ranges::copy(netted_row, row.begin());
        row.back() = encode_i64(static_cast<int64_t>(row.back()));
        kept_rows.append_copies(row, 1);
        if (!buckets.empty()) add_needed_row();
      });
      kept_rows.flush_rows();
      summaries_.get_access().finish_partition();
    }
    const auto load_row = [&](size_t index) {
      for (size_t word = 0; word <= word_count_; ++word) row[word] = block_.get_mutable_words(word)[index];
      return row.first(word_count_);
    };
    const auto add_kept_rows = [&] {
      const auto find_bucket = [&](size_t index) { return kept.layout.find_bucket(load_row(index)); };
      const auto indexes = std::views::iota(0U, static_cast<uint32_t>(block_.get_row_count()));
      for (const size_t bucket : buckets) {
        for (const size_t index : std::ranges::equal_range(indexes, bucket, {}, find_bucket)) {
          load_row(index);
          add_needed_row();
        }
      }
    };
    const bool is_complete = buckets.empty() || read_summaries(summaries, partition_index, add_kept_rows);
    for (size_t offset = 0; offset < dense_size; ++offset) {
      row[0] = first_dense_value + offset;
      row[1] = std::exchange(dense_counts_[offset], 0);
      if (row[1] != 0) sort_needed_row();
    }
    needed_rows.flush_rows();
    return is_complete;
  }

  // Reads on after a loss, so that one repetition of the round replaces all lost summaries.
  bool read_summaries(const SummarySeries& summaries, uint32_t partition_index, const std::function<void()>& consume) {
    bool is_complete = true;
    for (const KeptSummary& kept : summaries.kept_summaries)
      is_complete &= summaries_.read_rows(summaries, kept, partition_index, block_, consume);
    return is_complete;
  }

  // Empties value_sorter_.
  void select_percentiles(std::span<const uint32_t> buckets, bool is_complete, PercentileSelector& selector) {
    SortedRowCursor values(*value_sorter_, word_count_ + 2);
    for (const uint32_t bucket : buckets) {
      selector.start_buckets(bucket);
      values.visit_rows({bucket},
                        [&](std::span<const Word> row) { selector.add_value(row.first(word_count_), row.back()); });
      if (is_complete) selector.finish_buckets(bucket + 1);
    }
  }

  TaskContext& context_;
  KeptRoundParameters parameters_;
  const KeptTaskParameters task_;
  const size_t word_count_;
  SummaryRows summaries_;
  Block block_;               // A decoded chunk.
  Array<Word> dense_counts_;  // All 0 between calls of add_values.
  std::unique_ptr<ExternalSorter> slice_sorter_;
  std::unique_ptr<ExternalSorter> value_sorter_;
};

}  // namespace

size_t get_kept_reducer_memory_bytes(const KeptRoundParameters& parameters) {
  const size_t word_count = get_word_count(parameters);
  size_t bucket_count = 0;
  size_t percentile_count = 0;
  for (const KeptSeries& kept : parameters.series) {
    bucket_count += kept.series.bucket_count;
    percentile_count += kept.series.percentiles.size();
  }
  return get_reducer_memory_bytes(word_count) + SummaryRows::kMemoryBytes + 2 * get_block_bytes(word_count + 3) +
         get_dense_value_count(word_count) * sizeof(Word) +
         bucket_count * (sizeof(BucketCount) + word_count * sizeof(Word)) +
         get_report_memory_bytes(get_match_bytes(percentile_count, word_count));
}

std::vector<WordBounds> get_slice_sorter_bounds(const KeptRoundParameters& parameters, const KeptTaskParameters& task) {
  std::vector<WordBounds> bounds(get_word_count(parameters) + 3, {0, 0});
  bounds[1].maximum = task.summaries.numbering.slice_count - 1;
  for (const auto& [index, runs] : task.runs) {
    const ReducedSeries& series = parameters.series[index].series;
    bounds[0].maximum += runs.size() + 1;
    bounds[2].maximum = std::max(bounds[2].maximum, 2 * Word{series.bucket_count});
    for (const auto& [united, other] : std::views::zip(bounds | std::views::drop(2), series.bounds))
      united.maximum = std::max(united.maximum, other.maximum);
  }
  bounds.back() = {};
  return bounds;
}

Bytes select_kept_percentiles(TaskContext& context) { return KeptSeriesReducer(context).reduce_series(); }

}  // namespace tercet
