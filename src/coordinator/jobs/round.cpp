#include "coordinator/jobs/round.h"

#include <ranges>

#include "coordinator/scheduling/scheduler.h"

namespace tercet {
namespace {

// A shuffle's retry charge is updated at least this often.
constexpr size_t kUsagePollsPerStage = 32;

}  // namespace

RoundStage::RoundStage(std::string plan_id, StageId id, const RoundSpec& round, StageMeter meter)
    : plan_id_(std::move(plan_id)), id_(id), jobs_(round.jobs), inputs_(round.inputs), meter_(std::move(meter)) {}

void RoundStage::poll_status(Scheduler& scheduler) {
  status_ = scheduler.get_stage_status(plan_id_, id_);
  const bool has_advanced =
      status_.reported_count > metered_status_.reported_count + status_.task_count / kUsagePollsPerStage;
  if (meter_.has_full_shuffle() &&
      (has_advanced || status_.has_all_reports || status_.retry_count != metered_status_.retry_count ||
       status_.permit_request_count != metered_status_.permit_request_count)) {
    poll_usage(scheduler);
  }
}

void RoundStage::poll_usage(Scheduler& scheduler) {
  status_ = scheduler.get_stage_status(plan_id_, id_);
  const bool has_changed = status_.reported_count != metered_status_.reported_count ||
                           status_.repaired_count != metered_status_.repaired_count ||
                           status_.retry_count != metered_status_.retry_count ||
                           status_.permit_request_count != metered_status_.permit_request_count;
  if (!has_changed && status_.reported_count > 0) return;
  metered_status_ = status_;
  meter_.update_usage(scheduler.get_stage_usage(plan_id_, id_));
  needs_checkpoint_ |= has_changed && meter_.has_full_shuffle();
}

double RoundStage::measure_progress(Scheduler& scheduler) const {
  if (status_.has_all_reports || status_.is_cancelled) return 1;
  if (status_.progress > 0) return (1 + status_.progress) / 2;
  double input_progress = 0;
  for (const StageId input : inputs_) input_progress += scheduler.get_stage_status(plan_id_, input).progress;
  return input_progress / std::max<double>(inputs_.size(), 1) / 2;
}

std::optional<LedgerCheckpoint> RoundStage::take_checkpoint() {
  if (!needs_checkpoint_) return std::nullopt;
  needs_checkpoint_ = false;
  LedgerCheckpoint checkpoint{.stage = id_, .measurement = meter_.build_ledger_measurement()};
  std::erase_if(checkpoint.measurement.jobs, [&](const auto& entry) { return !meter_.charges_retries(entry.first); });
  for (auto& [job, measurement] : checkpoint.measurement.jobs) measurement.worker_bytes.clear();
  return checkpoint;
}

void RoundStage::confirm_checkpoint(Scheduler& scheduler, const StageMeasurement& checkpoint) {
  meter_.record_stored_checkpoint(checkpoint);
  if (checkpoint.unmeasured_attempts.empty()) return;
  scheduler.grant_input_permits(plan_id_, id_,
                                std::vector(std::from_range, checkpoint.unmeasured_attempts | std::views::keys));
}

size_t BudgetRound::count_probe_windows(JobIndex job) const {
  const auto is_shuffle = [&](const RoundStage& stage) { return stage.get_meter().is_full_shuffle(job); };
  return std::ranges::find_if(stages, is_shuffle) - stages.begin();
}

JobMeasurement BudgetRound::measure_job(JobIndex job) const {
  JobMeasurement total;
  for (const RoundStage& stage : stages) {
    const auto& jobs = stage.get_meter().get_measurement().jobs;
    if (jobs.contains(job)) add_measurement(total, jobs.at(job));
  }
  return total;
}

uint64_t BudgetRound::count_repeated_shuffles(JobIndex job, uint64_t JobMeasurement::* repeated_bytes) const {
  if (!is_full_shuffle(job)) return 0;
  uint64_t retry_bytes = 0;
  uint64_t input_bytes = 0;
  uint64_t received_bytes = 0;
  uint64_t measured_window_count = 0;
  uint64_t ended_window_count = 0;
  const size_t probe_count = count_probe_windows(job);
  uint64_t job_window_count = window_count - probe_count;
  for (const RoundStage& stage : stages | std::views::drop(probe_count)) {
    if (!stage.has_job(job)) --job_window_count;
    const auto& jobs = stage.get_meter().get_measurement().jobs;
    if (!jobs.contains(job)) continue;
    retry_bytes += jobs.at(job).*repeated_bytes;
    input_bytes += jobs.at(job).input_bytes;
    measured_window_count += jobs.at(job).input_bytes > 0 || stage.get_status().has_all_reports ? 1 : 0;
    received_bytes += jobs.at(job).received_bytes;
    ended_window_count += stage.get_meter().get_measurement().end_unix_ms != 0 ? 1 : 0;
  }
  // The inputs' size is only an estimate, since tasks need not read all of it.
  if (ended_window_count == job_window_count && received_bytes > 0) return retry_bytes / received_bytes;
  // A window whose input does not exist yet is taken to be as large as the others.
  return input_bytes == 0 ? 0 : retry_bytes * measured_window_count / (input_bytes * job_window_count);
}

uint64_t count_repeated_shuffles(std::span<const std::shared_ptr<BudgetRound>> rounds, JobIndex job,
                                 uint64_t JobMeasurement::* repeated_bytes) {
  uint64_t shuffle_count = 0;
  JobMeasurement shared_total;
  uint64_t shared_bytes = 0;
  for (const auto& round : rounds) {
    const StageMeter& meter = round->stages.front().get_meter();
    if (!meter.shares_shuffle()) {
      shuffle_count += round->count_repeated_shuffles(job, repeated_bytes);
      continue;
    }
    const JobMeasurement measurement = round->measure_job(job);
    add_measurement(shared_total, measurement);
    // The first round's input_bytes is the scan's output. The second's adds the first's output, of which it reads only
    // a part, so it serves as an upper bound until that round ends.
    if (shared_bytes == 0 || meter.get_measurement().end_unix_ms == 0)
      shared_bytes = std::max(shared_bytes, measurement.input_bytes);
  }
  if (shared_bytes == 0) return shuffle_count;
  return shuffle_count + shared_total.*repeated_bytes / std::max(shared_bytes, shared_total.received_bytes);
}

}  // namespace tercet
