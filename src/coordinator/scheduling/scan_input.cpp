#include "coordinator/scheduling/scan_input.h"

#include "record/value.h"

namespace tercet {
namespace {

// A scan has at most this many units besides one per group. On 1,000 workers, a unit is under 1% of a worker's share.
constexpr uint64_t kTargetUnitCount = 1 << 17;
// The leader places a scan of a key range every few seconds.
constexpr uint64_t kTargetKeyRangeUnitCount = 1 << 15;

bool overlaps_any(WordBounds bounds, std::span<const std::pair<int64_t, int64_t>> time_intervals) {
  return std::ranges::any_of(time_intervals, [&](const auto& interval) {
    return encode_i64(interval.first) <= bounds.maximum && bounds.minimum <= encode_i64(interval.second);
  });
}

std::vector<uint32_t> list_group_slices(const DatasetSnapshot& snapshot, size_t group_index,
                                        const ScanSlicing& slicing) {
  if (slicing.slices.empty()) return {0};
  const RecordCell cell = snapshot.get_group_cell(group_index);
  std::vector<uint32_t> slice_indexes;
  for (size_t index = 0; index < slicing.slices.size(); ++index) {
    if (do_extents_overlap(slicing.slices[index], {&cell, 1})) slice_indexes.push_back(index);
  }
  return slice_indexes;
}

}  // namespace

ScanInput::ScanInput(std::shared_ptr<const DatasetSnapshot> snapshot,
                     std::span<const std::pair<int64_t, int64_t>> time_intervals, ScanSlicing slicing,
                     bool reads_key_range)
    : snapshot_(std::move(snapshot)), slicing_(std::move(slicing)) {
  std::vector<std::pair<uint32_t, uint32_t>> group_slices;
  for (size_t index = 0; index < snapshot_->groups.size(); ++index) {
    const GroupInfo& group = snapshot_->groups[index];
    if (!time_intervals.empty() && !overlaps_any(group.time_bounds, time_intervals)) continue;
    for (const uint32_t slice_index : list_group_slices(*snapshot_, index, slicing_)) {
      group_slices.emplace_back(index, slice_index);
      coverage_.add_slice({group.member_count, group.record_count, group.digest}, slice_index);
    }
  }
  const uint64_t max_member_count =
      divide_rounding_up(coverage_.unit_count, reads_key_range ? kTargetKeyRangeUnitCount : kTargetUnitCount);
  for (const auto [index, slice_index] : group_slices) {
    const GroupInfo& group = snapshot_->groups[index];
    for (uint32_t first_member = 0; first_member < group.member_count; first_member += max_member_count) {
      const uint32_t member_count = std::min<uint64_t>(max_member_count, group.member_count - first_member);
      const double record_count = static_cast<double>(group.record_count) * member_count / group.member_count;
      units_.push_back(
          {index, first_member, member_count, static_cast<float>(std::max(record_count, 1.0)), slice_index});
    }
  }
}

void ScanInput::sort_task_units(std::span<uint32_t> units) const {
  std::ranges::sort(units, {}, [&](uint32_t unit) { return std::pair(units_[unit].slice_index, mix_bits(unit)); });
  if (units.empty() || !slicing_.slices.empty()) return;
  // A scan for the latest rows can skip most others after the newest unit.
  const auto get_last_time = [&](uint32_t unit) { return get_group(unit).time_bounds.maximum; };
  std::swap(units.front(), *std::ranges::max_element(units, {}, get_last_time));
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
    const GroupInfo& group = get_group(unit);
    ScanUnit& description = descriptions.emplace_back(
        unit, GroupRange{group, units_[unit].first_member, units_[unit].member_count}, units_[unit].slice_index);
    if (slicing_.slices.empty() || !group.is_single_segment()) continue;
    const SnapshotHistory& history = snapshot_->history;
    description.runs =
        history.segment_runs.contains(group.id)
            ? history.segment_runs.at(group.id)
            : std::vector<RowRun>{{history.group_sequences[units_[unit].group_index].first, group.record_count}};
  }
  return descriptions;
}

}  // namespace tercet
