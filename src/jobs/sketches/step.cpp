#include "jobs/sketches/step.h"

#include <cmath>

#include "sketch/pending_updates.h"

namespace tercet::statistics {
namespace {

constexpr uint64_t kMinThreadBytes = 12 * kMiB;
constexpr uint64_t kMinThreadRecordCount = uint64_t{1} << 16;
// A scan thread's buffers, with room for large filters and keys.
constexpr uint64_t kTypicalOverheadBytes = 4 * kMiB;
constexpr uint64_t kMinSmallTaskBytes = 2 * kMiB;
// The keys of such a partition fit a reducer's table, even if none repeats.
constexpr double kPartitionBytes = 768 * kKiB;
constexpr double kMinPartitionLimit = 512;  // A larger cluster may have two partitions per worker.
constexpr double kMaxBufferBytes = 4 * kMiB;
constexpr double kCombinerCapacity = 2048;
constexpr double kRecordsPerCombinerEntry = 24;
constexpr double kMinCombinerCapacity = 256;
constexpr double kMaxSlotsPerEntry = 8;
constexpr double kRecordsPerHotKey = 512;  // In one producer; a low estimate.
// Covers the error of an estimated key count.
constexpr double kCapacityMargin = 1.1;
constexpr uint64_t kMaxSparseTableBytes = 10 * kMiB;
constexpr double kMinPartialBytes = 8 * kKiB;  // Per producer and partition.
constexpr double kBytesPerCounter = 2.5;
constexpr double kBytesPerSparseCounter = 6;
// Counter slices of this size fit every cluster, so the partitions of a summary stay valid when the cluster changes.
constexpr double kSummarySliceCounterCount = 1 << 16;

void append_reduction(Step& step, JobIndex job, Reduction reduction) {
  reduction.partition = {job, static_cast<uint32_t>(step.reductions.size())};
  step.reductions.push_back(reduction);
}

// The partitioner and the bucket filters need the rest of the memory.
uint64_t get_max_net_table_bytes(const Query& query, const Resources& resources, const NettingSpec& netting) {
  return resources.get_max_table_bytes(query) / 10 * (netting.bucket_filters.empty() ? 7 : 5);
}

NetTableSize choose_table_size(const Query& query, const Resources& resources, NettingLoad load,
                               const NettingSpec& netting) {
  if (netting.is_pilot) return kPilotTableSize;
  // A table that holds most of a producer's keys pays only if they repeat. Any other is a combiner for hot keys.
  const bool has_repeated_keys = load.record_count > 16 * load.key_count;
  const double local_record_count = load.record_count / resources.producer_count;
  const double capacity =
      has_repeated_keys
          ? std::min(kCapacityMargin * load.key_count + 1, local_record_count / 4 + kMinCombinerCapacity)
          : std::clamp(local_record_count / kRecordsPerCombinerEntry, kMinCombinerCapacity, kCombinerCapacity);
  const uint64_t max_bytes = get_max_net_table_bytes(query, resources, netting);
  NetTableSize size = NetTable::choose_size(netting.layout, capacity + 2 * load.hot_key_count, max_bytes);
  // In a sparser table, fewer keys miss their first slot. Empty slots take no cache, but must be cleared.
  while (2 * size.slot_count <= std::min(kMaxSlotsPerEntry * size.max_entry_count, local_record_count / 2) &&
         2 * NetTable::get_memory_bytes(netting.layout, size) <= std::min(max_bytes, kMaxSparseTableBytes)) {
    size.slot_count *= 2;
  }
  return size;
}

// Over all producers: a presence bit per counter, and a value for the counters that have one of the bucket's records.
double estimate_bucket_bytes(CounterRange range, const Resources& resources, double row_record_count) {
  const double counter_count = 1.0 * range.get_counters_per_bucket() * resources.producer_count;
  const double record_count = row_record_count / range.row_bucket_count;
  return counter_count / 8 + kBytesPerCounter * counter_count * record_count / (counter_count + record_count);
}

double estimate_entry_count(const Query& query, const Resources& resources, const NettingSpec& netting,
                            NettingLoad load) {
  const auto producer_count = static_cast<double>(resources.producer_count);
  const double hot_entry_count = std::min<double>(load.hot_key_count * producer_count, resources.record_count);
  // A producer sends a key only once if its table holds them all.
  const bool can_hold_keys =
      netting.is_pilot || load.key_count <= NetTable::choose_size(netting.layout, SIZE_MAX,
                                                                  get_max_net_table_bytes(query, resources, netting))
                                                .max_entry_count;
  return std::min<double>(load.record_count, can_hold_keys ? load.key_count * producer_count : INFINITY) +
         hot_entry_count;
}

}  // namespace

Resources::Resources(const DatasetProfile& dataset, const ClusterProfile& cluster, bool is_incremental)
    : schema(dataset.schema),
      record_count(dataset.record_count),
      retraction_count(dataset.retraction_count),
      stored_bytes(dataset.stored_bytes),
      cluster(cluster),
      is_incremental(is_incremental) {
  const uint64_t worker_count = std::clamp<uint64_t>(dataset.segment_count, 1, std::max(cluster.worker_count, 1U));
  const bool is_interactive = !is_incremental && record_count <= kMaxSmallRecordCount &&
                              cluster.interactive_memory_bytes >= kMinSmallTaskBytes &&
                              cluster.interactive_memory_bytes < cluster.task_memory_bytes;
  task_bytes = is_interactive ? cluster.interactive_memory_bytes : cluster.task_memory_bytes;
  scan_thread_count = std::max<uint64_t>(1, std::min({uint64_t{cluster.thread_count}, task_bytes / kMinThreadBytes,
                                                      record_count / worker_count / kMinThreadRecordCount}));
  producer_count = worker_count * scan_thread_count;
  reducer_table_bytes = std::clamp(task_bytes / 2, 256 * kKiB, 6 * kMiB);
}

uint64_t Resources::get_max_table_bytes(const Query& query) const {
  const uint64_t thread_bytes = task_bytes / scan_thread_count;
  const uint64_t overhead_bytes = std::max(kTypicalOverheadBytes, query.scan_overhead_bytes);
  return std::max(thread_bytes - std::min(thread_bytes, overhead_bytes), thread_bytes / 8);
}

Step build_counter_step(std::string name, const Query& query, const Resources& resources, CounterRows rows,
                        Reduction reduction) {
  const CounterRange bucket{rows.kind, rows.bucket_count, 0, 1};
  const double counters_per_bucket = bucket.get_counter_count();
  const double bucket_bytes = estimate_bucket_bytes(bucket, resources, resources.record_count);
  const double max_slice_size = resources.is_incremental ? kSummarySliceCounterCount / counters_per_bucket
                                                         : 0.9 * resources.cluster.memory_cap_bytes / bucket_bytes;
  const bool is_count_min = rows.kind == CounterKind::kCountMin;
  const double table_bucket_count =
      is_count_min ? rows.bucket_count
                   : (resources.get_max_table_bytes(query) -
                      1.0 * PendingUpdates::get_memory_bytes({rows.kind, rows.bucket_count, 0, rows.bucket_count})) /
                             (counters_per_bucket * CounterTable::get_counter_bytes(query.weight_bit_count)) -
                         TableArena::kAlignment;
  const auto slice_size = std::bit_floor(static_cast<uint32_t>(
      std::max(64.0, std::min({max_slice_size, table_bucket_count,
                               resources.reducer_table_bytes / counters_per_bucket / sizeof(Uint128)}))));
  const uint64_t table_size = std::max<uint64_t>(1, table_bucket_count / slice_size) * slice_size;
  const auto get_range = [&](uint64_t first, uint64_t size) {
    return CounterRange{rows.kind, rows.bucket_count, static_cast<uint32_t>(first),
                        static_cast<uint32_t>(std::min<uint64_t>(first + size, rows.bucket_count))};
  };

  Step step{.name = std::move(name), .query = &query};
  step.expected_bytes = bucket_bytes * rows.bucket_count * rows.row_count;
  step.merged_bytes = kBytesPerCounter * counters_per_bucket * rows.bucket_count * rows.row_count;
  for (uint32_t row = 0; row < rows.row_count; ++row) {
    for (uint64_t first = 0; first < rows.bucket_count;) {
      const CounterRange range = get_range(first, table_bucket_count >= rows.bucket_count ? UINT32_MAX : table_size);
      Aggregation aggregation{.job = query.job.index};
      aggregation.hash_half = row % 2;
      aggregation.first_partition = step.reductions.size();
      aggregation.partition_count = divide_rounding_up(range.end_bucket - first, slice_size);
      if (is_count_min) {
        aggregation.totals_partition_count = aggregation.partition_count;
        aggregation.table = CountMinSpec{
            .bucket_count = rows.bucket_count, .slice_bucket_count = slice_size, .sampling = rows.sampling};
      } else {
        aggregation.table = CounterSpec{.range = range,
                                        .slice_bucket_count = slice_size,
                                        .uses_low_codes = row % 4 >= 2,
                                        .weight_bit_count = query.weight_bit_count};
      }
      step.aggregations.emplace_back(KeySpec{query.key, query.job.seed, row / 4}, aggregation);
      for (; first < range.end_bucket; first += slice_size) {
        reduction.input = get_range(first, slice_size);
        append_reduction(step, query.job.index, reduction);
      }
    }
  }
  return step;
}

Step build_netting_step(std::string name, const Query& query, const Resources& resources, NettingSpec netting,
                        NettingLoad load, Reduction reduction, uint32_t function_index) {
  const bool nets_all_keys = netting.max_hash == UINT64_MAX && netting.bucket_filters.empty();
  const bool has_short_sums = query.weight_bit_count + std::bit_width(resources.record_count) < 64;
  if (nets_all_keys && !netting.is_pilot && netting.layout.key_word_count == 0 && query.has_short_key &&
      has_short_sums && !resources.is_incremental) {
    netting.layout = {.is_wide = false};
    netting.key_multiplier = mix_bits(query.job.seed) | 1;
  }
  const auto producer_count = static_cast<double>(resources.producer_count);
  Step step{.name = std::move(name), .query = &query};
  step.load = load;
  step.expected_bytes = estimate_netting_bytes(query, resources, netting, load);
  step.merged_bytes = (load.key_count + load.hot_key_count) * netting.layout.get_min_entry_bytes();
  const double partition_bytes =
      std::clamp(kMinPartialBytes * producer_count, kPartitionBytes, resources.cluster.memory_cap_bytes / 4.0);
  const double max_partition_count =
      netting.is_pilot ? 1 : std::max(kMinPartitionLimit, 2.0 * resources.cluster.worker_count);
  step.is_full_shuffle = is_full_shuffle(resources, netting, step.expected_bytes);
  // The summaries of a growing dataset's days can have all keys.
  const bool may_become_full = resources.is_incremental && resources.record_count <= kMaxGrowingRecordCount &&
                               is_full_shuffle(resources, netting, INFINITY);
  // Otherwise one lost task would be charged a whole round.
  const double min_partition_count = step.is_full_shuffle || may_become_full ? 2 : 1;
  uint32_t partition_count =
      std::clamp(std::ceil(step.expected_bytes / partition_bytes), min_partition_count, max_partition_count);
  // A partition then overlaps few of a summary that another night has written.
  if (resources.is_incremental) partition_count = std::bit_floor(partition_count);

  step.nets_all_keys = nets_all_keys;
  netting.sums_weights = reduction.phi > 0 && !reduction.total_weight;
  Aggregation aggregation{.job = query.job.index};
  aggregation.hash_half = netting.is_pilot ? 1 : 0;
  aggregation.partition_count = partition_count;
  aggregation.totals_partition_count = netting.sums_weights ? aggregation.partition_count : 0;
  reduction.input = netting.layout;
  aggregation.table = std::move(netting);
  for (uint32_t index = 0; index < aggregation.partition_count; ++index) {
    append_reduction(step, query.job.index, reduction);
  }
  step.aggregations.emplace_back(KeySpec{query.key, query.job.seed, function_index}, std::move(aggregation));
  size_net_table(step, resources, load);
  return step;
}

double estimate_counter_bytes(const Step& step, const Resources& resources, double record_count) {
  double size = 0;
  for (const Reduction& reduction : step.reductions) {
    const auto& range = std::get<CounterRange>(reduction.input);
    const double sparse_bytes = kBytesPerSparseCounter * record_count / range.row_bucket_count;
    size += std::min(estimate_bucket_bytes(range, resources, record_count), sparse_bytes) *
            (range.end_bucket - range.first_bucket);
  }
  return size;
}

double estimate_netting_bytes(const Query& query, const Resources& resources, const NettingSpec& netting,
                              NettingLoad load) {
  return estimate_entry_count(query, resources, netting, load) * (netting.layout.get_min_entry_bytes() + 1);
}

bool is_full_shuffle(const Resources& resources, const NettingSpec& netting, double size) {
  return !netting.is_pilot && resources.record_count > kMaxSmallRecordCount &&
         size / (netting.layout.get_min_entry_bytes() + 1) >= kMinFullShuffleShare * resources.record_count;
}

void size_net_table(Step& step, const Resources& resources, NettingLoad load) {
  const Query& query = *step.query;
  Aggregation& aggregation = step.aggregations[0].second;
  auto& netting = std::get<NettingSpec>(aggregation.table);
  const double partition_count = aggregation.partition_count;
  step.local_record_count = load.record_count / resources.producer_count + kRecordsPerHotKey * load.hot_key_count;
  netting.table_size = choose_table_size(query, resources, load, netting);
  const double buffer_bytes =
      std::clamp(2 * estimate_netting_bytes(query, resources, netting, load) / resources.producer_count,
                 2 * kKiB * partition_count, kMaxPartialBytes * partition_count);
  netting.buffer_bytes = std::min({buffer_bytes, netting.is_pilot ? kMinPartialBytes : kMaxBufferBytes,
                                   resources.get_max_table_bytes(query) / 4.0});
  for (Reduction& reduction : step.reductions) {
    reduction.expected_key_count = std::max<uint64_t>(
        reduction.expected_key_count, std::ceil((load.key_count + load.hot_key_count) / partition_count));
  }
}

}  // namespace tercet::statistics
