#pragma once

#include <set>

#include "protocol/worker_protocol.h"

namespace tercet {

// Keeps a survey linear in the cluster's size, and its TLS sessions within the memory of the smallest worker.
inline constexpr size_t kMaxProbedPeerCount = 8;

// The worker that sends a request, and the one that answers it.
using WorkerLink = std::pair<WorkerId, WorkerId>;

inline bool has_endpoint_in(const WorkerLink& link, const std::set<WorkerId>& workers) {
  return workers.contains(link.first) || workers.contains(link.second);
}

// Returns the largest connected component. A tie selects the one with the lowest ID.
std::set<WorkerId> find_largest_component(const std::set<WorkerLink>& links);

// Returns a small set of workers that includes an endpoint of every broken link. It prefers the workers outside
// `main_component`, which may be empty.
std::set<WorkerId> choose_isolated_workers(const std::set<WorkerLink>& broken_links,
                                           const std::set<WorkerId>& main_component);

}  // namespace tercet
