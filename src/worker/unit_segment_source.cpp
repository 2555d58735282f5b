#include "worker/unit_segment_source.h"

#include <ranges>

#include "base/failpoint.h"

namespace tercet {

bool UnitSegmentSource::claim_unit() {
  if (next_unit_) return true;
  evaluate_failpoint("task.scan.before_claim");
  next_unit_ = units_.claim_unit();
  return next_unit_.has_value();
}

bool UnitSegmentSource::start_pass() {
  const bool is_first_pass = !std::exchange(has_started_, true);
  if (task_.slicing.slices.empty() || !claim_unit()) return is_first_pass;
  slice_index_ = next_unit_.value().slice_index;
  selector_.emplace(task_.schema, task_.slicing.slices.at(slice_index_));
  return true;
}

void UnitSegmentSource::resolve_unit(const ScanUnit& unit) try {
  evaluate_failpoint("task.scan.after_claim");
  auto [disk_directory, segments] = storage_.resolve_range(unit.range);
  if (segments.empty()) return;
  if (!unit.runs.empty()) segments.front().runs = unit.runs;
  queues_[disk_directory].units.emplace_back(std::from_range, segments | std::views::as_rvalue);
  ++queued_unit_count_;
} catch (const std::exception&) {
  error_ = std::current_exception();
  unresolved_group_ = unit.range.group.id;
}

std::optional<LocalSegment> UnitSegmentSource::take_segment() {
  const size_t disk_count = storage_.get_disk_count();
  const size_t claim_number = segment_groups_.size() + disk_count;
  while (!error_) {
    DiskQueue* next = nullptr;
    for (DiskQueue& queue : queues_ | std::views::values) {
      if (!queue.units.empty() && (next == nullptr || queue.last_claim_number < next->last_claim_number)) next = &queue;
    }
    const bool is_due = next != nullptr && next->last_claim_number + disk_count <= claim_number;
    if (!is_due && queued_unit_count_ < disk_count && claim_unit() && next_unit_.value().slice_index == slice_index_) {
      resolve_unit(std::exchange(next_unit_, std::nullopt).value());
      continue;
    }
    if (next == nullptr) break;
    next->last_claim_number = claim_number;
    LocalSegment segment = std::move(next->units.front().front());
    next->units.front().pop_front();
    if (next->units.front().empty()) {
      next->units.pop_front();
      --queued_unit_count_;
    }
    return segment;
  }
  return std::nullopt;
}

std::optional<ScanSegment> UnitSegmentSource::claim_segment() {
  while (std::optional<LocalSegment> next = take_segment()) {
    LocalSegment& segment = *next;
    coverage_.add_slice({1, segment.info.record_count, hash_member_id(segment.info.id)}, slice_index_);
    segment_groups_.emplace_back(segment.info.id, segment.group);
    if (!selector_) return ScanSegment{segment.info, std::move(segment.path)};
    if (std::optional<ScanSegment> file = selector_->add_segment(segment)) return file;
  }
  return std::nullopt;
}

std::vector<GroupId> UnitSegmentSource::list_bad_groups(std::span<const SegmentId> damaged_segments) const {
  std::vector<GroupId> groups;
  if (error_) groups.push_back(unresolved_group_);
  for (const auto& [segment, group] : segment_groups_) {
    if (std::ranges::contains(damaged_segments, segment)) groups.push_back(group);
  }
  return groups;
}

}  // namespace tercet
