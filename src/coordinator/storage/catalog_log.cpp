#include "coordinator/storage/catalog_log.h"

#include <spdlog/spdlog.h>

#include "base/failpoint.h"
#include "base/hash.h"
#include "base/memory_cap.h"
#include "catalog/catalog_size.h"

namespace tercet {
namespace {

constexpr size_t kMinLogBytes = 64 * kKiB;
constexpr size_t kMaxKeyPrefixCount = 32;
// During a checkpoint or a load, memory holds the catalog, its encoding, the compression buffer and the history.
constexpr uint64_t kCatalogMemoryFactor = 5;
// Beside batches, which leave a quarter of the memory unused, the rest of a checkpoint fits that quarter.
constexpr uint64_t kReservedMemoryFactor = 3;

std::atomic<uint64_t> reserved_catalog_bytes = 0;

std::string get_key_prefix(uint64_t index) { return format_text("{}{:016x}/", kChangePrefix, index); }

// The first value is the checkpoint's record.
WriteBatch make_checkpoint_batch(const DatasetCatalog& catalog) {
  WriteBatch batch{.puts = {{kCheckpointKey, {}}, {kCheckpointHashKey, encode_message(catalog.position.history_hash)}}};
  append_checkpoint(batch.puts[0].second, catalog);
  return batch;
}

// Refuses only changes that add statistics, so that a full catalog can still shrink.
void check_catalog_memory(const DatasetCatalog& catalog, const CatalogChange& change) {
  const uint64_t growth_bytes = get_usable_memory_bytes() ? estimate_statistics_growth(catalog, change) : 0;
  if (growth_bytes == 0) return;
  // The request holds a second copy. After its refusal, narrower datasets therefore still have room.
  const uint64_t required_bytes = kCatalogMemoryFactor * (estimate_catalog_size(catalog) + 2 * growth_bytes);
  check_memory_cap(required_bytes, "more column statistics in the catalog, unless a dataset is dropped",
                   /*growth_bytes=*/required_bytes);
}

// A catalog beyond a lowered cap counts as a full one, so that small batches can still read it.
void update_reserved_memory(const DatasetCatalog& catalog) {
  if (const auto usable_bytes = get_usable_memory_bytes()) {
    reserved_catalog_bytes =
        kReservedMemoryFactor * std::min(estimate_catalog_size(catalog), *usable_bytes / kCatalogMemoryFactor);
  }
}

}  // namespace

uint64_t get_reserved_catalog_bytes() { return reserved_catalog_bytes; }

CatalogLog::CatalogLog(MetadataStore& store, std::mutex& mutex, GroupObserver observer,
                       std::function<void()> on_durable, CatalogHistory history)
    : store_(store), mutex_(mutex), observer_(std::move(observer)), on_durable_(std::move(on_durable)) {
  adopt_history(std::move(history));
  write_thread_ = std::jthread(std::bind_front(&CatalogLog::run_write_loop, this));
  checkpoint_thread_ = std::jthread(std::bind_front(&CatalogLog::run_checkpoint_loop, this));
}

void CatalogLog::adopt_history(CatalogHistory history) {
  const Clock::time_point start_time = Clock::now();
  history.read_updates(store_);
  if (history.stream.empty()) {
    catalog_.position.history_hash = generate_random_bits();
    catalog_.feature_version = kMinRunningFeatureVersion;  // etcd may have been lost during an upgrade.
    store_.commit_writes(make_checkpoint_batch(catalog_));
    history.read_updates(store_);
  }
  catalog_ = std::move(history.catalog);
  update_reserved_memory(catalog_);
  observe_cluster_feature_version(catalog_.feature_version);
  resume_retention_clock();
  stream_ = std::move(history.stream);
  checkpoint_size_ = history.checkpoint_size;
  checkpoint_hash_ = history.checkpoint_position.history_hash;
  key_prefixes_ = std::move(history.key_prefixes);
  // Changes of this version may follow older records, so a migration is only an early checkpoint.
  if (get_first_record_version(stream_) < kMinRunningFeatureVersion) {
    migration_index_ = catalog_.position.index;
    evaluate_failpoint("migration.after_load");
  }
  durable_size_ = stream_.size();
  durable_position_ = catalog_.position;
  log_position_ = store_.get_log_position();
  spdlog::info("catalog_loaded size={} read_bytes={} seconds={:.3f}", stream_.size(), history.read_bytes,
               get_seconds_since(start_time));
  if (key_prefixes_.empty()) key_prefixes_.insert(get_key_prefix(catalog_.position.index));
}

void CatalogLog::resume_retention_clock() {
  retention_epoch_ = Clock::now() - Duration(catalog_.retention_time.value_or(0));
}

int64_t CatalogLog::get_retention_time() const {
  return std::chrono::duration_cast<Duration>(Clock::now() - retention_epoch_.load()).count();
}

void CatalogLog::append_change(const CatalogChange& change) {
  check_catalog_memory(catalog_, change);
  const Bytes body = catalog_.encode_change(change);
  evaluate_failpoint("catalog.before_apply");
  reserve_commit_record(stream_, body);
  apply_change(change, body);
}

void CatalogLog::apply_change(const CatalogChange& change, ByteSpan body) noexcept {
  catalog_.apply_change(change, body, observer_);
  evaluate_failpoint("catalog.after_apply");
  append_commit_record(stream_, catalog_.position, body, catalog_.feature_version);
  append_condition_.notify_all();
}

void CatalogLog::raise_feature_version(Lock& lock, FeatureVersion version) {
  if (catalog_.feature_version >= version) return;
  evaluate_failpoint("migration.before_raise");
  append_change(RaiseFeatureVersion{version});
  wait_until_durable(lock);
  observe_cluster_feature_version(version);
  spdlog::info("feature_version_raised version={}", version);
  evaluate_failpoint("migration.after_raise");
}

void CatalogLog::wait_until_durable(Lock& lock) {
  const uint64_t index = catalog_.position.index;
  durable_condition_.wait(lock, [&] { return durable_position_.index >= std::min(index, catalog_.position.index); });
}

std::optional<CommitLogChunk> CatalogLog::get_next_chunk(const CommitLogStatus& log,
                                                         const CommitLogStatus& partial_log) const {
  const bool is_current = log.checkpoint_hash == checkpoint_hash_;
  const size_t offset = is_current ? log.size : partial_log.checkpoint_hash == checkpoint_hash_ ? partial_log.size : 0;
  if (offset >= durable_size_) return std::nullopt;
  const size_t end = std::min(durable_size_, offset + kSegmentChunkBytes);
  return CommitLogChunk{checkpoint_hash_, offset, Bytes(stream_.begin() + offset, stream_.begin() + end),
                        end == durable_size_, log_position_};
}

void CatalogLog::run_write_loop(const std::stop_token& stop_token) {
  Lock lock(mutex_);
  while (append_condition_.wait(lock, stop_token, [&] { return stream_.size() > durable_size_; })) {
    const HistoryPosition position = catalog_.position;
    const WriteBatch batch{.puts = {{format_text("{}{:016x}", *key_prefixes_.rbegin(), position.index),
                                     Bytes(stream_.begin() + durable_size_, stream_.end())}}};
    update_reserved_memory(catalog_);
    const bool has_dataset_change = position.sequence != durable_position_.sequence;
    lock.unlock();
    store_.commit_writes(batch);
    if (has_dataset_change) evaluate_failpoint("catalog.after_write");
    const LogPosition log_position = store_.get_log_position();
    lock.lock();
    durable_size_ += batch.puts[0].second.size();
    durable_position_ = position;
    log_position_ = log_position;
    durable_condition_.notify_all();
    on_durable_();
  }
}

// The history then takes less than twice the space of the catalog, and each change is rewritten O(1) times.
bool CatalogLog::is_checkpoint_due() const {
  if (evaluate_failpoint("catalog.skip_checkpoint")) return false;
  const bool is_migration_due = migration_index_ && durable_position_.index > *migration_index_;
  return !is_checkpoint_running_ &&
         (is_migration_due || durable_size_ - checkpoint_size_ > std::max(checkpoint_size_ / 4 * 3, kMinLogBytes) ||
          key_prefixes_.size() > kMaxKeyPrefixCount);
}

void CatalogLog::write_checkpoint(Lock& lock, bool is_replacement) {
  is_checkpoint_running_ = true;
  const HistoryPosition position = catalog_.position;
  const size_t replaced_size = stream_.size();
  WriteBatch batch = make_checkpoint_batch(catalog_);
  Bytes& checkpoint = batch.puts[0].second;
  std::set<std::string> old_prefixes = std::exchange(key_prefixes_, {get_key_prefix(position.index)});
  old_prefixes.erase(*key_prefixes_.begin());
  batch.deleted_prefixes =
      is_replacement ? std::vector<std::string>{kChangePrefix} : std::vector(old_prefixes.begin(), old_prefixes.end());
  const bool is_migration = std::exchange(migration_index_, {}).has_value();
  if (!is_replacement) wait_until_durable(lock);
  lock.unlock();
  evaluate_failpoint("catalog.before_checkpoint");
  if (is_migration) evaluate_failpoint("migration.before_checkpoint");
  store_.commit_writes(batch);
  if (is_migration) evaluate_failpoint("migration.after_checkpoint");
  const LogPosition log_position = store_.get_log_position();
  lock.lock();
  checkpoint_size_ = checkpoint.size();
  checkpoint_hash_ = position.history_hash;
  durable_size_ = durable_size_ - replaced_size + checkpoint_size_;
  checkpoint.insert(checkpoint.end(), stream_.begin() + replaced_size, stream_.end());
  stream_ = std::move(checkpoint);
  if (is_replacement) std::tie(durable_position_, log_position_) = std::pair(position, log_position);
  is_checkpoint_running_ = false;
  spdlog::debug("catalog_checkpoint index={} size={}", position.index, checkpoint_size_);
  durable_condition_.notify_all();
  on_durable_();
}

void CatalogLog::run_checkpoint_loop(const std::stop_token& stop_token) {
  Lock lock(mutex_);
  while (durable_condition_.wait(lock, stop_token, [&] { return is_checkpoint_due(); })) write_checkpoint(lock, false);
}

void CatalogLog::replace_catalog(Lock& lock, DatasetCatalog catalog) noexcept {
  durable_condition_.wait(lock, [&] { return durable_size_ == stream_.size() && !is_checkpoint_running_; });
  catalog_ = std::move(catalog);
  resume_retention_clock();
  write_checkpoint(lock, true);
  observe_cluster_feature_version(catalog_.feature_version);
  evaluate_failpoint("catalog.after_replacement");
}

}  // namespace tercet
