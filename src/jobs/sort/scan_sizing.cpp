// journal/design/shuffle-write-once.md has the measurements behind the constants.
#include "jobs/sort/scan_sizing.h"

#include "base/message.h"
#include "exchange/run_buffer.h"
#include "sort/partition_buffer.h"

namespace tercet {
namespace {

// Of the task memory. The rest is for the statistics that share the scan, and for the previous sort's parts.
constexpr double kRouteShare = 0.32;
// The buffers of a very small worker exceed that share, up to this size.
constexpr size_t kMinBufferBytes = 6 * kMiB;
// The run buffer grows to this share if the worker's whole output then stays in memory.
constexpr double kMaxResidentShare = 0.55;
constexpr double kMaxSampleBufferShare = 0.15;
// The partition buffers take this share of the buffer memory, and at least kMinPartitionBytes.
constexpr double kPartitionShare = 0.3;
constexpr size_t kMinPartitionBytes = 32 * kMiB;
// A smaller run buffer would cost two copies, and give no longer runs than the partition buffers' own cycles.
constexpr size_t kMinRunBytes = kMinPartitionBytes / 2;
constexpr uint64_t kMinBufferRowCount = 128;  // Per sort and thread.
// Allows for sampling error, and for workers that scan more than the mean.
constexpr double kOutputMargin = 1.5;
constexpr double kMinOutputMargin = 1.1;
constexpr uint32_t kMinWindowThreadCount = 4;
// Of the task memory, for the threads of a window's scan. More threads would make the windows smaller.
constexpr double kMaxWindowThreadShare = 0.11;

size_t scale_bytes(double factor, size_t size) { return static_cast<size_t>(factor * static_cast<double>(size)); }

uint32_t choose_scan_thread_count(uint64_t row_count, size_t min_thread_bytes, size_t memory_bytes,
                                  const ClusterProfile& cluster) {
  return std::min<uint64_t>({cluster.thread_count, memory_bytes / min_thread_bytes,
                             1 + row_count / cluster.worker_count / kMinRowsPerThread});
}

size_t get_routing_stride(const SortSpec& spec) { return RowLayout(spec.list_routing_bounds()).get_stride(); }

// Gives the ranges of all sorts slices of equal length, within `thread_bytes`. Returns the bytes that it has used.
size_t divide_partition_memory(std::span<RoutedSort> sorts, size_t thread_bytes, size_t cluster_thread_count) {
  double preferred_bytes = 1;
  for (RoutedSort& sort : sorts) {
    const double thread_row_count =
        kOutputMargin * sort.estimate_window_row_count() / static_cast<double>(cluster_thread_count);
    sort.buffer_row_count =
        std::min(static_cast<uint64_t>(thread_row_count),
                 PartitionBuffer::estimate_row_capacity(kPreferredSliceRowCount, sort.get_window_range_count()));
    preferred_bytes +=
        static_cast<double>(sort.buffer_row_count * PartitionBuffer::get_bytes_per_row(get_routing_stride(sort.spec)));
  }
  const double share = std::min(static_cast<double>(thread_bytes) / preferred_bytes, 1.0);
  for (RoutedSort& sort : sorts) sort.buffer_row_count = kMinBufferRowCount + scale_bytes(share, sort.buffer_row_count);
  return std::min(thread_bytes, static_cast<size_t>(preferred_bytes));
}

RunBufferOptions describe_output(std::span<const RoutedSort> sorts, const ClusterProfile& cluster) {
  RunBufferOptions options;
  for (const RoutedSort& sort : sorts) {
    options.partitions.append_range(list_window_partitions(sort.spec, sort.window));
    options.expected_bytes +=
        static_cast<uint64_t>(sort.estimate_window_row_count() * sort.shape.mean_row_bytes / cluster.worker_count);
  }
  std::ranges::stable_sort(options.partitions, {}, &PartitionRange::job);
  return options;
}

// Assumes that the filters select every record.
uint64_t estimate_worker_sample_bytes(const SampleParameters& parameters, const DatasetProfile& dataset,
                                      const ClusterProfile& cluster) {
  const uint64_t source_row_count = dataset.record_count / get_records_per_source_row(parameters.source);
  uint64_t size = 0;
  for (const SampledSort& sort : parameters.sorts) {
    size += scale_bytes(sort.tier_rates.back() / cluster.worker_count, source_row_count) *
            get_routing_stride(sort.spec) * sizeof(Word);
  }
  return size;
}

}  // namespace

void limit_sample_size(SampleParameters& parameters, double max_bytes, const DatasetProfile& dataset,
                       const ClusterProfile& cluster) {
  for (size_t tier_count = kMaxSampleTierCount - 1; tier_count > 0; --tier_count) {
    const uint64_t sample_bytes = estimate_worker_sample_bytes(parameters, dataset, cluster) * cluster.worker_count;
    if (static_cast<double>(sample_bytes) <= max_bytes) return;
    for (SampledSort& sort : parameters.sorts) sort.tier_rates.resize(std::min(sort.tier_rates.size(), tier_count));
  }
}

// A window's scan has a third of the work, and runs beside the parts of earlier windows.
uint32_t choose_window_thread_count(const ClusterProfile& cluster) {
  return std::min<uint64_t>(
      {cluster.thread_count, std::max(cluster.thread_count / 2, kMinWindowThreadCount),
       std::max<size_t>(scale_bytes(kMaxWindowThreadShare, cluster.task_memory_bytes) / kScanThreadBytes, 1)});
}

RouteBuffers choose_route_buffers(size_t fixed_bytes, const ClusterProfile& cluster) {
  const size_t route_bytes = scale_bytes(kRouteShare, cluster.task_memory_bytes);
  const size_t remaining_bytes = cluster.task_memory_bytes - std::min(fixed_bytes, cluster.task_memory_bytes);
  const size_t buffer_bytes =
      std::max(route_bytes - std::min(fixed_bytes, route_bytes), std::min(remaining_bytes / 2, kMinBufferBytes));
  if (buffer_bytes < kMinPartitionBytes + kMinRunBytes) return {.partition_bytes = buffer_bytes};
  const size_t partition_bytes = std::max(kMinPartitionBytes, scale_bytes(kPartitionShare, buffer_bytes));
  return {.partition_bytes = partition_bytes, .run_bytes = buffer_bytes - partition_bytes};
}

std::optional<StageSpec> plan_sample_stage(SampleParameters parameters, const DatasetProfile& dataset,
                                           const ClusterProfile& cluster) {
  const uint64_t source_row_count = dataset.record_count / get_records_per_source_row(parameters.source);
  RunBufferOptions& output = parameters.run_buffer;
  output.expected_bytes = estimate_worker_sample_bytes(parameters, dataset, cluster);
  std::set<JobIndex> jobs;
  size_t shared_bytes = 0;
  for (const SampledSort& sort : parameters.sorts) {
    shared_bytes += TermEvaluator::get_memory_bytes(sort.spec.terms);
    jobs.insert_range(sort.spec.list_jobs());
  }
  for (const JobIndex job : jobs) output.partitions.push_back({job, 0, kSamplePartitionsPerJob});
  output.memory_bytes = RunBuffer::get_min_memory_bytes(jobs.size() * kSamplePartitionsPerJob) +
                        std::min(output.expected_bytes, scale_bytes(kMaxSampleBufferShare, cluster.task_memory_bytes));
  shared_bytes += output.memory_bytes;
  output.may_stay_in_memory = true;  // A lost sample is cheap to take again.
  const size_t thread_bytes = get_sample_thread_bytes(dataset.schema, parameters);
  const uint32_t thread_count =
      choose_scan_thread_count(source_row_count, thread_bytes,
                               cluster.task_memory_bytes - std::min(shared_bytes, cluster.task_memory_bytes), cluster);
  if (thread_count == 0) return std::nullopt;
  return StageSpec{.function = "sort.sample",
                   .parameters = encode_message(parameters),
                   .memory_bytes = thread_count * thread_bytes + shared_bytes,
                   .thread_count = thread_count,
                   .jobs = {jobs.begin(), jobs.end()},
                   .block_kind = parameters.source};
}

std::optional<StageSpec> plan_route_stage(std::vector<RoutedSort> sorts, bool may_stay_in_memory,
                                          const DatasetProfile& dataset, const ClusterProfile& cluster,
                                          RouteInput input) {
  const bool is_ordered = input.segments == SegmentSelection::kOrdered;
  StageSpec stage{.function = is_ordered ? kWindowScanFunction : "sort.route"};
  std::vector<SortSpec> specs;
  size_t partition_count = 0;
  size_t shared_bytes = input.boundary_cache_bytes;
  size_t thread_bytes = 0;
  for (const RoutedSort& sort : sorts) {
    const size_t stride = get_routing_stride(specs.emplace_back(sort.spec));
    const size_t range_count = sort.get_tree_range_count();
    stage.jobs.append_range(sort.spec.list_jobs());
    partition_count += sort.window.get_part_count() + 1;
    shared_bytes += SplitterTree::get_memory_bytes(stride, range_count) + sort.splitters.size() +
                    TermEvaluator::get_memory_bytes(sort.spec.terms);
    thread_bytes +=
        get_router_bytes(sort.spec, range_count) + kMinBufferRowCount * PartitionBuffer::get_bytes_per_row(stride);
  }
  std::ranges::sort(stage.jobs);
  const size_t min_run_bytes = RunBuffer::get_min_memory_bytes(partition_count);
  shared_bytes += min_run_bytes;
  thread_bytes += get_route_thread_bytes(dataset.schema, specs);
  const size_t available_bytes = cluster.task_memory_bytes - std::min(shared_bytes, cluster.task_memory_bytes);
  // Further sorts and threads must leave half of the memory to the buffers.
  stage.thread_count = choose_scan_thread_count(dataset.record_count, 2 * thread_bytes, available_bytes, cluster);
  if (stage.thread_count == 0 && (sorts.size() > 1 || thread_bytes > available_bytes)) return std::nullopt;
  stage.thread_count = std::max(stage.thread_count, 1U);
  if (is_ordered && describe_output(sorts, cluster).expected_bytes < cluster.task_memory_bytes / 2)
    stage.thread_count = std::min(stage.thread_count, choose_window_thread_count(cluster));
  stage.memory_bytes = shared_bytes + stage.thread_count * thread_bytes;

  RouteBuffers buffers = choose_route_buffers(stage.memory_bytes, cluster);
  RunBufferOptions output = describe_output(sorts, cluster);
  output.expected_bytes = scale_bytes(input.row_share, output.expected_bytes);
  output.may_stay_in_memory = may_stay_in_memory;
  const size_t free_bytes = cluster.task_memory_bytes - stage.memory_bytes;
  const size_t resident_bytes = scale_bytes(kMaxResidentShare, free_bytes);
  if (may_stay_in_memory && scale_bytes(kMinOutputMargin, output.expected_bytes) <= resident_bytes)
    buffers.run_bytes = resident_bytes;
  if (is_ordered && output.expected_bytes <= resident_bytes) {
    buffers = {.partition_bytes = scale_bytes(kWindowPartitionShare, cluster.task_memory_bytes),
               .run_bytes = std::min(resident_bytes, 1 + scale_bytes(kWindowBufferMargin, output.expected_bytes))};
  }
  const size_t run_bytes = std::min(scale_bytes(kOutputMargin, output.expected_bytes), buffers.run_bytes);
  if (buffers.run_bytes > 0) output.memory_bytes = min_run_bytes + run_bytes;
  const size_t partition_bytes = std::min(buffers.partition_bytes, (free_bytes - run_bytes) / 2);
  stage.memory_bytes +=
      run_bytes + stage.thread_count * divide_partition_memory(sorts, partition_bytes / stage.thread_count,
                                                               size_t{cluster.worker_count} * stage.thread_count);
  stage.parameters = encode_message(RouteParameters{std::move(sorts), std::move(output), std::move(input)});
  return stage;
}

}  // namespace tercet
