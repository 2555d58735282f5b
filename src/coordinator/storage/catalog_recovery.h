#pragma once

#include "coordinator/storage/catalog_service.h"

namespace tercet {

// Rebuilds a lost or rolled-back catalog from the workers' commit records, for `cluster recover`. This is the only
// time that the leader calls a worker.
class CatalogRecovery {
 public:
  CatalogRecovery(CatalogService& catalog, ReplicaMap& replicas, const Credentials& credentials)
      : catalog_(catalog), replicas_(replicas), client_(credentials, 0) {}

  // Idempotent; repeated until the result has `is_finished`. Unless `is_forced`, it needs all but one of
  // `worker_count` workers, every recorder, and every commit record that any of them knows of.
  Json recover_catalog(size_t worker_count, bool is_forced);

 private:
  // Returns true if other changes were acknowledged since `copy` forked from the catalog, as after a forced
  // start without `source_name`. Unless `is_forced`, throws kConflict if `copy` also has changes of its own.
  bool is_superseded(Lock& lock, const DatasetCatalog& copy, const std::string& source_name, bool is_forced);
  // Returns nothing if the recorder's copy has no intact checkpoint.
  std::optional<DatasetCatalog> read_catalog(const WorkerDescription& recorder);
  void rebuild_catalog(Lock& lock, bool is_forced);
  void require_running_workers();
  // These two throw kConflict if the restoration of the batches waits for workers or for a larger cap. A forced request
  // after that gives up the remaining batches.
  void check_restoration_memory(bool is_forced);
  void check_archive_holders(bool is_forced);

  CatalogService& catalog_;
  ReplicaMap& replicas_;
  RpcClient client_;
  std::mutex mutex_;
  std::optional<Clock::time_point> start_time_;
  bool was_rebuilt_ = false;
  bool was_memory_error_reported_ = false;
  std::set<WorkerId> reported_missing_workers_;  // By check_archive_holders.
  std::set<std::string> damaged_recorders_;      // Since the last report.
};

}  // namespace tercet
