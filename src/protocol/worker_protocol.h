// Messages between the leader and the workers. Workers call the leader, never the reverse.
#pragma once

#include <map>
#include <string>
#include <variant>

#include "storage/stored_segment.h"
#include "task/coverage.h"
#include "task/task.h"

namespace tercet {

// The leader's epoch in the high 32 bits and a counter in the low ones, so unique across leaders.
using AttemptId = uint64_t;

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
  std::string rack;  // Empty if the cluster declares no racks.
};

struct WorkerLoad {
  uint64_t peak_memory_bytes = 0;
  uint64_t free_disk_bytes = 0;
  uint64_t total_disk_bytes = 0;
};

// Names an attempt and its output. A new leader adopts an attempt whose `parameter_hash` matches its ledger.
struct AttemptName {
  AttemptId id = 0;
  std::string plan_id;
  StageId stage = 0;
  uint64_t parameter_hash = 0;
  std::vector<uint32_t> units;  // A scan's indexes into the snapshot's segments, or a round's one task index.
};

struct OutputSource {
  AttemptId attempt_id = 0;
  std::string address;
};

struct StageInput {
  StageId stage = 0;
  uint64_t parameter_hash = 0;
  Coverage coverage;
  std::vector<OutputSource> sources;
};

struct TaskAssignment {
  AttemptName name;
  std::string batch_id;
  int32_t priority = 0;
  uint64_t order = 0;  // Within a batch and priority, lower runs first.
  bool is_interactive = false;

  std::string function;
  uint64_t memory_bytes = 0;
  uint32_t thread_count = 0;
  Schema schema;
  std::optional<Bytes> stage_parameters;  // If absent, fetched with ReadParametersRequest.
  Bytes task_parameters;

  std::vector<SegmentInfo> segments;

  std::vector<JobIndex> ledger_jobs;  // The jobs for which the ledger has opened this round.
  std::vector<StageInput> inputs;
  uint32_t fetch_timeout_ms = 0;
  uint32_t part_word_count = 0;  // 0 if the round has no parts.
  std::optional<SegmentPlacement> part_placement;
  std::string batch_where;  // The batch's filter, which a scan evaluates once for all its consumers.
};

// One attempt's measured traffic for one job.
struct JobTraffic {
  uint64_t written_bytes = 0;
  uint64_t received_bytes = 0;  // Includes what the worker read from its own outputs.
  uint64_t network_bytes = 0;
  uint64_t spilled_bytes = 0;
  uint64_t unused_bytes = 0;  // Prefetched by the worker for this round, and deleted unread.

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

struct AttemptStatus {
  AttemptName name;
  AttemptState state = AttemptState::kRunning;
  std::string error_message;
  AttemptId failed_source = 0;
  std::vector<SegmentId> bad_segments;
  Bytes report;
  std::map<JobIndex, JobTraffic> traffic;
  double run_seconds = 0;
  StoredSegment part;  // Has receipts only if the part was stored.
  bool is_part_exported = false;
  IoCounters io;
};

enum class AttemptAction : uint8_t {
  kDiscard,     // Cancel the attempt and delete its output.
  kStopInput,   // An input is lost: cancel the attempt unless it has finished reading.
  kDeletePart,  // Its part is exported.
};

struct AttemptCommand {
  AttemptId id = 0;
  AttemptAction action = AttemptAction::kDiscard;
};

// Tells the running readers of a stage that `sources` cover exactly the units of attempt `lost_id`. A reader that has
// read that attempt in full, or does not list it, ignores the command.
struct SourceReplacement {
  std::string plan_id;
  StageId stage = 0;
  AttemptId lost_id = 0;
  std::vector<OutputSource> sources;
};

// Names the tasks of an open round that the worker will probably run.
struct PrefetchAssignment {
  std::string plan_id;
  StageId stage = 0;
  StageId input = 0;
  std::vector<OutputSource> sources;  // The running and finished attempts of `input` on other workers.
  std::map<uint32_t, std::vector<PartitionRange>> tasks;  // By task index.
  uint64_t max_stored_bytes = 0;
  uint32_t fetch_timeout_ms = 0;
};

// Removes tasks and sources from a PrefetchAssignment.
struct PrefetchCancellation {
  std::string plan_id;
  StageId stage = 0;
  std::vector<uint32_t> task_indexes;
  std::vector<AttemptId> source_ids;
};

using WorkerCommand = std::variant<TaskAssignment, AttemptCommand, PrefetchAssignment, PrefetchCancellation>;

inline constexpr Duration kHeartbeatInterval = 500ms;

// A larger cluster has more chances of one late heartbeat, so it waits longer.
constexpr Duration get_heartbeat_timeout(size_t worker_count) { return 2s + Duration(2 * worker_count); }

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
    uint32_t worker_count = 0;  // The workers that have a session.
  };
  WorkerDescription description;
  WorkerLoad load;
  LeaderContact contact;
  uint64_t session_id = 0;  // 0 starts a session.
  uint64_t received_command_count = 0;
  std::vector<AttemptStatus> attempts;  // At the start of a session: every attempt that the worker holds.
};

struct ReportAttemptsRequest {
  static constexpr std::string_view kMethod = "task.report";
  struct Response {
    uint64_t epoch = 0;
  };
  WorkerId worker = 0;
  uint64_t session_id = 0;
  std::vector<AttemptStatus> attempts;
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
