#pragma once

#include "coordinator/scheduling/link_samples.h"
#include "coordinator/scheduling/task_graph.h"

namespace tercet {

// Finds the racks and machines whose link works, but queues or loses so many packets that the cluster is faster without
// them. In each round, a few probes cross every rack's uplink and the links of the machines that have symptoms.
class LinkDelayMonitor {
 public:
  LinkDelayMonitor(uint64_t first_round_id, TaskGraph& graph) : graph_(graph), round_id_(first_round_id) {}

  // Ignores the result of a survey.
  void record_probe_result(const LinkProbeResult& result);
  // Evaluates new results, and starts a round if one is due. Returns the workers behind slow links.
  const std::map<WorkerId, SlowLink>& check_delays(bool may_probe);

 private:
  struct Avoidance {
    Duration duration{};
    TimePoint evidence_time;  // `duration` counts from here.
    double relative_speed = 1;
  };
  // Leaves out the workers that are down or cut off.
  LinkDomains list_domains() const;
  std::set<LinkDomain> list_slow_domains() const;
  void evaluate_samples(const LinkDomains& domains);
  Duration get_round_interval() const;
  // Counts unexplained delays, returns from suspicion, and readers that have awaited one source since the last round.
  std::map<WorkerId, size_t> count_symptoms();
  // Includes the slow domains.
  std::set<LinkDomain> choose_probed_machines();
  void start_round(const LinkDomains& domains);

  TaskGraph& graph_;
  uint64_t round_id_;
  TimePoint round_time_;
  TimePoint check_time_;
  std::vector<LinkSample> samples_;
  bool has_new_samples_ = false;
  // `unexplained_*` and `delayed_counts_`: delayed probes that crossed no slow link. Only the share has silent ones.
  std::set<uint64_t> unexplained_round_ids_;
  double unexplained_share_ = 0;
  std::map<WorkerId, size_t> delayed_counts_;
  std::set<std::pair<TaskId, AttemptId>> awaited_sources_;                                     // At the last round.
  std::map<std::pair<std::string, std::string>, std::optional<uint32_t>> min_round_trips_us_;  // By pair of racks.
  std::map<LinkDomain, Avoidance> avoidances_;
  std::map<WorkerId, SlowLink> slow_links_;
};

}  // namespace tercet
