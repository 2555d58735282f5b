#pragma once

#include <atomic>
#include <mutex>

#include "coordinator/jobs/job_table.h"
#include "coordinator/jobs/leader_services.h"

namespace tercet {

// Members of the report of an exported job. The second is present if parts are on the machines' own disks.
inline constexpr const char* kExportBytesField = "export_bytes";
inline constexpr const char* kExportMachineCountField = "export_machine_count";

// The leader's side of the export protocol for one batch. Thread-safe.
class ExportSession {
 public:
  ExportSession(const LeaderServices& services, JobTable& table) : services_(services), table_(table) {}

  // Applies the client's acknowledgements, and returns the streamed parts that are ready.
  PartExchangeResponse exchange_parts(const PartExchangeRequest& request);
  // Commits a streaming job's export or ends the job, and returns once the commit or the job's outcome is durable.
  void publish_job(JobIndex index, const PublishRequest& request);
  // Applies the commits that earlier leaders have stored.
  void restore_commits();
  // Returns the time since the client's last exchange_parts.
  double get_silence_seconds() const { return get_seconds_since(request_time_); }

  // Returns the encoding of the last client that attached to the running batch, or else of the first that followed.
  OutputEncoding read_encoding();

  PartListing list_stored_parts(JobIndex index) const;
  // Returns, for each job that has any, the exported parts on machines whose workers are all down or removed.
  std::map<JobIndex, PartPlacement> list_lost_parts() const;
  // Returns the jobs whose publication was confirmed after their final report was stored.
  std::set<JobIndex> list_late_publications() const;

 private:
  void record_encoding(const OutputEncoding& encoding);
  void commit_export(JobEntry& job, const PublishRequest& request);
  void confirm_publication(JobEntry& job);
  // The caller holds the table's lock.
  void record_lost_days(const LostDays& lost);
  // Returns the listing without its parts. The caller holds the table's lock.
  PartListing describe_job(const JobEntry& job, const std::set<std::string>& client_tags = {}) const;
  Json describe_provenance(const JobSpec& job) const;
  // Returns the ID of the batch whose export this one writes.
  const std::string& get_exported_batch_id() const;

  LeaderServices services_;
  JobTable& table_;
  std::atomic<Clock::time_point> request_time_ = Clock::now();
  std::mutex encoding_mutex_;
  std::optional<OutputEncoding> encoding_;  // Absent until it is read from the store.
};

// ExportSession::list_lost_parts for a batch that is not loaded.
std::map<JobIndex, PartPlacement> read_lost_parts(const LeaderServices& services, const std::string& batch_id);

}  // namespace tercet
