// The export of one job: the encoding of its parts, and the publication of the manifest.
#pragma once

#include <future>

#include "client/export/dispatcher.h"
#include "client/export/part_tracker.h"

namespace tercet {

class JobExport {
 public:
  JobExport(ExportDispatcher& dispatcher, ExportTarget target, bool is_stored);
  ~JobExport() { stop_source_.request_stop(); }

  // Takes the leader's latest listing, and starts its parts that are not staged or running. Throws if the export
  // cannot succeed.
  void update_job(const PartListing& job);
  // Ignores another job's outcome.
  void handle_outcome(const PartOutcome& outcome);
  void append_reports(const std::string& job_id, uint64_t epoch, PartExchangeRequest& request);

  bool are_all_parts_staged() const { return lock_ && parts_.get_staged_part_count() >= part_count_; }
  uint64_t get_staged_record_count() const { return parts_.get_staged_record_count(); }
  // Starts the publication in the background, so that other jobs' parts go on, and waits up to `timeout` for it.
  // Returns the manifest once it is published. Until then, call it again whenever all parts are staged.
  Json publish_manifest(const PartListing& job, Duration timeout);
  bool is_publishing() const { return publication_.valid(); }
  // Cancels running parts and removes staged ones; with `withdraws`, also published ones. Never throws.
  void discard_parts(bool withdraws);

 private:
  void open_directory(const PartLayout& layout);
  // Returns the directories, after setting each part's state by whether one of them has it.
  std::vector<DirectorySite> verify_staged_parts();
  void record_stall(std::string reason);

  ExportDispatcher& dispatcher_;
  ExportTarget target_;
  bool is_stored_;
  size_t part_count_ = 0;
  std::optional<ExportLock> lock_;
  std::string directory_id_;
  PartTracker parts_;
  bool has_remote_parts_ = false;  // Whether a part is staged in a directory that the client does not see.

  std::optional<Error> output_error_;
  // The first retryable failure since a part was last staged, and the latest one's description.
  std::optional<Clock::time_point> stall_time_;
  std::string stall_reason_;
  std::stop_source stop_source_;
  std::future<Json> publication_;
};

}  // namespace tercet
