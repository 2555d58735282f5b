// The members of BatchService that delete, evict and expire batches.
#include <spdlog/spdlog.h>

#include <list>

#include "base/failpoint.h"
#include "base/memory_cap.h"
#include "coordinator/jobs/batch_memory.h"
#include "coordinator/jobs/batch_service.h"
#include "coordinator/jobs/stored_outputs.h"
#include "coordinator/storage_service.h"

namespace tercet {
namespace {

constexpr Duration kCachedBatchLifetime = 60s;
constexpr size_t kEvictionsPerTransaction = 50;  // Each takes 2 of the 100 entries of a WriteBatch.

}  // namespace

void BatchService::delete_outdated_batches() {
  const std::scoped_lock generation_lock(generation_mutex_);
  const uint64_t generation = services_.storage.get_generation();
  if (generation == generation_) return;
  while (true) {
    std::unique_lock lock(mutex_);
    if (entries_.empty()) break;
    const auto [id, entry] = *entries_.begin();
    lock.unlock();
    if (entry.run) entry.run->cancel_jobs(std::nullopt);
    delete_batch(id, std::nullopt);
  }
  store_.write_generation(generation);
  generation_ = generation;
}

void BatchService::delete_batch(const std::string& id, std::optional<int64_t> submit_unix_ms) {
  const KeyedMutex::Lock batch_lock(batch_mutexes_, id);
  if (prepare_deletion(id, submit_unix_ms)) commit_deletions({&id, 1});
}

bool BatchService::prepare_deletion(const std::string& id, std::optional<int64_t> submit_unix_ms) {
  Entry entry;
  {
    const std::scoped_lock lock(mutex_);
    if (!entries_.contains(id)) return false;
    entry = entries_.at(id);
  }
  const BatchSummary summary = entry.get_summary(id);
  if (submit_unix_ms && submit_unix_ms != summary.submit_unix_ms) return false;
  if (summary.end_unix_ms == 0) throw_error(ErrorCode::kConflict, "batch \"{}\" is running; cancel it first", id);
  delete_batch_outputs(services_.storage, id);
  return true;
}

void BatchService::commit_deletions(std::span<const std::string> ids) {
  std::map<std::string, Entry> deleted_entries;  // Keeps the snapshots until the locks are released.
  store_.delete_batches(ids);
  const std::scoped_lock listing_lock(listing_mutex_);
  const std::scoped_lock lock(mutex_);
  for (const std::string& id : ids) deleted_entries.insert(entries_.extract(id));
}

bool BatchService::owns_output(const std::string& id, JobIndex index) {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(id);
  return entry != entries_.end() &&
         (entry->second.run || std::ranges::binary_search(entry->second.get_summary(id).output_jobs, index));
}

RetentionDecision BatchService::update_retention(int64_t retention_time) {
  const uint64_t max_evictable_bytes =
      std::min(get_usable_memory_bytes().value_or(UINT64_MAX) / kRetentionMemoryDivisor, get_evictable_memory_limit());
  RetentionDecision decision = apply_retention(list_batches(), retention_time, max_evictable_bytes);
  set_ended_batch_memory(decision.retained_memory_bytes, decision.evictable_memory_bytes);
  const std::scoped_lock lock(mutex_);
  is_retention_full_ = decision.is_full;
  has_too_many_tables_ = decision.has_too_many_tables;
  retained_memory_bytes_ = decision.retained_memory_bytes;
  return decision;
}

void BatchService::evict_batches() {
  while (true) {
    const RetentionDecision decision = update_retention(services_.storage.get_retention_time());
    const auto batches = std::views::zip(decision.expired_ids, decision.expired_submit_times);
    for (const auto chunk : batches | std::views::chunk(kEvictionsPerTransaction)) {
      std::list<KeyedMutex::Lock> locks;
      std::vector<std::string> ids;
      for (const auto& [id, submit_unix_ms] : chunk) {
        if (locks.emplace_back(batch_mutexes_, id, std::try_to_lock).owns_key() && prepare_deletion(id, submit_unix_ms))
          ids.push_back(id);
      }
      commit_deletions(ids);
    }
    if (decision.expired_ids.size() < kMaxExpiredCount) return;
  }
}

void BatchService::discard_query(const std::string& id) {
  decltype(entries_)::node_type entry;  // Keeps the snapshots until the locks are released.
  const std::scoped_lock listing_lock(listing_mutex_);
  const std::scoped_lock lock(mutex_);
  entry = entries_.extract(id);
}

void BatchService::expire_batches() {
  evaluate_failpoint("batch.before_expiry");
  update_output_demand();
  try {
    delete_outdated_batches();
    collect_outputs(services_.storage, std::bind_front(&BatchService::owns_output, this));
  } catch (const Error& error) {  // A leader that refuses to serve deletes no output.
    spdlog::debug("collection_postponed error={:?}", std::string_view(error.what()));
  }
  const int64_t retention_time = services_.storage.get_retention_time();
  const auto expire_batch = [&](const std::string& id, std::optional<int64_t> submit_unix_ms) {
    try {
      delete_batch(id, submit_unix_ms);
    } catch (const Error& error) {  // A leader that refuses to serve deletes no output.
      spdlog::debug("expiry_postponed batch={} error={:?}", id, std::string_view(error.what()));
    }
  };
  const RetentionDecision decision = update_retention(retention_time);
  for (const auto& [id, submit_unix_ms] : std::views::zip(decision.expired_ids, decision.expired_submit_times))
    expire_batch(id, submit_unix_ms);
  for (const auto& [id, submit_unix_ms] : orphaned_ids_) expire_batch(id, submit_unix_ms);
  // `released_holds` and `evicted_batches` are destroyed after the lock is released.
  std::vector<SnapshotHolds> released_holds;
  std::vector<std::shared_ptr<CachedBatch>> evicted_batches;
  const std::scoped_lock lock(mutex_);
  for (auto& [id, entry] : entries_) {
    if (!entry.run && !entry.holds.empty() && !holds_snapshot(entry.get_summary(id), retention_time))
      released_holds.push_back(std::exchange(entry.holds, {}));
    if (entry.cached && Clock::now() - entry.cached->read_time > kCachedBatchLifetime)
      evicted_batches.push_back(std::move(entry.cached));
  }
}

}  // namespace tercet
