#include <spdlog/spdlog.h>

#include <deque>

#include "base/hash.h"
#include "base/message.h"
#include "jobs/sort/slice_exchange.h"
#include "jobs/sort/sort_selector.h"
#include "jobs/sort/tasks.h"
#include "jobs/task_sorter.h"
#include "record/codec.h"
#include "sort/splitters.h"

namespace tercet {
namespace {

constexpr size_t kSampleSliceRowCount = 256;

size_t get_sample_slice_row_count(const SortSpec& spec) {
  return std::min(kSampleSliceRowCount, SliceWriter::get_max_row_count(spec.get_word_count() + 1));
}

ScanDeclaration declare_sample(const Schema& schema, const SampleParameters& parameters) {
  ScanDeclaration declaration{.block_kind = parameters.source};
  for (const SampledSort& sort : parameters.sorts) declare_sort(schema, sort.spec, declaration);
  return declaration;
}

// Samples by position: a hash of the content would select all copies of a record or none.
class Sampler final : public ScanThread {
 public:
  Sampler(TaskContext& context, const SampleParameters& parameters, const std::deque<TermEvaluator>& evaluators)
      : parameters_(parameters),
        selector_(context.get_memory()),
        output_(context.open_output()),
        writer_(output_),
        hashes_(context.get_memory(), kMaxBlockRowCount),
        positions_(context.get_memory(), kMaxBlockRowCount),
        zeros_(context.get_memory(), kMaxBlockRowCount),
        sampled_rows_(context.get_memory(), kMaxBlockRowCount) {
    for (const TermEvaluator& evaluator : evaluators) term_blocks_.emplace_back(context.get_memory(), evaluator);
    output_.use_run_buffer(parameters.run_buffer);
    for (const SampledSort& sort : parameters.sorts) {
      const size_t word_count = sort.spec.list_routing_bounds().size();
      for (uint32_t tier = 0; tier < sort.tier_rates.size(); ++tier) {
        const Partition partition = sort.get_partition(tier);
        builders_.emplace_back(context.get_memory(), word_count, get_sample_slice_row_count(sort.spec),
                               [=, this](BlockView& block) { writer_.write_slice(partition, 0, block, word_count); });
      }
    }
  }
  static constexpr size_t kArrayBytes =
      SortSelector::kMemoryBytes + kMaxBlockRowCount * (3 * sizeof(Word) + sizeof(uint16_t));

  void add_block(const ScannedBlock& scanned, ScanFilters& filters) override {
    const uint64_t first_position = mix_bits(scanned.segment_id) + scanned.first_row;
    for (size_t row = 0; row < scanned.block->get_row_count(); ++row) {
      const uint64_t hash = mix_bits(first_position + row);
      hashes_[row] = hash >> 1;
      positions_[row] = mix_bits(hash) & kMaxPosition;
    }
    auto builder = builders_.begin();
    auto next_block = term_blocks_.begin();
    size_t first_filter = 0;
    for (const SampledSort& sort : parameters_.sorts) {
      TermBlock& block = *next_block++;
      block.start_block(*scanned.block);
      const std::span<const uint16_t> selected_rows =
          selector_.select_rows(sort.spec, scanned, block, filters, first_filter);
      first_filter += sort.spec.outputs.size();
      uint64_t begin_hash = 0;
      for (const double rate : sort.tier_rates) {
        const auto end_hash = static_cast<uint64_t>(rate * 0x1p63);
        size_t count = 0;
        for (const uint16_t row : selected_rows) {
          sampled_rows_[count] = row;
          count += hashes_[row] - begin_hash < end_hash - begin_hash ? 1 : 0;
        }
        if (count > 0) append_rows(sort.spec, block, {sampled_rows_.data(), count}, *builder);
        ++builder;
        begin_hash = end_hash;
      }
    }
  }

  void finish_scan() override {
    for (BlockBuilder& builder : builders_) builder.flush_rows();
    writer_.finish_chunk();
  }

 private:
  void append_rows(const SortSpec& spec, BlockView& block, std::span<const uint16_t> rows, BlockBuilder& builder) {
    BlockProjection records(spec.get_word_count() + 1);
    records.project_block(block, spec.source_words);
    records.set_words(spec.get_word_count(), positions_.data());
    // A splitter with the lower sign cannot separate a retraction from its record.
    if (spec.is_net) records.set_words(spec.get_word_count() - 1, zeros_.data());
    builder.append_rows(records, rows);
  }

  const SampleParameters& parameters_;
  SortSelector selector_;
  ChunkWriter& output_;
  SliceWriter writer_;
  Array<uint64_t> hashes_;
  Array<Word> positions_;
  Array<Word> zeros_;
  Array<uint16_t> sampled_rows_;
  std::deque<TermBlock> term_blocks_;
  std::deque<BlockBuilder> builders_;  // By sort, then by tier.
};

class SampleConsumer final : public ScanConsumer {
 public:
  explicit SampleConsumer(TaskContext& context)
      : context_(context), parameters_(decode_message<SampleParameters>(context.get_stage_parameters())) {
    for (const SampledSort& sort : parameters_.sorts)
      evaluators_.emplace_back(context.get_memory(), context.get_schema(), sort.spec.terms);
  }

  ScanDeclaration declare_scan() const override { return declare_sample(context_.get_schema(), parameters_); }
  std::unique_ptr<ScanThread> open_thread(size_t /*thread_index*/) override {
    return std::make_unique<Sampler>(context_, parameters_, evaluators_);
  }

 private:
  TaskContext& context_;
  SampleParameters parameters_;
  std::deque<TermEvaluator> evaluators_;
};

// Estimates the encoded size of rows from the sorted sample. It varies with the key: IPv6 flows are the larger ones.
class RowSizeEstimator {
 public:
  RowSizeEstimator(const SortSpec& spec, uint64_t sample_count)
      : spec_(spec),
        sample_count_(sample_count),
        regions_(std::clamp<uint64_t>(sample_count / kSampleSliceRowCount, 1, kMaxRegionCount)) {}

  void add_block(BlockView& block) {
    std::array<uint8_t, get_max_encoded_size(kSampleSliceRowCount) + kArrayPaddingBytes> encoded;
    for (size_t first_row = 0; first_row < block.get_row_count(); first_row += kSampleSliceRowCount) {
      const size_t row_count = std::min(kSampleSliceRowCount, block.get_row_count() - first_row);
      size_t size = 0;
      for (size_t word = 0; word < spec_.get_word_count(); ++word) {
        size += encode_words({block.get_words(word) + first_row, row_count}, encoded.data());
      }
      regions_.at((total_.row_count + row_count / 2) * regions_.size() / sample_count_).add_slice(size, row_count);
      total_.add_slice(size, row_count);
    }
  }

  void estimate_row_bytes(SortShape& shape) const {
    const RegionRowBytes total = compute_row_bytes(total_);
    shape.mean_row_bytes = total.mean;
    shape.max_row_bytes = total.maximum;
    for (const SliceSizes& region : regions_)
      shape.regions.push_back(region.row_count > 0 ? compute_row_bytes(region) : total);
  }

 private:
  // The rows of a shuffled slice are in scan order.
  static constexpr double kUnsortedSizeRatio = 1.1;

  struct SliceSizes {
    uint64_t row_count = 0;
    uint64_t total_bytes = 0;
    double max_row_bytes = 0;

    void add_slice(size_t size, size_t slice_row_count) {
      row_count += slice_row_count;
      total_bytes += size;
      if (2 * slice_row_count >= kSampleSliceRowCount)
        max_row_bytes = std::max(max_row_bytes, 1.0 * size / slice_row_count);
    }
  };

  RegionRowBytes compute_row_bytes(const SliceSizes& sizes) const {
    const double packed_bytes = RowLayout(spec_.bounds).get_stride() * sizeof(Word);
    const double mean =
        std::min((kUnsortedSizeRatio * sizes.total_bytes + packed_bytes) / (sizes.row_count + 1), packed_bytes);
    return {mean, std::clamp(kUnsortedSizeRatio * sizes.max_row_bytes, mean, packed_bytes)};
  }

  const SortSpec& spec_;
  uint64_t sample_count_;
  SliceSizes total_;
  std::vector<SliceSizes> regions_;
};

std::string format_regions(std::span<const RegionRowBytes> regions) {
  std::string text;
  for (const auto [mean, maximum] : regions)
    text += format_text("{}{:.2f}/{:.2f}", text.empty() ? "" : ",", mean, maximum);
  return text;
}

uint64_t read_sample_tier(TaskContext& context, const SplitterParameters& parameters, uint32_t tier, Block& block,
                          ExternalSorter& sorter) {
  const auto [job, index] = parameters.sort.get_partition(tier);
  const PartitionRange range{job, index, index + 1};
  const auto reader = context.open_input(parameters.sample_stage, {&range, 1});
  uint64_t count = 0;
  while (const Chunk* chunk = reader->read_next_chunk()) {
    visit_chunk_slices(chunk->bytes, [&](const SliceHeader&, ByteSpan slice) {
      count += decode_slice(slice, block).row_count;
      sorter.add_block(block);
    });
  }
  return count;
}

}  // namespace

std::unique_ptr<ScanConsumer> create_sample_consumer(TaskContext& context) {
  return std::make_unique<SampleConsumer>(context);
}

size_t get_sample_thread_bytes(const Schema& schema, const SampleParameters& parameters) {
  size_t size = get_scan_driver_thread_bytes(schema, declare_sample(schema, parameters).filters) +
                ChunkWriter::kMemoryBytes + Sampler::kArrayBytes;
  for (const SampledSort& sort : parameters.sorts) {
    size += TermBlock::get_memory_bytes(schema, sort.spec.terms);
    size += sort.tier_rates.size() *
            BlockBuilder::get_memory_bytes(sort.spec.get_word_count() + 1, get_sample_slice_row_count(sort.spec));
  }
  return size;
}

Bytes choose_splitters(TaskContext& context) {
  const auto parameters = decode_message<SplitterParameters>(context.get_task_parameters());
  const auto& [spec, tier_rates] = parameters.sort;
  MemoryBudget& budget = context.get_memory();
  const std::vector<WordBounds> bounds = spec.list_routing_bounds();
  const size_t sorter_bytes = budget.get_available_bytes() - get_splitter_task_bytes(spec, parameters.policy);
  const auto sorter = create_task_sorter(context, spec.get_first_job(), bounds, 0, sorter_bytes);
  Block block(budget, bounds.size());

  SplitterReport report;
  uint64_t& sample_count = report.shape.sample_count;
  for (uint32_t tier = 0; tier < tier_rates.size(); ++tier) {
    sample_count += read_sample_tier(context, parameters, tier, block, *sorter);
    report.shape.row_count =
        static_cast<uint64_t>(static_cast<double>(sample_count) / tier_rates[tier] * parameters.records_per_source_row);
    if (2 * sample_count >= parameters.policy.choose_sample_count(report.shape.row_count)) break;
  }

  RangeCounts& counts = report.shape.counts;
  counts = parameters.policy.choose_range_counts(report.shape.row_count);
  const auto halve_range_count = [&] {
    (counts.ranges_per_part > 1 ? counts.ranges_per_part : counts.part_count) /= 2;
  };
  while (counts.get_range_count() > std::max<uint64_t>(sample_count, 1)) halve_range_count();
  const RowLayout layout(bounds);
  RowSizeEstimator sizes(spec, sample_count);
  const Array<Word> splitters = select_splitters(budget, layout, *sorter, sample_count, counts.get_range_count(),
                                                 std::bind_front(&RowSizeEstimator::add_block, &sizes));
  sizes.estimate_row_bytes(report.shape);
  spdlog::info("sort_sampled first_job={} job_count={} mean_row_bytes={:.2f} max_row_bytes={:.2f} regions={}",
               spec.get_first_job(), spec.outputs.size(), report.shape.mean_row_bytes, report.shape.max_row_bytes,
               format_regions(report.shape.regions));
  while (true) {
    report.splitters = encode_splitters(budget, splitters, layout.get_stride(), counts.get_range_count());
    if (report.splitters.size() <= parameters.max_splitter_bytes || counts.get_range_count() == 1) break;
    halve_range_count();
  }
  return encode_message(report);
}

size_t get_splitter_task_bytes(const SortSpec& spec, const RangePolicy& policy) {
  const std::vector<WordBounds> bounds = spec.list_routing_bounds();
  return ChunkReader::kMemoryBytes + get_block_bytes(bounds.size()) +
         get_splitter_selection_bytes(RowLayout(bounds).get_stride(), policy.max_range_count);
}

}  // namespace tercet
