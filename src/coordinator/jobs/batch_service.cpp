#include "coordinator/jobs/batch_service.h"

#include <spdlog/spdlog.h>

#include "coordinator/jobs/profiles.h"
#include "coordinator/storage_service.h"

namespace tercet {
namespace {

constexpr size_t kMaxBatchIdBytes = 128;
constexpr size_t kMaxRunningBatchCount = 1000;
constexpr size_t kMaxKeptBatchCount = 20'000;
constexpr uint64_t kMaxKeptBytes = 256 * kMiB;
constexpr double kRerunWindowSeconds = 24 * 3600;

double get_age_seconds(const BatchSummary& summary) {
  return summary.end_unix_ms == 0 ? 0 : (get_unix_milliseconds() - summary.end_unix_ms) / 1e3;
}

void validate_batch_id(const std::string& id) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) || std::string_view("._:-").contains(character);
  };
  check_input(!id.empty() && id.size() <= kMaxBatchIdBytes && std::ranges::all_of(id, is_allowed),
              "batch ID \"{:.200}\" must have 1 to {} letters, digits or characters of ._:-", id, kMaxBatchIdBytes);
}

}  // namespace

bool can_rerun(const BatchSummary& summary) {
  return get_age_seconds(summary) < kRerunWindowSeconds &&
         std::ranges::any_of(summary.state_counts, [](const auto& entry) { return entry.first != "succeeded"; });
}

BatchService::BatchService(const LeaderServices& services) : services_(services), store_(services.store) {
  const std::vector<BatchSummary> summaries = store_.read_summaries();
  for (const BatchSummary& summary : summaries) {
    std::shared_ptr<const uint64_t> sequence_hold;
    try {
      if (can_rerun(summary)) sequence_hold = services_.storage.hold_sequence(summary.sequence);
    } catch (const Error& error) {
      spdlog::warn("snapshot_lost batch={} error={:?}", summary.id, std::string_view(error.what()));
    }
    if (summary.end_unix_ms == 0) {
      spdlog::info("batch_resumed batch={}", summary.id);
      start_batch(std::make_shared<BatchRun>(services_, store_.read_batch(summary.id), store_.read_jobs(summary.id), 0),
                  sequence_hold, true);
    } else {
      const std::scoped_lock lock(mutex_);
      entries_[summary.id] = {summary, nullptr, sequence_hold};
    }
  }
}

void BatchService::start_batch(const std::shared_ptr<BatchRun>& run, std::shared_ptr<const uint64_t> sequence_hold,
                               bool is_resumed) {
  run->start_plans(is_resumed);
  const std::scoped_lock lock(mutex_);
  entries_[run->get_record().id] = {run->get_summary(), run, std::move(sequence_hold)};
  ++running_count_;
  std::thread([this, run] {
    run->supervise_jobs();
    const std::scoped_lock end_lock(mutex_);
    --running_count_;
    const auto entry = entries_.find(run->get_record().id);
    if (entry == entries_.end() || entry->second.run != run) return;
    entry->second.summary = run->get_summary();
    entry->second.run.reset();
    if (!can_rerun(entry->second.summary)) entry->second.sequence_hold.reset();
  }).detach();
}

std::shared_ptr<BatchRun> BatchService::submit_batch(const std::string& id, const Json& manifest, bool is_streaming,
                                                     std::optional<uint64_t> sequence) {
  validate_batch_id(id);
  const Manifest parsed_manifest = parse_manifest(manifest);
  BatchSubmission record{id, format_json(manifest), is_streaming};
  const std::scoped_lock batch_lock(get_batch_mutex(id));
  std::unique_lock lock(mutex_);
  const bool is_known = entries_.contains(id);
  if (!is_known && running_count_ >= kMaxRunningBatchCount) {
    throw_error(ErrorCode::kResourceExhausted, "{} batches are running, which is the limit", running_count_);
  }
  lock.unlock();
  if (is_known) {
    auto run = get_batch(id);
    if (run->get_record().manifest_text != record.manifest_text || run->get_record().is_streaming != is_streaming) {
      throw_error(ErrorCode::kConflict, "batch \"{}\" exists with another manifest or output mode", id);
    }
    return run;
  }
  auto sequence_hold = services_.storage.hold_sequence(sequence);
  record.sequence = *sequence_hold;
  record.submit_unix_ms = get_unix_milliseconds();
  record.cluster = measure_cluster_profile(services_.membership, services_.has_tls, !is_streaming);
  record.datasets = measure_dataset_profiles(services_.storage, parsed_manifest, record.sequence);
  auto run = std::make_shared<BatchRun>(services_, std::move(record), std::vector<JobRecord>(), 0);
  start_batch(run, std::move(sequence_hold), false);
  return run;
}

std::shared_ptr<BatchRun> BatchService::get_batch(const std::string& id) {
  std::unique_lock lock(mutex_);
  const auto entry = entries_.find(id);
  if (entry != entries_.end() && entry->second.run) return entry->second.run;
  const int64_t end_unix_ms = entry == entries_.end() ? 0 : entry->second.summary.end_unix_ms;
  lock.unlock();
  if (end_unix_ms == 0) {
    services_.store.confirm_leadership();
    throw_error(ErrorCode::kNotFound, "batch \"{}\" does not exist or has expired", id);
  }
  return std::make_shared<BatchRun>(services_, store_.read_batch(id), store_.read_jobs(id), end_unix_ms);
}

std::vector<BatchSummary> BatchService::list_batches() {
  const std::scoped_lock lock(mutex_);
  std::vector<BatchSummary> summaries;
  summaries.reserve(entries_.size());
  for (const auto& [id, entry] : entries_) summaries.push_back(entry.run ? entry.run->get_summary() : entry.summary);
  std::ranges::sort(summaries, std::greater(), &BatchSummary::submit_unix_ms);
  return summaries;
}

void BatchService::delete_batch(const std::string& id) {
  const std::scoped_lock batch_lock(get_batch_mutex(id));
  std::unique_lock lock(mutex_);
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) return;
  const BatchSummary summary = entry->second.run ? entry->second.run->get_summary() : entry->second.summary;
  if (summary.end_unix_ms == 0) throw_error(ErrorCode::kConflict, "batch \"{}\" is running; cancel it first", id);
  lock.unlock();
  for (const JobIndex index : summary.output_jobs) services_.storage.delete_output(get_job_id(id, index));
  store_.delete_batch(id);
  lock.lock();
  entries_.erase(id);
}

void BatchService::expire_batches() {
  size_t kept_count = 0;
  uint64_t kept_bytes = 0;
  for (const BatchSummary& summary : list_batches()) {
    if (summary.end_unix_ms == 0) continue;
    ++kept_count;
    kept_bytes += summary.stored_bytes;
    // Stored output always lasts its whole retention.
    const bool is_past_limits =
        (kept_count > kMaxKeptBatchCount || kept_bytes > kMaxKeptBytes) && summary.output_jobs.empty();
    if (is_past_limits || get_age_seconds(summary) > summary.retention_seconds) {
      try {
        delete_batch(summary.id);
      } catch (const Error& error) {  // A leader that refuses to serve deletes no output.
        spdlog::debug("expiry_postponed batch={} error={:?}", summary.id, std::string_view(error.what()));
      }
    } else if (!can_rerun(summary)) {
      const std::scoped_lock lock(mutex_);
      const auto entry = entries_.find(summary.id);
      if (entry != entries_.end() && !entry->second.run) entry->second.sequence_hold.reset();
    }
  }
}

}  // namespace tercet
