#include "coordinator/storage/worker_registry.h"

#include <ranges>

#include "coordinator/storage/recorder_set.h"
#include "rpc/audit_log.h"

namespace tercet {

WorkerRegistry::WorkerRegistry(const ProcessConfig& config, CatalogService& catalog, ReplicaMap& replicas,
                               PlacementService& placement, Membership& membership, const UploadTable& uploads,
                               ArchiveStore& archives)
    : catalog_(catalog),
      replicas_(replicas),
      placement_(placement),
      membership_(membership),
      uploads_(uploads),
      archives_(archives) {
  for (const WorkerId id : config.removed_workers) membership.mark_unconfigured(id);
  const Lock lock = catalog.acquire_lock();
  load_members();
  placement.refresh_workers();
}

void WorkerRegistry::load_members() {
  const DatasetCatalog& catalog = catalog_.get_catalog();
  if (loaded_generation_ == catalog.position.generation) return;
  for (const WorkerId id : catalog.removed_workers) membership_.remove_worker(id);
  for (const auto& [id, member] : catalog.members) {
    membership_.restore_worker(
        {.id = id, .name = member.name, .machine = member.machine, .address = member.address, .rack = member.rack});
  }
  loaded_generation_ = catalog.position.generation;
  stored_version_.reset();
}

void WorkerRegistry::store_members() {
  const uint64_t version = membership_.get_version();
  if (stored_version_ == version) return;
  const auto& members = catalog_.get_catalog().members;
  for (const WorkerInfo& info : membership_.list_workers()) {
    const WorkerDescription& worker = info.description;
    const RegisterWorker change{worker.id, worker.name, worker.machine, worker.rack, worker.address};
    if (members.contains(worker.id) && members.at(worker.id) == change) continue;
    catalog_.append_change(change);
    log_audit_event(kClusterTokenName, "worker.register", worker.name);
  }
  stored_version_ = version;
}

void WorkerRegistry::remove_unconfigured_workers() {
  for (const WorkerId id : membership_.list_unconfigured_workers()) {
    if (!is_recorder_replaced(id) || count_dependent_segments(id).count > 0) return;
    append_removal(id, kClusterTokenName);
  }
}

void WorkerRegistry::append_removal(WorkerId id, std::string_view token_name) {
  catalog_.append_change(RemoveWorker{id});
  log_audit_event(token_name, "worker.remove", format_text("worker-{}", id));
  membership_.remove_worker(id);
  placement_.refresh_workers();
}

WorkerRegistry::DependentSegments WorkerRegistry::count_dependent_segments(WorkerId id, LossLimit loss_limit) {
  placement_.refresh_workers();
  const StorageWorker& worker = replicas_.get_worker(id);
  const auto is_other_keeper = [&](const StorageWorker& other) { return other.id != id && other.is_keeping_copies(); };
  std::set<uint32_t> live_machines;
  for (const StorageWorker& other : replicas_.get_workers() | std::views::values) {
    if (!other.info.is_draining && !replicas_.is_down_for(other, 0s)) live_machines.insert(other.machine);
  }
  // A dead worker does not wait for a copy that only another dead machine could take.
  const auto is_on_all_live_machines = [&](const GroupState& group) {
    return replicas_.is_down_for(worker, 0s) &&
           replicas_.count_distinct(group.holders, &StorageWorker::machine, is_other_keeper) >= live_machines.size() &&
           replicas_.count_distinct(group.holders, &StorageWorker::domain, is_other_keeper) >= kAcknowledgedCopyCount;
  };
  // After a leader change, a running worker's copies are not up until it has reported them.
  const bool accepts_loss = loss_limit && replicas_.count_segments(GroupHealth::kUnavailable) <= *loss_limit &&
                            (worker.is_up || replicas_.is_down_for(worker, kWorkerReportTimeout));
  DependentSegments segments;
  for (const auto& [group_id, group] : replicas_.get_groups()) {
    // No report proves that the worker lacks a copy: a disk can be absent for any part of an inventory. So only a copy
    // that is up on another worker shows that the last one is not here.
    const bool has_up_copy = replicas_.count_up_copies(group) > 0;
    const bool may_hold_group =
        has_up_copy ? !worker.was_reconciled || worker.groups.contains(group_id) : !accepts_loss;
    if (!may_hold_group || replicas_.is_replicated(group, is_other_keeper) || is_on_all_live_machines(group)) continue;
    segments.count += group.member_count;
    if (replicas_.count_distinct(group.holders, &StorageWorker::machine, is_other_keeper) == 0) {
      segments.last_copy_count += group.member_count;
    }
  }
  return segments;
}

void WorkerRegistry::stage_uploaded_segments(WorkerId id) {
  placement_.refresh_workers();
  if (!replicas_.get_worker(id).is_up) return;
  for (const auto& [group_id, time] : replicas_.get_unreferenced_groups()) {
    if (!uploads_.is_leased(get_upload_id(group_id))) continue;
    const GroupState& group = replicas_.get_group(group_id);
    if (group.reported_size == 0 || !std::ranges::contains(group.holders, id)) continue;
    replicas_.stage_group(make_single_segment_group({.id = group_id, .size = group.reported_size}), {}, {});
  }
}

void WorkerRegistry::check_remaining_domains(WorkerId id) {
  placement_.refresh_workers();
  std::set<uint32_t> domains;
  for (const auto& [other_id, other] : replicas_.get_workers()) {
    if (other_id != id && other.is_member && !other.info.is_draining) domains.insert(other.domain);
  }
  const StorageWorker& worker = replicas_.get_worker(id);
  const bool has_racks = !worker.info.description.rack.empty();
  // With the last worker of a third rack, the cluster would lose its ability to ingest without one rack.
  const bool empties_rack =
      has_racks && worker.is_member && !worker.info.is_draining && !domains.contains(worker.domain);
  const size_t min_domain_count = kAcknowledgedCopyCount + (empties_rack ? 1 : 0);
  if (domains.size() >= min_domain_count) return;
  throw_error(ErrorCode::kConflict, "without worker {}, fewer than {} {} would remain", id, min_domain_count,
              has_racks ? "racks" : "machines");
}

bool WorkerRegistry::is_needed_by_ingests(WorkerId id) {
  const StorageWorker& worker = replicas_.get_worker(id);
  std::set<uint32_t> domains;
  for (const auto& [other_id, other] : replicas_.get_workers()) {
    // A new leader keeps a drain until the reports are overdue.
    const Duration down_duration = worker.info.is_draining && !other.has_reported() ? kWorkerReportTimeout : 0s;
    if (other_id != id && !other.info.is_draining && !replicas_.is_down_for(other, down_duration))
      domains.insert(other.domain);
  }
  return domains.size() < kAcknowledgedCopyCount && !replicas_.is_down_for(worker, 0s);
}

bool WorkerRegistry::is_recorder_replaced(WorkerId id) const {
  const DatasetCatalog& catalog = catalog_.get_catalog();
  return !std::ranges::contains(catalog.recorders.ids, id) &&
         catalog_.get_recorded_position().index >= catalog.recorder_change_index;
}

DrainProgress WorkerRegistry::drain_worker(WorkerId id, LossLimit loss_limit, std::string_view token_name) {
  // A running ingest learns of a drain when it renews its lease, every second. Its last write is reported later.
  constexpr Duration kUploadReportDuration = 2s + kMaxStorageSyncInterval;
  std::unique_lock departure_lock(departure_mutex_);
  Lock lock = catalog_.lock_for_serving();
  if (catalog_.get_catalog().removed_workers.contains(id)) return {.is_finished = true};
  check_remaining_domains(id);
  const bool is_needed = is_needed_by_ingests(id);
  lock.unlock();
  const auto info = membership_.find_worker(id);
  if (is_needed) {
    if (info && info->is_draining) {
      membership_.set_draining(id, false);
      log_audit_event(token_name, "worker.cancel-drain", info->description.name);
    }
    throw_error(ErrorCode::kUnavailable,
                "without worker {}, fewer than {} failure domains would be up, and ingests would fail; start the "
                "workers that are down, or add one",
                id, kAcknowledgedCopyCount);
  }
  const bool is_starting = info && !info->is_draining;
  if (is_starting) {
    membership_.set_draining(id, true);
    log_audit_event(token_name, "worker.drain", info->description.name);
  }
  departure_lock.unlock();
  lock.lock();
  if (is_starting) last_drain_start_time_ = Clock::now();
  // A new leader knows neither when an earlier drain started, nor which uploads have a client.
  if (requested_drain_ids_.insert(id).second && info && !is_starting) {
    resumed_drain_deadline_ = Clock::now() + kUploadReportDuration;
  }
  stage_uploaded_segments(id);
  const bool may_receive_segments =
      Clock::now() < resumed_drain_deadline_ ||
      (uploads_.has_client_upload() && Clock::now() < last_drain_start_time_ + kUploadReportDuration);
  if (may_receive_segments || count_dependent_segments(id, loss_limit).count > 0) {
    lock.unlock();
    std::this_thread::sleep_for(kRequestWaitTime / 3);
    lock.lock();
  }
  const DatasetCatalog& catalog = catalog_.get_catalog();
  // Dead workers cannot witness the change, and only their removal may leave the others a majority.
  const bool are_records_moved =
      !std::ranges::contains(catalog.recorders.ids, id) &&
      (catalog_.wait_until_recorded(lock, catalog.recorder_change_index) ||
       (is_recorder_replaced(id) && replicas_.is_down_for(replicas_.get_worker(id), kRecorderTimeout)));
  const size_t segment_count = count_dependent_segments(id, loss_limit).count;
  const bool are_archives_pending = !loss_limit && archives_.are_copies_pending();
  const bool is_drained = segment_count == 0 && are_records_moved && !may_receive_segments && !are_archives_pending;
  const uint64_t unavailable_count = replicas_.count_segments(GroupHealth::kUnavailable);
  lock.unlock();
  const bool may_hold_last_archive = is_drained && !loss_limit && archives_.may_hold_last_copy(id);
  return {is_drained && !may_hold_last_archive, segment_count, unavailable_count, are_archives_pending,
          may_hold_last_archive};
}

void WorkerRegistry::remove_worker(WorkerId id, bool is_configured, LossLimit loss_limit, std::string_view token_name) {
  std::unique_lock departure_lock(departure_mutex_);
  Lock lock = catalog_.lock_for_serving();
  if (!catalog_.get_catalog().removed_workers.contains(id)) {
    if (!is_configured && !membership_.find_worker(id) && !catalog_.get_catalog().members.contains(id)) return;
    const DependentSegments segments = count_dependent_segments(id, loss_limit);
    const StorageWorker& worker = replicas_.get_worker(id);
    if (!replicas_.is_down_for(worker, 0s) && !worker.info.is_draining) {
      throw_error(ErrorCode::kConflict, "worker {} is running and has not been drained", id);
    }
    if (const size_t count = worker.info.is_draining ? segments.count : segments.last_copy_count; count > 0) {
      throw_error(ErrorCode::kConflict, "worker {} has not been drained: segment_count={} may depend on it", id, count);
    }
    check_remaining_domains(id);
    append_removal(id, token_name);
  }
  departure_lock.unlock();
  const uint64_t index = catalog_.get_catalog().position.index;
  if (!catalog_.wait_until_recorded(lock, index) && catalog_.get_recorded_position().index < index) {
    throw_error(ErrorCode::kUnavailable, "the removal of worker {} is not recorded in {} failure domains yet", id,
                kAcknowledgedCopyCount);
  }
}

}  // namespace tercet
