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

}  // namespace

double ResourceSeconds::estimate_wall_seconds() const { return sample + std::max({cpu, network, disk, serial}); }

void WorkEstimate::add_job(const JobSpec& job, const JobFamily& family, const JobEstimate& estimate) {
  const double share = family.is_cost_proportional && !job.where.empty() ? kAssumedSelectivity : 1;
  total_.network_bytes += share * family.expected_byte_share * estimate.network_bytes;
  total_.temporary_bytes += share * family.expected_byte_share * estimate.temporary_bytes;
  total_.disk_operation_count += share * estimate.disk_operation_count;
  total_.output_bytes += share * estimate.output_bytes;
  total_.cpu_seconds += share * estimate.cpu_seconds;
  total_.request_count += estimate.request_count;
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
  return {.cpu = (total_.cpu_seconds + worker_count * estimate_io_cpu_seconds(io, cluster_)) / core_count,
          .network = estimate_network_seconds(io, cluster_),
          .disk = estimate_disk_seconds(io, cluster_),
          // A single task shares its core if there are more threads than cores.
          .serial = total_.serial_seconds * worker_count * cluster_.thread_count / core_count,
          .sample = total_.sample_seconds > 0 ? total_.sample_seconds + sample_request_seconds : 0};
}

}  // namespace tercet
