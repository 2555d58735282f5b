#include <map>
#include <ranges>

#include "base/message.h"

#include "jobs/sketches/partial_log.h"
#include "jobs/sketches/tasks.h"
#include "sketch/heavy_threshold.h"

namespace tercet::statistics {
namespace {

constexpr size_t kMaxFanOut = 64;
constexpr size_t kMinKeyMargin = 1000;

struct PartitionInput {
  const Reduction* reduction = nullptr;
  PartialLog::List partials;
  std::optional<ScratchArray<Uint128>> counters;  // If set, partials are merged on arrival.
  Totals totals;
};

void allocate_counters(MemoryBudget& budget, CounterRange range, PartitionInput& input) {
  std::ranges::fill(input.counters.emplace(budget, range.get_counter_count()), 0);
}

void merge_partial(CounterKind kind, ByteSpan partial, std::span<Uint128> counters) {
  kind == CounterKind::kCountMin ? merge_sampled_partial(partial, counters)
                                 : merge_counter_partial(kind, partial, counters);
}

void find_heavy_buckets(std::span<const Uint128> counters, Int128 threshold, Report& report) {
  report.heavy_bucket_bits.resize(divide_rounding_up(counters.size(), 64));
  Uint128 key_count = 0;
  for (size_t bucket = 0; bucket < counters.size(); ++bucket) {
    if (static_cast<Int128>(counters[bucket]) < threshold) continue;
    report.heavy_bucket_bits[bucket / 64] |= uint64_t{1} << (bucket % 64);
    key_count += threshold > 0 ? counters[bucket] / threshold : UINT32_MAX;
  }
  report.max_heavy_key_count = std::min<Uint128>(key_count, UINT32_MAX);
}

// Reduces one partition.
class PartitionReducer {
 public:
  PartitionReducer(MemoryBudget& budget, size_t table_bytes, PartialLog& log, const Reduction& reduction, Totals totals)
      : budget_(budget), table_bytes_(table_bytes), log_(log), reduction_(reduction), report_{.totals = totals} {
    if (reduction.phi > 0) {
      heavy_threshold_ = compute_heavy_threshold(reduction.phi, reduction.total_weight.value_or(totals.net_weight));
    }
  }

  Report reduce_input(PartitionInput& input) && {
    if (const auto* range = std::get_if<CounterRange>(&reduction_.input)) {
      if (!input.counters) allocate_counters(budget_, *range, input);
      for (ByteSpan partial; !(partial = log_.pop_partial(input.partials)).empty();) {
        merge_partial(range->kind, partial, *input.counters);
      }
      report_counters(*range, *input.counters);
      input.counters.reset();
    } else if (reduction_.kind == ReductionKind::kCountPilotKeys) {
      reduce_pilot(input.partials);
    } else {
      net_keys(input.partials, 1);
    }
    return std::move(report_);
  }

 private:
  void report_counters(CounterRange range, std::span<const Uint128> counters) {
    if (reduction_.kind == ReductionKind::kSummarizeBuckets) {
      report_.bucket_summary = summarize_buckets(counters, range.first_bucket, reduction_.max_list_size);
    } else if (reduction_.kind == ReductionKind::kSumBucketSquares) {
      report_.square_sum = sum_bucket_squares(counters);
    } else {
      find_heavy_buckets(counters, bound_sampled_weight(heavy_threshold_, report_.totals.max_sampling_exponent),
                         report_);
    }
  }

  // A key among the smallest hashes of the union is among the smallest of every producer, so its count is complete.
  void reduce_pilot(PartialLog::List partials) {
    const auto layout = std::get<NetLayout>(reduction_.input);
    TableArena arena(budget_, NetTable::get_memory_bytes(layout, kPilotTableSize));
    NetTable table(arena, layout, kPilotTableSize);
    for (ByteSpan partial; !(partial = log_.pop_partial(partials)).empty();) {
      while (!(partial = table.merge_partial(partial)).empty()) table.keep_smallest_hashes(kPilotKeyCount);
    }
    report_.sample.max_hash = table.keep_smallest_hashes(kPilotKeyCount);
    report_keys(table);
  }

  // Keys that do not fit one table are partitioned again, by a hash that depends on `depth`.
  void net_keys(PartialLog::List partials, uint64_t depth) {
    std::vector<PartialLog::List> children;
    {
      const auto layout = std::get<NetLayout>(reduction_.input);
      const size_t max_key_count = partials.total_size / layout.get_min_entry_bytes();
      const size_t capacity =
          depth > 1 ? max_key_count : std::min(max_key_count, 2 * reduction_.expected_key_count + kMinKeyMargin);
      // The remaining eighth of the memory is for the partitioner.
      const NetTableSize size = NetTable::choose_size(layout, capacity, table_bytes_ / 8 * 7);
      TableArena arena(budget_, NetTable::get_memory_bytes(layout, size));
      NetTable table(arena, layout, size);
      ByteSpan partial;
      while (!(partial = log_.pop_partial(partials)).empty() && (partial = table.merge_partial(partial)).empty()) {
      }
      if (partial.empty()) return report_keys(table);
      children.resize(std::clamp<size_t>(4 * max_key_count / size.slot_count, 2, kMaxFanOut));
      EntryPartitioner partitioner(budget_, layout, children.size(), table_bytes_ / 16, depth << 32,
                                   [&](uint32_t child, ByteSpan entries) {
                                     log_.append_partial(reduction_.partition.job, children[child], entries);
                                   });
      table.drain_table(partitioner, true);
      for (; !partial.empty(); partial = log_.pop_partial(partials)) partitioner.add_partial(partial);
      partitioner.send_partials();
    }
    for (const PartialLog::List& child : children) net_keys(child, depth + 1);
  }

  void report_keys(const NetTable& table) {
    for (size_t index = 0; index < table.get_entry_count(); ++index) {
      const NetTable::Entry entry = table.get_entry(index);
      ++report_.sample.key_count;
      report_.sample.live_key_count += entry.weight != 0 ? 1 : 0;
      report_.has_negative_keys |= entry.weight < 0;
      if (reduction_.kind == ReductionKind::kSumKeySquares) {
        report_.square_sum.add_square(entry.weight);
      } else if (reduction_.kind == ReductionKind::kListHeavyKeys && entry.weight >= heavy_threshold_ &&
                 report_.heavy_keys.size() < reduction_.max_list_size) {
        report_.heavy_keys.push_back({{std::from_range, entry.packed_key}, entry.weight});
      }
    }
  }

  MemoryBudget& budget_;
  size_t table_bytes_;
  PartialLog& log_;
  const Reduction& reduction_;
  Int128 heavy_threshold_ = 0;
  Report report_;
};

void read_partitions(TaskContext& context, StageId scan, std::map<Partition, PartitionInput>& inputs, PartialLog& log) {
  std::vector<PartitionRange> ranges;
  for (const auto [job, index] : inputs | std::views::keys) ranges.push_back({job, index, index + 1});
  const auto reader = context.open_input(scan, ranges);
  while (const Chunk* chunk = reader->read_next_chunk()) {
    check_invariant(chunk->bytes.size() > 1, "a statistics chunk has {} bytes", chunk->bytes.size());
    PartitionInput& input = inputs.at(chunk->partition);
    const ByteSpan payload = chunk->bytes.subspan(1);
    const bool is_partial = static_cast<ChunkKind>(chunk->bytes[0]) == ChunkKind::kPartial;
    if (is_partial && input.counters) {
      merge_partial(std::get<CounterRange>(input.reduction->input).kind, payload, *input.counters);
    } else if (is_partial) {
      log.append_partial(chunk->partition.job, input.partials, payload);
    } else {
      const auto totals = decode_message<Totals>(payload);
      input.totals.record_count += totals.record_count;
      input.totals.net_weight += totals.net_weight;
      input.totals.retraction_count += totals.retraction_count;
      input.totals.max_sampling_exponent = std::max(input.totals.max_sampling_exponent, totals.max_sampling_exponent);
    }
  }
}

}  // namespace

size_t get_reduce_overhead_bytes() { return ChunkReader::kMemoryBytes + PartialLog::kMinBufferBytes; }

Bytes run_reduce_task(TaskContext& context) {
  const auto parameters = decode_message<ReduceParameters>(context.get_stage_parameters());
  const auto [scan, reductions] = decode_message<ReduceTask>(context.get_task_parameters());
  // The partials of a slice grow with the cluster, but their sum does not. Such sums may take half of the buffer.
  std::map<Partition, PartitionInput> inputs;
  size_t log_bytes = parameters.buffer_bytes;
  for (const Reduction& reduction : reductions) {
    PartitionInput& input = inputs[reduction.partition];
    input.reduction = &reduction;
    const auto* range = std::get_if<CounterRange>(&reduction.input);
    const size_t size = range != nullptr ? range->get_counter_count() * sizeof(Uint128) : 0;
    if (size == 0 || log_bytes < size + std::max(parameters.buffer_bytes / 2, PartialLog::kMinBufferBytes)) continue;
    allocate_counters(context.get_memory(), *range, input);
    log_bytes -= size;
  }
  PartialLog log(context, log_bytes);
  read_partitions(context, scan, inputs, log);
  std::vector<Report> reports;
  for (const Reduction& reduction : reductions) {
    PartitionInput& input = inputs.at(reduction.partition);
    reports.push_back(PartitionReducer(context.get_memory(), parameters.table_bytes, log, reduction, input.totals)
                          .reduce_input(input));
  }
  return encode_message(reports);
}

}  // namespace tercet::statistics
