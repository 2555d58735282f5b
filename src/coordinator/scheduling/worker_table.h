#pragma once

#include <set>

#include "coordinator/scheduling/absence_history.h"

namespace tercet {

enum class WorkerHealth : uint8_t {
  kHealthy,
  kAvoided,  // Slow, cut off from others, or a task has failed on it. It gets only what no other can do.
  kSuspect,  // Silent or recovering. It gets no tasks, and each of its attempts is lost after a grace period.
};

enum class SlowResource : uint8_t { kCpu, kDisk, kLink };

struct Slowdown {
  SlowResource resource = SlowResource::kCpu;
  double relative_speed = 1;  // To the median worker.
};

// See LinkDelayMonitor.
struct SlowLink {
  bool is_uplink = false;  // Of the worker's rack. Otherwise the link is its machine's.
  double relative_speed = 1;
};

struct ScheduledWorker {
  WorkerDescription description;
  uint64_t session_id = 0;
  std::optional<TimePoint> suspect_time;
  TimePoint return_time;                  // When it last stopped being suspect.
  std::optional<TimePoint> restart_time;  // When its process replaced one that had a session with this leader.
  std::optional<TimePoint> quarantine_end_time;
  std::optional<Slowdown> slowdown;
  bool is_isolated = false;  // Left out so that all other workers can reach each other quickly.
  bool is_disk_full = false;
  bool is_draining = false;
  uint64_t cpu_pool_id = 0;

  WorkerHealth get_health() const;
  bool is_responsive_since(TimePoint time) const { return !suspect_time && return_time <= time; }
};

// The workers that have had a session with this leader, and their health.
class WorkerTable {
 public:
  // A new process is suspect until set_responsive.
  void start_session(const WorkerDescription& description, uint64_t session_id, TimePoint now);
  void set_responsive(WorkerId id, bool is_responsive, TimePoint now);
  void start_quarantine(WorkerId id, TimePoint now);
  void set_slowdown(WorkerId id, std::optional<Slowdown> slowdown) { workers_.at(id).slowdown = slowdown; }
  void set_isolated(WorkerId id, bool is_isolated) { workers_.at(id).is_isolated = is_isolated; }
  void set_slow_links(std::map<WorkerId, SlowLink> slow_links) { slow_links_ = std::move(slow_links); }
  void set_disk_full(WorkerId id, bool is_disk_full) { workers_.at(id).is_disk_full = is_disk_full; }
  void set_draining(WorkerId id, bool is_draining) {
    if (workers_.contains(id)) workers_.at(id).is_draining = is_draining;
  }
  void set_cpu_pool(WorkerId id, uint64_t cpu_pool_id) { workers_.at(id).cpu_pool_id = cpu_pool_id; }
  // Ends the quarantines whose time is over.
  void expire_penalties(TimePoint now);

  const std::map<WorkerId, ScheduledWorker>& get_workers() const { return workers_; }
  const ScheduledWorker& get_worker(WorkerId id) const { return workers_.at(id); }
  // These workers are isolated too.
  const std::map<WorkerId, SlowLink>& get_slow_links() const { return slow_links_; }
  const AbsenceHistory& get_absences() const { return absences_; }
  size_t count_suspects() const;
  // Returns whether all responsive workers compete for the same CPUs with the same limits.
  bool has_single_cpu_pool() const;
  // Returns whether most responsive workers would still be healthy without one more.
  bool can_avoid_another_worker() const;
  // Returns the task memory of the smallest worker.
  uint64_t get_task_memory_bytes() const { return task_memory_bytes_; }

 private:
  std::map<WorkerId, ScheduledWorker> workers_;
  std::map<WorkerId, SlowLink> slow_links_;
  AbsenceHistory absences_;
  uint64_t task_memory_bytes_ = UINT64_MAX;
};

}  // namespace tercet
