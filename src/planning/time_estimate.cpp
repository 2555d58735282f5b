#include "planning/time_estimate.h"

#include <cmath>

#include "task/worker_memory.h"

namespace tercet {
namespace {

// CPU seconds of both ends together.
constexpr double kRequestSeconds = 40e-6;
constexpr double kConnectionSeconds = 100e-6;
// Multiplies those two between machines, where each packet wakes up several threads.
constexpr double kRemoteRequestFactor = 6;
constexpr double kHandshakeSeconds = 2400e-6;
constexpr double kNetworkSecondsPerByte = 3e-9;  // Between machines.
constexpr double kDiskSecondsPerByte = 0.5e-9;

// Cores idle at barriers and behind stragglers, even if the work is divided evenly.
constexpr double kCpuUtilization = 0.85;
// Machines' slowdowns are taken as exponential with this mean, so the slowest of n has 1 + kMeanSlowdown * ln(n).
constexpr double kMeanSlowdown = 0.18;

// The memory of an idle connection, which limits how many a worker keeps.
constexpr double kPlaintextConnectionBytes = 4 * kKiB;
constexpr double kTlsConnectionBytes = 28 * kKiB;

// Linux starts to write files back once they exceed this share of the page cache.
constexpr double kDirtyShare = 0.1;

// Activities that use different resources overlap only in part. This share of the shorter one adds to the longer.
constexpr double kTransferExposure = 0.5;
constexpr double kSerialExposure = 0.25;

double overlap_seconds(double first, double second, double exposure) {
  return std::max(first, second) + exposure * std::min(first, second);
}

// A reader visits the workers in turn, so its pool of idle connections serves either all requests or none.
bool needs_connections(const ClusterProfile& cluster) {
  return cluster.worker_count * (cluster.has_tls ? kTlsConnectionBytes : kPlaintextConnectionBytes) >
         divide_worker_memory(cluster.memory_cap_bytes, cluster.thread_count).client_bytes;
}

double get_request_seconds(const ClusterProfile& cluster) {
  const double seconds = kRequestSeconds + (needs_connections(cluster) ? kConnectionSeconds : 0);
  return (cluster.is_single_host ? 1 : kRemoteRequestFactor) * seconds +
         (needs_handshakes(cluster) ? kHandshakeSeconds : 0);
}

double count_cores(const ClusterProfile& cluster) {
  return std::min(1.0 * cluster.worker_count * cluster.thread_count,
                  1.0 * cluster.machine_count * cluster.machine_core_count);
}

// Returns a round's duration relative to that of an even division of its work. Faster machines can take over tasks
// that have not started, so only the last task of each thread waits for the slowest machine.
double get_imbalance_factor(double task_count, const ClusterProfile& cluster) {
  if (task_count == 0) return 1 / kCpuUtilization;
  const double tasks_per_thread = std::max(1.0, task_count / cluster.worker_count / cluster.thread_count);
  return std::max(1 / kCpuUtilization, 1 + kMeanSlowdown * std::log(cluster.machine_count) / tasks_per_thread);
}

double get_remote_share(const ClusterProfile& cluster) { return 1 - 1.0 / cluster.machine_count; }

// Returns the share of `size` bytes that a cache of `capacity` bytes misses: none if they fit, and all from twice that.
double get_miss_share(double size, double capacity) { return std::clamp(size / std::max(capacity, 1.0) - 1, 0.0, 1.0); }

}  // namespace

bool needs_handshakes(const ClusterProfile& cluster) { return cluster.has_tls && needs_connections(cluster); }

double ResourceSeconds::estimate_wall_seconds() const {
  const double parallel = overlap_seconds(cpu, std::max(network, disk), kTransferExposure);
  return sample + overlap_seconds(parallel, serial, kSerialExposure);
}

void WorkEstimate::add_job(const JobEstimate& estimate, double share) {
  for (const auto field : {&JobEstimate::network_bytes, &JobEstimate::scanned_bytes, &JobEstimate::temporary_bytes,
                           &JobEstimate::output_bytes}) {
    total_.*field += share * estimate.*field;
  }
  for (const auto field : {&JobEstimate::disk_bytes, &JobEstimate::serial_seconds}) {
    total_.*field = std::max(total_.*field, share * estimate.*field);
  }
  total_.sample_seconds = std::max(total_.sample_seconds, estimate.sample_seconds);
  const double transfer_seconds = estimate.network_bytes * get_remote_share(cluster_) * kNetworkSecondsPerByte;
  total_.cpu_seconds +=
      (share * (estimate.cpu_seconds + transfer_seconds) + estimate.request_count * get_request_seconds(cluster_)) *
      get_imbalance_factor(estimate.task_count, cluster_);
}

double WorkEstimate::estimate_disk_traffic_bytes() const {
  // Workers use about half of their caps on average.
  const double cache_bytes = static_cast<double>(cluster_.machine_memory_bytes) * cluster_.machine_count -
                             0.5 * cluster_.memory_cap_bytes * cluster_.worker_count;
  const double read_share = get_miss_share(stored_bytes_ + total_.disk_bytes, cache_bytes);
  const double write_share = get_miss_share(total_.disk_bytes, kDirtyShare * cache_bytes);
  return read_share * total_.scanned_bytes + (read_share + write_share) * total_.temporary_bytes + total_.output_bytes;
}

ResourceSeconds WorkEstimate::estimate_resources() const {
  const double worker_count = cluster_.worker_count;
  const double core_count = count_cores(cluster_);
  const double disk_bytes = estimate_disk_traffic_bytes();
  // The task pays the client's half of each request.
  const double sample_request_seconds = worker_count * get_request_seconds(cluster_) / 2;
  return {
      .cpu = (total_.cpu_seconds + disk_bytes * kDiskSecondsPerByte / kCpuUtilization) / core_count,
      .network = total_.network_bytes * get_remote_share(cluster_) / worker_count / cluster_.network_bytes_per_second,
      .disk = disk_bytes / worker_count / cluster_.disk_bytes_per_second,
      // A single task shares its core if there are more threads than cores.
      .serial = total_.serial_seconds * worker_count * cluster_.thread_count / core_count,
      .sample = total_.sample_seconds > 0 ? total_.sample_seconds + sample_request_seconds : 0};
}

}  // namespace tercet
