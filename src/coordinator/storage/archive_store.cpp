#include "coordinator/storage/archive_store.h"

#include <spdlog/spdlog.h>

#include <boost/scope/scope_exit.hpp>
#include <list>
#include <ranges>

#include "base/failpoint.h"
#include "base/hash.h"
#include "base/memory_cap.h"
#include "catalog/batch_archive.h"

namespace tercet {
namespace {

// The longest wait for a recorder that is up to make progress.
constexpr Duration kRecorderWaitTimeout = 3s;
// How long a batch waits for further recorders once two failure domains have its archive.
constexpr Duration kExtraCopyTimeout = 100ms;
constexpr Duration kPollInterval = 20ms;
constexpr Duration kRepairCallTimeout = 3s;
// A restoration holds an archive, its decoded copy and the values of one transaction.
constexpr uint64_t kArchiveMemoryFactor = 3;
constexpr Duration kMaxRepairInterval = 10min;
constexpr size_t kDeletionsPerRequest = 1024;

uint64_t hash_batch_id(const std::string& batch_id) { return hash_bytes(view_bytes(batch_id)); }

std::vector<uint64_t> list_content_hashes(const DatasetCatalog& catalog) {
  std::vector hashes(std::from_range, catalog.batch_archives | std::views::transform(&SetBatchArchive::content_hash));
  std::ranges::sort(hashes);
  return hashes;
}

}  // namespace

uint64_t ArchiveStore::hash_content(ByteSpan content) { return hash_bytes(content) | 1; }

// A recovery does not restore a catalog without a sequence.
bool ArchiveStore::is_required() const {
  const DatasetCatalog& catalog = catalog_.get_catalog();
  return catalog.feature_version >= SetBatchArchive::kSinceVersion && catalog.position.sequence > 0 &&
         !catalog_.get_divergence() && catalog_.are_batches_current();
}

bool ArchiveStore::is_enabled() const { return is_required() && catalog_.is_serving(); }

std::vector<ArchiveStore::Peer> ArchiveStore::list_peers(bool are_recorders) {
  std::vector<Peer> peers;
  for (const auto& [id, worker] : replicas_.get_workers()) {
    if (std::ranges::contains(catalog_.get_catalog().recorders.ids, id) != are_recorders ||
        replicas_.is_down_for(worker, 0s))
      continue;
    peers.push_back({id, worker.domain, worker.info.description.address, worker.incarnation,
                     static_cast<size_t>(std::ranges::count(worker.disks, DiskState::kFailed, &DiskStatus::state))});
  }
  return peers;
}

bool ArchiveStore::are_two_domains_running(std::span<const Peer> peers) {
  std::set<uint32_t> domains;
  for (const Peer& peer : peers) {
    const StorageWorker& worker = replicas_.get_worker(peer.id);
    if (worker.can_record && !stalled_workers_.contains(peer.id) && !replicas_.is_down_for(worker, 0s))
      domains.insert(peer.domain);
  }
  return domains.size() >= kAcknowledgedCopyCount;
}

void ArchiveStore::wait_for_recorders(Lock& lock) {
  while (is_required() && !(is_enabled() && are_two_domains_running(list_peers(/*are_recorders=*/true))) &&
         (evaluate_failpoint("archive.extend_report_timeout") || replicas_.is_inventory_pending())) {
    catalog_.wait_for_progress(lock, kPollInterval);
  }
}

bool ArchiveStore::is_archive_missing(const std::string& batch_id) {
  Lock lock = catalog_.acquire_lock();
  if (!is_required() || catalog_.get_catalog().find_batch_archive(hash_batch_id(batch_id)) != 0) return false;
  lock.unlock();
  lock = catalog_.lock_for_serving();
  return true;
}

uint64_t ArchiveStore::find_archive(const std::string& batch_id) {
  const Lock lock = catalog_.acquire_lock();
  return catalog_.get_catalog().find_batch_archive(hash_batch_id(batch_id));
}

// The writes advance independently, so that a slow or paused recorder delays no other.
std::vector<WorkerId> ArchiveStore::write_copies(std::span<const Peer> peers, uint64_t content_hash, ByteSpan content,
                                                 ArchiveWrite kind) {
  struct Write {
    const Peer& peer;
    uint64_t offset = 0;
    std::optional<PendingCall> call;
    Clock::time_point call_time;
  };
  const uint64_t attempt_id = generate_random_bits();
  std::list<Write> writes;
  for (const Peer& peer : peers) writes.push_back({peer});
  std::vector<WorkerId> holders;
  std::vector<WorkerId> full_workers;
  std::set<uint32_t> domains;
  // Returns whether the write has ended.
  const auto advance_write = [&](Write& write) {
    try {
      if (write.call) {
        if (pollfd event = write.call->get_awaited_event(); poll(&event, 1, 0) <= 0) return false;
        if (!write.call->is_request_sent()) {
          write.call->advance_request();
          return false;
        }
        write.call->read_response<EmptyMessage>();
        write.call.reset();
      }
      if (write.offset == content.size()) {
        holders.push_back(write.peer.id);
        domains.insert(write.peer.domain);
        return true;
      }
      const WriteArchiveRequest request{
          content_hash, attempt_id, content.size(), write.offset,
          Bytes(std::from_range, content | std::views::drop(write.offset) | std::views::take(kSegmentChunkBytes))};
      write.call_time = Clock::now();
      write.offset += request.chunk.size();
      write.call = client_.begin_call(write.peer.address, request, {.timeout = kRepairCallTimeout});
      return false;
    } catch (const Error& error) {
      spdlog::debug("archive_not_written worker={} error={:?}", write.peer.id, std::string_view(error.what()));
      if (error.get_code() == ErrorCode::kResourceExhausted) full_workers.push_back(write.peer.id);
      return true;
    }
  };
  const auto is_abandoned = [&](const Write& write) {
    const bool has_timed_out = Clock::now() - write.call_time > kRecorderWaitTimeout;
    if (has_timed_out) stalled_workers_.insert(write.peer.id);
    return has_timed_out || replicas_.is_down_for(replicas_.get_worker(write.peer.id), 0s);
  };
  const auto is_stalled = [&](const Write& write) { return stalled_workers_.contains(write.peer.id); };
  for (auto deadline = Clock::time_point::max(); Clock::now() < deadline;) {
    writes.remove_if(advance_write);
    Lock lock = catalog_.acquire_lock();
    for (const WorkerId id : holders) {
      stalled_workers_.erase(id);
      full_workers_.erase(id);
    }
    full_workers_.insert_range(full_workers);
    writes.remove_if(is_abandoned);
    if (writes.empty()) break;
    if (kind != ArchiveWrite::kRepair &&
        (domains.size() >= kAcknowledgedCopyCount || std::ranges::all_of(writes, is_stalled)))
      deadline = std::min(deadline, Clock::now() + kExtraCopyTimeout);
    lock.unlock();
    std::vector<pollfd> events;
    for (const Write& write : writes) events.push_back(write.call.value().get_awaited_event());
    poll(events.data(), events.size(), kPollInterval.count());
  }
  return holders;
}

std::vector<WorkerId> ArchiveStore::put_archive(const std::string& batch_id, const ContentReader& read_content,
                                                ArchiveWrite kind) {
  const KeyedMutex::Lock batch_lock(batch_mutexes_, batch_id);
  Lock lock = catalog_.acquire_lock();
  const DatasetCatalog& catalog = catalog_.get_catalog();
  const uint64_t batch_id_hash = hash_batch_id(batch_id);
  if (kind == ArchiveWrite::kUpdate && catalog.find_batch_archive(batch_id_hash) == 0) return {};
  wait_for_recorders(lock);
  const uint64_t previous_hash = catalog.find_batch_archive(batch_id_hash);
  const uint64_t generation = catalog.position.generation;
  if (kind == ArchiveWrite::kUpdate && previous_hash == 0) return {};
  bool is_complete = false;
  const boost::scope::scope_exit schedule_repair([&] { is_repair_due_ |= !is_complete; });
  if (!is_enabled()) return {};
  std::optional<Bytes> content;
  uint64_t content_hash = 0;
  {
    const ScopedUnlock unlock(lock);
    content = read_content();
    if (!content) return {};
    content_hash = hash_content(*content);
  }
  const boost::scope::scope_exit end_write(
      [this, entry = pending_hashes_.insert(content_hash)] { pending_hashes_.erase(entry); });
  const std::vector<Peer> recorders = list_peers(/*are_recorders=*/true);
  std::vector<WorkerId> holders;
  {
    const ScopedUnlock unlock(lock);
    holders = write_copies(recorders, content_hash, *content, kind);
    evaluate_failpoint("archive.before_commit");
  }
  if (!is_enabled() || catalog.position.generation != generation ||
      catalog.find_batch_archive(batch_id_hash) != previous_hash)
    return {};
  // An entry without a copy still reveals a rollback of etcd.
  if (content_hash != previous_hash) {
    catalog_.append_change(SetBatchArchive{batch_id_hash, content_hash});
    if (kind == ArchiveWrite::kRepair) ++entry_count_;  // The other callers wait for their entries.
  }
  is_complete = holders.size() == recorders.size() && recorders == list_peers(/*are_recorders=*/true) &&
                (previous_hash == 0 || previous_hash == content_hash);
  return holders;
}

void ArchiveStore::remove_archive(const std::string& batch_id) {
  const Lock lock = catalog_.acquire_lock();
  const uint64_t batch_id_hash = hash_batch_id(batch_id);
  if (catalog_.get_catalog().find_batch_archive(batch_id_hash) == 0) return;
  catalog_.check_batches_current();
  catalog_.append_change(SetBatchArchive{batch_id_hash});
  is_repair_due_ = true;
}

void ArchiveStore::wait_until_durable() {
  Lock lock = catalog_.acquire_lock();
  catalog_.wait_until_durable(lock);
}

void ArchiveStore::wait_until_recorded() {
  Lock lock = catalog_.acquire_lock();
  wait_for_recorders(lock);
  const uint64_t index = catalog_.get_catalog().position.index;
  const uint64_t entry_count = entry_count_;
  const auto deadline = Clock::now() + kRecorderWaitTimeout;
  while (is_enabled() && are_two_domains_running(list_peers(/*are_recorders=*/true)) && Clock::now() < deadline) {
    // With too few witnesses, the commit records in two failure domains have to do.
    if (catalog_.wait_until_recorded(lock, index) || catalog_.get_recorded_position().index >= index) break;
  }
  if (is_enabled()) awaited_entry_count_ = std::max(awaited_entry_count_, entry_count);
}

void ArchiveStore::wait_for_entries() {
  if (const Lock lock = catalog_.acquire_lock(); awaited_entry_count_ == entry_count_) return;
  wait_until_recorded();
}

std::vector<uint64_t> ArchiveStore::list_copies(const Peer& peer) {
  return client_.call_method(peer.address, ListArchivesRequest{}, {.timeout = kRepairCallTimeout}).content_hashes;
}

void ArchiveStore::delete_copies(const Peer& peer, std::span<const uint64_t> content_hashes) {
  for (const auto chunk : content_hashes | std::views::chunk(kDeletionsPerRequest))
    client_.call_method(peer.address, DeleteArchivesRequest{{std::from_range, chunk}}, {.timeout = kRepairCallTimeout});
}

bool ArchiveStore::are_copies_pending() {
  if (!is_required() || catalog_.get_catalog().batch_archives.empty()) return false;
  std::set<uint32_t> complete_domains;
  std::set<uint32_t> usable_domains;
  for (const Peer& recorder : list_peers(/*are_recorders=*/true)) {
    const StorageWorker& worker = replicas_.get_worker(recorder.id);
    const bool is_complete = std::ranges::contains(complete_recorders_, recorder);
    if (is_complete) complete_domains.insert(recorder.domain);
    const bool can_write = worker.can_record && worker.has_free_space() && !full_workers_.contains(recorder.id);
    if (is_complete || can_write) usable_domains.insert(recorder.domain);
  }
  return complete_domains.size() < std::min<size_t>(usable_domains.size(), kAcknowledgedCopyCount);
}

bool ArchiveStore::may_hold_last_copy(WorkerId id) {
  Lock lock = catalog_.acquire_lock();
  const StorageWorker& worker = replicas_.get_worker(id);
  // A new leader lists each worker as down until it reports.
  if (!is_required() || replicas_.is_down_for(worker, kWorkerReportTimeout)) return false;
  const Peer draining_peer{.id = id, .address = worker.info.description.address};
  std::vector<uint64_t> missing_hashes = list_content_hashes(catalog_.get_catalog());
  std::vector<Peer> recorders = list_peers(/*are_recorders=*/true);
  std::erase_if(recorders, [&](const Peer& peer) { return replicas_.get_worker(peer.id).info.is_draining; });
  lock.unlock();
  const auto try_list_copies = [&](const Peer& peer) -> std::optional<std::vector<uint64_t>> {
    try {
      return list_copies(peer);
    } catch (const Error& error) {
      spdlog::debug("archives_not_listed worker={} error={:?}", peer.id, std::string_view(error.what()));
      return std::nullopt;
    }
  };
  for (const Peer& recorder : recorders) {
    if (missing_hashes.empty()) break;
    if (const auto hashes = try_list_copies(recorder))
      std::erase_if(missing_hashes, [&](uint64_t hash) { return std::ranges::binary_search(*hashes, hash); });
  }
  if (missing_hashes.empty()) return false;
  const auto hashes = try_list_copies(draining_peer);
  return !hashes ||
         std::ranges::any_of(*hashes, [&](uint64_t hash) { return std::ranges::binary_search(missing_hashes, hash); });
}

std::optional<ArchiveStore::Inventory> ArchiveStore::start_repair() {
  {
    const Lock lock = catalog_.acquire_lock();
    std::vector<Peer> recorders = list_peers(/*are_recorders=*/true);
    if (!is_enabled() || (!is_repair_due_ && recorders == repaired_recorders_ && Clock::now() < next_repair_time_))
      return {};
    is_repair_due_ = false;
    repaired_recorders_ = std::move(recorders);
  }
  next_repair_time_ = {};  // Until the repair has succeeded.
  Inventory inventory;
  for (const Peer& recorder : repaired_recorders_) {
    emptied_peers_.erase(recorder.id);
    try {
      inventory[recorder.id] = list_copies(recorder);
    } catch (const Error& error) {
      spdlog::debug("archives_not_listed worker={} error={:?}", recorder.id, std::string_view(error.what()));
    }
  }
  return inventory;
}

void ArchiveStore::finish_repair(const Inventory& inventory) {
  Lock lock = catalog_.acquire_lock();
  if (!is_enabled()) return;
  complete_recorders_ = repaired_recorders_;
  std::erase_if(complete_recorders_, [&](const Peer& recorder) { return !inventory.contains(recorder.id); });
  std::vector<uint64_t> kept_hashes = list_content_hashes(catalog_.get_catalog());
  Inventory garbage;
  for (const auto& [id, hashes] : inventory) {
    for (const uint64_t hash : hashes) {
      if (!std::ranges::binary_search(kept_hashes, hash) && !pending_hashes_.contains(hash))
        garbage[id].push_back(hash);
    }
  }
  std::vector<Peer> former_recorders;
  const bool has_every_recorder =
      std::ranges::equal(inventory | std::views::keys, catalog_.get_catalog().recorders.ids);
  if (has_every_recorder && are_two_domains_running(repaired_recorders_)) {
    former_recorders = list_peers(/*are_recorders=*/false);
    std::erase_if(former_recorders, [&](const Peer& peer) { return emptied_peers_[peer.id] == peer; });
  }
  const bool has_deletions = !garbage.empty() || !former_recorders.empty();
  // Neither a recovery nor a newer leader may bring back an entry of a deleted copy.
  if (has_deletions && !catalog_.wait_until_recorded(lock, catalog_.get_catalog().position.index)) return;
  lock.unlock();
  if (has_deletions) store_.confirm_leadership();
  for (const Peer& recorder : repaired_recorders_) delete_copies(recorder, garbage[recorder.id]);
  for (const Peer& peer : former_recorders) {
    emptied_peers_[peer.id] = peer;
    try {
      delete_copies(peer, list_copies(peer));
    } catch (const Error& error) {
      emptied_peers_.erase(peer.id);
      spdlog::debug("archives_not_deleted worker={} error={:?}", peer.id, std::string_view(error.what()));
    }
  }
  if (inventory.size() == repaired_recorders_.size()) next_repair_time_ = Clock::now() + kMaxRepairInterval;
}

std::optional<Bytes> ArchiveStore::read_copy(const Peer& peer, uint64_t content_hash) {
  try {
    PendingCall call = client_.start_call(peer.address, ReadArchiveRequest{content_hash});
    call.read_response<EmptyMessage>();
    check_free_memory(kArchiveMemoryFactor * call.get_remaining_payload_size(), "the restoration of a batch");
    Bytes content(call.get_remaining_payload_size());
    call.read_payload(content);
    if (hash_content(content) != content_hash) throw Error(ErrorCode::kCorrupt, "its content has another hash");
    return content;
  } catch (const MemoryLimitError&) {
    throw;
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kUnavailable) throw;
    spdlog::warn("archive_unreadable worker={} content_hash={:016x} error={:?}", peer.id, content_hash,
                 std::string_view(error.what()));
    return {};
  }
}

void ArchiveStore::read_archives(std::span<const uint64_t> skipped_hashes,
                                 const std::function<void(ByteSpan)>& consume) {
  Lock lock = catalog_.lock_for_serving();
  BatchRestoration& restoration = catalog_.get_restoration();
  if (!restoration.memory_error.empty()) throw Error(ErrorCode::kUnavailable, restoration.memory_error);
  const uint64_t generation = catalog_.get_catalog().position.generation;
  std::vector<SetBatchArchive> unread_archives = catalog_.get_catalog().batch_archives;
  std::erase_if(unread_archives,
                [&](const auto& archive) { return std::ranges::binary_search(skipped_hashes, archive.content_hash); });
  if (unread_archives.empty()) return;
  std::vector<Peer> peers = list_peers(/*are_recorders=*/true);
  peers.append_range(list_peers(/*are_recorders=*/false));
  lock.unlock();
  std::optional<Error> failure;
  std::string memory_error;
  for (const Peer& peer : peers) {
    if (unread_archives.empty()) return;
    try {
      const std::vector<uint64_t> hashes = list_copies(peer);
      for (SetBatchArchive& archive : unread_archives) {
        if (!std::ranges::binary_search(hashes, archive.content_hash)) continue;
        try {
          const std::optional<Bytes> content = read_copy(peer, archive.content_hash);
          if (!content) continue;
          consume(*content);
          archive.content_hash = 0;
        } catch (const MemoryLimitError& error) {
          memory_error = error.what();
        }
      }
    } catch (const Error& error) {
      failure = error;
    }
    std::erase_if(unread_archives, [](const auto& archive) { return archive.content_hash == 0; });
  }
  if (unread_archives.empty()) return;
  if (failure) throw Error(ErrorCode::kUnavailable, failure->what());
  lock.lock();
  catalog_.check_serving();
  if (catalog_.get_catalog().position.generation != generation) return;
  if (!memory_error.empty() && !restoration.are_large_batches_given_up) {
    restoration.memory_error = memory_error;
    throw Error(ErrorCode::kUnavailable, memory_error);
  }
  restoration.missing_workers.clear();
  for (const WorkerId id : catalog_.get_catalog().members | std::views::keys) {
    const bool is_required = !restoration.required_workers || restoration.required_workers->contains(id);
    if (is_required && !std::ranges::contains(peers, id, &Peer::id)) restoration.missing_workers.insert(id);
  }
  if (!restoration.missing_workers.empty())
    throw Error(ErrorCode::kUnavailable, "workers that are down may have the remaining batch archives");
  for (const SetBatchArchive& archive : unread_archives) catalog_.append_change(SetBatchArchive{archive.batch_id_hash});
  restoration.lost_batch_count += unread_archives.size();
  spdlog::warn("batches_lost count={}", unread_archives.size());
  catalog_.wait_until_durable(lock);
}

}  // namespace tercet
