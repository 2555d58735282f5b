// A round's task sorts its partition, on disk if necessary, and then sees each group's rows consecutively.
#include <numeric>
#include <ranges>

#include "base/message.h"
#include "jobs/grouping/kept_groups.h"
#include "jobs/grouping/top_rows.h"
#include "jobs/quantiles/order_job.h"
#include "jobs/task_sorter.h"
#include "planning/reuse_context.h"
#include "sort/row_layout.h"
#include "sort/slice.h"

namespace tercet {
namespace {

std::unique_ptr<ExternalSorter> sort_partitions(TaskContext& context, StageId input, PartitionRange range,
                                                const std::vector<WordBounds>& bounds, size_t sorter_bytes) {
  auto sorter = create_task_sorter(context, range.job, bounds, 0, sorter_bytes);
  const auto reader = context.open_input(input, {&range, 1});
  Block block(context.get_memory(), bounds.size());
  while (const Chunk* chunk = reader->read_next_chunk()) {
    // The plan repeats a round that reports a loss, but does not see the report of a task that is recomputed later.
    check_input(chunk->bytes.size() != kLostSummaryChunk.size(), "{}", kLostSummaryMessage);
    decode_slice(chunk->bytes, block);
    sorter->add_block(block);
  }
  return sorter;
}

// A cursor over a sorter's rows, with the rows of each key added up.
class SortedInput {
 public:
  SortedInput(std::unique_ptr<ExternalSorter> sorter, size_t word_count, size_t key_word_count)
      : sorter_(std::move(sorter)), key_word_count_(key_word_count), columns_(word_count), row_(word_count) {
    load_block();
    advance_row();
  }

  bool has_row() const { return has_row_; }
  bool has_row_of(Row key) const { return has_row_ && is_row_equal(row_.data(), key.data(), key.size()); }
  Row get_row() const { return row_; }
  Row get_values() const { return get_row().subspan(key_word_count_); }

  void advance_row() {
    has_row_ = block_row_count_ > 0;
    if (!has_row_) return;
    for (size_t word = 0, row = next_row_; word < row_.size(); ++word) row_[word] = columns_[word][row];
    while (true) {
      if (++next_row_ == block_row_count_) load_block();
      if (block_row_count_ == 0) return;
      for (size_t word = key_word_count_; word-- > 0;) {
        if (columns_[word][next_row_] != row_[word]) return;
      }
      for (size_t word = key_word_count_; word < row_.size(); ++word)
        row_[word] += decode_i64(columns_[word][next_row_]);
    }
  }

 private:
  void load_block() {
    BlockView* block = sorter_->read_next_block();
    next_row_ = 0;
    block_row_count_ = block == nullptr ? 0 : block->get_row_count();
    for (size_t word = 0; block != nullptr && word < row_.size(); ++word) columns_[word] = block->get_words(word);
  }

  std::unique_ptr<ExternalSorter> sorter_;
  size_t key_word_count_;
  std::vector<const Word*> columns_;
  size_t block_row_count_ = 0;  // 0 after the last block.
  size_t next_row_ = 0;
  std::vector<Word> row_;
  bool has_row_ = false;
};

size_t get_ranked_word_count(const GroupingSpec& spec) {
  return spec.bin_count > 0 ? encode_decimal128(0).size() : spec.item_bounds.size();
}

// Selects the percentiles of one group after another. The ranks are known only after a group's last value.
class PercentileSelector {
 public:
  PercentileSelector(TaskContext& context, const GroupingSpec& spec, size_t sorter_bytes)
      : percentiles_(spec.percentiles),
        ascending_indexes_(percentiles_.size()),
        word_count_(get_ranked_word_count(spec)),
        record_(word_count_ + 1),
        sorter_(create_task_sorter(context, spec.job, std::vector<WordBounds>(record_.size()), 1, sorter_bytes)),
        builder_(context.get_memory(), record_.size(), get_block_capacity(record_.size()),
                 [this](BlockView& block) { sorter_->add_block(block); }) {
    std::ranges::iota(ascending_indexes_, 0);
    std::ranges::sort(ascending_indexes_, is_percentile_below, [&](size_t index) { return percentiles_[index]; });
  }

  void add_value(Row value, int64_t weight) {
    *std::ranges::copy(value, record_.begin()).out = weight;
    builder_.append_copies(record_, 1);
    total_weight_ += weight;
  }
  int64_t get_total_weight() const { return total_weight_; }

  // Writes the percentiles in request order if the total weight is positive, and discards the values.
  void select_values(std::span<Word> output) {
    builder_.flush_rows();
    auto next = total_weight_ > 0 ? ascending_indexes_.begin() : ascending_indexes_.end();
    const auto compute_next_rank = [&]() -> int64_t {
      return next == ascending_indexes_.end() ? INT64_MAX : compute_percentile_rank(percentiles_[*next], total_weight_);
    };
    int64_t rank = compute_next_rank();
    int64_t cumulative_weight = 0;
    while (BlockView* block = sorter_->read_next_block()) {
      const std::span weights(block->get_words(word_count_), block->get_row_count());
      for (size_t row = 0; row < weights.size(); ++row) {
        cumulative_weight += static_cast<int64_t>(weights[row]);
        for (; cumulative_weight >= rank; ++next, rank = compute_next_rank())
          copy_record(*block, row, output.subspan(*next * word_count_, word_count_));
      }
    }
    total_weight_ = 0;
  }

 private:
  std::span<const Decimal> percentiles_;
  std::vector<size_t> ascending_indexes_;
  size_t word_count_;
  std::vector<Word> record_;  // A value and its weight.
  std::unique_ptr<ExternalSorter> sorter_;
  BlockBuilder builder_;
  int64_t total_weight_ = 0;
};

class GroupReducer {
 public:
  GroupReducer(TaskContext& context, const GroupReduceParameters& parameters, uint32_t first_partition,
               uint32_t partition_count)
      : context_(context),
        parameters_(parameters),
        input_(sort_input({spec_.job, first_partition, first_partition + partition_count}),
               spec_.list_row_bounds(parameters_.has_items).size(), spec_.get_key_word_count(parameters_.has_items)) {
    if (parameters_.output) combiner_.emplace(context, *parameters_.output);
    if (parameters_.part_layout) writer_.emplace(context, *parameters_.part_layout);
  }

  GroupReport reduce_groups() {
    if (!report_.summaries.lost_ids.empty()) {
      if (combiner_) combiner_->mark_lost_summary();
    } else if (parameters_.forwards_rows) {
      forward_rows();
    } else if (parameters_.split) {
      write_pieces(*parameters_.split);
    } else {
      spec_.percentiles.empty() ? compute_totals() : compute_percentiles();
    }
    if (combiner_) combiner_->flush_rows();
    if (writer_) writer_->flush_rows();
    return std::move(report_);
  }

 private:
  std::unique_ptr<ExternalSorter> sort_input(PartitionRange range) {
    const std::vector<WordBounds> bounds = spec_.list_row_bounds(parameters_.has_items);
    if (!parameters_.kept) return sort_partitions(context_, parameters_.input, range, bounds, parameters_.sorter_bytes);
    auto sorter = create_task_sorter(context_, spec_.job, bounds, 0, parameters_.sorter_bytes);
    report_.summaries = merge_kept_groups(context_, parameters_, *sorter);
    return sorter;
  }

  void forward_rows() {
    for (; input_.has_row(); input_.advance_row()) {
      report_.net_record_count += decode_i64(input_.get_values()[0]);
      combiner_.value().append_row(input_.get_row());
    }
  }

  void compute_totals() {
    std::optional<TopRows> top_rows;
    if (spec_.limit && parameters_.has_whole_groups)
      top_rows.emplace(context_.get_memory(), spec_, [this](Row row) { write_totals(row); });
    std::vector<Word> group(key_word_count_ + spec_.value_bounds.size());
    const std::span key = std::span(group).first(key_word_count_);
    const std::span values = std::span(group).subspan(key_word_count_);
    while (input_.has_row()) {
      std::copy_n(input_.get_row().begin(), key.size(), key.begin());
      std::ranges::fill(values, encode_i64(0));
      do {
        const Row added_values = input_.get_values();
        for (size_t index = 0; index < added_values.size(); ++index) values[index] += decode_i64(added_values[index]);
        if (parameters_.has_items) values.back() += decode_i64(added_values[0]) != 0;
        input_.advance_row();
      } while (input_.has_row_of(key));
      report_.net_record_count += decode_i64(values[0]);
      if (std::ranges::any_of(spec_.figures, [&](Figure figure) { return spec_.compute_figure(figure, values) != 0; }))
        top_rows ? top_rows->add_row(group) : write_totals(group);
    }
    if (top_rows) top_rows->flush_rows();
  }

  void write_totals(Row group) {
    ++report_.output_row_count;
    if (combiner_) return combiner_->append_row(group);
    if (!writer_) return report_.rows.push_back({std::from_range, group});
    const Row values = group.subspan(key_word_count_);
    output_words_.clear();
    for (const Figure figure : spec_.figures) {
      if (figure.is_sum) {
        output_words_.append_range(encode_decimal128(spec_.compute_figure(figure, values)));
      } else {
        output_words_.push_back(values[figure.first_value]);
      }
    }
    writer_->append_group(group, output_words_);
  }

  auto compute_bin_sum() const {
    return encode_decimal128(spec_.compute_figure(spec_.figures.back(), input_.get_values()));
  }
  Row get_item() const { return input_.get_row().subspan(key_word_count_, spec_.item_bounds.size()); }

  void write_pieces(const GroupSplit& split) {
    PieceWriter writer(context_, spec_.job, get_ranked_word_count(spec_), spec_.slice_rank_count);
    while (input_.has_row()) {
      const uint32_t group_index = split.find_group(input_.get_row().data()).value();
      writer.start_piece(group_index);
      for (const Row key = split.get_group_key(group_index); input_.has_row_of(key); input_.advance_row()) {
        const int64_t count = decode_i64(input_.get_values()[0]);
        spec_.bin_count > 0 ? writer.add_bin(compute_bin_sum(), count) : writer.add_value(get_item(), count);
      }
      report_.pieces.push_back(writer.finish_piece());
    }
  }

  void compute_percentiles() {
    std::vector<SplitGroup> split_groups;
    if (parameters_.pieces_stage)
      split_groups = decode_message<std::vector<SplitGroup>>(context_.get_task_parameters());
    auto split_group = split_groups.begin();
    PercentileSelector selector(context_, spec_, parameters_.sorter_bytes);
    std::vector<Word> key;
    output_words_.resize(1 + spec_.percentiles.size() * get_ranked_word_count(spec_));
    while (input_.has_row()) {
      key.assign_range(input_.get_row().first(key_word_count_));
      for (; split_group != split_groups.end() && split_group->key < key; ++split_group)
        write_split_group(*split_group, selector);
      int64_t count = 0;
      for (; input_.has_row_of(key); input_.advance_row()) {
        const int64_t item_count = decode_i64(input_.get_values()[0]);
        count += item_count;
        spec_.bin_count > 0 ? selector.add_value(compute_bin_sum(), 1) : selector.add_value(get_item(), item_count);
      }
      select_percentiles(selector);
      write_percentiles(key, count);
    }
    for (; split_group != split_groups.end(); ++split_group) write_split_group(*split_group, selector);
  }

  void write_split_group(const SplitGroup& group, PercentileSelector& selector) {
    const size_t word_count = get_ranked_word_count(spec_);
    const auto visit_slices = [&](const auto& visit) {
      read_slices(context_, parameters_.pieces_stage.value(), spec_.job, group, word_count, visit);
    };
    if (spec_.bin_count > 0) {
      std::vector<Word> sum(word_count);
      visit_slices([&](uint32_t /*partition*/, BlockView& rows) {
        for (size_t row = 0; row < rows.get_row_count(); ++row) {
          copy_record(rows, row, sum);
          selector.add_value(sum, 1);
        }
      });
      select_percentiles(selector);
    } else {
      std::vector<size_t> missing_indexes(std::from_range, std::views::iota(size_t{0}, group.locations.size()));
      visit_slices([&](uint32_t partition, BlockView& rows) {
        const std::span counts(rows.get_words(word_count), rows.get_row_count());
        std::erase_if(missing_indexes, [&](size_t index) {
          const RankLocation location = group.locations[index];
          if (location.partition != partition) return false;
          const size_t row = std::ranges::lower_bound(counts, static_cast<Word>(location.rank)) - counts.begin();
          if (row == counts.size()) return false;
          copy_record(rows, row, std::span(output_words_).subspan(1 + index * word_count, word_count));
          return true;
        });
      });
      check_invariant(missing_indexes.empty(), "{} percentiles are missing from their slices", missing_indexes.size());
    }
    write_percentiles(group.key, group.net_count);
  }

  void select_percentiles(PercentileSelector& selector) {
    if (spec_.bin_count > 0)
      selector.add_value(encode_decimal128(0), static_cast<int64_t>(spec_.bin_count) - selector.get_total_weight());
    selector.select_values(std::span(output_words_).subspan(1));
  }

  void write_percentiles(const std::vector<Word>& key, int64_t count) {
    report_.net_record_count += count;
    if (count < 0 && report_.negative_group.empty()) report_.negative_group = key;
    if (count <= 0) return;
    output_words_[0] = encode_i64(count);
    writer_.value().append_group(key, output_words_);
    ++report_.output_row_count;
  }

  TaskContext& context_;
  const GroupReduceParameters& parameters_;
  const GroupingSpec& spec_ = parameters_.spec;
  const size_t key_word_count_ = spec_.group_bounds.size();
  GroupReport report_;
  SortedInput input_;
  std::optional<RowCombiner> combiner_;
  std::optional<GroupWriter> writer_;
  std::vector<Word> output_words_;  // Of the columns that follow the terms.
};

Bytes reduce_groups(TaskContext& context) {
  auto parameters = decode_message<GroupReduceParameters>(context.get_stage_parameters());
  if (parameters.kept && context.get_task_index() > 0) parameters.kept->summaries.counted_scans.clear();
  const auto reduce_partitions = [&](uint32_t first_partition, uint32_t partition_count) {
    return GroupReducer(context, parameters, first_partition, partition_count).reduce_groups();
  };
  if (!parameters.has_ranked_input)
    return encode_message(reduce_partitions(parameters.first_partition + context.get_task_index(), 1));

  // The leading rows hold the whole result if its last row precedes the best of the other rows.
  const GroupingSpec& spec = parameters.spec;
  const RowLimit& limit = spec.limit.value();
  const auto get_output_order = [&](const std::vector<Word>& row) {
    return std::pair(-spec.compute_figure(limit.figure, Row(row).subspan(spec.group_bounds.size())), row);
  };
  std::vector<std::vector<Word>> boundary_rows = reduce_partitions(kBoundaryPartition, 1).rows;
  if (!boundary_rows.empty()) boundary_rows.resize(1);
  if (const GroupReport report = reduce_partitions(kLeadingPartition, 1);
      boundary_rows.empty() || (report.rows.size() == limit.row_count &&
                                get_output_order(report.rows.back()) < get_output_order(boundary_rows[0]))) {
    return encode_message(report);
  }
  return encode_message(reduce_partitions(0, kRankPartitionCount));
}

Bytes choose_group_splitters(TaskContext& context) {
  const auto parameters = decode_message<GroupSplitterParameters>(context.get_stage_parameters());
  const size_t word_count = parameters.get_retained_word_count();
  SortedInput input(sort_partitions(context, parameters.input, {parameters.job, 0, 1}, parameters.key_bounds,
                                    parameters.sorter_bytes),
                    parameters.key_bounds.size(), parameters.key_bounds.size());
  // Retains every `interval`-th key, and doubles the interval whenever the array is full.
  const size_t capacity = parameters.get_retained_key_count();
  Array<Word> keys(context.get_memory(), capacity * word_count);
  uint64_t key_count = 0;
  uint64_t interval = 1;
  for (; input.has_row(); input.advance_row(), ++key_count) {
    if (key_count == capacity * interval) {
      for (size_t index = 1; index < capacity / 2; ++index)
        std::copy_n(&keys[2 * index * word_count], word_count, &keys[index * word_count]);
      interval *= 2;
    }
    if (key_count % interval == 0)
      std::copy_n(input.get_row().begin(), word_count, &keys[key_count / interval * word_count]);
  }
  const uint64_t part_count =
      std::max(parameters.min_part_count,
               parameters.choose_part_count(static_cast<double>(key_count) * parameters.rows_per_key));
  std::vector<Word> splitters;
  const Word* previous = keys.data();
  const auto add_splitter = [&](uint64_t key_index) {
    const Word* key = &keys[key_index / interval * word_count];
    if (!is_row_equal(std::exchange(previous, key), key, parameters.splitter_word_count))
      splitters.append_range(Row(key, parameters.splitter_word_count));
  };
  for (uint64_t part = 1; part < part_count && key_count > 0; ++part) add_splitter(key_count * part / part_count);
  if (splitters.empty() && parameters.min_part_count > 1 && key_count > 0) add_splitter(key_count - 1);
  if (const auto& policy = parameters.split_policy) {
    const SampledKeys sampled_keys{.words = Row(keys.data(), divide_rounding_up(key_count, interval) * word_count),
                                   .word_count = word_count,
                                   .group_word_count = parameters.splitter_word_count,
                                   .rows_per_key = parameters.rows_per_key * static_cast<double>(interval)};
    if (const auto ranges = split_large_groups(sampled_keys, splitters, part_count, *policy))
      return encode_message(*ranges);
  }
  return encode_message(GroupRanges{.splitters = std::move(splitters)});
}

}  // namespace

uint32_t GroupSplitterParameters::choose_part_count(double row_count) const {
  constexpr double kPreferredPartRowCount = 4e6;
  return static_cast<uint32_t>(std::min<double>({row_count / kMinGroupTaskRowCount, static_cast<double>(max_part_count),
                                                 std::max<double>(slot_count, row_count / kPreferredPartRowCount)}));
}

size_t get_group_input_bytes(size_t word_count) { return ChunkReader::kMemoryBytes + get_block_bytes(word_count); }

size_t get_group_reduce_bytes(const GroupReduceParameters& parameters) {
  const GroupingSpec& spec = parameters.spec;
  size_t size = get_group_input_bytes(spec.list_row_bounds(parameters.has_items).size());
  if (parameters.kept) size += get_kept_groups_bytes(spec.list_row_bounds(parameters.has_items).size());
  if (spec.limit && parameters.has_whole_groups) size += TopRows::get_memory_bytes(spec);
  if (!spec.percentiles.empty()) size += get_block_bytes(get_ranked_word_count(spec) + 1);
  // Reading slices takes less memory than writing them.
  if (spec.slice_rank_count > 0) size += PieceWriter::get_memory_bytes(get_ranked_word_count(spec));
  if (parameters.part_layout) size += GroupWriter::get_memory_bytes(*parameters.part_layout);
  if (!spec.limit || parameters.part_layout || parameters.output) return size;
  // The report, and its encoding.
  size += 2 * TopRows::get_memory_bytes(spec);
  // The worker's copies reuse the ended task's memory, the sorter's included, and the allowance for small reports.
  constexpr size_t kWorkerCopyCount = 5;
  const size_t word_count = spec.list_row_bounds(false).size();
  const size_t copy_bytes = kWorkerCopyCount * spec.limit->row_count * word_count * sizeof(Word);
  const size_t reused_bytes = ExternalSorter::get_min_memory_bytes(word_count) + kMaxBatchedReportBytes;
  return std::max(size, copy_bytes - std::min(copy_bytes, reused_bytes));
}

TaskFunctionTable list_grouping_task_functions() {
  return {{"grouping.scan", create_group_scan},
          {"grouping.splitters", choose_group_splitters},
          {"grouping.reduce", reduce_groups}};
}

}  // namespace tercet
