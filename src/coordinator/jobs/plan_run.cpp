#include "coordinator/jobs/plan_run.h"

#include <spdlog/spdlog.h>

#include "base/failpoint.h"
#include "base/message.h"
#include "catalog/table_file.h"
#include "coordinator/jobs/profiles.h"
#include "coordinator/jobs/stored_outputs.h"
#include "coordinator/summaries/plan_reuse_context.h"
#include "jobs/reuse/day_counts.h"
#include "planning/manifest_resolution.h"
#include "planning/time_pruning.h"
#include "record/value.h"

namespace tercet {
namespace {

// Any plan whose dataset has at most this much per worker may use the workers' interactive memory.
constexpr uint64_t kMaxInteractiveBytesPerWorker = 8 * kMiB;
// A checkpoint delays the next one by this time per attempt that it lists, which limits a plan to 400 KB/s in etcd.
constexpr auto kCheckpointDelayPerAttempt = 50us;
constexpr Duration kMaxCheckpointDelay = 500ms;

std::vector<uint32_t> compute_report_hashes(std::span<const Bytes> reports) {
  return {std::from_range, std::views::transform(reports, compute_report_hash)};
}

bool has_traffic(const StageMeasurement& checkpoint, uint64_t JobMeasurement::* field) {
  return std::ranges::any_of(checkpoint.jobs, [&](const auto& entry) { return entry.second.*field > 0; });
}

bool may_have_read_input(const StageMeasurement& checkpoint) {
  return has_traffic(checkpoint, &JobMeasurement::transferred_bytes) || !checkpoint.unmeasured_attempts.empty();
}

// These two return a JobEntry::separation_key. The first sorts the jobs without a stored table before the others.
std::string get_table_set_key(const JobSpec& job) {
  std::string key = "tables";
  for (const std::string& name : list_stored_table_names(job)) key += ' ' + name;
  return key;
}

std::string get_single_job_key(const JobSpec& job) { return format_text("job {:010}", job.index); }

// Each release numbers a batch's plans from 0, and a revision belongs to one release.
std::string get_plan_name(uint32_t plan_index, uint32_t revision) {
  return revision == 0 ? std::to_string(plan_index) : format_text("{}.{}", plan_index, revision);
}

}  // namespace

PlanRun::PlanRun(const LeaderServices& services, std::shared_ptr<JobTable> table, Plan plan, uint32_t plan_index,
                 uint32_t revision, std::shared_ptr<const DatasetSnapshot> snapshot, bool is_resumed,
                 BatchSpaceAccount& space, uint64_t initial_summary_bytes)
    : table_(std::move(table)),
      submission_(table_->get_submission()),
      services_(services),
      space_(space),
      revision_(revision),
      cluster_(table_->get_cluster_profile(revision)),
      dataset_(table_->get_planning_inputs()->datasets.at(table_->get_manifest().jobs.at(plan.jobs.at(0)).dataset)),
      plan_(std::move(plan)),
      // The submission time tells apart two batches that reuse an expired ID.
      id_(format_text("{}/{}/{}", submission_.id, submission_.submit_unix_ms, get_plan_name(plan_index, revision))),
      scheduler_(services.scheduler),
      ledger_(services.store,
              format_text("{}{}/{}/", get_ledger_prefix(submission_.id), submission_.instance_id,
                          get_plan_name(plan_index, revision)),
              is_resumed, !submission_.is_query()) {
  const Manifest& manifest = table_->get_manifest();
  TimePruner pruner(dataset_);
  for (const JobIndex index : plan_.jobs) time_bounds_[index] = pruner.get_job_bounds(manifest.jobs[index]);
  for (const JobIndex index : plan_.jobs) {
    if (const auto lock = table_->lock_jobs(); submission_.repair && find_job(index) != nullptr)
      skipped_stages_.append_range(submission_.repair->jobs.at(index).output.value().skipped_stages);
  }
  const JobSpec& first_job = manifest.jobs[plan_.jobs[0]];
  if (const auto lock = table_->lock_jobs(); first_job.is_incremental && first_job.has_parts) {
    if (auto entry = table_->get_sort_reuses(revision).extract(first_job.index))
      sort_reuse_ = std::move(entry.mapped());
  }
  if (first_job.is_incremental) {
    space_owner_->batch_id = submission_.id;
    space_owner_->priority = first_job.priority;
    const auto wait_while_active = [this](const std::function<bool()>& is_done) {
      wait_until([&] { return have_all_jobs_ended() || is_done(); });
    };
    reuse_context_ = std::make_unique<PlanReuseContext>(
        services.summaries, space_owner_, submission_.instance_id + id_, manifest, first_job.dataset, snapshot,
        initial_summary_bytes, std::bind_front(&PlanRun::record_decision, this), wait_while_active);
  }
  bool is_interactive = dataset_.stored_bytes <= kMaxInteractiveBytesPerWorker * cluster_.worker_count;
  if (const auto lock = table_->lock_jobs(); const JobEntry* job = find_job(first_job.index))
    is_interactive |= job->is_interactive;
  scheduler_.add_plan({.id = id_,
                       .batch_id = get_instance_name(submission_),
                       .priority = first_job.priority,
                       .order = plan_index,
                       .is_interactive = is_interactive,
                       .stall_timeout_seconds = manifest.stall_timeout_seconds,
                       .snapshot = std::move(snapshot),
                       .signal = table_->get_signal(),
                       .batch_where = first_job.batch_where,
                       .has_permit_request = has_permit_request_});
}

void PlanRun::run_plan() {
  Error error(ErrorCode::kInternal, "the plan ended without a result");
  bool has_failed = false;
  try {
    plan_.run(*this);
  } catch (const std::exception& exception) {
    error = convert_exception(exception);
    has_failed = error.get_code() != ErrorCode::kConflict;
  }
  reuse_context_.reset();
  scheduler_.close_plan(id_);
  const OutcomeKind kind = error.get_code() == ErrorCode::kConflict ? OutcomeKind::kAborted : OutcomeKind::kFailed;
  for (const JobIndex index : plan_.jobs) {
    update_job(index, [&](JobEntry& job) {
      if (submission_.repair && job.parts) finish_repair(job);
      if (job.lifecycle.get_state() == JobState::kRunning &&
          !(has_failed && try_separate_job(job, get_single_job_key(job.spec))))
        job.lifecycle.end_with_error(kind, error.what());
    });
  }
  wait_until([&] { return have_all_jobs_ended(); });
  scheduler_.remove_plan(id_);
}

JobEntry* PlanRun::find_job(JobIndex index) {
  JobEntry* job = table_->find_job(index);
  return job != nullptr && job->revision == revision_ ? job : nullptr;
}

JobEntry* PlanRun::find_active_job(JobIndex index) {
  JobEntry* job = find_job(index);
  return job != nullptr && !job->lifecycle.has_outcome() ? job : nullptr;
}

// Many tasks use less memory than they declare, so a plan is kept until it fails. A repair needs the original parts.
bool PlanRun::needs_revision(const StageStatus& status) const {
  return (status.failure || status.stall_reason.contains("out of memory")) && !submission_.repair &&
         try_lower_memory_cap(services_, cluster_);
}

bool PlanRun::try_separate_job(JobEntry& job, std::string key) {
  if (plan_.jobs.size() == 1 || submission_.repair || !job.can_be_revised() ||
      job.measure_discarded_work(scheduler_).shuffle_count + job.estimate.planned_rounds > job.spec.round_budget)
    return false;
  job.needs_revision = true;
  job.separation_key = std::move(key);
  return true;
}

bool PlanRun::has_several_table_sets() const {
  const std::vector<JobSpec>& jobs = table_->get_manifest().jobs;
  const std::string first_key = get_table_set_key(jobs[plan_.jobs[0]]);
  return std::ranges::any_of(plan_.jobs, [&](JobIndex index) { return get_table_set_key(jobs[index]) != first_key; });
}

bool PlanRun::have_all_jobs_ended() {
  return std::ranges::all_of(plan_.jobs, [&](JobIndex index) {
    const JobEntry* job = find_job(index);
    return job == nullptr || job->lifecycle.has_ended();
  });
}

std::span<const JobIndex> PlanRun::get_dependent_jobs(const RoundStage& stage) const {
  if (std::ranges::contains(skipped_stages_, stage.get_id())) return {};
  // A repair derives the original parameters only if the plan sees the reports of the other jobs' earlier rounds too.
  const bool serves_whole_plan = submission_.repair && !part_stages_.contains(stage.get_id());
  if (serves_whole_plan) return plan_.jobs;
  return stage.get_jobs();
}

bool PlanRun::is_stage_needed(const RoundStage& stage) {
  return std::ranges::any_of(get_dependent_jobs(stage),
                             [&](JobIndex index) { return find_active_job(index) != nullptr; });
}

bool PlanRun::is_stage_needed_after_failover(const RoundStage& stage) {
  return std::ranges::any_of(get_dependent_jobs(stage), [&](JobIndex index) {
    const JobEntry* job = table_->find_job(index);
    return job != nullptr && !job->lifecycle.has_ended() && job->durable_revision <= revision_;
  });
}

void PlanRun::check_stages() {
  const auto lock = table_->lock_jobs();
  if (have_all_jobs_ended()) return;
  // Until a success is durable, a new leader needs the stage's attempts, or it would repeat and charge the shuffle.
  const auto is_success_pending = [&](JobIndex index) {
    const JobEntry* job = find_job(index);
    return job != nullptr && job->lifecycle.has_succeeded() && !job->lifecycle.has_ended();
  };
  bool is_stalled = false;
  for (const auto& [id, stage] : stages_) {
    if (stage->get_status().is_cancelled) continue;
    if (!is_stage_needed(*stage) && std::ranges::none_of(stage->get_jobs(), is_success_pending))
      scheduler_.cancel_stage(id_, id);
    stage->poll_status(scheduler_);
    is_stalled |= !stage->get_status().stall_reason.empty();
    const std::optional<StageFailure>& failure = stage->get_status().failure;
    const bool is_outdated = needs_revision(stage->get_status());
    if (!failure && !is_outdated) continue;
    // Any other abort is caused by the cluster or by a table of all the plan's jobs, and would recur for each job.
    const bool separates_by_tables =
        failure && failure->message.contains(kUnreadableTableMessage) && has_several_table_sets();
    for (const JobIndex index : stage->get_jobs()) {
      JobEntry* job = find_active_job(index);
      if (job == nullptr) continue;
      if (is_outdated && job->can_be_revised()) {
        job->needs_revision = true;
        continue;
      }
      if (!failure || (!submission_.repair && job->try_replace_lost_summary(failure->message))) continue;
      if ((separates_by_tables || !failure->is_abort) &&
          try_separate_job(*job, separates_by_tables ? get_table_set_key(job->spec) : get_single_job_key(job->spec)))
        continue;
      job->lifecycle.end_with_error(failure->is_abort ? OutcomeKind::kAborted : OutcomeKind::kFailed, failure->message);
    }
  }
  space_owner_->is_stalled = is_stalled;
  stall_time_ = is_stalled ? std::optional(stall_time_.value_or(Clock::now())) : std::nullopt;
  // A stage that goes on for other jobs must not wait for the export of a job that has an outcome.
  for (auto& [id, outputs] : part_stages_) {
    for (auto output = outputs.begin(); output != outputs.end() && !stages_.at(id)->get_status().is_cancelled;) {
      if (find_active_job(output->first) != nullptr) {
        ++output;
      } else {
        output->second.acknowledge_all_parts(scheduler_);
        output = outputs.erase(output);
      }
    }
  }
}

void PlanRun::write_checkpoints() {
  const std::scoped_lock checkpoint_lock(checkpoint_mutex_);
  auto lock = table_->lock_jobs();
  *has_permit_request_ = false;
  if (have_all_jobs_ended()) return;
  std::vector<LedgerCheckpoint> checkpoints;
  int64_t attempt_count = 0;
  for (const auto& [id, stage] : stages_) {
    if (!stage->get_meter().has_full_shuffle() || stage->get_status().is_cancelled) continue;
    stage->poll_status(scheduler_);
    std::optional<LedgerCheckpoint> checkpoint = stage->take_checkpoint();
    if (!checkpoint) continue;
    attempt_count += std::ssize(checkpoint->measurement.unmeasured_attempts);
    checkpoints.push_back(std::move(*checkpoint));
  }
  if (checkpoints.empty()) return;
  lock.unlock();
  next_checkpoint_time_ =
      Clock::now() + std::min<Clock::duration>(attempt_count * kCheckpointDelayPerAttempt, kMaxCheckpointDelay);
  evaluate_failpoint("round.before_checkpoint");
  ledger_.write_checkpoints(checkpoints);
  evaluate_failpoint("round.after_checkpoint");
  spdlog::debug("checkpoints_written plan={} stage_count={} attempt_count={}", id_, checkpoints.size(), attempt_count);
  lock.lock();
  if (have_all_jobs_ended()) return;
  for (const auto& [id, measurement] : checkpoints) stages_.at(id)->confirm_checkpoint(scheduler_, measurement);
}

void PlanRun::close_ledger() {
  ledger_.close_ledger();
  const BatchUsage usage = scheduler_.get_batch_usage(get_instance_name(submission_));
  space_.release_scratch_files(static_cast<double>(usage.io.scratch_written_bytes), Clock::now());
}

void PlanRun::wait_until(const std::function<bool()>& is_done) {
  while (true) {
    bool has_ended = false;
    table_->wait_until([&] {
      has_ended = is_done();
      return has_ended || *has_permit_request_;
    });
    if (has_ended) return;
    std::this_thread::sleep_until(next_checkpoint_time_.load());
    try {
      write_checkpoints();
    } catch (const std::exception& error) {  // The tasks repeat their requests.
      spdlog::warn("checkpoints_not_written plan={} error={:?}", id_, std::string_view(error.what()));
    }
  }
}

StageDefinition PlanRun::define_stage(StageSpec stage) const {
  check_invariant(stage.memory_bytes <= cluster_.task_memory_bytes,
                  "{} asks for memory_bytes={}, above task_memory_bytes={}", stage.function, stage.memory_bytes,
                  cluster_.task_memory_bytes);
  check_invariant(stage.parameters.size() <= cluster_.max_parameter_bytes,
                  "{} has {} bytes of parameters, above max_parameter_bytes={}", stage.function,
                  stage.parameters.size(), cluster_.max_parameter_bytes);
  uint64_t parameter_hash = hash_bytes(stage.parameters, hash_bytes(view_bytes(stage.function)));
  if (!stage.slicing.slices.empty()) parameter_hash = hash_bytes(encode_message(stage.slicing), parameter_hash);
  return {.id = static_cast<StageId>(parameter_hashes_.size()),
          .parameter_hash = parameter_hash,
          .function = std::move(stage.function),
          .parameters = std::make_shared<Bytes>(std::move(stage.parameters)),
          .memory_bytes = stage.memory_bytes,
          .thread_count = std::clamp(stage.thread_count, 1U, cluster_.thread_count),
          .block_kind = stage.block_kind,
          .has_fixed_output_size = stage.has_fixed_output_size,
          .slicing = std::move(stage.slicing)};
}

Bytes PlanRun::record_decision(const std::function<Bytes()>& decide) {
  const StageId id = parameter_hashes_.size();
  parameter_hashes_.emplace_back();
  if (ledger_.find_result(id) != nullptr) return std::move(ledger_.read_reports(id).value().at(0));
  Bytes decision = decide();
  ledger_.close_stage(id, {.reports = std::vector<Bytes>{decision}});
  return decision;
}

StageId PlanRun::define_scan(StageSpec stage) {
  std::vector<WordBounds> job_bounds;
  for (const JobIndex job : stage.jobs.empty() ? plan_.jobs : stage.jobs) job_bounds.push_back(time_bounds_.at(job));
  stage.memory_bytes += plan_.batch_filter_bytes;
  if (sort_reuse_ && (sort_reuse_->is_restricted || stage.slicing.count_boundaries))
    stage.slicing.slices = {sort_reuse_->extent};
  StageDefinition definition = define_stage(std::move(stage));
  definition.is_scan = true;
  for (const WordBounds bounds : merge_time_bounds(std::move(job_bounds)))
    definition.time_intervals.push_back({decode_i64(bounds.minimum), decode_i64(bounds.maximum)});
  // The counts are of whole slices.
  if (definition.slicing.count_boundaries) definition.time_intervals.clear();
  parameter_hashes_.push_back(definition.parameter_hash);
  scheduler_.add_stage(id_, std::move(definition));
  return parameter_hashes_.size() - 1;
}

// Returns StageDefinition::report_hashes, from the ledger or from the job that is being repaired.
std::vector<uint32_t> PlanRun::read_report_hashes(const RoundSpec& round, StageId id) const {
  if (const auto reports = ledger_.find_result(id) != nullptr ? ledger_.read_reports(id) : std::nullopt)
    return compute_report_hashes(*reports);
  const size_t task_count = round.task_parameters.size();
  for (const PartOutput& output : round.part_outputs) {
    if (!submission_.repair || !submission_.repair->jobs.contains(output.job)) continue;
    const std::span hashes = submission_.repair->jobs.at(output.job).output.value().report_hashes;
    if (output.first_part_index + task_count <= hashes.size())
      return {std::from_range, hashes.subspan(output.first_part_index, task_count)};
  }
  return std::vector<uint32_t>(task_count);
}

void PlanRun::record_report_hashes(StageId id, std::span<const Bytes> reports) {
  const auto lock = table_->lock_jobs();
  if (!submission_.is_streaming || !part_stages_.contains(id)) return;
  const std::vector<uint32_t> hashes = compute_report_hashes(reports);
  for (const auto& [index, stage] : part_stages_.at(id)) {
    if (JobEntry* job = find_active_job(index)) job->parts.value().set_report_hashes(stage.first_part_index, hashes);
  }
}

StageDefinition PlanRun::define_round_stage(RoundSpec& round) const {
  StageDefinition definition = define_stage(std::move(round.stage));
  definition.parameter_hash = hash_bytes(encode_message(round.task_parameters), definition.parameter_hash);
  for (const StageId input : round.inputs)
    definition.parameter_hash = mix_bits(definition.parameter_hash ^ parameter_hashes_.at(input));
  definition.jobs = round.jobs;
  definition.inputs = round.inputs;
  definition.first_partition = round.first_partition;
  definition.input_shares = round.input_shares;
  if (!round.part_outputs.empty()) definition.report_hashes = read_report_hashes(round, definition.id);
  definition.task_parameters = std::move(round.task_parameters);
  definition.is_repair = submission_.repair && !round.part_outputs.empty();
  definition.has_stored_reports = ledger_.find_result(definition.id) != nullptr || definition.is_repair;
  for (const PartOutput& output : round.part_outputs) {
    definition.parts.push_back({.job = output.job,
                                .word_count = static_cast<uint32_t>(output.layout.schema.get_word_count()),
                                .stored_job_id = submission_.is_streaming ? "" : get_output_id(submission_, output.job),
                                .is_export_deferred = output.layout.has_rank,
                                .expected_bytes = output.part_bytes,
                                .layout = output.layout,
                                .needs_checksum = !round.has_part_checksums});
    // Only the exporter needs the labels.
    for (PartitionLevel& level : definition.parts.back().layout.partition_levels) level.labels = {};
  }
  return definition;
}

void PlanRun::check_budgets(const RoundSpec& round) {
  bool is_refused = false;
  for (const JobIndex index : round.jobs) {
    JobEntry* job = find_active_job(index);
    if (job == nullptr) continue;
    job->lifecycle.check_round_budget(round.name);
    // Retries can use up a correct plan's budget; the round then goes on for its other jobs.
    is_refused |= job->lifecycle.has_outcome() && !job->lifecycle.has_retry_charge();
  }
  if (is_refused) throw_error(ErrorCode::kConflict, "the ledger refused round \"{}\" of a shared plan", round.name);
}

std::optional<uint32_t> PlanRun::count_spare_rounds(const RoundSpec& round, StageId id) {
  const StageMeasurement checkpoint = ledger_.get_checkpoint(id);
  // The scheduler does not know which tasks an earlier leader has repeated.
  const bool was_retried = checkpoint.retry_count > 0 || has_traffic(checkpoint, &JobMeasurement::retry_bytes);
  // Nor does it count the loss of that leader's outputs, whose repetition can take one round.
  const uint32_t reserved_count = may_have_read_input(checkpoint) ? 1 : 0;
  std::optional<uint32_t> min_count;
  for (const JobIndex index : round.shares_shuffle ? round.jobs : round.full_shuffle_jobs) {
    const JobEntry* job = find_active_job(index);
    if (job == nullptr) continue;
    const uint32_t count =
        was_retried || job->lifecycle.has_retry_charge() ? 0 : job->spec.round_budget - job->estimate.planned_rounds;
    min_count = std::min(min_count.value_or(count), count);
  }
  return min_count.transform([&](uint32_t count) { return count - std::min(count, reserved_count); });
}

StageId PlanRun::start_counting_round(RoundSpec round) {
  const RoundSpec window = plan_count_window(*this, round, dataset_.schema);
  const StageId id = start_round(std::move(round));
  const StageId window_id = start_round(window);
  release_stage(window.inputs.front());
  if (const std::optional<std::vector<Bytes>> reports = wait_for_round(window_id)) {
    for (const JobIndex index : plan_.jobs) {
      const auto counts = decode_day_counts(reports->front(), time_bounds_.at(index));
      update_job(index, [&](JobEntry& job) { set_scanned_counts(job.reuse.value(), counts); });
    }
  }
  return id;
}

StageId PlanRun::start_round(RoundSpec round) {
  if (sort_reuse_ && round.part_outputs.empty() && !std::exchange(has_count_window_, true))
    return start_counting_round(std::move(round));
  // Stands for job code that opens more rounds than it planned.
  if (!is_opening_extra_round_ && round.window_index == 0 && evaluate_failpoint("plan.extra_round")) {
    is_opening_extra_round_ = true;
    start_round({.name = "extra", .jobs = round.jobs, .stage = round.stage});
    is_opening_extra_round_ = false;
  }
  std::ranges::sort(round.jobs);
  if (const auto lock = table_->lock_jobs(); round.is_repetition)
    round.window_index = latest_rounds_.at(round.jobs.at(0))->window_count++;
  if (const auto lock = table_->lock_jobs(); round.window_index == 0) check_budgets(round);
  StageDefinition definition = define_round_stage(round);
  const StageId id = definition.id;
  parameter_hashes_.push_back(definition.parameter_hash);
  if (!round.has_part_checksums) appended_checksum_counts_[id] = round.part_outputs.size();
  for (const StageId input : round.inputs) consumers_[input].push_back(id);
  evaluate_failpoint("round.before_open");
  ledger_.open_stage(id, definition.parameter_hash);
  evaluate_failpoint("round.after_open");
  for (const StageId stage : std::exchange(deferred_releases_, {})) release_stage(stage);

  const auto lock = table_->lock_jobs();
  track_stage(round, definition);
  definition.spare_round_count = count_spare_rounds(round, id);
  StageMeasurement checkpoint = ledger_.get_checkpoint(id);
  definition.has_earlier_traffic = may_have_read_input(checkpoint);
  definition.unmeasured_attempts = std::move(checkpoint.unmeasured_attempts);
  scheduler_.add_stage(id_, std::move(definition));
  evaluate_failpoint("round.after_add_stage");
  table_->get_signal()->notify_change();
  return id;
}

void PlanRun::track_stage(const RoundSpec& round, const StageDefinition& definition) {
  const StageId id = definition.id;
  if (round.window_index == 0) {
    rounds_.push_back(std::make_shared<BudgetRound>(round.name, round.window_count));
    for (const JobIndex index : round.jobs) latest_rounds_[index] = rounds_.back();
  }
  const std::shared_ptr<BudgetRound> budget_round = latest_rounds_[round.jobs.at(0)];
  check_invariant(budget_round && budget_round->stages.size() == round.window_index &&
                      round.window_index < budget_round->window_count &&
                      std::ranges::all_of(
                          round.jobs, [&](JobIndex job) { return latest_rounds_[job] == budget_round; }),
                  "window_index={} of round \"{}\" does not continue its jobs' latest round", round.window_index,
                  round.name);
  stages_[id] = &budget_round->stages.emplace_back(
      id_, id, round, StageMeter(round, ledger_.get_checkpoint(id), ledger_.find_result(id)));
  for (const JobIndex index : round.jobs) {
    JobEntry* job = find_active_job(index);
    if (job == nullptr || round.window_index > 0) continue;
    // This checks the budget again, since retries may have been charged while the ledger entry was written.
    job->lifecycle.open_round(round.name);
    if (round.extends_plan) ++job->estimate.planned_rounds;
    if (!job->lifecycle.has_outcome()) job->rounds.push_back(budget_round);
  }
  for (const auto [output_index, output] : std::views::enumerate(round.part_outputs)) {
    const PartStage stage{.plan_id = id_,
                          .stage = id,
                          .parameter_hash = definition.parameter_hash,
                          .output_index = static_cast<uint32_t>(output_index),
                          .first_part_index = output.first_part_index,
                          .part_count = static_cast<uint32_t>(definition.task_parameters.size())};
    part_stages_[id][output.job] = stage;
    JobEntry* job = find_active_job(output.job);
    if (job == nullptr) continue;
    if (!job->parts) job->parts.emplace(output.layout, output.part_count > 0 ? output.part_count : stage.part_count);
    job->parts->add_stage(stage);
  }
}

std::optional<std::vector<Bytes>> PlanRun::wait_for_round(StageId round) {
  std::optional<std::vector<Bytes>> reports = wait_for_reports(round);
  if (!reports) {
    const auto lock = table_->lock_jobs();
    if (!part_stages_.contains(round)) skipped_stages_.push_back(round);
    return reports;
  }
  record_report_hashes(round, *reports);
  for (Bytes& report : *reports) report.resize(report.size() - appended_checksum_counts_[round] * sizeof(uint64_t));
  return reports;
}

std::optional<std::vector<Bytes>> PlanRun::wait_for_reports(StageId round) {
  if (ledger_.find_result(round) != nullptr) return ledger_.read_reports(round);
  if (const auto lock = table_->lock_jobs(); submission_.repair && part_stages_.contains(round)) return std::nullopt;
  wait_until(
      [&] { return !is_stage_needed(*stages_.at(round)) || scheduler_.get_stage_status(id_, round).has_all_reports; });
  StageResult result;
  if (const auto lock = table_->lock_jobs(); is_stage_needed(*stages_.at(round))) {
    stages_.at(round)->poll_usage(scheduler_);
    result = {.reports = scheduler_.take_reports(id_, round),
              .measurement = stages_.at(round)->get_meter().build_ledger_measurement()};
  }
  const StageMeasurement& measurement = result.measurement;
  uint64_t byte_count = 0;
  for (const auto& [job, job_measurement] : measurement.jobs) byte_count += job_measurement.received_bytes;
  spdlog::info("round_closed plan={} stage={} job_count={} bytes={} report_bytes={} milliseconds={}", id_, round,
               measurement.jobs.size(), byte_count, measurement.report_bytes,
               measurement.end_unix_ms - measurement.start_unix_ms);
  evaluate_failpoint("round.after_barrier");
  // The ledger may record a round without reports only once the outcomes or revisions of its jobs are durable.
  if (!result.reports) wait_until([&] { return !is_stage_needed_after_failover(*stages_.at(round)); });
  ledger_.close_stage(round, result);
  return std::move(result.reports);
}

void PlanRun::release_stage(StageId stage) {
  if (ledger_.has_unwritten_result(stage)) return deferred_releases_.push_back(stage);
  scheduler_.release_stage(id_, stage);
}

void PlanRun::wait_for_release(StageId stage) {
  const auto is_export_deferred = [&](JobIndex index) {
    const JobEntry* job = find_active_job(index);
    return submission_.is_streaming && job != nullptr && job->parts && job->parts->get_layout().has_rank;
  };
  wait_until([&] {
    return std::ranges::all_of(consumers_.at(stage), [&](StageId consumer) {
      const StageStatus status = scheduler_.get_stage_status(id_, consumer);
      // Parts with ranks are exported only after the plan's last window.
      return status.is_settled || !is_stage_needed(*stages_.at(consumer)) ||
             (status.has_all_reports && std::ranges::any_of(stages_.at(consumer)->get_jobs(), is_export_deferred));
    });
  });
}

void PlanRun::update_job(JobIndex index, const std::function<void(JobEntry&)>& update) {
  const auto lock = table_->lock_jobs();
  if (JobEntry* job = find_active_job(index)) {
    update(*job);
    table_->get_signal()->notify_change();
  }
}

void PlanRun::record_selected_count(JobIndex job, int64_t net_record_count) {
  update_job(job, [&](JobEntry& entry) {
    entry.has_selected_count = true;
    if (entry.reuse) net_record_count += entry.reuse->kept_selected_count;
    const uint64_t min_count = entry.spec.min_record_count;
    if (min_count == 0 || std::cmp_greater_equal(net_record_count, min_count)) return;
    entry.lifecycle.end_with_error(
        OutcomeKind::kFailed,
        format_text("it selected {} records, net of retractions, which is below min_record_count={}", net_record_count,
                    min_count));
  });
}

void PlanRun::add_report_field(JobIndex job, const std::string& name, const Json& value) {
  update_job(job, [&](JobEntry& entry) { entry.report_fields[name] = value; });
}

void PlanRun::verify_completion(JobEntry& job) {
  check_invariant(job.spec.min_record_count == 0 || job.has_selected_count,
                  "the plan did not count the records for min_record_count={}", job.spec.min_record_count);
  // The supervisor, which checks the deadline too, may be waiting for etcd.
  job.lifecycle.check_timeouts({.elapsed_seconds = table_->get_elapsed_seconds()});
  job.poll_shuffles(scheduler_);
  job.charge_retries();
}

void PlanRun::finish_job(JobIndex job, Json result) {
  std::string result_text = format_json(std::exchange(result, nullptr));
  result_text.shrink_to_fit();
  update_job(job, [&](JobEntry& entry) {
    verify_completion(entry);
    if (entry.lifecycle.has_outcome()) return;
    entry.result_text = std::move(result_text);
    entry.lifecycle.end_job({});
  });
}

void PlanRun::finish_job_with_parts(JobIndex job, Json result, StageId round, std::vector<RankOffsets> rank_offsets) {
  update_job(job, [&](JobEntry& entry) {
    check_invariant(entry.parts && part_stages_.contains(round), "stage {} wrote no parts of job {}", round, job);
    verify_completion(entry);
    entry.parts->set_skipped_stages(skipped_stages_);
    entry.parts->set_result(std::move(result), std::move(rank_offsets));
    entry.lifecycle.apply_event(JobEvent::kPartsVerified);
  });
}

void PlanRun::finish_repair(JobEntry& job) {
  const JobRecord& original = submission_.repair->jobs.at(job.spec.index);
  if (job.parts->try_restore_result(*original.output, Json::parse(original.report_text).at("result"))) {
    job.lifecycle.apply_event(JobEvent::kPartsVerified);
  } else {
    job.lifecycle.end_with_error(OutcomeKind::kAborted,
                                 "its parts can no longer be computed with their original boundaries; " +
                                     format_rerun_command(submission_) + " computes all of them");
  }
}

void PlanRun::fail_job(JobIndex job, std::string message) {
  update_job(job, [&](JobEntry& entry) { entry.lifecycle.end_with_error(OutcomeKind::kFailed, message); });
}

void PlanRun::refuse_job(JobIndex job, std::string message) {
  update_job(job, [&](JobEntry& entry) { entry.lifecycle.end_with_error(OutcomeKind::kRefused, message); });
}

void PlanRun::reserve_disk_space(JobIndex job, const DiskDemand& demand) {
  const bool is_replay = ledger_.find_result(parameter_hashes_.size() - 1) != nullptr;
  update_job(job, [&](JobEntry& entry) { disk_space_handler_(is_replay, entry, demand); });
}

}  // namespace tercet
