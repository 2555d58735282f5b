#include "coordinator/scheduling/scan_input.h"

#include "record/value.h"

namespace tercet {
namespace {

// A scan has at most this many units besides one per group. On 1,000 workers, a unit is under 1% of a worker's share.
constexpr uint64_t kTargetUnitCount = 1 << 17;

bool overlaps_any(WordBounds bounds, std::span<const std::pair<int64_t, int64_t>> time_intervals) {
  return std::ranges::any_of(time_intervals, [&](const auto& interval) {
    return encode_i64(interval.first) <= bounds.maximum && bounds.minimum <= encode_i64(interval.second);
  });
}

}  // namespace

ScanInput::ScanInput(std::shared_ptr<const DatasetSnapshot> snapshot,
                     std::span<const std::pair<int64_t, int64_t>> time_intervals)
    : snapshot_(std::move(snapshot)) {
  std::vector<uint32_t> group_indexes;
  for (size_t index = 0; index < snapshot_->groups.size(); ++index) {
    const GroupInfo& group = snapshot_->groups[index];
    if (!time_intervals.empty() && !overlaps_any(group.time_bounds, time_intervals)) continue;
    group_indexes.push_back(index);
    coverage_.add_coverage({group.member_count, group.record_count, group.digest});
  }
  const uint64_t max_member_count = divide_rounding_up(coverage_.unit_count, kTargetUnitCount);
  for (const uint32_t index : group_indexes) {
    const GroupInfo& group = snapshot_->groups[index];
    for (uint32_t first_member = 0; first_member < group.member_count; first_member += max_member_count) {
      const uint32_t member_count = std::min<uint64_t>(max_member_count, group.member_count - first_member);
      const double record_count = static_cast<double>(group.record_count) * member_count / group.member_count;
      units_.push_back({index, first_member, member_count, static_cast<float>(std::max(record_count, 1.0))});
    }
  }
}

double ScanInput::estimate_record_count(std::span<const uint32_t> units) const {
  double record_count = 0;
  for (const uint32_t unit : units) record_count += estimate_record_count(unit);
  return record_count;
}

std::vector<ScanUnit> ScanInput::describe_units(std::span<const uint32_t> units) const {
  std::vector<ScanUnit> descriptions;
  descriptions.reserve(units.size());
  for (const uint32_t unit : units) {
    descriptions.push_back({unit, {get_group(unit), units_[unit].first_member, units_[unit].member_count}});
  }
  return descriptions;
}

}  // namespace tercet
