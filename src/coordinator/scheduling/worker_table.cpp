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
  if (worker.description.incarnation != description.incarnation) {
    const bool is_restart = worker.description.incarnation != 0;
    worker = {.suspect_time = now, .is_isolated = worker.is_isolated};
    if (is_restart) worker.restart_time = now;
  }
  worker.description = description;
  worker.session_id = session_id;
  const WorkerMemory memory = divide_worker_memory(description.memory_cap_bytes, description.thread_count, true);
  task_memory_bytes_ = std::min(task_memory_bytes_, memory.task_bytes);
}

void WorkerTable::set_responsive(WorkerId id, bool is_responsive, TimePoint now) {
  ScheduledWorker& worker = workers_.at(id);
  if (is_responsive) {
    worker.suspect_time.reset();
    worker.return_time = now;
    absences_.end_absence(id, now);
  } else if (!worker.suspect_time) {
    worker.suspect_time = now;
    absences_.start_absence(id, now);
    // The worker's own failure explains why others could not reach it.
    worker.quarantine_end_time.reset();
  }
}

void WorkerTable::start_quarantine(WorkerId id, TimePoint now) {
  ScheduledWorker& worker = workers_.at(id);
  if (!worker.suspect_time) worker.quarantine_end_time = now + kPenaltyDuration;
}

void WorkerTable::expire_penalties(TimePoint now) {
  for (auto& [id, worker] : workers_) {
    if (worker.quarantine_end_time && now >= *worker.quarantine_end_time) worker.quarantine_end_time.reset();
  }
}

bool WorkerTable::can_avoid_another_worker() const {
  const auto healthy_count = static_cast<double>(std::ranges::count_if(
      workers_, [](const auto& entry) { return entry.second.get_health() == WorkerHealth::kHealthy; }));
  return healthy_count - 1 >= kMinHealthyShare * static_cast<double>(workers_.size() - count_suspects());
}

bool WorkerTable::has_single_cpu_pool() const {
  std::set<uint64_t> pool_ids;
  for (const auto& [id, worker] : workers_) {
    if (!worker.suspect_time) pool_ids.insert(worker.cpu_pool_id);
    if (pool_ids.size() > 1) return false;
  }
  return true;
}

size_t WorkerTable::count_suspects() const {
  return std::ranges::count_if(workers_, [](const auto& entry) { return entry.second.suspect_time.has_value(); });
}

}  // namespace tercet
