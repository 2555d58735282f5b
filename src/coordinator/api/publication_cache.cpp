#include "coordinator/api/publication_cache.h"

#include <spdlog/spdlog.h>

namespace tercet {
namespace {

constexpr size_t kMaxBatchCount = 1000;

// `jobs` is the previous result, which saves loading the batch.
std::set<JobIndex> read_unconfirmed_jobs(BatchService& batches, const std::string& id, std::set<JobIndex> jobs) {
  if (jobs.empty()) {
    const std::shared_ptr<BatchRun> batch = batches.get_batch(id);
    for (const auto lock = batch->get_table().lock_jobs(); const JobEntry& job : batch->get_table().list_jobs()) {
      if (job.report.contains(kUnconfirmedPublicationField)) jobs.insert(job.spec.index);
    }
  }
  for (const JobIndex index : BatchStore(batches.get_services().store).read_publications(id)) jobs.erase(index);
  return jobs;
}

}  // namespace

bool PublicationCache::wait_for_read(Clock::time_point deadline) {
  if (!pending_read_.valid()) return true;
  if (pending_read_.wait_until(deadline) == std::future_status::timeout) return false;
  if (unconfirmed_jobs_.size() >= kMaxBatchCount) unconfirmed_jobs_.clear();
  unconfirmed_jobs_.insert_or_assign(pending_key_, pending_read_.get());
  return true;
}

size_t PublicationCache::count_unconfirmed_jobs(BatchService& batches, const BatchSummary& summary,
                                                Clock::time_point deadline) {
  if (summary.held_datasets.empty()) return 0;  // An unconfirmed publication holds its dataset.
  const BatchKey key(summary.id, summary.submit_unix_ms);
  const std::scoped_lock lock(mutex_);
  const auto get_known_jobs = [&] {
    return unconfirmed_jobs_.contains(key) ? unconfirmed_jobs_.at(key) : std::set<JobIndex>();
  };
  if (unconfirmed_jobs_.contains(key) && unconfirmed_jobs_.at(key).empty()) return 0;
  try {
    if (wait_for_read(deadline)) {
      pending_key_ = key;
      pending_read_ =
          std::async(std::launch::async, read_unconfirmed_jobs, std::ref(batches), summary.id, get_known_jobs());
      wait_for_read(deadline);
    }
  } catch (const std::exception& exception) {
    spdlog::warn("publications_not_read batch={} error={:?}", summary.id, std::string_view(exception.what()));
  }
  return get_known_jobs().size();
}

}  // namespace tercet
