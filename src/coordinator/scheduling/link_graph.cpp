#include "coordinator/scheduling/link_graph.h"

#include <ranges>

namespace tercet {
namespace {

std::map<WorkerId, std::set<WorkerId>> build_adjacency(const std::set<WorkerLink>& links) {
  std::map<WorkerId, std::set<WorkerId>> adjacency;
  for (const auto& [client, server] : links) {
    adjacency[client].insert(server);
    adjacency[server].insert(client);
  }
  return adjacency;
}

}  // namespace

std::set<WorkerId> find_largest_component(const std::set<WorkerLink>& links) {
  std::set<WorkerId> largest_component;
  for (auto unvisited = build_adjacency(links); !unvisited.empty();) {
    std::set<WorkerId> component;
    for (std::vector stack{unvisited.begin()->first}; !stack.empty();) {
      const auto entry = unvisited.extract(stack.back());
      stack.pop_back();
      if (!entry) continue;
      component.insert(entry.key());
      stack.append_range(entry.mapped());
    }
    if (component.size() > largest_component.size()) largest_component = std::move(component);
  }
  return largest_component;
}

// A greedy vertex cover. A tie isolates the reader, because moving its task repeats less work than moving the
// producer's output.
std::set<WorkerId> choose_isolated_workers(const std::set<WorkerLink>& broken_links,
                                           const std::set<WorkerId>& main_component) {
  const auto adjacency = build_adjacency(broken_links);
  const std::set readers(std::from_range, broken_links | std::views::keys);
  const auto get_rank = [&](const auto& entry) {
    return std::tuple(!main_component.contains(entry.first), entry.second.size(), readers.contains(entry.first));
  };
  std::vector<WorkerId> chosen_ids;
  for (auto uncovered = adjacency; !uncovered.empty();) {
    const auto entry = uncovered.extract(std::ranges::max_element(uncovered, {}, get_rank));
    chosen_ids.push_back(entry.key());
    for (const WorkerId peer : entry.mapped()) {
      const auto other = uncovered.find(peer);
      if (other == uncovered.end()) continue;
      other->second.erase(entry.key());
      if (other->second.empty()) uncovered.erase(other);
    }
  }
  // An early choice is redundant if all its peers were chosen later. It may hold the only reachable replica.
  std::set isolated_ids(std::from_range, chosen_ids);
  for (const WorkerId id : chosen_ids) {
    const auto is_covered = [&](WorkerId peer) { return peer != id && isolated_ids.contains(peer); };
    if (std::ranges::all_of(adjacency.at(id), is_covered)) isolated_ids.erase(id);
  }
  return isolated_ids;
}

}  // namespace tercet
