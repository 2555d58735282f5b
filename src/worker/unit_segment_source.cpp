#include "worker/unit_segment_source.h"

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
  next_segments_.assign_range(storage_.resolve_range(unit.range));
  if (!unit.runs.empty()) next_segments_.front().runs = unit.runs;
} catch (const std::exception&) {
  error_ = std::current_exception();
  unresolved_group_ = unit.range.group.id;
}

std::optional<ScanSegment> UnitSegmentSource::claim_segment() {
  while (!error_) {
    if (next_segments_.empty()) {
      if (!claim_unit() || next_unit_.value().slice_index != slice_index_) break;
      resolve_unit(std::exchange(next_unit_, std::nullopt).value());
      continue;
    }
    LocalSegment segment = std::move(next_segments_.front());
    next_segments_.pop_front();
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
