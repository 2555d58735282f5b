#include "coordinator/storage/recorder_set.h"

#include <ranges>
#include <set>

namespace tercet {
namespace {

constexpr size_t kRecorderCount = 5;
constexpr size_t kMaxRackRecorderCount = 2;
constexpr size_t kWitnessRecorderCount = 4;
// Of the witnesses that report at a cold start, one can have an old disk, and one must remain.
constexpr size_t kReportingWitnessCount = 2;

size_t count_domains(const std::vector<WorkerId>& ids, ReplicaMap& replicas, auto predicate) {
  std::set<uint32_t> domains;
  for (const WorkerId id : ids) {
    const StorageWorker& worker = replicas.get_worker(id);
    if (predicate(worker)) domains.insert(worker.domain);
  }
  return domains.size();
}

size_t count_members(ReplicaMap& replicas, auto predicate) {
  return std::ranges::count_if(replicas.get_workers() | std::views::values,
                               [&](const StorageWorker& worker) { return worker.is_member && predicate(worker); });
}

size_t count_members(ReplicaMap& replicas) {
  return count_members(replicas, [](const StorageWorker&) { return true; });
}

size_t count_machines(ReplicaMap& replicas, auto predicate) {
  std::vector<uint32_t> machines;
  for (const StorageWorker& worker : replicas.get_workers() | std::views::values) {
    if (worker.is_member && predicate(worker)) machines.push_back(worker.machine);
  }
  std::ranges::sort(machines);
  return machines.size() - std::ranges::unique(machines).size();
}

// Lets a cold start do without 5% of the machines, while ingest survives the sudden loss of two thirds of them.
uint32_t choose_witness_count(ReplicaMap& replicas) {
  const size_t machine_count = count_machines(replicas, [&](const StorageWorker& worker) {
    return !worker.info.is_draining && !replicas.is_down_for(worker, kRecorderTimeout);
  });
  const size_t count =
      std::min<size_t>(divide_rounding_up(machine_count, 20) + kReportingWitnessCount, machine_count / 3);
  return count > kReportingWitnessCount ? count : 0;
}

// Returns the newest index of `catalog` that `worker` has stored, as a commit record or as its position.
uint64_t get_stored_index(const DatasetCatalog& catalog, const StorageWorker& worker) {
  const auto get_index = [&](const HistoryPosition& position) {
    return catalog.shares_history(position) ? position.index : 0;
  };
  return std::max(get_index(worker.commit_log.position), get_index(worker.known_position));
}

// Returns the highest index that `count` of `indexes` reach, or 0.
uint64_t find_quorum_index(std::vector<uint64_t> indexes, size_t count) {
  if (count == 0) return UINT64_MAX;
  std::ranges::sort(indexes, std::greater());
  return count <= indexes.size() ? indexes[count - 1] : 0;
}

uint64_t find_recorder_quorum_index(const DatasetCatalog& catalog, ReplicaMap& replicas,
                                    const std::vector<WorkerId>& ids, size_t witness_count) {
  const auto get_index = [&](WorkerId id) { return get_stored_index(catalog, replicas.get_worker(id)); };
  return find_quorum_index({std::from_range, ids | std::views::transform(get_index)},
                           std::min(kWitnessRecorderCount, witness_count));
}

uint64_t find_witness_quorum_index(const DatasetCatalog& catalog, ReplicaMap& replicas,
                                   const std::vector<WorkerId>& ids, size_t witness_count) {
  std::map<uint32_t, uint64_t> indexes_by_machine;
  for (const StorageWorker& worker : replicas.get_workers() | std::views::values) {
    if (!worker.is_member) continue;
    uint64_t& index = indexes_by_machine[worker.machine];
    index = std::max(index, get_stored_index(catalog, worker));
  }
  // Fewer machines remain only after removals, and a rolled-back catalog counts the removed ones as missing.
  const size_t machine_count = std::min(witness_count, std::max(indexes_by_machine.size(), kReportingWitnessCount));
  return std::max(find_recorder_quorum_index(catalog, replicas, ids, witness_count),
                  find_quorum_index({std::from_range, indexes_by_machine | std::views::values}, machine_count));
}

// Returns whether every possible set of witnesses has kReportingWitnessCount machines that have reported a history.
bool are_witnesses_covered(const SetRecorders& recorders, ReplicaMap& replicas,
                           const std::set<std::string>& required_names) {
  const auto is_required = [&](const StorageWorker& worker) {
    return required_names.contains(worker.info.description.name);
  };
  const auto is_missing = [&](const StorageWorker& worker) { return !has_history(worker) || !is_required(worker); };
  for (const std::vector<WorkerId>& ids : {recorders.ids, recorders.previous_ids}) {
    const size_t missing_count =
        std::ranges::count_if(ids, [&](WorkerId id) { return is_missing(replicas.get_worker(id)); });
    if (missing_count + kReportingWitnessCount > kWitnessRecorderCount) return false;
  }
  const size_t unregistered_count = required_names.size() - count_members(replicas, is_required);
  const size_t witness_count = recorders.previous_ids.empty()
                                   ? recorders.witness_count
                                   : std::min(recorders.witness_count, recorders.previous_witness_count);
  return count_machines(replicas, is_missing) + unregistered_count + kReportingWitnessCount <= witness_count;
}

// Takes the first available worker of each failure domain, then second ones. A recorder without a replacement stays,
// because a smaller set can miss a rollback.
std::vector<WorkerId> choose_recorders(const std::vector<WorkerId>& current_ids, ReplicaMap& replicas) {
  std::vector<WorkerId> ids;
  std::set<uint32_t> machines;
  std::multiset<uint32_t> domains;
  const auto is_available = [&](const StorageWorker& worker) {
    return !replicas.is_down_for(worker, kRecorderTimeout);
  };
  const auto add_candidate = [&](WorkerId id, const StorageWorker& worker, size_t domain_limit) {
    if (ids.size() == kRecorderCount || !worker.is_member || worker.info.is_draining) return;
    if (domains.count(worker.domain) >= domain_limit) return;
    if (!machines.insert(worker.machine).second) return;
    ids.push_back(id);
    domains.insert(worker.domain);
  };
  for (size_t domain_limit = 1; domain_limit <= kMaxRackRecorderCount; ++domain_limit) {
    for (const auto& [id, worker] : replicas.get_workers()) {
      if (ids.size() == kRecorderCount) break;
      if (!worker.has_reported() && !std::ranges::contains(current_ids, id)) continue;
      if (worker.can_record && is_available(worker)) add_candidate(id, worker, domain_limit);
    }
  }
  for (const WorkerId id : current_ids) add_candidate(id, replicas.get_worker(id), kMaxRackRecorderCount);
  std::ranges::sort(ids);
  return ids;
}

bool is_change_witnessed(const DatasetCatalog& catalog, ReplicaMap& replicas) {
  const SetRecorders& recorders = catalog.recorders;
  if (find_witness_quorum_index(catalog, replicas, recorders.previous_ids, recorders.previous_witness_count) <
      catalog.recorder_change_index) {
    return false;
  }
  const auto is_witness = [&](const StorageWorker& worker) {
    return get_stored_index(catalog, worker) >= catalog.recorder_change_index;
  };
  return count_domains(recorders.previous_ids, replicas, is_witness) >= kAcknowledgedCopyCount ||
         2 * count_members(replicas, is_witness) > count_members(replicas);
}

// Before the first dataset, and until there are two recorders, any worker can hold the next commit record.
bool are_recorders_binding(const DatasetCatalog& catalog) {
  return catalog.position.sequence > 0 && catalog.recorders.ids.size() >= kAcknowledgedCopyCount;
}

// Returns the largest number of members with a history that have reported from one machine.
size_t count_max_machine_witnesses(ReplicaMap& replicas) {
  std::map<uint32_t, size_t> counts_by_machine;
  size_t max_count = 0;
  for (const StorageWorker& worker : replicas.get_workers() | std::views::values) {
    if (worker.is_member && has_history(worker)) max_count = std::max(max_count, ++counts_by_machine[worker.machine]);
  }
  return max_count;
}

}  // namespace

bool has_history(const StorageWorker& worker) {
  return worker.has_reported() && !worker.is_directory_copied &&
         (worker.commit_log.checkpoint_hash != 0 || worker.known_position.sequence > 0);
}

std::optional<SetRecorders> plan_recorder_change(const DatasetCatalog& catalog, ReplicaMap& replicas) {
  const SetRecorders& current = catalog.recorders;
  if (!current.previous_ids.empty() && is_change_witnessed(catalog, replicas)) {
    return SetRecorders{.ids = current.ids, .witness_count = current.witness_count};
  }
  SetRecorders change = current;
  change.ids = choose_recorders(current.ids, replicas);
  change.witness_count = choose_witness_count(replicas);
  if (change.ids == current.ids && change.witness_count == current.witness_count) return {};
  if (current.previous_ids.empty() && are_recorders_binding(catalog)) {
    change.previous_ids = current.ids;
    change.previous_witness_count = current.witness_count;
  }
  return change;
}

std::optional<HistoryPosition> find_recorded_position(const DatasetCatalog& catalog, ReplicaMap& replicas) {
  std::vector<const StorageWorker*> recorders;
  for (const WorkerId id : catalog.recorders.ids) {
    const StorageWorker& worker = replicas.get_worker(id);
    if (worker.is_member && worker.has_matching_history && catalog.shares_history(worker.commit_log.position)) {
      recorders.push_back(&worker);
    }
  }
  std::ranges::sort(recorders, std::greater(), [](const auto* worker) { return worker->commit_log.position.index; });
  std::set<uint32_t> domains;
  for (const StorageWorker* worker : recorders) {
    domains.insert(worker->domain);
    if (domains.size() == kAcknowledgedCopyCount) return worker->commit_log.position;
  }
  return {};
}

uint64_t find_recorder_witnessed_index(const DatasetCatalog& catalog, ReplicaMap& replicas) {
  return find_recorder_quorum_index(catalog, replicas, catalog.recorders.ids, catalog.recorders.witness_count);
}

uint64_t find_witnessed_index(const DatasetCatalog& catalog, ReplicaMap& replicas) {
  return find_witness_quorum_index(catalog, replicas, catalog.recorders.ids, catalog.recorders.witness_count);
}

std::string describe_missing_witnesses(const DatasetCatalog& catalog, ReplicaMap& replicas,
                                       const std::set<std::string>& configured_names, bool are_failed_disks_awaited) {
  const auto has_reported = [&](const StorageWorker& worker) {
    return are_failed_disks_awaited && worker.has_failed_disk() ? has_history(worker) : worker.has_reported();
  };
  // The configuration can be older than a removal.
  std::set<std::string> required_names = configured_names;
  for (const WorkerId id : catalog.removed_workers) required_names.erase(format_text("worker-{}", id));
  if (are_recorders_binding(catalog) && are_witnesses_covered(catalog.recorders, replicas, required_names)) return "";
  // A change can be on only two recorders, and what rolled etcd back can have rolled one of those back too.
  for (const std::vector<WorkerId>& ids : {catalog.recorders.ids, catalog.recorders.previous_ids}) {
    std::string names;
    for (const WorkerId id : ids) {
      if (catalog.removed_workers.contains(id) || has_reported(replicas.get_worker(id))) continue;
      names += format_text("{}worker-{}", names.empty() ? "" : ", ", id);
    }
    if (!names.empty()) return names;
  }
  // Recorders in two domains can have witnessed a change to any other workers before their disks were replaced.
  const auto is_emptied = [](const StorageWorker& worker) { return worker.has_reported() && !has_history(worker); };
  const bool is_every_worker_required =
      !are_recorders_binding(catalog) ||
      count_domains(catalog.recorders.ids, replicas, is_emptied) >= kAcknowledgedCopyCount ||
      count_domains(catalog.recorders.previous_ids, replicas, is_emptied) >= kAcknowledgedCopyCount;
  const auto describe_missing_members = [&](size_t worker_count, size_t old_disk_count,
                                            auto is_counted) -> std::string {
    const size_t reported_count = count_members(
        replicas, [&](const StorageWorker& worker) { return has_reported(worker) && is_counted(worker); });
    const size_t witness_count =
        count_members(replicas, [&](const StorageWorker& worker) { return has_history(worker) && is_counted(worker); });
    if (reported_count >= worker_count) return "";
    if (!is_every_worker_required && witness_count >= (worker_count + 1) / 2 + old_disk_count) return "";
    return format_text("{} of {} workers", worker_count - reported_count, worker_count);
  };
  // After a rollback, the members include decommissioned workers, whose reports prove nothing. A configured worker
  // may never have started, so this count has no margin for old disks.
  std::string missing = describe_missing_members(required_names.size(), 0, [&](const StorageWorker& worker) {
    return required_names.contains(worker.info.description.name);
  });
  if (!missing.empty()) return missing;
  // An old disk is not recognizable, so any one machine is assumed to have been rolled back together with etcd.
  return describe_missing_members(count_members(replicas), count_max_machine_witnesses(replicas),
                                  std::mem_fn(&StorageWorker::is_member));
}

}  // namespace tercet
