#pragma once

#include <deque>

#include "coordinator/storage/catalog_service.h"
#include "coordinator/storage/repair_planner.h"

namespace tercet {

// One attempt at a rewrite or an assembly. It has ended, by success, failure or the loss of its worker, when `result`
// is set.
struct StorageAttempt {
  StorageTask task;
  std::optional<StorageTaskResult> result;
};

// Hands each worker its verifications, copies, rewrites and assemblies, one at a time, and applies the results. All
// methods need the catalog's lock.
class TaskDispatcher {
 public:
  TaskDispatcher(CatalogService& catalog, ReplicaMap& replicas, RepairPlanner& planner, uint64_t epoch,
                 RpcServer& server);

  // The attempt does not start if the caller has released it by then.
  std::shared_ptr<const StorageAttempt> queue_attempt(WorkerId worker, StorageTask task);
  bool has_task(const StorageWorker& worker) const;
  // Returns the ID of the worker's running copy if its rate limit is outdated or delays more urgent work, and else 0.
  uint64_t get_unthrottled_task_id(WorkerId worker) const;
  // Fails the tasks of workers that are down or make no progress.
  void abandon_lost_tasks();
  // Called about once a second.
  void retry_failed_verifications();

 private:
  struct WorkerTasks {
    std::deque<std::shared_ptr<StorageAttempt>> queue;
    std::shared_ptr<StorageAttempt> running;
    uint64_t running_id = 0;
    Clock::time_point start_time = Clock::now();  // Of `running`.
    Clock::time_point progress_time = start_time;
    uint64_t progress_count = 0;
  };

  NextStorageTaskRequest::Response handle_request(const NextStorageTaskRequest& request);
  void finish_task(StorageWorker& worker, WorkerTasks& tasks, StorageTaskResult result);
  static bool has_timed_out(const StorageWorker& worker, WorkerTasks& tasks);
  void abandon_tasks(StorageWorker& worker);
  std::shared_ptr<StorageAttempt> take_task(StorageWorker& worker, WorkerTasks& tasks);

  CatalogService& catalog_;
  ReplicaMap& replicas_;
  RepairPlanner& planner_;
  uint64_t epoch_;
  boost::unordered_flat_map<WorkerId, WorkerTasks> tasks_;  // Only of workers that have any.
  std::vector<std::pair<GroupId, WorkerId>> failed_verifications_;
};

}  // namespace tercet
