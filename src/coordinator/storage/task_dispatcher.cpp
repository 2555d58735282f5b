#include "coordinator/storage/task_dispatcher.h"

#include "base/hash.h"

namespace tercet {
namespace {

constexpr uint64_t kThrottledBytesPerSecond = 16 * kMiB;
constexpr Duration kExportThrottleTime = 1500ms;

StorageTaskResult make_lost_result() { return {.error = "the worker did not report the task"}; }

}  // namespace

TaskDispatcher::TaskDispatcher(StorageContext& context, RpcServer& server) : context_(context) {
  server.add_handler<NextStorageTaskRequest>(
      HandlerKind::kBlocking, [this](const NextStorageTaskRequest& request, ByteSpan, const Responder& responder) {
        responder.send_response(handle_request(request));
      });
}

NextStorageTaskRequest::Response TaskDispatcher::handle_request(const NextStorageTaskRequest& request) {
  const Lock lock(context_.mutex);
  NextStorageTaskRequest::Response response{context_.store.get_epoch()};
  StorageWorker& worker = context_.replicas.get_worker(request.worker);
  if (worker.incarnation != request.incarnation || context_.divergence) return response;
  if (worker.task) {
    finish_task(request.worker, worker,
                worker.task->id == request.result.task_id ? request.result : make_lost_result());
  }
  AssignedTask assigned{generate_random_bits()};
  response.task = take_task(request.worker, worker, assigned);
  response.task_id = assigned.id;
  if (response.task) worker.task = std::move(assigned);
  return response;
}

void TaskDispatcher::finish_task(WorkerId id, StorageWorker& worker, StorageTaskResult result) {
  ReplicaMap& replicas = context_.replicas;
  const AssignedTask task = *std::exchange(worker.task, {});
  if (result.damaged_source) {
    replicas.suspect_copy(result.damaged_source->first, result.damaged_source->second);
  } else if (result.error) {
    worker.failure_time = Clock::now();
  }
  if (task.verified_segment && result.error) worker.suspect_segments.insert(*task.verified_segment);
  if (task.copied_segment) {
    if (!result.error) replicas.add_holder(*task.copied_segment, id);
    if (SegmentState* segment = replicas.find_segment(*task.copied_segment)) {
      segment->copy_failure_count = result.error ? segment->copy_failure_count + 1 : 0;
    }
    replicas.cancel_copy(*task.copied_segment, id);
  }
  if (task.rewrite) task.rewrite->result = std::move(result);
  context_.progress_condition.notify_all();
}

std::optional<StorageTask> TaskDispatcher::take_task(WorkerId id, StorageWorker& worker, AssignedTask& assigned) {
  ReplicaMap& replicas = context_.replicas;
  if (!worker.suspect_segments.empty()) {
    assigned.verified_segment = *worker.suspect_segments.begin();
    worker.suspect_segments.erase(*assigned.verified_segment);
    return VerifyTask{*assigned.verified_segment};
  }
  // Under a steady stream of copies, rewrites still get half of the turns.
  const bool is_rewrite_first = assigned.id % 2 == 0 && !worker.rewrite_queue.empty();
  while (!is_rewrite_first && !worker.copy_queue.empty()) {
    const SegmentId segment_id = worker.copy_queue.front();
    worker.copy_queue.pop_front();
    const SegmentState* segment = replicas.find_segment(segment_id);
    if (segment == nullptr || segment->copy_target != id) continue;
    const auto source = replicas.choose_source(*segment, segment_id + segment->copy_failure_count);
    if (!source || replicas.get_required_copy_count(*segment) == 0 || worker.segments.contains(segment_id)) {
      replicas.cancel_copy(segment_id, id);
      continue;
    }
    assigned.copied_segment = segment_id;
    const bool is_busy = context_.are_jobs_running || Clock::now() - context_.output_use_time < kExportThrottleTime;
    const bool is_throttled = is_busy && replicas.count_up_copies(*segment) > 1;
    return CopyTask{segment_id, segment->size, *source, is_throttled ? kThrottledBytesPerSecond : 0};
  }
  if (worker.rewrite_queue.empty()) return std::nullopt;
  assigned.rewrite = std::move(worker.rewrite_queue.front());
  worker.rewrite_queue.pop_front();
  return assigned.rewrite->task;
}

void TaskDispatcher::abandon_lost_tasks() {
  for (auto& [id, worker] : context_.replicas.get_workers()) {
    if (!worker.has_task() || !worker.is_down_for(0s)) continue;
    if (worker.task) finish_task(id, worker, make_lost_result());
    for (const SegmentId segment : std::exchange(worker.copy_queue, {})) context_.replicas.cancel_copy(segment, id);
    for (const auto& rewrite : std::exchange(worker.rewrite_queue, {})) rewrite->result = make_lost_result();
    // The next inventory lists the suspect files again.
    worker.is_inventory_due |= !std::exchange(worker.suspect_segments, {}).empty();
  }
}

}  // namespace tercet
