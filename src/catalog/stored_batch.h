// What the leader stores about batches. docs/formats.md says how to change these types.
#pragma once

#include <array>
#include <map>
#include <optional>

#include "base/feature_version.h"
#include "task/task.h"

namespace tercet {

struct JobOutputRecord {
  std::string layout_text;                            // The JSON of format_part_layout.
  std::vector<std::array<uint64_t, 2>> rank_offsets;  // Each part's first_rank and record_offset.
  std::vector<uint64_t> stage_hashes;                 // The parameter hashes of the stages that wrote the parts.
  SinceVersion<4> since_version_4;
  std::vector<uint32_t> report_hashes;  // Each streamed part's compute_report_hash.
  SinceVersion<6> since_version_6;
  std::vector<StageId> skipped_stages;  // The plan's earlier stages without parts that ended without reports.
};

struct JobRecord {
  JobIndex index = 0;
  std::string report_text;
  std::optional<JobOutputRecord> output;
};

// Makes a batch compute only the parts that are missing from the exports of another batch's jobs.
struct ExportRepair {
  std::string batch_id;
  int64_t submit_unix_ms = 0;
  std::map<JobIndex, JobRecord> jobs;
};

// What a job transferred under the plans that were replaced.
struct DiscardedWork {
  uint64_t retry_bytes = 0;
  uint64_t shuffle_count = 0;
};

// Replaces the plans of `jobs` by plans for a lower memory cap.
struct PlanRevision {
  Bytes planning_inputs;  // Only its cluster profile is set.
  std::map<JobIndex, DiscardedWork> jobs;
};

// A *query* is a batch of /v1/query, and has a generated ID with this prefix. Its client repeats it after a failover,
// so nothing about it is written to etcd, and it counts toward no retention limit.
inline constexpr std::string_view kQueryBatchPrefix = "query:";

struct BatchSubmission {
  std::string id;
  std::string manifest_text;
  bool is_streaming = false;
  uint64_t sequence = 0;
  int64_t submit_unix_ms = 0;
  std::string request_id;   // Chosen by the client, which repeats it when it retries the submission.
  std::string instance_id;  // Tells apart the output of two batches that have the same `id`.
  uint64_t default_seed = 0;
  Bytes planning_inputs;
  std::optional<ExportRepair> repair;
  SinceVersion<4> since_version_4;
  std::vector<PlanRevision> revisions;  // Numbered from 1. Revision 0 is the original.
  // Set if the batch repairs another version's exports by running their jobs whole: that batch's export time.
  std::optional<int64_t> repaired_submit_unix_ms;
  SinceVersion<6> since_version_6;
  std::optional<int64_t> original_now_unix_ms;  // Set for a rerun or a repair.
  std::string owner;  // The name of the token that submitted it. Empty for the leader's own batches.

  // Returns the time that the literal 'now' denotes.
  int64_t get_now_unix_ms() const { return original_now_unix_ms.value_or(submit_unix_ms); }
  bool is_query() const { return id == request_id && id.starts_with(kQueryBatchPrefix); }
  bool is_repair() const { return repair || repaired_submit_unix_ms; }
  // Returns the submit_unix_ms of the exports' manifests, which orders them.
  int64_t get_export_submit_unix_ms() const {
    return repair ? repair->submit_unix_ms : repaired_submit_unix_ms.value_or(submit_unix_ms);
  }
};

struct SlowMachineRecord {
  std::string worker;
  std::string machine;
  std::string resource;
  double relative_speed = 0;
  double cost_seconds = 0;
  SinceVersion<6> since_version_6;
  std::string rack;  // Set if the slow link is this rack's uplink.
};

struct BatchSummary {
  std::string id;
  uint64_t sequence = 0;
  int64_t submit_unix_ms = 0;
  int64_t end_unix_ms = 0;  // 0 while the batch runs.
  double retention_seconds = 0;
  bool is_evictable = false;  // Whether newer results may displace it before `retention_seconds`.
  uint64_t stored_bytes = 0;
  std::map<std::string, uint32_t> state_counts;
  std::vector<JobIndex> output_jobs;       // The jobs that may have stored output.
  std::vector<std::string> held_datasets;  // Those whose snapshot a rerun or a repair would read.
  std::map<std::string, uint64_t> io_bytes;
  std::vector<SlowMachineRecord> slow_machines;
  SinceVersion<4> since_version_4;
  bool has_generated_id = false;  // Whether the batch was submitted under its request ID, and not under a run ID.
  std::optional<int64_t> end_retention_time;  // See SetRetentionTime. Absent while the batch runs, and in version 3.
  SinceVersion<6> since_version_6;
  std::map<std::string, double> resource_seconds;  // See BatchResourceMeter.
  uint64_t table_bytes = 0;  // The part of `stored_bytes` that the manifest's `tables` take, if they are large.
  SinceVersion<7> since_version_7;
  std::string owner;  // The token's name, if the batch has a run ID. Empty in version 6.

  bool is_query() const { return has_generated_id && id.starts_with(kQueryBatchPrefix); }
};

// What one stage moved for one job, with the job's share of the data that served several.
struct JobMeasurement {
  uint64_t input_bytes = 0;
  uint64_t received_bytes = 0;
  uint64_t network_bytes = 0;
  uint64_t spilled_bytes = 0;
  uint64_t retry_bytes = 0;
  uint64_t transferred_bytes = 0;  // Received by all attempts, under all leaders.
  uint64_t busiest_worker_bytes = 0;
  std::vector<uint64_t> worker_bytes;  // By worker index, for a full shuffle.
};

// An attempt that may have read input which no JobMeasurement includes.
struct UnmeasuredAttempt {
  uint32_t task_index = 0;
  uint64_t input_bytes = 0;  // Of the task's last successful attempt, or 0.
};

struct StageMeasurement {
  std::map<JobIndex, JobMeasurement> jobs;
  uint64_t parameter_bytes = 0;
  uint64_t report_bytes = 0;
  uint64_t retry_count = 0;
  int64_t start_unix_ms = 0;
  int64_t end_unix_ms = 0;
  SinceVersion<6> since_version_6;
  std::map<uint64_t, UnmeasuredAttempt> unmeasured_attempts;  // By attempt ID.
};

struct StageResult {
  std::optional<std::vector<Bytes>> reports;  // Absent if the stage was cancelled.
  StageMeasurement measurement;
};

struct LedgerEntry {
  StageId stage = 0;
  uint64_t parameter_hash = 0;
  std::map<StageId, StageResult> earlier_results;
};

struct LedgerCheckpoint {
  StageId stage = 0;
  StageMeasurement measurement;
};

}  // namespace tercet
