#include "coordinator/storage/worker_sync.h"

#include <ranges>

#include "base/hash.h"
#include "coordinator/storage/recorder_set.h"

namespace tercet {
namespace {

constexpr Duration kInventoryInterval = 1h;
constexpr size_t kDeletionsPerResponse = 1024;

}  // namespace

WorkerSync::WorkerSync(StorageContext& context, RpcServer& server) : context_(context) {
  const Lock lock(context.mutex);
  context.send_commit_records = [this] {
    for (const WorkerId id : get_recorders()) answer_call(id, false);
  };
  server.add_handler<SyncStorageRequest>(
      HandlerKind::kBlocking, [this](const SyncStorageRequest& request, ByteSpan, const Responder& responder) {
        handle_request(request, responder);
      });
}

void WorkerSync::handle_request(const SyncStorageRequest& request, const Responder& responder) {
  context_.store.check_epoch(request.epoch);
  const Lock lock(context_.mutex);
  StorageWorker& worker = context_.replicas.get_worker(request.worker);
  if (worker.incarnation != request.incarnation) {
    worker.incarnation = request.incarnation;
    worker.request_number = worker.inventory_id = 0;
    worker.is_reconciled = false;
  }
  if (request.request_number < worker.request_number) {
    throw_error(ErrorCode::kUnavailable, "request_number={} is outdated", request.request_number);
  }
  worker.request_number = request.request_number;
  worker.waiting_call = responder;
  worker.call_time = Clock::now();
  check_history(request, worker);
  if (context_.divergence) return;
  apply_file_reports(request, worker);
  if (std::ranges::contains(get_recorders(), request.worker)) advance_recorded_position();
  answer_call(request.worker, !request.is_waiting_allowed);
}

void WorkerSync::check_history(const SyncStorageRequest& request, StorageWorker& worker) {
  worker.known_position = request.known_position;
  worker.commit_log = request.commit_log;
  worker.partial_commit_log = request.partial_commit_log;
  const DatasetCatalog& catalog = context_.get_catalog();
  worker.is_agreeing =
      catalog.includes_position(request.known_position) && catalog.includes_position(request.commit_log.position);
  if (worker.is_agreeing) return;
  context_.report_divergence(std::format("worker {}", request.worker),
                             std::max(request.known_position.sequence, request.commit_log.position.sequence));
}

void WorkerSync::apply_file_reports(const SyncStorageRequest& request, StorageWorker& worker) {
  ReplicaMap& replicas = context_.replicas;
  for (const auto [id, size] : request.files) {
    const SegmentState* segment = replicas.find_segment(id);
    if (size == 0) {
      worker.deletions.erase(id);
      replicas.remove_holder(id, request.worker);
    } else if (segment != nullptr && segment->size != 0 && segment->size != size) {
      replicas.suspect_copy(id, request.worker);
    } else {
      replicas.add_holder(id, request.worker);
    }
  }
  if (worker.inventory_id == 0 &&
      (!worker.is_reconciled || worker.is_inventory_due || Clock::now() - worker.inventory_time > kInventoryInterval)) {
    worker.inventory_id = generate_random_bits() | 1;
    worker.is_inventory_due = false;
    worker.unconfirmed_segments = worker.segments;
  } else if (worker.inventory_id != 0 && request.inventory_id == worker.inventory_id && request.is_inventory_complete) {
    for (const SegmentId id : std::exchange(worker.unconfirmed_segments, {}))
      replicas.remove_holder(id, request.worker);
    worker.inventory_id = 0;
    worker.inventory_time = Clock::now();
    worker.is_reconciled = true;
    context_.membership.mark_reconciled(request.worker, request.incarnation);
    context_.progress_condition.notify_all();
  }
}

void WorkerSync::confirm_history() {
  if (!context_.describe_missing_confirmation().empty()) return;
  context_.is_history_confirmed = true;
  context_.progress_condition.notify_all();
}

void WorkerSync::update_recorders() {
  const std::optional<SetRecorders> change = plan_recorder_change(context_.get_catalog(), context_.replicas);
  if (!change) return;
  context_.log.append_change(*change);
  context_.awaited_index = context_.get_catalog().position.index;
  advance_recorded_position();
  context_.recorded_condition.notify_all();
}

void WorkerSync::advance_recorded_position() {
  std::vector<HistoryPosition> positions;
  for (const WorkerId id : get_recorders()) {
    const StorageWorker& worker = context_.replicas.get_worker(id);
    const HistoryPosition& position = worker.commit_log.position;
    if (worker.is_agreeing && context_.get_catalog().shares_history(position)) positions.push_back(position);
  }
  if (positions.size() < kAcknowledgedCopyCount) return;
  std::ranges::sort(positions, std::greater(), &HistoryPosition::index);
  if (positions[kAcknowledgedCopyCount - 1].index <= context_.recorded_position.index) return;
  context_.recorded_position = positions[kAcknowledgedCopyCount - 1];
  context_.position_file.store_position(context_.recorded_position);
  context_.recorded_condition.notify_all();
}

bool WorkerSync::is_commit_log_obsolete(const StorageWorker& worker) const {
  const DatasetCatalog& catalog = context_.get_catalog();
  const HistoryPosition& own = worker.commit_log.position;
  const auto is_ahead = [&](const HistoryPosition& position) {
    return catalog.shares_history(position) && (position.generation > own.generation || position.index >= own.index);
  };
  return worker.commit_log.checkpoint_hash != 0 && catalog.recorders.previous_ids.empty() &&
         is_ahead(context_.recorded_position) && std::ranges::all_of(get_recorders(), [&](WorkerId id) {
           return is_ahead(context_.replicas.get_worker(id).commit_log.position);
         });
}

void WorkerSync::answer_call(WorkerId id, bool is_forced) {
  StorageWorker& worker = context_.replicas.get_worker(id);
  if (!worker.waiting_call) return;
  SyncStorageRequest::Response response{.epoch = context_.store.get_epoch(), .is_accepted = !context_.divergence};
  if (response.is_accepted) {
    const DatasetCatalog& catalog = context_.get_catalog();
    if (!std::ranges::contains(get_recorders(), id)) {
      response.is_commit_log_obsolete = is_commit_log_obsolete(worker);
      response.is_position_urgent = !catalog.recorders.previous_ids.empty() &&
                                    context_.recorded_position.index >= catalog.recorder_change_index &&
                                    worker.known_position.index < catalog.recorder_change_index;
    } else if (context_.is_history_confirmed) {  // Until then, an emptied recorder must stay recognizable.
      response.chunk = context_.log.get_next_chunk(worker.commit_log, worker.partial_commit_log);
    }
    for (const auto& [segment, is_orphan] : worker.deletions | std::views::take(kDeletionsPerResponse)) {
      response.deletions.push_back({segment, is_orphan});
    }
    const StorageSettings& settings = catalog.settings;
    response.position = context_.recorded_position;
    response.inventory_id = worker.inventory_id;
    response.has_task = worker.has_task();
    response.scrub_interval_seconds = settings.scrub_interval_seconds * (context_.are_jobs_running ? 4 : 1);
    response.should_pace_writes = context_.are_commits_frequent();
    response.quarantine_seconds = context_.has_lost_segment ? 0 : settings.quarantine_seconds;
  }
  const bool is_chunk_urgent =
      response.chunk &&
      (worker.commit_log.position.index < context_.awaited_index ||
       response.chunk->checkpoint_hash != worker.commit_log.checkpoint_hash || !response.chunk->is_last);
  const bool has_work = is_chunk_urgent || response.is_position_urgent || response.inventory_id != 0 ||
                        !response.deletions.empty() || worker.has_new_work;
  if (!is_forced && !has_work) return;
  worker.has_new_work = false;
  std::exchange(worker.waiting_call, {})->send_response(response);
}

void WorkerSync::answer_waiting_calls() {
  const bool was_confirmed = context_.is_history_confirmed;
  if (!context_.divergence && !was_confirmed) confirm_history();
  if (!context_.divergence && context_.is_history_confirmed) update_recorders();
  const bool has_history_work =
      was_confirmed != context_.is_history_confirmed || !context_.get_catalog().recorders.previous_ids.empty();
  const Clock::time_point now = Clock::now();
  // Idle workers cost the leader about 250 calls a second at most.
  const Duration interval =
      std::clamp<Duration>(4ms * context_.replicas.get_workers().size(), 1s, kMaxStorageSyncInterval);
  for (const auto& [id, worker] : context_.replicas.get_workers()) {
    const bool is_due = now - worker.call_time >= interval;
    if (is_due || worker.has_new_work || has_history_work) answer_call(id, is_due);
  }
}

}  // namespace tercet
