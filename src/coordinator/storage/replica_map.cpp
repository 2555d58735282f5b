#include "coordinator/storage/replica_map.h"

#include <numeric>
#include <ranges>
#include <set>

namespace tercet {
namespace {

constexpr Duration kFirstBackoff = 1s;
constexpr uint32_t kMaxBackoffDoublingCount = 3;
// After this many consecutive failed tasks, a commit no longer waits for the worker's copy.
constexpr uint32_t kPersistentFailureCount = 3;
// The same for a whole domain, once tasks have failed on this many of its workers and for this long. The duration lets
// copies that fail at once reach the domain's healthy workers.
constexpr size_t kFailingDomainWorkerCount = 3;
constexpr Duration kDomainFailureDuration = 10s;
constexpr Duration kDomainBackoff = kFirstBackoff * (1 << kMaxBackoffDoublingCount);
// Failures that are further apart are unrelated.
constexpr Duration kMaxFailureInterval = 40s;
constexpr Duration kInventoryTimeout = 10s;

}  // namespace

bool StorageWorker::has_free_space() const { return !info.load.is_disk_full(); }

bool StorageWorker::has_failed_disk() const {
  return std::ranges::contains(disks, DiskState::kFailed, &DiskStatus::state);
}

StorageWorker& ReplicaMap::get_worker(WorkerId id) {
  StorageWorker*& worker = workers_by_id_[id];
  if (worker == nullptr)
    worker = &(workers_[id] = {.id = id, .machine = id, .domain = id, .unavailable_time = get_time()});
  return *worker;
}

bool ReplicaMap::assign_domains() {
  boost::unordered_flat_map<std::string_view, uint32_t> machines;
  boost::unordered_flat_map<std::string_view, uint32_t> racks;
  bool is_changed = false;
  for (auto& [id, worker] : workers_) {
    const WorkerDescription& description = worker.info.description;
    const uint32_t machine = worker.is_member ? machines.try_emplace(description.machine, id).first->second : id;
    const bool has_rack = worker.is_member && !description.rack.empty();
    const uint32_t domain = has_rack ? racks.try_emplace(description.rack, machine).first->second : machine;
    is_changed |= std::tie(worker.machine, worker.domain) != std::tie(machine, domain);
    std::tie(worker.machine, worker.domain) = std::tie(machine, domain);
  }
  return is_changed;
}

void ReplicaMap::set_members(std::vector<WorkerInfo> members) {
  for (const WorkerInfo& info : members) get_worker(info.description.id);
  bool is_membership_changed = false;
  auto member = members.begin();
  for (auto& [id, worker] : workers_) {
    const bool was_keeping_copies = worker.is_keeping_copies();
    const std::pair old_membership(worker.is_member, worker.info.is_draining);
    worker.is_member = member != members.end() && member->description.id == id;
    if (worker.is_member) worker.info = std::move(*member++);
    is_membership_changed |= old_membership != std::pair(worker.is_member, worker.info.is_draining);
    update_worker(worker, was_keeping_copies);
  }
  if (!assign_domains() && !is_membership_changed) return;
  std::set<uint32_t> machines;
  std::set<std::string_view> racks;
  fallback_order_.clear();
  up_worker_counts_.clear();
  for (const auto& [id, worker] : workers_) {
    if (!worker.is_member || worker.info.is_draining) continue;
    machines.insert(worker.machine);
    if (!worker.info.description.rack.empty()) racks.insert(worker.info.description.rack);
    fallback_order_.push_back(id);
    if (worker.is_up) ++up_worker_counts_[worker.domain];
  }
  machine_count_ = machines.size();
  rack_count_ = racks.size();
  std::ranges::sort(fallback_order_, {}, mix_bits);
  update_all_groups();
}

void ReplicaMap::update_worker(StorageWorker& worker, bool was_keeping_copies) {
  const bool was_up = worker.is_up;
  worker.is_up = worker.is_member && worker.is_reconciled && worker.info.state == WorkerState::kUp &&
                 worker.info.description.incarnation == worker.incarnation;
  if (was_up && !worker.is_up) worker.unavailable_time = get_time();
  if (worker.is_up == was_up && worker.is_keeping_copies() == was_keeping_copies) return;
  const size_t old_domain_count = get_up_domain_count();
  if (worker.is_keeping_copies()) ++up_worker_counts_[worker.domain];
  if (was_keeping_copies && --up_worker_counts_[worker.domain] == 0) up_worker_counts_.erase(worker.domain);
  // The number of domains that a group must span is capped by the number that are up.
  if (old_domain_count != get_up_domain_count() &&
      std::min(old_domain_count, get_up_domain_count()) < kMaxReplicaCount) {
    return update_all_groups();
  }
  for (const GroupId id : worker.groups) update_group(id, groups_.at(id));
}

void ReplicaMap::set_incarnation(WorkerId id, uint64_t incarnation) {
  StorageWorker& worker = get_worker(id);
  worker.incarnation = incarnation;
  worker.is_reconciled = false;
  worker.reported_change_count = 0;
  worker.failure_count = 0;
  worker.is_stalled = false;
  update_worker(worker, worker.is_keeping_copies());
}

void ReplicaMap::mark_reconciled(WorkerId id) {
  StorageWorker& worker = get_worker(id);
  worker.is_reconciled = worker.was_reconciled = true;
  update_worker(worker, worker.is_keeping_copies());
}

bool ReplicaMap::is_down_for(const StorageWorker& worker, Duration duration) const {
  return !worker.is_member ||
         (worker.info.state == WorkerState::kDown && get_time() - worker.info.state_time >= duration);
}

bool ReplicaMap::is_unavailable_for(const StorageWorker& worker, Duration duration) const {
  if (worker.info.inherited_down_duration > std::max(duration, max_awaited_down_duration_)) return true;
  // A worker that has returned during a leader change needs time to report.
  const Duration remaining_duration =
      std::max(duration - worker.info.inherited_down_duration, std::min(duration, kWorkerReportTimeout));
  return is_down_for(worker, remaining_duration) ||
         (!worker.is_up && get_time() - worker.unavailable_time >= std::max(duration, kInventoryTimeout));
}

bool ReplicaMap::is_inventory_pending() const {
  return get_leader_age() < kWorkerReportTimeout &&
         std::ranges::any_of(
             workers_ | std::views::values,
             [&](const StorageWorker& worker) {
               return worker.is_member && !worker.is_up &&
                      worker.info.inherited_down_duration <= max_awaited_down_duration_;
             });
}

void ReplicaMap::record_task_outcome(StorageWorker& worker, bool has_failed) {
  worker.failure_count = has_failed ? worker.failure_count + 1 : 0;
  if (!has_failed) {
    domain_failures_.erase(worker.domain);
    return;
  }
  worker.failure_time = get_time();
  DomainFailures& failures = domain_failures_[worker.domain];
  if (failures.workers.empty() || worker.failure_time - failures.last_time > kMaxFailureInterval) {
    failures = {.first_time = worker.failure_time};
  }
  failures.last_time = worker.failure_time;
  failures.workers.insert(worker.id);
}

bool ReplicaMap::is_domain_failing(uint32_t domain) const {
  const auto entry = domain_failures_.find(domain);
  if (entry == domain_failures_.end() || !up_worker_counts_.contains(domain)) return false;
  const DomainFailures& failures = entry->second;
  return failures.workers.size() >= std::clamp<size_t>(up_worker_counts_.at(domain), 2, kFailingDomainWorkerCount) &&
         failures.last_time - failures.first_time >= kDomainFailureDuration &&
         get_time() - failures.last_time < kDomainBackoff;
}

bool ReplicaMap::is_backing_off(const StorageWorker& worker) const {
  if (worker.is_stalled) return true;
  return worker.failure_count > 0 &&
         get_time() - worker.failure_time <
             kFirstBackoff * (1 << std::min(worker.failure_count - 1, kMaxBackoffDoublingCount));
}

std::vector<CopysetMember> ReplicaMap::list_copyset_members(Duration repair_grace) const {
  std::vector<CopysetMember> members;
  for (const auto& [id, worker] : workers_) {
    if (!worker.is_member || worker.info.is_draining) continue;
    const Availability absence = is_unavailable_for(worker, repair_grace) ? Availability::kLost : Availability::kDown;
    members.push_back({id, worker.machine, worker.domain, worker.is_up ? Availability::kUp : absence});
  }
  return members;
}

void ReplicaMap::set_copyset_table(const CopysetTable& table) {
  const CopysetTable old_table = std::exchange(copyset_table_, table);
  const bool is_resized = old_table.copysets.size() != table.copysets.size();
  for (const auto& [id, group] : groups_) {
    if (!group.is_referenced() || table.copysets.empty()) continue;
    const uint32_t index = get_copyset_index(id, group.placement);
    if (is_resized || old_table.copysets[index] != table.copysets[index]) changed_groups_.insert(id);
  }
}

uint32_t ReplicaMap::get_copyset_index(GroupId id, const GroupPlacement& placement) const {
  return resolve_copyset(placement, id, copyset_table_.copysets.size());
}

WorkerList ReplicaMap::choose_workers(uint32_t copyset_index, std::span<const WorkerId> holders, size_t count,
                                      const WorkerPredicate& is_usable, WorkerList chosen) {
  for (const auto level : {&StorageWorker::domain, &StorageWorker::machine}) {
    const auto consider_worker = [&](WorkerId id) {
      const StorageWorker& worker = get_worker(id);
      const auto is_colocated = [&](WorkerId other_id) {
        const StorageWorker& other = get_worker(other_id);
        return other.*level == worker.*level || other.machine == worker.machine;
      };
      if (chosen.size() < count && std::ranges::none_of(chosen, is_colocated) && is_usable(worker))
        chosen.push_back(id);
    };
    if (copyset_index < copyset_table_.copysets.size()) {
      for (const CopysetSlot& slot : copyset_table_.copysets[copyset_index]) consider_worker(slot.worker);
    }
    for (const WorkerId id : holders) consider_worker(id);
    if (chosen.size() >= count) break;
    const bool is_every_domain_used = level == &StorageWorker::domain &&
                                      count_distinct(chosen, level, &StorageWorker::is_up) >= get_up_domain_count();
    for (size_t offset = 0; !is_every_domain_used && offset < fallback_order_.size() && chosen.size() < count;
         ++offset) {
      consider_worker(fallback_order_[(copyset_index + offset) % fallback_order_.size()]);
    }
  }
  return chosen;
}

GroupState* ReplicaMap::find_group(GroupId id) {
  const auto group = groups_.find(id);
  return group == groups_.end() ? nullptr : &group->second;
}

GroupState& ReplicaMap::get_group(GroupId id) {
  const auto [group, is_inserted] = groups_.try_emplace(id);
  if (is_inserted) unreferenced_groups_.emplace(id, get_time());
  return group->second;
}

void ReplicaMap::set_health(GroupState& group, GroupHealth health) {
  if (group.health != GroupHealth::kHealthy) segment_counts_[std::to_underlying(group.health)] -= group.member_count;
  group.health = health;
  if (group.health != GroupHealth::kHealthy) segment_counts_[std::to_underlying(group.health)] += group.member_count;
}

uint64_t ReplicaMap::count_segments(GroupHealth health) const {
  return std::reduce(segment_counts_.begin() + std::to_underlying(health), segment_counts_.end());
}

void ReplicaMap::update_group(GroupId id, GroupState& group) {
  if (group.is_referenced() || group.is_staged) changed_groups_.insert(id);
  if (!group.is_referenced() || is_replicated(group, &StorageWorker::is_up)) {
    set_health(group, GroupHealth::kHealthy);
  } else if (count_up_copies(group) > 0) {
    set_health(group, GroupHealth::kUnderReplicated);
  } else {
    set_health(group, group.holders.empty() ? GroupHealth::kLost : GroupHealth::kUnavailable);
  }
}

void ReplicaMap::update_all_groups() {
  for (auto& [id, group] : groups_) update_group(id, group);
}

void ReplicaMap::set_info(GroupState& group, const GroupInfo& info) {
  set_health(group, GroupHealth::kHealthy);
  for (const WorkerId holder : group.holders) {
    StorageWorker& worker = get_worker(holder);
    worker.stored_bytes += info.size - group.size;
    worker.segment_count += uint64_t{info.member_count} - group.member_count;
  }
  group.size = info.size;
  group.member_count = info.member_count;
  group.is_single_segment = info.is_single_segment();
  group.has_known_origin = true;
}

void ReplicaMap::set_reference(const GroupInfo& info, const GroupPlacement& placement) {
  GroupState& group = groups_[info.id];
  set_info(group, info);
  group.placement = placement;
  group.is_new = std::exchange(group.is_staged, false);
  if (group.is_referenced()) {
    unreferenced_groups_.erase(info.id);
  } else {
    unreferenced_groups_.emplace(info.id, get_time());
  }
  update_group(info.id, group);
}

void ReplicaMap::stage_group(const GroupInfo& info, GroupPlacement placement,
                             std::span<const ReplicaReceipt> receipts) {
  GroupState& group = get_group(info.id);
  // Receipts count only once: the workers' later reports are newer.
  if (group.is_referenced() || group.is_staged) return;
  group.is_staged = true;
  set_info(group, info);
  placement.replica_count = 0;
  group.placement = placement;
  for (const ReplicaReceipt& receipt : receipts) {
    const auto worker = workers_by_id_.find(receipt.worker);
    const bool is_current = worker != workers_by_id_.end() && worker->second->incarnation == receipt.incarnation &&
                            worker->second->reported_change_count <= receipt.change_count;
    if (is_current && !std::ranges::contains(group.partial_holders, receipt.worker))
      add_holder(info.id, receipt.worker);
  }
  update_group(info.id, group);
}

bool ReplicaMap::is_durable(GroupId id) {
  const GroupState& group = get_group(id);
  const auto is_counted = [&](const StorageWorker& worker) {
    return group.is_referenced() ? worker.is_up : worker.is_keeping_copies();
  };
  return count_distinct(group.holders, &StorageWorker::domain, is_counted) >= kAcknowledgedCopyCount;
}

bool ReplicaMap::is_copy_useful(const GroupState& group, const StorageWorker& worker) const {
  const auto is_gained = [&](uint32_t StorageWorker::* level, size_t required_count) {
    const auto is_colocated = [&](const StorageWorker& holder) {
      return holder.is_up && holder.*level == worker.*level;
    };
    return count_distinct(group.holders, level, is_colocated) == 0 &&
           count_distinct(group.holders, level, &StorageWorker::is_up) < required_count;
  };
  const size_t count = get_required_copy_count(group);
  const WorkerLoad& load = worker.info.load;
  const bool has_space =
      worker.has_free_space() || load.free_disk_bytes >= get_disk_reserve_bytes(load.total_disk_bytes) / 2 + group.size;
  return worker.is_keeping_copies() && has_space &&
         (is_gained(&StorageWorker::machine, count) || is_gained(&StorageWorker::domain, count));
}

bool ReplicaMap::replicate_staged_group(GroupId id, uint32_t replica_count) {
  GroupState& group = get_group(id);
  if (std::exchange(group.staged_replica_count, replica_count) != replica_count) update_group(id, group);
  if (!is_durable(id)) return false;
  if (is_replicated(group, &StorageWorker::is_up)) return true;
  if (is_inventory_pending()) return false;
  std::set<uint32_t> failing_domains;
  for (const StorageWorker& worker : workers_ | std::views::values) {
    if (!is_copy_useful(group, worker)) continue;
    const bool is_failing = worker.is_stalled || is_domain_failing(worker.domain) ||
                            (worker.failure_count >= kPersistentFailureCount && is_backing_off(worker));
    if (!is_failing) return false;
    auto load = worker.info.load;  // As it would be with the copy.
    load.free_disk_bytes -= std::min<uint64_t>(load.free_disk_bytes, group.size);
    if (!load.is_disk_full()) failing_domains.insert(worker.domain);
  }
  return failing_domains.size() <= 1;
}

void ReplicaMap::apply_report(WorkerId worker, const ReplicaReport& report) {
  const GroupState* group = find_group(report.id);
  if (report.is_partial) {
    add_partial_holder(report.id, worker);
  } else if (report.size == 0) {
    get_worker(worker).deletions.erase(report.id);
    remove_holder(report.id, worker);
  } else if (group != nullptr && group->size != 0 && group->size != report.size) {
    suspect_copy(report.id, worker);
  } else {
    add_holder(report.id, worker);
    if (GroupState* added = find_group(report.id)) added->reported_size = std::max(added->reported_size, report.size);
  }
}

void ReplicaMap::add_holder(GroupId id, WorkerId worker_id) {
  StorageWorker& worker = get_worker(worker_id);
  if (worker.deletions.contains(id)) return;
  GroupState& group = get_group(id);
  if (std::ranges::contains(group.holders, worker_id)) return;
  std::erase(group.partial_holders, worker_id);
  group.holders.push_back(worker_id);
  worker.groups.insert(id);
  worker.stored_bytes += group.size;
  worker.segment_count += group.member_count;
  update_group(id, group);
}

void ReplicaMap::add_partial_holder(GroupId id, WorkerId worker_id) {
  StorageWorker& worker = get_worker(worker_id);
  if (worker.deletions.contains(id)) return;
  remove_holder(id, worker_id);
  GroupState& group = get_group(id);
  group.partial_holders.push_back(worker_id);
  worker.groups.insert(id);
  update_group(id, group);
}

void ReplicaMap::remove_holder(GroupId id, WorkerId worker_id) {
  StorageWorker& worker = get_worker(worker_id);
  if (worker.groups.erase(id) == 0) return;
  GroupState& group = groups_.at(id);
  if (std::erase(group.partial_holders, worker_id) == 0) {
    group.holders.erase(std::ranges::find(group.holders, worker_id));
    worker.stored_bytes -= group.size;
    worker.segment_count -= group.member_count;
  }
  update_group(id, group);
}

void ReplicaMap::delete_copy(GroupId id, WorkerId worker_id, bool is_orphan) {
  remove_holder(id, worker_id);
  StorageWorker& worker = get_worker(worker_id);
  worker.deletions.emplace(id, is_orphan);
  worker.suspect_groups.erase(id);
  worker.has_new_work = true;
}

void ReplicaMap::suspect_copy(GroupId id, WorkerId worker_id) {
  if (!groups_.contains(id)) return;
  add_partial_holder(id, worker_id);
  StorageWorker& worker = get_worker(worker_id);
  worker.suspect_groups.insert(id);
  worker.has_new_work = true;
}

void ReplicaMap::collect_group(GroupId id) {
  GroupState* group = find_group(id);
  if (group == nullptr || group->is_referenced()) return;
  group->is_staged = false;
  while (!group->holders.empty()) delete_copy(id, group->holders.back(), !group->has_known_origin);
  while (!group->partial_holders.empty()) delete_copy(id, group->partial_holders.back(), !group->has_known_origin);
  // A copy in flight is collected when it is reported; until then the entry explains it.
  if (group->copy_target) return;
  groups_.erase(id);
  unreferenced_groups_.erase(id);
}

void ReplicaMap::reset_groups() {
  groups_.clear();
  segment_counts_ = {};
  changed_groups_.clear();
  unreferenced_groups_.clear();
  domain_failures_.clear();
  up_worker_counts_.clear();
  for (auto& [id, worker] : workers_) {
    worker = {.id = id,
              .info = worker.info,
              .is_member = worker.is_member,
              .machine = worker.machine,
              .domain = worker.domain,
              .unavailable_time = get_time()};
  }
  start_time_ = get_time();
}

size_t ReplicaMap::get_required_copy_count(const GroupState& group) const {
  if (!group.is_referenced() && !group.is_staged) return 0;
  const size_t replica_count = group.is_referenced() ? group.placement.replica_count : group.staged_replica_count;
  return std::max(std::min(replica_count, machine_count_), kAcknowledgedCopyCount);
}

}  // namespace tercet
