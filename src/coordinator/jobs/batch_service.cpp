#include "coordinator/jobs/batch_service.h"

#include <spdlog/spdlog.h>

#include <list>
#include <thread>

#include "base/failpoint.h"
#include "base/hash.h"
#include "base/memory_cap.h"
#include "coordinator/access/batch_access.h"
#include "coordinator/jobs/batch_memory.h"
#include "coordinator/jobs/job_report.h"
#include "coordinator/jobs/profiles.h"
#include "coordinator/jobs/stored_outputs.h"
#include "coordinator/storage/archive_store.h"
#include "coordinator/storage_service.h"
#include "migrations/batch_migration.h"
#include "planning/manifest_resolution.h"
#include "rpc/audit_log.h"

namespace tercet {
namespace {

constexpr size_t kMaxBatchIdBytes = 128;
constexpr size_t kMaxRunningBatchCount = 1000;
constexpr Duration kStopPollInterval = 200ms;
// Loading a large ended batch can outlast a client's timeout, so the latest one stays in memory for the retry.
constexpr size_t kMinCachedBatchBytes = 4 * kMiB;
constexpr Duration kCachedBatchLifetime = 60s;
// The evictable ended batches may take this fraction of the usable memory, and so may the others.
constexpr uint64_t kRetentionMemoryDivisor = 3;
constexpr size_t kEvictionsPerTransaction = 50;  // Each takes 2 of the 100 entries of a WriteBatch.

void validate_batch_id(const std::string& id) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) || std::string_view("._:-").contains(character);
  };
  check_input(!id.empty() && id.size() <= kMaxBatchIdBytes && std::ranges::all_of(id, is_allowed),
              "batch ID \"{:.200}\" must have 1 to {} letters, digits or characters of ._:-", id, kMaxBatchIdBytes);
}

// Omits the datasets that did not exist at `sequence`, or can no longer be read as of it.
DatasetSnapshots pin_readable_snapshots(StorageService& storage, const BatchSummary& summary) {
  DatasetSnapshots snapshots;
  for (const std::string& dataset : summary.held_datasets) {
    try {
      evaluate_failpoint("batch.before_pin_snapshot");
      if (auto snapshot = storage.pin_snapshot(dataset, summary.sequence)) snapshots[dataset] = std::move(snapshot);
    } catch (const Error& error) {  // A batch from a rolled-back etcd must not stop the leader.
      spdlog::warn("snapshot_lost batch={} error={:?}", summary.id, std::string_view(error.what()));
    }
  }
  return snapshots;
}

std::set<std::string> list_datasets(const Manifest& manifest) {
  return {std::from_range, std::views::transform(manifest.jobs, &JobSpec::dataset)};
}

// A rerun repeats invalid jobs too, whose snapshots were not held. It fails only if no snapshot is readable.
DatasetSnapshots pin_manifest_snapshots(StorageService& storage, const Manifest& manifest, uint64_t sequence) {
  DatasetSnapshots snapshots;
  std::optional<Error> conflict;
  for (const std::string& dataset : list_datasets(manifest)) {
    try {
      if (auto snapshot = storage.pin_snapshot(dataset, sequence)) snapshots[dataset] = std::move(snapshot);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kConflict) throw;
      conflict = error;
    }
  }
  if (conflict && snapshots.empty()) {
    throw_error(ErrorCode::kConflict, "{}; `--current-data` makes a rerun read a new snapshot", conflict->what());
  }
  return snapshots;
}

std::vector<std::string> list_unreadable_datasets(StorageService& storage, const Manifest& manifest,
                                                  const DatasetSnapshots& snapshots, uint64_t latest_sequence) {
  std::vector<std::string> datasets;
  for (const std::string& dataset : list_datasets(manifest)) {
    if (!snapshots.contains(dataset) && storage.pin_snapshot(dataset, latest_sequence)) datasets.push_back(dataset);
  }
  return datasets;
}

SnapshotHolds hold_snapshots(StorageService& storage, const DatasetSnapshots& snapshots, uint64_t sequence) {
  SnapshotHolds holds;
  for (const auto& [dataset, snapshot] : snapshots)
    holds.emplace_back(dataset, storage.hold_snapshot(dataset, sequence));
  return holds;
}

bool is_equal_ignoring_key_order(const Json& left, const Json& right) {
  if (left.is_array() && right.is_array()) return std::ranges::equal(left, right, is_equal_ignoring_key_order);
  if (!left.is_object() || !right.is_object()) return format_json(left) == format_json(right);
  for (const auto& [key, value] : left.items()) {
    if (!right.contains(key) || !is_equal_ignoring_key_order(value, right[key])) return false;
  }
  return left.size() == right.size();
}

}  // namespace

BatchService::BatchService(const LeaderServices& services) : services_(services), store_(services.store) {
  const std::optional<uint64_t> stored_generation = store_.read_generation();
  generation_ = stored_generation.value_or(services_.storage.get_generation());
  if (!stored_generation) store_.write_generation(generation_);
  services_.storage.set_batch_generation(generation_);
  std::vector<BatchSummary> summaries;  // Of the unfinished batches.
  SummaryMigration migration;
  store_.visit_summaries([&](const BatchSummary& summary, FeatureVersion version) {
    entries_[summary.id].summary = PackedSummary(summary);
    if (summary.end_unix_ms == 0) summaries.push_back(summary);
    migration.add_summary(summary, version);
  });
  migrate_outputs(services_.storage, store_);
  for (const auto& [id, entry] : entries_) {
    BatchSummary summary = entry.get_summary(id);
    if (summary.end_unix_ms == 0) continue;
    summary.end_retention_time = migration.get_end_retention_time(summary);
    if (migration.lacks_held_datasets(summary) &&
        is_within_rerun_period(summary, services_.storage.get_retention_time())) {
      summary = load_batch(summary)->get_summary();
    }
    restore_batch(std::move(summary));
  }
  // The batches that had scratch space get it again.
  std::ranges::sort(summaries, {}, &BatchSummary::submit_unix_ms);
  // Another failure would replace the record of the last one.
  std::ranges::stable_partition(summaries, has_caused_memory_failure);
  for (BatchSummary& summary : summaries) restore_batch(std::move(summary));
  // Last, so that batches which ended after the admission of a resumed one do not abort it.
  update_retention(services_.storage.get_retention_time());
  set_batch_evictor([this] { evict_batches(); });
  services_.storage.set_job_gateway(*this);
  archive_thread_ = std::jthread(std::bind_front(&BatchService::run_archive_loop, this));
}

bool BatchService::is_generation_outdated() const { return generation_ != services_.storage.get_generation(); }

void BatchService::check_restored() const {
  if (is_generation_outdated()) throw Error(ErrorCode::kUnavailable, "`cluster recover` is restoring the batches");
}

std::shared_ptr<BatchRun> BatchService::load_batch(const BatchSummary& summary) {
  check_load_memory(summary);
  // The submission is read last, which shows that the ID was not reused during the reads.
  const std::vector<JobRecord> jobs = store_.read_jobs(summary.id);
  BatchSubmission submission = store_.read_batch(summary.id);
  if (submission.submit_unix_ms != summary.submit_unix_ms)
    throw_error(ErrorCode::kNotFound, "batch \"{}\" was deleted", summary.id);
  return std::make_shared<BatchRun>(services_, std::move(submission), jobs, summary);
}

void BatchService::resume_batch(const BatchSummary& summary) {
  if (has_caused_memory_failure(summary))
    throw MemoryLimitError("it was the largest batch when the leader ran out of memory");
  spdlog::info("batch_resumed batch={}", summary.id);
  evaluate_failpoint("batch.before_resume");
  const auto run = load_batch(summary);
  if (!run->get_table().get_submission().is_streaming) services_.storage.hold_orphans(run);
  // Without a snapshot, its jobs abort.
  if (orphaned_ids_.contains(summary.id)) return start_batch(run, {}, true);
  start_batch(run, pin_readable_snapshots(services_.storage, run->get_summary()), true);
}

void BatchService::restore_batch(BatchSummary summary) {
  if (summary.id.starts_with(kNetSortBatchPrefix)) orphaned_ids_[summary.id] = summary.submit_unix_ms;
  if (summary.end_unix_ms == 0) {
    try {
      return resume_batch(summary);
    } catch (const std::exception& exception) {
      const Error error = convert_exception(exception);
      if (error.get_code() != ErrorCode::kResourceExhausted) throw;
      spdlog::warn("batch_abandoned batch={} error={:?}", summary.id, std::string_view(error.what()));
    }
    summary.end_unix_ms = get_unix_milliseconds();
    summary.end_retention_time = services_.storage.get_retention_time();
    summary.state_counts[get_outcome_name(OutcomeKind::kAborted)] += summary.state_counts[kRunningStateName];
    summary.state_counts.erase(kRunningStateName);
    store_.abandon_batch(summary);
  }
  const int64_t retention_time = services_.storage.get_retention_time();
  Entry entry{.summary = PackedSummary(summary)};
  if (holds_snapshot(summary, retention_time)) {
    entry.holds =
        hold_snapshots(services_.storage, pin_readable_snapshots(services_.storage, summary), summary.sequence);
  }
  const std::scoped_lock lock(mutex_);
  entries_[summary.id] = std::move(entry);
}

void BatchService::start_batch(const std::shared_ptr<BatchRun>& run, const DatasetSnapshots& snapshots,
                               bool is_resumed) {
  std::promise<std::shared_ptr<BatchRun>> supervised_run = start_supervisor();
  try {
    run->add_plans(snapshots, is_resumed);
  } catch (...) {
    supervised_run.set_value(nullptr);
    throw;
  }
  register_batch(run, snapshots);
  supervised_run.set_value(run);
}

std::promise<std::shared_ptr<BatchRun>> BatchService::start_supervisor() {
  std::promise<std::shared_ptr<BatchRun>> supervised_run;
  try {
    evaluate_failpoint("batch.before_start_supervisor");
    std::thread([this, future = supervised_run.get_future()]() mutable {
      if (const std::shared_ptr<BatchRun> run = future.get()) supervise_batch(run);
    }).detach();
  } catch (const std::exception& exception) {
    restart_if_idle_and_fragmented();
    throw MemoryLimitError(
        format_text("the leader cannot start a thread for this batch: {}; submit it after other batches have ended, or "
                    "raise --coordinator-memory or the thread limit",
                    convert_exception(exception).what()));
  }
  return supervised_run;
}

void BatchService::register_batch(const std::shared_ptr<BatchRun>& run, const DatasetSnapshots& snapshots) noexcept {
  SnapshotHolds holds = hold_snapshots(services_.storage, snapshots, run->get_table().get_submission().sequence);
  const std::string& id = run->get_table().get_submission().id;
  const std::scoped_lock lock(mutex_);
  entries_[id] = {.summary = PackedSummary(run->get_summary()), .run = run, .holds = std::move(holds)};
  ++running_count_;
  run->start_plans();  // On this thread, so that the plans do not wait for the supervisor's thread to wake.
}

void BatchService::supervise_batch(const std::shared_ptr<BatchRun>& run) {
  run->supervise_jobs();
  evaluate_failpoint("batch.after_end");
  const std::string& id = run->get_table().get_submission().id;
  SnapshotHolds released_holds;  // Destroyed after the lock is released.
  const std::scoped_lock lock(mutex_);
  --running_count_;
  if (!entries_.contains(id) || entries_.at(id).run != run || run->get_table().get_submission().is_query()) return;
  Entry& entry = entries_.at(id);
  released_holds = std::move(entry.holds);
  const BatchSummary summary = run->get_summary();
  entry = {.summary = PackedSummary(summary)};
  for (const auto& hold : released_holds) {
    if (std::ranges::contains(summary.held_datasets, hold.first)) entry.holds.push_back(hold);
  }
}

void BatchService::check_capacity(const BatchSummary& summary) {
  const std::scoped_lock lock(mutex_);
  // Clients see a batch's end before its supervisor has left running_count_.
  const auto is_running = [](const Entry& entry) { return entry.run && entry.run->get_summary().end_unix_ms == 0; };
  if (running_count_ >= kMaxRunningBatchCount &&
      std::cmp_greater_equal(std::ranges::count_if(entries_ | std::views::values, is_running), kMaxRunningBatchCount)) {
    throw_error(ErrorCode::kResourceExhausted, "{} batches are running, which is the limit", kMaxRunningBatchCount);
  }
  try {
    check_stack_memory();
  } catch (const MemoryLimitError&) {  // An idle leader restarts instead if it has to; see start_supervisor.
    if (std::ranges::any_of(entries_ | std::views::values, is_running)) throw;
  }
  if (is_retention_full_ && !summary.is_evictable) {
    throw_error(ErrorCode::kResourceExhausted,
                "the retained results exceed {} batches or {} MiB; delete some with `tercet batch delete`, and set a "
                "shorter retention_seconds",
                kMaxKeptBatchCount, kMaxKeptResultBytes / kMiB);
  }
  if (has_too_many_tables_ && !summary.is_evictable && summary.table_bytes > 0) {
    throw_error(ErrorCode::kResourceExhausted,
                "the retained batches' \"tables\" exceed {} MiB; store the table once with `tercet table put`, and "
                "remove it from the manifest",
                kMaxKeptTableBytes / kMiB);
  }
  if (!summary.is_evictable)
    check_memory_cap(kRetentionMemoryDivisor * retained_memory_bytes_,
                     "more retained batches (see `tercet batch delete`)");
}

void BatchService::update_output_demand() {
  const std::scoped_lock demand_lock(output_demand_mutex_);
  std::vector<std::shared_ptr<BatchRun>> runs;
  for (const std::scoped_lock lock(mutex_); const auto& [id, entry] : entries_) {
    if (entry.run) runs.push_back(entry.run);
  }
  OutputDemand demand;
  for (const auto& run : runs) {
    for (const auto lock = run->get_table().lock_jobs(); JobEntry& job : run->get_table().list_jobs()) {
      if (job.estimate.retained_bytes == 0 || job.lifecycle.has_outcome()) continue;
      demand.scratch_bytes = std::max(demand.scratch_bytes, job.estimate.disk_bytes);
      demand.output_bytes += job.estimate.retained_bytes * (1 - measure_job_progress(job, services_.scheduler));
    }
  }
  services_.storage.get_disk_space().set_output_demand(demand, Clock::now());
}

std::shared_ptr<BatchRun> BatchService::create_batch(BatchRequest request) {
  const Manifest manifest = parse_manifest(request.manifest);
  StorageService& storage = services_.storage;
  const auto latest_sequence = storage.hold_sequence();
  BatchSubmission submission{.id = request.id,
                             .manifest_text = format_json(request.manifest),
                             .is_streaming = request.is_streaming,
                             .sequence = request.sequence.value_or(*latest_sequence),
                             .submit_unix_ms = get_unix_milliseconds(),
                             .request_id = request.request_id,
                             .instance_id = generate_random_id(),
                             .default_seed = request.default_seed ? *request.default_seed : storage.get_cluster_seed(),
                             .repaired_submit_unix_ms = request.repaired_submit_unix_ms,
                             .original_now_unix_ms = request.now_unix_ms,
                             .owner = request.repaired_batch_owner.value_or(request.owner)};
  Reservation memory = reserve_batch_memory(
      estimate_manifest_memory(manifest, submission.manifest_text.size(), services_.membership.list_workers().size()));
  const DatasetSnapshots snapshots = pin_manifest_snapshots(storage, manifest, submission.sequence);
  std::unique_lock planning_lock(output_planning_mutex_, std::defer_lock);
  if (request.repaired_submission) {
    submission.instance_id = request.repaired_submission->instance_id;
    submission.planning_inputs = std::move(request.repaired_submission->planning_inputs);
    submission.repair = std::move(request.repaired_submission->repair);
    submission.revisions = std::move(request.repaired_submission->revisions);
  } else {
    const OutputDestination output{.is_stored = !request.is_streaming,
                                   .rewrite_purpose = request.rewrite_purpose,
                                   .export_file_system_id = request.export_file_system_id,
                                   .has_parts = std::ranges::any_of(manifest.jobs, &JobSpec::has_parts)};
    ClusterProfile cluster = measure_cluster_profile(services_, output);
    if ((cluster.stores_output || cluster.holds_exports) && output.has_parts) {
      // A filtered job reserves no space for its output.
      if (std::ranges::any_of(manifest.jobs, [](const JobSpec& job) { return job.has_parts && !job.has_filter(); }))
        planning_lock.lock();
      update_output_demand();
      cluster = measure_cluster_profile(services_, output);
    }
    PlanningInputs inputs{
        .cluster = cluster,
        .datasets = measure_dataset_profiles(snapshots),
        .unreadable_datasets = list_unreadable_datasets(storage, manifest, snapshots, *latest_sequence),
        .tables = select_named_tables(manifest, storage.list_tables(submission.sequence))};
    if (request.previous_exports) {
      const Manifest resolved = resolve_manifest(parse_manifest(request.manifest, submission.default_seed),
                                                 inputs.datasets, submission.get_now_unix_ms(), inputs.tables);
      for (const auto& [dataset, snapshot] : snapshots)
        inputs.sort_reuses.merge(plan_sort_reuse(resolved.jobs, dataset, *snapshot, *request.previous_exports));
    }
    submission.planning_inputs = encode_planning_inputs(inputs);
  }
  auto run = std::make_shared<BatchRun>(services_, std::move(submission));
  check_capacity(run->get_summary());
  memory = {};  // The run reserves its own.
  if (request.rewrite_purpose) {
    for (const JobSpec& job : manifest.jobs)
      storage.permit_reserve_use(get_output_id(run->get_table().get_submission(), job.index), run);
  }
  start_batch(run, snapshots, false);
  if (planning_lock) update_output_demand();
  return run;
}

BatchService::SubmitResult BatchService::submit_batch(BatchRequest request) {
  validate_batch_id(request.id);
  const KeyedMutex::Lock batch_lock(batch_mutexes_, request.id);
  if (!has_batch(request.id)) {
    const std::string token_name = request.owner;
    auto batch = create_batch(std::move(request));
    if (!token_name.empty()) log_audit_event(token_name, "batch.submit", batch->get_table().get_submission().id);
    return {.batch = std::move(batch)};
  }
  auto run = get_batch(request.id);
  const BatchSubmission& submission = run->get_table().get_submission();
  // The owner chose the batch's snapshot, and owns its exports.
  if (const std::string_view owner = get_owner_name(submission.owner);
      owner != get_owner_name(request.repaired_batch_owner.value_or(request.owner))) {
    throw_error(ErrorCode::kConflict,
                "batch \"{}\" exists, and belongs to token \"{}\"; choose another run ID, or delete that batch",
                request.id, owner);
  }
  if (submission.original_now_unix_ms && !request.now_unix_ms)
    throw_error(ErrorCode::kConflict, "batch \"{}\" exists, and reruns or repairs another batch", request.id);
  if (!is_equal_ignoring_key_order(run->get_table().get_manifest_document(), request.manifest) ||
      submission.is_streaming != request.is_streaming ||
      submission.repair.has_value() != request.repaired_submission.has_value()) {
    throw_error(ErrorCode::kConflict, "batch \"{}\" exists with another manifest or output mode", request.id);
  }
  if (request.sequence.value_or(submission.sequence) != submission.sequence ||
      (request.repaired_submission && request.repaired_submission->instance_id != submission.instance_id)) {
    throw_error(ErrorCode::kConflict, "batch \"{}\" exists, and does not rerun or repair the same batch", request.id);
  }
  const bool is_retry = !request.request_id.empty() && request.request_id == submission.request_id;
  const bool is_replayed = !is_retry && run->get_summary().end_unix_ms != 0;
  return {.batch = std::move(run), .is_replayed = is_replayed};
}

bool BatchService::has_batch(const std::string& id) {
  check_restored();
  const std::scoped_lock lock(mutex_);
  return entries_.contains(id);
}

std::shared_ptr<BatchRun> BatchService::get_batch(const std::string& id) {
  check_restored();
  std::unique_lock lock(mutex_);
  if (!entries_.contains(id)) throw_error(ErrorCode::kNotFound, "batch \"{}\" does not exist or has expired", id);
  Entry& entry = entries_.at(id);
  if (entry.run) return entry.run;
  const BatchSummary summary = entry.get_summary(id);
  const auto cached = entry.cached ? entry.cached : std::make_shared<CachedBatch>();
  std::shared_ptr<CachedBatch> evicted_batch;
  if (summary.stored_bytes >= kMinCachedBatchBytes && !entry.cached) {
    for (auto& [other_id, other] : entries_) {
      if (other.cached) evicted_batch = std::move(other.cached);
    }
    entry.cached = cached;
  }
  cached->read_time = Clock::now();
  lock.unlock();
  evicted_batch.reset();
  const auto handle =
      std::make_shared<std::pair<LoadPermit, std::shared_ptr<CachedBatch>>>(acquire_load_permit(summary), cached);
  const std::scoped_lock load_lock(cached->mutex);
  if (!cached->run) cached->run = load_batch(summary);
  return {handle, cached->run.get()};
}

std::generator<const BatchSummary&> BatchService::list_batches() {
  if (is_generation_outdated()) co_return;
  const std::scoped_lock listing_lock(listing_mutex_);
  std::unique_lock lock(mutex_);
  std::vector<std::pair<int64_t, decltype(entries_)::const_iterator>> order;
  order.reserve(entries_.size());
  for (auto entry = entries_.cbegin(); entry != entries_.cend(); ++entry)
    order.emplace_back(entry->second.summary.get_submit_unix_ms(), entry);
  lock.unlock();
  std::ranges::sort(order, std::greater(),
                    [](const auto& element) { return std::tie(element.first, element.second->first); });
  for (const auto& [submit_unix_ms, entry] : order) {
    lock.lock();
    const BatchSummary summary = entry->second.get_summary(entry->first);
    lock.unlock();
    co_yield summary;
  }
}

void BatchService::delete_batch(const std::string& id, std::optional<int64_t> submit_unix_ms) {
  remove_batch(id, submit_unix_ms);
  services_.storage.get_archives().wait_until_recorded();
}

void BatchService::remove_batch(const std::string& id, std::optional<int64_t> submit_unix_ms) {
  const KeyedMutex::Lock batch_lock(batch_mutexes_, id);
  if (prepare_deletion(id, submit_unix_ms)) commit_deletions({&id, 1});
}

bool BatchService::prepare_deletion(const std::string& id, std::optional<int64_t> submit_unix_ms) {
  check_restored();
  Entry entry;
  {
    const std::scoped_lock lock(mutex_);
    if (!entries_.contains(id)) return false;
    entry = entries_.at(id);
  }
  const BatchSummary summary = entry.get_summary(id);
  if (submit_unix_ms && submit_unix_ms != summary.submit_unix_ms) return false;
  if (summary.end_unix_ms == 0) throw_error(ErrorCode::kConflict, "batch \"{}\" is running; cancel it first", id);
  services_.storage.get_archives().remove_archive(id);  // First, so that no recovery restores it without its outputs.
  delete_batch_outputs(services_.storage, id);
  return true;
}

void BatchService::commit_deletions(std::span<const std::string> ids) {
  std::map<std::string, Entry> deleted_entries;  // Keeps the snapshots until the locks are released.
  services_.storage.get_archives().wait_until_durable();
  store_.delete_batches(ids);
  const std::scoped_lock listing_lock(listing_mutex_);
  const std::scoped_lock lock(mutex_);
  for (const std::string& id : ids) deleted_entries.insert(entries_.extract(id));
}

bool BatchService::owns_output(const std::string& id, JobIndex index) {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(id);
  return entry != entries_.end() &&
         (entry->second.run || std::ranges::binary_search(entry->second.get_summary(id).output_jobs, index));
}

RetentionDecision BatchService::update_retention(int64_t retention_time) {
  const uint64_t max_evictable_bytes =
      std::min(get_usable_memory_bytes().value_or(UINT64_MAX) / kRetentionMemoryDivisor, get_evictable_memory_limit());
  RetentionDecision decision = apply_retention(list_batches(), retention_time, max_evictable_bytes);
  set_ended_batch_memory(decision.retained_memory_bytes, decision.evictable_memory_bytes);
  const std::scoped_lock lock(mutex_);
  is_retention_full_ = decision.is_full;
  has_too_many_tables_ = decision.has_too_many_tables;
  retained_memory_bytes_ = decision.retained_memory_bytes;
  return decision;
}

void BatchService::evict_batches() {
  while (true) {
    const RetentionDecision decision = update_retention(services_.storage.get_retention_time());
    const auto batches = std::views::zip(decision.expired_ids, decision.expired_submit_times);
    for (const auto chunk : batches | std::views::chunk(kEvictionsPerTransaction)) {
      std::list<KeyedMutex::Lock> locks;
      std::vector<std::string> ids;
      for (const auto& [id, submit_unix_ms] : chunk) {
        if (locks.emplace_back(batch_mutexes_, id, std::try_to_lock).owns_key() && prepare_deletion(id, submit_unix_ms))
          ids.push_back(id);
      }
      commit_deletions(ids);
    }
    if (decision.expired_ids.size() < kMaxExpiredCount) return;
  }
}

void BatchService::discard_query(const std::string& id) {
  decltype(entries_)::node_type entry;  // Keeps the snapshots until the locks are released.
  const std::scoped_lock listing_lock(listing_mutex_);
  const std::scoped_lock lock(mutex_);
  entry = entries_.extract(id);
}

void BatchService::expire_batches() {
  evaluate_failpoint("batch.before_expiry");
  update_output_demand();
  try {
    const std::unique_lock generation_lock(generation_mutex_, std::try_to_lock);
    if (!generation_lock || is_generation_outdated()) return;
    collect_outputs(services_.storage, std::bind_front(&BatchService::owns_output, this));
  } catch (const Error& error) {  // A leader that refuses to serve deletes no output.
    spdlog::debug("collection_postponed error={:?}", std::string_view(error.what()));
  }
  const int64_t retention_time = services_.storage.get_retention_time();
  const auto expire_batch = [&](const std::string& id, std::optional<int64_t> submit_unix_ms) {
    try {
      remove_batch(id, submit_unix_ms);
    } catch (const Error& error) {  // A leader that refuses to serve deletes no output.
      spdlog::debug("expiry_postponed batch={} error={:?}", id, std::string_view(error.what()));
    }
  };
  const RetentionDecision decision = update_retention(retention_time);
  for (const auto& [id, submit_unix_ms] : std::views::zip(decision.expired_ids, decision.expired_submit_times))
    expire_batch(id, submit_unix_ms);
  for (const auto& [id, submit_unix_ms] : orphaned_ids_) expire_batch(id, submit_unix_ms);
  // These two are destroyed after the lock is released.
  std::vector<SnapshotHolds> released_holds;
  std::vector<std::shared_ptr<CachedBatch>> evicted_batches;
  const std::scoped_lock lock(mutex_);
  for (auto& [id, entry] : entries_) {
    if (!entry.run && !entry.holds.empty() && !holds_snapshot(entry.get_summary(id), retention_time))
      released_holds.push_back(std::exchange(entry.holds, {}));
    if (entry.cached && Clock::now() - entry.cached->read_time > kCachedBatchLifetime)
      evicted_batches.push_back(std::move(entry.cached));
  }
}

std::string BatchService::run_job(const std::string& batch_id, const Json& manifest, RewritePurpose purpose,
                                  const std::stop_token& stop_token) {
  const auto run =
      submit_batch({.id = batch_id, .request_id = batch_id, .manifest = manifest, .rewrite_purpose = purpose}).batch;
  while (run->get_summary().end_unix_ms == 0) {
    if (stop_token.stop_requested()) {
      run->cancel_jobs(std::nullopt);
      throw_error(ErrorCode::kCancelled, "batch \"{}\" was cancelled", batch_id);
    }
    run->wait_for_jobs(0, kStopPollInterval);
  }
  const auto lock = run->get_table().lock_jobs();
  const JobEntry& job = run->get_table().get_job(0);
  if (!job.lifecycle.has_succeeded()) throw Error(ErrorCode::kConflict, job.report.at("error"));
  return get_job_id(batch_id, 0);
}

JobOrigin BatchService::describe_job(const std::string& job_id) {
  const auto [batch_id, index] = parse_job_id(job_id);
  const auto run = get_batch(batch_id);
  JobTable& table = run->get_table();
  const bool has_filter = table.get_job(index).spec.has_filter();
  return {.fields = table.get_manifest_document()["jobs"][index],
          .has_filter = has_filter,
          .sequence = table.get_submission().sequence,
          .output_id = get_output_id(table.get_submission(), index)};
}

}  // namespace tercet
