#include "coordinator/scheduling/link_delay_monitor.h"

#include <spdlog/spdlog.h>

#include <random>
#include <ranges>

namespace tercet {
namespace {

// Exceeds TCP's shortest retransmission timeout of 200 ms.
constexpr Duration kProbeTimeout = 250ms;
// A healthy probe takes up to this many round trips, and one delayed acknowledgement of 40 ms.
constexpr int kProbeRoundTripCount = 4;
constexpr Duration kMinExcessDelay = 70ms;
constexpr size_t kProbesPerDirection = 4;
constexpr size_t kMaxProbedMachineCount = 8;
constexpr uint64_t kRetainedRoundCount = 5;

constexpr Duration kCheckInterval = 50ms;
constexpr Duration kRoundInterval = 1s;
// After an unexplained delay, the rounds follow each other at this fraction of the heartbeat timeout.
constexpr int kConfirmationIntervalDivisor = 7;
// If this share of the probes stays delayed without an explanation, they only add to the load of a slow network.
constexpr double kMinSlowNetworkShare = 0.75;
constexpr Duration kSlowNetworkRoundInterval = 8s;

// A lossy link makes its workers suspect again and again, so they count as down only after this time.
constexpr Duration kMaxSuspectDuration = 10s;
// A link is used again after this time without evidence. Some links are slow only under load, so the time grows by the
// factor whenever one is slow again before the cluster has been idle.
constexpr Duration kInitialAvoidance = 10s;
constexpr int kAvoidanceGrowthFactor = 6;

}  // namespace

void LinkDelayMonitor::record_probe_result(const LinkProbeResult& result) {
  if (round_id_ - result.survey_id >= kRetainedRoundCount) return;
  const auto get_rack = [&](WorkerId id) { return graph_.get_workers().get_worker(id).description.rack; };
  for (const auto& [peer, probe] : result.delays) {
    // A distant rack is not a slow one.
    std::optional<uint32_t>& round_trip_us =
        min_round_trips_us_[std::minmax({get_rack(result.worker), get_rack(peer)})];
    if (!round_trip_us || (probe.round_trip_us && probe.round_trip_us < round_trip_us))
      round_trip_us = probe.round_trip_us;
    const Duration delay(probe.delay_ms);
    samples_.push_back(
        {.link = {result.worker, peer},
         .round_id = result.survey_id,
         .delay = delay,
         .is_delayed = delay >= kMinExcessDelay + kProbeRoundTripCount * (round_trip_us.value_or(0) * 1us),
         .is_silent = !probe.round_trip_us,
         .prober_seconds = result.seconds,
         .prober_bytes = static_cast<double>(result.transferred_bytes)});
    has_new_samples_ = true;
  }
}

const std::map<WorkerId, SlowLink>& LinkDelayMonitor::check_delays(bool may_probe) {
  const TimePoint now = graph_.get_time().now;
  const bool is_round_due = now - round_time_ >= get_round_interval();
  if (!is_round_due && (!has_new_samples_ || now - check_time_ < kCheckInterval)) return slow_links_;
  check_time_ = now;
  const LinkDomains domains = list_domains();
  if (std::exchange(has_new_samples_, false)) evaluate_samples(domains);
  if (graph_.get_plans().empty()) {
    std::erase_if(avoidances_,
                  [&](const auto& entry) { return now - entry.second.evidence_time >= kInitialAvoidance; });
  }
  slow_links_.clear();
  for (const LinkDomain& domain : list_slow_domains()) {
    if (!domains.contains(domain)) continue;
    for (const WorkerId id : domains.at(domain))
      slow_links_[id] = {domain.is_rack, avoidances_.at(domain).relative_speed};
  }
  if (is_round_due) {
    if (may_probe) start_round(domains);
    round_time_ = now;
  }
  return slow_links_;
}

Duration LinkDelayMonitor::get_round_interval() const {
  if (unexplained_round_ids_.size() + 1 >= kRetainedRoundCount && unexplained_share_ >= kMinSlowNetworkShare) {
    return kSlowNetworkRoundInterval;
  }
  if (unexplained_round_ids_.contains(round_id_)) {
    return get_heartbeat_timeout(graph_.get_workers().get_workers().size()) / kConfirmationIntervalDivisor;
  }
  return kRoundInterval;
}

LinkDomains LinkDelayMonitor::list_domains() const {
  LinkDomains domains;
  for (const auto& [id, worker] : graph_.get_workers().get_workers()) {
    const bool is_down = worker.suspect_time && graph_.get_time().now - *worker.suspect_time > kMaxSuspectDuration;
    if ((is_down || worker.is_isolated) && !slow_links_.contains(id)) continue;
    domains[{false, worker.description.machine}].insert(id);
    if (!worker.description.rack.empty()) domains[{true, worker.description.rack}].insert(id);
  }
  return domains;
}

std::set<LinkDomain> LinkDelayMonitor::list_slow_domains() const {
  std::set<LinkDomain> slow_domains;
  for (const auto& [domain, avoidance] : avoidances_) {
    if (graph_.get_time().now - avoidance.evidence_time < avoidance.duration) slow_domains.insert(domain);
  }
  return slow_domains;
}

void LinkDelayMonitor::evaluate_samples(const LinkDomains& domains) {
  const std::set<LinkDomain> known_domains = list_slow_domains();
  const LinkDiagnosis diagnosis = diagnose_links(samples_, domains, known_domains);
  for (const auto& [domain, relative_speed] : diagnosis.relative_speeds) {
    Avoidance& avoidance = avoidances_[domain];
    avoidance.evidence_time = graph_.get_time().now;
    avoidance.relative_speed = relative_speed;
    if (known_domains.contains(domain)) continue;
    avoidance.duration = std::max(kInitialAvoidance, kAvoidanceGrowthFactor * avoidance.duration);
    spdlog::info("link_slow {}={} relative_speed={:.3f}", domain.is_rack ? "rack" : "machine", domain.name,
                 relative_speed);
  }
  unexplained_round_ids_.clear();
  unexplained_share_ = 0;
  delayed_counts_.clear();
  for (const LinkSample& sample : diagnosis.other_samples) {
    if (!sample.is_delayed) continue;
    unexplained_share_ += 1.0 / static_cast<double>(diagnosis.other_samples.size());
    if (sample.is_silent) continue;
    unexplained_round_ids_.insert(sample.round_id);
    ++delayed_counts_[sample.link.first];
    ++delayed_counts_[sample.link.second];
  }
}

std::map<WorkerId, size_t> LinkDelayMonitor::count_symptoms() {
  std::map<WorkerId, size_t> counts = delayed_counts_;
  const auto previous_sources = std::exchange(awaited_sources_, {});
  if (graph_.get_plans().empty()) return counts;
  for (const auto& [id, worker] : graph_.get_workers().get_workers()) {
    if (worker.return_time > round_time_) ++counts[id];
    for (const ScheduledTask* task : graph_.get_tasks().get_worker_tasks(id)) {
      const std::pair wait(task->id, task->progress.input.awaited_source);
      const AttemptLocation* source = graph_.find_attempt(wait.second);
      if (source == nullptr || source->worker == id) continue;
      awaited_sources_.insert(wait);
      if (!previous_sources.contains(wait)) continue;
      ++counts[id];
      ++counts[source->worker];
    }
  }
  return counts;
}

std::set<LinkDomain> LinkDelayMonitor::choose_probed_machines() {
  std::vector<std::pair<WorkerId, size_t>> counts(std::from_range, count_symptoms());
  std::erase_if(counts, [&](const auto& entry) { return graph_.get_workers().get_worker(entry.first).is_isolated; });
  std::ranges::sort(counts, std::greater(),
                    [&](const auto& entry) { return std::pair(entry.second, mix_bits(entry.first + round_id_)); });
  std::set<LinkDomain> machines = list_slow_domains();
  for (const WorkerId id : counts | std::views::keys | std::views::take(kMaxProbedMachineCount)) {
    machines.emplace(false, graph_.get_workers().get_worker(id).description.machine);
  }
  return machines;
}

void LinkDelayMonitor::start_round(const LinkDomains& domains) {
  const WorkerTable& workers = graph_.get_workers();
  const std::set<LinkDomain> machines = choose_probed_machines();
  std::vector<WorkerId> ids;
  for (const auto& [domain, members] : domains) {
    if (!domain.is_rack) ids.append_range(members);
  }
  std::mt19937_64 generator(++round_id_);
  std::erase_if(samples_, [&](const LinkSample& sample) { return round_id_ - sample.round_id >= kRetainedRoundCount; });
  if (graph_.get_time().now - round_time_ >= kSlowNetworkRoundInterval) samples_.clear();
  has_new_samples_ = !unexplained_round_ids_.empty();
  std::map<WorkerId, std::map<WorkerId, std::string>> peer_addresses;
  for (const auto& [domain, members] : domains) {
    if ((!domain.is_rack && !machines.contains(domain)) || members.size() == ids.size()) continue;
    std::vector<WorkerId> inner_ids;
    std::ranges::sample(members, std::back_inserter(inner_ids), kProbesPerDirection, generator);
    for (size_t index = 0; index < 2 * kProbesPerDirection; ++index) {
      WorkerId client = inner_ids[index / 2 % inner_ids.size()];
      WorkerId server = client;
      while (members.contains(server)) server = ids[generator() % ids.size()];
      if (index % 2 == 1 || workers.get_worker(client).suspect_time) std::swap(client, server);
      if (workers.get_worker(client).suspect_time || peer_addresses[client].size() == kMaxProbedPeerCount) continue;
      peer_addresses[client][server] = workers.get_worker(server).description.address;
    }
  }
  for (auto& [id, addresses] : peer_addresses) {
    graph_.send_command(id, LinkProbeCommand{.survey_id = round_id_,
                                             .timeout_ms = kProbeTimeout.count(),
                                             .peer_addresses = std::move(addresses),
                                             .measures_delays = true});
  }
}

}  // namespace tercet
