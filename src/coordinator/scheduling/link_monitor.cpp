#include "coordinator/scheduling/link_monitor.h"

#include <spdlog/spdlog.h>

#include <random>
#include <ranges>

namespace tercet {
namespace {

// In heartbeat timeouts: the wait for a survey's results, and the age up to which a survey is recent. On a congested
// link, a probe's connection, request and response each take up to two of them, and only its result shows the cause.
constexpr int kSurveyTimeoutFactor = 8;
constexpr int kRecentSurveyFactor = 5;
constexpr Duration kSurveyInterval = 5s;
constexpr Duration kFetchFailureLifetime = 20s;
// A long queue delivers one link's bytes at a time, so a survey can miss the congestion that the previous one saw.
constexpr Duration kCongestionLifetime = 60s;
constexpr Duration kCongestedSurveyInterval = 15s;
// A link that drops only large packets looks slow, but delivers nothing.
constexpr Duration kMaxSlowLinkSilence = 30s;

// Adds random `candidates` other than `worker` until `peers` has `count` elements.
void add_random_peers(std::set<WorkerId>& peers, size_t count, WorkerId worker, std::span<WorkerId> candidates,
                      std::mt19937_64& generator) {
  for (; peers.size() < count && !candidates.empty(); candidates = candidates.subspan(1)) {
    std::swap(candidates[0], candidates[generator() % candidates.size()]);
    if (candidates[0] != worker) peers.insert(candidates[0]);
  }
}

}  // namespace

bool LinkMonitor::require_survey(TimePoint min_start_time) {
  if (graph_.get_time().now < probe_pause_end_time_) return false;
  if (finished_survey_start_time_ >= min_start_time) return true;
  if (!survey_) start_survey();
  return false;
}

bool LinkMonitor::require_recent_survey() {
  return require_survey(graph_.get_time().now - kRecentSurveyFactor * graph_.get_time().heartbeat_timeout);
}

void LinkMonitor::start_survey() {
  const SchedulerTime& time = graph_.get_time();
  Survey survey{.start_time = time.now};
  std::mt19937_64 generator(++survey_id_);
  std::map<WorkerId, std::vector<WorkerId>> failed_peers;
  for (const auto& [client, server] : probe_failures_) failed_peers[client].push_back(server);
  std::vector<WorkerId> responsive_ids;
  std::vector<WorkerId> affected_ids;  // Have a broken link, but are not isolated.
  for (const auto& [id, worker] : workers_.get_workers()) {
    if (worker.suspect_time) continue;
    responsive_ids.push_back(id);
    if (failed_peers.contains(id) && !worker.is_isolated) affected_ids.push_back(id);
  }
  std::vector<WorkerId> candidate_ids = responsive_ids;
  for (const WorkerId id : responsive_ids) {
    std::set<WorkerId>& peers = survey.pending_peers[id];
    if (failed_peers.contains(id)) {
      // A known broken link shows the end of the fault. Unknown ones are most likely between affected workers.
      add_random_peers(peers, 1, id, failed_peers.at(id), generator);
      if (!isolated_ids_.contains(id))
        add_random_peers(peers, 1 + kMaxProbedPeerCount / 2, id, affected_ids, generator);
    }
    // Only a link that carries fetches can show that it is congested and not broken.
    std::vector<WorkerId> awaited_ids;
    for (const ScheduledTask* task : graph_.get_tasks().get_worker_tasks(id)) {
      const AttemptLocation* source = graph_.find_attempt(task->progress.input.awaited_source);
      if (source != nullptr && !is_suspect(source->worker)) awaited_ids.push_back(source->worker);
    }
    add_random_peers(peers, peers.size() + 1, id, awaited_ids, generator);
    add_random_peers(peers, kMaxProbedPeerCount, id, candidate_ids, generator);
    LinkProbeCommand command{.survey_id = survey_id_,
                             .timeout_ms = static_cast<uint32_t>(time.get_fetch_timeout().count())};
    for (const WorkerId peer : peers) command.peer_addresses[peer] = workers_.get_worker(peer).description.address;
    graph_.send_command(id, std::move(command));
  }
  survey_ = std::move(survey);
}

void LinkMonitor::record_probe_result(const LinkProbeResult& result) {
  if (!survey_ || result.survey_id != survey_id_) return delay_monitor_.record_probe_result(result);
  Survey& survey = *survey_;
  const auto entry = survey.pending_peers.extract(result.worker);
  if (!entry) return;
  survey.has_congested_link |= std::ranges::any_of(
      result.congested_peers, [&](WorkerId peer) { return !has_endpoint_in({result.worker, peer}, slow_ids_); });
  for (const WorkerId peer : entry.mapped()) {
    const bool is_reachable = std::ranges::contains(result.reachable_peers, peer);
    (is_reachable ? survey.working_links : survey.broken_links).emplace(result.worker, peer);
  }
}

void LinkMonitor::record_fetch_failure(const WorkerLink& link) {
  // The probes explain this failure, and will show its end.
  if (has_endpoint_in(link, probe_failures_.empty() ? slow_ids_ : isolated_ids_)) return;
  fetch_failure_time_ = graph_.get_time().now;
  if (fetch_failures_.insert(link).second) update_isolation();
}

bool LinkMonitor::is_slow_but_working(const WorkerLink& link, TimePoint advance_time) const {
  return graph_.get_time().now - advance_time < kMaxSlowLinkSilence &&
         (has_recent_congestion() || has_endpoint_in(link, slow_ids_));
}

bool LinkMonitor::has_recent_congestion() const {
  return congestion_time_ && graph_.get_time().now - *congestion_time_ < kCongestionLifetime;
}

std::vector<WorkerId> LinkMonitor::check_links() {
  const SchedulerTime& time = graph_.get_time();
  // A worker's own failure explains why others could not reach it.
  const auto is_obsolete = [&](const WorkerLink& link) {
    return is_suspect(link.second) || time.now - fetch_failure_time_ >= kFetchFailureLifetime;
  };
  if (std::erase_if(fetch_failures_, is_obsolete) > 0) update_isolation();

  const std::set<WorkerId> previous_ids = isolated_ids_;
  apply_slow_links();
  if (survey_ && is_survey_finished(*survey_)) {
    apply_survey(std::move(*survey_));
    survey_.reset();
  }
  if (!survey_ && !probe_failures_.empty() && time.now >= std::max(next_survey_time_, probe_pause_end_time_))
    start_survey();
  std::vector<WorkerId> added_ids;
  std::ranges::set_difference(isolated_ids_, previous_ids, std::back_inserter(added_ids));
  return added_ids;
}

void LinkMonitor::apply_slow_links() {
  workers_.set_slow_links(delay_monitor_.check_delays(graph_.get_time().now >= probe_pause_end_time_));
  const auto ids = workers_.get_slow_links() | std::views::keys;
  if (std::ranges::equal(ids, slow_ids_)) return;
  for (const WorkerId id : ids) {
    if (!slow_ids_.contains(id)) abandon_undelivered_parts(id);
  }
  slow_ids_ = {std::from_range, ids};
  const auto is_explained = [&](const WorkerLink& link) { return has_endpoint_in(link, slow_ids_); };
  std::erase_if(probe_failures_, is_explained);
  std::erase_if(fetch_failures_, is_explained);
  update_isolation();
}

// A part would cross the slow link on its way to the client or to its second replica.
void LinkMonitor::abandon_undelivered_parts(WorkerId worker) {
  for (const AttemptId id : graph_.list_worker_attempts(worker)) {
    const Stage& stage = *graph_.find_attempt(id)->stage;
    if (!stage.has_parts() || !stage.can_repeat_tasks(1)) continue;
    const auto& outputs = stage.get_units().get_outputs();
    if (!outputs.contains(id) || !stage.get_parts().is_task_delivered(outputs.at(id).units[0]))
      graph_.abandon_attempt(id);
  }
}

bool LinkMonitor::is_network_congested(const Survey& survey) const {
  if (!has_recent_congestion() || survey.broken_links.empty()) return false;
  const size_t count =
      choose_isolated_workers(survey.broken_links, find_largest_component(survey.working_links)).size();
  return 2 * count >= workers_.get_workers().size() - workers_.count_suspects();
}

bool LinkMonitor::is_survey_finished(const Survey& survey) const {
  const auto is_awaited = [&](WorkerId id) { return workers_.get_worker(id).is_responsive_since(survey.start_time); };
  return graph_.get_time().now - survey.start_time > kSurveyTimeoutFactor * graph_.get_time().heartbeat_timeout ||
         std::ranges::none_of(survey.pending_peers | std::views::keys, is_awaited);
}

void LinkMonitor::apply_survey(Survey survey) {
  const auto has_unresponsive_endpoint = [&](const WorkerLink& link) {
    return !workers_.get_worker(link.first).is_responsive_since(survey.start_time) ||
           !workers_.get_worker(link.second).is_responsive_since(survey.start_time);
  };
  std::erase_if(survey.broken_links, has_unresponsive_endpoint);
  std::erase_if(survey.broken_links, [&](const WorkerLink& link) { return has_endpoint_in(link, slow_ids_); });
  if (survey.has_congested_link) congestion_time_ = graph_.get_time().now;
  if (is_network_congested(survey)) {
    spdlog::info("network_congested timed_out_probe_count={}", survey.broken_links.size());
    probe_pause_end_time_ = graph_.get_time().now + kCongestedSurveyInterval;
    finished_survey_start_time_.reset();
    // Readers that wait behind other fetches are not stalled.
    for (const Stage* stage : graph_.list_active_stages()) {
      if (survey.has_congested_link && !stage->is_scan() && stage->has_running_attempts())
        graph_.clear_blockage(*stage);
    }
    return;
  }
  const auto has_suspect_endpoint = [&](const WorkerLink& link) {
    return is_suspect(link.first) || is_suspect(link.second);
  };
  const bool has_lost_endpoint = std::erase_if(probe_failures_, has_suspect_endpoint) > 0;
  const bool has_recovered_link =
      std::ranges::any_of(survey.working_links, [&](const WorkerLink& link) { return probe_failures_.contains(link); });
  const bool has_new_failure = std::ranges::any_of(
      survey.broken_links, [&](const WorkerLink& link) { return !has_endpoint_in(link, isolated_ids_); });
  finished_survey_start_time_ = survey.start_time;
  // A sample can miss links, so a new failure is followed by another survey at once.
  next_survey_time_ = graph_.get_time().now + (has_new_failure ? 0s : kSurveyInterval);
  // A survey that only confirms the isolation changes nothing, so that no work moves back and forth.
  if (!has_lost_endpoint && !has_recovered_link && !has_new_failure && !probe_failures_.empty()) return;
  if (has_recovered_link) probe_failures_.clear();
  probe_failures_.merge(survey.broken_links);
  main_component_.clear();
  if (has_new_failure) {
    main_component_ = find_largest_component(survey.working_links);
  } else if (!probe_failures_.empty()) {
    // The remains of a partition must not isolate its other side.
    std::ranges::set_difference(workers_.get_workers() | std::views::keys, isolated_ids_,
                                std::inserter(main_component_, main_component_.end()));
  }
  update_isolation();
}

void LinkMonitor::update_isolation() {
  std::set<WorkerLink> links = probe_failures_;
  links.insert_range(fetch_failures_);
  isolated_ids_ = choose_isolated_workers(links, main_component_);
  isolated_ids_.insert_range(slow_ids_);
  for (const auto& [id, worker] : workers_.get_workers()) {
    if (worker.is_isolated == isolated_ids_.contains(id)) continue;
    workers_.set_isolated(id, !worker.is_isolated);
    spdlog::info("worker_isolation_changed worker={} is_isolated={}", worker.description.name, worker.is_isolated);
  }
}

}  // namespace tercet
