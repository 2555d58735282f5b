#include "coordinator/scheduling/scheduler_core.h"

#include "base/program_version.h"
#include "coordinator/scheduling/round_placement.h"
#include "coordinator/scheduling/scan_placement.h"

namespace tercet {
namespace {

// An upgrade has stopped if no worker has changed its release for this many of a stage's stall timeouts.
constexpr double kUpgradePauseTimeoutCount = 10;
// Adoption ends when all members are up, when no further one has come up for the first time, or after the second.
constexpr Duration kAdoptionIdleTimeout = 2s;
constexpr Duration kMaxAdoptionDuration = 15s;
constexpr Duration kAbsentMemberTimeout = 10s;
constexpr Duration kRebalanceInterval = kHeartbeatInterval / 2;

// A wait for a CPU makes a task slow only if another worker has other CPUs. Then it counts as service time.
void apply_cpu_wait_policy(const WorkerTable& workers, auto& reports) {
  const auto has_waited = [](const auto& report) { return report.cpu_wait_seconds > 0; };
  if (std::ranges::none_of(reports, has_waited) || workers.has_single_cpu_pool()) return;
  for (auto& report : reports) report.cpu_wait_seconds = 0;
}

}  // namespace

SchedulerCore::SchedulerCore(uint64_t epoch, ReplicaDirectory& replicas, const SchedulerTime& time)
    : time_(time),
      graph_(epoch, workers_, replicas, time_),
      link_monitor_(epoch, graph_, workers_),
      start_time_(time.now),
      adoption_end_time_(time.now + kMaxAdoptionDuration) {}

void SchedulerCore::apply_event(WorkerEvent event) {
  if (auto* session = std::get_if<SessionStarted>(&event)) {
    if (const auto known = workers_.get_workers().find(session->description.id);
        known != workers_.get_workers().end() && known->second.description.release != session->description.release)
      upgrade_time_ = time_.now;
    workers_.start_session(session->description, session->session_id, time_.now);
    apply_cpu_wait_policy(workers_, session->attempts);
    graph_.reconcile_attempts(session->description.id, std::move(session->attempts));
  } else if (auto* ended = std::get_if<AttemptsEnded>(&event)) {
    apply_cpu_wait_policy(workers_, ended->attempts);
    stall_detector_.record_ended_attempts(*ended);
    for (const AttemptStatus& status : ended->attempts) {
      if (status.state != AttemptState::kRunning) speed_monitor_.record_ended_attempt(ended->worker, status);
      graph_.apply_status(ended->worker, status);
    }
  } else if (const auto* result = std::get_if<LinkProbeResult>(&event)) {
    link_monitor_.record_probe_result(*result);
  } else {
    auto& report = std::get<ProgressReported>(event);
    if (const std::string& release = workers_.get_worker(report.worker).description.release;
        !release.empty() && release != kProgramVersion.release) {
      other_release_worker_ = report.worker;
      other_release_time_ = time_.now;
    }
    workers_.set_cpu_pool(report.worker, report.cpu_pool_id);
    apply_cpu_wait_policy(workers_, report.tasks);
    stall_detector_.record_heartbeat(report);
    workers_.set_disk_full(report.worker, report.is_disk_full);
    speed_monitor_.record_served_bytes(report.worker, report.served_bytes);
    speed_monitor_.record_running_share(report.worker, report.running_share);
    for (const TaskProgress& progress : report.tasks) {
      const bool is_running = graph_.apply_progress(report.worker, progress);
      if (is_running && time_.now >= adoption_end_time_) loss_detector_.check_sources(progress.id, progress.input);
    }
  }
}

void SchedulerCore::set_responsive_workers(std::span<const WorkerId> responsive_workers, size_t member_count) {
  for (const auto& [id, worker] : workers_.get_workers()) {
    const bool is_responsive = std::ranges::binary_search(responsive_workers, id);
    if (is_responsive == worker.suspect_time.has_value()) workers_.set_responsive(id, is_responsive, time_.now);
  }
  has_absent_members_ = workers_.get_workers().size() < member_count;
  if (time_.now >= adoption_end_time_) return;
  const size_t count = workers_.get_workers().size() - workers_.count_suspects();
  if (count <= max_responsive_count_) return;
  max_responsive_count_ = count;
  adoption_end_time_ = count >= member_count
                           ? time_.now
                           : std::min(time_.now + kAdoptionIdleTimeout, start_time_ + kMaxAdoptionDuration);
}

// A restarting worker returns with the outputs of an earlier leader, whose repetition could abort the job.
bool SchedulerCore::must_wait_for_members(const Stage& stage) const {
  return has_absent_members_ && time_.now < start_time_ + kAbsentMemberTimeout &&
         stage.get_definition().has_earlier_traffic && stage.is_retry_budget_low();
}

std::vector<AddressedCommand> SchedulerCore::run_pass() {
  // A leader that has resumed no plan has nothing to adopt.
  if (graph_.get_plans().empty()) adoption_end_time_ = std::min(adoption_end_time_, start_time_ + kAdoptionIdleTimeout);
  if (time_.now < adoption_end_time_) return graph_.take_commands();
  loss_detector_.check_suspect_workers();
  const std::vector<WorkerId> isolated_ids = link_monitor_.check_links();
  for (const WorkerId id : isolated_ids) loss_detector_.abandon_isolated_attempts(id);
  if (!isolated_ids.empty()) speed_monitor_.discard_partition_evidence();
  graph_.propagate_requirements();
  const std::vector<const Stage*> stages = graph_.list_active_stages();
  // A stage may need workers of the other release, so its stall timeout does not run while the upgrade advances.
  if (other_release_time_ && time_.now - *other_release_time_ > time_.heartbeat_timeout) other_release_time_.reset();
  if (other_release_time_) {
    const double pause_seconds = convert_to_seconds(time_.now - upgrade_time_);
    for (const Stage* stage : stages) {
      if (pause_seconds <= kUpgradePauseTimeoutCount * stage->get_retry_policy().get_stall_timeout_seconds())
        graph_.clear_blockage(*stage);
    }
  }
  // A short batch can end between two checks of the speeds.
  if (!workers_.get_slow_links().empty()) speed_monitor_.add_costs(stages, 0);
  if (time_.now >= rebalance_time_) {
    rebalance_time_ = time_.now + kRebalanceInterval;
    workers_.expire_penalties(time_.now);
    speed_monitor_.check_speeds(stages);
    stall_detector_.check_stages(stages);
    for (const Stage* stage : stages)
      stage->is_scan() ? rebalance_scan(graph_, *stage) : rebalance_round(graph_, *stage);
  }
  const auto place_rounds = [&](bool has_all_inputs) {
    for (const Stage* stage : stages) {
      if (!stage->is_scan() && stage->has_all_inputs() == has_all_inputs && !must_wait_for_members(*stage))
        place_round(graph_, *stage);
    }
  };
  place_rounds(/*has_all_inputs=*/true);
  for (const SharedScan& scan : scan_sharing_.select_scans(stages)) place_scan(graph_, scan);
  place_rounds(/*has_all_inputs=*/false);
  return graph_.take_commands();
}

bool SchedulerCore::has_irreplaceable_attempts(WorkerId worker) const {
  if (graph_.get_plans().empty()) return false;
  if (time_.now < adoption_end_time_) return true;
  // Until a pass has seen the drain, the worker can still get such an attempt.
  if (workers_.get_workers().contains(worker) && !workers_.get_worker(worker).is_draining &&
      !workers_.get_worker(worker).suspect_time)
    return true;
  return std::ranges::any_of(graph_.list_worker_attempts(worker), [&](AttemptId id) {
    const Stage& stage = *graph_.find_attempt(id)->stage;
    const auto& outputs = stage.get_units().get_outputs();
    const bool is_delivered =
        stage.has_parts() && outputs.contains(id) && stage.get_parts().is_task_delivered(outputs.at(id).units[0]);
    return !is_delivered && (stage.get_definition().spare_round_count == 0 || stage.is_retry_budget_low());
  });
}

StageStatus SchedulerCore::get_stage_status(const Stage& stage) const {
  StageStatus status = stage.get_status();
  const auto describe_upgrade = [&] {
    const WorkerDescription& worker = workers_.get_worker(other_release_worker_).description;
    return format_text("an upgrade is in progress: the leader has version={}, and {} has version={}",
                       kProgramVersion.release, worker.name, worker.release);
  };
  if (other_release_time_ && status.failure && status.failure->message.starts_with(kStallMessagePrefix))
    status.failure->message += "; " + describe_upgrade();
  if (!stage.is_active()) return status;
  status.last_blockage_cause = stage.get_retry_policy().get_last_cause();
  status.stall_reason = stage.get_retry_policy().get_blockage_cause();
  for (const Stage* input : stage.get_inputs()) {
    if (status.stall_reason.empty() && input->is_active()) {
      status.stall_reason = input->get_retry_policy().get_blockage_cause();
    }
  }
  if (other_release_time_ && stage.get_retry_policy().has_been_blocked() && !stage.has_running_attempts())
    status.stall_reason = describe_upgrade();
  if (!stage.is_scan()) return status;
  const auto record_count = static_cast<double>(std::max<uint64_t>(stage.get_coverage().record_count, 1));
  for (const ScheduledTask* task : graph_.get_tasks().list_stage_tasks(stage)) {
    status.progress += static_cast<double>(task->progress.scanned_record_count) / record_count;
  }
  status.progress = std::min(status.progress, 1.0);
  return status;
}

BatchUsage SchedulerCore::get_batch_usage(const std::string& batch_id) const {
  BatchUsage usage = graph_.get_batch_usage(batch_id);
  usage.slow_workers = speed_monitor_.list_slow_workers(batch_id);
  return usage;
}

void SchedulerCore::remove_batch(const std::string& batch_id) {
  graph_.remove_batch(batch_id);
  speed_monitor_.remove_batch(batch_id);
}

}  // namespace tercet
