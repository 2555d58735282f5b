// Writes jobs' parts to files, then `_manifest.json`. Both functions ride through worker and leader failures.
#pragma once

#include <functional>

#include "base/file.h"
#include "client/cluster_client.h"

namespace tercet {

struct ExportOptions {
  Path output_directory;
  std::string format = "parquet";
  std::string addresses = "binary";  // Or "text". It applies to Parquet.
  bool is_distributed = false;       // Each machine's exporter process encodes the parts held there.
  std::function<void(uint64_t record_count)> report_progress;  // Optional; receives the total so far.
};

// Exports the stored output of a finished job into `output_directory`. Returns the manifest.
Json export_job(ClusterClient& cluster, const std::string& job_id, const ExportOptions& options);

// Returns `previous_exports` for the submission of a batch: what the directories of the jobs `job_names` hold.
Json describe_previous_exports(ClusterClient& cluster, std::span<const std::string> job_names,
                               const ExportOptions& options);

struct ExportProblems {
  std::string batch_id;  // Of the exports, if a job has succeeded. A repair can have that of the original.
  // The jobs that had succeeded before, and whose export is absent from `output_directory` or incomplete.
  std::vector<std::string> incomplete_job_names;
  // Those of them whose parts a machine has lost during their publication, or before the batch's last export ended.
  std::set<std::string> repairable_job_names;
  // By job name. A repair that includes an incremental job plans all its jobs again, so only equal groups share one.
  std::map<std::string, std::string> repair_groups;
  // One for each job that had succeeded before, and whose export another has replaced.
  std::vector<std::string> replacement_messages;
  // The batches that replaced such an export by repairing it after an upgrade.
  std::vector<std::string> repair_batch_ids;
  // One for each job that succeeded, but whose export could not be verified or published.
  std::vector<std::string> publication_errors;
  // One for each job that is still running, because another export has locked its directory.
  std::vector<std::string> lock_errors;
  // For each unsuccessful job whose directory still holds an earlier export, that export's job ID.
  std::map<std::string, std::string> stale_job_ids;
};

// Exports each job of a streaming batch into `output_directory`/JOB_NAME as its parts finish, and returns when
// every job that has parts has ended, or has a locked directory.
ExportProblems export_batch(ClusterClient& cluster, const std::string& batch_id, const ExportOptions& options);

}  // namespace tercet
