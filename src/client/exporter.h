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
  std::map<std::string, Json> original_ids;  // For a repair: ExportProblems::original_ids of the repaired batch.
};

// The options that a batch's exports were written with.
struct PublishedOptions {
  std::set<std::string> formats;
  std::set<std::string> addresses;  // Of the Parquet exports.
  bool has_machine_parts = false;
};

// Reads them from the manifests of the streaming `batch` in `output_directory`, and throws if a read fails.
// Without `is_rerun`, it includes unpublished exports, which needs the token of the batch's owner. If `batch` has no
// manifest there, the encoding in its report counts.
PublishedOptions read_published_options(ClusterClient& cluster, const Json& batch, const Path& output_directory,
                                        bool is_rerun);

// Exports the stored output of a finished job into `output_directory`. Returns the manifest.
Json export_job(ClusterClient& cluster, const std::string& job_id, const ExportOptions& options);

// Returns `previous_exports` for the submission of a batch: what the directories of the jobs `job_names` hold.
Json describe_previous_exports(ClusterClient& cluster, std::span<const std::string> job_names,
                               const ExportOptions& options);

struct ExportProblems {
  std::string batch_id;  // Of the exports, if a job has succeeded. A repair can have that of the original.
  // The jobs that had succeeded before, and whose export is absent from `output_directory` or incomplete.
  std::vector<std::string> incomplete_job_names;
  // Those of them whose parts a machine has lost, or that lost parts during their publication.
  std::set<std::string> repairable_job_names;
  // By job name. A repair that includes an incremental job plans all its jobs again, so only equal groups share one.
  std::map<std::string, std::string> repair_groups;
  // One for each job that had succeeded before, and whose export another has replaced.
  std::vector<std::string> replacement_messages;
  // By job name: the manifest's `job_id` and `batch_id`, which a repair keeps.
  std::map<std::string, Json> original_ids;
  // The jobs whose files this client has written, or compared with their content hashes.
  std::set<std::string> verified_job_names;
  // One for each job that succeeded, but whose export could not be verified or published.
  std::vector<std::string> publication_errors;
  // The jobs of `incomplete_job_names` whose snapshot no longer exists, so that no repair can complete them.
  std::set<std::string> expired_job_names;
  // One for each job that is still running, because another export has locked its directory.
  std::vector<std::string> lock_errors;
  // For each unsuccessful job whose directory still holds an earlier export, that export's job ID.
  std::map<std::string, std::string> stale_job_ids;
};

// Exports each job of a streaming batch into `output_directory`/JOB_NAME as its parts finish, and returns when
// every job that has parts has ended, or has a locked directory.
ExportProblems export_batch(ClusterClient& cluster, const std::string& batch_id, const ExportOptions& options);

struct ExportCheck {
  std::string batch_id;
  int64_t submit_unix_ms = 0;
  std::set<std::string> verified_job_names;  // Of their files, only the sizes are compared.
  double command_seconds = 0;                // Scales the timeout for an absent machine.
};

// Checks the export of each successful job of a finished batch, and completes interrupted publications. If it finds
// no problem, all exports were complete at one time during the call.
ExportProblems check_batch_exports(ClusterClient& cluster, const ExportCheck& check, const ExportOptions& options);

}  // namespace tercet
