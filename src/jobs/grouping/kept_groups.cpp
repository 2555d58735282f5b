#include "jobs/grouping/kept_groups.h"

#include "jobs/sorted_row_cursor.h"
#include "jobs/summary_rows.h"
#include "jobs/task_sorter.h"
#include "sort/slice.h"

namespace tercet {
namespace {

class KeptGroupMerger {
 public:
  KeptGroupMerger(TaskContext& context, const GroupReduceParameters& parameters, ExternalSorter& sorter)
      : context_(context),
        parameters_(parameters),
        sorter_(sorter),
        summaries_(context, kept_.summaries),
        block_(context.get_memory(), word_count_ + 1) {}

  SummaryReport merge_groups() {
    keep_slices(*sort_slices());
    for (const KeptSummary& kept : series_.kept_summaries) add_summary(kept);
    return summaries_.get_access().get_report();
  }

 private:
  // The sorter's records start with the slice's index.
  std::unique_ptr<ExternalSorter> sort_slices() {
    const SliceNumbering numbering = kept_.summaries.numbering;
    std::vector<WordBounds> bounds = {{0, numbering.slice_count - 1}};
    bounds.append_range(spec_.list_row_bounds(parameters_.has_items));
    auto sorter = create_task_sorter(context_, spec_.job, std::move(bounds), 0, parameters_.sorter_bytes);
    BlockProjection records(word_count_ + 1);
    for (size_t word = 0; word <= word_count_; ++word)
      records.set_words((word + 1) % (word_count_ + 1), block_.get_words(word));
    const PartitionRange range = numbering.get_range({spec_.job, context_.get_task_index()});
    const auto reader = context_.open_input(parameters_.input, {&range, 1});
    while (const Chunk* chunk = reader->read_next_chunk()) {
      records.set_row_count(decode_slice(chunk->bytes, block_).row_count);
      std::fill_n(block_.get_mutable_words(word_count_), records.get_row_count(),
                  numbering.get_slice_index(chunk->partition));
      sorter->add_block(records);
    }
    return sorter;
  }

  void keep_slices(ExternalSorter& slice_sorter) {
    SortedRowCursor slices(slice_sorter, word_count_ + 1);
    BlockBuilder builder(context_.get_memory(), word_count_, get_block_capacity(word_count_), [&](BlockView& rows) {
      summaries_.write_rows(rows, word_count_);
      sorter_.add_block(rows);
    });
    for (const uint32_t slice_index : series_.slice_indexes) {
      summaries_.get_access().start_partition(series_, slice_index, context_.get_task_index());
      std::vector<Word> group;
      slices.visit_rows({slice_index}, [&](Row row) {
        if (!group.empty() && std::ranges::equal(row.first(key_word_count_), Row(group).first(key_word_count_))) {
          for (size_t word = key_word_count_; word < word_count_; ++word) group[word] += decode_i64(row[word]);
          return;
        }
        if (!group.empty()) builder.append_copies(group, 1);
        group.assign_range(row);
      });
      if (!group.empty()) builder.append_copies(group, 1);
      builder.flush_rows();
      summaries_.get_access().finish_partition();
    }
  }

  void add_summary(const KeptSummary& kept) {
    BlockBuilder builder(context_.get_memory(), word_count_, get_block_capacity(word_count_),
                         std::bind_front(&ExternalSorter::add_block, &sorter_));
    std::vector<Word> row(word_count_);
    const auto add_own_rows = [&] {
      if (kept.partition_count == kept_.task_count) return sorter_.add_block(block_);
      for (size_t index = 0; index < block_.get_row_count(); ++index) {
        copy_record(block_, index, row);
        if (choose_hashed_partition(Row(row).first(key_word_count_), kept_.task_count) == context_.get_task_index())
          builder.append_copies(row, 1);
      }
    };
    const auto [first_partition, end_partition] = kept.find_partitions(context_.get_task_index(), kept_.task_count);
    for (uint32_t partition = first_partition; partition < end_partition; ++partition)
      summaries_.read_rows(series_, kept, partition, block_, add_own_rows);
    builder.flush_rows();
  }

  TaskContext& context_;
  const GroupReduceParameters& parameters_;
  const GroupingSpec& spec_ = parameters_.spec;
  const KeptGroups& kept_ = parameters_.kept.value();
  const SummarySeries& series_ = kept_.summaries.series.at(0);
  const size_t word_count_ = spec_.list_row_bounds(parameters_.has_items).size();
  const size_t key_word_count_ = spec_.get_key_word_count(parameters_.has_items);
  ExternalSorter& sorter_;
  SummaryRows summaries_;
  Block block_;  // A decoded chunk, and then its slice's index.
};

}  // namespace

SummaryReport merge_kept_groups(TaskContext& context, const GroupReduceParameters& parameters, ExternalSorter& sorter) {
  return KeptGroupMerger(context, parameters, sorter).merge_groups();
}

size_t get_kept_groups_bytes(size_t word_count) { return SummaryRows::kMemoryBytes + get_block_bytes(word_count + 1); }

}  // namespace tercet
