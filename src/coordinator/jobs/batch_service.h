#pragma once

#include <array>

#include "coordinator/jobs/batch_run.h"
#include "rpc/http.h"

namespace tercet {

// Whether the batch has a job that has not succeeded, and is recent enough to still hold its snapshot.
bool can_rerun(const BatchSummary& summary);

// The leader's batches: submission, lookup, resumption after a leader change, and expiry. Thread-safe; it lives as
// long as the process.
class BatchService {
 public:
  // Resumes the batches that an earlier leader left unfinished.
  explicit BatchService(const LeaderServices& services);

  const LeaderServices& get_services() const { return services_; }
  // Idempotent: an existing batch with the same content is returned. `sequence` selects an earlier snapshot.
  std::shared_ptr<BatchRun> submit_batch(const std::string& id, const Json& manifest, bool is_streaming,
                                         std::optional<uint64_t> sequence);
  // Throws kNotFound.
  std::shared_ptr<BatchRun> get_batch(const std::string& id);
  // Returns the newest first.
  std::vector<BatchSummary> list_batches();
  // Deletes a finished batch's results and stored output.
  void delete_batch(const std::string& id);
  // Deletes the batches past their retention, and the oldest beyond the limits on count and size.
  void expire_batches();

 private:
  struct Entry {
    BatchSummary summary;
    std::shared_ptr<BatchRun> run;  // While it runs.
    // Kept after the end if a job did not succeed, so that a rerun can read the same snapshot.
    std::shared_ptr<const uint64_t> sequence_hold;
  };
  std::mutex& get_batch_mutex(const std::string& id) {
    return batch_mutexes_[hash_bytes(view_bytes(id)) % batch_mutexes_.size()];
  }
  void start_batch(const std::shared_ptr<BatchRun>& run, std::shared_ptr<const uint64_t> sequence_hold,
                   bool is_resumed);

  LeaderServices services_;
  BatchStore store_;
  std::array<std::mutex, 251> batch_mutexes_;  // Serialize the creation and deletion of one ID.
  std::mutex mutex_;
  std::map<std::string, Entry> entries_;
  size_t running_count_ = 0;
};

// Adds the routes under /v1/batches, /v1/jobs and /v1/plan.
void add_batch_routes(HttpServer& server, BatchService& batches);

}  // namespace tercet
