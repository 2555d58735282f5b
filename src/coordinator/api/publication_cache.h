#pragma once

#include <future>

#include "coordinator/jobs/batch_service.h"

namespace tercet {

// The unconfirmed publications of ended batches, which their summaries lack. etcd is read on another thread, so that
// /metrics answers during an outage. Thread-safe.
class PublicationCache {
 public:
  // If etcd does not answer by `deadline`, returns the last known count, or 0.
  size_t count_unconfirmed_jobs(BatchService& batches, const BatchSummary& summary, Clock::time_point deadline);

 private:
  using BatchKey = std::pair<std::string, int64_t>;  // The ID and submit_unix_ms.

  // Returns false if a read is still pending at `deadline`.
  bool wait_for_read(Clock::time_point deadline);

  std::mutex mutex_;
  std::map<BatchKey, std::set<JobIndex>> unconfirmed_jobs_;
  BatchKey pending_key_;
  std::future<std::set<JobIndex>> pending_read_;
};

}  // namespace tercet
