#include "coordinator/jobs/round.h"

#include "coordinator/scheduling/scheduler.h"

namespace tercet {
namespace {

// A leader's crash hides about one such step of a shuffle from its retry charge.
constexpr size_t kCheckpointsPerStage = 32;

}  // namespace

RoundStage::RoundStage(std::string plan_id, StageId id, const RoundSpec& round, StageMeter meter)
    : plan_id_(std::move(plan_id)), id_(id), jobs_(round.jobs), inputs_(round.inputs), meter_(std::move(meter)) {}

void RoundStage::poll_status(Scheduler& scheduler) {
  status_ = scheduler.get_stage_status(plan_id_, id_);
  const bool has_advanced =
      status_.reported_count > metered_status_.reported_count + status_.task_count / kCheckpointsPerStage;
  if (meter_.has_full_shuffle() &&
      (has_advanced || status_.has_all_reports || status_.retry_count != metered_status_.retry_count)) {
    poll_usage(scheduler);
  }
}

void RoundStage::poll_usage(Scheduler& scheduler) {
  status_ = scheduler.get_stage_status(plan_id_, id_);
  const bool has_changed = status_.reported_count != metered_status_.reported_count ||
                           status_.repaired_count != metered_status_.repaired_count ||
                           status_.retry_count != metered_status_.retry_count;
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
  LedgerCheckpoint checkpoint{.stage = id_, .measurement = meter_.get_measurement()};
  std::erase_if(checkpoint.measurement.jobs, [&](const auto& entry) { return !meter_.is_full_shuffle(entry.first); });
  for (auto& [job, measurement] : checkpoint.measurement.jobs) measurement.worker_bytes.clear();
  return checkpoint;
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
  uint64_t measured_window_count = 0;
  for (const RoundStage& stage : stages) {
    const auto& jobs = stage.get_meter().get_measurement().jobs;
    if (!jobs.contains(job)) continue;
    retry_bytes += jobs.at(job).*repeated_bytes;
    input_bytes += jobs.at(job).input_bytes;
    measured_window_count += jobs.at(job).input_bytes > 0 || stage.get_status().has_all_reports ? 1 : 0;
  }
  // A window whose input does not exist yet is taken to be as large as the others.
  return input_bytes == 0 ? 0 : retry_bytes * measured_window_count / (input_bytes * window_count);
}

}  // namespace tercet
