#include "coordinator/membership.h"

#include <spdlog/spdlog.h>

#include "base/message.h"

namespace tercet {
namespace {

constexpr std::string_view kKeyPrefix = "workers/v1/";

struct WorkerRecord {
  WorkerDescription description;
  bool is_draining = false;
};

std::string get_key(WorkerId id) { return std::format("{}{:010}", kKeyPrefix, id); }

std::pair<std::string, Bytes> encode_record(const WorkerInfo& info) {
  return {get_key(info.description.id), encode_message(WorkerRecord{info.description, info.is_draining})};
}

}  // namespace

Membership::Membership(MetadataStore& store) : store_(store) {
  store.read_prefix(std::string(kKeyPrefix), [&](const std::string&, const Bytes& value) {
    const auto record = decode_message<WorkerRecord>(value);
    entries_[record.description.id] = {
        .info = {.description = record.description, .state_time = Clock::now(), .is_draining = record.is_draining},
        .is_persisted = true};
  });
}

std::vector<WorkerInfo> Membership::list_workers() const {
  const std::scoped_lock lock(mutex_);
  std::vector<WorkerInfo> workers;
  workers.reserve(entries_.size());
  for (const auto& [id, entry] : entries_) workers.push_back(entry.info);
  return workers;
}

std::optional<WorkerInfo> Membership::find_worker(WorkerId id) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? std::nullopt : std::optional(entry->second.info);
}

uint64_t Membership::get_version() const {
  const std::scoped_lock lock(mutex_);
  return version_;
}

void Membership::set_state(Entry& entry, WorkerState state) {
  if (entry.info.state == state) return;
  entry.info.state = state;
  entry.info.state_time = Clock::now();
  ++version_;
  spdlog::info("worker_state_changed worker={} state={}", entry.info.description.name, get_worker_state_name(state));
}

void Membership::mark_reconciled(WorkerId id, uint64_t incarnation) {
  const std::scoped_lock lock(mutex_);
  reconciled_incarnations_[id] = incarnation;
  const auto entry = entries_.find(id);
  if (entry != entries_.end() && entry->second.info.description.incarnation == incarnation &&
      entry->second.info.state == WorkerState::kRecovering) {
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
  entries_.at(id).info.is_draining = is_draining;
  ++version_;
}

void Membership::remove_worker(WorkerId id) {
  const std::scoped_lock write_lock(write_mutex_);
  store_.commit_writes({.deleted_keys = {get_key(id)}});
  const std::scoped_lock lock(mutex_);
  entries_.erase(id);
  detector_.remove_worker(id);
  ++version_;
}

uint64_t Membership::record_heartbeat(const WorkerDescription& description, const WorkerLoad& load) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = entries_[description.id];
  if (entry.info.description.incarnation != description.incarnation) {
    set_state(entry, WorkerState::kDown);
    entry.info.description = description;
    entry.is_persisted = false;
    detector_.remove_worker(description.id);
  }
  entry.info.load = load;
  const bool is_reconciled = reconciled_incarnations_[description.id] == description.incarnation;
  set_state(entry, is_reconciled ? WorkerState::kUp : WorkerState::kRecovering);
  return detector_.record_heartbeat(description.id, Clock::now());
}

void Membership::record_disconnect(WorkerId id, uint64_t heartbeat_number) {
  const std::scoped_lock lock(mutex_);
  detector_.record_disconnect(id, heartbeat_number, Clock::now());
}

Duration Membership::expire_workers() {
  const std::scoped_lock lock(mutex_);
  detector_.record_check(Clock::now());
  for (auto& [id, entry] : entries_) {
    if (detector_.has_failed(id)) set_state(entry, WorkerState::kDown);
  }
  return detector_.get_timeout();
}

void Membership::persist_changes() {
  constexpr size_t kMaxPutCount = 100;
  const std::scoped_lock write_lock(write_mutex_);
  WriteBatch batch;
  {
    const std::scoped_lock lock(mutex_);
    for (auto& [id, entry] : entries_) {
      if (batch.puts.size() < kMaxPutCount && !std::exchange(entry.is_persisted, true)) {
        batch.puts.push_back(encode_record(entry.info));
      }
    }
  }
  if (!batch.puts.empty()) store_.commit_writes(batch);
}

}  // namespace tercet
