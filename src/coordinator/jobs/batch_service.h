#pragma once

#include <atomic>
#include <future>
#include <generator>
#include <thread>

#include "base/keyed_mutex.h"
#include "coordinator/jobs/batch_retention.h"
#include "coordinator/jobs/batch_run.h"
#include "coordinator/jobs/packed_summary.h"
#include "coordinator/space/disk_space_ledger.h"
#include "coordinator/storage/job_gateway.h"
#include "rpc/http.h"

namespace tercet {

struct BatchRequest {
  std::string id;
  std::string request_id;
  std::string owner;                                // See BatchSubmission.
  std::optional<std::string> repaired_batch_owner;  // Owns a repair, which `owner` only submits.
  Json manifest;
  bool is_streaming = false;
  // A rerun or a repair takes these from the original batch.
  std::optional<uint64_t> sequence;
  std::optional<uint64_t> default_seed;
  std::optional<int64_t> now_unix_ms;
  std::optional<BatchSubmission> repaired_submission;  // With `repair` set.
  std::optional<int64_t> repaired_submit_unix_ms;      // See BatchSubmission.
  uint64_t export_file_system_id = 0;                  // See read_file_system_id.
  std::optional<RewritePurpose> rewrite_purpose;       // Set if its stored output replaces records.
  std::optional<PreviousExports> previous_exports;     // Set by a client that can compose incremental exports.
};

using SnapshotHolds = std::vector<std::pair<std::string, std::shared_ptr<const uint64_t>>>;  // With dataset names.

// The leader's batches: submission, lookup, resumption after a leader change, and expiry. Thread-safe; it lives as
// long as the process.
class BatchService final : public JobGateway {
 public:
  // Resumes the batches that an earlier leader left unfinished.
  explicit BatchService(const LeaderServices& services);

  const LeaderServices& get_services() const { return services_; }
  struct SubmitResult {
    std::shared_ptr<BatchRun> batch;
    bool is_replayed = false;  // Another request had submitted the batch, and it had finished.
  };
  // Idempotent: an existing batch with the same content is returned.
  SubmitResult submit_batch(BatchRequest request);
  // Throws kUnavailable while `cluster recover` restores the batches. So do submissions, lookups and deletions.
  void check_restored() const;
  bool has_batch(const std::string& id);
  // Throws kNotFound.
  std::shared_ptr<BatchRun> get_batch(const std::string& id);
  // Call it before a client sees the end of `batch`, which can have ended while no leader could archive it. Returns
  // whether it has ended. Throws kUnavailable if the request has to be repeated.
  bool ensure_archive(BatchRun& batch);
  // Yields by descending submit time and ID. Deletions and other listings wait until the generator is destroyed.
  std::generator<const BatchSummary&> list_batches();
  // Deletes results and releases snapshots, as batch_retention.h decides. Deletes the output that no batch owns.
  void expire_batches();
  // Forgets an ended query. The next expire_batches deletes its stored output.
  void discard_query(const std::string& id);

  std::string run_job(const std::string& batch_id, const Json& manifest, RewritePurpose purpose,
                      const std::stop_token& stop_token) override;
  void delete_batch(const std::string& id, std::optional<int64_t> submit_unix_ms) override;
  bool has_irreplaceable_attempts(WorkerId worker) override {
    return services_.scheduler.has_irreplaceable_attempts(worker);
  }
  JobOrigin describe_job(const std::string& job_id) override;

 private:
  struct CachedBatch {
    std::mutex mutex;
    std::shared_ptr<BatchRun> run;
    Clock::time_point read_time;  // Guarded by BatchService::mutex_.
  };

  struct Entry {
    PackedSummary summary;
    std::shared_ptr<BatchRun> run;        // While it runs.
    SnapshotHolds holds;                  // After its end, those of summary.held_datasets.
    std::shared_ptr<CachedBatch> cached;  // Of an ended batch.

    BatchSummary get_summary(const std::string& id) const {
      return run ? run->get_summary() : summary.unpack_summary(id);
    }
  };
  // Returns whether `cluster recover` has replaced the catalog, and the batches have yet to be restored.
  bool is_generation_outdated() const;
  // These four are in batch_archiving.cpp.
  std::optional<BatchSummary> find_next_summary(const std::string& id);
  // Gives each ended batch an archive on every recorder.
  void repair_archives();
  // Replaces the batches of an outdated generation by the catalog's. Throws kUnavailable if it has to be repeated.
  void restore_archived_batches();
  void run_archive_loop(const std::stop_token& stop_token);
  // States to the ledger what the running jobs have yet to write.
  void update_output_demand();
  bool owns_output(const std::string& id, JobIndex index);
  // Throws MemoryLimitError, without having started anything, if the batch does not fit this leader.
  void resume_batch(const BatchSummary& summary);
  void restore_batch(BatchSummary summary);
  std::shared_ptr<BatchRun> load_batch(const BatchSummary& summary);
  std::shared_ptr<BatchRun> create_batch(BatchRequest request);
  void start_batch(const std::shared_ptr<BatchRun>& run, const DatasetSnapshots& snapshots, bool is_resumed);
  // Starts a thread that supervises the promised batch, or exits if that is null. Throws MemoryLimitError.
  std::promise<std::shared_ptr<BatchRun>> start_supervisor();
  // The batch is stored, so a failure ends the process, and the next leader resumes or abandons the batch.
  void register_batch(const std::shared_ptr<BatchRun>& run, const DatasetSnapshots& snapshots) noexcept;
  void supervise_batch(const std::shared_ptr<BatchRun>& run);
  // Throws kResourceExhausted if the leader has no room for `summary`'s batch.
  void check_capacity(const BatchSummary& summary);
  // Calls apply_retention, and updates the limits for new batches.
  RetentionDecision update_retention(int64_t retention_time);
  // Deletes the oldest evictable batches until the others fit their memory limit. It skips the IDs whose mutex is
  // locked, since its caller may hold one.
  void evict_batches();
  void remove_batch(const std::string& id, std::optional<int64_t> submit_unix_ms);
  // Deletes the batch's archive and stored outputs. Returns false if there is no such batch. Requires the mutex of
  // `id`.
  bool prepare_deletion(const std::string& id, std::optional<int64_t> submit_unix_ms);
  // Completes prepared deletions in one transaction. Requires the mutexes of `ids`.
  void commit_deletions(std::span<const std::string> ids);

  LeaderServices services_;
  std::mutex output_planning_mutex_;  // Keeps two submissions from reserving the same disk space for output.
  std::mutex output_demand_mutex_;    // Serializes update_output_demand. Taken before `mutex_`.
  BatchStore store_;
  std::atomic<uint64_t> generation_ = 0;  // As stored.
  std::mutex generation_mutex_;           // Serializes restore_archived_batches. Taken first.
  // Of the dataset operations of earlier leaders, with their submit_unix_ms. Constant after construction.
  std::map<std::string, int64_t> orphaned_ids_;
  KeyedMutex batch_mutexes_;  // Serialize the creation and deletion of one ID.
  std::mutex listing_mutex_;  // Keeps iterators of entries_ valid without mutex_.
  std::mutex mutex_;          // Taken after those, and before a JobTable's.
  std::map<std::string, Entry> entries_;
  size_t running_count_ = 0;
  bool is_retention_full_ = false;      // Whether the batches that are not evictable reach a limit by themselves.
  bool has_too_many_tables_ = false;    // Of those batches.
  uint64_t retained_memory_bytes_ = 0;  // Of those batches.
  std::jthread archive_thread_;
};

}  // namespace tercet
