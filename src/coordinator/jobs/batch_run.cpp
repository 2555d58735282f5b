#include "coordinator/jobs/batch_run.h"

#include <spdlog/spdlog.h>

#include "base/failpoint.h"
#include "base/json_text.h"
#include "base/message.h"
#include "coordinator/jobs/batch_archiving.h"
#include "coordinator/jobs/batch_memory.h"
#include "coordinator/jobs/batch_retention.h"
#include "coordinator/jobs/job_report.h"
#include "coordinator/jobs/plan_run.h"
#include "coordinator/jobs/profiles.h"
#include "coordinator/jobs/stored_outputs.h"
#include "coordinator/storage_service.h"

namespace tercet {
namespace {

constexpr Duration kSupervisionInterval = 50ms;
constexpr Duration kCheckpointInterval = 100ms;
constexpr Duration kCancellationTimeout = 2s;
constexpr Duration kResourceSampleInterval = 200ms;
// A failover loses the resource samples of this long, or of this share of the batch's time if that is more.
constexpr double kMaxUnstoredSeconds = 5;
constexpr double kMaxUnstoredShare = 0.05;

// A large batch changes constantly, so its supervisor pauses to use about a fiftieth of a core. One slow check, such as
// a preempted one, must not delay a small batch.
void pause_after_check(Clock::duration check_duration, size_t job_count) {
  if (check_duration <= 50us) return;
  std::this_thread::sleep_for(std::min<Clock::duration>({50 * check_duration, job_count * 250us, 20ms}));
}

void add_usage(BatchSummary& summary, const BatchUsage& usage) {
  summary.io_bytes["storage_read_bytes"] += usage.io.storage_read_bytes;
  summary.io_bytes["scratch_written_bytes"] += usage.io.scratch_written_bytes;
  summary.io_bytes["scratch_read_bytes"] += usage.io.scratch_read_bytes;
  summary.io_bytes["network_bytes"] += usage.network_bytes;
  for (const SlowWorker& worker : usage.slow_workers) {
    const auto known = std::ranges::find(summary.slow_machines, worker.name, &SlowMachineRecord::worker);
    if (known != summary.slow_machines.end()) {
      known->cost_seconds += worker.cost_seconds;
      if (!worker.rack.empty()) std::tie(known->resource, known->rack) = std::tie(worker.resource, worker.rack);
      continue;
    }
    summary.slow_machines.push_back({.worker = worker.name,
                                     .machine = worker.machine,
                                     .resource = worker.resource,
                                     .relative_speed = worker.relative_speed,
                                     .cost_seconds = worker.cost_seconds,
                                     .rack = worker.rack});
  }
}

// A rerun cannot fix an invalid job. A succeeded job's export can be unpublished, or lost with a machine's own disk.
bool needs_snapshot(const JobEntry& job) {
  if (job.report.is_null()) return true;
  return job.lifecycle.has_succeeded()
             ? job.report.contains(kExportMachineCountField) || job.report.contains(kUnconfirmedPublicationField)
             : job.report["is_invalid"] == false;
}

// An earlier leader can have committed a job's output without storing its outcome, and another release may divide the
// rows into other parts. Returns false while the leader does not serve.
bool try_delete_unfinished_outputs(StorageService& storage, JobTable& table) {
  std::vector<JobIndex> indexes;
  for (const auto lock = table.lock_jobs(); const JobEntry& job : table.list_jobs()) {
    if (job.spec.has_parts && !job.lifecycle.has_outcome()) indexes.push_back(job.spec.index);
  }
  if (!storage.is_serving()) return false;
  try {
    for (const JobIndex index : indexes) storage.delete_output(get_output_id(table.get_submission(), index));
    return true;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kConflict) throw;
    return false;
  }
}

uint64_t measure_record_bytes(const JobRecord& record) {
  return record.report_text.size() + encode_message(record.output).size();
}

}  // namespace

BatchRun::BatchRun(const LeaderServices& services, BatchSubmission submission, const std::vector<JobRecord>& ended_jobs,
                   BatchSummary stored_summary)
    : services_(services),
      table_(std::make_shared<JobTable>(std::move(submission), ended_jobs)),
      export_session_(services, *table_),
      inherited_summary_(std::move(stored_summary)),
      plans_(services, table_),
      resource_meter_(inherited_summary_.resource_seconds, services.membership.get_mean_resource_times()),
      stored_bytes_(table_->get_submission().manifest_text.size() + table_->get_submission().planning_inputs.size()) {
  for (const JobRecord& job : ended_jobs) stored_bytes_ += measure_record_bytes(job);
  if (!inherited_summary_.id.empty() && ended_jobs.size() < table_->list_jobs().size()) {
    export_session_.restore_commits();
    if (inherited_summary_.end_unix_ms != 0) end_abandoned_jobs();
  }
  durable_summary_ = build_summary();
}

BatchRun::~BatchRun() = default;

void BatchRun::end_abandoned_jobs() {
  for (const auto lock = table_->lock_jobs(); JobEntry& job : table_->list_jobs()) {
    if (job.lifecycle.has_ended()) continue;
    job.lifecycle.end_with_error(OutcomeKind::kAborted,
                                 "its batch ended without a stored result for it: --coordinator-memory was too small "
                                 "to resume the batch, or the metadata is damaged; " +
                                     format_rerun_command(table_->get_submission()) + " runs it again");
    finalize_job(job);
    job.report["elapsed_seconds"] = (inherited_summary_.end_unix_ms - inherited_summary_.submit_unix_ms) / 1e3;
    job.lifecycle.apply_event(JobEvent::kOutcomeStored);
  }
}

void BatchRun::add_plans(const DatasetSnapshots& snapshots, bool is_resumed) {
  const std::optional<PlanningInputs>& inputs = table_->get_planning_inputs();
  const BatchSubmission& submission = table_->get_submission();
  const uint32_t first_revision = find_first_replayable_revision(submission);
  // A repair needs the part boundaries of the release that planned it.
  if (!inputs || (submission.repair && first_revision > 0)) {
    for (const auto lock = table_->lock_jobs(); JobEntry& job : table_->list_jobs()) {
      job.lifecycle.end_with_error(OutcomeKind::kAborted,
                                   format_text("the cluster was upgraded while it ran; `tercet batch {}` runs it again",
                                               submission.repair ? "repair" : "rerun"));
    }
    return;
  }
  const Manifest& manifest = table_->get_manifest();
  const uint64_t manifest_bytes = estimate_manifest_memory(manifest, table_->get_submission().manifest_text.size(),
                                                           inputs->cluster.worker_count, inputs->datasets);
  memory_ = reserve_batch_memory(manifest_bytes);
  PlanningResult planning = plan_batch(manifest, inputs->datasets, inputs->cluster, inputs->sort_reuses);
  admission_.emplace(services_.query_gate, *table_, planning);
  memory_ = {};
  const uint64_t batch_bytes = manifest_bytes + estimate_execution_memory(manifest, planning);
  memory_ = reserve_batch_memory(batch_bytes);
  footprint_.emplace(get_summary(), batch_bytes);
  if (!is_resumed) BatchStore(services_.store).write_batch(table_->get_submission(), get_summary());
  evaluate_failpoint("batch.after_submit");
  snapshots_ = snapshots;
  if (first_revision == 0) queue_plans(std::move(planning), 0, is_resumed);
  for (uint32_t revision = std::max(first_revision, 1U); revision <= submission.revisions.size(); ++revision)
    queue_plans(plan_revision(revision), revision, is_resumed);
  // No partial result of another release is used: its jobs start again, unless their export is complete.
  for (const auto lock = table_->lock_jobs(); JobEntry& job : table_->list_jobs()) {
    if (job.revision >= first_revision || job.lifecycle.has_outcome()) continue;
    job.needs_revision = !job.committed_output;
    if (job.committed_output) job.lifecycle.end_job({});
  }
}

PlanningResult BatchRun::plan_revision(uint32_t revision) const {
  const auto& jobs = table_->get_submission().revisions.at(revision - 1).jobs;
  const Manifest& whole_manifest = table_->get_manifest();
  Manifest manifest;
  for (const JobIndex index : jobs | std::views::keys) {
    manifest.jobs.push_back(whole_manifest.jobs.at(index));
    if (whole_manifest.invalid_reasons.contains(index))
      manifest.invalid_reasons[index] = whole_manifest.invalid_reasons.at(index);
  }
  return plan_batch(manifest, table_->get_planning_inputs().value().datasets, table_->get_cluster_profile(revision),
                    table_->get_sort_reuses(revision));
}

void BatchRun::revise_plans() {
  auto lock = table_->lock_jobs();
  const auto needs_revision = [](const JobEntry& job) { return job.needs_revision && job.can_be_revised(); };
  if (std::ranges::none_of(table_->list_jobs(), needs_revision)) return;
  const BatchSubmission& submission = table_->get_submission();
  const bool has_other_release = find_first_replayable_revision(submission) > submission.revisions.size();
  if (has_other_release) {
    lock.unlock();
    if (!try_delete_unfinished_outputs(services_.storage, *table_)) return;
    lock.lock();
  }
  const ClusterProfile latest_cluster = table_->get_cluster_profile(submission.revisions.size());
  const std::optional<ClusterProfile> lower_cluster = try_lower_memory_cap(services_, latest_cluster);
  std::map<std::string, std::pair<PlanRevision, SortReuses>> revisions;  // By separation_key.
  for (JobEntry& job : table_->list_jobs()) {
    if (!needs_revision(job) && !(lower_cluster && job.rounds.empty() && job.can_be_revised())) continue;
    auto& [revision, sort_reuses] = revisions[job.separation_key];
    DiscardedWork& work = revision.jobs[job.spec.index] = job.measure_discarded_work(services_.scheduler);
    if (!job.reuse) continue;
    SortReuse& reuse = sort_reuses[job.spec.index] = *job.reuse;
    if (job.lost_days.empty() && !(has_other_release && snapshots_.contains(job.spec.dataset))) continue;
    // The first plan has shuffled less than the job's input, since it omitted the kept days.
    if (!reuse.has_lost_days && work.shuffle_count > job.discarded_work.shuffle_count) --work.shuffle_count;
    reuse = revise_sort_reuse(job.spec, *snapshots_.at(job.spec.dataset), reuse, job.lost_days);
  }
  const uint32_t first_revision = submission.revisions.size() + 1;
  for (auto& [revision, sort_reuses] : revisions | std::views::values) {
    revision.planning_inputs = encode_planning_inputs(
        {.cluster = lower_cluster.value_or(latest_cluster), .sort_reuses = std::move(sort_reuses)});
    spdlog::info("plans_revised batch={} job_count={}", submission.id, revision.jobs.size());
    table_->add_revision(std::move(revision));
  }
  lock.unlock();
  BatchStore(services_.store).write_submission(submission);
  evaluate_failpoint("batch.after_revision");
  for (uint32_t revision = first_revision; revision <= submission.revisions.size(); ++revision)
    queue_plans(plan_revision(revision), revision, false);
}

void BatchRun::queue_plans(PlanningResult planning, uint32_t revision, bool is_resumed) {
  const std::optional<PlanningInputs>& inputs = table_->get_planning_inputs();
  const Manifest& manifest = table_->get_manifest();
  {
    const auto lock = table_->lock_jobs();
    for (JobEntry& job : table_->list_jobs()) {
      if (job.revision != revision) continue;
      job.durable_revision = revision;
      job.charge_retries();
      job.estimate = planning.estimates.at(job.spec.index);
      if (std::ranges::contains(inputs->unreadable_datasets, job.spec.dataset) &&
          !manifest.invalid_reasons.contains(job.spec.index)) {
        job.estimate.invalid_reason.clear();
      }
      if (!job.estimate.invalid_reason.empty()) {
        job.lifecycle.end_job({.kind = OutcomeKind::kFailed, .error = job.estimate.invalid_reason});
      } else if (!job.estimate.refusal_reason.empty()) {
        job.lifecycle.end_job({.kind = OutcomeKind::kRefused, .error = job.estimate.refusal_reason});
      } else if (!snapshots_.contains(job.spec.dataset)) {
        job.lifecycle.end_with_error(OutcomeKind::kAborted,
                                     "its snapshot no longer exists; " +
                                         format_rerun_command(table_->get_submission(), " --current-data") +
                                         " reads a new one");
      } else {
        estimated_seconds_[job.spec.index] =
            estimate_work_seconds(job.spec, job.estimate, inputs->datasets, inputs->cluster);
      }
    }
  }
  for (Plan& plan : planning.plans) {
    const uint32_t plan_index = plan_count_++;
    const auto snapshot = snapshots_.find(manifest.jobs[plan.jobs[0]].dataset);
    if (snapshot == snapshots_.end()) continue;
    const uint64_t memory_bytes = estimate_plan_memory(plan, planning);
    plans_.add_plan({.plan = std::move(plan),
                     .index = plan_index,
                     .revision = revision,
                     .snapshot = snapshot->second,
                     .memory_bytes = memory_bytes,
                     .is_resumed = is_resumed});
  }
}

void BatchRun::supervise_jobs() {
  const ChangeSignal& signal = *table_->get_signal();
  for (Clock::time_point checkpoint_time = Clock::now();;) {
    const uint64_t version = signal.get_version();
    start_plans();
    const auto start_time = Clock::now();
    plans_.visit_running_plans(&PlanRun::check_stages);
    revise_plans();
    check_jobs();
    const auto check_duration = Clock::now() - start_time;
    for (JobEntry& job : table_->list_jobs()) {
      if (job.spec.has_parts && !table_->get_submission().is_streaming) commit_stored_output(job);
    }
    if (store_outcomes()) break;
    if (Clock::now() - checkpoint_time >= kCheckpointInterval) {
      plans_.visit_running_plans(&PlanRun::write_checkpoints);
      store_resource_seconds();
      checkpoint_time = Clock::now();
    }
    pause_after_check(check_duration, table_->get_manifest().jobs.size());
    signal.wait_for_change(version, kSupervisionInterval);
  }
  if (admission_)
    admission_->record_usage(services_.scheduler.get_batch_usage(get_instance_name(table_->get_submission())));
  admission_.reset();
  plans_.join_plans();
  footprint_.reset();
  snapshots_.clear();
  services_.scheduler.remove_batch(get_instance_name(table_->get_submission()));
}

JobTimes BatchRun::measure_times(const JobEntry& job) const {
  const BatchSubmission& submission = table_->get_submission();
  return {.elapsed_seconds = table_->get_elapsed_seconds(),
          .exporter_silence_seconds = job.parts && submission.is_streaming ? export_session_.get_silence_seconds() : 0,
          .stall_timeout_seconds = table_->get_manifest().stall_timeout_seconds};
}

void BatchRun::sample_resources() {
  const auto is_export_pending = [&](const JobEntry& job) {
    return job.parts && !job.lifecycle.has_outcome() &&
           (job.lifecycle.get_state() == JobState::kPublishing ||
            !job.parts->list_ready_parts(services_.scheduler, services_.membership).empty());
  };
  resource_meter_.add_sample(
      services_.membership.get_mean_resource_times(),
      table_->get_submission().is_streaming && std::ranges::any_of(table_->list_jobs(), is_export_pending));
}

void BatchRun::store_resource_seconds() {
  auto lock = table_->lock_jobs();
  const double interval_seconds = std::max(kMaxUnstoredSeconds, kMaxUnstoredShare * table_->get_elapsed_seconds());
  if (get_seconds_since(summary_write_time_) < interval_seconds) return;
  BatchSummary summary = durable_summary_;
  summary.resource_seconds = resource_meter_.get_seconds();
  lock.unlock();
  BatchStore(services_.store).write_jobs({}, summary);
  summary_write_time_ = Clock::now();
  evaluate_failpoint("batch.after_store_resources");
}

void BatchRun::check_jobs() {
  constexpr double kMaxClientSilenceSeconds = 10;
  const bool is_client_silent =
      table_->get_submission().is_streaming && export_session_.get_silence_seconds() > kMaxClientSilenceSeconds;
  plans_.set_scratch_suspended(is_client_silent);
  if (admission_) admission_->update_activity(is_client_silent);
  const auto lock = table_->lock_jobs();
  if (Clock::now() - resource_meter_.get_sample_time() >= kResourceSampleInterval) sample_resources();
  for (JobEntry& job : table_->list_jobs()) {
    if (job.lifecycle.has_outcome()) continue;
    job.lifecycle.check_timeouts(measure_times(job));
    const bool is_delivered =
        job.lifecycle.get_state() == JobState::kDelivering && job.parts->are_all_parts_delivered(services_.scheduler);
    if (is_delivered) job.poll_shuffles(services_.scheduler);
    job.charge_retries();
    if (!is_delivered) continue;
    job.lifecycle.apply_event(JobEvent::kPartsDelivered);
    table_->get_signal()->notify_change();
  }
}

void BatchRun::commit_stored_output(JobEntry& job) {
  std::vector<StoredSegment> segments;
  {
    const auto lock = table_->lock_jobs();
    if (job.lifecycle.get_state() != JobState::kPublishing) return;
    segments = job.parts->list_segments(services_.scheduler);
  }
  evaluate_failpoint("job.before_commit_output");
  const BatchSubmission& submission = table_->get_submission();
  try {
    const std::vector<size_t> lost_indexes =
        services_.storage.commit_output(get_output_id(submission, job.spec.index), segments);
    const auto lock = table_->lock_jobs();
    if (lost_indexes.empty()) return job.lifecycle.end_job({.result = job.parts->get_result()});
    for (const size_t index : lost_indexes) job.parts->invalidate_part(services_.scheduler, index, 0);
    job.lifecycle.apply_event(JobEvent::kPartLost);
  } catch (const Error& error) {
    const auto lock = table_->lock_jobs();
    job.lifecycle.end_with_error(OutcomeKind::kAborted, error.what());
  }
}

JobRecord BatchRun::finalize_job(JobEntry& job) {
  job.set_report(build_job_report(*table_, job, true, services_.scheduler));
  JobRecord record{.index = job.spec.index, .output = job.parts.transform(&PartTable::build_record)};
  append_json_object(record.report_text, job.report, "result", job.result_text);
  if (job.committed_output) {
    record.output = job.committed_output;
    job.parts.emplace(*job.committed_output, job.lifecycle.get_outcome().result);
  }
  return record;
}

bool BatchRun::store_outcomes() {
  std::vector<JobRecord> records;
  std::vector<JobIndex> abandoned_outputs;
  BatchSummary summary;
  {
    const auto lock = table_->lock_jobs();
    const bool is_last = std::ranges::all_of(table_->list_jobs(), &JobLifecycle::has_outcome, &JobEntry::lifecycle);
    for (JobEntry& job : table_->list_jobs()) {
      const bool is_ending = job.lifecycle.get_state() == JobState::kEnding;
      // A stage that also serves other jobs can store parts after this job's end, so they are deleted again at last.
      if ((is_ending || is_last) && job.spec.has_parts && !job.lifecycle.has_succeeded() &&
          !table_->get_submission().is_streaming)
        abandoned_outputs.push_back(job.spec.index);
      if (!is_ending) continue;
      records.push_back(finalize_job(job));
      stored_bytes_ += measure_record_bytes(records.back());
    }
    if (records.empty() && !is_last) return false;
    if (is_last) sample_resources();
    summary = build_summary();
    if (is_last) {
      summary.end_unix_ms = get_unix_milliseconds();
      summary.end_retention_time = services_.storage.get_retention_time();
    }
  }
  add_usage(summary, services_.scheduler.get_batch_usage(get_instance_name(table_->get_submission())));

  evaluate_failpoint("job.before_store_outcome");
  try {
    for (const JobIndex index : abandoned_outputs)
      services_.storage.delete_output(get_output_id(table_->get_submission(), index));
  } catch (
      const Error& error) {  // The leader has stopped serving, and the output is collected after `cluster recover`.
    spdlog::warn("output_not_deleted batch={} error={:?}", summary.id, std::string_view(error.what()));
  }
  if (summary.end_unix_ms != 0) plans_.visit_running_plans(&PlanRun::close_ledger);
  BatchStore(services_.store).write_jobs(records, summary);
  summary_write_time_ = Clock::now();
  evaluate_failpoint("job.after_store_outcome");
  for (JobRecord& record : records) std::string().swap(record.report_text);  // The archive needs their memory.
  archive_batch(services_, summary);
  if (const auto& repair = table_->get_submission().repair; repair && summary.end_unix_ms != 0)
    update_batch_archive(services_, repair->batch_id);
  if (summary.end_unix_ms != 0)
    spdlog::info("batch_ended batch={} milliseconds={}", summary.id, summary.end_unix_ms - summary.submit_unix_ms);

  const auto lock = table_->lock_jobs();
  for (const JobRecord& record : records) table_->get_job(record.index).lifecycle.apply_event(JobEvent::kOutcomeStored);
  if (summary.end_unix_ms != 0) memory_ = {};
  durable_summary_ = std::move(summary);
  table_->get_signal()->notify_change();
  return durable_summary_.end_unix_ms != 0;
}

BatchSummary BatchRun::build_summary() const {
  constexpr FeatureVersion kSummaryOwnerVersion = 7;
  const BatchSubmission& submission = table_->get_submission();
  BatchSummary summary{.id = submission.id,
                       .sequence = submission.sequence,
                       .submit_unix_ms = submission.submit_unix_ms,
                       .end_unix_ms = inherited_summary_.end_unix_ms,
                       .retention_seconds = table_->get_manifest().retention_seconds,
                       .stored_bytes = stored_bytes_,
                       .io_bytes = inherited_summary_.io_bytes,
                       .slow_machines = inherited_summary_.slow_machines,
                       .has_generated_id = submission.id == submission.request_id,
                       .end_retention_time = inherited_summary_.end_retention_time,
                       .resource_seconds = resource_meter_.get_seconds()};
  if (!summary.has_generated_id && get_cluster_feature_version() >= kSummaryOwnerVersion)
    summary.owner = submission.owner;
  if (const uint64_t size = table_->get_manifest().table_bytes; size >= kMinLargeTableBytes) summary.table_bytes = size;
  uint64_t export_bytes = 0;
  std::set<std::string> held_datasets;
  for (const JobEntry& job : table_->list_jobs()) {
    const bool has_report = !job.report.is_null();
    ++summary.state_counts[has_report ? get_outcome_name(job.lifecycle.get_outcome().kind) : kRunningStateName];
    if (has_report && job.parts) export_bytes += job.report.value(kExportBytesField, uint64_t{0});
    if (job.parts && !submission.is_streaming) summary.output_jobs.push_back(job.spec.index);
    if (needs_snapshot(job)) held_datasets.insert(job.spec.dataset);
  }
  add_usage(summary, {});
  summary.io_bytes[kExportBytesField] = export_bytes;
  summary.held_datasets.assign_range(held_datasets);
  summary.is_evictable = summary.has_generated_id && summary.output_jobs.empty() &&
                         !table_->get_manifest_document().contains("retention_seconds");
  return summary;
}

BatchSummary BatchRun::get_summary() {
  const auto lock = table_->lock_jobs();
  BatchSummary summary = durable_summary_;
  if (summary.end_unix_ms != 0) return summary;
  summary.io_bytes = inherited_summary_.io_bytes;
  summary.io_bytes[kExportBytesField] = durable_summary_.io_bytes.at(kExportBytesField);
  summary.slow_machines = inherited_summary_.slow_machines;
  summary.resource_seconds = resource_meter_.get_seconds();
  add_usage(summary, services_.scheduler.get_batch_usage(get_instance_name(table_->get_submission())));
  return summary;
}

Json BatchRun::get_job_report(JobEntry& job) const {
  return job.lifecycle.has_ended() ? job.report : build_job_report(*table_, job, false, services_.scheduler);
}

void BatchRun::wait_for_stored_retries() const {
  const auto has_unstored_retries = [](const JobEntry& job) {
    const auto is_unstored = [&](const RoundStage& stage) {
      return !stage.get_status().is_cancelled && stage.get_meter().has_unstored_retries(job.spec.index);
    };
    return !job.lifecycle.has_outcome() && std::ranges::any_of(job.rounds, [&](const auto& round) {
      return std::ranges::any_of(round->stages, is_unstored);
    });
  };
  table_->wait_until([&] { return std::ranges::none_of(table_->list_jobs(), has_unstored_retries); },
                     Clock::now() + 1s);
}

bool BatchRun::is_output_missing(const JobEntry& job) const {
  const BatchSubmission& submission = table_->get_submission();
  return !submission.is_streaming && job.parts && job.lifecycle.has_ended() && job.lifecycle.has_succeeded() &&
         !services_.storage.has_output(get_output_id(submission, job.spec.index));
}

double BatchRun::measure_progress() const {
  const auto lock = table_->lock_jobs();
  double total_seconds = 0;
  double completed_seconds = 0;
  for (const auto& [index, seconds] : estimated_seconds_) {
    total_seconds += seconds;
    completed_seconds += seconds * measure_job_progress(table_->get_job(index), services_.scheduler);
  }
  return total_seconds > 0 ? completed_seconds / total_seconds : 0;
}

void BatchRun::wait_for_jobs(size_t ended_count, Duration timeout) const {
  const auto is_done = [&] {
    return durable_summary_.end_unix_ms != 0 ||
           std::cmp_greater(std::ranges::count_if(table_->list_jobs(), &JobLifecycle::has_ended, &JobEntry::lifecycle),
                            ended_count);
  };
  table_->wait_until(is_done, Clock::now() + timeout);
}

void BatchRun::cancel_jobs(std::optional<JobIndex> only_index) {
  std::vector<const JobLifecycle*> lifecycles;
  {
    const auto lock = table_->lock_jobs();
    const JobEntry* only_job = only_index ? &table_->get_job(*only_index) : nullptr;
    for (JobEntry& job : table_->list_jobs()) {
      if (only_job != nullptr && only_job != &job) continue;
      job.lifecycle.cancel_job(measure_times(job));
      lifecycles.push_back(&job.lifecycle);
    }
  }
  table_->get_signal()->notify_change();
  if (!table_->wait_until([&] { return std::ranges::all_of(lifecycles, &JobLifecycle::has_ended); },
                          Clock::now() + kCancellationTimeout)) {
    throw Error(ErrorCode::kUnavailable, "the cancellation is not durable yet");
  }
}

}  // namespace tercet
