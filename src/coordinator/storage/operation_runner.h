#pragma once

#include <expected>

#include "coordinator/storage/catalog_service.h"

namespace tercet {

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
                                     const Operation& operation);
  // Returns false while the dataset is busy, and for some time after a background operation has failed.
  bool can_start_in_background(const std::string& dataset) const;
  // A background operation is cancelled when a request needs its dataset.
  void start_in_background(const std::string& dataset, Operation operation);
  void discard_old_results();

 private:
  struct Execution {
    std::optional<std::expected<Json, Error>> result;
    uint64_t last_index = 0;  // Of the catalog, when it finished.
    Clock::time_point finish_time;
    std::jthread thread;
  };
  using ExecutionKey = std::pair<std::string, std::string>;  // The dataset, and the key; "" in the background.

  bool is_dataset_busy(const std::string& dataset) const;
  void start_operation(const ExecutionKey& key, Operation operation);

  CatalogService& catalog_;
  std::map<ExecutionKey, Execution> executions_;
};

}  // namespace tercet
