#include "coordinator/storage/repair_planner.h"

#include <map>
#include <ranges>

#include "base/failpoint.h"
#include "coordinator/storage/job_output_store.h"

namespace tercet {
namespace {

constexpr size_t kGroupsPerPass = 10'000;
// How long a group may depend on one domain while its other holders are down.
constexpr Duration kMaxExposureDuration = 10s;
// After an outage of this many grace periods, substitute copies may take half of the headroom.
constexpr int kLongOutageGraceCount = 12;
// The same for copies that cannot replace the lost failure domain.
constexpr Duration kLongDomainOutageDuration = 24h;
// Bounds the disk space of the extra copies that moves make before the old ones are deleted.
constexpr size_t kMaxQueuedMoveCount = 32;
// Bounds the search for a worker with free space, which is repeated every second for each waiting group.
constexpr size_t kMaxSkippedWorkerCount = 8;
constexpr uint64_t kAssumedLinkBytesPerSecond = 1'250'000'000;

// Returns whether all members of a rack are down.
bool has_rack_outage(ReplicaMap& replicas) {
  std::map<uint32_t, bool> is_down_by_domain;
  for (const StorageWorker& worker : replicas.get_workers() | std::views::values) {
    if (!worker.is_member || worker.info.description.rack.empty()) continue;
    is_down_by_domain.try_emplace(worker.domain, true).first->second &= !worker.is_up;
  }
  return std::ranges::contains(is_down_by_domain | std::views::values, true);
}

}  // namespace

uint64_t get_default_repair_rate(const DeclaredRates& rates) {
  uint64_t rate = rates.link_bytes_per_second != 0 ? rates.link_bytes_per_second : kAssumedLinkBytesPerSecond;
  if (rates.disk_bytes_per_second != 0) rate = std::min(rate, rates.disk_bytes_per_second);
  return rate / 3;
}

CopyPurpose RepairPlanner::get_copy_purpose(GroupId id, const GroupState& group, WorkerId target, bool is_move) const {
  const auto& copysets = replicas_.get_copyset_table().copysets;
  const auto is_draining = [&](WorkerId worker) {
    return replicas_.get_worker(worker).info.is_draining && replicas_.get_worker(worker).is_member;
  };
  if (group.is_staged || copysets.empty() || !replicas_.is_durable(id) ||
      std::ranges::any_of(group.holders, is_draining)) {
    return CopyPurpose::kRequired;
  }
  const auto has_copy_in_domain_of = [&](WorkerId worker) {
    const uint32_t domain = replicas_.get_worker(worker).domain;
    return std::ranges::any_of(group.holders, [&](WorkerId holder) {
      return replicas_.get_worker(holder).is_up && replicas_.get_worker(holder).domain == domain;
    });
  };
  const auto slots =
      copysets[replicas_.get_copyset_index(id, group.placement)] | std::views::take(group.placement.replica_count);
  const auto down_slot =
      std::ranges::find_if(slots, [&](const CopysetSlot& slot) { return !replicas_.get_worker(slot.owner).is_up; });
  if (down_slot != slots.end() && !std::ranges::contains(slots, target, &CopysetSlot::owner)) {
    const bool is_domain_lost = has_copy_in_domain_of(target) && !has_copy_in_domain_of(down_slot->owner);
    const Duration long_outage_duration =
        std::max<Duration>(kLongOutageGraceCount * policy_.grace, is_domain_lost ? kLongDomainOutageDuration : 0s);
    const auto is_long_outage = [&](const CopysetSlot& slot) {
      return replicas_.is_unavailable_for(replicas_.get_worker(slot.owner), long_outage_duration);
    };
    if (!is_move && do_all_substitutes_fit_ && std::ranges::any_of(slots, is_long_outage))
      return CopyPurpose::kLongOutageSubstitute;
    return is_domain_lost ? CopyPurpose::kSameDomainSubstitute : CopyPurpose::kSubstitute;
  }
  if (JobOutputStore::is_output_upload(get_upload_id(id))) return CopyPurpose::kJobOutput;
  return is_move ? CopyPurpose::kMove : CopyPurpose::kRequired;
}

bool RepairPlanner::check_copy_space(GroupId id, const GroupState& group, WorkerId target, bool is_move) {
  const CopyPurpose purpose = get_copy_purpose(id, group, target, is_move);
  if (!is_move && purpose != CopyPurpose::kRequired && purpose != CopyPurpose::kJobOutput)
    substitute_groups_.insert(id);
  if (disk_space_.has_space_for_copy(target, group.size, purpose)) return true;
  space_shortages_.insert(purpose);
  return false;
}

// A repair that cannot finish would take the space of ingests, and two more losses would still lose records.
void RepairPlanner::update_substitute_demand() {
  uint64_t demand_bytes = 0;
  boost::unordered::erase_if(substitute_groups_, [&](GroupId id) {
    const GroupState* group = replicas_.find_group(id);
    if (group == nullptr || replicas_.is_replicated(*group, &StorageWorker::is_up) ||
        (!group->copy_target && !replicas_.get_changed_groups().contains(id))) {
      return true;
    }
    demand_bytes += group->size;
    return false;
  });
  std::vector<WorkerId> targets;
  for (const StorageWorker& worker : replicas_.get_workers() | std::views::values) {
    if (worker.is_keeping_copies()) targets.push_back(worker.id);
  }
  // During a rack's outage, the headroom is not available to substitutes.
  do_all_substitutes_fit_ = demand_bytes > 0 && !has_rack_outage(replicas_) &&
                            demand_bytes <= disk_space_.get_long_outage_space_bytes(targets);
}

bool RepairPlanner::plan_repairs() {
  GroupSet& changed = replicas_.get_changed_groups();
  if (changed.empty() || evaluate_failpoint("bug.acknowledge_one_copy")) return false;
  std::vector<GroupId> ids;
  for (auto entry = changed.begin(); entry != changed.end() && ids.size() < kGroupsPerPass; changed.erase(entry++)) {
    ids.push_back(*entry);
  }
  // Until a worker has reported, the copies on it look lost.
  const bool is_inventory_pending = replicas_.is_inventory_pending();
  for (const GroupId id : ids) {
    surplus_holders_.erase(id);
    GroupState* group = replicas_.find_group(id);
    if (group == nullptr || replicas_.get_required_copy_count(*group) == 0) continue;
    if (group->copy_target) {
      // Another holder may have failed while the copy waits in its queue.
      if (!replicas_.is_durable(id)) copy_queues_[*group->copy_target].emplace(CopyPriority::kSecondDomain, id);
      continue;
    }
    const bool must_wait = is_inventory_pending && !group->is_staged && !group->is_new;
    if (must_wait || !examine_group(id, *group)) deferred_groups_.insert(id);
  }
  if (!changed.empty()) return true;
  changed = {};
  return false;
}

void RepairPlanner::retry_deferred_groups() {
  replicas_.get_changed_groups().merge(std::exchange(deferred_groups_, {}));
  update_substitute_demand();
}

// A worker of the copyset that has been down since before this leader probably holds the older groups.
WorkerList RepairPlanner::list_presumed_holders(GroupId id, const GroupState& group) {
  WorkerList holders = group.holders;
  const auto& copysets = replicas_.get_copyset_table().copysets;
  if (group.is_new || copysets.empty()) return holders;
  for (const CopysetSlot& slot :
       copysets[replicas_.get_copyset_index(id, group.placement)] | std::views::take(group.placement.replica_count)) {
    if (!replicas_.get_worker(slot.worker).was_reconciled) holders.push_back(slot.worker);
  }
  return holders;
}

bool RepairPlanner::can_receive(const StorageWorker& worker, GroupId id, bool may_use_reserve) const {
  return worker.is_keeping_copies() && (may_use_reserve || worker.has_free_space()) &&
         !replicas_.is_backing_off(worker) && !worker.deletions.contains(id);
}

bool RepairPlanner::examine_group(GroupId id, GroupState& group) {
  if (replicas_.is_durable(id)) return group.is_staged ? add_staged_copy(id, group) : converge_on_copyset(id, group);
  const Duration exposure_duration = std::min(policy_.grace / 3, kMaxExposureDuration);
  const auto is_expected = [&](const StorageWorker& worker) {
    return !replicas_.is_unavailable_for(worker, exposure_duration);
  };
  if (!group.is_staged && replicas_.count_distinct(list_presumed_holders(id, group), &StorageWorker::domain,
                                                   is_expected) >= kAcknowledgedCopyCount) {
    converge_on_copyset(id, group);
    return false;
  }
  WorkerList up_holder;
  for (const WorkerId holder : group.holders) {
    if (replicas_.get_worker(holder).is_keeping_copies()) up_holder = {holder};
  }
  const auto is_in_new_domain = [&](const StorageWorker& worker) {
    return can_receive(worker, id) && (up_holder.empty() || worker.domain != replicas_.get_worker(up_holder[0]).domain);
  };
  const WorkerList chosen =
      replicas_.choose_workers(replicas_.get_copyset_index(id, group.placement), group.partial_holders,
                               up_holder.size() + 1, is_in_new_domain, up_holder);
  if (chosen.size() > up_holder.size()) return queue_copy(id, group, chosen.back(), CopyPriority::kSecondDomain);
  // Only one domain can take copies, so other machines of it must do.
  if (!group.is_staged) converge_on_copyset(id, group);
  return false;
}

bool RepairPlanner::add_staged_copy(GroupId id, GroupState& group) {
  if (replicas_.is_replicated(group, &StorageWorker::is_up)) return true;
  WorkerList up_holders;
  std::ranges::copy_if(group.holders, std::back_inserter(up_holders),
                       [&](WorkerId holder) { return replicas_.get_worker(holder).is_up; });
  for (const bool may_use_reserve : {false, true}) {
    const auto is_usable = [&](const StorageWorker& worker) {
      return can_receive(worker, id, may_use_reserve) && replicas_.is_copy_useful(group, worker) &&
             !replicas_.is_domain_failing(worker.domain);
    };
    const WorkerList chosen =
        replicas_.choose_workers(replicas_.get_copyset_index(id, group.placement), group.partial_holders,
                                 up_holders.size() + 1, is_usable, up_holders);
    if (chosen.size() == up_holders.size()) continue;
    // A timeout can outlast a backoff, so two failing workers would otherwise take turns.
    const StorageWorker* target = &replicas_.get_worker(chosen.back());
    for (const StorageWorker& worker : replicas_.get_workers() | std::views::values) {
      if (target->failure_count == 0) break;
      if (worker.domain == target->domain && worker.failure_count < target->failure_count && is_usable(worker)) {
        target = &worker;
      }
    }
    return queue_copy(id, group, target->id, CopyPriority::kReplacement);
  }
  return false;
}

bool RepairPlanner::converge_on_copyset(GroupId id, GroupState& group) {
  const uint32_t copyset_index = replicas_.get_copyset_index(id, group.placement);
  const auto& copysets = replicas_.get_copyset_table().copysets;
  if (copysets.empty()) return false;
  const WorkerList holders = list_presumed_holders(id, group);
  // A worker of the copyset keeps its copy until the table names its substitute.
  const auto is_keeper = [&](const StorageWorker& worker) {
    return worker.is_member && !worker.info.is_draining &&
           (!replicas_.is_unavailable_for(worker, policy_.grace) ||
            std::ranges::contains(copysets[copyset_index], worker.id, &CopysetSlot::worker));
  };
  const bool is_move = replicas_.is_replicated(group, is_keeper);
  bool is_provisional = false;  // A preferred worker is up, but cannot take its copy now.
  size_t skipped_count = 0;
  const auto is_usable = [&](const StorageWorker& worker) {
    if (std::ranges::contains(holders, worker.id)) return is_keeper(worker);
    const bool is_candidate = can_receive(worker, id) && (check_copy_space(id, group, worker.id, is_move) ||
                                                          ++skipped_count > kMaxSkippedWorkerCount);
    is_provisional |= worker.is_keeping_copies() && !is_candidate;
    return is_candidate;
  };
  const size_t required_count = replicas_.get_required_copy_count(group);
  const WorkerList targets = replicas_.choose_workers(copyset_index, holders, required_count, is_usable);
  const auto missing =
      std::ranges::find_if(targets, [&](WorkerId target) { return !std::ranges::contains(holders, target); });
  if (missing == targets.end()) {
    return targets.size() == required_count && trim_copies(id, group, targets) && !is_provisional;
  }
  if (!check_copy_space(id, group, *missing, is_move)) return false;
  if (!is_move) {
    return queue_copy(id, group, *missing, group.is_new ? CopyPriority::kNewGroup : CopyPriority::kRepair);
  }
  const bool is_move_started = group.holders.size() > required_count;
  const bool is_queue_full = has_copy(*missing) && copy_queues_.at(*missing).size() >= kMaxQueuedMoveCount;
  return (is_move_started || !is_queue_full) && queue_copy(id, group, *missing, CopyPriority::kMove);
}

// Deletes the other copies once all `targets` are up. While jobs run, it only hides them from new readers.
bool RepairPlanner::trim_copies(GroupId id, GroupState& group, const WorkerList& targets) {
  const auto is_up = [&](WorkerId worker) { return replicas_.get_worker(worker).is_up; };
  if (!std::ranges::all_of(targets, is_up) ||
      replicas_.count_distinct(targets, &StorageWorker::domain, &StorageWorker::is_up) < kAcknowledgedCopyCount) {
    return false;
  }
  group.is_new = false;
  std::vector<WorkerId> surplus = group.partial_holders;
  std::ranges::copy_if(group.holders, std::back_inserter(surplus),
                       [&](WorkerId holder) { return !std::ranges::contains(targets, holder); });
  std::erase_if(surplus, std::not_fn(is_up));
  if (policy_.are_jobs_running && !surplus.empty()) {
    surplus_holders_[id] = std::move(surplus);
    return false;
  }
  for (const WorkerId worker : surplus) replicas_.delete_copy(id, worker, false);
  return true;
}

std::vector<WorkerId> RepairPlanner::list_readable_holders(GroupId id) const {
  const GroupState* group = replicas_.find_group(id);
  if (group == nullptr) return {};
  std::vector<WorkerId> holders(std::from_range, group->holders);
  const auto surplus = surplus_holders_.find(id);
  if (surplus == surplus_holders_.end()) return holders;
  const auto is_surplus = [&](WorkerId holder) { return std::ranges::contains(surplus->second, holder); };
  const auto is_kept = [&](const StorageWorker& holder) { return holder.is_up && !is_surplus(holder.id); };
  if (replicas_.is_replicated(*group, is_kept)) std::erase_if(holders, is_surplus);
  return holders;
}

void RepairPlanner::delete_surplus_copies(const std::function<bool(GroupId, WorkerId)>& is_scanned) {
  if (evaluate_failpoint("repair.keep_surplus_copies")) return;
  for (auto& [id, holders] : surplus_holders_) {
    const GroupState* group = replicas_.find_group(id);
    if (group == nullptr || !group->is_referenced() || replicas_.get_changed_groups().contains(id)) continue;
    std::erase_if(holders, [&](WorkerId holder) {
      if (is_scanned(id, holder)) return false;
      replicas_.delete_copy(id, holder, false);
      return true;
    });
  }
}

// Groups start with different holders, so that all of them share a repair. Partial copies can complete each other.
std::vector<ReplicaSource> RepairPlanner::list_sources(GroupId id, const GroupState& group, WorkerId target) {
  std::vector<ReplicaSource> sources;
  const auto add_sources = [&](std::span<const WorkerId> holders) {
    for (const WorkerId holder : holders) {
      const StorageWorker& worker = replicas_.get_worker(holder);
      if (worker.is_up && holder != target) sources.push_back({holder, worker.info.description.address});
    }
  };
  add_sources(group.holders);
  if (sources.empty() && !group.is_single_segment) add_sources(group.partial_holders);
  if (!sources.empty())
    std::ranges::rotate(sources, sources.begin() + static_cast<ptrdiff_t>(mix_bits(id) % sources.size()));
  return sources;
}

bool RepairPlanner::queue_copy(GroupId id, GroupState& group, WorkerId target, CopyPriority priority) {
  if (list_sources(id, group, target).empty()) return false;
  group.copy_target = target;
  copy_queues_[target].emplace(priority, id);
  replicas_.get_worker(target).has_new_work = true;
  return true;
}

bool RepairPlanner::is_rate_limit_obsolete(WorkerId target, uint64_t bytes_per_second) const {
  return policy_.bytes_per_second == 0 || policy_.bytes_per_second > bytes_per_second ||
         (has_copy(target) && copy_queues_.at(target).begin()->first <= CopyPriority::kReplacement);
}

std::optional<CopyTask> RepairPlanner::get_next_copy(WorkerId target) {
  while (has_copy(target)) {
    const auto [priority, id] = *copy_queues_.at(target).begin();
    const GroupState* group = replicas_.find_group(id);
    const bool is_needed = group != nullptr && group->copy_target == target &&
                           replicas_.get_required_copy_count(*group) > 0 &&
                           !std::ranges::contains(group->holders, target);
    // A holder may have returned since the copy was queued, or the space may be taken.
    const bool is_move = priority == CopyPriority::kMove;
    const bool is_outdated = is_needed && !is_move && replicas_.is_durable(id) &&
                             replicas_.is_replicated(*group, &StorageWorker::is_keeping_copies);
    if (is_needed && !is_outdated &&
        (reserved_sizes_.contains({target, id}) || check_copy_space(id, *group, target, is_move))) {
      CopyTask task{.id = id,
                    .size = group->size,
                    .is_single_segment = group->is_single_segment,
                    .sources = list_sources(id, *group, target),
                    .bytes_per_second = replicas_.is_durable(id) && !group->is_staged ? policy_.bytes_per_second : 0,
                    .may_use_reserve = priority == CopyPriority::kReplacement};
      if (!task.sources.empty()) {
        if (reserved_sizes_.try_emplace({target, id}, group->size).second)
          disk_space_.reserve_copy(target, group->size);
        return task;
      }
    }
    remove_copy(target, id);
  }
  return std::nullopt;
}

void RepairPlanner::remove_copy(WorkerId target, GroupId id) {
  if (const auto reservation = reserved_sizes_.extract({target, id}))
    disk_space_.release_copy(target, reservation.mapped(), replicas_.get_time());
  if (const auto queue = copy_queues_.find(target); queue != copy_queues_.end()) {
    for (uint8_t priority = 0; priority <= std::to_underlying(CopyPriority::kMove); ++priority) {
      queue->second.erase({static_cast<CopyPriority>(priority), id});
    }
    if (queue->second.empty()) copy_queues_.erase(queue);
  }
  GroupState* group = replicas_.find_group(id);
  if (group == nullptr || group->copy_target != target) return;
  group->copy_target.reset();
  replicas_.get_changed_groups().insert(id);
}

void RepairPlanner::finish_copy(WorkerId target, GroupId id, CopyOutcome outcome) {
  if (outcome == CopyOutcome::kUnfinished) return;
  if (outcome == CopyOutcome::kSucceeded) replicas_.add_holder(id, target);
  remove_copy(target, id);
}

void RepairPlanner::cancel_copies(WorkerId target) {
  while (has_copy(target)) remove_copy(target, copy_queues_.at(target).begin()->second);
}

}  // namespace tercet
