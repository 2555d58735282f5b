#include "coordinator/space/scratch_reservation.h"

#include <algorithm>

namespace tercet {
namespace {

constexpr uint64_t kUnitsPerPercent = 1'000'000;
constexpr uint64_t kTotalUnits = 100 * kUnitsPerPercent;
// Small plans can also use the last tenth, so that they do not wait for large ones.
constexpr uint64_t kMaxSmallPlanUnits = kUnitsPerPercent;
constexpr uint64_t kLargePlanTotalUnits = 90 * kUnitsPerPercent;
// Below kLargePlanTotalUnits, so that a stream of small plans does not starve a large one.
constexpr uint64_t kMaxPlanUnits = 80 * kUnitsPerPercent;
// Allows for parts that await their export, and for shuffles that are repeated after a fault.
constexpr double kScratchMargin = 2;
// A higher priority can take the margins of the lower ones.
constexpr auto kAllPrioritiesTotalUnits = static_cast<uint64_t>(kScratchMargin * kTotalUnits);
// Beside a plan of kMaxPlanUnits, smaller plans of its batch can take most of the margins, so that they share its
// scans.
constexpr uint64_t kMaxScanSharingPlanUnits = 30 * kUnitsPerPercent;
constexpr uint64_t kScanSharingTotalUnits = 130 * kUnitsPerPercent;
constexpr uint64_t kScanSharingDemandUnits = 180 * kUnitsPerPercent;

}  // namespace

ScratchReservation::ScratchReservation(const BatchSpaceAccount& owner, int64_t priority, double scratch_share,
                                       bool has_filter)
    : ledger_(owner.get_ledger()),
      owner_(owner),
      priority_(priority),
      demand_units_(static_cast<uint64_t>(std::min(scratch_share, 1.0) * kAllPrioritiesTotalUnits)),
      units_(std::min(demand_units_, kMaxPlanUnits)) {
  if (has_filter) demand_units_ = units_;
  const std::scoped_lock lock(ledger_.mutex_);
  ledger_.scratch_reservations_.push_back(this);
}

ScratchReservation::~ScratchReservation() {
  const std::scoped_lock lock(ledger_.mutex_);
  std::erase(ledger_.scratch_reservations_, this);
}

bool ScratchReservation::try_acquire_share() {
  const std::scoped_lock lock(ledger_.mutex_);
  const bool is_small = units_ <= kMaxSmallPlanUnits;
  uint64_t small_plan_units = 0;
  uint64_t large_plan_units = 0;
  uint64_t lower_priority_units = 0;
  uint64_t total_demand_units = demand_units_;
  bool can_share_scans = false;
  for (bool is_older = true; const ScratchReservation* other : ledger_.scratch_reservations_) {
    if (other == this) is_older = false;
    const bool has_other_owner = &other->owner_ != &owner_;
    if (has_other_owner && other->owner_.is_suspended()) continue;
    if (other->is_granted_) {
      total_demand_units += other->demand_units_;
      can_share_scans |= !has_other_owner && other->units_ == kMaxPlanUnits && units_ <= kMaxScanSharingPlanUnits;
    }
    if (has_other_owner && other->priority_ < priority_) {
      if (other->is_granted_) lower_priority_units += other->demand_units_;
    } else if (other->is_granted_ || (!is_small && (is_older || other->priority_ > priority_))) {
      (other->units_ <= kMaxSmallPlanUnits ? small_plan_units : large_plan_units) += other->units_;
    }
  }
  if (is_small) {
    is_granted_ =
        units_ == 0 || units_ + small_plan_units + std::min(large_plan_units, kLargePlanTotalUnits) <= kTotalUnits;
  } else {
    const uint64_t total_units = units_ + small_plan_units + large_plan_units;
    is_granted_ = total_units <= kLargePlanTotalUnits &&
                  (lower_priority_units == 0 ||
                   total_units - units_ + demand_units_ + lower_priority_units <= kAllPrioritiesTotalUnits);
    is_granted_ |=
        can_share_scans && total_units <= kScanSharingTotalUnits && total_demand_units <= kScanSharingDemandUnits;
  }
  return is_granted_;
}

}  // namespace tercet
