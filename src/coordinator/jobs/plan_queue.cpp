#include "coordinator/jobs/plan_queue.h"

#include <future>

#include "base/failpoint.h"
#include "base/memory_cap.h"
#include "coordinator/jobs/batch_memory.h"
#include "coordinator/jobs/plan_run.h"
#include "coordinator/storage_service.h"
#include "coordinator/summaries/summary_index.h"

namespace tercet {
namespace {

// Every change of a batch wakes all its running plans.
constexpr size_t kMaxRunningPlanCount = 128;
// A plan that has been stalled for this share of the stall timeout does not count as running.
constexpr double kMaxStallTimeoutShare = 0.1;
// Other batches may end and free their stacks within this time, which makes a restart unnecessary.
constexpr double kMinThreadWaitSeconds = 2;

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

void PlanQueue::add_plan(QueuedPlan plan) {
  if (!space_) {
    initial_summary_bytes_ = services_.summaries.get_written_bytes();
    space_ = std::make_unique<BatchSpaceAccount>(services_.storage.get_disk_space(), table_->get_cluster_profile(0),
                                                 table_->get_submission().submit_unix_ms);
  }
  for (const auto lock = table_->lock_jobs(); const JobIndex index : plan.plan.jobs) {
    const JobEntry* job = table_->get_submission().repair ? nullptr : table_->find_active_job(index);
    if (job != nullptr) space_->set_output_bytes(index, job->estimate.retained_bytes);
  }
  queued_plans_.push_back(std::move(plan));
}

void PlanQueue::set_scratch_suspended(bool is_suspended) {
  if (space_) space_->set_suspended(is_suspended);
}

void PlanQueue::reserve_disk_space(bool was_admitted, JobEntry& job, const DiskDemand& demand) {
  if (table_->get_submission().repair) return;
  job.estimate.retained_bytes = demand.output_bytes;
  if (was_admitted) return space_->set_output_bytes(job.spec.index, demand.output_bytes);
  const std::string reason = space_->try_book_demand(job.spec.index, demand, get_unix_milliseconds());
  if (!reason.empty()) job.lifecycle.end_with_error(OutcomeKind::kRefused, reason);
}

void PlanQueue::release_unused_outputs(std::span<const JobIndex> jobs) {
  for (const auto lock = table_->lock_jobs(); const JobIndex index : jobs) {
    const JobEntry* job = table_->find_job(index);
    if (job != nullptr && job->lifecycle.has_outcome() && !job->lifecycle.has_succeeded())
      space_->set_output_bytes(index, 0);
  }
}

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
      queued.scratch = std::make_unique<ScratchReservation>(*space_, first_job.priority, queued.plan.scratch_share,
                                                            first_job.has_filter());
    }
    if (!queued.scratch->try_acquire_share()) return;
    if (!try_start_plan(queued, std::move(*memory))) return;
  }
}

bool PlanQueue::try_start_plan(QueuedPlan& queued, Reservation memory) {
  const std::vector<JobIndex> jobs = queued.plan.jobs;
  RunningPlan& plan = running_plans_.emplace_back();
  plan.memory = std::move(memory);
  std::promise<bool> should_run;
  try {
    evaluate_failpoint("plan.before_start_thread");
    plan.thread =
        std::jthread([this, &plan, jobs, future = should_run.get_future(), signal = table_->get_signal()]() mutable {
          if (future.get()) plan.run->run_plan();
          release_unused_outputs(jobs);
          plan.is_finished = true;
          signal->notify_change();
        });
    thread_failure_time_.reset();
    plan.scratch = std::move(queued.scratch);
    plan.run =
        std::make_unique<PlanRun>(services_, table_, std::move(queued.plan), queued.index, queued.revision,
                                  std::move(queued.snapshot), queued.is_resumed, *space_, initial_summary_bytes_);
    plan.run->set_disk_space_handler(std::bind_front(&PlanQueue::reserve_disk_space, this));
    evaluate_failpoint("plan.before_start");
    should_run.set_value(true);
  } catch (const std::exception& exception) {
    should_run.set_value(false);
    if (!plan.thread.joinable()) {  // Its stack could not be mapped.
      if (!thread_failure_time_) thread_failure_time_ = Clock::now();
      const double wait_seconds = get_seconds_since(*thread_failure_time_);
      if (wait_seconds >= kMinThreadWaitSeconds) terminate_if_heap_fragmented();
      if (running_plans_.size() > 1 ||
          wait_seconds < std::max(kMinThreadWaitSeconds, table_->get_manifest().stall_timeout_seconds)) {
        running_plans_.pop_back();
        return false;
      }
    }
    if (plan.run) services_.scheduler.remove_plan(plan.run->get_id());
    running_plans_.pop_back();
    const std::string message =
        format_text("the leader cannot start its plan: {}", convert_exception(exception).what());
    for (const auto lock = table_->lock_jobs(); const JobIndex index : jobs) {
      if (JobEntry* job = table_->find_active_job(index)) job->lifecycle.end_with_error(OutcomeKind::kAborted, message);
    }
  }
  return true;
}

void PlanQueue::visit_running_plans(void (PlanRun::*method)()) {
  for (const RunningPlan& plan : running_plans_) std::invoke(method, *plan.run);
}

void PlanQueue::join_plans() {
  queued_plans_.clear();
  running_plans_.clear();
  space_.reset();
}

}  // namespace tercet
