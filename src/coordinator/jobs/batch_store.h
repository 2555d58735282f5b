// The durable state of batches. Keys, under batches/v2/:
//   generation                   the generation of the catalog that the batches were submitted to, in decimal
//   index/BATCH                  BatchSummary
//   data/BATCH/spec              BatchSubmission
//   data/BATCH/encoding          EncodingRecord
//   data/BATCH/results/JOB       the JobRecords that ended together, named by the first
//   data/BATCH/placements/JOB    the PartPlacement of an export to the machines' own disks
//   data/BATCH/commits/JOB       the JobRecord of a committed export, deleted when the batch ends
//   data/BATCH/publications/JOB  empty; a client confirmed the export's publication after the job's end
//   data/BATCH/ledger/...        the round ledger, deleted when the batch ends
#pragma once

#include <set>

#include "coordinator/jobs/batch_records.h"
#include "metadata/metadata_store.h"

namespace tercet {

std::string get_job_id(const std::string& batch_id, JobIndex index);
// Splits a job ID into its batch ID and index. Throws kNotFound.
std::pair<std::string, JobIndex> parse_job_id(const std::string& job_id);
std::string get_ledger_prefix(const std::string& batch_id);

// The encoding in which a client exports a streaming batch.
struct EncodingRecord {
  static constexpr FeatureVersion kSinceVersion = 7;
  std::string instance_id;  // A request for a deleted batch with this ID can write after the deletion.
  OutputEncoding encoding;
};

struct ArchiveRecord {
  static constexpr FeatureVersion kSinceVersion = 7;
  Bytes summary;                             // The value of index/BATCH.
  std::map<std::string, Bytes> data_values;  // By the keys under data/BATCH/. Each is a zstd frame.
};

class BatchStore {
 public:
  explicit BatchStore(MetadataStore& store) : store_(store) {}

  std::optional<uint64_t> read_generation();
  void visit_summaries(const std::function<void(const BatchSummary&, FeatureVersion)>& visit);
  // Throws kNotFound.
  BatchSubmission read_batch(const std::string& id);
  std::vector<JobRecord> read_jobs(const std::string& id);
  std::vector<JobRecord> read_export_commits(const std::string& id);
  std::map<JobIndex, PartPlacement> read_placements(const std::string& id);
  std::set<JobIndex> read_publications(const std::string& id);
  OutputEncoding read_encoding(const BatchSubmission& batch);
  // Returns the entries of an ended batch as its archive, or nothing if it runs or does not exist.
  std::optional<Bytes> read_archive(const std::string& id);

  // Replaces the entries of the archive's batch, and returns its summary. `check_summary` can refuse that first.
  BatchSummary write_archive(ByteSpan content, const std::function<void(const BatchSummary&)>& check_summary);
  void write_generation(uint64_t generation);
  void write_batch(const BatchSubmission& record, const BatchSummary& summary);
  // Replaces the submission of a running batch.
  void write_submission(const BatchSubmission& record);
  // Stores `jobs` and `summary` together. A summary that has ended also deletes the ledger.
  void write_jobs(const std::vector<JobRecord>& jobs, const BatchSummary& summary);
  // Ends a batch without records for its unfinished jobs. Its export commits remain, since those jobs have succeeded.
  void abandon_batch(const BatchSummary& summary);
  void write_export_commit(const std::string& id, const JobRecord& job);
  void write_placement(const std::string& id, JobIndex job, const PartPlacement& placement);
  void write_publication(const std::string& id, JobIndex job);
  void write_encoding(const BatchSubmission& batch, const OutputEncoding& encoding);
  void delete_batches(std::span<const std::string> ids);

 private:
  MetadataStore& store_;
};

}  // namespace tercet
