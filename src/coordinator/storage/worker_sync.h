#pragma once

#include "coordinator/storage/cluster_activity.h"
#include "coordinator/storage/task_dispatcher.h"

namespace tercet {

// Answers SyncStorageRequest: it checks each worker's history, takes its inventory, and sends it commit records and
// deletions. Only the recorders get the commit records.
class WorkerSync {
 public:
  WorkerSync(CatalogService& catalog, ReplicaMap& replicas, const TaskDispatcher& dispatcher,
             const ClusterActivity& activity, const DiskSpaceLedger& disk_space, MetadataStore& store,
             Membership& membership, RpcServer& server);
  ~WorkerSync();

  // Needs the catalog's lock. Answers the waiting calls that have work or are due.
  void answer_waiting_calls();

 private:
  // The exchange with one incarnation of a worker.
  struct Session {
    uint64_t request_number = 0;
    uint64_t disk_set_version = 0;
    CommitLogStatus partial_commit_log;
    std::optional<Responder> waiting_call;
    Clock::time_point call_time;
    uint64_t inventory_id = 0;  // 0 unless an inventory is running.
    Clock::time_point inventory_time;
    GroupSet unconfirmed_groups;  // Held before the running inventory, and not yet listed in it.
  };

  void handle_request(const SyncStorageRequest& request, const Responder& responder);
  void apply_reports(const SyncStorageRequest& request, StorageWorker& worker, Session& session);
  const std::vector<WorkerId>& get_recorders() const { return catalog_.get_catalog().recorders.ids; }
  bool is_commit_log_obsolete(const StorageWorker& worker) const;
  SyncStorageRequest::Response build_response(const StorageWorker& worker, const Session& session) const;
  void answer_call(WorkerId id, bool is_forced);

  CatalogService& catalog_;
  ReplicaMap& replicas_;
  const TaskDispatcher& dispatcher_;
  const ClusterActivity& activity_;
  const DiskSpaceLedger& disk_space_;
  MetadataStore& store_;
  Membership& membership_;
  std::map<WorkerId, Session> sessions_;
  bool was_serving_ = false;
};

}  // namespace tercet
