#pragma once

namespace tercet {

// The wall time in which each resource limited a worker's tasks. In the remaining time the worker was idle.
struct ResourceTimes {
  double cpu_seconds = 0;
  double disk_seconds = 0;
  double network_seconds = 0;

  void add_times(const ResourceTimes& other, double weight) {
    cpu_seconds += weight * other.cpu_seconds;
    disk_seconds += weight * other.disk_seconds;
    network_seconds += weight * other.network_seconds;
  }
};

}  // namespace tercet
