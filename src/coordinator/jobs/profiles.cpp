#include "coordinator/jobs/profiles.h"

#include <fstream>
#include <ranges>

#include "coordinator/space/disk_reports.h"
#include "coordinator/storage_service.h"
#include "storage/sort_key.h"
#include "task/worker_memory.h"

namespace tercet {

namespace {

// Bounds the size of a stored profile. Neighboring buckets are merged beyond it.
constexpr size_t kMaxTimeBucketCount = 256;

std::vector<TimeBucketProfile> summarize_times(const DatasetSnapshot& snapshot) {
  std::vector<TimeBucketProfile> groups;
  groups.reserve(snapshot.groups.size());
  for (const GroupInfo& group : snapshot.groups) groups.push_back({group.time_bounds, group.record_count});
  std::ranges::sort(groups, {}, [](const TimeBucketProfile& group) { return group.bounds.minimum; });
  std::vector<TimeBucketProfile> buckets;
  for (const auto neighbors : std::views::chunk(groups, groups.size() / kMaxTimeBucketCount + 1)) {
    TimeBucketProfile& bucket = buckets.emplace_back(neighbors.front().bounds);
    for (const TimeBucketProfile& group : neighbors) {
      bucket.bounds.maximum = std::max(bucket.bounds.maximum, group.bounds.maximum);
      bucket.record_count += group.record_count;
    }
  }
  return buckets;
}

// Returns the rate that this machine's fastest network adapter has negotiated, or 0 if none states one.
uint64_t read_link_rate() {
  constexpr uint64_t kBytesPerMegabit = 125'000;
  uint64_t rate = 0;
  std::error_code error;
  for (const auto& interface : std::filesystem::directory_iterator("/sys/class/net", error)) {
    int64_t megabits_per_second = 0;
    if (std::filesystem::exists(interface.path() / "device", error))
      std::ifstream(interface.path() / "speed") >> megabits_per_second;
    if (megabits_per_second > 0) rate = std::max(rate, megabits_per_second * kBytesPerMegabit);
  }
  return rate;
}

void apply_declared_rate(std::optional<double>& rate, uint64_t declared_rate) {
  if (!rate && declared_rate > 0) rate = declared_rate;
}

}  // namespace

ClusterProfile measure_cluster_profile(const LeaderServices& services, const OutputDestination& output,
                                       MachineRates rates) {
  const bool has_tls = services.has_tls;
  const std::vector<WorkerInfo> workers = services.membership.list_workers();
  DiskSpaceLedger& ledger = services.storage.get_disk_space();
  ledger.set_reports(list_disk_reports(workers), Clock::now());
  const std::optional<PlanningSpace> space = ledger.get_planning_space(output);
  uint32_t thread_count = UINT32_MAX;
  uint64_t memory_cap_bytes = UINT64_MAX;
  uint32_t core_count = UINT32_MAX;
  uint64_t machine_memory_bytes = UINT64_MAX;
  std::set<std::string> hosts;
  for (const WorkerInfo& worker : workers) {
    // A member that was restored from the catalog has no known resources until its first heartbeat.
    if (worker.description.thread_count > 0) {
      thread_count = std::min(thread_count, worker.description.thread_count);
      memory_cap_bytes = std::min(memory_cap_bytes, worker.description.memory_cap_bytes);
      core_count = std::min(core_count, worker.description.machine_core_count);
      machine_memory_bytes = std::min(machine_memory_bytes, worker.description.machine_memory_bytes);
    }
    hosts.insert(get_worker_host(worker.description));
  }
  if (!space || thread_count == UINT32_MAX) throw Error(ErrorCode::kUnavailable, "no worker has joined the leader");
  ClusterProfile profile = build_cluster_profile(workers.size(), thread_count, memory_cap_bytes);
  profile.task_memory_bytes = divide_worker_memory(memory_cap_bytes, thread_count, has_tls).task_bytes;
  profile.total_free_disk_bytes = space->total_free_disk_bytes;
  profile.free_disk_bytes = space->free_disk_bytes;
  profile.file_system_worker_count = space->file_system_worker_count;
  profile.stores_output = output.is_stored;
  profile.holds_exports = space->holds_exports;
  profile.machine_count = hosts.size();
  profile.machine_core_count = core_count;
  profile.machine_memory_bytes = machine_memory_bytes;
  profile.has_tls = has_tls;
  apply_declared_rate(rates.network_bytes_per_second, services.rates.link_bytes_per_second);
  apply_declared_rate(rates.disk_bytes_per_second, services.rates.disk_bytes_per_second);
  static const uint64_t link_rate = read_link_rate();
  if (hosts.size() > 1) apply_declared_rate(rates.network_bytes_per_second, link_rate);
  set_machine_rates(profile, rates);
  return profile;
}

std::optional<ClusterProfile> try_lower_memory_cap(const LeaderServices& services, ClusterProfile profile) {
  const uint64_t planned_cap_bytes = profile.memory_cap_bytes;
  for (const WorkerInfo& worker : services.membership.list_workers()) {
    if (worker.description.thread_count == 0) continue;
    profile.thread_count = std::min(profile.thread_count, worker.description.thread_count);
    profile.memory_cap_bytes = std::min(profile.memory_cap_bytes, worker.description.memory_cap_bytes);
  }
  if (profile.memory_cap_bytes == planned_cap_bytes) return std::nullopt;
  const WorkerMemory memory = divide_worker_memory(profile.memory_cap_bytes, profile.thread_count, services.has_tls);
  profile.task_memory_bytes = memory.task_bytes;
  profile.interactive_memory_bytes = memory.interactive_bytes;
  profile.max_parameter_bytes = memory.parameter_bytes;
  return profile;
}

DatasetProfiles measure_dataset_profiles(const DatasetSnapshots& snapshots) {
  DatasetProfiles profiles;
  for (const auto& [name, snapshot] : snapshots) {
    DatasetProfile& profile = profiles[name] = {
        .schema = snapshot->schema, .summary = snapshot->summary, .time_buckets = summarize_times(*snapshot)};
    profile.truncation_watermark = snapshot->truncation_watermark;
    if (snapshot->watermark != 0) profile.watermark = snapshot->watermark;
    profile.expired_times = snapshot->expired_times;
    profile.sort_key_words = snapshot->sort_key_words;
    const uint32_t sort_key_id = hash_sort_key(profile.sort_key_words);
    for (const GroupInfo& group : snapshot->groups) {
      profile.record_count += group.record_count;
      profile.retraction_count += group.retraction_count;
      profile.stored_bytes += group.size;
      profile.segment_count += group.member_count;
      if (sort_key_id == 0 || group.sort_key_id != sort_key_id) continue;
      profile.ordered_record_count += group.record_count;
      profile.sorted_run_count += group.sorted_run_count;
    }
  }
  return profiles;
}

}  // namespace tercet
