#pragma once

#include "coordinator/storage/catalog_log.h"
#include "coordinator/storage/position_file.h"
#include "coordinator/storage/replica_map.h"
#include "metadata/continuity_monitor.h"

namespace tercet {

// How long a request may block before it answers "not finished" and is repeated.
inline constexpr Duration kRequestWaitTime = 1500ms;

// Returns the feature version that a leader gives a catalog of `stored_version`. No program can run beside this one on
// a catalog from before kMinRunningFeatureVersion, so its migration needs no `cluster finalize`.
FeatureVersion choose_initial_feature_version(FeatureVersion stored_version);

// What `cluster recover` and the restoration of the batches tell each other.
struct BatchRestoration {
  // An archive is lost only if none of these workers has it. By default they are all members.
  std::optional<std::set<WorkerId>> required_workers;
  std::set<WorkerId> missing_workers;  // Those of them that the last attempt needed, but which were down.
  std::string memory_error;            // Why the leader's cap has no room for a remaining batch.
  bool are_large_batches_given_up = false;
  size_t lost_batch_count = 0;
};

// The leader's catalog: whether its history can be trusted, and how far it is durable in etcd and recorded on the
// workers. It keeps `replicas` informed of the groups that the catalog references.
//
// Its mutex guards every part of the storage service. All methods but the first two need the lock, and those that take
// a `lock` release it while they wait.
class CatalogService {
 public:
  // Loads the catalog and starts this leader's term.
  CatalogService(const ProcessConfig& config, MetadataStore& store, ReplicaMap& replicas, CatalogHistory history);

  Lock acquire_lock() { return Lock(mutex_); }
  // Returns the lock once enough workers have confirmed the history. Throws as check_serving, or kUnavailable.
  Lock lock_for_serving();

  const DatasetCatalog& get_catalog() const { return log_.get_catalog(); }
  const CatalogLog& get_log() const { return log_; }
  void append_change(const CatalogChange& change) { log_.append_change(change); }
  void raise_feature_version(Lock& lock, FeatureVersion version) { log_.raise_feature_version(lock, version); }
  // Waits until etcd has all changes appended so far.
  void wait_until_durable(Lock& lock) { log_.wait_until_durable(lock); }
  // Waits up to kRequestWaitTime until recorders in two domains, and enough witnesses, have the change with `index`.
  // Returns whether they do.
  bool wait_until_recorded(Lock& lock, uint64_t index);
  // Returns the newest sequence that a loss of etcd and of one failure domain is known not to undo.
  uint64_t get_recoverable_sequence() const { return recoverable_sequence_; }
  // Returns that sequence once it includes every change that was acknowledged before the call, or throws kUnavailable.
  uint64_t wait_for_snapshot_sequence(Lock& lock);
  uint64_t get_cluster_seed(Lock& lock);
  // Progress is a finished task, inventory or operation.
  void wait_for_progress(Lock& lock, Duration timeout) { progress_condition_.wait_for(lock, timeout); }
  void notify_progress() { progress_condition_.notify_all(); }

  bool is_serving() const { return is_history_confirmed_ && !divergence_; }
  // Throws kConflict if a worker disagrees with the catalog's history.
  void check_serving() const;
  // Returns why the leader refuses to serve, if a worker disagrees.
  const std::optional<std::string>& get_divergence() const { return divergence_; }
  // Returns why the history is not confirmed yet, or "" if it can be.
  std::string describe_missing_confirmation();
  // Stores what a worker knows of the history, and stops serving if the catalog lacks any of it.
  void check_worker_history(const SyncStorageRequest& request);
  // Confirms the history if it can be, and replaces recorders that are down.
  void update_witnesses();

  const HistoryPosition& get_recorded_position() const { return recorded_position_; }
  // Commit records above this index can wait for a recorder's next regular call.
  uint64_t get_awaited_index() const { return awaited_index_; }
  // Returns the index that other workers must store at once, because too few recorders have witnessed it; or 0.
  uint64_t get_overdue_index() const { return overdue_index_; }
  // `listener` is called, with the lock, when there are commit records to send.
  void set_record_listener(std::function<void()> listener) { record_listener_ = std::move(listener); }

  // The batches in etcd belong to a generation of the catalog. After a recovery, they are *outdated* until they have
  // been restored from their archives.
  void set_batch_generation(uint64_t generation) { batch_generation_ = generation; }
  bool are_batches_current() const { return batch_generation_ == get_catalog().position.generation; }
  // Throws as check_serving, or kUnavailable if they are outdated.
  void check_batches_current() const;
  BatchRestoration& get_restoration() { return restoration_; }

  // These five are for `cluster recover`.
  // Reads the workers' names from the configuration file, which can change while this process runs.
  std::set<std::string> read_configured_names() const;
  const HistoryPosition& get_acknowledged_position() const { return position_file_.get_position(); }
  // Returns that position of this coordinator, and those of the others that answer.
  std::vector<HistoryPosition> list_acknowledged_positions(Lock& lock) const;
  // Ends the wait for witnesses.
  void accept_history();
  void install_catalog(Lock& lock, DatasetCatalog catalog);

 private:
  void report_divergence(std::string_view source, uint64_t sequence);
  void advance_recorded_position();
  void advance_witnessed_index(uint64_t index);
  void update_overdue_index();
  // `position` must have been on recorders in two domains.
  void advance_recoverable_sequence(const HistoryPosition& position);
  void start_catalog();
  // Raises the feature version if no leader has served yet. Returns false until that is durable.
  bool try_finalize_new_cluster();
  void notify_record_listener() const;

  ReplicaMap& replicas_;
  const Path config_path_;
  const std::set<std::string> configured_names_ = read_configured_names();
  std::mutex mutex_;
  std::condition_variable_any progress_condition_;
  std::condition_variable_any recorded_condition_;
  std::function<void()> record_listener_;
  PositionFile position_file_;
  HistoryPosition recorded_position_;
  uint64_t recoverable_sequence_ = 0;
  uint64_t inherited_sequence_ = 0;  // An earlier leader may have acknowledged every change up to it.
  uint64_t awaited_index_ = 0;
  uint64_t witnessed_index_ = 0;  // At most that of `recorded_position_`.
  uint64_t overdue_index_ = 0;
  uint64_t raise_index_ = 0;        // Of the change by try_finalize_new_cluster.
  Clock::time_point witness_time_;  // When `witnessed_index_` last advanced, or was last not awaited.
  std::optional<uint64_t> batch_generation_;
  BatchRestoration restoration_;
  bool was_seed_awaited_ = false;
  bool is_history_confirmed_ = false;
  bool is_history_accepted_ = false;
  std::optional<std::string> divergence_;
  CatalogLog log_;
  ContinuityMonitor continuity_;
};

}  // namespace tercet
