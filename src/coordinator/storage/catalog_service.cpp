#include "coordinator/storage/catalog_service.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/json.h"
#include "base/program_version.h"
#include "coordinator/storage/recorder_set.h"

namespace tercet {
namespace {

constexpr uint64_t kSeedLimit = uint64_t{1} << 53;  // Every JSON reader keeps a lower integer exact.
// After this wait for the recorders, other workers witness a change.
constexpr Duration kWitnessDelay = 100ms;

}  // namespace

FeatureVersion choose_initial_feature_version(FeatureVersion stored_version) {
  return stored_version < kMinRunningFeatureVersion ? kProgramVersion.feature_version : stored_version;
}

CatalogService::CatalogService(const ProcessConfig& config, MetadataStore& store, ReplicaMap& replicas,
                               CatalogHistory history)
    : replicas_(replicas),
      config_path_(config.path),
      position_file_(config.data_directory),
      log_(
          store, mutex_, std::bind_front(&ReplicaMap::set_reference, &replicas), [this] { notify_record_listener(); },
          std::move(history)),
      continuity_(config, store, [this] {
        const Lock lock(mutex_);
        return is_serving();
      }) {
  Lock lock(mutex_);
  if (const HistoryPosition& position = position_file_.get_position(); !get_catalog().includes_position(position)) {
    report_divergence("the leading coordinator", position.sequence);
  }
  append_change(StartTerm{generate_random_bits()});
  log_.raise_feature_version(lock, choose_initial_feature_version(get_catalog().feature_version));
  start_catalog();
  advance_recoverable_sequence(position_file_.get_position());
}

std::set<std::string> CatalogService::read_configured_names() const {
  std::set names(std::from_range,
                 read_process_config(config_path_).workers | std::views::transform(&WorkerEndpoint::id));
  if (names.erase("") == 0) return names;
  // Version 0.1.0 wrote the workers' IDs only to the layout, from which it derived the configuration.
  const Path layout_path = std::filesystem::canonical(config_path_).parent_path().parent_path() / "cluster.json";
  const Json layout = parse_json(read_file(layout_path), layout_path.string());
  for (const Json& process : layout.at("processes")) {
    if (process.at("role") == "worker") names.insert(process.at("id").get<std::string>());
  }
  return names;
}

std::vector<HistoryPosition> CatalogService::list_acknowledged_positions(Lock& lock) const {
  lock.unlock();
  std::vector<HistoryPosition> positions = read_acknowledged_positions(read_process_config(config_path_));
  lock.lock();
  positions.push_back(position_file_.get_position());
  return positions;
}

void CatalogService::start_catalog() {
  inherited_sequence_ = get_catalog().position.sequence;
  replicas_.reset_groups();
  replicas_.set_copyset_table(get_catalog().copyset_table);
  get_catalog().visit_groups(std::bind_front(&ReplicaMap::set_reference, &replicas_));
  if (get_catalog().seed_change_index == 0) append_change(SetClusterSeed{generate_random_bits() % kSeedLimit});
}

void CatalogService::install_catalog(Lock& lock, DatasetCatalog catalog) {
  log_.replace_catalog(lock, std::move(catalog));
  start_catalog();
  recorded_position_ = {};
  awaited_index_ = witnessed_index_ = overdue_index_ = raise_index_ = 0;
  was_seed_awaited_ = false;
  is_history_confirmed_ = false;
  recoverable_sequence_ = 0;
  accept_history();
  divergence_.reset();
}

void CatalogService::accept_history() {
  is_history_accepted_ = true;
  recoverable_sequence_ = std::max(recoverable_sequence_, inherited_sequence_);
}

void CatalogService::notify_record_listener() const {
  if (record_listener_) record_listener_();
}

Lock CatalogService::lock_for_serving() {
  Lock lock(mutex_);
  progress_condition_.wait_for(lock, 2500ms, [&] { return is_history_confirmed_ || divergence_; });
  check_serving();
  if (!is_history_confirmed_) throw Error(ErrorCode::kUnavailable, describe_missing_confirmation());
  return lock;
}

std::string CatalogService::describe_missing_confirmation() {
  const auto workers = replicas_.get_workers() | std::views::values;
  if (std::ranges::none_of(workers, &StorageWorker::has_matching_history)) {
    return "no worker has confirmed the catalog's history yet";
  }
  if (is_history_accepted_ || continuity_.is_continuous()) return "";
  const std::string missing = describe_missing_witnesses(get_catalog(), replicas_, configured_names_);
  if (missing.empty()) return "";
  return format_text(
      "etcd is new or has restarted, and {} must confirm that it was not lost or rolled back; start them, or run "
      "`tercet cluster recover --force` to proceed without the batches that only they may have recorded",
      missing);
}

void CatalogService::check_serving() const {
  if (divergence_) throw Error(ErrorCode::kConflict, *divergence_);
}

void CatalogService::check_batches_current() const {
  check_serving();
  if (!are_batches_current()) throw Error(ErrorCode::kUnavailable, "`cluster recover` is restoring the batches");
}

void CatalogService::report_divergence(std::string_view source, uint64_t sequence) {
  if (divergence_) return;
  divergence_ = format_text(
      "{} has a commit record with sequence={} that is not in the catalog, whose history ends at sequence={}; "
      "the metadata was lost or rolled back, so run `tercet cluster recover`",
      source, sequence, get_catalog().position.sequence);
  spdlog::error("catalog_diverged reason={}", *divergence_);
  progress_condition_.notify_all();
}

bool CatalogService::wait_until_recorded(Lock& lock, uint64_t index) {
  awaited_index_ = std::max(awaited_index_, index);
  if (index <= log_.get_durable_position().index) notify_record_listener();
  const bool is_recorded = recorded_condition_.wait_for(lock, kRequestWaitTime, [&] {
    return witnessed_index_ >= index && get_catalog().recorders.previous_ids.empty();
  });
  check_serving();
  return is_recorded;
}

// Recovery can give the sequence of a change with fewer than two commit records to another change, so no job may read
// it. If it is a change of this leader, it has no receipt either, so a job can read the snapshot before it.
uint64_t CatalogService::wait_for_snapshot_sequence(Lock& lock) {
  const HistoryPosition position = log_.get_durable_position();
  if (get_catalog().has_only_settings()) return 0;
  if (recoverable_sequence_ < position.sequence) wait_until_recorded(lock, position.index);
  if (recoverable_sequence_ >= position.sequence) return recoverable_sequence_;
  const auto has_record = [&](const StorageWorker& worker) {
    return worker.commit_log.position.sequence >= position.sequence;
  };
  if (std::ranges::none_of(replicas_.get_workers() | std::views::values, has_record)) {
    throw_error(ErrorCode::kUnavailable, "no worker has stored the commit record of sequence={} yet",
                position.sequence);
  }
  if (recoverable_sequence_ < inherited_sequence_) {
    throw_error(ErrorCode::kUnavailable,
                "the commit record of sequence={} is known to be in only one failure domain; start a worker in "
                "another, or run `tercet cluster recover --force`",
                inherited_sequence_);
  }
  return recoverable_sequence_;
}

// Jobs also run while only one machine is up, so each leader waits once, and then serves the seed in any case.
uint64_t CatalogService::get_cluster_seed(Lock& lock) {
  if (!was_seed_awaited_ && get_catalog().position.sequence > 0) {
    wait_until_recorded(lock, get_catalog().seed_change_index);
    was_seed_awaited_ = true;
  }
  if (log_.get_durable_position().index < get_catalog().seed_change_index) wait_until_durable(lock);
  return get_catalog().cluster_seed;
}

void CatalogService::check_worker_history(const SyncStorageRequest& request) {
  StorageWorker& worker = replicas_.get_worker(request.worker);
  worker.known_position = request.known_position;
  worker.commit_log = request.commit_log;
  worker.is_directory_copied = request.is_directory_copied;
  const DatasetCatalog& catalog = get_catalog();
  worker.has_matching_history =
      catalog.includes_position(request.known_position) && catalog.includes_position(request.commit_log.position);
  if (!worker.has_matching_history) {
    report_divergence(format_text("worker {}", request.worker),
                      std::max(request.known_position.sequence, request.commit_log.position.sequence));
  }
  advance_recoverable_sequence(request.known_position);
  if (!divergence_ && std::ranges::contains(catalog.recorders.ids, request.worker)) advance_recorded_position();
}

// An empty etcd may also have been lost during an upgrade, so this waits for the workers' confirmation.
bool CatalogService::try_finalize_new_cluster() {
  const DatasetCatalog& catalog = get_catalog();
  const bool has_served = catalog.position.generation > 0 || catalog.position.sequence > 0 || !catalog.members.empty();
  if (has_served) return true;
  if (catalog.feature_version < kProgramVersion.feature_version) {
    append_change(RaiseFeatureVersion{kProgramVersion.feature_version});
    raise_index_ = catalog.position.index;
  }
  if (log_.get_durable_position().index < raise_index_) return false;
  observe_cluster_feature_version(catalog.feature_version);
  return true;
}

void CatalogService::update_witnesses() {
  if (divergence_) return;
  if (!is_history_confirmed_) {
    if (!describe_missing_confirmation().empty() || !try_finalize_new_cluster()) return;
    is_history_confirmed_ = true;
    notify_progress();
  }
  update_overdue_index();
  const std::optional<SetRecorders> change = plan_recorder_change(get_catalog(), replicas_);
  if (!change) return;
  spdlog::info("recorders_changed recorder_count={} witness_count={}", change->ids.size(), change->witness_count);
  append_change(*change);
  awaited_index_ = get_catalog().position.index;
  advance_recorded_position();
  recorded_condition_.notify_all();
}

void CatalogService::advance_recorded_position() {
  const std::optional<HistoryPosition> position = find_recorded_position(get_catalog(), replicas_);
  if (position && position->index > recorded_position_.index) {
    recorded_position_ = *position;
    advance_recoverable_sequence(recorded_position_);
    position_file_.store_position(recorded_position_);
  }
  advance_witnessed_index(find_recorder_witnessed_index(get_catalog(), replicas_));
}

void CatalogService::advance_witnessed_index(uint64_t index) {
  index = std::min(index, recorded_position_.index);
  if (index <= witnessed_index_) return;
  witnessed_index_ = index;
  witness_time_ = Clock::now();
  recorded_condition_.notify_all();
}

void CatalogService::update_overdue_index() {
  const uint64_t index = std::min(awaited_index_, recorded_position_.index);
  if (witnessed_index_ < index) advance_witnessed_index(find_witnessed_index(get_catalog(), replicas_));
  if (witnessed_index_ >= index) witness_time_ = Clock::now();
  overdue_index_ = Clock::now() - witness_time_ >= kWitnessDelay ? index : 0;
}

void CatalogService::advance_recoverable_sequence(const HistoryPosition& position) {
  if (get_catalog().shares_history(position))
    recoverable_sequence_ = std::max(recoverable_sequence_, position.sequence);
}

}  // namespace tercet
