#include "coordinator/jobs/scratch_reservation.h"

#include <algorithm>
#include <atomic>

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

std::atomic<uint64_t> reserved_units = 0;

}  // namespace

std::unique_ptr<ScratchReservation> ScratchReservation::try_reserve_share(double scratch_share) {
  const auto units =
      static_cast<uint64_t>(std::min<double>(kScratchMargin * scratch_share * kTotalUnits, kMaxPlanUnits));
  const uint64_t limit = units <= kMaxSmallPlanUnits ? kTotalUnits : kLargePlanTotalUnits;
  for (uint64_t old_units = reserved_units; old_units + units <= limit;) {
    if (reserved_units.compare_exchange_weak(old_units, old_units + units))
      return std::unique_ptr<ScratchReservation>(new ScratchReservation(units));
  }
  return nullptr;
}

ScratchReservation::~ScratchReservation() { reserved_units -= units_; }

}  // namespace tercet
