#pragma once

#include <boost/circular_buffer.hpp>

#include "coordinator/storage/catalog_log.h"
#include "coordinator/storage/position_file.h"
#include "coordinator/storage/replica_map.h"
#include "metadata/continuity_monitor.h"

namespace tercet {

// How long a request may block before it answers "not finished" and is repeated.
inline constexpr Duration kRequestWaitTime = 1500ms;

// The state that the parts of StorageService share, guarded by `mutex`.
struct StorageContext {
  StorageContext(const ProcessConfig& config, MetadataStore& metadata_store, Membership& cluster_membership);

  // Returns the lock once enough workers have confirmed the catalog's history. Throws kConflict if one disagrees.
  Lock lock_for_serving();
  // Throws kConflict if a worker disagrees with the catalog's history.
  void check_serving() const;
  // Returns why the history is not confirmed yet, or "" if it can be.
  std::string describe_missing_confirmation();
  // Stops serving, because `source` knows of a change with `sequence` that the catalog lacks.
  void report_divergence(std::string_view source, uint64_t sequence);
  const DatasetCatalog& get_catalog() const { return log.get_catalog(); }
  // Waits up to kRequestWaitTime until the commit record with `index` is on two machines; returns whether it is.
  bool wait_until_recorded(Lock& lock, uint64_t index);
  // Waits until a loss of etcd cannot undo the changes to datasets up to `position`, or throws kUnavailable.
  void wait_until_recoverable(Lock& lock, const HistoryPosition& position);

  // While batches are committed several times a second, the workers pace their bulk writes.
  bool are_commits_frequent() const;

  // Starts an upload and its lease. No file may be written for it until the change is durable.
  UploadId open_upload();
  void renew_lease(UploadId upload);
  void close_upload(UploadId upload);

  MetadataStore& store;
  Membership& membership;
  std::mutex mutex;
  std::condition_variable_any progress_condition;  // Signals a finished task, inventory or operation.
  std::condition_variable_any recorded_condition;
  std::function<void()> send_commit_records;  // Optional.
  ReplicaMap replicas;
  PositionFile position_file;
  HistoryPosition recorded_position;
  uint64_t awaited_index = 0;    // Commit records above it can wait for a worker's next regular call.
  bool has_lost_segment = true;  // While a segment has no known copy, quarantined files are kept.
  size_t configured_worker_count;
  bool is_history_confirmed = false;
  bool is_history_accepted = false;       // By `cluster recover`, so no witness is waited for.
  std::optional<std::string> divergence;  // Why the leader refuses to serve.
  std::atomic<bool> are_jobs_running = false;
  // When a job's output was last committed or listed. An export lists it every second, and competes for the disks.
  Clock::time_point output_use_time;
  boost::circular_buffer<Clock::time_point> commit_times{5};  // Of the latest batches.
  uint64_t upload_term_hash = 0;                              // The term in which this leader last opened an upload.
  std::map<UploadId, Clock::time_point> lease_expiry_times;
  // Recently closed uploads, whose late files are deleted rather than quarantined.
  std::map<UploadId, Clock::time_point> closed_uploads;
  CatalogLog log;
  ContinuityMonitor continuity;
};

}  // namespace tercet
