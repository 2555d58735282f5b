#pragma once

#include <atomic>
#include <condition_variable>
#include <thread>

#include "catalog/dataset_replication.h"
#include "coordinator/storage/catalog_history.h"

namespace tercet {

using Lock = std::unique_lock<std::mutex>;

// Returns how much of a capped leader's memory the batches must leave to the catalog. Thread-safe.
uint64_t get_reserved_catalog_bytes();

// Releases a lock for as long as it exists.
class ScopedUnlock {
 public:
  explicit ScopedUnlock(Lock& lock) : lock_(lock) { lock_.unlock(); }
  ~ScopedUnlock() { lock_.lock(); }
  ScopedUnlock(const ScopedUnlock&) = delete;

 private:
  Lock& lock_;
};

// The catalog and its history in etcd. A change applies in memory at once and is written in the background, together
// with its neighbours; a failed write ends the process. So nothing may be revealed or deleted on the strength of a
// change until it is durable. All methods need `mutex` to be held.
class CatalogLog {
 public:
  // Loads what `history` lacks. Calls `on_durable`, with `mutex` held, whenever the durable stream changes.
  CatalogLog(MetadataStore& store, std::mutex& mutex, GroupObserver observer, std::function<void()> on_durable,
             CatalogHistory history);

  const DatasetCatalog& get_catalog() const { return catalog_; }
  // Applies `change` wholly, or throws without any effect, or ends the process.
  void append_change(const CatalogChange& change);
  const HistoryPosition& get_durable_position() const { return durable_position_; }
  size_t get_size() const { return stream_.size(); }
  // Returns the time of the retention clock, which continues from the catalog's. It does not need `mutex`.
  int64_t get_retention_time() const;
  // Waits for all changes appended so far.
  void wait_until_durable(Lock& lock);
  // Lets the whole cluster write the formats of `version`, once that is durable. It never lowers the version.
  void raise_feature_version(Lock& lock, FeatureVersion version);

  // Returns what a worker's copy lacks of the durable stream.
  std::optional<CommitLogChunk> get_next_chunk(const CommitLogStatus& log, const CommitLogStatus& partial_log) const;
  // Discards the history, in etcd too, for one recovered from a worker. No change may be appended meanwhile.
  void replace_catalog(Lock& lock, DatasetCatalog catalog) noexcept;

 private:
  void adopt_history(CatalogHistory history);
  void resume_retention_clock();
  // An exception would leave the catalog different from its history, so it ends the process.
  void apply_change(const CatalogChange& change, ByteSpan body) noexcept;
  bool is_checkpoint_due() const;
  void write_checkpoint(Lock& lock, bool is_replacement);
  void run_write_loop(const std::stop_token& stop_token);
  void run_checkpoint_loop(const std::stop_token& stop_token);

  MetadataStore& store_;
  std::mutex& mutex_;
  GroupObserver observer_;
  std::function<void()> on_durable_;
  std::condition_variable_any append_condition_;
  std::condition_variable_any durable_condition_;

  DatasetCatalog catalog_;
  std::atomic<Clock::time_point> retention_epoch_;
  Bytes stream_;  // A checkpoint and every later change.
  size_t checkpoint_size_ = 0;
  uint64_t checkpoint_hash_ = 0;
  size_t durable_size_ = 0;
  HistoryPosition durable_position_;
  LogPosition log_position_;
  // Changes are stored under the newest of these key prefixes, so that a checkpoint can delete the older ones.
  std::set<std::string> key_prefixes_;
  bool is_checkpoint_running_ = false;
  std::optional<uint64_t> migration_index_;  // Set while the checkpoint has an older version: the last change loaded.

  std::jthread write_thread_;
  std::jthread checkpoint_thread_;
};

}  // namespace tercet
