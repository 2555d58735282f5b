#pragma once

#include "coordinator/storage/storage_context.h"

namespace tercet {

// Answers SyncStorageRequest: it checks each worker's history, takes its inventory, and sends it commit records and
// deletions. Only the recorders get the commit records.
class WorkerSync {
 public:
  WorkerSync(StorageContext& context, RpcServer& server);

  // Needs the lock. Answers the waiting calls that have work or are due.
  void answer_waiting_calls();

 private:
  void handle_request(const SyncStorageRequest& request, const Responder& responder);
  void check_history(const SyncStorageRequest& request, StorageWorker& worker);
  void apply_file_reports(const SyncStorageRequest& request, StorageWorker& worker);
  const std::vector<WorkerId>& get_recorders() const { return context_.get_catalog().recorders.ids; }
  void confirm_history();
  void update_recorders();
  void advance_recorded_position();
  bool is_commit_log_obsolete(const StorageWorker& worker) const;
  void answer_call(WorkerId id, bool is_forced);

  StorageContext& context_;
};

}  // namespace tercet
