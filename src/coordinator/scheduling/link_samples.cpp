#include "coordinator/scheduling/link_samples.h"

#include <ranges>

namespace tercet {
namespace {

// A link that loses 10% of its packets delays about a third of its probes.
constexpr double kMinDelayedShare = 0.15;
constexpr double kMinDelayedCount = 6;
// The start and the end of a partition each delay the probes of one round.
constexpr size_t kMinSlowRoundCount = 3;
// A slow link delays this multiple of the share that all other links delay.
constexpr double kMinContrast = 4;
constexpr double kMinOtherSampleCount = 4;
// Workers that each transfer this much can fill the queue of a healthy link. SpeedMonitor compares their rates instead.
constexpr double kBusyBytesPerSecond = 20e6;
// A healthy link loses fewer handshakes, however busy it is.
constexpr double kMaxBusySilentShare = 0.05;
// A machine with this share of its rack's delayed probes explains them by itself.
constexpr double kMinMachineShare = 0.8;

struct DelayCounts {
  double sample_count = 0;
  double delayed_count = 0;
  double total_delay_ms = 0;

  void add_sample(const LinkSample& sample) {
    ++sample_count;
    delayed_count += sample.is_delayed ? 1 : 0;
    total_delay_ms += static_cast<double>(std::max(sample.delay, Duration(1)).count());
  }
  double get_delayed_share() const { return delayed_count / sample_count; }
  double get_mean_delay_ms() const { return total_delay_ms / sample_count; }
};

// Of the samples that cross one domain's link.
struct DomainEvidence {
  DelayCounts counts;
  std::map<const LinkDomain*, DelayCounts> machine_counts;
  std::set<uint64_t> slow_round_ids;  // The rounds in which the link was slow but not silent.
  double silent_count = 0;
  double prober_seconds = 0;
  double prober_bytes = 0;

  bool is_due_to_one_machine() const {
    const DelayCounts worst = std::ranges::max(machine_counts | std::views::values, {}, &DelayCounts::delayed_count);
    return machine_counts.size() > 1 && worst.delayed_count >= kMinMachineShare * counts.delayed_count;
  }
  bool is_busy() const {
    return prober_bytes > kBusyBytesPerSecond * prober_seconds &&
           silent_count < kMaxBusySilentShare * counts.sample_count;
  }
  // Less evidence keeps a link slow than makes it so.
  bool is_still_slow() const { return !slow_round_ids.empty() && counts.get_delayed_share() >= kMinDelayedShare; }
  bool is_slow() const {
    return is_still_slow() && slow_round_ids.size() >= kMinSlowRoundCount && counts.delayed_count >= kMinDelayedCount &&
           !is_busy();
  }
};

struct WorkerLocation {
  const LinkDomain* rack = nullptr;
  const LinkDomain* machine = nullptr;
};

// Leaves out the racks in which only one machine has delays.
std::map<LinkDomain, DomainEvidence> find_candidates(std::span<const LinkSample> samples,
                                                     const std::map<WorkerId, WorkerLocation>& locations) {
  std::map<LinkDomain, DomainEvidence> candidates;
  if (std::ranges::none_of(samples, &LinkSample::is_delayed)) return candidates;
  for (const LinkSample& sample : samples) {
    const auto [client, server] = sample.link;
    for (const auto& [inner, outer] : {sample.link, WorkerLink(server, client)}) {
      for (const auto level : {&WorkerLocation::rack, &WorkerLocation::machine}) {
        const LinkDomain* domain = locations.at(inner).*level;
        if (domain == nullptr || domain == locations.at(outer).*level) continue;
        DomainEvidence& evidence = candidates[*domain];
        evidence.counts.add_sample(sample);
        evidence.machine_counts[locations.at(inner).machine].add_sample(sample);
        if (sample.is_delayed && !sample.is_silent) evidence.slow_round_ids.insert(sample.round_id);
        if (sample.is_delayed && sample.is_silent) ++evidence.silent_count;
        if (inner != client) continue;
        evidence.prober_seconds += sample.prober_seconds;
        evidence.prober_bytes += sample.prober_bytes;
      }
    }
  }
  std::erase_if(candidates, [](const auto& entry) { return entry.second.is_due_to_one_machine(); });
  return candidates;
}

}  // namespace

// Removes the samples of one domain after another, until the rest are healthy by comparison.
LinkDiagnosis diagnose_links(std::vector<LinkSample> samples, const LinkDomains& domains,
                             const std::set<LinkDomain>& known_domains) {
  std::map<WorkerId, WorkerLocation> locations;
  for (const auto& [domain, members] : domains) {
    for (const WorkerId id : members) (domain.is_rack ? locations[id].rack : locations[id].machine) = &domain;
  }
  std::erase_if(samples, [&](const LinkSample& sample) {
    return !locations.contains(sample.link.first) || !locations.contains(sample.link.second);
  });
  std::set<WorkerId> slow_ids;
  std::map<LinkDomain, DelayCounts> slow_counts;
  auto candidates = find_candidates(samples, locations);
  const auto remove_domain = [&](const LinkDomain& domain) {
    if (candidates.contains(domain) && candidates.at(domain).is_still_slow())
      slow_counts[domain] = candidates.at(domain).counts;
    if (domains.contains(domain)) slow_ids.insert_range(domains.at(domain));
    std::erase_if(samples, [&](const LinkSample& sample) { return has_endpoint_in(sample.link, slow_ids); });
  };
  // A slow link's probes also cross healthy links, so only the link with the most delays can be blamed.
  const auto try_remove_worst_domain = [&] {
    const auto worst = std::ranges::max_element(candidates, {}, [&](const auto& entry) {
      return std::tuple(entry.second.counts.delayed_count, -std::ssize(domains.at(entry.first)), entry.first.is_rack);
    });
    if (worst == candidates.end() || !worst->second.is_slow()) return false;
    remove_domain(worst->first);
    return true;
  };
  std::ranges::for_each(known_domains, remove_domain);
  LinkDiagnosis diagnosis{.other_samples = samples};
  // The delays of machines that are known to be slow still count for their rack, if it has all of them.
  std::erase_if(candidates, [&](const auto& entry) {
    const std::set<WorkerId>& members = domains.at(entry.first);
    const auto is_further_delay = [&](const LinkSample& sample) {
      return sample.is_delayed && has_endpoint_in(sample.link, members);
    };
    return !std::ranges::includes(members, slow_ids) || std::ranges::count_if(samples, is_further_delay) < 2;
  });
  try_remove_worst_domain();
  while (2 * slow_ids.size() < locations.size()) {
    DelayCounts others;
    for (const LinkSample& sample : samples) others.add_sample(sample);
    const auto has_contrast = [&](const DelayCounts& counts) {
      return others.sample_count >= kMinOtherSampleCount &&
             counts.get_delayed_share() >= kMinContrast * others.get_delayed_share();
    };
    if (std::ranges::all_of(slow_counts | std::views::values, has_contrast)) {
      diagnosis.other_samples = samples;
      for (const auto& [domain, counts] : slow_counts) {
        diagnosis.relative_speeds[domain] = others.get_mean_delay_ms() / counts.get_mean_delay_ms();
      }
    }
    candidates = find_candidates(samples, locations);
    if (!try_remove_worst_domain()) break;
  }
  return diagnosis;
}

}  // namespace tercet
