// The durable state of batches. Keys, under batches/v2/:
//   index/BATCH                    BatchSummary
//   data/BATCH/spec                BatchSubmission
//   data/BATCH/results/JOB         the JobRecords that ended together, named by the first
//   data/BATCH/ledger/...          the round ledger, deleted when the batch ends
#pragma once

#include "jobs/planner.h"
#include "metadata/metadata_store.h"

namespace tercet {

// Everything that planning depends on, so that a new leader derives the same plans.
struct BatchSubmission {
  std::string id;
  std::string manifest_text;
  bool is_streaming = false;
  uint64_t sequence = 0;
  int64_t submit_unix_ms = 0;
  ClusterProfile cluster;
  DatasetProfiles datasets;
};

struct JobRecord {
  JobIndex index = 0;
  std::string document_text;
  std::optional<PartLayout> part_layout;
  std::vector<RankOffsets> rank_offsets;
};

struct BatchSummary {
  std::string id;
  uint64_t sequence = 0;
  int64_t submit_unix_ms = 0;
  int64_t end_unix_ms = 0;  // 0 while the batch runs.
  double retention_seconds = 0;
  uint64_t stored_bytes = 0;
  std::map<std::string, uint32_t> state_counts;
  std::vector<JobIndex> output_jobs;  // The jobs that may have stored output.
};

std::string get_job_id(const std::string& batch_id, JobIndex index);
std::string get_ledger_prefix(const std::string& batch_id);

class BatchStore {
 public:
  explicit BatchStore(MetadataStore& store) : store_(store) {}

  std::vector<BatchSummary> read_summaries();
  // Throws kNotFound.
  BatchSubmission read_batch(const std::string& id);
  std::vector<JobRecord> read_jobs(const std::string& id);

  void write_batch(const BatchSubmission& record, const BatchSummary& summary);
  // Stores `jobs` and `summary` together. A summary that has ended also deletes the ledger.
  void write_jobs(const std::vector<JobRecord>& jobs, const BatchSummary& summary);
  void delete_batch(const std::string& id);

 private:
  MetadataStore& store_;
};

}  // namespace tercet
