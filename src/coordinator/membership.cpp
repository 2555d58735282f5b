#include "coordinator/membership.h"

#include <spdlog/spdlog.h>

#include "migrations/worker_record.h"

namespace tercet {
namespace {

constexpr std::string_view kKeyPrefix = "workers/v1/";
constexpr size_t kMaxReplacedIncarnationCount = 16;

// Converts between StoredWorker and WorkerDescription.
template <class Output>
Output copy_stored_fields(const auto& input) {
  return {.id = input.id,
          .incarnation = input.incarnation,
          .name = input.name,
          .machine = input.machine,
          .address = input.address,
          .data_directory = input.data_directory,
          .pid = input.pid,
          .thread_count = input.thread_count,
          .memory_cap_bytes = input.memory_cap_bytes,
          .file_system_id = input.file_system_id,
          .machine_core_count = input.machine_core_count,
          .machine_memory_bytes = input.machine_memory_bytes,
          .rack = input.rack,
          .release = input.release};
}

std::string get_key(WorkerId id) { return format_text("{}{:010}", kKeyPrefix, id); }

std::pair<std::string, Bytes> encode_record(const WorkerInfo& info) {
  auto worker = copy_stored_fields<StoredWorker>(info.description);
  worker.is_draining = info.is_draining;
  worker.down_milliseconds = info.stored_down_duration.count();
  return {get_key(worker.id), encode_stored_record(worker)};
}

WorkerInfo decode_record(ByteSpan value) {
  const StoredWorker worker = decode_worker_record(value);
  WorkerInfo info{.description = copy_stored_fields<WorkerDescription>(worker),
                  .state_time = Clock::now(),
                  .is_draining = worker.is_draining};
  info.inherited_down_duration = info.stored_down_duration = Duration(worker.down_milliseconds);
  return info;
}

void check_not_removed(const std::set<WorkerId>& removed_ids, WorkerId id) {
  if (removed_ids.contains(id)) throw_error(ErrorCode::kConflict, "worker {} was decommissioned", id);
}

}  // namespace

std::map<WorkerId, Duration> read_down_durations(MetadataReader& reader) {
  std::map<WorkerId, Duration> durations;
  reader.read_prefix(std::string(kKeyPrefix), [&](const std::string&, const Bytes& value) {
    const WorkerInfo info = decode_record(value);
    durations[info.description.id] = info.stored_down_duration;
  });
  return durations;
}

Membership::Membership(MetadataStore& store) : store_(store) {
  store.read_prefix(std::string(kKeyPrefix), [&](const std::string&, const Bytes& value) {
    const WorkerInfo info = decode_record(value);
    entries_[info.description.id] = info;
  });
}

std::vector<WorkerInfo> Membership::list_workers() const {
  const std::scoped_lock lock(mutex_);
  std::vector<WorkerInfo> workers;
  workers.reserve(entries_.size());
  for (const auto& [id, entry] : entries_) workers.push_back(entry);
  return workers;
}

std::optional<WorkerInfo> Membership::find_worker(WorkerId id) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? std::nullopt : std::optional(entry->second);
}

uint64_t Membership::get_version() const {
  const std::scoped_lock lock(mutex_);
  return version_;
}

uint32_t Membership::count_contacted_workers() const {
  const std::scoped_lock lock(mutex_);
  return static_cast<uint32_t>(contacted_ids_.size());
}

std::set<WorkerId> Membership::list_removed_workers() const {
  const std::scoped_lock lock(mutex_);
  return removed_ids_;
}

void Membership::check_admission(WorkerId id, uint64_t incarnation) const {
  const std::scoped_lock lock(mutex_);
  check_not_removed(removed_ids_, id);
  check_not_replaced(id, incarnation);
}

// A late heartbeat of a dead process can replace its successor, so the refusal ends when the current one is down.
void Membership::check_not_replaced(WorkerId id, uint64_t incarnation) const {
  const auto entry = entries_.find(id);
  const auto replaced = replaced_incarnations_.find(id);
  if (entry == entries_.end() || entry->second.state == WorkerState::kDown ||
      entry->second.description.incarnation == incarnation || replaced == replaced_incarnations_.end() ||
      !std::ranges::contains(replaced->second, incarnation))
    return;
  throw_error(ErrorCode::kUnavailable, "another process has replaced incarnation={:016x} of worker {}", incarnation,
              id);
}

void Membership::set_state(WorkerInfo& entry, WorkerState state) {
  if (entry.state == state) return;
  entry.state = state;
  entry.state_time = Clock::now();
  if (entry.stored_down_duration > 0s) changed_ids_.insert(entry.description.id);
  entry.inherited_down_duration = entry.stored_down_duration = 0s;
  ++version_;
  spdlog::info("worker_state_changed worker={} state={}", entry.description.name, get_worker_state_name(state));
}

void Membership::mark_reconciled(WorkerId id, uint64_t incarnation) {
  const std::scoped_lock lock(mutex_);
  reconciled_incarnations_[id] = incarnation;
  const auto entry = entries_.find(id);
  if (entry != entries_.end() && entry->second.description.incarnation == incarnation &&
      entry->second.state == WorkerState::kRecovering) {
    set_state(entry->second, WorkerState::kUp);
  }
}

void Membership::set_draining(WorkerId id, bool is_draining) {
  const std::scoped_lock write_lock(write_mutex_);
  std::optional<WorkerInfo> info = find_worker(id);
  if (!info) throw_error(ErrorCode::kNotFound, "worker {} is not a member", id);
  info->is_draining = is_draining;
  store_.commit_writes({.puts = {encode_record(*info)}});
  const std::scoped_lock lock(mutex_);
  if (entries_.contains(id)) entries_.at(id).is_draining = is_draining || unconfigured_ids_.contains(id);
  ++version_;
}

void Membership::restore_worker(const WorkerDescription& description) {
  const std::scoped_lock lock(mutex_);
  if (entries_.contains(description.id) || unconfigured_ids_.contains(description.id)) return;
  entries_[description.id] = {.description = description, .state_time = start_time_};
  changed_ids_.insert(description.id);
  ++version_;
}

void Membership::erase_entry(WorkerId id) {
  if (entries_.erase(id) == 0) return;
  contacted_ids_.erase(id);
  detector_.remove_worker(id);
  changed_ids_.insert(id);
  ++version_;
}

void Membership::remove_worker(WorkerId id) {
  const std::scoped_lock lock(mutex_);
  removed_ids_.insert(id);
  unconfigured_ids_.erase(id);
  erase_entry(id);
}

void Membership::mark_unconfigured(WorkerId id) {
  const std::scoped_lock lock(mutex_);
  if (removed_ids_.contains(id) || !unconfigured_ids_.insert(id).second) return;
  if (entries_.contains(id)) entries_.at(id).is_draining = true;
  ++version_;
}

std::set<WorkerId> Membership::list_unconfigured_workers() const {
  const std::scoped_lock lock(mutex_);
  return unconfigured_ids_;
}

void Membership::forget_unconfigured_workers() {
  const std::scoped_lock lock(mutex_);
  for (const WorkerId id : unconfigured_ids_) {
    if (entries_.contains(id) && entries_.at(id).state == WorkerState::kDown) erase_entry(id);
  }
}

uint64_t Membership::record_heartbeat(const WorkerDescription& description, const WorkerLoad& load) {
  const std::scoped_lock lock(mutex_);
  check_not_removed(removed_ids_, description.id);
  check_not_replaced(description.id, description.incarnation);
  if (description.feature_version < get_cluster_feature_version()) {
    throw_error(ErrorCode::kConflict,
                "{} has version={}, but the cluster was finalized with feature_version={}; upgrade it",
                description.name, description.release, get_cluster_feature_version());
  }
  const bool is_first_contact = contacted_ids_.insert(description.id).second;
  WorkerInfo& entry = entries_[description.id];
  if (!is_first_contact && entry.description.incarnation == description.incarnation) {
    ResourceTimes increase = load.resource_times;
    increase.add_times(entry.load.resource_times, -1);
    mean_resource_times_.add_times(increase, 1.0 / entries_.size());
  }
  entry.is_draining |= unconfigured_ids_.contains(description.id);
  if (entry.description.incarnation != description.incarnation) {
    std::vector<uint64_t>& replaced = replaced_incarnations_[description.id];
    if (replaced.size() == kMaxReplacedIncarnationCount) replaced.erase(replaced.begin());
    replaced.push_back(entry.description.incarnation);
    set_state(entry, WorkerState::kDown);
    entry.description = description;
    changed_ids_.insert(description.id);
    detector_.remove_worker(description.id);
  }
  if (entry.description.rack != description.rack) {
    entry.description.rack = description.rack;
    changed_ids_.insert(description.id);
    ++version_;
  }
  entry.load = load;
  ++entry.heartbeat_count;
  entry.disk_error.clear();
  const bool is_reconciled = reconciled_incarnations_[description.id] == description.incarnation;
  set_state(entry, is_reconciled ? WorkerState::kUp : WorkerState::kRecovering);
  return detector_.record_heartbeat(description.id, Clock::now());
}

ResourceTimes Membership::get_mean_resource_times() const {
  const std::scoped_lock lock(mutex_);
  return mean_resource_times_;
}

void Membership::set_slow_link_workers(std::set<WorkerId> ids) {
  const std::scoped_lock lock(mutex_);
  if (ids == slow_link_ids_) return;
  slow_link_ids_ = std::move(ids);
  for (auto& [id, entry] : entries_) entry.has_slow_link = slow_link_ids_.contains(id);
  ++version_;
}

void Membership::record_disk_failure(WorkerId id, const std::string& error) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = entries_.find(id); entry != entries_.end()) entry->second.disk_error = error;
}

void Membership::record_disconnect(WorkerId id, uint64_t heartbeat_number) {
  const std::scoped_lock lock(mutex_);
  detector_.record_disconnect(id, heartbeat_number, Clock::now());
}

Duration Membership::expire_workers() {
  const double run_queue_length = read_run_queue_length();
  const std::scoped_lock lock(mutex_);
  detector_.record_check(Clock::now(), run_queue_length);
  for (auto& [id, entry] : entries_) {
    if (detector_.has_failed(id)) set_state(entry, WorkerState::kDown);
  }
  return detector_.get_timeout();
}

// The interval grows with the leader's age, so that short terms count too. Time without a leader does not count.
void Membership::update_down_durations() {
  constexpr Duration kMinInterval = 1s;
  constexpr Duration kMaxInterval = 60s;
  constexpr Duration kMinDownDuration = 3s;
  const Clock::time_point now = Clock::now();
  const bool is_due = now >= outage_write_time_;
  if (is_due)
    outage_write_time_ = now + std::clamp<Clock::duration>((now - start_time_) / 8, kMinInterval, kMaxInterval);
  for (auto& [id, entry] : entries_) {
    const auto duration = std::chrono::duration_cast<Duration>(now - entry.state_time);
    // An outage that began before this term continues at once, or a series of short terms would add nothing.
    const Duration min_duration = contacted_ids_.contains(id) ? kMinDownDuration : kMinInterval;
    if (entry.state != WorkerState::kDown || duration < min_duration) continue;
    // The standbys need the start of an outage at once.
    if (!is_due && entry.stored_down_duration != entry.inherited_down_duration) continue;
    entry.stored_down_duration = entry.inherited_down_duration + duration;
    changed_ids_.insert(id);
  }
}

void Membership::persist_changes() {
  constexpr size_t kMaxWriteCount = 100;
  const std::scoped_lock write_lock(write_mutex_);
  WriteBatch batch;
  {
    const std::scoped_lock lock(mutex_);
    update_down_durations();
    for (size_t count = 0; count < kMaxWriteCount && !changed_ids_.empty(); ++count) {
      const WorkerId id = changed_ids_.extract(changed_ids_.begin()).value();
      if (entries_.contains(id)) {
        batch.puts.push_back(encode_record(entries_.at(id)));
      } else {
        batch.deleted_keys.push_back(get_key(id));
      }
    }
  }
  if (!batch.puts.empty() || !batch.deleted_keys.empty()) store_.commit_writes(batch);
}

}  // namespace tercet
