#pragma once

#include <optional>
#include <stop_token>

#include "base/json.h"
#include "base/types.h"
#include "coordinator/space/disk_space_ledger.h"

namespace tercet {

// Starts the ID of each batch that the leader submits for itself. No later leader needs such a batch.
inline constexpr std::string_view kNetSortBatchPrefix = "net-sort:";

// What a job read, and what it was asked to compute.
struct JobOrigin {
  Json fields;              // The job's object in its manifest.
  bool has_filter = false;  // The job's own or its batch's.
  uint64_t sequence = 0;    // Of its snapshot.
  std::string output_id;
};

// The storage service's access to jobs, for drains and the dataset operations that need a distributed sort. The service
// calls it without holding a lock.
class JobGateway {
 public:
  virtual ~JobGateway() = default;

  // Submits `manifest`, which has one job, as the batch `batch_id` with stored output, and waits for its end. Returns
  // the job's ID. Throws kConflict with the job's error unless it succeeds, and kCancelled after a stop request.
  // `purpose` limits its disk space.
  virtual std::string run_job(const std::string& batch_id, const Json& manifest, RewritePurpose purpose,
                              const std::stop_token& stop_token) = 0;
  // Deletes an ended batch and its output. Does nothing if it does not exist, or has another `submit_unix_ms`.
  virtual void delete_batch(const std::string& batch_id, std::optional<int64_t> submit_unix_ms) = 0;
  // Returns whether the loss of the worker's tasks and outputs could take a job past its round budget.
  virtual bool has_irreplaceable_attempts(WorkerId worker) = 0;
  // Throws kNotFound.
  virtual JobOrigin describe_job(const std::string& job_id) = 0;
};

}  // namespace tercet
