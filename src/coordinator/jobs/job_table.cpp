#include "coordinator/jobs/job_table.h"

#include "base/hash.h"
#include "coordinator/storage/job_gateway.h"
#include "planning/manifest_resolution.h"
#include "planning/reuse_context.h"

namespace tercet {
namespace {

constexpr uint64_t kMaxInitialVersion = uint64_t{1} << 52;  // Versions stay exact in every JSON parser.
// A scan or a delivered part can change a stage without a signal.
constexpr Duration kRecheckInterval = 200ms;

}  // namespace

void JobEntry::set_report(Json final_report) {
  if (const Json& result = final_report["result"]; !result.is_null()) {
    result_text = format_json(result);
    result_text.shrink_to_fit();
  }
  final_report.erase("result");
  report = std::move(final_report);
}

void JobEntry::poll_shuffles(Scheduler& scheduler) {
  for (const auto& round : rounds) {
    for (RoundStage& stage : round->stages) {
      if (stage.has_job(spec.index) && stage.get_meter().charges_retries(spec.index)) stage.poll_usage(scheduler);
    }
  }
}

void JobEntry::charge_retries() {
  const uint64_t repeated_shuffle_count =
      discarded_work.shuffle_count + count_repeated_shuffles(rounds, spec.index, &JobMeasurement::retry_bytes);
  std::string_view last_failure;
  for (const auto& round : rounds) {
    for (const RoundStage& stage : round->stages) {
      const StageStatus& status = stage.get_status();
      const std::string& cause = status.stall_reason.empty() ? status.last_blockage_cause : status.stall_reason;
      if (!cause.empty()) last_failure = cause;
    }
  }
  lifecycle.charge_retries(repeated_shuffle_count, last_failure);
}

bool JobEntry::try_replace_lost_summary(std::string_view failure_message) {
  if (failure_message != kLostSummaryMessage || !can_be_revised()) return false;
  has_lost_summary = needs_revision = true;
  return true;
}

DiscardedWork JobEntry::measure_discarded_work(Scheduler& scheduler) {
  poll_shuffles(scheduler);
  DiscardedWork work = discarded_work;
  for (const auto& round : rounds) work.retry_bytes += round->measure_job(spec.index).transferred_bytes;
  // The loss of kept work takes no round of the budget.
  if (!has_lost_summary)
    work.shuffle_count += count_repeated_shuffles(rounds, spec.index, &JobMeasurement::transferred_bytes);
  return work;
}

JobTable::JobTable(BatchSubmission submission, const std::vector<JobRecord>& ended_jobs)
    : submission_(std::move(submission)),
      manifest_document_(parse_json(submission_.manifest_text, "the manifest")),
      manifest_(parse_manifest(manifest_document_, submission_.default_seed)),
      planning_inputs_(try_decode_planning_inputs(submission_.planning_inputs)),
      signal_(std::make_shared<ChangeSignal>(generate_random_bits() % kMaxInitialVersion)) {
  if (planning_inputs_) {
    manifest_ = resolve_manifest(std::move(manifest_), planning_inputs_->datasets, submission_.get_now_unix_ms(),
                                 planning_inputs_->tables);
  }
  for (JobSpec& spec : manifest_.jobs) {
    spec.replaces_records = submission_.id.starts_with(kNetSortBatchPrefix);
    if (!submission_.repair || submission_.repair->jobs.contains(spec.index)) jobs_.emplace(spec.index, JobEntry{spec});
  }
  for (const auto& [index, reuse] : get_sort_reuses(0)) {
    if (JobEntry* job = find_job(index)) job->reuse = reuse;
  }
  for (uint32_t revision = 1; revision <= submission_.revisions.size(); ++revision) apply_revision(revision);
  for (const JobRecord& record : ended_jobs) {
    JobEntry& job = get_job(record.index);
    Json report = Json::parse(record.report_text);
    job.lifecycle.end_job({.kind = parse_outcome_name(report.at("state").get<std::string>())});
    job.lifecycle.apply_event(JobEvent::kOutcomeStored);
    if (record.output) job.parts.emplace(*record.output, report.value("result", Json()));
    job.set_report(std::move(report));
  }
}

void JobTable::apply_revision(uint32_t revision) {
  const SortReuses reuses = get_sort_reuses(revision);
  for (const auto& [index, discarded_work] : submission_.revisions.at(revision - 1).jobs) {
    JobEntry* job = find_job(index);
    if (job == nullptr) continue;
    job->lifecycle = JobLifecycle(job->spec);
    job->revision = revision;
    job->needs_revision = job->has_lost_summary = false;
    job->separation_key.clear();
    if (reuses.contains(index)) job->reuse = reuses.at(index);
    job->lost_days.clear();
    if (!submission_.repair) job->discarded_work = discarded_work;
    job->rounds.clear();
    job->parts.reset();
    job->has_selected_count = false;
    job->report_fields = Json::object();
  }
}

void JobTable::add_revision(PlanRevision revision) {
  submission_.revisions.push_back(std::move(revision));
  apply_revision(submission_.revisions.size());
  signal_->notify_change();
}

ClusterProfile JobTable::get_cluster_profile(uint32_t revision) const {
  if (revision == 0) return planning_inputs_.value().cluster;
  return try_decode_planning_inputs(submission_.revisions.at(revision - 1).planning_inputs).value().cluster;
}

SortReuses JobTable::get_sort_reuses(uint32_t revision) const {
  if (!planning_inputs_) return {};
  if (revision == 0) return planning_inputs_->sort_reuses;
  return try_decode_planning_inputs(submission_.revisions.at(revision - 1).planning_inputs).value().sort_reuses;
}

std::string JobTable::get_export_id(const JobEntry& job) const {
  return get_job_id(submission_.instance_id, job.spec.index) +
         (job.revision > 0 ? format_text(".{}", job.revision) : "");
}

JobEntry* JobTable::find_job(JobIndex index) {
  const auto entry = jobs_.find(index);
  return entry == jobs_.end() ? nullptr : &entry->second;
}

JobEntry& JobTable::get_job(JobIndex index) {
  JobEntry* job = find_job(index);
  if (job == nullptr) throw_error(ErrorCode::kNotFound, "job {} does not exist", get_job_id(submission_.id, index));
  return *job;
}

JobEntry* JobTable::find_active_job(JobIndex index) {
  JobEntry* job = find_job(index);
  return job == nullptr || job->lifecycle.has_outcome() ? nullptr : job;
}

bool JobTable::wait_until(const std::function<bool()>& is_done, Clock::time_point deadline) const {
  while (true) {
    const uint64_t version = signal_->get_version();
    if (const auto lock = lock_jobs(); is_done()) return true;
    const auto timeout = std::chrono::ceil<Duration>(deadline - Clock::now());
    if (timeout <= 0ms) return false;
    signal_->wait_for_change(version, std::min(timeout, kRecheckInterval));
  }
}

}  // namespace tercet
