// The export of one job: the encoding of its parts, and the publication of the manifest.
#pragma once

#include <future>

#include "client/export/dispatcher.h"
#include "client/export/lock.h"
#include "client/export/merge_scheduler.h"
#include "client/export/part_tracker.h"

namespace tercet {

std::string get_job_target(const std::string& job_id, std::string_view action);

// Ends a running job. If the leader has no such export, it does nothing: the next listing has the job's new plan, or
// shows that its batch was deleted.
void request_job_end(ClusterClient& cluster, const std::string& job_id, const PublishRequest& request);

// An export fails once it has had failures for this long, and no progress.
Duration get_export_stall_timeout();
[[noreturn]] void throw_export_stall(const std::string& reason);

// Throws kCorrupt unless `hashes` are those of the verified parts, or one is 0. A new leader may have verified another
// computation of a part than the exported one.
void check_report_hashes(const PartListing& job, std::span<const uint32_t> hashes);

enum class ExportKind : uint8_t {
  kStored,
  kStreamed,
  kRepair,  // Completes the streamed export of a job that has succeeded.
};

class JobExport {
 public:
  // Stores the decision to publish `manifest`, or throws. Called on another thread.
  using CommitHandler = std::function<void(const Json& manifest)>;

  JobExport(ExportDispatcher& dispatcher, ExportTarget target, ExportKind kind, CommitHandler commit_export);
  ~JobExport();

  // Takes the leader's latest listing, and starts its parts that are not staged or running. Throws if the export
  // cannot succeed.
  void update_job(const PartListing& job);
  // Ignores another job's outcome.
  void handle_outcome(const PartOutcome& outcome);
  void append_reports(const std::string& job_id, uint64_t epoch, PartExchangeRequest& request);

  bool are_all_parts_staged() const { return is_locked_ && parts_.get_staged_part_count() >= part_count_; }
  uint64_t get_staged_record_count() const { return parts_.get_staged_record_count(); }
  // Starts the publication in the background, so that other jobs' parts go on, and waits up to `timeout` for it.
  // Returns the manifest once it is published. Until then, call it again whenever all parts are staged.
  Json publish_manifest(const PartListing& job, Duration timeout);
  bool is_publishing() const { return publication_.valid(); }
  // Cancels running parts and, unless the export may be committed, removes staged ones. Neither method throws.
  void abandon_export();
  // Also removes an assembly, so the job must have ended unsuccessfully.
  void discard_parts();

 private:
  std::vector<DirectorySite> lock_directories();
  void open_directory(const PartListing& job);
  void try_start_publication(const PartListing& job);
  // `linked_files` is empty, or has an element for each of the manifest's parts.
  Json publish_on_sites(std::span<const DirectorySite> sites, Json manifest, std::span<const ExportFile> linked_files);
  void stop_tasks();
  // Returns the directories, after setting each part's state by whether one of them has it.
  std::vector<DirectorySite> verify_staged_parts();
  void record_stall(std::string reason);

  ExportDispatcher& dispatcher_;
  ExportTarget target_;
  ExportKind kind_;
  CommitHandler commit_export_;
  size_t part_count_ = 0;
  std::unique_ptr<StoreLock> lock_;
  bool is_locked_ = false;                     // Whether it also has the exporters' leases.
  std::atomic<bool> may_be_committed_ = true;  // By this client or an earlier one.
  std::string directory_id_;
  PartTracker parts_;
  std::optional<MergeScheduler> merges_;  // Of an incremental export.
  Json composed_manifest_;         // Of an incremental export that verify_staged_parts has found complete, or null.
  bool has_remote_parts_ = false;  // Whether a part is staged in a directory that the client does not see.

  std::optional<Error> output_error_;
  // The times of the first and the latest of consecutive retryable failures, and the latest one's description.
  std::optional<Clock::time_point> stall_time_;
  Clock::time_point failure_time_;
  std::string stall_reason_;
  std::stop_source stop_source_;
  std::future<Json> publication_;
};

}  // namespace tercet
