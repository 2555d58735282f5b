#include <condition_variable>

#include "base/failpoint.h"
#include "base/message.h"
#include "base/parallel.h"
#include "jobs/sort/range_refiner.h"
#include "jobs/sort/slice_exchange.h"
#include "jobs/sort/sorted_output.h"
#include "jobs/task_sorter.h"

namespace tercet {
namespace {

static_assert(SliceStore::kMaxSliceBytes >= kMaxChunkBytes);

// A range whose rows are all copies of one record.
struct CountedRange {
  std::vector<Word> record;
  uint64_t insertion_count = 0;
  uint64_t retraction_count = 0;
  uint64_t share = 0;
  uint64_t share_count = 0;
};

// What a part receives besides slices of rows.
struct ReceivedCounts {
  std::vector<RecordTotals> input_totals;  // One per output.
  std::map<size_t, CountedRange> counted_ranges;
};

// Reads the same partitions of several stages in turn. Their producers get distinct indexes.
class ConcatenatedReader final : public ChunkReader {
 public:
  ConcatenatedReader(TaskContext& context, std::span<const StageId> stages, std::vector<PartitionRange> partitions)
      : context_(context),
        stages_(stages),
        partitions_(std::move(partitions)),
        reader_(context.open_input(stages[0], partitions_)) {}

  void set_discard_handler(const DiscardHandler& handler) override {
    discard_handler_ = [this, handler](uint32_t producer_index) { handler(convert_index(producer_index)); };
    reader_->set_discard_handler(discard_handler_);
  }

  const Chunk* read_next_chunk() override {
    const Chunk* chunk = reader_->read_next_chunk();
    while (chunk == nullptr && stage_index_ + 1 < stages_.size()) {
      reader_ = context_.open_input(stages_[++stage_index_], partitions_);
      if (discard_handler_) reader_->set_discard_handler(discard_handler_);
      chunk = reader_->read_next_chunk();
    }
    if (chunk == nullptr) return nullptr;
    chunk_ = {chunk->partition, convert_index(chunk->producer_index), chunk->bytes};
    return &chunk_;
  }

 private:
  uint32_t convert_index(uint32_t producer_index) const { return producer_index * stages_.size() + stage_index_; }

  TaskContext& context_;
  std::span<const StageId> stages_;
  std::vector<PartitionRange> partitions_;
  size_t stage_index_ = 0;
  DiscardHandler discard_handler_;
  std::unique_ptr<ChunkReader> reader_;
  Chunk chunk_;
};

// Receives a part's slices into the store, still encoded. Its threads then sort one range each, and output them in
// turn.
class PartSorter {
 public:
  PartSorter(TaskContext& context, const PartParameters& parameters)
      : context_(context),
        parameters_(parameters),
        spec_(parameters.spec),
        range_count_(std::max(parameters.range_count, parameters.refined_range_count)),
        outputs_(context, spec_, parameters.dictionary_bytes),
        counts_{.input_totals = std::vector<RecordTotals>(spec_.outputs.size())} {
    if (parameters.store_bytes == 0) return;
    const size_t input_range_count = parameters.refined_range_count > 0 ? RangeRefiner::kInputRangeCount : 0;
    store_.emplace(context.get_memory(), parameters.store_bytes, range_count_ + input_range_count,
                   spec_.get_word_count(), [&context] { return context.create_spill_file(); });
  }

  std::vector<PartReport> sort_part(ChunkReader& reader) {
    if (store_) {
      store_slices(reader, *store_);
      sort_stored_ranges(*store_);
      context_.record_spilled_bytes(spec_.get_first_job(), store_->get_spilled_bytes());
    } else {
      sort_single_range(reader);
    }
    std::vector<PartReport> reports = outputs_.finish_parts();
    for (size_t index = 0; index < reports.size(); ++index) reports[index].input = counts_.input_totals[index];
    return reports;
  }

 private:
  std::unique_ptr<ExternalSorter> create_sorter(size_t memory_bytes) const {
    return create_task_sorter(context_, spec_.get_first_job(), spec_.bounds, 0, memory_bytes);
  }

  // Calls `add_rows(range, slice)` for each slice of rows.
  void receive_chunks(ChunkReader& reader, const std::function<void(size_t, ByteSpan)>& add_rows) {
    while (const Chunk* chunk = reader.read_next_chunk()) {
      if (chunk->producer_index != producer_index_) committed_counts_ = counts_;
      producer_index_ = chunk->producer_index;
      if (chunk->partition.index >= kTotalsPartition) {
        const auto totals = decode_message<std::vector<RecordTotals>>(chunk->bytes);
        for (size_t index = 0; index < totals.size(); ++index) counts_.input_totals.at(index).add_totals(totals[index]);
        continue;
      }
      visit_chunk_slices(chunk->bytes, [&](const SliceHeader& header, ByteSpan slice) {
        const uint32_t range = header.tag & ~kCountedTag;
        range == header.tag ? add_rows(range, slice) : add_counted_slice(range, slice);
      });
    }
  }

  void add_counted_slice(size_t range, ByteSpan slice) {
    const size_t word_count = spec_.get_word_count();
    if (!counted_slice_) counted_slice_.emplace(context_.get_memory(), word_count + kCountWordCount);
    decode_slice(slice, *counted_slice_);
    CountedRange& counted = counts_.counted_ranges[range];
    counted.record.resize(word_count);
    copy_record(*counted_slice_, 0, counted.record);
    counted.insertion_count += *counted_slice_->get_words(word_count);
    counted.retraction_count += *counted_slice_->get_words(word_count + 1);
    counted.share = *counted_slice_->get_words(word_count + 2);
    counted.share_count = *counted_slice_->get_words(word_count + 3);
  }

  void add_slice_rows(ByteSpan slice, Block& block, ExternalSorter& sorter) const {
    decode_slice(slice, block);
    if (alters_records_) *block.get_mutable_words(0) = block.get_words(0)[block.get_row_count() - 1];
    sorter.add_block(block);
  }

  void sort_single_range(ChunkReader& reader) {
    const auto sorter = create_sorter(parameters_.sorter_bytes);
    Block block(context_.get_memory(), spec_.get_word_count());
    receive_chunks(reader, [&](size_t, ByteSpan slice) { add_slice_rows(slice, block, *sorter); });
    output_range(0, *sorter);
  }

  void store_slices(ChunkReader& reader, SliceStore& store) {
    reader.set_discard_handler([this, &store](uint32_t producer_index) {
      store.discard_source(producer_index);
      counts_ = committed_counts_;
    });
    if (parameters_.refined_range_count == 0) {
      return receive_chunks(reader,
                            [&](size_t range, ByteSpan slice) { store.add_slice(range, slice, producer_index_); });
    }
    RangeRefiner refiner(context_, parameters_, store);
    receive_chunks(reader, [&](size_t, ByteSpan slice) { refiner.add_slice(slice, producer_index_); });
    refiner.divide_rows();
  }

  // A range that exceeds the plan takes what the store has left unused.
  size_t choose_sorter_bytes(const SliceStore& store, size_t thread_count) const {
    uint64_t row_count = 0;
    for (size_t range = 0; range < range_count_; ++range) row_count = std::max(row_count, store.get_row_count(range));
    const size_t free_bytes = context_.get_memory().get_available_bytes();
    const size_t fixed_bytes = get_part_task_bytes(context_.get_schema(), spec_, thread_count, 0);
    const size_t available_bytes = (free_bytes - std::min(free_bytes, fixed_bytes)) / thread_count;
    if (evaluate_failpoint("sort.force_spill")) return parameters_.sorter_bytes;
    return std::max(parameters_.sorter_bytes,
                    std::min(available_bytes, ExternalSorter::get_memory_bytes(spec_.bounds, row_count)));
  }

  void sort_stored_ranges(SliceStore& store) {
    const size_t thread_count = std::min(context_.get_thread_count(), range_count_);
    const size_t sorter_bytes = choose_sorter_bytes(store, thread_count);
    std::atomic<size_t> next_range = 0;
    run_in_parallel(thread_count, [&](size_t) {
      try {
        const auto sorter = create_sorter(sorter_bytes);
        Block block(context_.get_memory(), spec_.get_word_count());
        ScratchArray<uint8_t> buffer(context_.get_memory(), SliceStore::kReadBufferBytes);
        for (size_t range = next_range++; range < range_count_ && !failure_.stop_requested(); range = next_range++) {
          sorter->narrow_bounds(store.get_bounds(range));
          store.take_slices(range, buffer, [&](ByteSpan slice) { add_slice_rows(slice, block, *sorter); });
          output_range(range, *sorter);
        }
      } catch (...) {
        failure_.request_stop();
        throw;
      }
    });
  }

  // Sorts the range, and outputs it once the ranges before it are. Returns early if another thread has failed.
  void output_range(size_t range, ExternalSorter& sorter) {
    BlockView* block = sorter.read_next_block();
    std::unique_lock lock(output_mutex_);
    if (!output_condition_.wait(lock, failure_.get_token(), [&] { return next_output_range_ == range; })) return;
    if (const auto entry = counts_.counted_ranges.find(range); entry != counts_.counted_ranges.end()) {
      output_counted_range(entry->second);
    }
    for (; block != nullptr; block = sorter.read_next_block()) outputs_.add_block(*block);
    ++next_output_range_;
    output_condition_.notify_all();
  }

  // Each share has the same number of cancelling pairs, and of the remaining copies, to within one.
  void output_counted_range(const CountedRange& counted) {
    const auto get_share = [&](uint64_t count) {
      return count / counted.share_count + (counted.share < count % counted.share_count ? 1 : 0);
    };
    const uint64_t pair_count = std::min(counted.insertion_count, counted.retraction_count);
    uint64_t pair_share = get_share(pair_count);
    // Otherwise each share would keep a pair. The first share has a remaining copy if any share does.
    if (std::ranges::any_of(spec_.outputs, &SortOutput::keeps_last_pair))
      pair_share = counted.share == 0 ? pair_count : 0;
    outputs_.add_copies(counted.record, pair_share + get_share(counted.insertion_count - pair_count),
                        pair_share + get_share(counted.retraction_count - pair_count));
  }

  TaskContext& context_;
  const PartParameters& parameters_;
  const SortSpec& spec_;
  const size_t range_count_;
  const bool alters_records_ = evaluate_failpoint("bug.alter_sorted_records");
  SortedOutputs outputs_;
  std::optional<SliceStore> store_;
  std::optional<Block> counted_slice_;
  uint32_t producer_index_ = UINT32_MAX;  // Of the last chunk.
  ReceivedCounts counts_;
  ReceivedCounts committed_counts_;  // Without the chunks of producer_index_.

  std::stop_source failure_;
  std::mutex output_mutex_;
  std::condition_variable_any output_condition_;
  size_t next_output_range_ = 0;
};

}  // namespace

Bytes sort_part(TaskContext& context) {
  auto parameters = decode_message<PartParameters>(context.get_stage_parameters());
  if (evaluate_failpoint("sort.force_spill")) {
    parameters.sorter_bytes = ExternalSorter::get_min_memory_bytes(parameters.spec.get_word_count());
    // Alternate parts spill in the store and in the sorter alone.
    const bool has_store = parameters.range_count > 1 || context.get_task_index() % 2 == 0;
    parameters.store_bytes = has_store ? std::min(parameters.store_bytes, SliceStore::kMinMemoryBytes) : 0;
  }
  if (parameters.first_part > 0) evaluate_failpoint("sort.before_later_window");
  const uint32_t part = parameters.first_part + context.get_task_index();
  std::vector<PartitionRange> partitions = list_window_partitions(parameters.spec, {part, part + 1});
  if (part != parameters.first_part) partitions.pop_back();
  ConcatenatedReader reader(context, parameters.route_stages, std::move(partitions));
  return encode_message(PartSorter(context, parameters).sort_part(reader));
}

size_t get_part_task_bytes(const Schema& schema, const SortSpec& spec, size_t thread_count,
                           size_t refined_range_count) {
  const size_t word_count = spec.get_word_count();
  return ChunkReader::kMemoryBytes + SortedOutputs::get_memory_bytes(schema, spec) +
         (spec.is_net ? get_block_bytes(word_count + kCountWordCount) : 0) +
         (refined_range_count > 0 ? RangeRefiner::get_memory_bytes(spec, thread_count, refined_range_count) : 0) +
         thread_count * (get_block_bytes(word_count) + SliceStore::kReadBufferBytes);
}

size_t get_max_part_report_size(const SortSpec& spec) {
  const std::vector<Word> record(spec.get_word_count());
  PartReport report{.first_record = record, .last_record = record};
  if (spec.is_net) report.unmatched.examples.assign(kMaxUnmatchedExampleCount, record);
  return encode_message(std::vector(spec.outputs.size(), report)).size();
}

}  // namespace tercet
