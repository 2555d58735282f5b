#include "coordinator/storage/worker_sync.h"

#include <ranges>

#include "coordinator/storage/quarantine_policy.h"
#include "coordinator/storage/recorder_set.h"

namespace tercet {
namespace {

constexpr Duration kInventoryInterval = 1h;
constexpr size_t kDeletionsPerResponse = 1024;
constexpr uint64_t kBusyScrubSlowdown = 4;

}  // namespace

WorkerSync::WorkerSync(CatalogService& catalog, ReplicaMap& replicas, const TaskDispatcher& dispatcher,
                       const ClusterActivity& activity, const DiskSpaceLedger& disk_space, MetadataStore& store,
                       Membership& membership, RpcServer& server)
    : catalog_(catalog),
      replicas_(replicas),
      dispatcher_(dispatcher),
      activity_(activity),
      disk_space_(disk_space),
      store_(store),
      membership_(membership) {
  const Lock lock = catalog.acquire_lock();
  catalog.set_record_listener([this] {
    for (const WorkerId id : get_recorders()) answer_call(id, false);
  });
  server.add_handler<SyncStorageRequest>(
      HandlerKind::kBlocking, [this](const SyncStorageRequest& request, ByteSpan, const Responder& responder) {
        handle_request(request, responder);
      });
  server.add_handler<ReportDiskFailureRequest>(
      HandlerKind::kInline, [this](const ReportDiskFailureRequest& request, ByteSpan, const Responder& responder) {
        membership_.record_disk_failure(request.worker, request.error);
        responder.send_response(ReportDiskFailureRequest::Response{store_.get_epoch()});
      });
}

WorkerSync::~WorkerSync() {
  const Lock lock = catalog_.acquire_lock();
  catalog_.set_record_listener(nullptr);
}

void WorkerSync::handle_request(const SyncStorageRequest& request, const Responder& responder) {
  store_.check_epoch(request.epoch);
  const Lock lock = catalog_.acquire_lock();
  membership_.check_admission(request.worker, request.incarnation);
  StorageWorker& worker = replicas_.get_worker(request.worker);
  Session& session = sessions_[request.worker];
  if (worker.incarnation != request.incarnation) {
    replicas_.set_incarnation(request.worker, request.incarnation);
    session = {.disk_set_version = request.disk_set_version};
  }
  if (request.request_number < session.request_number) {
    throw_error(ErrorCode::kUnavailable, "request_number={} is outdated", request.request_number);
  }
  // As after a restart, no copy counts until the worker has listed it again.
  if (request.disk_set_version != session.disk_set_version) {
    replicas_.set_incarnation(request.worker, request.incarnation);
    session = {.disk_set_version = request.disk_set_version};
  }
  worker.disks = request.disks;
  session.request_number = request.request_number;
  session.partial_commit_log = request.partial_commit_log;
  session.waiting_call = responder;
  session.call_time = Clock::now();
  catalog_.check_worker_history(request);
  if (catalog_.get_divergence()) return;
  apply_reports(request, worker, session);
  answer_call(request.worker, !request.is_waiting_allowed);
}

void WorkerSync::apply_reports(const SyncStorageRequest& request, StorageWorker& worker, Session& session) {
  worker.reported_change_count = request.reported_change_count;
  worker.task_progress_count = request.task_progress_count;
  worker.can_record = request.can_record;
  worker.quarantine_bytes = request.quarantine_bytes;
  for (const ReplicaReport& report : request.replicas) {
    replicas_.apply_report(request.worker, report);
    session.unconfirmed_groups.erase(report.id);
  }
  if (session.inventory_id == 0) {
    if (worker.is_reconciled && Clock::now() - session.inventory_time < kInventoryInterval) return;
    session.inventory_id = generate_random_bits() | 1;
    session.unconfirmed_groups = worker.groups;
  } else if (request.inventory_id == session.inventory_id && request.is_inventory_complete) {
    for (const GroupId id : std::exchange(session.unconfirmed_groups, {})) replicas_.remove_holder(id, request.worker);
    session.inventory_id = 0;
    session.inventory_time = Clock::now();
    replicas_.mark_reconciled(request.worker);
    membership_.mark_reconciled(request.worker, request.incarnation);
    catalog_.notify_progress();
  }
}

bool WorkerSync::is_commit_log_obsolete(const StorageWorker& worker) const {
  const DatasetCatalog& catalog = catalog_.get_catalog();
  const HistoryPosition& own = worker.commit_log.position;
  const auto is_ahead = [&](const HistoryPosition& position) {
    return catalog.shares_history(position) && (position.generation > own.generation || position.index >= own.index);
  };
  return worker.commit_log.checkpoint_hash != 0 && catalog.recorders.previous_ids.empty() &&
         is_ahead(catalog_.get_recorded_position()) && std::ranges::all_of(get_recorders(), [&](WorkerId id) {
           return is_ahead(replicas_.get_worker(id).commit_log.position);
         });
}

SyncStorageRequest::Response WorkerSync::build_response(const StorageWorker& worker, const Session& session) const {
  SyncStorageRequest::Response response{.epoch = store_.get_epoch(), .is_accepted = !catalog_.get_divergence()};
  if (!response.is_accepted) return response;
  const DatasetCatalog& catalog = catalog_.get_catalog();
  // An emptied worker must stay recognizable until the history is confirmed, so it gets no position and no records.
  if (catalog_.is_serving() || has_history(worker)) response.position = catalog_.get_recorded_position();
  if (!std::ranges::contains(get_recorders(), worker.id)) {
    response.is_commit_log_obsolete = is_commit_log_obsolete(worker);
    response.is_position_urgent = !catalog.recorders.previous_ids.empty() &&
                                  response.position.index >= catalog.recorder_change_index &&
                                  worker.known_position.index < catalog.recorder_change_index;
    response.is_position_urgent |= worker.known_position.index < catalog_.get_overdue_index();
  } else if (catalog_.is_serving()) {
    response.chunk = catalog_.get_log().get_next_chunk(worker.commit_log, session.partial_commit_log);
  }
  // A copied directory counts as a witness again once it has stored a current position.
  response.is_position_urgent |= worker.is_directory_copied && response.position.index > 0 &&
                                 response.position.index >= worker.known_position.index;
  for (const auto& [id, is_orphan] : worker.deletions | std::views::take(kDeletionsPerResponse)) {
    response.deletions.push_back({id, is_orphan});
  }
  const StorageSettings& settings = catalog.settings;
  response.inventory_id = session.inventory_id;
  response.has_task = dispatcher_.has_task(worker);
  response.unthrottled_task_id = dispatcher_.get_unthrottled_task_id(worker.id);
  response.scrub_interval_seconds =
      settings.scrub_interval_seconds * (activity_.are_jobs_running() ? kBusyScrubSlowdown : 1);
  response.should_pace_writes = activity_.are_commits_frequent();
  const QuarantineDeletion deletion = choose_quarantine_deletion(catalog_, replicas_);
  if (deletion != QuarantineDeletion::kNone) response.quarantine_seconds = settings.quarantine_seconds;
  if (deletion == QuarantineDeletion::kEarly)
    response.quarantine_headroom_bytes = disk_space_.get_headroom_bytes(worker.id);
  return response;
}

void WorkerSync::answer_call(WorkerId id, bool is_forced) {
  Session& session = sessions_[id];
  StorageWorker& worker = replicas_.get_worker(id);
  // A recovery has discarded what the worker reported, so it must repeat its request.
  if (!worker.has_reported()) session.waiting_call.reset();
  if (!session.waiting_call) return;
  const SyncStorageRequest::Response response = build_response(worker, session);
  const bool is_chunk_urgent =
      response.chunk &&
      (worker.commit_log.position.index < catalog_.get_awaited_index() ||
       response.chunk->checkpoint_hash != worker.commit_log.checkpoint_hash || !response.chunk->is_last);
  const bool has_work = is_chunk_urgent || response.is_position_urgent || response.inventory_id != 0 ||
                        !response.deletions.empty() || worker.has_new_work;
  if (!is_forced && !has_work) return;
  worker.has_new_work = false;
  std::exchange(session.waiting_call, {})->send_response(response);
}

void WorkerSync::answer_waiting_calls() {
  const bool has_history_work =
      was_serving_ != catalog_.is_serving() || !catalog_.get_catalog().recorders.previous_ids.empty();
  was_serving_ = catalog_.is_serving();
  const Clock::time_point now = Clock::now();
  // Idle workers cost the leader about 250 calls a second at most.
  const Duration interval = std::clamp<Duration>(4ms * sessions_.size(), 1s, kMaxStorageSyncInterval);
  size_t remaining_witness_count = catalog_.get_catalog().recorders.witness_count;
  for (const auto& [id, session] : sessions_) {
    const StorageWorker& worker = replicas_.get_worker(id);
    const bool is_due = now - session.call_time >= interval;
    const bool is_witness = remaining_witness_count > 0 && session.waiting_call &&
                            worker.known_position.index < catalog_.get_overdue_index() &&
                            !std::ranges::contains(get_recorders(), id);
    remaining_witness_count -= is_witness;
    if (is_due || is_witness || has_history_work || worker.has_new_work) answer_call(id, is_due);
  }
}

}  // namespace tercet
