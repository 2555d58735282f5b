#pragma once

#include <deque>

#include "task/scan_driver.h"
#include "worker/scan_unit_queue.h"
#include "worker/slice_selector.h"
#include "worker/storage_node.h"

namespace tercet {

// Resolves the claimed units of a scan task to local segments, and adds up their coverage. The task makes one *pass*
// for each sequence of consecutive units that have the same slice.
class UnitSegmentSource final : public SegmentSource {
 public:
  // All arguments outlive this object.
  UnitSegmentSource(const TaskAssignment& task, ScanUnitQueue& units, const StorageNode& storage)
      : task_(task), units_(units), storage_(storage) {}

  // Returns false if no unit remains, except before the first pass.
  bool start_pass();
  // Returns nullopt at the end of the pass.
  std::optional<ScanSegment> claim_segment() override;
  uint32_t get_slice_index() const { return slice_index_; }
  // Returns nullptr if the scan has no slices.
  const SliceSelector* get_selector() const { return selector_ ? &*selector_ : nullptr; }

  const Coverage& get_coverage() const { return coverage_; }
  // Returns the failure to resolve a unit, or null.
  const std::exception_ptr& get_error() const { return error_; }
  std::vector<GroupId> list_bad_groups(std::span<const SegmentId> damaged_segments) const;

 private:
  struct DiskQueue {
    std::deque<std::deque<LocalSegment>> units;  // Their unclaimed segments.
    size_t last_claim_number = 0;
  };

  // Returns a segment of the disk that has waited longest, so that concurrent readers use different disks. Claims up to
  // one unit per disk ahead to find one.
  std::optional<LocalSegment> take_segment();
  // Returns whether `next_unit_` is set.
  bool claim_unit();
  void resolve_unit(const ScanUnit& unit);

  const TaskAssignment& task_;
  ScanUnitQueue& units_;
  const StorageNode& storage_;
  bool has_started_ = false;
  uint32_t slice_index_ = 0;
  std::optional<SliceSelector> selector_;
  std::optional<ScanUnit> next_unit_;
  std::map<Path, DiskQueue> queues_;  // By the directory of the disk.
  size_t queued_unit_count_ = 0;
  std::vector<std::pair<SegmentId, GroupId>> segment_groups_;
  Coverage coverage_;
  std::exception_ptr error_;
  GroupId unresolved_group_ = 0;
};

}  // namespace tercet
