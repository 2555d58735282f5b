#include "coordinator/storage/task_dispatcher.h"

namespace tercet {
namespace {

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
  return !worker.suspect_groups.empty() || planner_.has_copy(worker.id) || tasks_.contains(worker.id);
}

NextStorageTaskRequest::Response TaskDispatcher::handle_request(const NextStorageTaskRequest& request) {
  const Lock lock = catalog_.acquire_lock();
  NextStorageTaskRequest::Response response{.epoch = epoch_};
  StorageWorker& worker = replicas_.get_worker(request.worker);
  if (worker.incarnation != request.incarnation || catalog_.get_divergence()) return response;
  WorkerTasks& tasks = tasks_[worker.id];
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
  // Only a task that used the network shows that the worker reaches its peers.
  const bool is_local =
      std::holds_alternative<VerifyTask>(attempt->task) || std::holds_alternative<AssembleTask>(attempt->task);
  if (has_failed ? !has_new_suspect : !is_local) replicas_.record_task_outcome(worker, has_failed);
  if (const auto* verification = std::get_if<VerifyTask>(&attempt->task); verification != nullptr && has_failed) {
    worker.suspect_groups.insert(verification->id);
  }
  if (const auto* copy = std::get_if<CopyTask>(&attempt->task)) {
    const CopyOutcome success = result.is_unfinished ? CopyOutcome::kUnfinished : CopyOutcome::kSucceeded;
    planner_.finish_copy(worker.id, copy->id, has_failed ? CopyOutcome::kFailed : success);
  }
  // The worker may be cut off from its peers, so what others can do is planned again without it.
  if (has_failed && !has_new_suspect) {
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

void TaskDispatcher::abandon_lost_tasks() {
  for (auto& [id, worker] : replicas_.get_workers()) {
    if (worker.is_up || !replicas_.is_down_for(worker, 0s)) continue;
    planner_.cancel_copies(id);
    const auto entry = tasks_.find(id);
    if (entry == tasks_.end()) continue;
    if (entry->second.running) finish_task(worker, entry->second, make_lost_result());
    for (const auto& attempt : entry->second.queue) attempt->result = make_lost_result();
    tasks_.erase(entry);
  }
}

}  // namespace tercet
