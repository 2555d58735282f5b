#include "coordinator/storage_service.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/parallel.h"
#include "coordinator/access/token_routes.h"
#include "coordinator/space/disk_reports.h"
#include "coordinator/storage/archive_store.h"
#include "coordinator/storage/garbage_collector.h"
#include "coordinator/storage/ingest_service.h"
#include "coordinator/storage/storage_routes.h"
#include "coordinator/storage/table_routes.h"
#include "coordinator/storage/worker_sync.h"
#include "coordinator/upgrade_service.h"

namespace tercet {
namespace {

constexpr Duration kSchedulingInterval = 20ms;
constexpr Duration kPeriodicWorkInterval = 1s;
constexpr Duration kDiskReportInterval = 500ms;
// A shortage of disk space is logged again after a pause of this length.
constexpr Duration kMinShortagePause = 10s;
// How long a new leader waits for the workers' reports before its status names the missing ones.
constexpr Duration kConfirmationTimeout = 20s;

}  // namespace

// Each part depends only on those above it.
struct StorageService::State {
  State(const ProcessConfig& config, MetadataStore& store, Membership& membership, RpcServer& rpc_server,
        HttpServer& http_server, CatalogHistory history)
      : default_repair_rate(get_default_repair_rate(config.rates)),
        membership(membership),
        catalog(config, store, replicas, std::move(history)),
        placement(config, catalog, replicas, membership),
        uploads(catalog),
        archives(catalog, replicas, store, config.credentials),
        registry(config, catalog, replicas, placement, membership, uploads, archives),
        planner(replicas, disk_space),
        dispatcher(catalog, replicas, planner, store.get_epoch(), rpc_server),
        sync(catalog, replicas, dispatcher, activity, disk_space, store, membership, rpc_server),
        index(catalog, replicas, placement, uploads, config.credentials),
        runner(catalog),
        operations({catalog, replicas, placement, uploads, dispatcher, disk_space,
                    [this](const std::string& dataset) { return collector.get_max_held_sequence(dataset); },
                    [this] { update_disk_space(); }},
                   runner, index),
        ingest({catalog, replicas, placement, uploads, dispatcher, disk_space}, index, runner, operations, activity,
               http_server),
        outputs(catalog, replicas, placement, uploads),
        files(catalog, replicas, config.credentials),
        tables(config, catalog, replicas, placement, uploads, files, store.get_epoch(), rpc_server),
        collector(catalog, replicas, uploads, outputs, store),
        recovery(catalog, replicas, config.credentials),
        routes(http_server, catalog, replicas, placement, membership, registry, recovery, operations) {
    add_dataset_queries(http_server, catalog, replicas);
    add_dataset_operations(http_server, catalog, runner, operations);
    add_table_routes(http_server, tables);
    start_token_service(http_server, rpc_server, catalog);
    start_upgrade_service(config, membership, catalog, http_server, [this] { ingest.wait_for_undo_scan(); });
    scheduling_thread = std::jthread(std::bind_front(&State::run_scheduling_loop, this));
  }

  RepairPolicy get_repair_policy() const;
  void update_disk_space();
  void run_scheduling_loop(const std::stop_token& stop_token);

  const uint64_t default_repair_rate;
  Membership& membership;
  std::map<CopyPurpose, Clock::time_point> shortage_times;  // When a copy last had to wait for space.
  DiskSpaceLedger disk_space;
  ClusterActivity activity;
  ReplicaMap replicas;
  CatalogService catalog;
  PlacementService placement;
  UploadTable uploads;
  ArchiveStore archives;
  WorkerRegistry registry;
  RepairPlanner planner;
  TaskDispatcher dispatcher;
  WorkerSync sync;
  IngestIndex index;
  OperationRunner runner;
  DatasetOperations operations;
  IngestService ingest;
  JobOutputStore outputs;
  StoredFileReader files;
  TableStore tables;
  GarbageCollector collector;
  CatalogRecovery recovery;
  StorageRoutes routes;
  std::jthread scheduling_thread;
};

RepairPolicy StorageService::State::get_repair_policy() const {
  const StorageSettings& settings = catalog.get_catalog().settings;
  const uint64_t rate = settings.repair_bytes_per_second != 0 ? settings.repair_bytes_per_second : default_repair_rate;
  return {.grace = std::chrono::seconds(settings.repair_grace_seconds),
          .bytes_per_second = settings.repair_bytes_per_second != 0 || activity.are_disks_busy() ? rate : 0,
          .are_jobs_running = activity.are_jobs_running()};
}

void StorageService::State::update_disk_space() {
  const Clock::time_point now = Clock::now();
  for (const auto& [id, worker] : replicas.get_workers()) disk_space.set_stored_bytes(id, worker.stored_bytes);
  disk_space.set_reports(list_disk_reports(membership.list_workers()), now);
  for (const auto& [purpose, event] : {std::pair(CopyPurpose::kJobOutput, "output_copies_deferred"),
                                       std::pair(CopyPurpose::kSubstitute, "substitute_copies_deferred"),
                                       std::pair(CopyPurpose::kLongOutageSubstitute, "substitute_copies_deferred"),
                                       std::pair(CopyPurpose::kSameDomainSubstitute, "same_rack_copies_deferred")}) {
    if (!planner.take_space_shortage(purpose)) continue;
    if (now - std::exchange(shortage_times[purpose], now) >= kMinShortagePause) spdlog::info(event);
  }
}

void StorageService::State::run_scheduling_loop(const std::stop_token& stop_token) {
  Clock::time_point periodic_work_time = Clock::now();
  Clock::time_point disk_report_time;
  bool has_backlog = false;
  while (sleep_unless_stopped(has_backlog ? 1ms : kSchedulingInterval, stop_token)) {
    const Lock lock = catalog.acquire_lock();
    registry.load_members();
    placement.refresh_workers();
    catalog.update_witnesses();
    if (Clock::now() - disk_report_time >= kDiskReportInterval) {
      disk_report_time = Clock::now();
      update_disk_space();
    }
    has_backlog = false;
    if (catalog.is_serving()) {
      registry.store_members();
      // The first ingest builds the table, when all workers have joined.
      if (!catalog.get_catalog().datasets.empty() || !catalog.get_catalog().outputs.empty() ||
          !catalog.get_catalog().tables.empty())
        placement.refresh_copysets();
      dispatcher.abandon_lost_tasks();
      planner.set_policy(get_repair_policy());
      has_backlog = planner.plan_repairs();
      if (!has_backlog && Clock::now() - periodic_work_time >= kPeriodicWorkInterval) {
        periodic_work_time = Clock::now();
        planner.retry_deferred_groups();
        dispatcher.retry_failed_verifications();
        registry.remove_unconfigured_workers();
        runner.discard_old_results();
        operations.start_compactions();
      }
    }
    sync.answer_waiting_calls();
  }
}

StorageService::StorageService(const ProcessConfig& config, MetadataStore& store, Membership& membership,
                               RpcServer& rpc_server, HttpServer& http_server, CatalogHistory history)
    : state_(std::make_unique<State>(config, store, membership, rpc_server, http_server, std::move(history))) {}

StorageService::~StorageService() = default;

std::shared_ptr<const DatasetSnapshot> StorageService::pin_snapshot(const std::string& name, uint64_t sequence) {
  struct PinnedSnapshot {
    DatasetSnapshot snapshot;
    std::shared_ptr<const uint64_t> hold;
  };
  const Lock lock = state_->catalog.acquire_lock();
  state_->catalog.check_serving();
  const Dataset* dataset = state_->catalog.get_catalog().find_dataset(name, sequence);
  if (dataset == nullptr) return nullptr;
  if (!dataset->is_readable(sequence)) {
    throw_error(ErrorCode::kConflict, "dataset \"{}\" is no longer readable as of sequence={}; the oldest is {}", name,
                sequence, dataset->oldest_readable_sequence);
  }
  const auto pinned =
      std::make_shared<PinnedSnapshot>(dataset->make_snapshot(sequence), state_->collector.add_hold(sequence, name));
  pinned->snapshot.history.dataset_id = state_->catalog.get_catalog().get_dataset_id(*dataset);
  for (const Term& term : state_->catalog.get_catalog().terms)
    pinned->snapshot.history.term_hashes[term.sequence + 1] = term.hash;
  return {pinned, &pinned->snapshot};
}

std::shared_ptr<const uint64_t> StorageService::hold_sequence(std::optional<uint64_t> sequence) {
  CatalogService& catalog = state_->catalog;
  Lock lock = sequence ? catalog.acquire_lock() : catalog.lock_for_serving();
  return state_->collector.add_hold(sequence ? *sequence : catalog.wait_for_snapshot_sequence(lock));
}

std::shared_ptr<const uint64_t> StorageService::hold_snapshot(const std::string& name, uint64_t sequence) {
  const Lock lock = state_->catalog.acquire_lock();
  return state_->collector.add_hold(sequence, name);
}

void StorageService::hold_orphans(std::weak_ptr<const void> owner) {
  const Lock lock = state_->catalog.acquire_lock();
  state_->collector.hold_orphans(std::move(owner));
}

TableReferences StorageService::list_tables(uint64_t sequence) {
  TableReferences references;
  for (const auto& [name, table] : state_->tables.list_tables(sequence)) references[name] = table.reference;
  return references;
}

void StorageService::start_collection() { state_->collector.start_collection(); }

void StorageService::set_job_gateway(JobGateway& gateway) {
  const Lock lock = state_->catalog.acquire_lock();
  state_->operations.set_job_gateway(gateway);
}

int64_t StorageService::get_retention_time() const { return state_->catalog.get_log().get_retention_time(); }

uint64_t StorageService::get_cluster_seed() {
  Lock lock = state_->catalog.lock_for_serving();
  return state_->catalog.get_cluster_seed(lock);
}

std::vector<std::vector<WorkerId>> StorageService::list_replicas(std::span<const GroupId> groups) const {
  std::vector<std::vector<WorkerId>> replicas(groups.size());
  const Lock lock = state_->catalog.acquire_lock();
  for (size_t index = 0; index < groups.size(); ++index)
    replicas[index] = state_->planner.list_readable_holders(groups[index]);
  return replicas;
}

void StorageService::report_bad_replica(GroupId group, WorkerId worker) {
  spdlog::warn("replica_suspected group={:016x} worker={}", group, worker);
  const Lock lock = state_->catalog.acquire_lock();
  state_->replicas.suspect_copy(group, worker);
}

void StorageService::set_jobs_running(bool is_running) { state_->activity.set_jobs_running(is_running); }

DiskSpaceLedger& StorageService::get_disk_space() { return state_->disk_space; }

ArchiveStore& StorageService::get_archives() { return state_->archives; }

std::optional<std::map<uint64_t, Bytes>> StorageService::read_missed_publications(std::optional<uint64_t>& generation) {
  const Lock lock = state_->catalog.acquire_lock();
  const DatasetCatalog& catalog = state_->catalog.get_catalog();
  if (generation == catalog.position.generation) return std::nullopt;
  std::map<uint64_t, Bytes> records = catalog.missed_publications;
  generation = catalog.position.generation;
  return records;
}

void StorageService::write_missed_publications(uint64_t generation, const std::map<uint64_t, Bytes>& records) {
  CatalogService& catalog = state_->catalog;
  Lock lock = catalog.lock_for_serving();
  if (catalog.get_catalog().position.generation != generation)
    throw Error(ErrorCode::kUnavailable, "the catalog was recovered during the request");
  for (const auto& [key, record] : records) catalog.append_change(SetMissedPublication{key, record});
  catalog.wait_until_durable(lock);
}

void StorageService::delete_surplus_copies(const std::function<bool(GroupId, WorkerId)>& is_scanned) {
  const Lock lock = state_->catalog.acquire_lock();
  if (state_->catalog.is_serving()) state_->planner.delete_surplus_copies(is_scanned);
}

void StorageService::permit_reserve_use(const std::string& output_id, std::weak_ptr<const void> owner) {
  const Lock lock = state_->catalog.acquire_lock();
  state_->outputs.permit_reserve_use(output_id, std::move(owner));
}

SegmentPlacement StorageService::place_output_segment(const std::string& output_id, WorkerId writer) {
  const Lock lock = state_->catalog.acquire_lock();
  return state_->outputs.place_segment(output_id, writer);
}

std::vector<size_t> StorageService::commit_output(const std::string& output_id,
                                                  std::span<const StoredSegment> segments) {
  Lock lock = state_->catalog.acquire_lock();
  state_->activity.record_output_use();
  return state_->outputs.commit_output(lock, output_id, segments);
}

std::optional<std::vector<SegmentInfo>> StorageService::find_output(const std::string& output_id) const {
  const Lock lock = state_->catalog.acquire_lock();
  state_->activity.record_output_use();
  const auto& outputs = state_->catalog.get_catalog().outputs;
  const auto output = outputs.find(output_id);
  if (output == outputs.end()) return std::nullopt;
  return std::vector(std::from_range, output->second | std::views::transform(&PlacedFile::info));
}

void StorageService::read_output_segment(SegmentId id, const std::function<void(const ByteSource&)>& consume) {
  state_->files.read_file(id, [&](uint64_t, const ByteSource& source) { consume(source); });
}

bool StorageService::has_output(const std::string& output_id) const {
  const Lock lock = state_->catalog.acquire_lock();
  return state_->catalog.get_catalog().outputs.contains(output_id);
}

std::set<std::string> StorageService::list_outputs(const std::string& prefix) const {
  const Lock lock = state_->catalog.acquire_lock();
  return state_->outputs.list_outputs(prefix);
}

void StorageService::rename_output(const std::string& old_id, const std::string& new_id) {
  const Lock lock = state_->catalog.acquire_lock();
  if (state_->catalog.get_catalog().outputs.contains(old_id))
    state_->catalog.append_change(RenameOutput{.old_id = old_id, .new_id = new_id});
}

void StorageService::delete_output(const std::string& output_id) {
  Lock lock = state_->catalog.acquire_lock();
  state_->outputs.delete_output(lock, output_id);
}

uint64_t StorageService::get_generation() const {
  const Lock lock = state_->catalog.acquire_lock();
  return state_->catalog.get_catalog().position.generation;
}

void StorageService::set_batch_generation(uint64_t generation) {
  const Lock lock = state_->catalog.acquire_lock();
  state_->catalog.set_batch_generation(generation);
}

SnapshotHistory StorageService::get_removal_history(const std::string& name) const {
  const Lock lock = state_->catalog.acquire_lock();
  const DatasetCatalog& catalog = state_->catalog.get_catalog();
  const Dataset* dataset = catalog.find_dataset(name);
  if (dataset == nullptr) return {};
  return {catalog.get_dataset_id(*dataset), dataset->removal_log.list_removals(catalog.position.sequence)};
}

uint64_t StorageService::get_scrub_interval_seconds() const {
  const Lock lock = state_->catalog.acquire_lock();
  return state_->catalog.get_catalog().settings.scrub_interval_seconds;
}

bool StorageService::is_inventory_pending() const {
  const Lock lock = state_->catalog.acquire_lock();
  state_->placement.refresh_workers();
  return state_->replicas.is_inventory_pending();
}

size_t StorageService::count_under_replicated_segments() const {
  const Lock lock = state_->catalog.acquire_lock();
  state_->placement.refresh_workers();
  return state_->replicas.count_segments(GroupHealth::kUnderReplicated);
}

std::map<WorkerId, std::vector<DiskStatus>> StorageService::list_disk_problems() const {
  const Lock lock = state_->catalog.acquire_lock();
  std::map<WorkerId, std::vector<DiskStatus>> problems;
  for (const auto& [id, worker] : state_->replicas.get_workers()) {
    // A worker without a disk sends no heartbeats, so such a report of one that is up is outdated.
    const auto failed_count = std::ranges::count(worker.disks, DiskState::kFailed, &DiskStatus::state);
    if (worker.is_up && failed_count == std::ssize(worker.disks)) continue;
    for (const DiskStatus& disk : worker.disks) {
      if (worker.is_member && (disk.state != DiskState::kUp || disk.was_emptied)) problems[id].push_back(disk);
    }
  }
  return problems;
}

void StorageService::collect_ingest_metrics(MetricsPage& page) const { state_->ingest.collect_metrics(page); }

bool StorageService::is_serving() const {
  const Lock lock = state_->catalog.acquire_lock();
  return state_->catalog.is_serving();
}

bool StorageService::is_confirmation_pending() const {
  const Lock lock = state_->catalog.acquire_lock();
  return !state_->catalog.is_serving() && !state_->catalog.get_divergence();
}

void StorageService::wait_until_serving() const { const Lock lock = state_->catalog.lock_for_serving(); }

std::optional<std::string> StorageService::get_refusal() const {
  CatalogService& catalog = state_->catalog;
  const Lock lock = catalog.acquire_lock();
  if (catalog.get_divergence() || catalog.is_serving() || state_->replicas.get_leader_age() < kConfirmationTimeout) {
    return catalog.get_divergence();
  }
  return catalog.describe_missing_confirmation();
}

}  // namespace tercet
