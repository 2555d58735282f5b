// journal/sort-ranges.md has the measurements behind the constants.
#include "jobs/sort/sizing.h"

#include <cmath>
#include <numeric>

#include "base/failpoint.h"
#include "base/message.h"
#include "base/units.h"
#include "planning/time_estimate.h"
#include "sort/partition_buffer.h"
#include "sort/slice_store.h"
#include "sort/splitters.h"

namespace tercet {
namespace {

// A range of this size is sorted within the L2 cache.
constexpr size_t kRangeBytes = 768 * kKiB;
// The codec has a cost per slice, so ranges grow until each gets this many rows from a flush of a partition buffer.
constexpr uint64_t kPreferredSliceRowCount = 512;
// Slices shrink to this size before a range is allowed to exceed the sorter's memory.
constexpr uint64_t kMinSliceRowCount = 64;
// In packed rows. Short tasks balance the threads, are cheap to retry, and let the export start early.
constexpr size_t kPartBytes = 32 * kMiB;
constexpr size_t kMaxRouteBufferBytes = 256 * kMiB;  // Per thread.
constexpr size_t kMinRouteBufferBytes = 1 * kMiB;    // Per thread.
constexpr uint64_t kMinBufferRowCount = 128;         // Per sort.
constexpr uint64_t kMinRowsPerThread = 65536;
// Rows can be prefetched only after their flush, so such a scan flushes this often unless its slices would be small.
constexpr uint64_t kPrefetchedFlushRowCount = 1'000'000;
// Without a position, a record with just under two ranges' worth of copies still goes to one range.
constexpr uint32_t kMinNetRangesPerWorker = 8;
// A request with a TLS handshake takes as much CPU as sorting and exporting about 5,000 rows.
constexpr uint64_t kMinRowsPerHandshake = 8192;
constexpr size_t kMaxSampleBytes = 512 * kMiB;  // In packed rows.
// The splitters of one sort take at most this fraction of a worker's task memory.
constexpr size_t kSplitterMemoryDivisor = 12;
// Below this size a filtered sort samples the records themselves, which takes a few milliseconds.
constexpr uint64_t kMaxScannedSampleRecordCount = 4'000'000;
constexpr size_t kFilteredTierCount = 3;
constexpr double kTierRateFactor = 8;
// Allow for sampling error in the sizes of ranges and parts.
constexpr double kSizeMargin = 1.35;
constexpr uint64_t kMaxRangeSizeFactor = 3;

// Sorting a slice takes kSliceSortSeconds per row, and saves about kSliceSortSavedBytes per row.
bool should_sort_slices(const ClusterProfile& cluster) {
  constexpr double kSliceSortSeconds = 35e-9;
  constexpr double kSliceSortSavedBytes = 2.2;
  if (evaluate_failpoint("sort.force_slow_link")) return true;
  return !cluster.is_single_host &&
         kSliceSortSavedBytes / cluster.network_bytes_per_second > kSliceSortSeconds / cluster.thread_count;
}

// On loopback a copy only adds CPU time. A small worker has too few prefetch threads to keep a link busy.
bool can_prefetch(const ClusterProfile& cluster) {
  constexpr uint64_t kMinMemoryCapBytes = 512 * kMiB;
  if (evaluate_failpoint("sort.force_prefetch")) return true;
  return !cluster.is_single_host && cluster.memory_cap_bytes >= kMinMemoryCapBytes;
}

size_t get_routing_stride(const SortSpec& spec) { return RowLayout(spec.list_routing_bounds()).get_stride(); }

size_t get_min_part_buffer_bytes(const SortSpec& spec) {
  return 2 * ExternalSorter::get_min_memory_bytes(spec.get_word_count()) + SliceStore::kMinMemoryBytes;
}

uint32_t choose_scan_thread_count(uint64_t row_count, size_t min_thread_bytes, size_t memory_bytes,
                                  const ClusterProfile& cluster) {
  return std::min<uint64_t>({cluster.thread_count, memory_bytes / min_thread_bytes,
                             1 + row_count / cluster.worker_count / kMinRowsPerThread});
}

}  // namespace

size_t SortSizing::get_min_task_bytes(const SortSpec& spec, const Schema& schema) {
  const size_t scan_bytes =
      std::max(get_route_thread_bytes(schema, {&spec, 1}) + kMinRouteBufferBytes,
               get_sample_thread_bytes(schema, {.sorts = {{spec, std::vector<double>(kFilteredTierCount)}}}));
  return std::max(scan_bytes, get_part_task_bytes(spec) + get_min_part_buffer_bytes(spec)) * 3 / 2;
}

SortSizing::SortSizing(SortSpec spec, const DatasetProfile& dataset, const ClusterProfile& cluster)
    : spec_(std::move(spec)),
      schema_(dataset.schema),
      record_count_(dataset.record_count),
      stored_bytes_(static_cast<double>(dataset.stored_bytes)),
      cluster_(cluster),
      routing_stride_(get_routing_stride(spec_)),
      sorter_bytes_per_row_(ExternalSorter::get_memory_bytes(spec_.bounds, 1) -
                            ExternalSorter::get_memory_bytes(spec_.bounds, 0)) {
  const size_t packed_bytes_per_row = routing_stride_ * sizeof(Word);
  encoded_bytes_per_row_ = std::clamp(stored_bytes_ / static_cast<double>(std::max<uint64_t>(record_count_, 1)), 1.0,
                                      static_cast<double>(packed_bytes_per_row));

  const size_t fixed_bytes = get_part_task_bytes(spec_);
  const size_t task_bytes =
      std::max(cluster.task_memory_bytes / cluster.thread_count, fixed_bytes + get_min_part_buffer_bytes(spec_));
  part_buffer_bytes_ = task_bytes - fixed_bytes;
  const size_t row_bytes =
      part_buffer_bytes_ - ExternalSorter::get_min_memory_bytes(spec_.get_word_count()) - SliceStore::kMinMemoryBytes;
  const auto sorter_row_count = static_cast<uint64_t>(
      static_cast<double>(std::min(row_bytes / sorter_bytes_per_row_, ExternalSorter::kMaxRowCapacity)) / kSizeMargin);

  policy_.worker_count = cluster.worker_count;
  policy_.slot_count = cluster.worker_count * (cluster.task_memory_bytes / task_bytes);
  policy_.max_range_count =
      std::clamp<size_t>(cluster.task_memory_bytes / kSplitterMemoryDivisor / packed_bytes_per_row, 1, kMaxRangeCount);
  policy_.max_range_count = std::min<size_t>(
      policy_.max_range_count, cluster.task_memory_bytes / 4 / SplitterTree::get_memory_bytes(routing_stride_, 1));
  policy_.max_part_count =
      std::clamp<uint64_t>(cluster.max_parameter_bytes / get_max_part_report_size(spec_), 1, policy_.max_range_count);
  policy_.rows_per_range = choose_rows_per_range(sorter_row_count);
  // If ranges need a merge anyway, storing their slices first would only add a pass.
  policy_.max_ranges_per_part = policy_.rows_per_range > sorter_row_count ? 1 : SliceStore::kMaxRangeCount;
  policy_.min_ranges_per_worker = spec_.is_net ? kMinNetRangesPerWorker : 1;
  const size_t store_bytes = row_bytes - std::min(row_bytes, 2 * policy_.rows_per_range * sorter_bytes_per_row_);
  const auto store_row_count =
      static_cast<uint64_t>(static_cast<double>(store_bytes) / encoded_bytes_per_row_ / kSizeMargin);
  policy_.rows_per_part =
      std::max(policy_.rows_per_range, std::min(store_row_count, kPartBytes / packed_bytes_per_row));
  policy_.rows_per_memory_cap =
      static_cast<uint64_t>(static_cast<double>(cluster.memory_cap_bytes) / encoded_bytes_per_row_);
  if (needs_handshakes(cluster)) policy_.min_rows_per_request = kMinRowsPerHandshake;
  policy_.max_sample_count = kMaxSampleBytes / packed_bytes_per_row;
  policy_.max_range_count = std::min<uint64_t>(
      policy_.max_range_count, 2 * policy_.choose_range_counts(record_count_).get_range_count() + cluster.worker_count);
  policy_.max_part_count = std::min(policy_.max_part_count, policy_.max_range_count);
}

uint64_t SortSizing::choose_rows_per_range(uint64_t sorter_row_count) const {
  const size_t thread_bytes = cluster_.task_memory_bytes / cluster_.thread_count;
  const size_t buffer_bytes =
      std::clamp(thread_bytes - std::min(thread_bytes, get_route_thread_bytes(schema_, {&spec_, 1})),
                 kMinRouteBufferBytes, kMaxRouteBufferBytes);
  const uint64_t rows_per_worker = record_count_ / cluster_.worker_count;
  const uint64_t rows_per_flush =
      std::min(buffer_bytes / PartitionBuffer::get_bytes_per_row(routing_stride_),
               std::max(rows_per_worker / cluster_.thread_count, std::min(rows_per_worker, kMinRowsPerThread)));
  const auto count_flushes = [&](uint64_t row_count) { return record_count_ / std::max<uint64_t>(row_count, 1); };
  const uint64_t flush_count = count_flushes(rows_per_flush);
  const uint64_t preferred_flush_count =
      std::max(flush_count, can_prefetch(cluster_) ? count_flushes(kPrefetchedFlushRowCount) : 0);
  const uint64_t preferred_row_count =
      std::max(kRangeBytes / sorter_bytes_per_row_, preferred_flush_count * kPreferredSliceRowCount);
  return std::max({std::min(preferred_row_count, sorter_row_count), flush_count * kMinSliceRowCount,
                   divide_rounding_up(record_count_, policy_.max_range_count), uint64_t{1}});
}

double SortSizing::estimate_shuffle_bytes(uint64_t row_count) const {
  return static_cast<double>(row_count) * encoded_bytes_per_row_;
}

bool SortSizing::needs_record_sample() const {
  return record_count_ / kSampleInterval < policy_.choose_sample_count(record_count_) ||
         (!spec_.where.empty() && record_count_ <= kMaxScannedSampleRecordCount);
}

SampledSort SortSizing::plan_sample(BlockKind source) const {
  const uint64_t source_row_count = std::max<uint64_t>(record_count_ / get_records_per_source_row(source), 1);
  const double rate =
      static_cast<double>(policy_.choose_sample_count(record_count_)) / static_cast<double>(source_row_count);
  SampledSort sort{spec_, {std::min(rate, 1.0)}};
  while (!spec_.where.empty() && sort.tier_rates.size() < kFilteredTierCount && sort.tier_rates.back() < 1) {
    sort.tier_rates.push_back(std::min(sort.tier_rates.back() * kTierRateFactor, 1.0));
  }
  return sort;
}

size_t SortSizing::get_splitter_stage_bytes() const {
  // A further tier is read when the sample has less than half the required size.
  const double factor = spec_.where.empty() ? kSizeMargin : kTierRateFactor / 2;
  const auto row_count =
      static_cast<uint64_t>(factor * static_cast<double>(policy_.choose_sample_count(record_count_)));
  const size_t sorter_bytes =
      ExternalSorter::get_memory_bytes(spec_.list_routing_bounds(), std::min(row_count, record_count_));
  return std::min(cluster_.task_memory_bytes, get_splitter_task_bytes(spec_, policy_) + sorter_bytes);
}

StageSpec SortSizing::plan_part_stage(StageId route_stage, RangeCounts counts, uint64_t row_count) const {
  PartParameters parameters{.route_stage = route_stage, .spec = spec_, .range_count = counts.ranges_per_part};
  // An estimate from a small sample can be far too low.
  row_count = std::max(row_count, std::min(record_count_, kMinRowsPerThread / 16));
  const uint64_t rows_per_range = divide_rounding_up(row_count, counts.get_range_count());
  const auto get_sorter_bytes = [&](uint64_t factor) {
    return ExternalSorter::get_memory_bytes(spec_.bounds, std::min(record_count_, factor * rows_per_range));
  };
  size_t buffer_bytes = part_buffer_bytes_;
  if (counts.ranges_per_part > 1) {
    const uint64_t rows_per_part = row_count / counts.part_count;
    const size_t fixed_bytes = SliceStore::kMinMemoryBytes + get_sorter_bytes(2);
    // With two tasks per thread, one computes while the other waits for the network or the disk.
    const size_t halved_bytes = (buffer_bytes - std::min(buffer_bytes, get_part_task_bytes(spec_))) / 2;
    if (fixed_bytes + static_cast<size_t>(kSizeMargin * estimate_shuffle_bytes(rows_per_part)) <= halved_bytes) {
      buffer_bytes = halved_bytes;
    }
    parameters.store_bytes =
        SliceStore::kMinMemoryBytes + std::min<size_t>(2 * rows_per_part * routing_stride_ * sizeof(Word),
                                                       buffer_bytes - std::min(buffer_bytes, fixed_bytes));
  }
  parameters.sorter_bytes = std::min(get_sorter_bytes(kMaxRangeSizeFactor), buffer_bytes - parameters.store_bytes);
  return {.function = "sort.part",
          .parameters = encode_message(parameters),
          .memory_bytes = get_part_task_bytes(spec_) + parameters.sorter_bytes + parameters.store_bytes};
}

JobEstimate SortSizing::estimate_job() const {
  const RangeCounts counts = policy_.choose_range_counts(record_count_);
  const uint64_t sample_count = std::min(record_count_, policy_.choose_sample_count(record_count_));
  const double shuffle_bytes = estimate_shuffle_bytes(record_count_);
  const double part_bytes = shuffle_bytes / counts.part_count;
  const bool is_merged = policy_.max_ranges_per_part == 1;
  const bool is_spilled = is_merged || record_count_ / counts.part_count > 2 * policy_.rows_per_part;
  const double seconds_per_row = cpu_cost::kSortScanPerWord * static_cast<double>(schema_.get_word_count()) +
                                 cpu_cost::kSortPerRow +
                                 (cpu_cost::kSortPerWord + (is_merged ? cpu_cost::kSortMergePerWord : 0)) *
                                     static_cast<double>(spec_.get_word_count());

  JobEstimate estimate{.plan_name = "sample, route", .planned_rounds = 2, .full_shuffle_count = 1};
  estimate.explanation = std::format(
      "{} a sample of {} records divides the data into {} parts of about {}, sorted {}",
      spec_.where.empty() ? "In round 1," : "If the filter selects every record,", sample_count, counts.part_count,
      format_byte_size(part_bytes),
      is_merged ? "by merging runs on disk" : std::format("in memory as {} ranges each", counts.ranges_per_part));
  if (2 * counts.part_count < cluster_.worker_count && part_bytes > static_cast<double>(cluster_.memory_cap_bytes)) {
    estimate.explanation +=
        ". Records this wide limit the number of parts, so a worker can receive more than its cap and twice the mean";
  }
  const RouteParameters route{{{.spec = spec_, .counts = counts}}};
  const uint64_t concurrent_part_count = std::min<uint64_t>(
      divide_rounding_up(counts.part_count, cluster_.worker_count), policy_.slot_count / cluster_.worker_count);
  estimate.memory_bytes =
      std::max({get_splitter_stage_bytes(),
                plan_route_stage(route, {&record_count_, 1}, record_count_, schema_, cluster_)->memory_bytes,
                plan_part_stage(0, counts, record_count_).memory_bytes * concurrent_part_count});
  estimate.sample_bytes = sample_count * routing_stride_ * sizeof(Word);
  estimate.network_bytes = kSortedSizeRatio * shuffle_bytes + static_cast<double>(estimate.sample_bytes);
  estimate.disk_bytes = shuffle_bytes + (is_spilled ? part_bytes * std::min(counts.part_count, policy_.slot_count) : 0);
  const double expected_row_count =
      (spec_.where.empty() ? 1 : kAssumedSelectivity) * static_cast<double>(record_count_);
  estimate.task_count = policy_.choose_range_counts(static_cast<uint64_t>(expected_row_count)).part_count;
  estimate.request_count = (estimate.task_count + 1) * cluster_.worker_count;
  estimate.sample_seconds = seconds_per_row * static_cast<double>(sample_count);
  estimate.scanned_bytes = stored_bytes_;
  estimate.temporary_bytes = 2 * kSortedSizeRatio * shuffle_bytes;  // The shuffle files and the packed parts.
  estimate.output_bytes = kSortedSizeRatio * shuffle_bytes;
  estimate.cpu_seconds = seconds_per_row * static_cast<double>(record_count_);
  return estimate;
}

std::optional<StageSpec> plan_sample_stage(const SampleParameters& parameters, const DatasetProfile& dataset,
                                           const ClusterProfile& cluster) {
  const size_t thread_bytes = get_sample_thread_bytes(dataset.schema, parameters);
  const uint32_t thread_count =
      choose_scan_thread_count(dataset.record_count / get_records_per_source_row(parameters.source), thread_bytes,
                               cluster.task_memory_bytes, cluster);
  if (thread_count == 0) return std::nullopt;
  return StageSpec{"sort.sample", encode_message(parameters), thread_count * thread_bytes, thread_count};
}

std::optional<StageSpec> plan_route_stage(RouteParameters parameters, std::span<const uint64_t> row_counts,
                                          uint64_t scanned_row_count, const Schema& schema,
                                          const ClusterProfile& cluster) {
  std::vector<SortSpec> specs;
  std::vector<size_t> bytes_per_row;
  size_t shared_bytes = 0;
  size_t thread_bytes = 0;
  double selected_bytes = 1;
  for (size_t index = 0; index < row_counts.size(); ++index) {
    const RoutedSort& sort = parameters.sorts[index];
    const size_t stride = get_routing_stride(specs.emplace_back(sort.spec));
    bytes_per_row.push_back(PartitionBuffer::get_bytes_per_row(stride));
    shared_bytes += SplitterTree::get_memory_bytes(stride, sort.counts.get_range_count()) + sort.splitters.size();
    thread_bytes +=
        sort.counts.get_range_count() * PartitionBuffer::kBytesPerRange + kMinBufferRowCount * bytes_per_row.back();
    selected_bytes += static_cast<double>(row_counts[index]) * static_cast<double>(bytes_per_row.back());
  }
  thread_bytes += get_route_thread_bytes(schema, specs);
  const size_t available_bytes = cluster.task_memory_bytes - std::min(shared_bytes, cluster.task_memory_bytes);
  // Several sorts share a scan only if at least half of the memory remains for their buffers.
  const size_t min_thread_bytes = specs.size() > 1 ? 2 * thread_bytes : thread_bytes + kMinRouteBufferBytes / 2;
  const uint32_t thread_count = choose_scan_thread_count(scanned_row_count, min_thread_bytes, available_bytes, cluster);
  if (thread_count == 0) return std::nullopt;

  parameters.is_prefetched = can_prefetch(cluster);
  const double buffer_bytes =
      std::min(static_cast<double>(std::min(available_bytes / thread_count - thread_bytes, kMaxRouteBufferBytes)),
               kSizeMargin * selected_bytes / cluster.worker_count / thread_count);
  for (size_t index = 0; index < row_counts.size(); ++index) {
    auto row_count = static_cast<uint64_t>(buffer_bytes / selected_bytes * static_cast<double>(row_counts[index]));
    if (parameters.is_prefetched) {
      const uint64_t range_count = parameters.sorts[index].counts.get_range_count();
      row_count = std::min(row_count, std::max(kPrefetchedFlushRowCount, range_count * kPreferredSliceRowCount));
    }
    parameters.sorts[index].buffer_row_count = kMinBufferRowCount + row_count;
    thread_bytes += row_count * bytes_per_row[index];
  }
  parameters.sorts_slices = should_sort_slices(cluster);
  return StageSpec{"sort.route", encode_message(parameters), shared_bytes + thread_count * thread_bytes, thread_count};
}

}  // namespace tercet
