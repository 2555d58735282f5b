// The coordinator side of a job kind: a planner, and plans that run as straight-line code.
//
// A plan is replayed after a leader change: the new leader calls the planner with the stored profiles, runs the
// plan again, and answers wait_for_round from the stored reports. Planners and plans must therefore be
// deterministic: no clock, no unseeded randomness, no iteration over unordered containers.
#pragma once

#include <functional>
#include <map>
#include <variant>

#include "planning/job.h"
#include "protocol/part.h"
#include "record/summary.h"

namespace tercet {

// A real or hypothetical cluster. Per-worker figures are those of the smallest worker.
struct ClusterProfile {
  uint32_t worker_count = 0;
  uint32_t thread_count = 0;
  uint64_t memory_cap_bytes = 0;
  // What the concurrent tasks of a worker share, and so the limit of a stage's memory_bytes.
  uint64_t task_memory_bytes = 0;
  // Kept free beside that for jobs on small datasets. A stage that asks for no more never waits for a batch.
  uint64_t interactive_memory_bytes = 0;
  // The limit on a stage's parameters, and on the sum of a round's reports.
  uint64_t max_parameter_bytes = 0;
  uint64_t free_disk_bytes = 0;  // Per worker; workers on one file system divide it.
  double network_bytes_per_second = 0;
  // Whether parts are stored with replicas rather than streamed. free_disk_bytes then excludes the disks' reserve.
  bool stores_output = false;
  uint32_t file_system_worker_count = 1;  // The workers that share one file system.
  // The hardware, for time estimates and for limits that keep scratch files in the page cache.
  double disk_bytes_per_second = 0;
  uint32_t machine_count = 0;
  uint32_t machine_core_count = 0;
  uint64_t machine_memory_bytes = 0;
  bool has_tls = false;
  double disk_operations_per_second = 0;
  bool holds_exports = false;  // Whether streamed parts are exported to the workers' file systems.
  // Of all the workers' file systems, with their reserves. No shuffle can exceed it.
  uint64_t total_free_disk_bytes = UINT64_MAX;
  // For time estimates only. The rate is that of one rack's uplink in each direction, or 0 if it is unlimited.
  uint32_t rack_machine_count = 0;
  double rack_bytes_per_second = 0;
};

// The records of the segment groups with these bounds of the time column.
struct TimeBucketProfile {
  WordBounds bounds;
  uint64_t record_count = 0;
};

struct DatasetProfile {
  Schema schema;
  uint64_t record_count = 0;  // Includes retractions.
  uint64_t retraction_count = 0;
  uint64_t stored_bytes = 0;  // Of one replica.
  uint64_t segment_count = 0;
  RecordSummary summary;          // Empty for a hypothetical dataset.
  std::optional<Word> watermark;  // Records below this time have expired.
  std::vector<TimeBucketProfile> time_buckets;
  Word truncation_watermark = 0;  // Records below this time have expired without being folded.
  std::vector<uint32_t> sort_key_words;
  // Of the segments that are ordered by `sort_key_words`.
  uint64_t ordered_record_count = 0;
  uint64_t sorted_run_count = 0;
  SinceVersion<7> since_version_7;
  TimeMaxima expired_times;  // Upper bounds on the secondary times of the expired records; empty if unknown.
};

struct StageSpec {
  std::string function;  // A name known to find_task_function.
  Bytes parameters;
  uint64_t memory_bytes = 0;  // Each task's budget. Ask for no more than needed, so that tasks overlap.
  uint32_t thread_count = 1;  // Per task; at most ClusterProfile::thread_count.
  // For a scan: the jobs that it serves, or none for all of the plan's. It skips the times that they all exclude.
  std::vector<JobIndex> jobs;
  BlockKind block_kind = BlockKind::kRecords;  // For a scan.
  bool has_fixed_output_size = false;          // Each task of the scan sends a large output, however little it reads.
  ScanSlicing slicing;                         // For a scan.
};

// Task i of a stage writes part `first_part_index` + i of `job`.
struct PartOutput {
  JobIndex job = 0;
  PartLayout layout;
  uint32_t first_part_index = 0;
  uint32_t part_count = 0;  // Of the job's whole output; 0 if this stage writes all of it.
  uint64_t part_bytes = 0;  // The expected size of one part, or 0 if it is unknown.
};

struct RoundSpec {
  std::string name;  // Shown in reports, such as "sample".
  // The jobs that the ledger charges one round. Tasks can read only their partitions and shared ones.
  std::vector<JobIndex> jobs;
  std::vector<JobIndex> full_shuffle_jobs;  // Those of `jobs` that move a constant share of their input.
  std::vector<StageId> inputs;              // Scans, or earlier rounds whose tasks wrote chunks.
  // The expected share of each input that this stage reads, if a round's stages divide it. An input's shares add up
  // to 1.
  std::vector<double> input_shares;
  StageSpec stage;
  std::vector<Bytes> task_parameters;  // One per task. Tasks are spread evenly over the workers.
  // Parts are exported or stored as they finish.
  std::vector<PartOutput> part_outputs;  // A task writes to entry k through open_part(k).
  // All attempts of a task with parts must have equal reports, which therefore hold a checksum of each part's rows. The
  // worker adds one, unless this flag says that the task function has computed its own.
  bool has_part_checksums = false;
  // A round can consist of several stages, called windows, none of which depends on another's results. Window 0 opens
  // the round and fixes their number. The others follow in order, for jobs of window 0, and are not charged.
  uint32_t window_index = 0;
  uint32_t window_count = 1;
  // Two rounds of a job each read a part of one scan's output. Their retries are charged together, as one shuffle's.
  bool shares_shuffle = false;
  // Declares that among the partitions {job, index + i} of the inputs, task i reads only its own. A repeated scan then
  // omits the partitions of delivered parts.
  std::optional<Partition> first_partition;
  // Adds a window to its jobs' latest round, such as one that computes it again because a summary was lost, or one that
  // follows an estimate of its size.
  bool is_repetition = false;
  // The planner could not foresee this round, so it raises the planned rounds of its jobs, whose budgets have room.
  bool extends_plan = false;
};

class ReuseContext;
struct DiskDemand;

class PlanContext {
 public:
  virtual ~PlanContext() = default;

  // Defines a scan of the snapshot. It runs when a round first needs it.
  virtual StageId define_scan(StageSpec stage) = 0;
  // Records the round in the ledger and starts it. A round past a job's budget aborts the job and throws.
  // Rounds that are open together are scheduled in the order of their start.
  virtual StageId start_round(RoundSpec round) = 0;
  // Returns the reports in task order, or nullopt if all the round's jobs have ended (cancelled or aborted).
  // Call it once per round, since the leader does not keep the reports in memory.
  virtual std::optional<std::vector<Bytes>> wait_for_round(StageId round) = 0;
  // Lets the workers delete the chunks of `stage` once the rounds started so far no longer need them.
  virtual void release_stage(StageId stage) = 0;
  // Returns when the rounds that read the released `stage` have delivered their parts, so that its chunks are deleted.
  virtual void wait_for_release(StageId stage) = 0;
  // For a plan of incremental jobs.
  virtual ReuseContext& get_reuse_context() { throw Error(ErrorCode::kInternal, "this plan context keeps no work"); }

  // The remaining methods have no effect on a job that has ended.
  // Fails the job if `net_record_count`, the sum of the signs that its filters selected, is below min_record_count.
  virtual void record_selected_count(JobIndex job, int64_t net_record_count) = 0;
  // Adds a member to the job's report, beside its result.
  virtual void add_report_field(JobIndex job, const std::string& name, const Json& value) = 0;
  // `result` is the job's public result.
  virtual void finish_job(JobIndex job, Json result) = 0;
  // The job succeeds when every one of its parts is exported or stored; this call does not wait for that.
  // `rank_offsets` has one entry per part if the layout has ranks.
  virtual void finish_job_with_parts(JobIndex job, Json result, StageId round,
                                     std::vector<RankOffsets> rank_offsets) = 0;
  virtual void fail_job(JobIndex job, std::string message) = 0;
  // These two are for a job whose size has been measured, before its shuffle.
  virtual void refuse_job(JobIndex job, std::string message) { fail_job(job, std::move(message)); }
  // Books `demand` in the leader's disk space ledger, which refuses the job if it does not fit beside other plans'
  // output.
  virtual void reserve_disk_space(JobIndex /*job*/, const DiskDemand& /*demand*/) {}
};

// Jobs of one dataset that share scans. An exception from `run`, or from a task function, fails those that have
// not ended; a condition that concerns one job travels in a report instead.
struct Plan {
  std::vector<JobIndex> jobs;
  std::function<void(PlanContext&)> run;
  double scratch_bytes = 0;  // The peak size of its temporary files. If 0, plan_batch adds up the jobs' disk_bytes.
  double scratch_share = 0;  // Of the free space beside the batch's output; set by plan_batch.
  uint64_t batch_filter_bytes = 0;  // What each scan needs beyond its stage's memory_bytes. plan_batch sets it.
};

// The worst case of one job, computed before any work.
struct JobEstimate {
  std::string invalid_reason;  // If not empty, the job fails alone.
  std::string refusal_reason;  // If not empty, the job is refused. Names the smallest budget or cap that would do.
  std::string plan_name;
  std::string explanation;  // Why this plan, and any exception to the load bound.
  uint32_t planned_rounds = 0;
  uint32_t full_shuffle_count = 0;
  uint64_t memory_bytes = 0;  // Per worker.
  uint64_t sample_bytes = 0;
  // Totals over the cluster. Shared work is divided among the jobs that share it.
  double network_bytes = 0;
  double request_count = 0;    // One per pair of a reader and a producer.
  double scanned_bytes = 0;    // Read from stored segments.
  double temporary_bytes = 0;  // Written to shuffle and spill files, and read once.
  double disk_bytes = 0;       // The peak size of those files.
  double output_bytes = 0;
  double cpu_seconds = 0;     // Spread over all threads.
  double serial_seconds = 0;  // In one task, which can run beside other jobs' tasks.
  // A sample round that precedes all other work: the CPU time of its one task, besides a request to every worker.
  double sample_seconds = 0;
  uint32_t window_count = 0;           // The key windows of a sort.
  double disk_operation_count = 0;     // Reads and writes of temporary files.
  double scan_count = 0;               // The consecutive scans that the job takes part in, shared or not.
  uint64_t result_bytes = 0;           // The JSON text of the rows in the job's result.
  double retained_bytes = 0;           // The disk space that is reserved for the output.
  uint32_t concurrent_task_count = 0;  // How many of its tasks a worker runs at once; 0 if that is no limit.
  bool may_extend_plan = false;        // Whether it can take one round more than `planned_rounds`; see RoundSpec.
  double idle_thread_seconds = 0;      // Of the threads that those tasks leave without memory to work in.
};

struct PlanningResult {
  std::map<JobIndex, JobEstimate> estimates;  // One per job.
  std::vector<Plan> plans;                    // Cover the jobs that are neither invalid nor refused.
};

// Returns the refusal_reason for `planned_rounds` above the job's budget.
std::string describe_round_refusal(const JobSpec& job, uint32_t planned_rounds);

// Each family plans all its jobs on one dataset, and names its task functions. Plans copy what they need.
// The families: sort; statistics (f2, distinct, heavy_hitters); order (ranks, percentiles); components.
PlanningResult plan_sort_jobs(std::span<const JobSpec> jobs, const DatasetProfile&, const ClusterProfile&);
PlanningResult plan_statistics_jobs(std::span<const JobSpec> jobs, const DatasetProfile&, const ClusterProfile&);
PlanningResult plan_order_jobs(std::span<const JobSpec> jobs, const DatasetProfile&, const ClusterProfile&);
PlanningResult plan_components_jobs(std::span<const JobSpec> jobs, const DatasetProfile&, const ClusterProfile&);

class ScanConsumer;
using ScanConsumerFactory = std::unique_ptr<ScanConsumer> (*)(TaskContext&);
using TaskFunctionTable = std::map<std::string_view, std::variant<TaskFunction, ScanConsumerFactory>>;
TaskFunctionTable list_sort_task_functions();
TaskFunctionTable list_statistics_task_functions();
TaskFunctionTable list_order_task_functions();
TaskFunctionTable list_components_task_functions();

}  // namespace tercet
