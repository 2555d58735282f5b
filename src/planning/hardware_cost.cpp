#include "planning/hardware_cost.h"

#include "task/worker_memory.h"

namespace tercet {
namespace {

constexpr double kGigabitBytesPerSecond = 125e6;
constexpr double kLoopbackBytesPerSecondPerCore = 1e9;
constexpr double kSataBytesPerSecond = 500e6;
constexpr double kSataOperationsPerSecond = 20'000;

// CPU seconds of both ends together.
constexpr double kRequestSeconds = 40e-6;
constexpr double kConnectionSeconds = 100e-6;
// Multiplies those two between machines, where each packet wakes up several threads.
constexpr double kRemoteRequestFactor = 6;
constexpr double kHandshakeSeconds = 2400e-6;
constexpr double kNetworkSecondsPerByte = 3e-9;
constexpr double kDiskSecondsPerByte = 0.5e-9;

// The memory of an idle connection, which limits how many a worker keeps.
constexpr double kPlaintextConnectionBytes = 4 * kKiB;
constexpr double kTlsConnectionBytes = 28 * kKiB;

// A reader visits the workers in turn, so its pool of idle connections serves either all requests or none.
bool needs_connections(const ClusterProfile& cluster) {
  return cluster.worker_count * (cluster.has_tls ? kTlsConnectionBytes : kPlaintextConnectionBytes) >
         divide_worker_memory(cluster.memory_cap_bytes, cluster.thread_count).client_bytes;
}

double get_request_seconds(const ClusterProfile& cluster) {
  const double seconds = kRequestSeconds + (needs_connections(cluster) ? kConnectionSeconds : 0);
  return (cluster.machine_count == 1 ? 1 : kRemoteRequestFactor) * seconds +
         (needs_handshakes(cluster) ? kHandshakeSeconds : 0);
}

}  // namespace

void set_machine_rates(ClusterProfile& cluster, const MachineRates& rates) {
  const double share = static_cast<double>(cluster.machine_count) / cluster.worker_count;
  const double default_network_rate =
      cluster.machine_count == 1 ? kLoopbackBytesPerSecondPerCore * cluster.machine_core_count : kGigabitBytesPerSecond;
  cluster.network_bytes_per_second = share * rates.network_bytes_per_second.value_or(default_network_rate);
  cluster.disk_bytes_per_second = share * rates.disk_bytes_per_second.value_or(kSataBytesPerSecond);
  cluster.disk_operations_per_second = share * rates.disk_operations_per_second.value_or(kSataOperationsPerSecond);
}

double estimate_network_seconds(const WorkerIo& io, const ClusterProfile& cluster) {
  return io.network_bytes / cluster.network_bytes_per_second;
}

double estimate_disk_seconds(const WorkerIo& io, const ClusterProfile& cluster) {
  return std::max(io.disk_bytes / cluster.disk_bytes_per_second,
                  io.disk_operation_count / cluster.disk_operations_per_second);
}

double estimate_io_cpu_seconds(const WorkerIo& io, const ClusterProfile& cluster) {
  return io.network_bytes * kNetworkSecondsPerByte + io.request_count * get_request_seconds(cluster) +
         io.disk_bytes * kDiskSecondsPerByte;
}

bool needs_handshakes(const ClusterProfile& cluster) { return cluster.has_tls && needs_connections(cluster); }

}  // namespace tercet
