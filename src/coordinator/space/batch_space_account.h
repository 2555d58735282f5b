#pragma once

#include <atomic>

#include "coordinator/space/disk_space_ledger.h"
#include "planning/disk_demand.h"

namespace tercet {

// A running batch's entry in the ledger. The batch was planned for the free space at its submission. From that figure,
// the account subtracts the outputs that any running batch has booked since. It ignores later reports, which include
// other jobs' scratch files. Thread-safe.
class BatchSpaceAccount {
 public:
  BatchSpaceAccount(DiskSpaceLedger& ledger, const ClusterProfile& cluster, int64_t submit_unix_ms);
  BatchSpaceAccount(const BatchSpaceAccount&) = delete;
  ~BatchSpaceAccount();

  // Replaces the job's output without a check.
  void set_output_bytes(JobIndex job, double size);
  // Replaces the job's output, or removes it and returns why `demand` does not fit.
  std::string try_book_demand(JobIndex job, const DiskDemand& demand, int64_t now_unix_ms);
  // The batch has ended after writing `size` bytes of scratch files, which the workers now delete. Idempotent.
  void release_scratch_files(double size, Clock::time_point now);

  DiskSpaceLedger& get_ledger() const { return ledger_; }
  // Other batches ignore the ScratchReservations of a suspended batch, because nothing releases them.
  void set_suspended(bool is_suspended) { is_suspended_ = is_suspended; }
  bool is_suspended() const { return is_suspended_; }

 private:
  struct Output {
    double planned_bytes = 0;  // Booked at the submission.
    double added_bytes = 0;    // Booked at `measure_unix_ms`. It can be negative.
    int64_t measure_unix_ms = 0;
  };

  DiskSpaceLedger& ledger_;
  const ClusterProfile cluster_;
  const int64_t submit_unix_ms_;
  double initial_capacity_bytes_ = 0;
  std::atomic<bool> is_suspended_ = false;
  std::map<JobIndex, Output> outputs_;  // Guarded by the ledger's lock.
};

}  // namespace tercet
