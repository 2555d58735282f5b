#pragma once

#include <cstdint>
#include <memory>

namespace tercet {

// A running plan's share of the workers' free disk space. The plans of all batches divide that space, because plans
// that overcommit it each keep a partial shuffle, and none finishes. Thread-safe.
class ScratchReservation {
 public:
  // Returns nullptr if a plan with this Plan::scratch_share must wait for running plans. A single plan always fits.
  static std::unique_ptr<ScratchReservation> try_reserve_share(double scratch_share);
  ScratchReservation(const ScratchReservation&) = delete;
  ~ScratchReservation();

 private:
  explicit ScratchReservation(uint64_t units) : units_(units) {}

  uint64_t units_;
};

}  // namespace tercet
