#include "coordinator/storage_service.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/failpoint.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "coordinator/storage/ingest_service.h"
#include "coordinator/storage/repair_planner.h"
#include "coordinator/storage/storage_routes.h"
#include "coordinator/storage/task_dispatcher.h"
#include "coordinator/storage/worker_sync.h"

namespace tercet {
namespace {

constexpr Duration kSchedulingInterval = 20ms;
constexpr Duration kCollectionInterval = 250ms;
constexpr Duration kPeriodicWorkInterval = 1s;
constexpr size_t kPeriodsPerLossCheck = 5;
// How long commit_output waits for a worker that has yet to reconcile with this leader.
constexpr Duration kReconciliationTimeout = 8s;
// How long a new leader waits for the workers' reports before its status names the missing ones.
constexpr Duration kConfirmationTimeout = 20s;
// Job output is placed without a write to etcd, under random upload IDs with this bit.
constexpr UploadId kOutputUploadBit = UploadId{1} << 40;

}  // namespace

struct StorageService::State {
  struct OutputUpload {
    UploadId upload = 0;
    uint64_t next_index = 0;
    std::set<UploadId> adopted_uploads;  // Placed by an earlier leader.
  };

  State(const ProcessConfig& config, MetadataStore& store, Membership& membership, RpcServer& rpc_server,
        HttpServer& http_server)
      : context(config, store, membership),
        sync(context, rpc_server),
        dispatcher(context, rpc_server),
        planner(context),
        operations(context),
        ingest(context, operations, http_server),
        recovery(context, config.credentials) {
    add_dataset_routes(http_server, context, operations);
    add_storage_routes(http_server, context, recovery);
  }

  std::shared_ptr<const uint64_t> add_hold(uint64_t sequence) {
    return holds.emplace_back(std::make_shared<const uint64_t>(sequence));
  }
  void close_output(const std::string& job_id) {
    if (const auto output = output_uploads.extract(job_id)) context.close_upload(output.mapped().upload);
  }
  void run_scheduling_loop(const std::stop_token& stop_token);
  void run_collection_loop(const std::stop_token& stop_token);
  void expire_leases();
  void purge_history();
  std::vector<SegmentId> list_garbage();

  StorageContext context;
  WorkerSync sync;
  TaskDispatcher dispatcher;
  RepairPlanner planner;
  DatasetOperations operations;
  IngestService ingest;
  CatalogRecovery recovery;

  std::vector<std::shared_ptr<const uint64_t>> holds;  // A hold is released when this is its only owner.
  std::map<std::string, OutputUpload> output_uploads;  // By job ID.
  std::atomic<JobGateway*> job_gateway = nullptr;
  std::jthread scheduling_thread;
  std::jthread collection_thread;
};

void StorageService::State::run_scheduling_loop(const std::stop_token& stop_token) {
  Clock::time_point periodic_work_time = Clock::now();
  size_t period_count = 0;
  bool has_backlog = false;
  while (sleep_unless_stopped(has_backlog ? 1ms : kSchedulingInterval, stop_token)) {
    const Lock lock(context.mutex);
    context.replicas.refresh_workers();
    has_backlog = false;
    if (context.is_history_confirmed && !context.divergence) {
      dispatcher.abandon_lost_tasks();
      has_backlog = planner.plan_repairs();
      if (!has_backlog && Clock::now() - periodic_work_time >= kPeriodicWorkInterval) {
        periodic_work_time = Clock::now();
        planner.plan_periodic_work();
        operations.run_periodic_work();
        if (++period_count % kPeriodsPerLossCheck == 0)
          context.has_lost_segment = context.replicas.count_lost_segments() > 0;
      }
    }
    sync.answer_waiting_calls();
  }
}

void StorageService::State::expire_leases() {
  std::vector<UploadId> ended;
  for (const auto& [upload, expiry_time] : context.lease_expiry_times) {
    if (Clock::now() > expiry_time || !context.get_catalog().open_uploads.contains(upload)) ended.push_back(upload);
  }
  for (const UploadId upload : ended) context.close_upload(upload);
  std::erase_if(context.closed_uploads, [](const auto& entry) { return Clock::now() - entry.second > 1min; });
}

void StorageService::State::purge_history() {
  std::erase_if(holds, [](const auto& hold) { return hold.use_count() == 1; });
  PurgeHistory purge{context.log.get_durable_position().sequence, get_unix_milliseconds()};
  for (const auto& hold : holds) purge.sequence = std::min(purge.sequence, *hold);
  if (context.get_catalog().is_purge_effective(purge)) context.log.append_change(purge);
}

// A segment that neither the catalog nor an open upload references can never be referenced again, because a closed
// upload never reopens.
std::vector<SegmentId> StorageService::State::list_garbage() {
  const DatasetCatalog& catalog = context.get_catalog();
  std::set<UploadId> open_outputs;
  for (const OutputUpload& output : output_uploads | std::views::values) {
    open_outputs.insert(output.upload);
    open_outputs.insert(output.adopted_uploads.begin(), output.adopted_uploads.end());
  }
  std::vector<SegmentId> garbage;
  for (const auto& [id, time] : context.replicas.get_unreferenced_segments()) {
    const UploadId upload = get_upload_id(id);
    SegmentState& segment = *context.replicas.find_segment(id);
    const bool is_open = catalog.open_uploads.contains(upload) || open_outputs.contains(upload);
    segment.is_explained |= is_open || context.closed_uploads.contains(upload);
    const bool may_be_adopted = (upload & kOutputUploadBit) != 0 && !segment.is_explained &&
                                Clock::now() - time < std::chrono::seconds(catalog.settings.orphan_grace_seconds);
    if (!is_open && !may_be_adopted) garbage.push_back(id);
  }
  return garbage;
}

void StorageService::State::run_collection_loop(const std::stop_token& stop_token) {
  while (sleep_unless_stopped(kCollectionInterval, stop_token)) {
    try {
      Lock lock(context.mutex);
      if (!context.is_history_confirmed || context.divergence) continue;
      expire_leases();
      purge_history();
      const std::vector<SegmentId> garbage = list_garbage();
      const HistoryPosition position = context.get_catalog().position;
      // Neither a recovery nor a newer leader may bring back a reference to a deleted file.
      if (garbage.empty() || !context.wait_until_recorded(lock, position.index)) continue;
      lock.unlock();
      evaluate_failpoint("collection.before_delete");
      context.store.confirm_leadership();
      lock.lock();
      if (context.divergence || context.get_catalog().position.generation != position.generation) continue;
      const std::vector<SegmentId> current_garbage = list_garbage();
      const SegmentSet confirmed(garbage.begin(), garbage.end());
      for (const SegmentId id : current_garbage) {
        if (confirmed.contains(id)) context.replicas.collect_segment(id);
      }
    } catch (const Error& error) {
      spdlog::warn("collection_failed error={}", error.what());
    }
  }
}

StorageService::StorageService(const ProcessConfig& config, MetadataStore& store, Membership& membership,
                               RpcServer& rpc_server, HttpServer& http_server)
    : state_(std::make_unique<State>(config, store, membership, rpc_server, http_server)) {
  state_->scheduling_thread = std::jthread(std::bind_front(&State::run_scheduling_loop, state_.get()));
}

StorageService::~StorageService() {
  const Lock lock(state_->context.mutex);
  state_->context.send_commit_records = nullptr;
}

std::shared_ptr<const DatasetSnapshot> StorageService::pin_snapshot(const std::string& name, uint64_t sequence) {
  struct PinnedSnapshot {
    DatasetSnapshot snapshot;
    std::shared_ptr<const uint64_t> hold;
  };
  const Lock lock(state_->context.mutex);
  state_->context.check_serving();
  const Dataset* dataset = state_->context.get_catalog().find_dataset(name, sequence);
  if (dataset == nullptr) return nullptr;
  if (sequence < dataset->oldest_readable_sequence) {
    throw_error(ErrorCode::kConflict, "dataset \"{}\" is no longer readable as of sequence={}; the oldest is {}", name,
                sequence, dataset->oldest_readable_sequence);
  }
  const auto pinned = std::make_shared<PinnedSnapshot>(make_snapshot(*dataset, sequence), state_->add_hold(sequence));
  return {pinned, &pinned->snapshot};
}

std::shared_ptr<const uint64_t> StorageService::hold_sequence(std::optional<uint64_t> sequence) {
  StorageContext& context = state_->context;
  Lock lock = sequence ? Lock(context.mutex) : context.lock_for_serving();
  const HistoryPosition position = context.log.get_durable_position();
  auto hold = state_->add_hold(sequence.value_or(position.sequence));
  if (!sequence) context.wait_until_recoverable(lock, position);
  return hold;
}

void StorageService::start_collection() {
  state_->collection_thread = std::jthread(std::bind_front(&State::run_collection_loop, state_.get()));
}

void StorageService::set_job_gateway(JobGateway& gateway) { state_->job_gateway = &gateway; }

uint64_t StorageService::get_cluster_seed() {
  const Lock lock = state_->context.lock_for_serving();
  return state_->context.get_catalog().terms.front().hash >> 11;
}

std::map<std::string, int64_t> StorageService::list_last_ingest_times() const {
  std::map<std::string, int64_t> times;
  const Lock lock(state_->context.mutex);
  for (const auto& [name, dataset] : state_->context.get_catalog().datasets) {
    if (dataset.dropped_sequence != kNeverRemoved || dataset.batches.empty()) continue;
    times[name] = dataset.batches.rbegin()->second.commit_time;
  }
  return times;
}

std::vector<std::vector<WorkerId>> StorageService::list_replicas(std::span<const SegmentId> segments) const {
  std::vector<std::vector<WorkerId>> replicas(segments.size());
  const Lock lock(state_->context.mutex);
  for (size_t index = 0; index < segments.size(); ++index) {
    const SegmentState* segment = state_->context.replicas.find_segment(segments[index]);
    if (segment != nullptr) replicas[index].assign(segment->holders.begin(), segment->holders.end());
  }
  return replicas;
}

void StorageService::report_bad_replica(SegmentId segment, WorkerId worker) {
  spdlog::warn("replica_suspected segment={} worker={}", segment, worker);
  const Lock lock(state_->context.mutex);
  state_->context.replicas.suspect_copy(segment, worker);
}

void StorageService::set_jobs_running(bool is_running) { state_->context.are_jobs_running = is_running; }

SegmentPlacement StorageService::place_output_segment(const std::string& job_id, WorkerId writer) {
  const Lock lock(state_->context.mutex);
  ReplicaMap& replicas = state_->context.replicas;
  replicas.refresh_workers();
  State::OutputUpload& output = state_->output_uploads[job_id];
  if (output.upload == 0) output.upload = kOutputUploadBit | generate_random_bits() % kOutputUploadBit;
  const SegmentId id = make_segment_id(output.upload, output.next_index++);
  check_invariant(get_upload_id(id) == output.upload, "job \"{}\" has too many output segments", job_id);
  const uint64_t turn = replicas.get_worker(writer).output_segment_count++;
  return {id, replicas.list_addresses(replicas.get_ring().get_placement_index(writer, turn), writer)};
}

std::vector<size_t> StorageService::commit_output(const std::string& job_id, std::span<const StoredSegment> segments) {
  StorageContext& context = state_->context;
  Lock lock(context.mutex);
  std::vector<size_t> missing_indexes;
  const auto is_ready = [&] {
    context.check_serving();
    missing_indexes.clear();
    if (context.get_catalog().outputs.contains(job_id)) return true;
    context.replicas.refresh_workers();
    State::OutputUpload& output = state_->output_uploads[job_id];
    for (size_t index = 0; index < segments.size(); ++index) {
      const SegmentId id = segments[index].info.id;
      // An earlier leader may have collected the files, so only the workers' own reports count for them.
      const bool is_placed_here = get_upload_id(id) == output.upload;
      if (!is_placed_here) output.adopted_uploads.insert(get_upload_id(id));
      context.replicas.stage_segment(segments[index], is_placed_here);
      if (context.replicas.count_up_copies(context.replicas.get_segment(id)) < kAcknowledgedCopyCount) {
        missing_indexes.push_back(index);
      }
    }
    return missing_indexes.empty();
  };
  // Copying from a surviving replica is cheaper than recomputing.
  const auto is_report_expected = [&](size_t index) {
    return std::ranges::any_of(segments[index].receipts, [&](const ReplicaReceipt& receipt) {
      const StorageWorker& worker = context.replicas.get_worker(receipt.worker);
      return !worker.is_reconciled && !worker.is_down_for(kReconciliationTimeout / 2);
    });
  };
  for (const auto start_time = Clock::now(); !is_ready();) {
    const Duration timeout =
        std::ranges::any_of(missing_indexes, is_report_expected) ? kReconciliationTimeout : kRequestWaitTime;
    if (Clock::now() - start_time > timeout) return missing_indexes;
    context.progress_condition.wait_for(lock, 50ms);
  }
  if (!context.get_catalog().outputs.contains(job_id)) {
    CommitOutput change{job_id};
    for (const StoredSegment& segment : segments) change.segments.push_back(segment.info);
    context.log.append_change(change);
  }
  context.output_use_time = Clock::now();
  state_->close_output(job_id);
  context.log.wait_until_durable(lock);
  return {};
}

std::optional<std::vector<SegmentInfo>> StorageService::find_output(const std::string& job_id) const {
  const Lock lock(state_->context.mutex);
  state_->context.output_use_time = Clock::now();
  const auto& outputs = state_->context.get_catalog().outputs;
  const auto output = outputs.find(job_id);
  return output == outputs.end() ? std::nullopt : std::optional(output->second);
}

void StorageService::delete_output(const std::string& job_id) {
  StorageContext& context = state_->context;
  Lock lock(context.mutex);
  state_->close_output(job_id);
  if (!context.get_catalog().outputs.contains(job_id)) return;
  context.check_serving();
  context.log.append_change(DeleteOutput{job_id});
  context.log.wait_until_durable(lock);
}

size_t StorageService::count_under_replicated_segments() const {
  const Lock lock(state_->context.mutex);
  state_->context.replicas.refresh_workers();
  return state_->planner.count_under_replicated_segments();
}

std::optional<std::string> StorageService::get_refusal() const {
  StorageContext& context = state_->context;
  const Lock lock(context.mutex);
  if (context.divergence || context.is_history_confirmed || context.replicas.get_leader_age() < kConfirmationTimeout) {
    return context.divergence;
  }
  return context.describe_missing_confirmation();
}

}  // namespace tercet
