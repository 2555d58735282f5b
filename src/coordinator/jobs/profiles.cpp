#include "coordinator/jobs/profiles.h"

#include "coordinator/storage_service.h"
#include "storage/segment_store.h"
#include "task/worker_memory.h"

namespace tercet {

ClusterProfile measure_cluster_profile(const Membership& membership, bool has_tls, bool stores_output) {
  const std::vector<WorkerInfo> workers = membership.list_workers();
  uint32_t thread_count = UINT32_MAX;
  uint64_t memory_cap_bytes = UINT64_MAX;
  uint32_t core_count = UINT32_MAX;
  uint64_t machine_memory_bytes = UINT64_MAX;
  std::set<std::string> hosts;
  std::map<std::pair<std::string, uint64_t>, std::vector<uint64_t>> free_bytes_by_file_system;
  for (const WorkerInfo& worker : workers) {
    thread_count = std::min(thread_count, worker.description.thread_count);
    memory_cap_bytes = std::min(memory_cap_bytes, worker.description.memory_cap_bytes);
    core_count = std::min(core_count, worker.description.machine_core_count);
    machine_memory_bytes = std::min(machine_memory_bytes, worker.description.machine_memory_bytes);
    std::string host = get_address_host(worker.description.address);
    if (host.starts_with("127.")) host = "localhost";
    hosts.insert(host);
    if (worker.load.total_disk_bytes == 0) continue;
    const uint64_t reserve_bytes = stores_output ? get_disk_reserve_bytes(worker.load.total_disk_bytes) : 0;
    free_bytes_by_file_system[{host, worker.description.file_system_id}].push_back(
        worker.load.free_disk_bytes - std::min(worker.load.free_disk_bytes, reserve_bytes));
  }
  if (free_bytes_by_file_system.empty()) throw Error(ErrorCode::kUnavailable, "no worker has joined the leader");
  ClusterProfile profile = build_cluster_profile(workers.size(), thread_count, memory_cap_bytes);
  profile.task_memory_bytes = divide_worker_memory(memory_cap_bytes, thread_count, has_tls).task_bytes;
  profile.stores_output = stores_output;
  profile.is_single_host = hosts.size() == 1;
  profile.machine_count = hosts.size();
  profile.machine_core_count = core_count;
  profile.machine_memory_bytes = machine_memory_bytes;
  profile.has_tls = has_tls;
  set_machine_rates(profile, {});
  // The median, because the scheduler moves tasks away from a single full disk.
  std::vector<std::pair<uint64_t, uint32_t>> free_bytes;  // Per worker, with the number that share its file system.
  for (const auto& [file_system, sizes] : free_bytes_by_file_system)
    free_bytes.insert(free_bytes.end(), sizes.size(), {sizes[0] / sizes.size(), sizes.size()});
  std::ranges::sort(free_bytes);
  std::tie(profile.free_disk_bytes, profile.file_system_worker_count) = free_bytes[free_bytes.size() / 2];
  return profile;
}

DatasetProfiles measure_dataset_profiles(StorageService& storage, const Manifest& manifest, uint64_t sequence) {
  DatasetProfiles profiles;
  for (const JobSpec& job : manifest.jobs) {
    const auto snapshot = profiles.contains(job.dataset) ? nullptr : storage.pin_snapshot(job.dataset, sequence);
    if (!snapshot) continue;
    DatasetProfile& profile = profiles[job.dataset] = {
        .schema = snapshot->schema, .segment_count = snapshot->segments.size(), .summary = snapshot->summary};
    for (const SegmentInfo& segment : snapshot->segments) {
      profile.record_count += segment.record_count;
      profile.retraction_count += segment.retraction_count;
      profile.stored_bytes += segment.size;
    }
  }
  return profiles;
}

}  // namespace tercet
