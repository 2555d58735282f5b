#pragma once

#include "coordinator/scheduling/link_delay_monitor.h"

namespace tercet {

// Finds the broken links between responsive workers, and isolates workers so that all others can reach each other. In a
// survey, every worker probes a sample of its peers, which reveals a whole partition within one timeout.
// It also isolates the workers behind the slow links that LinkDelayMonitor finds.
class LinkMonitor {
 public:
  LinkMonitor(uint64_t epoch, TaskGraph& graph, WorkerTable& workers)
      : graph_(graph), workers_(workers), survey_id_(epoch << 32), delay_monitor_(survey_id_ + (1U << 31), graph) {}

  // Returns whether a survey has finished that started at `min_start_time` or later. Otherwise starts one.
  bool require_survey(TimePoint min_start_time);
  // Like require_survey, but at a limited rate: for symptoms that a healthy cluster also has.
  bool require_recent_survey();
  void record_probe_result(const LinkProbeResult& result);
  // A reader's fetches keep failing on `link`, whatever its probes show.
  void record_fetch_failure(const WorkerLink& link);
  // Returns whether `link` is known to be slow, and its reader has advanced recently. A timeout is then no failure.
  bool is_slow_but_working(const WorkerLink& link, TimePoint advance_time) const;
  // Finishes and repeats surveys, and forgets old failures. Returns the workers that it has newly isolated.
  std::vector<WorkerId> check_links();

 private:
  struct Survey {
    TimePoint start_time;
    std::map<WorkerId, std::set<WorkerId>> pending_peers;  // By the worker that probes them.
    std::set<WorkerLink> working_links;
    std::set<WorkerLink> broken_links;
    bool has_congested_link = false;
  };
  void start_survey();
  bool is_survey_finished(const Survey& survey) const;
  void apply_survey(Survey survey);
  // Returns whether the survey's timeouts come from long queues that no majority of the workers can avoid.
  bool is_network_congested(const Survey& survey) const;
  bool has_recent_congestion() const;
  void apply_slow_links();
  void abandon_undelivered_parts(WorkerId worker);
  void update_isolation();
  bool is_suspect(WorkerId id) const { return workers_.get_worker(id).suspect_time.has_value(); }

  TaskGraph& graph_;
  WorkerTable& workers_;
  uint64_t survey_id_;
  LinkDelayMonitor delay_monitor_;
  std::optional<Survey> survey_;
  std::optional<TimePoint> finished_survey_start_time_;
  TimePoint next_survey_time_;  // Applies while `probe_failures_` is not empty.
  std::set<WorkerLink> probe_failures_;
  std::set<WorkerId> main_component_;  // See choose_isolated_workers.
  std::set<WorkerLink> fetch_failures_;
  TimePoint fetch_failure_time_;  // Of the latest. They are found one after another, so they expire together.
  std::optional<TimePoint> congestion_time_;  // Of the last survey that had a congested link.
  TimePoint probe_pause_end_time_;            // Until then, probes would only lengthen the queues.
  std::set<WorkerId> slow_ids_;
  std::set<WorkerId> isolated_ids_;  // Includes `slow_ids_`.
};

}  // namespace tercet
