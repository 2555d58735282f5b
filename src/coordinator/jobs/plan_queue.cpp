#include "coordinator/jobs/plan_queue.h"

#include "base/failpoint.h"
#include "base/memory_cap.h"
#include "coordinator/jobs/batch_memory.h"
#include "coordinator/jobs/plan_run.h"

namespace tercet {
namespace {

// Every change of a batch wakes all its running plans.
constexpr size_t kMaxRunningPlanCount = 128;
// A plan that has been stalled for this share of the stall timeout does not count as running.
constexpr double kMaxStallTimeoutShare = 0.1;

}  // namespace

struct PlanQueue::RunningPlan {
  Reservation memory;
  std::unique_ptr<ScratchReservation> scratch;
  std::unique_ptr<PlanRun> run;
  std::atomic<bool> is_finished = false;
  std::jthread thread;
};

PlanQueue::PlanQueue(const LeaderServices& services, std::shared_ptr<JobTable> table)
    : services_(services), table_(std::move(table)) {}

PlanQueue::~PlanQueue() = default;

void PlanQueue::start_plans() {
  running_plans_.remove_if([](const RunningPlan& plan) { return plan.is_finished.load(); });
  const auto has_active_job = [&](const QueuedPlan& queued) {
    const auto lock = table_->lock_jobs();
    return std::ranges::any_of(queued.plan.jobs, [&](JobIndex index) {
      const JobEntry* job = table_->find_active_job(index);
      return job != nullptr && job->revision == queued.revision;
    });
  };
  const double max_stall_seconds = kMaxStallTimeoutShare * table_->get_manifest().stall_timeout_seconds;
  const size_t max_plan_count =
      kMaxRunningPlanCount + std::ranges::count_if(running_plans_, [&](const RunningPlan& plan) {
        return plan.run->get_stall_seconds() > max_stall_seconds;
      });
  for (; !queued_plans_.empty() && running_plans_.size() < max_plan_count; queued_plans_.pop_front()) {
    QueuedPlan& queued = queued_plans_.front();
    if (!has_active_job(queued)) continue;
    std::optional<Reservation> memory = try_reserve_plan_memory(running_plans_.empty() ? 0 : queued.memory_bytes);
    if (!memory) return;
    if (!queued.scratch) {
      const JobSpec& first_job = table_->get_manifest().jobs[queued.plan.jobs[0]];
      queued.scratch =
          std::make_unique<ScratchReservation>(scratch_owner_, first_job.priority, queued.plan.scratch_share);
    }
    if (!queued.scratch->try_acquire_share()) return;
    start_plan(std::move(queued), std::move(*memory));
  }
}

void PlanQueue::start_plan(QueuedPlan queued, Reservation memory) {
  const std::vector<JobIndex> jobs = queued.plan.jobs;
  RunningPlan& plan = running_plans_.emplace_back();
  plan.memory = std::move(memory);
  plan.scratch = std::move(queued.scratch);
  try {
    plan.run = std::make_unique<PlanRun>(services_, table_, std::move(queued.plan), queued.index, queued.revision,
                                         std::move(queued.snapshot), queued.is_resumed);
    evaluate_failpoint("plan.before_start");
    plan.thread = std::jthread([&plan, signal = table_->get_signal()] {
      plan.run->run_plan();
      plan.is_finished = true;
      signal->notify_change();
    });
  } catch (const std::exception& exception) {
    if (plan.run) terminate_if_heap_fragmented();  // The thread's stack could not be mapped.
    if (plan.run) services_.scheduler.remove_plan(plan.run->get_id());
    running_plans_.pop_back();
    const std::string message =
        std::format("the leader cannot start its plan: {}", convert_exception(exception).what());
    for (const auto lock = table_->lock_jobs(); const JobIndex index : jobs) {
      if (JobEntry* job = table_->find_active_job(index)) job->lifecycle.end_with_error(OutcomeKind::kAborted, message);
    }
  }
}

void PlanQueue::visit_running_plans(void (PlanRun::*method)()) {
  for (const RunningPlan& plan : running_plans_) std::invoke(method, *plan.run);
}

void PlanQueue::join_plans() {
  queued_plans_.clear();
  running_plans_.clear();
}

}  // namespace tercet
