#include "coordinator/scheduling/loss_detector.h"

#include <spdlog/spdlog.h>

#include "coordinator/scheduling/scan_estimate.h"

namespace tercet {
namespace {

constexpr double kMaxGraceSeconds = 10;
// Every reader waits for a source, and its repetition can still be cancelled, so that starts sooner.
constexpr double kSourceGraceShare = 0.2;
// More suspects than one in this many workers point to the leader or its network instead.
constexpr size_t kWorkersPerSuspect = 10;
constexpr double kCorrelatedGraceSeconds = 1.5;
// A link has recovered if no reader has reported it for this long.
constexpr Duration kLinkFailureTimeout = 3 * kHeartbeatInterval;

}  // namespace

// Waiting for as long as the repetition would take costs at most twice as much as the best choice in hindsight.
double compute_grace_seconds(const TaskGraph& graph, AttemptId id) {
  const Stage& stage = *graph.find_attempt(id)->stage;
  const auto& outputs = stage.get_units().get_outputs();
  const double run_seconds =
      outputs.contains(id) ? outputs.at(id).run_seconds : graph.get_tasks().get_attempt_task(id).progress.run_seconds;
  const double repetition_seconds =
      std::min(stage.is_scan() ? run_seconds / kRescanSpeedup : run_seconds, kMaxGraceSeconds);
  return (stage.has_completed() ? kSourceGraceShare : 1) * repetition_seconds;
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
        graph_.record_failure(stage, std::format("{}: an output is missing or corrupt", name),
                              graph_.get_tasks().get_attempt_task(reader).advance_time);
        graph_.abandon_attempt(source);
      } else {
        check_unreachable_source(reader, source);
      }
    }
  }
}

void LossDetector::check_unreachable_source(AttemptId reader, AttemptId source) {
  const auto [stage, reader_id] = *graph_.find_attempt(reader);
  const ScheduledWorker& producer = workers_.get_worker(graph_.find_attempt(source)->worker);
  if (producer.suspect_time) return;
  const SchedulerTime& time = graph_.get_time();
  LinkFailure& failure = link_failures_.try_emplace({reader_id, producer.description.id}, time.now).first->second;
  failure.last_time = time.now;
  // A dead producer would have become suspect by then.
  if (time.now - failure.first_time < get_suspicion_timeout(time.heartbeat_timeout) + kHeartbeatInterval) return;

  workers_.record_broken_link(reader_id, producer.description.id, time.now);
  const ScheduledWorker& reader_worker = workers_.get_worker(reader_id);
  const std::string cause =
      std::format("{} cannot reach {}", reader_worker.description.name, producer.description.name);
  graph_.record_failure(*stage, cause, graph_.get_tasks().get_attempt_task(reader).assign_time);
  if (producer.is_isolated) graph_.abandon_attempt(source);
  if (reader_worker.is_isolated) graph_.discard_attempt(reader);
}

}  // namespace tercet
