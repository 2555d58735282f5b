// The values that the scheduler receives from plans, and returns to them.
#pragma once

#include <atomic>

#include "base/change_signal.h"
#include "base/hash.h"
#include "catalog/stored_batch.h"
#include "protocol/worker_protocol.h"

namespace tercet {

using TimePoint = Clock::time_point;

constexpr double convert_to_seconds(Clock::duration duration) {
  return std::chrono::duration<double>(duration).count();
}

// The result is never 0.
inline uint32_t compute_report_hash(ByteSpan report) { return std::max<uint32_t>(hash_bytes(report), 1); }

struct PlanDefinition {
  std::string id;
  std::string batch_id;
  int32_t priority = 0;
  uint32_t order = 0;  // Within its batch.
  bool is_interactive = false;
  double stall_timeout_seconds = 0;
  // Plans share scans only if they have the same batch, `snapshot` pointer and `batch_where`.
  std::shared_ptr<const DatasetSnapshot> snapshot;
  std::shared_ptr<ChangeSignal> signal;  // Notified when a round ends or fails, or a part changes.
  std::string batch_where;
  // Set, before `signal` is notified, when an attempt waits for a checkpoint. Null without a ledger.
  std::shared_ptr<std::atomic<bool>> has_permit_request;
};

// What one round moved for one job, as measured by the readers.
struct JobUsage {
  uint64_t input_bytes = 0;     // The largest size that the stage's share of its inputs has had for the job.
  uint64_t received_bytes = 0;  // By each task's first accepted attempt.
  uint64_t network_bytes = 0;
  uint64_t spilled_bytes = 0;
  uint64_t retry_bytes = 0;  // Received by all other attempts.
  std::map<WorkerId, uint64_t> worker_bytes;
  uint64_t adopted_bytes = 0;  // The share of `received_bytes` whose attempts an earlier leader has counted.
  uint64_t lost_bytes = 0;     // The interim reports of lost attempts that are still unmeasured.
};

struct RoundUsage {
  std::map<JobIndex, JobUsage> jobs;  // Includes kSharedJob.
  uint64_t parameter_bytes = 0;
  uint64_t report_bytes = 0;
  uint64_t retry_count = 0;
  int64_t start_unix_ms = 0;  // When the first task of the round or of its scans was assigned.
  int64_t end_unix_ms = 0;
  std::map<AttemptId, UnmeasuredAttempt> unmeasured_attempts;
  uint64_t unreported_bytes = 0;  // What the `input_bytes` of the lost ones among them add to `lost_bytes`.
};

// Each task of a round writes one part for each of the round's PartDefinitions.
struct PartDefinition {
  JobIndex job = 0;
  uint32_t word_count = 0;
  std::string stored_job_id;        // Set if the parts are stored rather than streamed.
  bool is_export_deferred = false;  // No part is exported before all exist, so the parts wait on disk.
  uint64_t expected_bytes = 0;      // Of one part.
  PartLayout layout;
  bool needs_checksum = false;  // See AttemptStatus::report.
};

struct StageDefinition {
  StageId id = 0;
  uint64_t parameter_hash = 0;
  std::string function;
  std::shared_ptr<const Bytes> parameters;
  uint64_t memory_bytes = 0;
  uint32_t thread_count = 0;
  bool is_scan = false;

  BlockKind block_kind = BlockKind::kRecords;
  bool has_fixed_output_size = false;  // See StageSpec.
  // A scan reads the groups that overlap one of these closed intervals of Unix milliseconds, or all groups if there is
  // none.
  std::vector<std::pair<int64_t, int64_t>> time_intervals;
  ScanSlicing slicing;

  std::vector<JobIndex> jobs;  // Sorted.
  std::vector<StageId> inputs;
  std::vector<double> input_shares;  // See RoundSpec.
  std::vector<Bytes> task_parameters;
  std::vector<PartDefinition> parts;
  bool has_stored_reports = false;  // An earlier leader closed the round.
  bool is_repair = false;           // Its tasks run only for missing parts, so their first attempts are no retries.
  // By task, the hash that its report must have, or 0 if its first attempt sets it. Empty without parts.
  std::vector<uint32_t> report_hashes;
  // Set for a full shuffle: the fewest rounds that one of its jobs has left for retries.
  std::optional<uint32_t> spare_round_count;
  bool has_earlier_traffic = false;  // An earlier leader recorded some, which a repetition of its tasks is added to.
  std::map<AttemptId, UnmeasuredAttempt> unmeasured_attempts;  // Those of earlier leaders.
  std::optional<Partition> first_partition;                    // See RoundSpec.
};

struct StageFailure {
  bool is_abort = false;  // Caused by the cluster rather than by the job.
  std::string message;
};

struct StageStatus {
  std::optional<StageFailure> failure;
  size_t task_count = 0;  // A scan counts its units instead.
  size_t reported_count = 0;
  size_t repaired_count = 0;  // The tasks that a repair has computed.
  bool has_all_reports = false;
  bool is_settled = false;  // Cancelled, or every task has reported and every part is delivered.
  bool is_cancelled = false;
  double progress = 0;  // From 0 to 1.
  uint64_t retry_count = 0;
  std::string stall_reason;           // What keeps the stage or its inputs from advancing; empty while they do.
  std::string last_blockage_cause;    // Of the stage itself, even if it has advanced since.
  uint64_t permit_request_count = 0;  // Of the requests that found no permit.
};

enum class PartDelivery : uint8_t {
  kPending,    // Not computed yet, or lost.
  kReady,      // On `worker`, waiting for the exporter.
  kDelivered,  // Exported or stored.
};

struct ScheduledPart {
  PartDelivery state = PartDelivery::kPending;
  AttemptId attempt_id = 0;
  WorkerId worker = 0;
  uint32_t report_hash = 0;
  StoredSegment segment;
};

// Names a part within its stage.
struct StagePartIndex {
  uint32_t output_index = 0;  // Into StageDefinition::parts.
  uint32_t task_index = 0;
};

// A worker that the scheduler avoided while a batch ran.
struct SlowWorker {
  std::string name;
  std::string machine;
  std::string resource;       // "cpu", "disk" or "link".
  double relative_speed = 0;  // Its last measured rate, relative to the median worker's.
  double cost_seconds = 0;    // The working time that it lost, relative to the median worker.
  std::string rack;           // Set if the slow link is this rack's uplink.
};

// Totals over all attempts of a batch under this leader.
struct BatchUsage {
  IoCounters io;
  uint64_t network_bytes = 0;  // Exchange bytes that left their worker.
  std::vector<SlowWorker> slow_workers;
  double thread_seconds = 0;  // The service time of its ended attempts, times their thread counts.
};

}  // namespace tercet
