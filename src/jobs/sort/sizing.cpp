// journal/design/sort-ranges.md and journal/design/shuffle-write-once.md have the measurements behind the constants.
#include "jobs/sort/sizing.h"

#include <cmath>

#include "base/failpoint.h"
#include "base/message.h"
#include "base/units.h"
#include "exchange/run_buffer.h"
#include "jobs/sort/range_output.h"
#include "planning/memory_cap.h"
#include "planning/time_estimate.h"
#include "sort/partition_buffer.h"
#include "sort/slice_store.h"
#include "sort/splitters.h"

namespace tercet {
namespace {

// A range of this size is sorted within the L2 cache.
constexpr size_t kRangeBytes = 768 * kKiB;
constexpr size_t kRefinedRangeBytes = 4 * kMiB;
// Slices shrink to this size before a range is allowed to exceed the sorter's memory.
constexpr uint64_t kSmallSliceRowCount = 64;
// They shrink further only so that a large part fits the memory.
constexpr uint64_t kMinSliceRowCount = 32;
constexpr size_t kSliceOverheadBytesPerWord = 8;
// In packed rows. Short tasks balance the threads, are cheap to retry, and let the export start early.
constexpr size_t kPartBytes = 32 * kMiB;
// Parts grow beyond that until a disk read has 256 KiB, with a margin for the sorts that share the scan.
constexpr double kExtentBytes = 320 * kKiB;
// Parts of over a quarter of the threads accept smaller extents, so that more of them overlap.
constexpr double kLargePartExtentShare = 0.6;
constexpr uint64_t kMinPartsPerWindow = 4;
// One part must fit beside a routing scan and the statistics that share it.
constexpr uint32_t kMinPartShareCount = 3;
// A very small worker gives up that overlap, to get near this size.
constexpr size_t kMinPartShareBytes = 16 * kMiB;
// Of the memory of a part's thread.
constexpr double kMaxSorterShare = 0.33;
// A part's dictionaries take at most this fraction of a thread's task memory.
constexpr size_t kDictionaryMemoryDivisor = 14;
// Dictionaries save a fifth of the exported bytes for 7% of a batch's CPU time. They are off unless a sort's output per
// machine exceeds this fraction of its memory, since the CPUs limit a smaller one. See
// journal/design/parquet-dictionaries.md.
constexpr size_t kDictionaryOutputDivisor = 16;
// Without a position, a record with just under two ranges' worth of copies still goes to one range.
constexpr uint32_t kMinNetRangesPerWorker = 8;
// A request with a TLS handshake takes as much CPU as sorting and exporting about 5,000 rows.
constexpr uint64_t kMinRowsPerHandshake = 8192;
// The splitters of one sort take at most this fraction of a worker's task memory, and their tree the second.
constexpr size_t kSplitterMemoryDivisor = 12;
constexpr size_t kTreeMemoryDivisor = 8;
// The parts' reports may exceed the parameter limit on machines so large that they take this fraction of a cap.
constexpr size_t kReportMemoryDivisor = 256;
// Large workers take a larger sample, since every task reserves memory for its error.
constexpr size_t kSampleMemoryDivisor = 16;
constexpr size_t kMaxLargeSampleBytes = 896 * kMiB;
constexpr double kTierRateFactor = 8;
// Before the sample exists, this allows for its error and for regions of the keys with larger rows.
constexpr double kSizeMargin = 1.35;
// An estimate from a small sample can be far too low.
constexpr uint64_t kMinPlannedRowCount = 4096;
// Ordered segments have a more compact encoding, so their rows grow by this share in slices, up to the second share of
// their raw size.
constexpr double kOrderedSizeSaving = 0.55;
constexpr double kUnorderedRawShare = 0.42;
// A stage's largest rows are at most this multiple of those of each of its regions.
constexpr double kMaxRowSizeRatio = 1.3;
constexpr uint32_t kMinStagePartsPerWorker = 2;
constexpr uint32_t kMaxRowSizeStageCount = 16;
// The splitters of more parts would exceed a sort's share of the parameter limit.
constexpr uint64_t kMaxOrderedPartCount = 1 << 18;
constexpr double kLargeWindowPartsPerWorker = 8;
constexpr uint64_t kMinLargePartBytes = 256 * kMiB;
// Of the task memory, for one large part with its output.
constexpr double kMaxPartMemoryShare = 0.98;
// Of its input. A part that would spill more runs on one thread, and spills its output too.
constexpr double kMaxSpilledShare = 0.7;
// Standard deviations of the sampling error for which a task reserves memory. A large part spills only its excess.
constexpr double kDeviationCount = 4;
constexpr double kLargePartDeviationCount = 1.5;
// What an IPv6 address takes beyond an IPv4 address.
constexpr double kIpv6ExtraBytes = 12;

// Returns a bound on the rows of one of `divisor` equal shares of the sample. By default, its probability is 0.9999.
uint64_t bound_row_count(const SortShape& shape, size_t divisor, double deviation_count = kDeviationCount) {
  const double sample_count = std::max(static_cast<double>(shape.sample_count) / static_cast<double>(divisor), 1.0);
  const double margin =
      1 + deviation_count / std::sqrt(sample_count) + (deviation_count * deviation_count - 1) / 3 / sample_count;
  return std::max(static_cast<uint64_t>(margin * static_cast<double>(shape.row_count)), kMinPlannedRowCount) / divisor +
         1;
}

bool is_part_large(const SortShape& shape) { return shape.estimate_part_bytes() > kMinLargePartBytes; }

size_t get_min_part_bytes(const Schema& schema, const SortSpec& spec) {
  return get_part_task_bytes(schema, spec, 1, 0) + 2 * ExternalSorter::get_min_memory_bytes(spec.get_word_count()) +
         SliceStore::kMinMemoryBytes;
}

double estimate_encoded_row_bytes(const DatasetProfile& dataset, double ordered_share) {
  const double stored_bytes =
      static_cast<double>(dataset.stored_bytes) / static_cast<double>(std::max<uint64_t>(dataset.record_count, 1));
  const double typical_bytes = kUnorderedRawShare * static_cast<double>(dataset.schema.get_raw_record_size());
  return std::clamp(typical_bytes, stored_bytes, (1 + kOrderedSizeSaving * ordered_share) * stored_bytes);
}

// Returns the expected number of outputs that take a record.
double estimate_output_multiple(const SortSpec& spec) {
  if (!spec.has_different_filters()) return static_cast<double>(spec.outputs.size());
  double multiple = 0;
  for (const SortOutput& output : spec.outputs) multiple += output.where.empty() ? 1 : kAssumedSelectivity;
  return std::max(multiple, 1.0);
}

}  // namespace

size_t SortSizing::get_min_task_bytes(const SortSpec& spec, const Schema& schema) {
  const size_t route_bytes =
      get_route_thread_bytes(schema, {&spec, 1}) + get_router_bytes(spec, 1) + RunBuffer::get_min_memory_bytes(1);
  const size_t sample_bytes =
      RunBuffer::get_min_memory_bytes(kSamplePartitionsPerJob) +
      get_sample_thread_bytes(schema, {.sorts = {{spec, std::vector<double>(kMaxSampleTierCount)}}});
  const size_t scan_bytes = std::max(route_bytes, sample_bytes) + TermEvaluator::get_memory_bytes(spec.terms);
  return std::max(scan_bytes, get_min_part_bytes(schema, spec)) * 3 / 2;
}

SortSizing::SortSizing(SortSpec spec, bool has_filter, double scanned_share, const DatasetProfile& dataset,
                       const ClusterProfile& cluster)
    : spec_(std::move(spec)),
      has_filter_(has_filter),
      dataset_{
          .schema = dataset.schema,
          .record_count = static_cast<uint64_t>(std::ceil(scanned_share * static_cast<double>(dataset.record_count))),
          .stored_bytes = static_cast<uint64_t>(scanned_share * static_cast<double>(dataset.stored_bytes))},
      cluster_(cluster),
      windows_(dataset, cluster, scanned_share),
      has_storage_order_(count_ordered_words(spec_, dataset) > 0),
      packed_row_bytes_(RowLayout(spec_.list_routing_bounds()).get_stride() * sizeof(Word)),
      sorter_row_bytes_(ExternalSorter::get_memory_bytes(spec_.bounds, 1) -
                        ExternalSorter::get_memory_bytes(spec_.bounds, 0)),
      encoded_row_bytes_(std::clamp(estimate_encoded_row_bytes(dataset, windows_.get_ordered_share()), 1.0,
                                    static_cast<double>(packed_row_bytes_))),
      has_large_windows_(windows_.has_large_windows() && are_ordered_windows_faster()) {
  const size_t tree_range_bytes = SplitterTree::get_memory_bytes(packed_row_bytes_ / sizeof(Word), 1);
  const uint64_t max_report_bytes =
      std::max(cluster.max_parameter_bytes, cluster.memory_cap_bytes / kReportMemoryDivisor);
  policy_.worker_count = cluster.worker_count;
  policy_.extends_export = spec_.extends_export;
  policy_.max_range_count =
      std::clamp<size_t>(std::min(cluster.task_memory_bytes / kSplitterMemoryDivisor / packed_row_bytes_,
                                  cluster.task_memory_bytes / kTreeMemoryDivisor / tree_range_bytes),
                         1, kMaxRangeCount);
  policy_.max_part_count =
      std::clamp<uint64_t>(max_report_bytes / get_max_part_report_size(spec_), 1, policy_.max_range_count);
  policy_.rows_per_range = choose_rows_per_range();
  // A range that exceeds a sorter is divided again or merged, and that is better done once for the whole part.
  policy_.max_ranges_per_part = policy_.rows_per_range > count_max_sorter_rows() ? 1 : SliceStore::kMaxRangeCount;
  policy_.min_ranges_per_worker = spec_.is_net ? kMinNetRangesPerWorker : 1;
  policy_.rows_per_part = choose_rows_per_part();
  const size_t part_bytes =
      std::max(get_part_share_bytes(1),
               static_cast<size_t>(2 * encoded_row_bytes_ * static_cast<double>(policy_.rows_per_part)));
  policy_.slot_count =
      cluster.worker_count * std::clamp<size_t>(cluster.task_memory_bytes / part_bytes, 1, cluster.thread_count);
  policy_.rows_per_memory_cap =
      static_cast<uint64_t>(static_cast<double>(cluster.memory_cap_bytes) / encoded_row_bytes_);
  if (needs_handshakes(cluster)) policy_.min_rows_per_request = kMinRowsPerHandshake;
  policy_.max_sample_count =
      std::clamp(cluster.task_memory_bytes / kSampleMemoryDivisor, kMaxSampleBytes, kMaxLargeSampleBytes) /
      packed_row_bytes_;
  if (evaluate_failpoint("sort.force_refinement")) policy_.max_ranges_per_part = policy_.min_ranges_per_worker = 1;
  policy_.max_range_count =
      std::min<uint64_t>(policy_.max_range_count, 2 * estimate_shape().counts.get_range_count() + cluster.worker_count +
                                                      kMaxWindowCount * kMinPartsPerWindow);
  policy_.max_part_count = std::min(policy_.max_part_count, policy_.max_range_count);
}

void SortSizing::limit_part_size(double window_bytes) {
  const double row_count = window_bytes / kMinPartsPerWindow / (kSizeMargin * encoded_row_bytes_);
  policy_.rows_per_part = static_cast<uint64_t>(std::clamp(row_count, 1.0, static_cast<double>(policy_.rows_per_part)));
}

// One share more than the threads lets one task receive its input while the others compute.
size_t SortSizing::get_part_share_bytes(size_t thread_count) const {
  const size_t task_bytes = cluster_.task_memory_bytes;
  return std::max({task_bytes * thread_count / std::max(cluster_.thread_count + 1, kMinPartShareCount),
                   std::min(task_bytes * 3 / 4, kMinPartShareBytes),
                   std::min(task_bytes, get_min_part_bytes(dataset_.schema, spec_) * 3 / 2)});
}

uint64_t SortSizing::count_max_sorter_rows() const {
  const size_t buffer_bytes = get_part_share_bytes(1) - get_min_part_bytes(dataset_.schema, spec_);
  return std::min(static_cast<uint64_t>(kMaxSorterShare / kSizeMargin * static_cast<double>(buffer_bytes)) /
                      sorter_row_bytes_,
                  ExternalSorter::kMaxRowCapacity / 2) +
         1;
}

RouteBuffers SortSizing::get_route_buffers() const {
  const size_t thread_bytes = get_route_thread_bytes(dataset_.schema, {&spec_, 1}) + get_router_bytes(spec_, 1);
  return choose_route_buffers(std::min(cluster_.thread_count * thread_bytes, cluster_.task_memory_bytes / 2), cluster_);
}

double SortSizing::estimate_slice_row_count(size_t range_count) const {
  const size_t row_capacity = get_route_buffers().partition_bytes / cluster_.thread_count /
                              PartitionBuffer::get_bytes_per_row(packed_row_bytes_ / sizeof(Word));
  const uint64_t worker_row_count = dataset_.record_count / cluster_.worker_count + 1;
  const uint64_t thread_row_count =
      std::max(worker_row_count / cluster_.thread_count, std::min(worker_row_count, kMinRowsPerThread));
  return std::min(PartitionBuffer::estimate_sink_row_count(row_capacity + 1, range_count),
                  static_cast<double>(thread_row_count) / static_cast<double>(range_count));
}

double SortSizing::estimate_run_count(double shuffle_bytes) const {
  const size_t buffer_bytes = get_route_buffers().run_bytes;
  const double run_bytes = buffer_bytes > 0 ? RunBuffer::estimate_run_bytes(buffer_bytes, 0)
                                            : estimate_slice_row_count(1) * encoded_row_bytes_;
  return cluster_.worker_count + shuffle_bytes / run_bytes;
}

uint64_t SortSizing::choose_rows_per_range() const {
  const double slices_per_range = static_cast<double>(dataset_.record_count) / estimate_slice_row_count(1);
  const auto count_range_rows = [&](uint64_t slice_row_count) {
    return static_cast<uint64_t>(slices_per_range * static_cast<double>(slice_row_count));
  };
  const uint64_t preferred_row_count =
      std::max(kRangeBytes / sorter_row_bytes_, count_range_rows(kPreferredSliceRowCount));
  const double fitting_row_count = count_fitting_rows(std::max(cluster_.thread_count / 2, 1U), count_max_sorter_rows());
  uint64_t min_row_count = count_range_rows(kSmallSliceRowCount);
  if (has_large_windows_) {
    // A window's scan divides its buffers among few ranges, so its slices are large anyway.
    min_row_count = dataset_.record_count / kMaxOrderedPartCount;
  } else if (fitting_row_count * encoded_row_bytes_ > kMinLargePartBytes) {
    min_row_count =
        std::clamp(static_cast<uint64_t>(fitting_row_count), count_range_rows(kMinSliceRowCount), min_row_count);
  }
  return std::max({std::min(preferred_row_count, count_max_sorter_rows()), min_row_count,
                   divide_rounding_up(dataset_.record_count, policy_.max_range_count), uint64_t{1}});
}

double SortSizing::count_fitting_rows(size_t thread_count, uint64_t rows_per_range) const {
  const double sorter_bytes =
      kSizeMargin * static_cast<double>(std::min(rows_per_range, count_max_sorter_rows()) * sorter_row_bytes_);
  const double thread_bytes = sorter_bytes + static_cast<double>(get_min_part_bytes(dataset_.schema, spec_));
  return (static_cast<double>(get_part_share_bytes(thread_count)) - static_cast<double>(thread_count) * thread_bytes) /
         (encoded_row_bytes_ * (kSizeMargin + kSortedSizeRatio * estimate_output_multiple(spec_)));
}

uint64_t SortSizing::choose_rows_per_part() const {
  const auto count_rows = [&](uint32_t thread_count) {
    return count_fitting_rows(std::max(thread_count, 1U), policy_.rows_per_range);
  };
  const double preferred_row_count = static_cast<double>(kPartBytes) / static_cast<double>(packed_row_bytes_);
  const double extent_row_count = kExtentBytes / encoded_row_bytes_ *
                                  estimate_run_count(encoded_row_bytes_ * static_cast<double>(dataset_.record_count));
  double row_count = std::max(
      {std::min(preferred_row_count, count_rows(1)), std::min(extent_row_count, count_rows(cluster_.thread_count / 4)),
       std::min(kLargePartExtentShare * extent_row_count, count_rows(cluster_.thread_count / 2)), 1.0});
  if (are_ordered_windows_faster()) {
    const double window_row_count = windows_.get_window_bytes() / cluster_.worker_count / encoded_row_bytes_;
    const double max_row_count = std::max(std::min(window_row_count / kMinStagePartsPerWorker, count_rows(1)), 1.0);
    const double min_row_count = static_cast<double>(dataset_.record_count) / kMaxOrderedPartCount;
    if (has_large_windows_) {
      row_count = std::min(row_count, std::max(min_row_count, window_row_count / kLargeWindowPartsPerWorker));
    } else if (min_row_count <= max_row_count) {
      row_count = std::min(row_count, max_row_count);
    }
  }
  return std::max(policy_.rows_per_range, static_cast<uint64_t>(row_count));
}

// Parts with ranks are exported after the last window, and their shuffle is kept until then.
bool SortSizing::has_deferred_export() const {
  return !cluster_.stores_output && std::ranges::any_of(spec_.outputs, &SortOutput::has_rank);
}

bool SortSizing::are_ordered_windows_faster() const {
  return has_storage_order_ && !has_deferred_export() &&
         windows_.is_faster_than_scratch(
             kSortedSizeRatio * encoded_row_bytes_ * static_cast<double>(dataset_.record_count), 1);
}

bool SortSizing::can_use_ordered_windows(const SortShape& shape) const {
  if (!has_storage_order_ || has_deferred_export()) return false;
  // A window has too few parts of several threads to overlap their fetching, sorting and export.
  const StageSpec stage = plan_part_stage({}, shape);
  const size_t task_bytes = stage.memory_bytes - decode_message<PartParameters>(stage.parameters).dictionary_bytes;
  return ((stage.thread_count == 1 || has_large_windows_) && task_bytes <= windows_.get_part_memory_bytes()) ||
         evaluate_failpoint("sort.force_windows");
}

std::vector<KeyWindow> SortSizing::divide_by_row_size(const SortShape& shape, KeyWindow window) const {
  const uint32_t step_count =
      std::min(window.get_part_count() / (kMinStagePartsPerWorker * cluster_.worker_count), kMaxRowSizeStageCount);
  if (step_count == 0 || estimate_store_bytes(shape) <= get_part_share_bytes(1)) return {window};
  std::vector<KeyWindow> stages;
  double min_row_bytes = 0;
  double max_row_bytes = 0;
  for (uint32_t index = 0; index < step_count; ++index) {
    const KeyWindow parts = window.select_share(index, step_count);
    const double row_bytes = shape.select_row_bytes(parts).max_row_bytes;
    min_row_bytes = std::min(min_row_bytes, row_bytes);
    max_row_bytes = std::max(max_row_bytes, row_bytes);
    if (stages.empty() || max_row_bytes > kMaxRowSizeRatio * min_row_bytes) {
      stages.push_back(parts);
      min_row_bytes = max_row_bytes = row_bytes;
    }
    stages.back().end_part = parts.end_part;
  }
  return stages;
}

bool SortSizing::needs_record_sample() const {
  return dataset_.record_count / kSampleInterval < policy_.count_required_samples(dataset_.record_count) ||
         (has_filter_ && dataset_.record_count <= kMaxScannedSampleRecordCount);
}

SampledSort SortSizing::plan_sample(BlockKind source) const {
  const uint64_t source_row_count = std::max<uint64_t>(dataset_.record_count / get_records_per_source_row(source), 1);
  const double rate =
      static_cast<double>(policy_.choose_sample_count(dataset_.record_count)) / static_cast<double>(source_row_count);
  SampledSort sort{spec_, {std::min(rate, 1.0)}};
  while (has_filter_ && sort.tier_rates.size() < kMaxSampleTierCount && sort.tier_rates.back() < 1) {
    sort.tier_rates.push_back(std::min(sort.tier_rates.back() * kTierRateFactor, 1.0));
  }
  return sort;
}

size_t SortSizing::count_splitter_shares() const {
  return !has_filter_ && estimate_shape().counts.part_count > kMaxOrderedPartCount / 2 ? 2 : 1;
}

size_t SortSizing::get_splitter_stage_bytes() const {
  // A further tier is read when the sample has less than half the required size.
  const double factor = has_filter_ ? kTierRateFactor / 2 : kSizeMargin;
  const auto row_count =
      static_cast<uint64_t>(factor * static_cast<double>(policy_.choose_sample_count(dataset_.record_count)));
  const size_t sorter_bytes =
      ExternalSorter::get_memory_bytes(spec_.list_routing_bounds(), std::min(row_count, dataset_.record_count));
  return std::min(cluster_.task_memory_bytes, get_splitter_task_bytes(spec_, policy_) + sorter_bytes);
}

size_t SortSizing::estimate_store_bytes(const SortShape& shape) const {
  const double slice_row_count = std::max(
      1.0,
      std::min(
          has_large_windows_ ? 1.0 * kPreferredSliceRowCount : estimate_slice_row_count(shape.counts.get_range_count()),
          static_cast<double>(shape.row_count) /
              static_cast<double>(shape.counts.get_range_count() * cluster_.worker_count * cluster_.thread_count)));
  const double row_bytes =
      shape.max_row_bytes + static_cast<double>(kSliceOverheadBytesPerWord * spec_.get_word_count()) / slice_row_count;
  const uint64_t row_count =
      std::min(bound_row_count(shape, shape.counts.part_count,
                               is_part_large(shape) ? kLargePartDeviationCount : kDeviationCount),
               dataset_.record_count);
  return SliceStore::get_memory_bytes(static_cast<size_t>(row_bytes * static_cast<double>(row_count)));
}

// A task that takes the memory of several threads does their work too. A large part's threads idle while it receives
// its input, and parts have only a share of the memory beside large windows.
uint32_t SortSizing::choose_part_thread_count(const SortShape& shape, double task_bytes) const {
  double share_count = task_bytes / static_cast<double>(get_part_share_bytes(1));
  if (has_large_windows_) {
    share_count *=
        static_cast<double>(cluster_.task_memory_bytes) / static_cast<double>(windows_.get_part_memory_bytes());
  } else if (is_part_large(shape)) {
    share_count *= 2;
  }
  return static_cast<uint32_t>(std::clamp<double>(std::round(share_count), 1, cluster_.thread_count));
}

StageSpec SortSizing::plan_part_stage(PartParameters parameters, const SortShape& shape) const {
  parameters.spec.terms = {};
  parameters.range_count = shape.counts.ranges_per_part;
  parameters.store_bytes = estimate_store_bytes(shape);
  parameters.expected_row_count = shape.row_count / shape.counts.part_count;
  uint64_t range_row_count = std::min(bound_row_count(shape, shape.counts.get_range_count()), dataset_.record_count);
  const bool is_range_oversized = ExternalSorter::get_memory_bytes(spec_.bounds, range_row_count) >
                                      std::max(get_part_share_bytes(1), kMinPartShareBytes) ||
                                  range_row_count > ExternalSorter::kMaxRowCapacity || is_part_large(shape);
  if (parameters.range_count == 1 && (is_range_oversized || evaluate_failpoint("sort.force_refinement"))) {
    const uint64_t preferred_row_count = std::min(kRefinedRangeBytes / sorter_row_bytes_, count_max_sorter_rows());
    parameters.refined_range_count = std::clamp<uint64_t>(
        divide_rounding_up(parameters.expected_row_count, preferred_row_count), 2, SliceStore::kMaxRangeCount);
    // The sorter's memory first serves as a partition buffer.
    range_row_count = std::max(
        2 * parameters.expected_row_count / parameters.refined_range_count,
        std::min(PartitionBuffer::estimate_row_capacity(kPreferredSliceRowCount, parameters.refined_range_count),
                 count_max_sorter_rows()));
  }
  parameters.sorter_bytes = ExternalSorter::get_memory_bytes(spec_.bounds, range_row_count);

  const double output_bytes = estimate_output_multiple(spec_) * static_cast<double>(shape.estimate_part_bytes());
  uint32_t thread_count =
      std::min(choose_part_thread_count(shape, static_cast<double>(parameters.store_bytes) + output_bytes),
               std::max(parameters.range_count, parameters.refined_range_count));
  if (evaluate_failpoint("sort.force_threads")) thread_count = cluster_.thread_count;
  const auto get_task_bytes = [&] {
    return get_part_task_bytes(dataset_.schema, spec_, thread_count, parameters.refined_range_count) +
           thread_count * parameters.sorter_bytes + parameters.store_bytes;
  };
  // A large part that exceeds the memory keeps its threads and its output, and spills some of its input.
  const double excess_bytes = static_cast<double>(get_task_bytes()) + output_bytes -
                              kMaxPartMemoryShare * static_cast<double>(cluster_.task_memory_bytes);
  if (is_part_large(shape) && thread_count > 1 && excess_bytes > 0 &&
      excess_bytes <= kMaxSpilledShare * static_cast<double>(parameters.store_bytes))
    parameters.store_bytes -= static_cast<uint64_t>(excess_bytes);
  const bool is_far_too_large = is_part_large(shape) && get_task_bytes() > cluster_.task_memory_bytes;
  while (thread_count > 1 && get_task_bytes() > cluster_.task_memory_bytes) --thread_count;
  const bool must_spill = is_far_too_large || get_task_bytes() > cluster_.task_memory_bytes;
  if (must_spill) {
    // The part spills whatever it gets. A single range is then merged, since storing it first would only add a pass.
    parameters.refined_range_count = 0;
    thread_count = 1;
    const size_t task_bytes = std::max(cluster_.task_memory_bytes / cluster_.thread_count, get_part_share_bytes(1));
    const size_t buffer_bytes = task_bytes - get_part_task_bytes(dataset_.schema, spec_, 1, 0);
    parameters.sorter_bytes = parameters.range_count == 1
                                  ? buffer_bytes
                                  : std::min(parameters.sorter_bytes, buffer_bytes - SliceStore::kMinMemoryBytes);
    parameters.store_bytes = buffer_bytes - parameters.sorter_bytes;
  }
  const size_t spare_bytes = must_spill ? 0 : cluster_.task_memory_bytes - get_task_bytes();
  const size_t share_bytes = cluster_.task_memory_bytes / cluster_.thread_count / kDictionaryMemoryDivisor;
  parameters.dictionary_bytes =
      std::min({spec_.outputs.size() * kMaxDictionaryBytes, spare_bytes, share_bytes}) / kMiB * kMiB;
  const bool is_output_large = shape.estimate_part_bytes() * shape.counts.part_count >
                                   cluster_.machine_count * cluster_.machine_memory_bytes / kDictionaryOutputDivisor ||
                               evaluate_failpoint("sort.force_threads");
  if (!is_output_large || parameters.dictionary_bytes < kMinDictionaryBytes) parameters.dictionary_bytes = 0;
  const size_t claimed_bytes = std::min(spare_bytes, parameters.dictionary_bytes + static_cast<size_t>(output_bytes));
  const size_t fragment_bytes =
      cluster_.stores_output
          ? 0
          : get_fragment_memory_bytes(dataset_.schema, parameters, thread_count, spare_bytes - claimed_bytes);
  return {.function = "sort.part",
          .parameters = encode_message(parameters),
          .memory_bytes = get_task_bytes() + parameters.dictionary_bytes + fragment_bytes,
          .thread_count = thread_count};
}

SortShape SortSizing::estimate_shape() const {
  return {.row_count = dataset_.record_count,
          .sample_count = std::min(dataset_.record_count, policy_.choose_sample_count(dataset_.record_count)),
          .mean_row_bytes = kSortedSizeRatio * encoded_row_bytes_,
          .max_row_bytes = encoded_row_bytes_,
          .counts = policy_.choose_range_counts(dataset_.record_count)};
}

// A key with an address gathers the IPv6 rows in parts of their own, however rare they are.
double SortSizing::estimate_max_row_bytes() const {
  size_t address_count = 0;
  bool has_address_key = false;
  for (size_t column = 0; column < dataset_.schema.columns.size(); ++column) {
    if (dataset_.schema.columns[column].type.kind != TypeKind::kIp) continue;
    const size_t index =
        std::ranges::find(spec_.source_words, dataset_.schema.get_first_word(column)) - spec_.source_words.begin();
    // The first word is equal in all IPv4 addresses.
    if (index == spec_.get_word_count() || spec_.bounds[index].minimum == spec_.bounds[index].maximum) continue;
    ++address_count;
    has_address_key |= index < spec_.key_word_count;
  }
  const double ipv6_row_bytes =
      kSortedSizeRatio * encoded_row_bytes_ + kIpv6ExtraBytes * static_cast<double>(address_count);
  return std::min(std::max(kSizeMargin * encoded_row_bytes_, has_address_key ? ipv6_row_bytes : 0),
                  static_cast<double>(packed_row_bytes_));
}

bool SortSizing::is_spill_expected(const SortShape& shape) const {
  const auto part = decode_message<PartParameters>(plan_part_stage({}, shape).parameters);
  if (part.store_bytes > 0) return part.store_bytes < estimate_store_bytes(shape);
  return part.sorter_bytes <
         ExternalSorter::get_memory_bytes(spec_.bounds, 0) + part.expected_row_count * sorter_row_bytes_;
}

double SortSizing::estimate_spilled_share(const SortShape& shape) const {
  if (!is_spill_expected(shape)) return 0;
  const StageSpec stage = plan_part_stage({}, shape);
  if (stage.thread_count == 1) return 1;
  return 1 - static_cast<double>(decode_message<PartParameters>(stage.parameters).store_bytes) /
                 static_cast<double>(estimate_store_bytes(shape));
}

JobEstimate SortSizing::estimate_job(uint32_t window_count) const {
  const SortShape shape = estimate_shape();
  const RangeCounts& counts = shape.counts;
  SortShape widest_shape = shape;
  widest_shape.max_row_bytes = estimate_max_row_bytes();
  const StageSpec part_stage = plan_part_stage({}, widest_shape);
  const auto part = decode_message<PartParameters>(part_stage.parameters);
  // Large parts with the largest rows are a stage of their own, whose outputs are larger too.
  SortShape spilled_shape = widest_shape;
  if (is_part_large(shape)) spilled_shape.mean_row_bytes = spilled_shape.max_row_bytes;
  const double spilled_share = estimate_spilled_share(spilled_shape);
  const bool is_spilled = spilled_share > 0;
  const auto row_count = static_cast<double>(shape.row_count);
  const double shuffle_bytes = row_count * shape.mean_row_bytes;
  const double part_bytes = row_count * shape.max_row_bytes / counts.part_count;
  const bool has_second_pass = part.store_bytes == 0 || part.refined_range_count > 0;
  const double seconds_per_row =
      cpu_cost::kSortScanPerWord * static_cast<double>(window_count * dataset_.schema.get_word_count()) +
      cpu_cost::kSortPerRow +
      (cpu_cost::kSortPerWord + (has_second_pass ? cpu_cost::kSortMergePerWord : 0)) *
          static_cast<double>(spec_.get_word_count());

  JobEstimate estimate{.plan_name = "sample, route",
                       .planned_rounds = kSortRoundCount,
                       .full_shuffle_count = 1,
                       .window_count = window_count};
  estimate.explanation = format_text(
      "{} a sample of {} records divides the data into {} parts of about {}, sorted {}",
      has_filter_ ? "If the filter selects every record," : "In round 1,", shape.sample_count, counts.part_count,
      format_byte_size(part_bytes),
      is_spilled ? "with a second pass on disk"
                 : format_text("in memory as {} ranges each", std::max(part.range_count, part.refined_range_count)));
  if (2 * counts.part_count < cluster_.worker_count && part_bytes > static_cast<double>(cluster_.memory_cap_bytes)) {
    estimate.explanation +=
        ". Records this wide limit the number of parts, so a worker can receive more than its cap and twice the mean";
  }
  const RoutedSort routed{.spec = spec_, .shape = shape, .window = {0, counts.part_count}};
  const uint64_t concurrent_part_count =
      std::min<uint64_t>({divide_rounding_up(counts.part_count, cluster_.worker_count), cluster_.thread_count,
                          cluster_.task_memory_bytes / part_stage.memory_bytes});
  estimate.memory_bytes =
      std::max({get_splitter_stage_bytes(), plan_route_stage({routed}, true, dataset_, cluster_).value().memory_bytes,
                part_stage.memory_bytes * concurrent_part_count});
  estimate.sample_bytes = shape.sample_count * packed_row_bytes_;
  estimate.network_bytes = shuffle_bytes + static_cast<double>(estimate.sample_bytes);
  estimate.disk_bytes = part_bytes * (1.0 * counts.part_count / window_count +
                                      (is_spilled ? std::min(counts.part_count, policy_.slot_count) : 0));
  const double task_count =
      policy_.choose_range_counts(static_cast<uint64_t>((has_filter_ ? kAssumedSelectivity : 1) * row_count))
          .part_count;
  estimate.request_count = (task_count + 1) * cluster_.worker_count;
  estimate.sample_seconds = seconds_per_row * static_cast<double>(shape.sample_count);
  estimate.scan_count = window_count;
  estimate.scanned_bytes = static_cast<double>(window_count * dataset_.stored_bytes);
  estimate.temporary_bytes = (1 + spilled_share) * shuffle_bytes;
  estimate.disk_operation_count =
      estimate_run_count(shuffle_bytes / window_count) * counts.part_count +
      shuffle_bytes / static_cast<double>(RunBuffer::get_write_bytes(get_route_buffers().run_bytes)) +
      2 * spilled_share * shuffle_bytes / SliceStore::kMaxSliceBytes;
  estimate.output_bytes = shuffle_bytes;
  estimate.cpu_seconds = seconds_per_row * row_count;

  if (!has_filter_ && are_ordered_windows_faster() && can_use_ordered_windows(widest_shape)) {
    const uint32_t count = estimate.window_count = windows_.count_windows(shuffle_bytes);
    const RouteInput input = windows_.describe_input({}, 1.0 / count, 1);
    const double unordered_share = 1 - windows_.get_ordered_share();
    estimate.explanation +=
        format_text(". It reads the ordered segments in {} key windows, which stay in memory", count);
    estimate.scan_count = 1;
    estimate.cpu_seconds += cpu_cost::kWindowPerRun * count * input.run_count;
    estimate.scanned_bytes = count * input.read_bytes + unordered_share * static_cast<double>(dataset_.stored_bytes);
    estimate.temporary_bytes *= unordered_share;
    estimate.disk_bytes *= unordered_share;
    estimate.disk_operation_count = count * input.read_count + unordered_share * estimate.disk_operation_count;
  } else if (window_count > 1) {
    estimate.explanation += format_text(". Scratch space is short, so it runs in {} key windows", window_count);
  }

  // As in AdmissionQueue, a task also reserves its output unless that can never fit.
  const uint64_t reserved_bytes =
      part_stage.memory_bytes + (is_spilled && part_stage.thread_count == 1 ? 0 : shape.estimate_part_bytes());
  const uint64_t admitted_count =
      std::clamp<uint64_t>(cluster_.task_memory_bytes /
                               (reserved_bytes > cluster_.task_memory_bytes ? part_stage.memory_bytes : reserved_bytes),
                           1, 2 * cluster_.thread_count / part_stage.thread_count);
  estimate.concurrent_task_count = admitted_count;
  const double busy_share =
      std::min(static_cast<double>(admitted_count * part_stage.thread_count) / cluster_.thread_count, 1.0);
  estimate.idle_thread_seconds = (1 - cpu_cost::kSortRoutingShare) * estimate.cpu_seconds * (1 / busy_share - 1);
  return estimate;
}

}  // namespace tercet
