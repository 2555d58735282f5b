#include "coordinator/jobs/plan_run.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/failpoint.h"
#include "base/message.h"

namespace tercet {
namespace {

// A plan that reads at most this much per worker may use the workers' interactive memory.
constexpr uint64_t kMaxInteractiveBytesPerWorker = 8 * kMiB;

// Waiting parts, and the shuffle files that they keep, are dirty pages. Past a tenth of a host's memory the kernel
// writes those to the disk, which slows the export that they wait for; see journal/sort-kernel-time.md.
uint64_t choose_max_waiting_part_bytes(const ClusterProfile& cluster) {
  const uint64_t disk_bytes =
      cluster.worker_count * std::min(cluster.free_disk_bytes / 5, 8 * cluster.memory_cap_bytes);
  if (!cluster.is_single_host) return disk_bytes;
  return std::min<uint64_t>(disk_bytes, std::max<uint64_t>(cluster.machine_memory_bytes / 128, 256 * kMiB));
}

}  // namespace

PlanRun::PlanRun(std::shared_ptr<JobTable> table, Plan plan, uint32_t plan_index,
                 std::shared_ptr<const DatasetSnapshot> snapshot, Scheduler& scheduler, MetadataStore& store,
                 bool is_resumed)
    : table_(std::move(table)),
      plan_(std::move(plan)),
      // The submission time tells apart two batches that reuse an expired ID.
      id_(std::format("{}/{}/{}", table_->record.id, table_->record.submit_unix_ms, plan_index)),
      scheduler_(scheduler),
      ledger_(store, std::format("{}{}/", get_ledger_prefix(table_->record.id), plan_index), is_resumed) {
  const BatchSubmission& record = table_->record;
  const JobSpec& first_job = table_->manifest.jobs.at(plan_.jobs.at(0));
  const uint64_t stored_bytes = record.datasets.at(first_job.dataset).stored_bytes;
  const ClusterProfile& cluster = record.cluster;
  const auto jobs =
      std::views::transform(plan_.jobs, [&](JobIndex index) -> auto& { return table_->manifest.jobs[index]; });
  const bool is_interactive = stored_bytes <= kMaxInteractiveBytesPerWorker * cluster.worker_count;
  const bool has_streamed_parts = record.is_streaming && std::ranges::any_of(jobs, &JobSpec::has_parts);
  scheduler.add_plan({.id = id_,
                      .batch_id = record.id,
                      .priority = first_job.priority,
                      .order = plan_index,
                      .is_interactive = is_interactive,
                      .has_streamed_parts = has_streamed_parts,
                      // Across machines a sort waits for the network, and other plans should use that time.
                      .yields_to_exports = cluster.is_single_host && !has_streamed_parts &&
                                           std::ranges::none_of(jobs, &JobSpec::deadline_seconds),
                      .max_waiting_part_bytes = choose_max_waiting_part_bytes(cluster),
                      .stall_timeout_seconds = table_->manifest.stall_timeout_seconds,
                      .snapshot = std::move(snapshot),
                      .signal = table_->signal});
  const std::scoped_lock lock(table_->mutex);
  for (const JobIndex index : plan_.jobs) {
    table_->jobs[index].ledger = &ledger_;
    table_->jobs[index].charged_round_count = ledger_.get_charge(index);
  }
}

void PlanRun::run_plan() {
  std::optional<Error> error;
  try {
    plan_.run(*this);
  } catch (const std::exception& exception) {
    error = convert_exception(exception);
  }
  scheduler_.close_plan(id_);
  {
    const std::scoped_lock lock(table_->mutex);
    for (const JobIndex index : plan_.jobs) {
      const auto& parts = table_->jobs[index].parts;
      if (parts && !parts->result.is_null()) continue;
      table_->end_job_with_error(index, error && error->get_code() == ErrorCode::kConflict ? "aborted" : "failed",
                                 error ? error->what() : "the plan ended without a result");
    }
  }
  wait_until([&] {
    return std::ranges::none_of(plan_.jobs, [&](JobIndex index) { return table_->jobs[index].document.is_null(); });
  });
  scheduler_.remove_plan(id_);
}

void PlanRun::wait_until(const std::function<bool()>& is_done) {
  while (true) {
    const uint64_t version = table_->signal->get_version();
    {
      const std::scoped_lock lock(table_->mutex);
      for (auto& [id, round] : rounds_) {
        if (round.is_cancelled ||
            std::ranges::any_of(round.jobs, [&](JobIndex job) { return !table_->jobs[job].outcome; }))
          continue;
        round.is_cancelled = true;
        scheduler_.cancel_stage(id_, id);
      }
      if (is_done()) return;
    }
    table_->signal->wait_for_change(version, 1s);
  }
}

StageDefinition PlanRun::define_stage(StageSpec stage) {
  const ClusterProfile& cluster = table_->record.cluster;
  check_invariant(stage.memory_bytes <= cluster.task_memory_bytes,
                  "{} asks for memory_bytes={}, above task_memory_bytes={}", stage.function, stage.memory_bytes,
                  cluster.task_memory_bytes);
  check_invariant(stage.parameters.size() <= cluster.max_parameter_bytes,
                  "{} has {} bytes of parameters, above max_parameter_bytes={}", stage.function,
                  stage.parameters.size(), cluster.max_parameter_bytes);
  const uint64_t parameter_hash = hash_bytes(stage.parameters, hash_bytes(view_bytes(stage.function)));
  return {.id = static_cast<StageId>(parameter_hashes_.size()),
          .parameter_hash = parameter_hash,
          .function = std::move(stage.function),
          .parameters = std::make_shared<Bytes>(std::move(stage.parameters)),
          .memory_bytes = stage.memory_bytes,
          .thread_count = std::clamp(stage.thread_count, 1U, cluster.thread_count)};
}

StageId PlanRun::define_scan(StageSpec stage) {
  StageDefinition definition = define_stage(std::move(stage));
  definition.is_scan = true;
  parameter_hashes_.push_back(definition.parameter_hash);
  scheduler_.add_stage(id_, std::move(definition));
  return parameter_hashes_.size() - 1;
}

void PlanRun::check_budgets(const RoundSpec& round) {
  bool is_refused = false;
  for (const JobIndex index : round.jobs) {
    JobProgress& job = table_->jobs.at(index);
    const uint32_t budget = table_->manifest.jobs[index].round_budget;
    if (job.outcome || job.get_used_round_count() < budget) continue;
    table_->end_job_with_error(index, "aborted",
                               std::format("round \"{}\" would be round {}, past the budget of rounds={}", round.name,
                                           job.get_used_round_count() + 1, budget));
    // Retries can use up a correct plan's budget; the round then goes on for its other jobs.
    is_refused |= job.charged_round_count == 0;
  }
  if (is_refused) throw_error(ErrorCode::kConflict, "the ledger refused round \"{}\" of a shared plan", round.name);
}

StageId PlanRun::start_round(RoundSpec round) {
  // Stands for job code that opens more rounds than it planned.
  if (!is_opening_extra_round_ && evaluate_failpoint("plan.extra_round")) {
    is_opening_extra_round_ = true;
    start_round({.name = "extra", .jobs = round.jobs, .stage = round.stage});
    is_opening_extra_round_ = false;
  }
  std::ranges::sort(round.jobs);
  std::unique_lock lock(table_->mutex);
  check_budgets(round);
  lock.unlock();
  StageDefinition definition = define_stage(std::move(round.stage));
  const StageId id = definition.id;
  definition.parameter_hash = hash_bytes(encode_message(round.task_parameters), definition.parameter_hash);
  for (const StageId input : round.inputs)
    definition.parameter_hash = mix_bits(definition.parameter_hash ^ parameter_hashes_.at(input));
  parameter_hashes_.push_back(definition.parameter_hash);
  evaluate_failpoint("round.before_open");
  ledger_.open_round(id, definition.parameter_hash);
  evaluate_failpoint("round.after_open");

  const size_t task_count = round.task_parameters.size();
  definition.jobs = round.jobs;
  definition.inputs = std::move(round.inputs);
  definition.prefetch = std::move(round.prefetch);
  definition.task_parameters = std::move(round.task_parameters);
  if (const auto* result = ledger_.find_result(id)) {
    definition.has_stored_reports = true;
    definition.stored_usage = result->usage;
  }
  if (round.part_output) {
    definition.part_word_count = round.part_output->layout.schema.get_word_count();
    definition.is_export_deferred = round.part_output->layout.has_rank;
    if (!table_->record.is_streaming) definition.stored_job_id = get_job_id(table_->record.id, round.part_output->job);
  }
  // Retries may have been charged while the ledger entry was written.
  lock.lock();
  check_budgets(round);
  scheduler_.add_stage(id_, std::move(definition));
  rounds_[id] = {round.name, round.jobs};
  for (const JobIndex index : round.jobs) {
    JobProgress& job = table_->jobs[index];
    if (job.outcome) continue;
    job.rounds.push_back(
        {id_, id, round.name, round.jobs.size(), std::ranges::contains(round.full_shuffle_jobs, index)});
    if (round.part_output && round.part_output->job == index)
      job.parts = {job.rounds.back(), round.part_output->layout, task_count};
  }
  table_->signal->notify_change();
  return id;
}

std::optional<std::vector<Bytes>> PlanRun::wait_for_round(StageId round) {
  if (const auto* result = ledger_.find_result(round)) return result->reports;
  RoundLedger::RoundResult result;
  wait_until([&] {
    return rounds_.at(round).is_cancelled || scheduler_.inspect_stage(id_, round, [&](const Stage& stage) {
      if (!stage.has_all_reports()) return false;
      result = {std::ranges::to<std::vector>(std::views::transform(stage.get_tasks(), &Stage::Task::report)),
                stage.usage};
      return true;
    });
  });
  uint64_t byte_count = 0;
  for (const auto& [job, usage] : result.usage.jobs) byte_count += usage.received_bytes;
  spdlog::info("round_closed plan={} round={:?} job_count={} bytes={} report_bytes={} milliseconds={}", id_,
               rounds_.at(round).name, rounds_.at(round).jobs.size(), byte_count, result.usage.report_bytes,
               result.usage.end_unix_ms - result.usage.start_unix_ms);
  evaluate_failpoint("round.after_barrier");
  ledger_.close_round(round, result);
  return std::move(result.reports);
}

void PlanRun::finish_job(JobIndex job, Json result) {
  const std::scoped_lock lock(table_->mutex);
  table_->end_job(job, {.state = "succeeded", .result = std::move(result)});
}

void PlanRun::finish_job_with_parts(JobIndex job, Json result, StageId round, std::vector<RankOffsets> rank_offsets) {
  const std::scoped_lock lock(table_->mutex);
  JobProgress& progress = table_->jobs.at(job);
  if (progress.outcome) return;
  check_invariant(progress.parts && progress.parts->round.stage == round, "stage {} did not write the parts of job {}",
                  round, job);
  result["part_count"] = progress.parts->part_count;
  progress.parts->result = std::move(result);
  progress.parts->rank_offsets = std::move(rank_offsets);
  table_->signal->notify_change();
}

void PlanRun::fail_job(JobIndex job, std::string message) {
  const std::scoped_lock lock(table_->mutex);
  table_->end_job_with_error(job, "failed", message);
}

}  // namespace tercet
