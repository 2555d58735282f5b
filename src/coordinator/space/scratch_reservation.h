#pragma once

#include "coordinator/space/batch_space_account.h"

namespace tercet {

// A plan's entry in the ledger, which requests a share of the workers' free disk space. The plans of all batches divide
// that space, because plans that overcommit it each keep a partial shuffle, and none finishes. Requests are granted by
// priority and then by age. One waits for other batches' plans of lower priorities only if the shuffles would exceed
// the space even without their margins. Thread-safe.
class ScratchReservation {
 public:
  // With `has_filter`, `scratch_share` is only the worst case.
  ScratchReservation(const BatchSpaceAccount& owner, int64_t priority, double scratch_share, bool has_filter = false);
  ScratchReservation(const ScratchReservation&) = delete;
  ~ScratchReservation();

  // Returns false if the plan must wait for others. A single plan always fits.
  bool try_acquire_share();

 private:
  DiskSpaceLedger& ledger_;
  const BatchSpaceAccount& owner_;
  int64_t priority_;
  uint64_t demand_units_;
  uint64_t units_;  // The demand, limited so that plans of one priority can start.
  bool is_granted_ = false;
};

}  // namespace tercet
