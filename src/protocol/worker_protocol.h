// Messages between the leader and the workers. Workers call the leader, never the reverse.
#pragma once

#include <cereal/types/memory.hpp>
#include <map>
#include <string>
#include <variant>

#include "base/error.h"
#include "base/resource_times.h"
#include "protocol/part.h"
#include "storage/stored_segment.h"
#include "task/coverage.h"
#include "task/task.h"

namespace tercet {

// The leader's epoch in the high 32 bits and a counter in the low ones, so unique across leaders.
using AttemptId = uint64_t;
// A task is what a worker admits and runs: one attempt of a round, or one attempt of each stage that shares a scan. It
// has the ID of its first attempt.
using TaskId = AttemptId;

// Constant for one run of a worker process.
struct WorkerDescription {
  WorkerId id = 0;
  uint64_t incarnation = 0;
  std::string name;  // ProcessConfig::id.
  std::string machine;
  std::string address;
  std::string data_directory;
  int32_t pid = 0;
  uint32_t thread_count = 0;
  uint64_t memory_cap_bytes = 0;
  uint64_t file_system_id = 0;  // Equal for workers that share a file system.
  uint32_t machine_core_count = 0;
  uint64_t machine_memory_bytes = 0;
  std::string rack;     // Empty if the cluster declares no racks.
  std::string release;  // These two are from its ProgramVersion.
  uint32_t feature_version = 0;
};

struct WorkerLoad {
  uint64_t peak_memory_bytes = 0;
  uint64_t free_disk_bytes = 0;
  uint64_t total_disk_bytes = 0;
  std::string foreign_directory;  // Where it has moved another cluster's files, or empty.
  uint64_t served_bytes = 0;      // Exchange bytes sent to other workers since the process started.
  double running_share = 1;       // See ThrottleMeter.
  uint64_t cpu_pool_id = 0;       // See read_cpu_pool_id.
  ResourceTimes resource_times;   // Since the process started.

  bool is_disk_full() const { return free_disk_bytes < get_disk_reserve_bytes(total_disk_bytes); }
};

// Names an attempt and its output. A new leader adopts an attempt whose `parameter_hash` matches its ledger.
struct AttemptName {
  AttemptId id = 0;
  std::string plan_id;
  StageId stage = 0;
  uint64_t parameter_hash = 0;
  std::vector<uint32_t> units;                     // A scan's unit indexes, or a round's one task index.
  std::vector<PartitionRange> omitted_partitions;  // Ascending. Its output covers no unit for these.
};

struct OutputSource {
  AttemptId attempt_id = 0;
  std::string address;

  // A placeholder stands for units that are being recomputed. A SourceReplacement follows.
  bool is_placeholder() const { return address.empty(); }
};

struct StageInput {
  StageId stage = 0;
  uint64_t parameter_hash = 0;
  Coverage coverage;
  std::vector<OutputSource> sources;  // Placeholders come last.

  std::vector<AttemptId> list_placeholders() const {
    std::vector<AttemptId> ids;
    for (auto source = sources.rbegin(); source != sources.rend() && source->is_placeholder(); ++source)
      ids.push_back(source->attempt_id);
    return ids;
  }
};

struct AttemptAssignment {
  AttemptName name;  // A scan's `units` are empty here, since they can change until it ends.
  std::string function;
  uint64_t memory_bytes = 0;
  std::optional<Bytes> stage_parameters;  // If absent, fetched with ReadParametersRequest.
};

struct ScanUnit {
  uint32_t index = 0;
  GroupRange range;
  uint32_t slice_index = 0;
  std::vector<RowRun> runs;  // Set for a single segment in a scan with slices.
};

struct PartAssignment {
  uint32_t word_count = 0;
  uint64_t expected_bytes = 0;
  bool is_in_memory = false;                  // Whether the part waits for its export in memory.
  std::optional<SegmentPlacement> placement;  // Set if the part is stored.
  PartLayout layout;
  bool needs_checksum = false;
};

struct TaskAssignment {
  std::vector<AttemptAssignment> attempts;
  std::string batch_id;
  int32_t priority = 0;
  uint64_t order = 0;  // Within a batch and priority, lower runs first.
  bool is_interactive = false;
  bool is_recovery = false;  // It replaces a lost output, for which running tasks may be waiting.
  uint32_t thread_count = 0;
  Schema schema;

  std::vector<ScanUnit> scan_units;  // In the order of scanning. Empty in a round.
  std::string batch_where;           // The batch's filter, which a scan evaluates once for all its consumers.
  ScanSlicing slicing;

  Bytes task_parameters;
  std::vector<JobIndex> ledger_jobs;  // The jobs for which the ledger has opened this round.
  // Its size grows with the cluster, so a round's tasks share it, also within one encoded message.
  std::shared_ptr<const std::vector<StageInput>> inputs;
  uint32_t fetch_timeout_ms = 0;
  std::vector<PartAssignment> parts;
  bool must_save_output = false;        // Its output survives a restart from the moment of its report.
  uint64_t min_free_disk_bytes = 0;     // With less, its attempts fail before they read their input.
  bool needs_input_permit = false;      // It reads no input before AttemptAction::kPermitInput.
  uint64_t recovery_memory_bytes = 0;   // While it has placeholders, it starts only if the readers leave this much.
  std::vector<AttemptId> lost_sources;  // A recovery lists those that are being replaced.
  bool cancels_readers_early = false;   // This recovery does not wait for the lost source's worker to restart.
  bool reuses_inputs = false;           // `inputs` is left out, and equals the last one that the session has sent.

  TaskId get_id() const { return attempts.at(0).name.id; }
  bool is_scan() const { return !scan_units.empty(); }
};

// One attempt's measured traffic for one job.
struct JobTraffic {
  uint64_t written_bytes = 0;
  uint64_t received_bytes = 0;  // Includes what the worker read from its own outputs.
  uint64_t network_bytes = 0;
  uint64_t spilled_bytes = 0;
  uint64_t unused_bytes = 0;  // Received from a source that was lost before its end.

  void add_traffic(const JobTraffic& other) {
    written_bytes += other.written_bytes;
    received_bytes += other.received_bytes;
    network_bytes += other.network_bytes;
    spilled_bytes += other.spilled_bytes;
    unused_bytes += other.unused_bytes;
  }
};

struct IoCounters {
  uint64_t storage_read_bytes = 0;  // Counted by only one attempt of a shared scan.
  uint64_t scratch_written_bytes = 0;
  uint64_t scratch_read_bytes = 0;

  void add_counters(const IoCounters& other) {
    storage_read_bytes += other.storage_read_bytes;
    scratch_written_bytes += other.scratch_written_bytes;
    scratch_read_bytes += other.scratch_read_bytes;
  }
};

// The state of a running attempt's readers. They retry the listed sources until those answer or are replaced.
struct InputProgress {
  AttemptId awaited_source = 0;  // The source for whose bytes a reader is blocked, or 0.
  std::vector<AttemptId> unreachable_sources;
  std::vector<AttemptId> lost_sources;  // Missing or corrupt on their worker.
  std::vector<AttemptId> placeholders;  // Not replaced yet.

  bool has_failed_source() const {
    return !unreachable_sources.empty() || !lost_sources.empty() || !placeholders.empty();
  }
};

enum class AttemptState : uint8_t {
  kRunning,
  kSucceeded,
  kCancelled,
  kSourceUnreachable,  // `failed_source` did not answer.
  kSourceLost,         // `failed_source` is missing or corrupt.
  kFailedTransiently,  // A fault of this worker or its peers.
  kFailed,             // A fault that another worker would repeat.
};

struct AttemptPart {
  StoredSegment segment;  // Has receipts only if the part was stored.
  bool is_exported = false;
  bool is_on_disk = false;  // It waits for its export in a scratch file.

  bool is_delivered() const { return is_exported || !segment.receipts.empty(); }
};

struct AttemptStatus {
  AttemptName name;  // A scan that has succeeded lists the units that it really scanned.
  AttemptState state = AttemptState::kRunning;
  std::string error_message;
  TaskId task_id = 0;
  AttemptId failed_source = 0;
  std::vector<GroupId> bad_groups;
  Bytes report;  // The task function's, followed by a 64-bit checksum of the rows of each part that needs one.
  std::map<JobIndex, JobTraffic> traffic;
  IoCounters io;
  double run_seconds = 0;
  uint64_t work_count = 0;  // The final value of TaskProgress::work_count.
  std::vector<AttemptPart> parts;
  // Set if it failed on a full disk: the free space after the deletion of its files.
  std::optional<uint64_t> insufficient_disk_bytes;
  double cpu_wait_seconds = 0;     // The final value of TaskProgress::cpu_wait_seconds.
  bool is_permit_request = false;  // The running attempt waits for AttemptAction::kPermitInput.

  double get_service_seconds() const { return run_seconds - cpu_wait_seconds; }
};

// Describes a queued or running task. Every counter is cumulative, so a lost heartbeat loses nothing.
struct TaskProgress {
  TaskId id = 0;
  double run_seconds = 0;   // 0 while it is queued.
  uint64_t work_count = 0;  // Increases whenever the task reads, computes or writes.
  InputProgress input;

  uint32_t claimed_unit_count = 0;  // The prefix of its units that is fixed; UINT32_MAX once it takes no more.
  uint64_t scanned_record_count = 0;
  double disk_wait_seconds = 0;  // The mean over the scan's threads.
  // The last ScanUpdate that asked to remove units, and those that were still unclaimed.
  uint64_t removal_id = 0;
  std::vector<uint32_t> removed_units;
  double cpu_wait_seconds = 0;  // See CpuWaitMeter.

  // Returns the time by which the task's speed is judged.
  double get_service_seconds() const { return run_seconds - cpu_wait_seconds; }
};

enum class AttemptAction : uint8_t {
  kDiscard,      // Cancel the attempt and delete its output.
  kRecall,       // Cancel the attempt unless it has started.
  kDeletePart,   // Its part `output_index` is exported.
  kPermitInput,  // The ledger lists the attempt.
};

struct AttemptCommand {
  AttemptId id = 0;
  AttemptAction action = AttemptAction::kDiscard;
  uint32_t output_index = 0;
};

// Changes the unclaimed units of a scan, so that work moves between replicas without a further attempt.
struct ScanUpdate {
  TaskId task_id = 0;
  std::vector<ScanUnit> added_units;
  uint64_t removal_id = 0;              // 0 if `removed_units` is empty.
  std::vector<uint32_t> removed_units;  // Ascending.
};

// Tells the running readers of a stage that `sources` cover exactly the units of attempt `lost_id`. A reader that has
// read that attempt in full, or does not list it, ignores the command.
struct SourceReplacement {
  std::string plan_id;
  StageId stage = 0;
  AttemptId lost_id = 0;
  std::vector<OutputSource> sources;
};

// Tells the worker to start a new session, and so to offer the outputs that the leader has taken for lost.
struct SessionRestart {};

// Tells the worker to test its links to some peers.
struct LinkProbeCommand {
  uint64_t survey_id = 0;  // Unique across leaders.
  uint32_t timeout_ms = 0;
  std::map<WorkerId, std::string> peer_addresses;
  bool measures_delays = false;  // Selects the fields of the result.
};

struct ProbeDelay {
  uint32_t delay_ms = 0;  // A lower bound on the time for which the peer's kernel left packets unacknowledged.
  std::optional<uint32_t> round_trip_us;  // The shortest. Absent if the peer acknowledged nothing.
};

struct LinkProbeResult {
  static constexpr std::string_view kMethod = "link.report";
  struct Response {
    uint64_t epoch = 0;
  };
  WorkerId worker = 0;
  uint64_t survey_id = 0;
  std::vector<WorkerId> reachable_peers;
  std::vector<WorkerId> congested_peers;  // Their links delayed the probes for long, but still delivered packets.

  // With LinkProbeCommand::measures_delays.
  std::map<WorkerId, ProbeDelay> delays;
  double seconds = 0;
  uint64_t transferred_bytes = 0;  // By the whole worker, in `seconds`.
};

// Reads a part through the leader, for a client or exporter that cannot connect to its worker. The leader
// passes the request on as a command, which the worker answers with a RelayedPiece.
struct RelayPartRequest {
  static constexpr std::string_view kMethod = "part.relay";
  struct Response {
    Bytes bytes;  // From `offset` on. Empty at the part's end.
  };
  uint64_t request_id = 0;  // Random.
  std::string worker_address;
  ReadPartRequest part;
  uint64_t offset = 0;
  SinceVersion<7> since_version_7;
  bool is_stored = false;  // If so, the `attempt_id` of `part` is a segment's ID.
};

struct RelayedPiece {
  static constexpr std::string_view kMethod = "part.relayed_piece";
  struct Response {
    uint64_t epoch = 0;
  };
  uint64_t request_id = 0;
  Bytes bytes;
  std::optional<ErrorCode> error_code;
  std::string error_message;
};

using WorkerCommand = std::variant<TaskAssignment, AttemptCommand, ScanUpdate, SourceReplacement, SessionRestart,
                                   LinkProbeCommand, RelayPartRequest>;

inline constexpr Duration kHeartbeatInterval = 500ms;

// A larger cluster has more chances of one late heartbeat, so it waits longer.
constexpr Duration get_heartbeat_timeout(size_t worker_count) { return 2s + Duration(2 * worker_count); }

// The silence after which a worker gets no tasks: 0.6 s, and all that a large or overloaded cluster adds to the
// timeout.
constexpr Duration get_suspicion_timeout(Duration heartbeat_timeout) { return heartbeat_timeout - 1400ms; }

// A worker's last answer from a leader.
struct LeaderContact {
  uint64_t epoch = 0;
  uint32_t worker_count = 0;
  uint64_t silence_ms = 0;  // The time since.
};

// A heartbeat that the leader answers when it has commands, or after kHeartbeatInterval. A session numbers its
// commands, and the leader repeats those that `received_command_count` does not acknowledge.
struct PollRequest {
  static constexpr std::string_view kMethod = "task.poll";
  struct Response {
    uint64_t epoch = 0;
    uint64_t session_id = 0;  // 0 tells the worker to poll again with `attempts`.
    std::vector<WorkerCommand> commands;
    uint32_t worker_count = 0;  // The members that have a session.
  };
  WorkerDescription description;
  WorkerLoad load;
  LeaderContact contact;
  uint64_t session_id = 0;  // 0 starts a session.
  uint64_t received_command_count = 0;
  std::vector<AttemptStatus> attempts;  // At the start of a session: every attempt that the worker holds.
  std::vector<TaskProgress> progress;
};

struct ReportAttemptsRequest {
  static constexpr std::string_view kMethod = "task.report";
  struct Response {
    uint64_t epoch = 0;
  };
  WorkerId worker = 0;
  uint64_t session_id = 0;
  std::vector<AttemptStatus> attempts;  // A running one has only its ID and its received bytes.
};

// The response's payload is the stage's parameters.
struct ReadParametersRequest {
  static constexpr std::string_view kMethod = "task.read_parameters";
  struct Response {
    uint64_t epoch = 0;
    uint64_t checksum = 0;
  };
  std::string plan_id;
  StageId stage = 0;
  uint64_t parameter_hash = 0;
};

}  // namespace tercet
