#include "worker/scan_unit_queue.h"

#include <ranges>

namespace tercet {

std::optional<ScanUnit> ScanUnitQueue::claim_unit() {
  const std::scoped_lock lock(mutex_);
  if (claimed_count_ < units_.size()) return units_[claimed_count_++];
  is_closed_ = true;
  return std::nullopt;
}

void ScanUnitQueue::apply_update(const ScanUpdate& update) {
  const std::scoped_lock lock(mutex_);
  if (!is_closed_) units_.append_range(update.added_units);
  if (update.removal_id == 0) return;
  const auto is_kept = [&](const ScanUnit& unit) {
    return !std::ranges::binary_search(update.removed_units, unit.index);
  };
  const auto removed = std::ranges::stable_partition(units_.begin() + claimed_count_, units_.end(), is_kept);
  removal_id_ = update.removal_id;
  removed_units_.assign_range(removed | std::views::transform(&ScanUnit::index));
  std::ranges::sort(removed_units_);
  units_.erase(removed.begin(), removed.end());
}

void ScanUnitQueue::close_queue() {
  const std::scoped_lock lock(mutex_);
  is_closed_ = true;
  units_.resize(claimed_count_);
}

std::vector<uint32_t> ScanUnitQueue::list_units() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::to<std::vector>(units_ | std::views::transform(&ScanUnit::index));
}

void ScanUnitQueue::describe_progress(TaskProgress& progress) const {
  const std::scoped_lock lock(mutex_);
  progress.claimed_unit_count = is_closed_ ? UINT32_MAX : claimed_count_;
  progress.removal_id = removal_id_;
  progress.removed_units = removed_units_;
}

}  // namespace tercet
