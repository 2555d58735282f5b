#include "coordinator/scheduling/worker_table.h"

#include "task/worker_memory.h"

namespace tercet {
namespace {

constexpr Duration kPenaltyDuration = 20s;
constexpr double kMinHealthyShare = 0.75;

}  // namespace

WorkerHealth ScheduledWorker::get_health() const {
  if (suspect_time) return WorkerHealth::kSuspect;
  return quarantine_end_time || is_isolated || slowdown ? WorkerHealth::kAvoided : WorkerHealth::kHealthy;
}

void WorkerTable::start_session(const WorkerDescription& description, uint64_t session_id, TimePoint now) {
  ScheduledWorker& worker = workers_[description.id];
  if (worker.description.incarnation != description.incarnation) worker = {.suspect_time = now};
  worker.description = description;
  worker.session_id = session_id;
  const WorkerMemory memory = divide_worker_memory(description.memory_cap_bytes, description.thread_count, true);
  task_memory_bytes_ = std::min(task_memory_bytes_, memory.task_bytes);
}

void WorkerTable::set_responsive(WorkerId id, bool is_responsive, TimePoint now) {
  ScheduledWorker& worker = workers_.at(id);
  if (is_responsive) {
    worker.suspect_time.reset();
  } else if (!worker.suspect_time) {
    worker.suspect_time = now;
    // The worker's own failure explains why others could not reach it.
    worker.quarantine_end_time.reset();
    if (std::erase_if(broken_links_, [&](const auto& link) { return link.first.second == id; }) > 0) {
      choose_isolated_workers();
    }
  }
}

void WorkerTable::start_quarantine(WorkerId id, TimePoint now) {
  ScheduledWorker& worker = workers_.at(id);
  if (!worker.suspect_time) worker.quarantine_end_time = now + kPenaltyDuration;
}

void WorkerTable::record_broken_link(WorkerId reader, WorkerId producer, TimePoint now) {
  if (broken_links_.insert_or_assign({reader, producer}, now + kPenaltyDuration).second) choose_isolated_workers();
}

void WorkerTable::expire_penalties(TimePoint now) {
  for (auto& [id, worker] : workers_) {
    if (worker.quarantine_end_time && now >= *worker.quarantine_end_time) worker.quarantine_end_time.reset();
  }
  // The links of a partition are found one after another, so they expire together.
  if (broken_links_.empty() ||
      std::ranges::any_of(broken_links_, [&](const auto& link) { return now < link.second; })) {
    return;
  }
  broken_links_.clear();
  choose_isolated_workers();
}

// Computes a greedy vertex cover of the broken links, which is the smaller side of a partition. A tie isolates the
// reader, because moving its task repeats less work than moving the producer's output.
void WorkerTable::choose_isolated_workers() {
  for (auto& [id, worker] : workers_) worker.is_isolated = false;
  auto links = broken_links_;
  std::vector<WorkerId> isolated_ids;
  while (!links.empty()) {
    std::map<WorkerId, std::pair<size_t, size_t>> counts;  // All its links, and those as a reader.
    for (const auto& [link, expiry_time] : links) {
      ++counts[link.first].first;
      ++counts[link.first].second;
      ++counts[link.second].first;
    }
    const WorkerId id = std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; })->first;
    workers_.at(id).is_isolated = true;
    isolated_ids.push_back(id);
    std::erase_if(links, [&](const auto& link) { return link.first.first == id || link.first.second == id; });
  }
  // An early choice is redundant if all its peers were chosen later. It may hold the only reachable replica.
  for (const WorkerId id : isolated_ids) {
    workers_.at(id).is_isolated = false;
    workers_.at(id).is_isolated = std::ranges::any_of(broken_links_, [&](const auto& link) {
      return !get_worker(link.first.first).is_isolated && !get_worker(link.first.second).is_isolated;
    });
  }
}

bool WorkerTable::can_avoid_another_worker() const {
  const auto healthy_count = static_cast<double>(std::ranges::count_if(
      workers_, [](const auto& entry) { return entry.second.get_health() == WorkerHealth::kHealthy; }));
  return healthy_count - 1 >= kMinHealthyShare * static_cast<double>(workers_.size());
}

size_t WorkerTable::count_suspects() const {
  return std::ranges::count_if(workers_, [](const auto& entry) { return entry.second.suspect_time.has_value(); });
}

}  // namespace tercet
