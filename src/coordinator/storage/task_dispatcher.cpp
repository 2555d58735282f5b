#include "coordinator/storage/task_dispatcher.h"

#include <spdlog/spdlog.h>

namespace tercet {
namespace {

// Each failure extends this timeout, up to kMaxTimeoutFactor times, since the disk may be slow rather than stalled.
constexpr Duration kTaskProgressTimeout = 10s;
constexpr uint32_t kMaxTimeoutFactor = 3;
// How long a rate-limited copy may delay verifications, rewrites and assemblies.
constexpr Duration kMaxThrottledDelay = 2s;

StorageTaskResult make_lost_result() { return {.error = "the worker did not report the task"}; }

}  // namespace

TaskDispatcher::TaskDispatcher(CatalogService& catalog, ReplicaMap& replicas, RepairPlanner& planner, uint64_t epoch,
                               RpcServer& server)
    : catalog_(catalog), replicas_(replicas), planner_(planner), epoch_(epoch) {
  server.add_handler<NextStorageTaskRequest>(
      HandlerKind::kBlocking, [this](const NextStorageTaskRequest& request, ByteSpan, const Responder& responder) {
        responder.send_response(handle_request(request));
      });
}

std::shared_ptr<const StorageAttempt> TaskDispatcher::queue_attempt(WorkerId worker, StorageTask task) {
  replicas_.get_worker(worker).has_new_work = true;
  return tasks_[worker].queue.emplace_back(std::make_shared<StorageAttempt>(std::move(task)));
}

bool TaskDispatcher::has_task(const StorageWorker& worker) const {
  // A stalled worker shows that it has recovered by asking for a task.
  return worker.is_stalled || !worker.suspect_groups.empty() || planner_.has_copy(worker.id) ||
         tasks_.contains(worker.id);
}

uint64_t TaskDispatcher::get_unthrottled_task_id(WorkerId worker) const {
  const auto entry = tasks_.find(worker);
  if (entry == tasks_.end() || !entry->second.running) return 0;
  const WorkerTasks& tasks = entry->second;
  const auto* copy = std::get_if<CopyTask>(&tasks.running->task);
  if (copy == nullptr) return 0;
  const bool has_waiting_task = !tasks.queue.empty() || !replicas_.get_worker(worker).suspect_groups.empty();
  const bool is_blocking = has_waiting_task && Clock::now() - tasks.start_time >= kMaxThrottledDelay;
  return is_blocking || planner_.is_rate_limit_obsolete(worker, copy->bytes_per_second) ? tasks.running_id : 0;
}

NextStorageTaskRequest::Response TaskDispatcher::handle_request(const NextStorageTaskRequest& request) {
  const Lock lock = catalog_.acquire_lock();
  NextStorageTaskRequest::Response response{.epoch = epoch_};
  StorageWorker& worker = replicas_.get_worker(request.worker);
  if (worker.incarnation != request.incarnation || catalog_.get_divergence()) return response;
  worker.is_stalled = false;
  WorkerTasks& tasks = tasks_[worker.id];
  tasks.start_time = tasks.progress_time = Clock::now();
  if (tasks.running)
    finish_task(worker, tasks, tasks.running_id == request.result.task_id ? request.result : make_lost_result());
  response.task_id = tasks.running_id = generate_random_bits();
  tasks.running = take_task(worker, tasks);
  if (tasks.running) {
    response.task = tasks.running->task;
  } else {
    tasks_.erase(worker.id);
  }
  return response;
}

void TaskDispatcher::finish_task(StorageWorker& worker, WorkerTasks& tasks, StorageTaskResult result) {
  const std::shared_ptr<StorageAttempt> attempt = std::move(tasks.running);
  const bool has_failed = result.error.has_value();
  bool has_new_suspect = false;
  for (const auto& [id, source] : result.damaged_sources) {
    const GroupState* group = replicas_.find_group(id);
    if (group == nullptr || !std::ranges::contains(group->holders, source)) continue;
    replicas_.suspect_copy(id, source);
    has_new_suspect = true;
  }
  const auto* verification = std::get_if<VerifyTask>(&attempt->task);
  if (verification != nullptr && has_failed) failed_verifications_.emplace_back(verification->id, worker.id);
  // One bad file says nothing about the worker's other tasks.
  const bool is_worker_failure = has_failed && !has_new_suspect && verification == nullptr;
  // Only a task that used the network shows that the worker reaches its peers.
  const bool is_local =
      !std::holds_alternative<CopyTask>(attempt->task) && !std::holds_alternative<RewriteTask>(attempt->task);
  if (has_failed ? is_worker_failure : !is_local) replicas_.record_task_outcome(worker, has_failed);
  if (const auto* copy = std::get_if<CopyTask>(&attempt->task)) {
    const CopyOutcome success = result.is_unfinished ? CopyOutcome::kUnfinished : CopyOutcome::kSucceeded;
    planner_.finish_copy(worker.id, copy->id, has_failed ? CopyOutcome::kFailed : success);
  }
  // The worker may be cut off from its peers, so what others can do is planned again without it.
  if (is_worker_failure) {
    planner_.cancel_copies(worker.id);
    std::erase_if(tasks.queue, [&](const auto& queued) {
      if (std::holds_alternative<RewriteTask>(queued->task)) queued->result = {.error = result.error};
      return queued->result.has_value();
    });
  }
  attempt->result = std::move(result);
  catalog_.notify_progress();
}

std::shared_ptr<StorageAttempt> TaskDispatcher::take_task(StorageWorker& worker, WorkerTasks& tasks) {
  if (!worker.suspect_groups.empty()) {
    const GroupId id = *worker.suspect_groups.begin();
    worker.suspect_groups.erase(id);
    return std::make_shared<StorageAttempt>(VerifyTask{id});
  }
  std::erase_if(tasks.queue, [](const auto& attempt) { return attempt.use_count() == 1; });
  // An assembly is quick and saves a copy. Under a steady stream of copies, rewrites still get half of the turns.
  const bool is_attempt_first =
      !tasks.queue.empty() &&
      (std::holds_alternative<AssembleTask>(tasks.queue.front()->task) || tasks.running_id % 2 == 0);
  if (!is_attempt_first) {
    if (auto copy = planner_.get_next_copy(worker.id)) return std::make_shared<StorageAttempt>(std::move(*copy));
  }
  if (tasks.queue.empty()) return nullptr;
  std::shared_ptr<StorageAttempt> attempt = std::move(tasks.queue.front());
  tasks.queue.pop_front();
  return attempt;
}

bool TaskDispatcher::has_timed_out(const StorageWorker& worker, WorkerTasks& tasks) {
  if (std::exchange(tasks.progress_count, worker.task_progress_count) != worker.task_progress_count) {
    tasks.progress_time = Clock::now();
  }
  const auto* rewrite = tasks.running ? std::get_if<RewriteTask>(&tasks.running->task) : nullptr;
  const uint32_t failure_count = std::max(worker.failure_count, rewrite == nullptr ? 0 : rewrite->retry_count);
  return Clock::now() - tasks.progress_time > kTaskProgressTimeout * std::min(1 + failure_count, kMaxTimeoutFactor);
}

void TaskDispatcher::abandon_tasks(StorageWorker& worker) {
  planner_.cancel_copies(worker.id);
  const auto entry = tasks_.find(worker.id);
  if (entry == tasks_.end()) return;
  const StorageTaskResult result{
      .error = format_text("worker {} {}", worker.id,
                           worker.is_stalled ? "makes no progress on its storage tasks" : "is down")};
  if (entry->second.running) finish_task(worker, entry->second, result);
  for (const auto& attempt : entry->second.queue) attempt->result = result;
  tasks_.erase(entry);
}

void TaskDispatcher::abandon_lost_tasks() {
  for (auto& [id, worker] : replicas_.get_workers()) {
    if (worker.is_stalled || (!worker.is_up && replicas_.is_down_for(worker, 0s))) {
      abandon_tasks(worker);
    } else if (has_task(worker) && has_timed_out(worker, tasks_[id])) {
      spdlog::warn("storage_tasks_stalled worker={}", id);
      worker.is_stalled = true;
    }
  }
}

void TaskDispatcher::retry_failed_verifications() {
  for (const auto& [id, worker] : std::exchange(failed_verifications_, {})) {
    const GroupState* group = replicas_.find_group(id);
    if (group != nullptr && std::ranges::contains(group->partial_holders, worker)) replicas_.suspect_copy(id, worker);
  }
}

}  // namespace tercet
