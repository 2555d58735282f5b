// The input and the result of a simulation. Every simulated time is an estimate.
#pragma once

#include "coordinator/scheduling/definitions.h"
#include "planning/plan.h"

namespace tercet::simulation {

struct MachineModel {
  uint32_t thread_count = 0;
  uint64_t memory_cap_bytes = 0;
  double link_bytes_per_second = 0;  // In each direction.
  double disk_bytes_per_second = 0;  // Reads and writes together.
  double disk_operations_per_second = 0;
  bool has_tls = true;
  double free_disk_bytes = std::numeric_limits<double>::infinity();  // For scratch files and exports.
};

struct DatasetModel {
  double record_count = 0;
  uint32_t group_count = 0;
  uint32_t members_per_group = 1;
};

// The size of a stage, and its work summed over the cluster.
struct StageModel {
  uint64_t memory_bytes = 0;
  uint32_t thread_count = 1;
  uint32_t task_count = 0;  // 0 for a scan.
  BlockKind block_kind = BlockKind::kRecords;
  double cpu_seconds = 0;
  double input_bytes = 0;      // A scan reads them from its segments, and a round from the scan's outputs.
  double output_bytes = 0;     // A scan writes them to scratch files, and a round's parts are exported with this size.
  double extent_bytes = kMiB;  // The mean size of a disk read of the input.
  double spilled_share = 0;    // Of a round's input. Its tasks write that much to their own disks, and read it again.
  uint64_t expected_part_bytes = 0;  // What the planner reserves for a task's output; 0 for its actual size.
  std::string function;
  double buffer_bytes = 0;  // A scan task's output of at most this size stays in memory until another task needs that.
  // A round's parts belong to the shuffle of this job, or else are a job of their own.
  std::optional<JobIndex> first_job;
  uint32_t first_part = 0;
  std::vector<uint32_t> recovered_parts;  // See RoundSpec.

  uint32_t get_part(uint32_t task_index) const {
    return recovered_parts.empty() ? first_part + task_index : recovered_parts[task_index];
  }
};

// A scan, and the rounds that read it.
struct StepModel {
  StageModel scan;
  std::vector<StageModel> rounds;
  size_t overlapped_step_count = 0;          // It starts when all but this many earlier steps have their reports.
  size_t required_delivered_step_count = 0;  // It needs the scratch space of that many of the first steps.
};

// Stands for a plan's code, whose decisions depend on data that the simulation does not have.
struct PlanModel {
  std::string batch_id = "batch";
  int32_t priority = 0;
  double submit_seconds = 0;
  size_t dataset_index = 0;
  std::vector<StepModel> steps;
  double scratch_share = 0;  // For its ScratchReservation, like `has_filter`.
  bool has_filter = false;
  std::function<std::vector<StepModel>(const LostParts&)> plan_recovery;  // Optional; see PartRecoveryFunction.
  bool publishes_together = false;                                        // See PlanContext::set_part_recovery.
};

enum class FaultKind : uint8_t {
  kCrash,  // The worker restarts after the duration, with its finished files.
  kPause,
  kSlowCpu,
  kSlowDisk,
  kSlowLink,
  kPartition,  // The worker reaches the leader, and only those workers that have this fault too.
  kLeaderCrash,
};

inline constexpr double kForever = std::numeric_limits<double>::infinity();
inline constexpr double kStragglerSpeed = 0.1;

struct InjectedFault {
  FaultKind kind = FaultKind::kCrash;
  WorkerId worker = 0;
  double start_seconds = 0;
  double duration_seconds = 0;

  bool is_machine_loss() const {
    return duration_seconds == kForever && (kind == FaultKind::kCrash || kind == FaultKind::kPause);
  }
};

struct Scenario {
  uint64_t seed = 0;
  uint32_t worker_count = 0;
  uint32_t rack_count = 0;  // At least 3, and a divisor of `worker_count`.
  MachineModel machine;
  double uplink_bytes_per_second = std::numeric_limits<double>::infinity();  // Of each rack, in each direction.
  uint32_t replica_count = 0;       // At least 3, or 0 for the default of a new dataset.
  bool has_shared_exports = false;  // Otherwise a lost machine takes the parts that it has exported with it.
  std::vector<DatasetModel> datasets;
  std::vector<PlanModel> plans;
  std::vector<InjectedFault> faults;
  double stall_timeout_seconds = 60;
  double step_seconds = 0.25;  // The time resolution, and the latency of every message.
  double max_seconds = 0;
};

struct SimulationResult {
  std::string failure;  // Empty if every plan has succeeded.
  double seconds = 0;
  // After the plans, the client checks for lost published parts, and repairs them. The fields below exclude that.
  double repair_seconds = 0;
  std::vector<double> plan_end_seconds;
  double sample_seconds = kForever;  // When the first step with parts started.
  double storage_read_bytes = 0;
  double shuffled_bytes = 0;
  double repeated_bytes = 0;
  double max_repeated_share = 0;     // Of any round with parts. At 1, the round budget is charged a further round.
  double recovery_wait_seconds = 0;  // While the oldest unfinished round with parts lacked a source.
  size_t scan_task_count = 0;
  double peak_disk_bytes = 0;  // Of scratch files and exports, on the worker with the most.
  // The mean share of each resource's capacity that was used.
  double cpu_utilization = 0;
  double disk_utilization = 0;
  double link_utilization = 0;
  double uplink_utilization = 0;
  std::vector<SlowWorker> slow_workers;
  std::vector<std::string> timeline;
  uint64_t trace_hash = 0;  // Of every command with its time, so equal for equal executions.
};

// Runs the leader's SchedulerCore, and each worker's AdmissionQueue, against modelled machines. Deterministic. Throws
// kInternal if a task's input is not covered exactly once, or if a worker keeps anything after the last plan.
SimulationResult run_simulation(const Scenario& scenario);

}  // namespace tercet::simulation
