#include "coordinator/jobs/scratch_reservation.h"

#include <algorithm>
#include <mutex>
#include <vector>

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

std::mutex reservation_mutex;
std::vector<const ScratchReservation*> reservations;  // Oldest first.

}  // namespace

ScratchReservation::ScratchReservation(const ScratchOwner& owner, int64_t priority, double scratch_share)
    : owner_(owner),
      priority_(priority),
      units_(static_cast<uint64_t>(std::min<double>(kScratchMargin * scratch_share * kTotalUnits, kMaxPlanUnits))) {
  const std::scoped_lock lock(reservation_mutex);
  reservations.push_back(this);
}

ScratchReservation::~ScratchReservation() {
  const std::scoped_lock lock(reservation_mutex);
  std::erase(reservations, this);
}

bool ScratchReservation::try_acquire_share() {
  const std::scoped_lock lock(reservation_mutex);
  const bool is_small = units_ <= kMaxSmallPlanUnits;
  uint64_t total_units = units_;
  for (bool is_older = true; const ScratchReservation* other : reservations) {
    if (other == this) is_older = false;
    if (&other->owner_ != &owner_ && (other->owner_.is_suspended || other->priority_ < priority_)) continue;
    if (other->is_granted_ || (!is_small && (is_older || other->priority_ > priority_))) total_units += other->units_;
  }
  is_granted_ = units_ == 0 || total_units <= (is_small ? kTotalUnits : kLargePlanTotalUnits);
  return is_granted_;
}

}  // namespace tercet
