#include "coordinator/jobs/batch_admission.h"

#include "coordinator/storage/job_gateway.h"
#include "planning/time_pruning.h"
#include "record/filter.h"
#include "storage/segment_layout.h"

namespace tercet {
namespace {

constexpr double kLookupShare = 0.02;  // Of the records in its time range that a lookup of a rare address reads.
// The CPU time outside the tasks: of the leader, the client, and for a stored batch also etcd.
constexpr double kQueryOverheadSeconds = 0.005;
constexpr double kStoredBatchOverheadSeconds = 0.035;
constexpr double kSecondsPerResultByte = 50e-9;
constexpr uint32_t kMaxLeaderCoreCount = 8;

// A block whose value filters contain no address.
class BlockWithoutAddresses final : public BlockView {
 public:
  explicit BlockWithoutAddresses(const Schema& schema) : words_(list_filtered_words(schema)) {}
  size_t get_row_count() const override { return 1; }
  const Word* get_words(size_t /*word*/) override { return nullptr; }
  bool may_contain_value(size_t word, Word /*value*/) const override { return !std::ranges::contains(words_, word); }

 private:
  std::vector<uint32_t> words_;
};

bool is_lookup(const JobSpec& job, const Schema& schema) {
  if (!job.has_filter() || job.where.size() + job.batch_where.size() > kMaxFilterBytes) return false;
  FilterSet filters(get_unlimited_budget(), schema, std::array{job.where, job.batch_where});
  BlockWithoutAddresses block(schema);
  filters.start_block(block);
  return !filters.can_select_rows(0) || !filters.can_select_rows(1);
}

// Assumes that the records of a bucket are evenly distributed over its times.
void interpolate_record_counts(std::span<TimeBucketProfile> buckets, WordBounds times) {
  for (auto& [bounds, record_count] : buckets) {
    const Word first = std::max(bounds.minimum, times.minimum);
    const Word last = std::min(bounds.maximum, times.maximum);
    if (first <= last)
      record_count = Uint128{record_count} * (last - first) / (Uint128{bounds.maximum - bounds.minimum} + 1) + 1;
  }
}

// Plans for the workers' interactive memory. Totals also get no more tasks and buffers than their `times` need.
void plan_interactive_job(const JobTable& table, std::optional<WordBounds> times, PlanningResult& planning) {
  const PlanningInputs& inputs = table.get_planning_inputs().value();
  const JobSpec& job = table.get_manifest().jobs[0];
  const JobEstimate& estimate = planning.estimates.at(0);
  if (job.kind != "totals") times.reset();
  if (!times && estimate.memory_bytes <= inputs.cluster.interactive_memory_bytes) return;
  DatasetProfiles datasets = inputs.datasets;
  if (times) interpolate_record_counts(datasets.at(job.dataset).time_buckets, *times);
  ClusterProfile cluster = inputs.cluster;
  // A large lookup table does not fit, but the task should still find idle memory beside a batch.
  for (const uint64_t size :
       {cluster.interactive_memory_bytes, cluster.task_memory_bytes / 4, cluster.task_memory_bytes}) {
    cluster.task_memory_bytes = std::max(size, cluster.interactive_memory_bytes);
    PlanningResult smaller = plan_batch(table.get_manifest(), datasets, cluster);
    if (smaller.plans.empty() || smaller.estimates.at(0).planned_rounds > estimate.planned_rounds) continue;
    planning = std::move(smaller);
    return;
  }
}

}  // namespace

BatchAdmission::BatchAdmission(QueryGate& gate, JobTable& table, PlanningResult& planning)
    : gate_(gate), table_(table), request_{.priority = INT32_MIN, .signal = table.get_signal()} {
  const BatchSubmission& submission = table.get_submission();
  const std::vector<JobSpec>& jobs = table.get_manifest().jobs;
  const bool is_one_off =
      submission.id == submission.request_id && !submission.repair && !submission.id.starts_with(kNetSortBatchPrefix);
  double cpu_seconds = 0;
  for (const Plan& plan : planning.plans) {
    request_.priority = std::max(request_.priority, jobs[plan.jobs[0]].priority);
    for (const JobIndex index : plan.jobs) cpu_seconds += planning.estimates.at(index).cpu_seconds;
  }
  if (is_one_off && jobs.size() == 1 && !planning.plans.empty()) {
    const DatasetProfile& dataset = table.get_planning_inputs().value().datasets.at(jobs[0].dataset);
    const bool has_lookup = is_lookup(jobs[0], dataset.schema);
    if (has_lookup) cpu_seconds *= kLookupShare;
    is_small_job_ = compute_cost(cpu_seconds, 0) <= kMaxInteractiveSeconds;
    TimePruner pruner(dataset);
    std::optional<WordBounds> times = pruner.get_job_bounds(jobs[0]);
    if (pruner.estimate_scanned_share(*times) == 1) times.reset();
    // A new leader must derive the same plan, so this depends only on the submission.
    is_always_interactive_ = is_small_job_ && !jobs[0].has_parts && !jobs[0].is_incremental &&
                             (submission.is_query() || has_lookup || times);
    if (is_always_interactive_) plan_interactive_job(table, times, planning);
  }
  request_.estimated_seconds = compute_cost(cpu_seconds, 0);
  request_.is_query = is_one_off && (jobs.size() == 1 || request_.estimated_seconds <= kMaxInteractiveSeconds);
}

double BatchAdmission::compute_cost(double thread_seconds, double overhead_seconds) const {
  const ClusterProfile& cluster = table_.get_planning_inputs().value().cluster;
  const uint32_t core_count =
      std::clamp(cluster.machine_count * cluster.machine_core_count, 1U, cluster.worker_count * cluster.thread_count);
  return thread_seconds / core_count +
         (kQueryOverheadSeconds + overhead_seconds) / std::min(core_count, kMaxLeaderCoreCount);
}

bool BatchAdmission::try_admit() {
  if (admission_time_) return true;
  if (!ticket_) ticket_ = gate_.add_request(request_);
  if (gate_.try_admit(*ticket_, Clock::now())) admission_time_ = Clock::now();
  if (!admission_time_ && !queue_time_) queue_time_ = Clock::now();
  const bool is_interactive = is_always_interactive_ || (is_small_job_ && gate_.has_large_work());
  for (const auto lock = table_.lock_jobs(); JobEntry& job : table_.list_jobs()) {
    job.is_interactive = is_interactive;
    if (queue_time_) job.report_fields["queued_seconds"] = std::round(1e3 * get_seconds_since(*queue_time_)) / 1e3;
  }
  return admission_time_.has_value();
}

void BatchAdmission::update_activity(bool is_client_silent) {
  const auto is_advancing = [](const JobEntry& job) {
    return job.lifecycle.get_state() < JobState::kPublishing &&
           (job.rounds.empty() || job.rounds.back()->stages.back().get_status().stall_reason.empty());
  };
  const auto lock = table_.lock_jobs();
  gate_.set_active(ticket_.value(), !is_client_silent && std::ranges::any_of(table_.list_jobs(), is_advancing));
}

void BatchAdmission::record_usage(const BatchUsage& usage) {
  if (!admission_time_) return;
  double overhead_seconds = table_.get_submission().is_query() ? 0 : kStoredBatchOverheadSeconds;
  for (const auto lock = table_.lock_jobs(); const JobEntry& job : table_.list_jobs()) {
    overhead_seconds += kSecondsPerResultByte * static_cast<double>(job.result_text.size());
    // Cancelled attempts report their time too late.
    if (!job.lifecycle.has_succeeded())
      used_seconds_ = std::min(request_.estimated_seconds, get_seconds_since(*admission_time_));
  }
  used_seconds_ = std::max(used_seconds_, compute_cost(usage.thread_seconds, overhead_seconds));
}

}  // namespace tercet
