#pragma once

#include "coordinator/scheduling/definitions.h"

namespace tercet {

// The units of a scan: ranges of the members of the groups that its time intervals select, once for each slice that
// they overlap. The division depends only on the constructor's arguments, so every leader numbers the units alike.
// Immutable.
class ScanInput {
 public:
  ScanInput(std::shared_ptr<const DatasetSnapshot> snapshot,
            std::span<const std::pair<int64_t, int64_t>> time_intervals, ScanSlicing slicing = {},
            bool reads_key_range = false);

  size_t get_unit_count() const { return units_.size(); }
  const Coverage& get_coverage() const { return coverage_; }
  const GroupInfo& get_group(uint32_t unit) const { return snapshot_->groups[units_[unit].group_index]; }
  uint32_t get_slice_index(uint32_t unit) const { return units_[unit].slice_index; }
  // Assumes that a group's members have equal sizes. Returns at least 1.
  double estimate_record_count(uint32_t unit) const { return units_[unit].record_count; }
  double estimate_record_count(std::span<const uint32_t> units) const;
  std::vector<ScanUnit> describe_units(std::span<const uint32_t> units) const;
  // Orders `units` by slice, and so that any tail of a slice has replicas on many different workers.
  void sort_task_units(std::span<uint32_t> units) const;
  bool has_same_units(const ScanInput& other) const {
    return snapshot_ == other.snapshot_ && coverage_ == other.coverage_ && slicing_ == other.slicing_ &&
           units_.size() == other.units_.size();
  }

 private:
  struct Unit {
    uint32_t group_index = 0;
    uint32_t first_member = 0;
    uint32_t member_count = 0;
    float record_count = 0;
    uint32_t slice_index = 0;
  };

  std::shared_ptr<const DatasetSnapshot> snapshot_;
  ScanSlicing slicing_;
  std::vector<Unit> units_;
  Coverage coverage_;
};

}  // namespace tercet
