// Attributes delayed probes to the racks and machines whose links they have crossed.
#pragma once

#include "coordinator/scheduling/link_graph.h"

namespace tercet {

// The workers behind one link: a rack's uplink, or a machine's link.
struct LinkDomain {
  bool is_rack = false;
  std::string name;

  auto operator<=>(const LinkDomain&) const = default;
};

using LinkDomains = std::map<LinkDomain, std::set<WorkerId>>;

struct LinkSample {
  WorkerLink link;
  uint64_t round_id = 0;
  Duration delay{};
  bool is_delayed = false;  // Far beyond the link's propagation time.
  bool is_silent = false;   // The peer acknowledged nothing, as under a partition.
  // The time of the prober's whole measurement, and all of its traffic in that time.
  double prober_seconds = 0;
  double prober_bytes = 0;
};

struct LinkDiagnosis {
  std::map<LinkDomain, double> relative_speeds;  // Of the slow domains.
  std::vector<LinkSample> other_samples;         // They cross no link that is slow or known to be.
};

// Finds the domains whose links delay many probes while all other links delay few. Together with `known_domains`, which
// count as slow already, they have less than half of the workers.
LinkDiagnosis diagnose_links(std::vector<LinkSample> samples, const LinkDomains& domains,
                             const std::set<LinkDomain>& known_domains);

}  // namespace tercet
