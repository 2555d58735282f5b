#include "planning/time_estimate.h"

namespace tercet {
namespace {

// A scan reads each column of a segment's frame at once.
constexpr double kScanReadBytes = 512 * kKiB;
// Linux starts to write files back once they exceed this share of the page cache.
constexpr double kDirtyShare = 0.1;

double count_cores(const ClusterProfile& cluster) {
  return std::min(1.0 * cluster.worker_count * cluster.thread_count,
                  1.0 * cluster.machine_count * cluster.machine_core_count);
}

// Returns the share of `size` bytes that a cache of `capacity` bytes misses: none if they fit, and all from twice that.
double get_miss_share(double size, double capacity) { return std::clamp(size / std::max(capacity, 1.0) - 1, 0.0, 1.0); }

// In an all-to-all, a rack sends its share of the bytes, less what stays in the rack.
double estimate_uplink_seconds(double network_bytes, const ClusterProfile& cluster) {
  if (cluster.rack_bytes_per_second == 0) return 0;
  const double rack_share = std::min(1.0 * cluster.rack_machine_count / cluster.machine_count, 1.0);
  return network_bytes * rack_share * (1 - rack_share) / cluster.rack_bytes_per_second;
}

// Returns the time in which `task_count` concurrent tasks, which each use one resource at a time, do work that keeps
// the resources busy for `busy_seconds`: their sum for one task, and their maximum for many. This is the mean value
// analysis of a closed queueing network (Reiser and Lavenberg, 1980).
double estimate_overlapped_seconds(const std::array<double, 3>& busy_seconds, uint32_t task_count) {
  std::array<double, 3> queue_lengths{};
  double seconds = 0;
  for (uint32_t count = 1; count <= task_count; ++count) {
    seconds = 0;
    for (size_t index = 0; index < busy_seconds.size(); ++index)
      seconds += busy_seconds[index] * (1 + queue_lengths[index]) / count;
    if (seconds == 0) break;
    for (size_t index = 0; index < busy_seconds.size(); ++index)
      queue_lengths[index] = busy_seconds[index] * (1 + queue_lengths[index]) / seconds;
  }
  return seconds;
}

}  // namespace

double ResourceSeconds::estimate_wall_seconds() const {
  return sample + std::max(std::max({cpu, network, disk, uplink}) + stall, serial);
}

void WorkEstimate::add_job(const JobSpec& job, const JobFamily& family, const JobEstimate& estimate) {
  const double share = family.is_cost_proportional && !job.where.empty() ? kAssumedSelectivity : 1;
  total_.network_bytes += share * family.expected_byte_share * estimate.network_bytes;
  total_.temporary_bytes += share * family.expected_byte_share * estimate.temporary_bytes;
  total_.disk_operation_count += share * estimate.disk_operation_count;
  total_.output_bytes += share * estimate.output_bytes;
  total_.cpu_seconds += share * estimate.cpu_seconds;
  total_.request_count += estimate.request_count;
  total_.idle_thread_seconds += share * estimate.idle_thread_seconds;
  if (estimate.concurrent_task_count > 0)
    concurrent_task_count_ = std::min(concurrent_task_count_.value_or(UINT32_MAX), estimate.concurrent_task_count);
  total_.disk_bytes = std::max(total_.disk_bytes, share * estimate.disk_bytes);
  total_.serial_seconds = std::max(total_.serial_seconds, share * estimate.serial_seconds);
  total_.sample_seconds = std::max(total_.sample_seconds, estimate.sample_seconds);

  DatasetScans& scans = scans_[job.dataset];
  scans.unshared_bytes += estimate.scanned_bytes;
  const double job_scan_count = std::max(estimate.scan_count, 1.0);
  FamilyScans& family_scans = scans.families[&family];
  if (family.is_cost_proportional) {
    family_scans.total_selectivity += share * job_scan_count;
    if (job.where.empty()) family_scans.unfiltered_scan_count += job_scan_count;
  }
  scans.scan_count = std::max({scans.scan_count, job_scan_count, family_scans.unfiltered_scan_count,
                               family_scans.total_selectivity / kMaxScanSelectivity});
}

IoEstimate WorkEstimate::estimate_io() const {
  IoEstimate io{.scratch_bytes = total_.temporary_bytes,
                .network_bytes = total_.network_bytes * (1 - 1.0 / cluster_.worker_count),
                .export_bytes = total_.output_bytes};
  for (const auto& [dataset, scans] : scans_)
    io.storage_read_bytes += std::min(scans.unshared_bytes, scans.scan_count * datasets_.at(dataset).stored_bytes);
  return io;
}

WorkerIo WorkEstimate::estimate_worker_io() const {
  const IoEstimate io = estimate_io();
  double stored_bytes = 0;
  for (const auto& [dataset, scans] : scans_) stored_bytes += datasets_.at(dataset).stored_bytes;
  // Workers use about half of their caps on average.
  const double cache_bytes = static_cast<double>(cluster_.machine_memory_bytes) * cluster_.machine_count -
                             0.5 * cluster_.memory_cap_bytes * cluster_.worker_count;
  const double read_share = get_miss_share(stored_bytes + total_.disk_bytes, cache_bytes);
  const double write_share = get_miss_share(total_.disk_bytes, kDirtyShare * cache_bytes);
  const double disk_bytes =
      read_share * io.storage_read_bytes + (read_share + write_share) * io.scratch_bytes + io.export_bytes;
  const double operation_count = read_share * (io.storage_read_bytes / kScanReadBytes + total_.disk_operation_count);
  const double worker_count = cluster_.worker_count;
  return {.network_bytes = total_.network_bytes * (1 - 1.0 / cluster_.machine_count) / worker_count,
          .request_count = total_.request_count / worker_count,
          .disk_bytes = disk_bytes / worker_count,
          .disk_operation_count = operation_count / worker_count};
}

ResourceSeconds WorkEstimate::estimate_resources() const {
  const double worker_count = cluster_.worker_count;
  const double core_count = count_cores(cluster_);
  const WorkerIo io = estimate_worker_io();
  // The task pays the client's half of each request.
  const double sample_request_seconds = estimate_io_cpu_seconds({.request_count = worker_count}, cluster_) / 2;
  ResourceSeconds seconds{
      .cpu = (total_.cpu_seconds + worker_count * estimate_io_cpu_seconds(io, cluster_)) / core_count,
      .network = estimate_network_seconds(io, cluster_),
      .disk = estimate_disk_seconds(io, cluster_),
      // A single task shares its core if there are more threads than cores.
      .serial = total_.serial_seconds * worker_count * cluster_.thread_count / core_count,
      .sample = total_.sample_seconds > 0 ? total_.sample_seconds + sample_request_seconds : 0,
      .uplink = estimate_uplink_seconds(total_.network_bytes, cluster_)};
  if (concurrent_task_count_) {
    const double link_seconds = std::max(seconds.network, seconds.uplink);
    const double cpu_seconds = std::max(
        seconds.cpu, (seconds.cpu * core_count + total_.idle_thread_seconds) / (worker_count * cluster_.thread_count));
    // A task has several fetches in flight, so the links work while the producers' disks read the shuffle.
    const double fetch_seconds =
        std::min(seconds.disk, estimate_disk_seconds({.disk_bytes = total_.temporary_bytes / worker_count}, cluster_));
    const std::array busy_seconds{cpu_seconds, seconds.disk, std::max(link_seconds - fetch_seconds, 0.0)};
    seconds.stall = std::max(0.0, estimate_overlapped_seconds(busy_seconds, *concurrent_task_count_) -
                                      std::max({seconds.cpu, seconds.disk, link_seconds}));
  }
  return seconds;
}

}  // namespace tercet
