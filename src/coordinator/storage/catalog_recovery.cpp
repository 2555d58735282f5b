#include "coordinator/storage/catalog_recovery.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/failpoint.h"
#include "base/hash.h"
#include "coordinator/storage/recorder_set.h"

namespace tercet {
namespace {

constexpr Duration kWorkerTimeout = 10s;

auto rank_position(const HistoryPosition& position) {
  return std::tuple(position.generation, position.sequence, position.index);
}

// Throws kConflict if installing `recovered` may lose an acknowledged change.
void check_complete(const DatasetCatalog& current, ReplicaMap& replicas, const DatasetCatalog& recovered,
                    const HistoryPosition& newest_position, const std::set<std::string>& configured_names) {
  if (recovered.position.generation < newest_position.generation ||
      recovered.position.sequence < newest_position.sequence) {
    throw_error(ErrorCode::kConflict,
                "sequence={} was committed, but the commit records found end at sequence={}; start the missing "
                "workers, or pass --force to give up the later batches",
                newest_position.sequence, recovered.position.sequence);
  }
  // What destroyed etcd's state can have rolled back a recorder too, so none may be missing.
  // The new generation supersedes whatever a failed disk returns with.
  const std::string missing =
      describe_missing_witnesses(recovered, replicas, configured_names, /*are_failed_disks_awaited=*/true);
  if (!missing.empty()) {
    throw_error(ErrorCode::kConflict,
                "{} may hold commit records after sequence={}; start them with all their disks, or pass --force to "
                "give those up",
                missing, recovered.position.sequence);
  }
  if (const uint64_t change_count = current.count_forked_changes(recovered); change_count > 0) {
    throw_error(ErrorCode::kConflict,
                "the catalog has change_count={} changes to datasets that the workers' history lacks; pass --force "
                "to give them up, then ingest the batches after sequence={} again",
                change_count, current.position.sequence - change_count);
  }
}

// Throws kConflict if a coordinator has acknowledged a change of a third history, whose records are lost.
void check_acknowledged(const DatasetCatalog& current, const DatasetCatalog& recovered,
                        std::span<const HistoryPosition> positions) {
  for (const HistoryPosition& position : positions) {
    if (current.includes_position(position) || recovered.includes_position(position)) continue;
    throw_error(
        ErrorCode::kConflict,
        "sequence={} was acknowledged in another history than the workers have, as after a disk from after a backup "
        "has joined the restored cluster; restore the backup again, or pass --force to give up that history's changes",
        position.sequence);
  }
}

// Returns the running workers that have commit records of `catalog` above `sequence`.
std::vector<WorkerDescription> list_holders(const DatasetCatalog& catalog, ReplicaMap& replicas,
                                            uint64_t sequence = 0) {
  std::vector<WorkerDescription> holders;
  for (const StorageWorker& worker : replicas.get_workers() | std::views::values) {
    const HistoryPosition& position = worker.commit_log.position;
    if (position.sequence > sequence && catalog.shares_history(position) && !replicas.is_down_for(worker, 0s)) {
      holders.push_back(worker.info.description);
    }
  }
  return holders;
}

std::string join_worker_names(const std::vector<WorkerDescription>& workers) {
  return workers | std::views::transform(&WorkerDescription::name) | std::views::join_with(std::string_view(", ")) |
         std::ranges::to<std::string>();
}

// Returns the last sequence that the two histories have in common.
uint64_t find_fork_sequence(const DatasetCatalog& left, const DatasetCatalog& right) {
  return std::min(left.position.sequence - left.count_forked_changes(right),
                  right.position.sequence - right.count_forked_changes(left));
}

// Throws kConflict if `copy` has changes to datasets that `newest_copy` lacks, as after a forced start.
void check_not_forked(const DatasetCatalog& newest_copy, const DatasetCatalog& copy, ReplicaMap& replicas) {
  const uint64_t fork_sequence = find_fork_sequence(newest_copy, copy);
  if (newest_copy.includes_position(copy.position) || copy.position.sequence == fork_sequence ||
      copy.has_only_settings())
    return;
  throw_error(ErrorCode::kConflict,
              "the workers' histories differ after sequence={}: {} reached sequence={}, and {} reached sequence={}; "
              "stop the workers whose changes are to be given up, and pass --force",
              fork_sequence, join_worker_names(list_holders(newest_copy, replicas, fork_sequence)),
              newest_copy.position.sequence, join_worker_names(list_holders(copy, replicas, fork_sequence)),
              copy.position.sequence);
}

// A directory of version 0.1.0 has no identity file, so only its history shows that it comes from another cluster.
// But after `recover --force` on an empty etcd, the cluster's own earlier history looks the same.
void check_related(const DatasetCatalog& current, ReplicaMap& replicas, const DatasetCatalog& recovered,
                   const std::string& source_name) {
  const auto& terms = current.terms;
  const auto get_hash = [](const auto& term) { return term.hash; };
  if (current.has_only_settings() ||
      std::ranges::find_first_of(terms, recovered.terms, {}, get_hash, get_hash) != terms.end())
    return;
  const std::vector<WorkerDescription> current_holders = list_holders(current, replicas);
  if (current_holders.size() < std::max<size_t>(list_holders(recovered, replicas).size(), 1)) return;
  throw_error(ErrorCode::kConflict,
              "{} holds the commit records of another cluster, or of this one from before its metadata was lost, so "
              "do not delete them; to keep the current catalog, stop it and move its data directory aside; to restore "
              "its history instead, stop {}, and pass --force",
              source_name, join_worker_names(current_holders));
}

}  // namespace

std::optional<DatasetCatalog> CatalogRecovery::read_catalog(const WorkerDescription& recorder) {
  try {
    PendingCall call = client_.start_call(recorder.address, ReadCommitLogRequest{});
    call.read_response<EmptyMessage>();
    Bytes stream(call.get_remaining_payload_size());
    call.read_payload(stream);
    return replay_history(find_gapless_prefix(stream));
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kUnavailable) throw;  // The client repeats its request.
    spdlog::warn("commit_records_unreadable worker={} error={:?}", recorder.name, std::string_view(error.what()));
    return {};
  }
}

bool CatalogRecovery::is_superseded(Lock& lock, const DatasetCatalog& copy, const std::string& source_name,
                                    bool is_forced) {
  const DatasetCatalog& current = catalog_.get_catalog();
  const uint64_t fork_sequence = find_fork_sequence(current, copy);
  const std::vector<WorkerDescription> holders = list_holders(current, replicas_, fork_sequence);
  if (fork_sequence == 0) return false;  // check_related has decided for an unrelated history.
  // A disk of an abandoned history can overwrite its worker's records, and then only the coordinators have evidence.
  const auto is_absent = [&](const StorageWorker& worker) {
    return worker.is_member && (!worker.has_reported() || replicas_.is_down_for(worker, 0s));
  };
  const auto is_after_fork = [&](const HistoryPosition& position) {
    return position.sequence > fork_sequence && current.shares_history(position);
  };
  if (holders.empty() && (std::ranges::any_of(replicas_.get_workers() | std::views::values, is_absent) ||
                          std::ranges::none_of(catalog_.list_acknowledged_positions(lock), is_after_fork)))
    return false;
  if (copy.position.sequence == fork_sequence) return true;
  if (!holders.empty()) {
    // A worker that has just stopped is not marked down yet. This throws kUnavailable, and the client repeats its
    // request.
    lock.unlock();
    client_.start_call(holders.front().address, ReadCommitLogRequest{}).read_response<EmptyMessage>();
    lock.lock();
  }
  if (is_forced) return true;
  throw_error(
      ErrorCode::kConflict,
      "after sequence={}, the catalog has change_count={} changes to datasets, and {} has {} others; to keep "
      "the catalog's and give up the others, pass --force; for the reverse, {}, and pass --force",
      fork_sequence, current.position.sequence - fork_sequence, source_name, copy.position.sequence - fork_sequence,
      holders.empty() ? "stop the cluster, move the data directories of its coordinators and metadata processes aside"
                      : "stop " + join_worker_names(holders));
}

void CatalogRecovery::require_running_workers() {
  BatchRestoration& restoration = catalog_.get_restoration();
  restoration.required_workers.emplace();
  restoration.missing_workers.clear();
  reported_missing_workers_.clear();
  for (const auto& [id, worker] : replicas_.get_workers()) {
    if (!replicas_.is_down_for(worker, 0s)) restoration.required_workers->insert(id);
  }
}

void CatalogRecovery::check_restoration_memory(bool is_forced) {
  BatchRestoration& restoration = catalog_.get_restoration();
  if (restoration.memory_error.empty()) return;
  if (!std::exchange(was_memory_error_reported_, true) || !is_forced) {
    throw_error(
        ErrorCode::kConflict,
        "the catalog is rebuilt, but {}; or repeat the command with --force to give up the batches that do not fit",
        restoration.memory_error);
  }
  restoration.memory_error.clear();
  restoration.are_large_batches_given_up = true;
}

// `--force` of the same command was meant for the workers that were down at its start.
void CatalogRecovery::check_archive_holders(bool is_forced) {
  const std::set<WorkerId>& ids = catalog_.get_restoration().missing_workers;
  const auto is_down = [&](WorkerId id) { return replicas_.is_down_for(replicas_.get_worker(id), kWorkerTimeout); };
  if (ids.empty() || !std::ranges::all_of(ids, is_down)) return;
  if (is_forced && std::ranges::includes(reported_missing_workers_, ids)) return require_running_workers();
  reported_missing_workers_ = ids;
  throw_error(
      ErrorCode::kConflict,
      "the catalog is rebuilt, but {} workers that are down, such as worker-{}, may hold batches that remain to "
      "be restored; start them, or repeat the command with --force to give those up",
      ids.size(), *ids.begin());
}

void CatalogRecovery::rebuild_catalog(Lock& lock, bool is_forced) {
  // Where the two histories differ, the workers' is the one that was acknowledged.
  std::vector<std::pair<HistoryPosition, WorkerDescription>> sources;
  HistoryPosition newest_position = catalog_.get_acknowledged_position();
  if (catalog_.get_catalog().includes_position(newest_position)) newest_position = {};
  for (const StorageWorker& worker : replicas_.get_workers() | std::views::values) {
    if (!worker.has_reported() || worker.has_matching_history) continue;
    const HistoryPosition& position = worker.commit_log.position;
    newest_position = std::ranges::max({newest_position, position, worker.known_position}, {}, rank_position);
    if (!replicas_.is_down_for(worker, 0s) && position.sequence > 0)
      sources.emplace_back(position, worker.info.description);
  }
  std::ranges::stable_sort(sources, std::greater(), [](const auto& source) { return rank_position(source.first); });
  std::optional<DatasetCatalog> newest_copy;
  for (const auto& [reported_position, recorder] : sources) {
    if (newest_copy && newest_copy->includes_position(reported_position)) continue;
    lock.unlock();
    std::optional<DatasetCatalog> copy = read_catalog(recorder);
    lock.lock();
    if (!copy || copy->position != reported_position) damaged_recorders_.insert(recorder.name);
    // The intact start of a damaged copy can be shorter than the catalog.
    if (!copy || catalog_.get_catalog().includes_position(copy->position)) continue;
    check_related(catalog_.get_catalog(), replicas_, *copy, recorder.name);
    if (is_superseded(lock, *copy, recorder.name, is_forced)) continue;
    if (!newest_copy || rank_position(copy->position) > rank_position(newest_copy->position)) {
      std::swap(newest_copy, copy);
    }
    if (copy) check_not_forked(newest_copy.value(), *copy, replicas_);
  }
  DatasetCatalog catalog = std::move(newest_copy).value_or(catalog_.get_catalog());
  if (!is_forced) {
    const std::vector<HistoryPosition> acknowledged_positions = catalog_.list_acknowledged_positions(lock);
    check_complete(catalog_.get_catalog(), replicas_, catalog, newest_position, catalog_.read_configured_names());
    check_acknowledged(catalog_.get_catalog(), catalog, acknowledged_positions);
  }
  catalog.position.sequence = std::max(catalog.position.sequence, newest_position.sequence);
  const uint64_t generation =
      std::max({catalog.position.generation, newest_position.generation, catalog_.get_catalog().position.generation,
                static_cast<uint64_t>(get_unix_milliseconds())});
  const auto apply_change = [&](const CatalogChange& change) {
    catalog.apply_change(change, catalog.encode_change(change), ignore_group);
  };
  apply_change(StartTerm{generate_random_bits(), generation + 1});
  const FeatureVersion version =
      std::max(get_cluster_feature_version(), choose_initial_feature_version(catalog.feature_version));
  if (catalog.feature_version < version) apply_change(RaiseFeatureVersion{version});
  evaluate_failpoint("recover.before_write");
  catalog_.get_restoration() = {};
  was_memory_error_reported_ = false;
  require_running_workers();
  catalog_.install_catalog(lock, std::move(catalog));
  was_rebuilt_ = true;
  spdlog::info("catalog_recovered sequence={}", catalog_.get_catalog().position.sequence);
}

Json CatalogRecovery::recover_catalog(size_t worker_count, bool is_forced) {
  Json unfinished = {{"is_finished", false}};
  const std::unique_lock recovery_lock(mutex_, std::try_to_lock);
  if (!recovery_lock) return unfinished;
  Lock lock = catalog_.acquire_lock();
  worker_count = std::max<size_t>(
      worker_count, std::ranges::count_if(replicas_.get_workers() | std::views::values, &StorageWorker::is_member));
  const auto reported_count = static_cast<size_t>(
      std::ranges::count_if(replicas_.get_workers() | std::views::values, [&](const StorageWorker& worker) {
        return catalog_.get_divergence() ? worker.has_reported() && !replicas_.is_down_for(worker, 0s) : worker.is_up;
      }));
  if (!start_time_) start_time_ = Clock::now();
  if (reported_count < worker_count && Clock::now() - *start_time_ < kWorkerTimeout) {
    catalog_.wait_for_progress(lock, 200ms);
    return unfinished;
  }
  const std::optional<Clock::time_point> start_time = std::exchange(start_time_, {});
  if (!is_forced && reported_count + 1 < worker_count) {
    throw_error(ErrorCode::kConflict,
                "only {} of {} workers are running, and the others may hold the newest commit records; start them, or "
                "pass --force",
                reported_count, worker_count);
  }
  if (catalog_.get_divergence()) {
    rebuild_catalog(lock, is_forced);
    return unfinished;
  }
  if (is_forced) catalog_.accept_history();
  if (const std::string reason = catalog_.describe_missing_confirmation(); !catalog_.is_serving() && !reason.empty()) {
    throw Error(ErrorCode::kConflict, reason);
  }
  if (!catalog_.are_batches_current()) {
    check_restoration_memory(is_forced);
    check_archive_holders(is_forced);
    start_time_ = start_time;
    return unfinished;
  }
  const DatasetCatalog& catalog = catalog_.get_catalog();
  return {{"is_finished", true},
          {"was_rebuilt", std::exchange(was_rebuilt_, false)},
          {"damaged_recorders", std::exchange(damaged_recorders_, {})},
          {"sequence", catalog.position.sequence},
          {"dataset_count",
           std::ranges::count(catalog.datasets | std::views::values, kNeverRemoved, &Dataset::dropped_sequence)},
          {"batch_count", catalog.batch_archives.size()},
          {"lost_batch_count", std::exchange(catalog_.get_restoration().lost_batch_count, 0)},
          {"unavailable_segment_count", replicas_.count_segments(GroupHealth::kLost)}};
}

}  // namespace tercet
