#include "coordinator/scheduling/loss_detector.h"

#include <spdlog/spdlog.h>

#include "coordinator/scheduling/scan_estimate.h"

namespace tercet {
namespace {

constexpr double kMaxGraceSeconds = 10;
// Every reader waits for a source, and its repetition can still be cancelled, so that starts sooner.
constexpr double kSourceGraceShare = 0.2;
// While suspects usually return within this share of an output's run time, a repetition would gain little and load the
// peers' disks. The grace period is then their usual absence times the margin.
constexpr double kMaxAwaitedAbsenceShare = 0.5;
constexpr double kAbsenceMargin = 1.25;
// More suspects than one in this many workers point to the leader or its network instead.
constexpr size_t kWorkersPerSuspect = 10;
constexpr double kCorrelatedGraceSeconds = 1.5;
// A link has recovered if no reader has reported it for this long.
constexpr Duration kLinkFailureTimeout = 3 * kHeartbeatInterval;
// After a reader has received nothing for this time, the links are probed while its fetch is still waiting.
constexpr Duration kSurveyDelay = 1s;

}  // namespace

// Waiting for as long as the repetition would take costs at most twice as much as the best choice in hindsight.
double compute_grace_seconds(const TaskGraph& graph, AttemptId id) {
  const Stage& stage = *graph.find_attempt(id)->stage;
  const auto& outputs = stage.get_units().get_outputs();
  // A paused or restarting worker returns with its work, whose repetition could abort the job.
  if (stage.is_retry_budget_low() && (outputs.contains(id) || stage.has_input_permit(id))) return kMaxGraceSeconds;
  const double run_seconds =
      outputs.contains(id) ? outputs.at(id).run_seconds : graph.get_tasks().get_attempt_task(id).progress.run_seconds;
  const double repetition_seconds =
      std::min(stage.is_scan() ? run_seconds / kRescanSpeedup : run_seconds, kMaxGraceSeconds);
  const double grace_seconds = (stage.has_completed() ? kSourceGraceShare : 1) * repetition_seconds;
  const WorkerTable& workers = graph.get_workers();
  if (!outputs.contains(id) || !workers.get_worker(outputs.at(id).worker).suspect_time) return grace_seconds;
  const double return_seconds =
      kAbsenceMargin * workers.get_absences().estimate_absence_seconds(graph.get_time().now).value_or(0);
  const bool awaits_return = return_seconds <= std::min(kMaxAwaitedAbsenceShare * run_seconds, kMaxGraceSeconds);
  return awaits_return ? std::max(grace_seconds, return_seconds) : grace_seconds;
}

void LossDetector::check_suspect_workers() {
  const TimePoint now = graph_.get_time().now;
  std::erase_if(link_failures_, [&](const auto& entry) {
    return now - entry.second.last_time > kLinkFailureTimeout || workers_.get_worker(entry.first.second).suspect_time;
  });
  const size_t suspect_count = workers_.count_suspects();
  if (suspect_count == 0) return;
  const bool are_correlated = suspect_count > 1 + workers_.get_workers().size() / kWorkersPerSuspect;
  for (const auto& [worker_id, worker] : workers_.get_workers()) {
    if (!worker.suspect_time) continue;
    const double suspect_seconds = convert_to_seconds(now - *worker.suspect_time);
    if (are_correlated && suspect_seconds < kCorrelatedGraceSeconds) continue;
    size_t lost_count = 0;
    for (const AttemptId id : graph_.list_worker_attempts(worker_id)) {
      if (suspect_seconds < compute_grace_seconds(graph_, id)) continue;
      graph_.abandon_attempt(id);
      ++lost_count;
    }
    if (lost_count == 0) continue;
    spdlog::info("attempts_lost worker={} count={}", worker.description.name, lost_count);
    graph_.send_command(worker_id, SessionRestart{});
  }
}

void LossDetector::check_sources(AttemptId reader, const InputProgress& input) {
  const AttemptLocation* awaited = graph_.find_attempt(input.awaited_source);
  if (awaited != nullptr && !workers_.get_worker(awaited->worker).suspect_time &&
      graph_.get_time().now - graph_.get_tasks().get_attempt_task(reader).advance_time >= kSurveyDelay) {
    links_.require_recent_survey();
  }
  for (const AttemptId placeholder : input.placeholders) {
    // Only an earlier leader knew which units it stands for.
    if (!graph_.has_replacement(*graph_.find_attempt(reader)->stage, placeholder))
      return graph_.discard_attempt(reader);
  }
  for (const bool is_lost : {true, false}) {
    for (const AttemptId source : is_lost ? input.lost_sources : input.unreachable_sources) {
      const AttemptLocation* location = graph_.find_attempt(reader);
      if (location == nullptr) return;
      const Stage& stage = *location->stage;
      const AttemptLocation* producer = graph_.find_attempt(source);
      if (producer == nullptr) {
        // Only an earlier leader knew which units such a source covered.
        if (!graph_.has_replacement(stage, source)) graph_.discard_attempt(reader);
      } else if (is_lost) {
        const std::string& name = workers_.get_worker(producer->worker).description.name;
        graph_.record_failure(
            stage, format_text("{}: an output is missing or corrupt", name),
            std::max(graph_.get_tasks().get_attempt_task(reader).advance_time, producer->assign_time));
        graph_.record_damaged_output(source);
        graph_.abandon_attempt(source);
      } else {
        check_unreachable_source(reader, source);
      }
    }
  }
}

void LossDetector::abandon_isolated_attempts(WorkerId worker) {
  for (const AttemptId id : graph_.list_worker_attempts(worker)) {
    const Stage& stage = *graph_.find_attempt(id)->stage;
    // No other worker reads a part, so its task moves only if it still needs input.
    if (stage.has_parts()) {
      if (stage.get_units().get_outputs().contains(id)) continue;
      const ScheduledTask& task = graph_.get_tasks().get_attempt_task(id);
      const InputProgress& input = task.progress.input;
      if (task.has_started() && input.awaited_source == 0 && !input.has_failed_source()) continue;
    }
    graph_.abandon_attempt(id);
  }
}

void LossDetector::check_unreachable_source(AttemptId reader, AttemptId source) {
  const AttemptLocation& location = *graph_.find_attempt(reader);
  const WorkerId reader_id = location.worker;
  const ScheduledWorker& producer = workers_.get_worker(graph_.find_attempt(source)->worker);
  const SchedulerTime& time = graph_.get_time();
  // Readers report a failure from before the producer's return until their next request is answered.
  if (!producer.is_responsive_since(time.now - time.heartbeat_timeout)) return;
  LinkFailure& failure = link_failures_.try_emplace({reader_id, producer.description.id}, time.now).first->second;
  failure.last_time = time.now;
  // A dead producer would have become suspect by then.
  if (time.now - failure.first_time < get_suspicion_timeout(time.heartbeat_timeout) + kHeartbeatInterval) return;

  const TimePoint advance_time = graph_.get_tasks().get_attempt_task(reader).advance_time;
  if (links_.is_slow_but_working({reader_id, producer.description.id}, advance_time)) return;
  const ScheduledWorker& reader_worker = workers_.get_worker(reader_id);
  // One link does not tell which of its endpoints is cut off.
  const bool is_explained = producer.is_isolated || reader_worker.is_isolated;
  if (!is_explained && !links_.require_survey(failure.first_time - time.get_fetch_timeout())) return;
  links_.record_fetch_failure({reader_id, producer.description.id});
  const std::string cause =
      format_text("{} cannot reach {}", reader_worker.description.name, producer.description.name);
  // An unreachable replacement is a further failure. Otherwise one reader could outlive any number of them.
  graph_.record_failure(*location.stage, cause,
                        std::max(location.assign_time, graph_.find_attempt(source)->assign_time));
  if (producer.is_isolated) graph_.abandon_attempt(source);
  if (reader_worker.is_isolated) graph_.discard_attempt(reader);
}

}  // namespace tercet
