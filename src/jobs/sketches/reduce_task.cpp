#include <map>
#include <ranges>

#include "base/message.h"

#include "jobs/sketches/summary_merger.h"
#include "jobs/sketches/tasks.h"
#include "sketch/heavy_threshold.h"

namespace tercet::statistics {
namespace {

struct PartitionInput {
  const Reduction* reduction = nullptr;
  std::map<uint32_t, PartitionChunks> slices;     // By slice index, which is 0 unless the job is incremental.
  std::optional<ScratchArray<Uint128>> counters;  // If set, partials are merged on arrival.
};

void allocate_counters(MemoryBudget& budget, CounterRange range, PartitionInput& input) {
  std::ranges::fill(input.counters.emplace(budget, range.get_counter_count()), 0);
}

// Sets the bit of each counter that reaches `threshold`. Returns how many keys can reach it, up to UINT32_MAX.
uint32_t find_heavy_buckets(std::span<const Uint128> counters, Int128 threshold, std::vector<uint64_t>& bits) {
  bits.resize(divide_rounding_up(counters.size(), 64));
  Uint128 key_count = 0;
  for (size_t bucket = 0; bucket < counters.size(); ++bucket) {
    if (static_cast<Int128>(counters[bucket]) < threshold) continue;
    bits[bucket / 64] |= uint64_t{1} << (bucket % 64);
    key_count += threshold > 0 ? counters[bucket] / threshold : UINT32_MAX;
  }
  return std::min<Uint128>(key_count, UINT32_MAX);
}

// Reduces one partition.
class PartitionReducer {
 public:
  PartitionReducer(MemoryBudget& budget, size_t table_bytes, PartialLog& log, PartitionInput& input)
      : budget_(budget),
        log_(log),
        input_(input),
        reduction_(*input.reduction),
        netter_(budget, table_bytes, log, reduction_) {}

  void use_summaries(SummaryAccess& access, const SummaryParameters& parameters,
                     std::span<const BucketFilter> bucket_filters) {
    merger_.emplace(budget_, access, parameters.series.at(reduction_.demand_index), log_, reduction_, bucket_filters,
                    input_.slices, report_);
  }

  Report reduce_input() {
    PartitionChunks& chunks = input_.slices[0];
    if (!merger_) report_.totals = chunks.totals;
    if (const auto* range = std::get_if<CounterRange>(&reduction_.input)) {
      if (!input_.counters) allocate_counters(budget_, *range, input_);
      const std::span<Uint128> counters = input_.counters.value();
      if (merger_) merger_->add_counters(counters);
      for (ByteSpan partial; !merger_ && !(partial = log_.pop_partial(chunks.partials)).empty();)
        merge_scan_partial(range->kind, partial, counters);
      report_counters(*range, counters);
      input_.counters.reset();
    } else {
      const auto consume = std::bind_front(&PartitionReducer::report_keys, this);
      report_.sample.max_hash =
          merger_ ? merger_->net_keys(netter_, consume) : netter_.net_keys(chunks.partials, nullptr, consume);
    }
    return std::move(report_);
  }

 private:
  Int128 get_heavy_threshold() const {
    return compute_heavy_threshold(reduction_.phi, reduction_.total_weight.value_or(report_.totals.net_weight));
  }

  void report_counters(CounterRange range, std::span<const Uint128> counters) {
    if (reduction_.kind == ReductionKind::kSummarizeBuckets) {
      report_.bucket_summary = summarize_buckets(counters, range.first_bucket, reduction_.max_list_size);
    } else if (reduction_.kind == ReductionKind::kSumBucketSquares) {
      report_.square_sum = sum_bucket_squares(counters);
    } else {
      const Int128 threshold = bound_sampled_weight(get_heavy_threshold(), report_.totals.max_sampling_exponent);
      report_.max_heavy_key_count = find_heavy_buckets(counters, threshold, report_.heavy_bucket_bits);
      if (merger_) find_heavy_buckets(counters, threshold / kKeptWeightDivisor, report_.kept_bucket_bits);
    }
  }

  void add_heavy_key(std::span<const Word> packed_key, Int128 weight) {
    report_.has_too_many_keys |= report_.heavy_keys.size() + 1 >= reduction_.max_list_size;
    if (report_.has_too_many_keys) return report_.heavy_keys.clear();
    Bytes bytes(kMaxVarintBytes * packed_key.size());
    uint8_t* end = bytes.data();
    for (const Word word : packed_key) end = write_varint(word, end);
    report_.heavy_keys.push_back({Bytes(bytes.data(), end), weight});
  }

  void report_keys(const NetTable& table) {
    const Int128 heavy_threshold = reduction_.kind == ReductionKind::kListHeavyKeys ? get_heavy_threshold() : 0;
    for (size_t index = 0; index < table.get_entry_count(); ++index) {
      const NetTable::Entry entry = table.get_entry(index);
      report_.sample.add_key(entry.weight != 0);
      // With gross weights, a sum can lack records.
      report_.has_negative_keys |= entry.weight < 0 && report_.gross_weights.empty();
      if (reduction_.kind == ReductionKind::kSumKeySquares) {
        report_.square_sum.add_square(entry.weight);
      } else if (reduction_.kind == ReductionKind::kListHeavyKeys && entry.weight >= heavy_threshold) {
        add_heavy_key(entry.packed_key, entry.weight);
      }
    }
  }

  MemoryBudget& budget_;
  PartialLog& log_;
  PartitionInput& input_;
  const Reduction& reduction_;
  KeyNetter netter_;
  Report report_;
  std::optional<SummaryMerger> merger_;
};

std::vector<Uint128> select_weights(std::span<const Uint128> weights, ByteSpan is_selected) {
  std::vector<Uint128> selected_weights;
  for (const auto [weight, flag] : std::views::zip(weights, is_selected)) {
    if (flag != 0) selected_weights.push_back(weight);
  }
  return selected_weights;
}

void read_partitions(TaskContext& context, StageId scan, SliceNumbering numbering,
                     std::map<Partition, PartitionInput>& inputs, PartialLog& log) {
  std::vector<PartitionRange> ranges;
  for (const Partition partition : inputs | std::views::keys) ranges.push_back(numbering.get_range(partition));
  const auto reader = context.open_input(scan, ranges);
  while (const Chunk* chunk = reader->read_next_chunk()) {
    PartitionInput& input = inputs.at(numbering.get_consumer_partition(chunk->partition));
    PartitionChunks& chunks = input.slices[numbering.get_slice_index(chunk->partition)];
    dispatch_chunk(chunk->bytes, chunks.totals, [&](ByteSpan partial) {
      if (!input.counters) return log.append_partial(chunk->partition.job, chunks.partials, partial);
      merge_scan_partial(std::get<CounterRange>(input.reduction->input).kind, partial, *input.counters);
    });
  }
}

}  // namespace

size_t get_reduce_overhead_bytes() { return ChunkReader::kMemoryBytes + PartialLog::kMinBufferBytes; }

Bytes run_reduce_task(TaskContext& context) {
  const auto parameters = decode_message<ReduceParameters>(context.get_stage_parameters());
  const auto [scan, reductions, summaries] = decode_message<ReduceTask>(context.get_task_parameters());
  std::optional<SummaryAccess> access;
  if (summaries) access.emplace(context, *summaries);
  // The partials of a slice grow with the cluster, but their sum does not. Such sums may take half of the buffer.
  std::map<Partition, PartitionInput> inputs;
  size_t log_bytes = parameters.buffer_bytes;
  for (const Reduction& reduction : reductions) {
    PartitionInput& input = inputs[reduction.partition];
    input.reduction = &reduction;
    const auto* range = std::get_if<CounterRange>(&reduction.input);
    const size_t size = range != nullptr && !summaries ? range->get_counter_count() * sizeof(Uint128) : 0;
    if (size == 0 || log_bytes < size + std::max(parameters.buffer_bytes / 2, PartialLog::kMinBufferBytes)) continue;
    allocate_counters(context.get_memory(), *range, input);
    log_bytes -= size;
  }
  PartialLog log(context, log_bytes);
  read_partitions(context, scan, summaries ? summaries->numbering : SliceNumbering(), inputs, log);
  TaskReport report;
  for (const Reduction& reduction : reductions) {
    PartitionReducer reducer(context.get_memory(), parameters.table_bytes, log, inputs.at(reduction.partition));
    if (access) reducer.use_summaries(*access, summaries.value(), parameters.bucket_filters.at(reduction.demand_index));
    std::vector<Uint128>& weights = report.reports.emplace_back(reducer.reduce_input()).gross_weights;
    if (access) weights = select_weights(weights, parameters.weighed_buckets.at(reduction.demand_index));
  }
  if (access) report.summaries = access->get_report();
  return encode_message(report);
}

}  // namespace tercet::statistics
