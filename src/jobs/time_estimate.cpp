#include "jobs/time_estimate.h"

#include "exchange/worker_memory.h"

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

// Cores idle at barriers and behind stragglers.
constexpr double kCpuUtilization = 0.85;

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

// Returns the share of `size` bytes that a cache of `capacity` bytes misses: none if they fit, and all from twice that.
double get_miss_share(double size, double capacity) { return std::clamp(size / std::max(capacity, 1.0) - 1, 0.0, 1.0); }

}  // namespace

bool needs_handshakes(const ClusterProfile& cluster) { return cluster.has_tls && needs_connections(cluster); }

double ResourceSeconds::estimate_wall_seconds() const {
  return overlap_seconds(overlap_seconds(cpu, std::max(network, disk), kTransferExposure), serial, kSerialExposure);
}

void WorkEstimate::add_job(const JobEstimate& estimate, double share) {
  for (const auto field : {&JobEstimate::cpu_seconds, &JobEstimate::network_bytes, &JobEstimate::request_count,
                           &JobEstimate::scanned_bytes, &JobEstimate::temporary_bytes, &JobEstimate::output_bytes}) {
    total_.*field += share * estimate.*field;
  }
  for (const auto field : {&JobEstimate::disk_bytes, &JobEstimate::serial_seconds}) {
    total_.*field = std::max(total_.*field, share * estimate.*field);
  }
}

double WorkEstimate::estimate_disk_traffic_bytes(const ClusterProfile& cluster) const {
  // Workers use about half of their caps on average.
  const double cache_bytes = static_cast<double>(cluster.machine_memory_bytes) * cluster.machine_count -
                             0.5 * cluster.memory_cap_bytes * cluster.worker_count;
  const double read_share = get_miss_share(stored_bytes_ + total_.disk_bytes, cache_bytes);
  const double write_share = get_miss_share(total_.disk_bytes, kDirtyShare * cache_bytes);
  return read_share * total_.scanned_bytes + (read_share + write_share) * total_.temporary_bytes + total_.output_bytes;
}

ResourceSeconds WorkEstimate::estimate_resources(const ClusterProfile& cluster) const {
  const double network_bytes = total_.network_bytes * (1 - 1.0 / cluster.machine_count);
  const double disk_bytes = estimate_disk_traffic_bytes(cluster);
  const double cpu_seconds = total_.cpu_seconds + total_.request_count * get_request_seconds(cluster) +
                             network_bytes * kNetworkSecondsPerByte + disk_bytes * kDiskSecondsPerByte;
  const double core_count = std::min(1.0 * cluster.worker_count * cluster.thread_count,
                                     1.0 * cluster.machine_count * cluster.machine_core_count);
  return {.cpu = cpu_seconds / core_count / kCpuUtilization,
          .network = network_bytes / cluster.worker_count / cluster.network_bytes_per_second,
          .disk = disk_bytes / cluster.worker_count / cluster.disk_bytes_per_second,
          // A single task shares its core if there are more threads than cores.
          .serial = total_.serial_seconds * cluster.worker_count * cluster.thread_count / core_count};
}

}  // namespace tercet
