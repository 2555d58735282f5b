#include "base/message.h"
#include "jobs/row_chunk.h"
#include "jobs/task_sorter.h"
#include "jobs/top/tasks.h"
#include "sort/block_builder.h"
#include "sort/row_layout.h"

namespace tercet {
namespace {

// Adds up the rows of one partition, and keeps the first of them.
class RowMerger {
 public:
  RowMerger(TaskContext& context, const TopMergeParameters& parameters)
      : context_(context), parameters_(parameters), key_word_count_(parameters.key_bounds.size()) {}

  TopReport merge_rows() {
    std::vector<WordBounds> bounds = parameters_.key_bounds;
    bounds.emplace_back();
    const auto sorter = create_task_sorter(context_, parameters_.job, std::move(bounds), 1, parameters_.sorter_bytes);
    read_input(*sorter);
    std::vector<Word> row(key_word_count_ + 1);
    std::vector<const Word*> columns(row.size());
    report_.rows.reserve(parameters_.limit * row.size());
    while (BlockView* block = sorter->read_next_block()) {
      for (size_t word = 0; word < row.size(); ++word) columns[word] = block->get_words(word);
      for (size_t index = 0, row_count = block->get_row_count(); index < row_count; ++index) {
        for (size_t word = 0; word < row.size(); ++word) row[word] = columns[word][index];
        if (!threshold_.empty() && is_row_less(threshold_.data(), row.data(), key_word_count_)) {
          report_.is_complete = report_.output_record_count >= parameters_.limit;
          return std::move(report_);
        }
        add_row(std::span(row).first(key_word_count_), static_cast<int64_t>(row.back()));
      }
    }
    report_.is_complete = threshold_.empty() || report_.output_record_count >= parameters_.limit;
    return std::move(report_);
  }

 private:
  void read_input(ExternalSorter& sorter) {
    const uint32_t index = context_.get_task_index();
    const PartitionRange range{parameters_.job, index,
                               parameters_.has_candidates ? uint32_t{kCandidatePartitionCount} : index + 1};
    const auto reader = context_.open_input(parameters_.input, {&range, 1});
    Block block(context_.get_memory(), key_word_count_ + 1);
    while (const Chunk* chunk = reader->read_next_chunk()) {
      if (chunk->partition.index != index) {
        const auto [net_record_count, threshold] = decode_message<CandidateSummary>(chunk->bytes);
        report_.net_record_count += net_record_count;
        if (threshold_.empty() || (!threshold.empty() && threshold < threshold_)) threshold_ = threshold;
        continue;
      }
      decode_slice(chunk->bytes, block);
      // The sorter adds counts in two's complement.
      for (Word& count : std::span(block.get_mutable_words(key_word_count_), block.get_row_count()))
        count = decode_i64(count);
      sorter.add_block(block);
    }
  }

  void add_row(std::span<const Word> key, int64_t count) {
    if (!parameters_.has_candidates)
      report_.net_record_count += parameters_.is_net || key.back() == parameters_.insertion_word ? count : -count;
    if (count == 0 || (count < 0 && parameters_.drops_unmatched)) return;
    std::vector<Word>& rows = report_.rows;
    if (report_.output_record_count < parameters_.limit) {
      rows.append_range(key);
      rows.push_back(encode_i64(count));
    } else if (is_row_equal(key.data(), &rows[rows.size() - key.size() - 1], parameters_.rank_word_count)) {
      rows.back() += decode_i64(rows.back()) < 0 ? -std::abs(count) : std::abs(count);
    }
    report_.output_record_count += std::abs(count);
  }

  TaskContext& context_;
  const TopMergeParameters& parameters_;
  size_t key_word_count_;
  std::vector<Word> threshold_;  // The lowest of the summaries'.
  TopReport report_;
};

void write_rows(TaskContext& context, const TopMergeParameters& parameters, std::span<const Word> rows) {
  const size_t word_count = parameters.key_bounds.size() + 1;
  const CombinerOptions options{.job = parameters.job,
                                .key_word_count = static_cast<uint32_t>(word_count - 1),
                                .value_count = 1,
                                .row_capacity = RowCombiner::kBatchRowCount};
  RowCombiner combiner(context, options);
  for (; !rows.empty(); rows = rows.subspan(word_count)) combiner.append_row(rows.first(word_count));
  combiner.flush_rows();
}

}  // namespace

Bytes run_top_merge(TaskContext& context) {
  const auto parameters = decode_message<TopMergeParameters>(context.get_stage_parameters());
  TopReport report = RowMerger(context, parameters).merge_rows();
  if (!parameters.is_last) write_rows(context, parameters, std::exchange(report.rows, {}));
  return encode_message(report);
}

size_t get_top_merge_bytes(const TopMergeParameters& parameters) {
  // The worker's copies of a report reuse the ended task's memory.
  constexpr size_t kReportCopyCount = 5;
  const size_t word_count = parameters.key_bounds.size() + 1;
  const size_t report_bytes = parameters.limit * word_count * sizeof(Word);
  const size_t input_bytes = parameters.sorter_bytes + ChunkReader::kMemoryBytes + get_block_bytes(word_count);
  const size_t output_bytes = RowCombiner::get_fixed_bytes(word_count, 1) +
                              RowCombiner::kBatchRowCount * RowCombiner::get_bytes_per_row(word_count);
  return std::max(report_bytes + std::max(input_bytes, output_bytes),
                  parameters.is_last ? kReportCopyCount * report_bytes : 0);
}

}  // namespace tercet
