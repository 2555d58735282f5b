// Keeps the archives of the ended batches current, and restores the batches from them after `cluster recover`.
#include "coordinator/jobs/batch_archiving.h"

#include <spdlog/spdlog.h>

#include "base/failpoint.h"
#include "base/parallel.h"
#include "coordinator/jobs/batch_memory.h"
#include "coordinator/jobs/batch_service.h"
#include "coordinator/storage/archive_store.h"
#include "coordinator/storage_service.h"

namespace tercet {
namespace {

constexpr Duration kRestorationPollInterval = 100ms;
constexpr Duration kRepairInterval = 2s;

bool needs_archive(const BatchSummary& summary) {
  return summary.end_unix_ms != 0 && !summary.is_query() && !summary.id.starts_with(kNetSortBatchPrefix);
}

std::vector<WorkerId> put_archive(const LeaderServices& services, const std::string& batch_id, ArchiveWrite kind) {
  return services.storage.get_archives().put_archive(
      batch_id, [&] { return BatchStore(services.store).read_archive(batch_id); }, kind);
}

void record_archive(const LeaderServices& services, const std::string& batch_id, ArchiveWrite kind) {
  try {
    put_archive(services, batch_id, kind);
    services.storage.get_archives().wait_until_recorded();
  } catch (const std::exception& exception) {
    spdlog::warn("batch_not_archived batch={} error={:?}", batch_id, std::string_view(exception.what()));
  }
}

// A leader cannot serve such a batch either.
bool exceeds_memory_cap(const BatchSummary& summary) {
  try {
    check_load_memory(summary);
    return false;
  } catch (const Error&) {
    return true;
  }
}

}  // namespace

void archive_batch(const LeaderServices& services, const BatchSummary& summary) {
  if (needs_archive(summary)) record_archive(services, summary.id, ArchiveWrite::kFirst);
}

void update_batch_archive(const LeaderServices& services, const std::string& batch_id) {
  record_archive(services, batch_id, ArchiveWrite::kUpdate);
}

std::optional<BatchSummary> BatchService::find_next_summary(const std::string& id) {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.upper_bound(id);
  return entry == entries_.end() ? std::nullopt : std::optional(entry->second.get_summary(entry->first));
}

bool BatchService::ensure_archive(BatchRun& batch) {
  const BatchSummary summary = batch.get_summary();
  if (!needs_archive(summary)) return summary.end_unix_ms != 0;
  ArchiveStore& archives = services_.storage.get_archives();
  if (!archives.is_archive_missing(summary.id)) {
    archives.wait_for_entries();
    return true;
  }
  // The holder of the mutex can be waiting for the load permit of `batch`.
  const KeyedMutex::Lock batch_lock(batch_mutexes_, summary.id, std::try_to_lock);
  if (!batch_lock.owns_key()) throw_error(ErrorCode::kUnavailable, "batch \"{}\" is being archived", summary.id);
  record_archive(services_, summary.id, ArchiveWrite::kRepair);
  return true;
}

void BatchService::repair_archives() {
  ArchiveStore& archives = services_.storage.get_archives();
  std::optional<ArchiveStore::Inventory> inventory = archives.start_repair();
  if (!inventory) return;
  for (auto summary = find_next_summary(""); summary && !is_generation_outdated();
       summary = find_next_summary(summary->id)) {
    if (!needs_archive(*summary) || exceeds_memory_cap(*summary)) continue;
    const uint64_t content_hash = archives.find_archive(summary->id);
    const auto lacks_copy = [&](const auto& entry) { return !std::ranges::binary_search(entry.second, content_hash); };
    if (content_hash != 0 && std::ranges::none_of(*inventory, lacks_copy)) continue;
    const KeyedMutex::Lock batch_lock(batch_mutexes_, summary->id);
    const LoadPermit permit = acquire_load_permit(*summary);
    const std::vector<WorkerId> holders = put_archive(services_, summary->id, ArchiveWrite::kRepair);
    std::erase_if(*inventory,
                  [&](const auto& entry) { return lacks_copy(entry) && !std::ranges::contains(holders, entry.first); });
  }
  archives.finish_repair(*inventory);
}

// The batches of a rolled-back etcd stay only if they equal their archives. The stored generation changes last, so the
// next leader continues an interrupted restoration.
void BatchService::restore_archived_batches() {
  const std::scoped_lock generation_lock(generation_mutex_);
  const uint64_t generation = services_.storage.get_generation();
  if (generation == generation_) return;
  ArchiveStore& archives = services_.storage.get_archives();
  std::vector<uint64_t> kept_hashes;
  for (auto summary = find_next_summary(""); summary; summary = find_next_summary(summary->id)) {
    const KeyedMutex::Lock batch_lock(batch_mutexes_, summary->id);
    std::unique_lock lock(mutex_);
    const auto entry = entries_.find(summary->id);
    if (entry == entries_.end()) continue;
    const std::shared_ptr<BatchRun> run = entry->second.run;
    lock.unlock();
    if (run) run->cancel_jobs(std::nullopt);
    if (run && run->get_summary().end_unix_ms == 0)
      throw_error(ErrorCode::kUnavailable, "batch \"{}\" from before the recovery is still ending", summary->id);
    const uint64_t content_hash = archives.find_archive(summary->id);
    if (content_hash != 0 && !exceeds_memory_cap(*summary) &&
        store_.read_archive(summary->id).transform(ArchiveStore::hash_content) == content_hash) {
      kept_hashes.push_back(content_hash);
      if (!run) restore_batch(*summary);
    } else {
      commit_deletions({&summary->id, 1});
    }
  }
  std::ranges::sort(kept_hashes);
  archives.read_archives(kept_hashes, [&](ByteSpan content) {
    restore_batch(store_.write_archive(content, check_load_memory));
    evaluate_failpoint("recover.after_batch");
  });
  store_.write_generation(generation);
  services_.storage.set_batch_generation(generation);
  generation_ = generation;
}

void BatchService::run_archive_loop(const std::stop_token& stop_token) {
  for (Clock::time_point repair_time; sleep_unless_stopped(kRestorationPollInterval, stop_token);) {
    try {
      if (is_generation_outdated()) restore_archived_batches();
      if (Clock::now() - repair_time < kRepairInterval) continue;
      repair_time = Clock::now();
      repair_archives();
    } catch (const std::exception& exception) {
      spdlog::debug("archiving_postponed error={:?}", std::string_view(exception.what()));
    }
  }
}

}  // namespace tercet
