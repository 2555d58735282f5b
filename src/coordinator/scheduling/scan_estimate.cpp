#include "coordinator/scheduling/scan_estimate.h"

#include "coordinator/scheduling/median.h"

namespace tercet {
namespace {

constexpr double kMinMeasurementSeconds = 1;
// After this share of its records, a task that has claimed all its units may be writing its output instead of reading.
constexpr double kMaxMeasuredShare = 0.9;
// The order of magnitude of a scan that serves many jobs. It only scales delays until a measurement exists.
constexpr double kNominalRecordsPerThreadSecond = 2e6;
// Keeps the estimates for a task that has stopped finite.
constexpr double kMinRelativeRate = 1e-4;

}  // namespace

ScanEstimate::ScanEstimate(const TaskGraph& graph, const Stage& stage)
    : graph_(graph), stage_(stage), tasks_(graph.get_tasks().list_stage_tasks(stage)) {
  std::vector<double> rates;
  for (const ScheduledTask* task : tasks_) {
    if (is_measured(*task) && task->records_per_second > 0) rates.push_back(task->records_per_second);
  }
  for (const AttemptSample& sample : stage.get_recent_samples()) {
    if (sample.run_seconds > 0) rates.push_back(sample.work_count / sample.run_seconds);
  }
  measurement_count_ = rates.size();
  median_rate_ = rates.empty() ? kNominalRecordsPerThreadSecond * stage.get_definition().thread_count
                               : compute_upper_median(std::move(rates));
}

bool ScanEstimate::is_measured(const ScheduledTask& task) {
  if (task.progress.get_service_seconds() < kMinMeasurementSeconds) return false;
  if (task.progress.claimed_unit_count != UINT32_MAX) return true;
  return static_cast<double>(task.progress.scanned_record_count) < kMaxMeasuredShare * task.record_count;
}

double ScanEstimate::get_worker_rate(WorkerId worker) const {
  const double speed = graph_.get_workers().get_worker(worker).slowdown.value_or(Slowdown()).relative_speed;
  return median_rate_ * std::max(speed, kMinRelativeRate);
}

double ScanEstimate::get_task_rate(const ScheduledTask& task) const {
  if (!is_measured(task)) return get_worker_rate(task.worker);
  return std::max(task.records_per_second, kMinRelativeRate * median_rate_);
}

double ScanEstimate::estimate_remaining_seconds(const ScheduledTask& task) const {
  const double record_count = task.record_count - static_cast<double>(task.progress.scanned_record_count);
  const double scan_seconds = std::max(record_count, 0.0) / get_task_rate(task);
  if (task.progress.scanned_record_count > 0) {
    const Clock::duration report_age =
        std::min<Clock::duration>(graph_.get_time().now - task.advance_time, kHeartbeatInterval);
    return std::max(0.0, scan_seconds - convert_to_seconds(report_age));
  }
  // A task that has read nothing yet is expected to wait for as long again.
  const double assigned_seconds = convert_to_seconds(graph_.get_time().now - task.assign_time);
  return scan_seconds + std::max(assigned_seconds - task.progress.cpu_wait_seconds, 0.0);
}

double ScanEstimate::estimate_share_seconds() const {
  const size_t worker_count = std::max<size_t>(graph_.get_workers().get_workers().size(), 1);
  return static_cast<double>(stage_.get_coverage().record_count) / static_cast<double>(worker_count) / median_rate_;
}

}  // namespace tercet
