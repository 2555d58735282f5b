#include "coordinator/space/disk_reports.h"

#include "base/config.h"

namespace tercet {

std::string get_worker_host(const WorkerDescription& worker) {
  const std::string host = get_address_host(worker.address);
  return host.starts_with("127.") ? "localhost" : host;
}

std::vector<DiskReport> list_disk_reports(std::span<const WorkerInfo> workers) {
  std::vector<DiskReport> reports;
  // The reports of workers that are down come last, since they are outdated.
  for (const bool is_down : {false, true}) {
    for (const WorkerInfo& worker : workers) {
      if (worker.load.total_disk_bytes == 0 || (worker.state == WorkerState::kDown) != is_down) continue;
      reports.push_back({.worker = worker.description.id,
                         .file_system = {get_worker_host(worker.description), worker.description.file_system_id},
                         .free_bytes = worker.load.free_disk_bytes,
                         .total_bytes = worker.load.total_disk_bytes});
    }
  }
  return reports;
}

}  // namespace tercet
