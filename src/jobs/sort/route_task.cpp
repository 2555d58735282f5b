#include <deque>
#include <ranges>

#include "base/failpoint.h"
#include "base/hash.h"
#include "base/message.h"
#include "jobs/sort/slice_exchange.h"
#include "jobs/sort/sort_selector.h"
#include "jobs/sort/tasks.h"
#include "sort/partition_buffer.h"

namespace tercet {
namespace {

// Consecutive multiples of this constant are spread evenly modulo 2^32.
constexpr uint32_t kPositionIncrement = 0x9E3779B9;

// What the threads share about one sort. Its ranges are numbered as in `tree`.
struct RoutingTable {
  RoutingTable(MemoryBudget& budget, const Schema& schema, const RoutedSort& sort)
      : sort(sort),
        terms(budget, schema, sort.spec.terms),
        layout(sort.spec.list_routing_bounds()),
        tree(budget, sort.splitters, layout.get_stride(), sort.get_tree_range_count()) {}

  // Such a range has no rows of its own. Under `net`, it outputs a share of the copies of its splitter.
  bool is_counted_range(size_t range) const {
    return sort.spec.is_net && range > 0 && range < tree.get_range_count() - 1 &&
           is_row_equal(tree.get_splitter(range - 1), tree.get_splitter(range), layout.get_stride());
  }

  PartitionBufferOptions get_buffer_options() const {
    const size_t first_range =
        size_t{sort.window.first_part} * sort.shape.counts.ranges_per_part - sort.leading_omitted_count;
    size_t end_range = first_range + sort.get_window_range_count();
    // The copies for counted ranges fall into the range after them, which can belong to a later window.
    while (is_counted_range(end_range - 1)) ++end_range;
    return {.row_capacity = sort.buffer_row_count,
            .max_sink_row_count = SliceWriter::get_max_row_count(sort.spec.get_word_count()),
            .first_range = first_range,
            .end_range = end_range};
  }

  const RoutedSort& sort;
  TermEvaluator terms;
  RowLayout layout;
  SplitterTree tree;
  // A planted bug, for tests of the verification: every range ends one splitter late.
  bool has_wrong_splitters = evaluate_failpoint("bug.mix_splitters");
};

struct CopyCounts {
  uint64_t insertion_count = 0;
  uint64_t retraction_count = 0;
};

// One thread's routing of one sort.
class Router {
 public:
  Router(MemoryBudget& budget, const RoutingTable& table, SliceWriter& writer)
      : table_(table),
        spec_(table.sort.spec),
        writer_(writer),
        slice_(budget, spec_.get_word_count()),
        copy_counts_(budget, spec_.is_net ? table.tree.get_range_count() : 0),
        buffer_(budget, table.layout, table.tree, table.get_buffer_options(),
                std::bind_front(&Router::write_range, this)) {}

  // `records` holds sort records, then their positions.
  void route_block(BlockView& records) { buffer_.add_block(records); }

  void finish_routing() {
    buffer_.flush_rows();
    for (size_t range = 0; range < copy_counts_.size(); ++range) {
      if (copy_counts_[range].insertion_count + copy_counts_[range].retraction_count > 0) write_copy_counts(range);
    }
  }

 private:
  void write_slice(size_t range, uint32_t flags, BlockView& block, size_t word_count) {
    range += table_.sort.leading_omitted_count;
    if (table_.has_wrong_splitters && range > 0) --range;
    const uint32_t ranges_per_part = table_.sort.shape.counts.ranges_per_part;
    const auto part = static_cast<uint32_t>(range / ranges_per_part);
    if (part < table_.sort.window.first_part || part >= table_.sort.window.end_part) return;
    writer_.write_slice({spec_.get_first_job(), part}, flags | range % ranges_per_part, block, word_count);
  }

  void write_range(size_t range, const Word* rows, std::span<uint32_t> indexes) {
    if (table_.is_counted_range(range - 1)) indexes = count_frequent_record(range, rows, indexes);
    if (indexes.empty()) return;
    table_.layout.unpack_rows(rows, buffer_.extend_indexes(indexes), indexes.size(), slice_);
    write_slice(range, 0, slice_, spec_.get_word_count());
  }

  // A record that equals several splitters would overload the range after them, since `net` has no position. Its
  // copies are counted instead. Returns the indexes of the other rows.
  std::span<uint32_t> count_frequent_record(size_t range, const Word* rows, std::span<uint32_t> indexes) {
    const size_t stride = table_.layout.get_stride();
    const Word* retraction = table_.tree.get_splitter(range - 1);
    std::vector<Word> insertion(retraction, retraction + stride);
    const RowField& sign_field = table_.layout.get_last_field();
    insertion[sign_field.row_word] |= Word{1} << sign_field.row_shift;
    size_t other_count = 0;
    for (const uint32_t index : indexes) {
      if (is_row_equal(rows + index * stride, insertion.data(), stride)) {
        ++copy_counts_[range].insertion_count;
      } else if (is_row_equal(rows + index * stride, retraction, stride)) {
        ++copy_counts_[range].retraction_count;
      } else {
        indexes[other_count++] = index;
      }
    }
    return indexes.first(other_count);
  }

  // Sends the counts of `range` to each of the counted ranges before it.
  void write_copy_counts(size_t range) {
    size_t first_range = range - 1;
    while (table_.is_counted_range(first_range - 1)) --first_range;
    table_.layout.unpack_rows(table_.tree.get_splitter(range - 1), std::array{uint32_t{0}}, 1, slice_);
    std::vector<Word> record(spec_.get_word_count());
    copy_record(slice_, 0, record);
    const auto [insertion_count, retraction_count] = copy_counts_[range];
    record.append_range(std::array<Word, kCountWordCount>{insertion_count, retraction_count, 0, range - first_range});
    BlockProjection block(record.size());
    for (size_t word = 0; word < record.size(); ++word) block.set_words(word, &record[word]);
    block.set_row_count(1);
    for (Word& share = record[record.size() - 2]; first_range + share < range; ++share) {
      write_slice(first_range + share, kCountedTag, block, record.size());
    }
  }

  const RoutingTable& table_;
  const SortSpec& spec_;
  SliceWriter& writer_;
  Block slice_;
  Array<CopyCounts> copy_counts_;  // By range.
  PartitionBuffer buffer_;
};

// A sort record with terms can be wider than the dataset's, so a Block of it can have too few rows.
size_t get_block_stride(const Schema& schema) {
  return get_block_bytes(schema.get_word_count()) / schema.get_word_count() / sizeof(Word);
}

size_t count_max_words(const auto& specs) {
  return std::ranges::max(specs | std::views::transform(&SortSpec::get_word_count));
}

// Returns the first row in the range of `scanned` whose key is at least `key`.
size_t find_key_row(const SortSpec& spec, const ScannedBlock& scanned, std::span<const Word> key) {
  const auto words = std::span(spec.source_words).subspan(spec.get_partition_word_count(), key.size());
  const auto rows = std::views::iota(scanned.begin_row, scanned.end_row);
  return scanned.begin_row +
         static_cast<size_t>(std::ranges::partition_point(rows,
                                                          [&](size_t row) {
                                                            return std::ranges::lexicographical_compare(
                                                                words, key, {}, [&](uint32_t word) {
                                                                  return scanned.block->get_words(word)[row];
                                                                });
                                                          }) -
                             rows.begin());
}

// Returns those of the ascending `rows` that are in [begin_row, end_row).
std::span<const uint16_t> trim_rows(std::span<const uint16_t> rows, size_t begin_row, size_t end_row) {
  return {std::ranges::lower_bound(rows, begin_row), std::ranges::lower_bound(rows, end_row)};
}

class RouteThread final : public ScanThread {
 public:
  RouteThread(TaskContext& context, const RouteParameters& parameters, const std::deque<RoutingTable>& tables)
      : sorts_(parameters.sorts),
        reads_key_range_(parameters.input.segments == SegmentSelection::kOrdered),
        output_(context.open_output()),
        writer_(output_),
        selector_(context.get_memory()),
        selected_stride_(get_block_stride(context.get_schema())),
        records_(count_max_words(sorts_ | std::views::transform(&RoutedSort::spec)) + 1),
        selected_(context.get_memory(),
                  count_max_words(sorts_ | std::views::transform(&RoutedSort::spec)) * selected_stride_),
        positions_(context.get_memory(), kMaxBlockRowCount) {
    output_.use_run_buffer(parameters.run_buffer);
    for (const RoutingTable& table : tables) {
      term_blocks_.emplace_back(context.get_memory(), table.terms);
      routers_.emplace_back(context.get_memory(), table, writer_);
      totals_.emplace_back(reads_key_range_ || table.sort.window.first_part == 0 ? table.sort.spec.outputs.size() : 0);
    }
  }

  void add_block(const ScannedBlock& scanned, ScanFilters& filters) override {
    size_t first_filter = 0;
    for (size_t index = 0; index < sorts_.size(); first_filter += sorts_[index++].spec.outputs.size()) {
      const SortSpec& spec = sorts_[index].spec;
      TermBlock& block = term_blocks_[index];
      block.start_block(*scanned.block);
      const std::span<const uint16_t> rows = trim_rows(
          selector_.select_rows(spec, scanned, block, filters, first_filter), scanned.begin_row, scanned.end_row);
      if (rows.empty()) continue;
      load_records(spec, block, rows);
      if (!spec.is_net) records_.set_words(spec.get_word_count(), compute_positions(scanned, rows));
      routers_[index].route_block(records_);
      add_totals(index, scanned, filters, first_filter, rows);
    }
  }

  void finish_scan() override {
    for (Router& router : routers_) router.finish_routing();
    writer_.finish_chunk();
    for (size_t index = 0; index < sorts_.size(); ++index) {
      if (totals_[index].empty()) continue;
      output_.write_chunk({sorts_[index].spec.get_first_job(), kTotalsPartition + sorts_[index].window.first_part},
                          encode_message(totals_[index]));
    }
  }

 private:
  // Makes records_ the sort records of `rows`.
  void load_records(const SortSpec& spec, BlockView& block, std::span<const uint16_t> rows) {
    if (rows.front() + rows.size() == rows.back() + size_t{1})
      return records_.project_block(block, spec.source_words, rows.front(), rows.size());
    for (size_t word = 0; word < spec.get_word_count(); ++word) {
      Word* words = selected_.data() + word * selected_stride_;
      gather_words(block.get_words(spec.source_words[word]), rows, words);
      records_.set_words(word, words);
    }
    records_.set_row_count(rows.size());
  }

  // A row has the same position in every attempt and window, so it always belongs to the same range.
  const Word* compute_positions(const ScannedBlock& scanned, std::span<const uint16_t> rows) {
    constexpr size_t kGroupSize = 8;  // A fixed count lets the compiler vectorize; both arrays are padded.
    const auto first_position =
        static_cast<uint32_t>(mix_bits(scanned.segment_id) + scanned.first_row * kPositionIncrement);
    const uint16_t* input = rows.data();
    Word* output = positions_.data();
    for (size_t first = 0; first < rows.size(); first += kGroupSize) {
      for (size_t lane = 0; lane < kGroupSize; ++lane)
        output[first + lane] = first_position + input[first + lane] * kPositionIncrement;
    }
    return output;
  }

  // On entry, records_ has the rows that any output selects.
  void add_totals(size_t sort_index, const ScannedBlock& scanned, ScanFilters& filters, size_t first_filter,
                  std::span<const uint16_t> routed_rows) {
    const RoutedSort& sort = sorts_[sort_index];
    const std::span<RecordTotals> totals = totals_[sort_index];
    if (totals.empty()) return;
    const size_t begin_row = find_key_row(sort.spec, scanned, sort.first_counted_key);
    const size_t end_row =
        sort.end_counted_key.empty() ? scanned.end_row : find_key_row(sort.spec, scanned, sort.end_counted_key);
    if (sort.spec.kept_rows) {
      const std::span<const uint16_t> rows = trim_rows(routed_rows, begin_row, end_row);
      if (rows.empty()) return;
      if (rows.size() < routed_rows.size()) load_records(sort.spec, term_blocks_[sort_index], rows);
      return totals.front().add_block(sort.spec, records_);
    }
    const auto select_rows = [&](size_t index) {
      return trim_rows(filters.select_rows(first_filter + index), begin_row, end_row);
    };
    const auto count_rows = [&](size_t index) {
      const bool is_whole_block = end_row - begin_row == scanned.block->get_row_count();
      return is_whole_block ? filters.count_rows(first_filter + index) : select_rows(index).size();
    };
    const size_t routed_count = records_.get_row_count();
    RecordTotals routed_totals;
    for (size_t index = 0; index < totals.size(); ++index) {
      if (count_rows(index) < routed_count) continue;
      if (routed_totals.record_count == 0) routed_totals.add_block(sort.spec, records_);
      totals[index].add_totals(routed_totals);
    }
    for (size_t index = 0; index < totals.size(); ++index) {
      const size_t count = count_rows(index);
      if (count == 0 || count == routed_count) continue;
      load_records(sort.spec, term_blocks_[sort_index], select_rows(index));
      totals[index].add_block(sort.spec, records_);
    }
  }

  std::span<const RoutedSort> sorts_;
  bool reads_key_range_;
  ChunkWriter& output_;
  SliceWriter writer_;
  SortSelector selector_;
  size_t selected_stride_;
  BlockProjection records_;
  Array<Word> selected_;
  Array<Word> positions_;
  std::deque<TermBlock> term_blocks_;
  std::deque<Router> routers_;
  std::vector<std::vector<RecordTotals>>
      totals_;  // By sort, then by output. Empty if another window's scan counts the rows.
};

class RouteConsumer final : public ScanConsumer {
 public:
  explicit RouteConsumer(TaskContext& context)
      : context_(context), parameters_(decode_message<RouteParameters>(context.get_stage_parameters())) {
    for (const RoutedSort& sort : parameters_.sorts)
      tables_.emplace_back(context.get_memory(), context.get_schema(), sort);
  }

  ScanDeclaration declare_scan() const override {
    const RouteInput& input = parameters_.input;
    ScanDeclaration declaration{.segments = input.segments,
                                .sort_key_words = input.sort_key_words,
                                .range = input.range,
                                .boundary_cache_bytes = input.boundary_cache_bytes};
    for (const RoutedSort& sort : parameters_.sorts) declare_sort(context_.get_schema(), sort.spec, declaration);
    return declaration;
  }

  std::unique_ptr<ScanThread> open_thread(size_t /*thread_index*/) override {
    return std::make_unique<RouteThread>(context_, parameters_, tables_);
  }

 private:
  TaskContext& context_;
  RouteParameters parameters_;
  std::deque<RoutingTable> tables_;
};

}  // namespace

std::unique_ptr<ScanConsumer> create_route_consumer(TaskContext& context) {
  return std::make_unique<RouteConsumer>(context);
}

size_t get_route_thread_bytes(const Schema& schema, std::span<const SortSpec> specs) {
  ScanDeclaration declaration;
  size_t term_bytes = 0;
  for (const SortSpec& spec : specs) {
    declare_sort(schema, spec, declaration);
    term_bytes += TermBlock::get_memory_bytes(schema, spec.terms);
  }
  return get_scan_driver_thread_bytes(schema, declaration.filters) + ChunkWriter::kMemoryBytes +
         SortSelector::kMemoryBytes + term_bytes +
         (count_max_words(specs) * get_block_stride(schema) + kMaxBlockRowCount) * sizeof(Word);
}

size_t get_router_bytes(const SortSpec& spec, size_t range_count) {
  return get_block_bytes(spec.get_word_count()) + (spec.is_net ? range_count * sizeof(CopyCounts) : 0) +
         PartitionBuffer::get_fixed_bytes(RowLayout(spec.list_routing_bounds()).get_stride(), range_count);
}

}  // namespace tercet
