// What I/O costs on a machine with given rates. Time estimates and the simulation use these functions.
#pragma once

#include "planning/plan.h"

namespace tercet {

// Of one machine. An absent rate is that of the slowest common server hardware: 1 Gbit/s Ethernet and one SATA SSD.
// A plan that was chosen for too fast a link loses far more time than one that was chosen for too slow a link.
struct MachineRates {
  std::optional<double> network_bytes_per_second;
  std::optional<double> disk_bytes_per_second;
  std::optional<double> disk_operations_per_second;
};

// Divides `rates` among the workers of a machine. The workers of a single machine have the loopback rate by default.
void set_machine_rates(ClusterProfile& cluster, const MachineRates& rates);

// The I/O of one worker.
struct WorkerIo {
  double network_bytes = 0;  // Sent to other machines.
  double request_count = 0;
  double disk_bytes = 0;
  double disk_operation_count = 0;
};

double estimate_network_seconds(const WorkerIo& io, const ClusterProfile& cluster);
// The disk is limited by its bytes or by its operations, whichever takes longer.
double estimate_disk_seconds(const WorkerIo& io, const ClusterProfile& cluster);
// Returns the CPU time of the copies, encryption and system calls, at both ends of each transfer.
double estimate_io_cpu_seconds(const WorkerIo& io, const ClusterProfile& cluster);

// Returns whether most requests between workers open a TLS connection, since too few stay open.
bool needs_handshakes(const ClusterProfile& cluster);

}  // namespace tercet
