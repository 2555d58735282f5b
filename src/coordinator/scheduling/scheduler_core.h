#pragma once

#include "coordinator/scheduling/loss_detector.h"
#include "coordinator/scheduling/scan_sharing.h"
#include "coordinator/scheduling/speed_monitor.h"
#include "coordinator/scheduling/stall_detector.h"
#include "coordinator/scheduling/worker_event.h"

namespace tercet {

// The scheduler as a deterministic state machine: events and time go in, and commands come out. It has no thread,
// socket or clock, so the leader (Scheduler) and the simulation run the same code. Not thread-safe.
class SchedulerCore {
 public:
  SchedulerCore(uint64_t epoch, ReplicaDirectory& replicas, const SchedulerTime& time);
  SchedulerCore(const SchedulerCore&) = delete;
  SchedulerCore& operator=(const SchedulerCore&) = delete;

  void set_time(const SchedulerTime& time) { time_ = time; }
  void apply_event(WorkerEvent event);
  // `responsive_workers` is ascending; all other workers become suspect. `member_count` includes those that are down.
  void set_responsive_workers(std::span<const WorkerId> responsive_workers, size_t member_count);
  // Makes all decisions that are due, and returns their commands.
  std::vector<AddressedCommand> run_pass();

  // For the events and queries of plans.
  TaskGraph& get_graph() { return graph_; }
  // Adds the running tasks' progress, and the inputs' stall reason, to Stage::get_status.
  StageStatus get_stage_status(const Stage& stage) const;
  BatchUsage get_batch_usage(const std::string& batch_id) const;
  void remove_batch(const std::string& batch_id);
  void set_draining(WorkerId worker, bool is_draining) { workers_.set_draining(worker, is_draining); }
  bool has_irreplaceable_attempts(WorkerId worker) const;

 private:
  bool must_wait_for_members(const Stage& stage) const;

  SchedulerTime time_;
  WorkerTable workers_;
  TaskGraph graph_;
  LinkMonitor link_monitor_;
  LossDetector loss_detector_{graph_, workers_, link_monitor_};
  SpeedMonitor speed_monitor_{graph_, workers_, link_monitor_};
  ScanSharing scan_sharing_{graph_};
  StallDetector stall_detector_{graph_, workers_};
  TimePoint rebalance_time_;
  // A new leader assigns nothing before `adoption_end_time_`, so that workers can first offer what they have.
  const TimePoint start_time_;
  TimePoint adoption_end_time_;
  size_t max_responsive_count_ = 0;
  bool has_absent_members_ = true;  // They have had no session with this leader.
  // The last heartbeat of a worker that gets no tasks because it runs another release.
  WorkerId other_release_worker_ = 0;
  std::optional<TimePoint> other_release_time_;
  TimePoint upgrade_time_ = start_time_;  // When a worker last changed its release.
};

}  // namespace tercet
