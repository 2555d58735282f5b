#pragma once

#include <list>
#include <thread>

#include "base/memory.h"
#include "coordinator/jobs/job_table.h"
#include "coordinator/jobs/leader_services.h"
#include "coordinator/space/scratch_reservation.h"

namespace tercet {

class PlanRun;

struct QueuedPlan {
  Plan plan;
  uint32_t index = 0;
  uint32_t revision = 0;
  std::shared_ptr<const DatasetSnapshot> snapshot;
  uint64_t memory_bytes = 0;
  bool is_resumed = false;
  std::unique_ptr<ScratchReservation> scratch;  // Requested when the plan is next.
};

// Runs a batch's plans in order, a bounded number at a time, each on its own thread. A batch waits for another only
// for scratch space. Not thread-safe; the caller does not hold the table's lock.
class PlanQueue {
 public:
  PlanQueue(const LeaderServices& services, std::shared_ptr<JobTable> table);
  ~PlanQueue();

  // Books the estimated output of the plan's jobs in the ledger.
  void add_plan(QueuedPlan plan);
  // Frees the plans that have finished, and starts those that fit. A plan waits for its thread up to the stall timeout.
  // If it cannot start, it aborts its jobs.
  void start_plans();
  void set_scratch_suspended(bool is_suspended);
  void visit_running_plans(void (PlanRun::*method)());
  // Drops the queued plans, and waits for the running ones.
  void join_plans();

 private:
  struct RunningPlan;

  // Returns false, and leaves `queued` unchanged, if the plan must wait for a thread.
  bool try_start_plan(QueuedPlan& queued, Reservation memory);
  // See PlanContext::reserve_disk_space. A plan's thread calls it under the table's lock.
  void reserve_disk_space(bool was_admitted, JobEntry& job, const DiskDemand& demand);
  void release_unused_outputs(std::span<const JobIndex> jobs);

  LeaderServices services_;
  std::shared_ptr<JobTable> table_;
  uint64_t initial_summary_bytes_ = 0;        // SummaryIndex::get_written_bytes at the first plan.
  std::unique_ptr<BatchSpaceAccount> space_;  // From the first plan until join_plans.
  std::deque<QueuedPlan> queued_plans_;
  std::list<RunningPlan> running_plans_;
  std::optional<Clock::time_point> thread_failure_time_;  // The first since a thread has last started.
};

}  // namespace tercet
