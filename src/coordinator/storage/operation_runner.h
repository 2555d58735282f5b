#pragma once

#include <expected>

#include "coordinator/storage/catalog_service.h"

namespace tercet {

// For a key that a later request can have too: which changes of the dataset outdate an uncollected result.
struct ResultDependencies {
  bool has_dataset_instance = false;  // After a drop, the request fails, since it may mean either dataset.
  bool has_ingests = false;           // After an ingest, the operation runs once more.
  Duration lifetime = 10s;
};

// Runs the operations that replace groups: one at a time per dataset, each on its own thread. Requests are idempotent
// and are repeated until they finish, so a new leader simply starts again. All methods need the catalog's lock.
class OperationRunner {
 public:
  // Called with the lock, which it may release while it waits.
  using Operation = std::function<Json(Lock&, const std::stop_token&)>;

  explicit OperationRunner(CatalogService& catalog) : catalog_(catalog) {}

  // Starts `operation` unless one with the same `key` is running, and waits up to kRequestWaitTime. Returns its
  // result once the changes are recorded, or throws its error.
  std::optional<Json> poll_operation(Lock& lock, const std::string& dataset, const std::string& key,
                                     const Operation& operation, ResultDependencies dependencies = {});
  // Returns false while the dataset is busy, and for some time after a background operation has failed.
  bool can_start_in_background(const std::string& dataset) const;
  // A background operation is cancelled when a request needs its dataset.
  void start_in_background(const std::string& dataset, Operation operation);
  // For the running operation of `dataset`, while it has no change in progress: lets other requests run for `duration`,
  // and returns once they have finished or `stop_token` is stopped.
  void yield_dataset(Lock& lock, const std::string& dataset, Duration duration, const std::stop_token& stop_token);
  void discard_old_results();

 private:
  struct DatasetVersion {
    uint64_t created_sequence = 0;  // 0 if the dataset does not exist.
    uint64_t ingest_count = 0;
  };
  struct Execution {
    ResultDependencies dependencies;
    std::optional<std::expected<Json, Error>> result;
    bool is_yielding = false;
    uint64_t last_index = 0;     // Of the catalog, when it finished.
    uint64_t last_sequence = 0;  // Likewise.
    DatasetVersion version;      // When it finished.
    Clock::time_point finish_time;
    std::jthread thread;
  };
  using ExecutionKey = std::pair<std::string, std::string>;  // The dataset, and the key; "" in the background.

  // Returns the execution that has exclusive use of `dataset`, or null.
  Execution* find_active_execution(const std::string& dataset);
  // Returns whether a job's snapshot may still precede the change of a finished operation on `dataset`.
  bool has_unrecorded_change(const std::string& dataset) const;
  DatasetVersion get_version(const std::string& dataset) const;
  void start_operation(const ExecutionKey& key, Operation operation, ResultDependencies dependencies = {});
  // Returns whether it has discarded one. Throws kConflict if the result's dataset was dropped.
  bool discard_outdated_result(const ExecutionKey& key);

  CatalogService& catalog_;
  std::map<ExecutionKey, Execution> executions_;
};

}  // namespace tercet
