// Computes the lost exported parts of all of a plan's sorts from one scan. A machine has parts of every key window, so
// the original stages would repeat every scan of the plan. See journal/design/repair-during-a-batch.md.
#pragma once

#include "jobs/sort/sizing.h"

namespace tercet {

class PartRecovery {
 public:
  PartRecovery(DatasetProfile dataset, const ClusterProfile& cluster)
      : dataset_(std::move(dataset)), cluster_(cluster) {}

  // Records `round`, the next stage of `sort`. `max_scratch_bytes` limits the output of the recovery's scans.
  void add_stage(const SortSizing& sizing, const RoutedSort& sort, const RoundSpec& round, bool reads_key_range,
                 double max_scratch_bytes);
  // A PartRecoveryFunction. It starts nothing if the original scans read much less, or the rows exceed the scratch
  // space.
  void start_recovery(PlanContext& context, const LostParts& lost_parts) const;

 private:
  struct Shuffle {
    SortSizing sizing;
    RoutedSort sort;
    std::vector<PartOutput> outputs;  // With the largest `part_bytes` of any stage.
    bool reads_key_ranges = false;
    std::vector<KeyWindow> stage_windows;

    // Returns the share of the dataset that the original scans of the ascending `parts` read, at most 1.
    double estimate_scanned_share(std::span<const uint32_t> parts) const;
  };

  std::optional<StageSpec> plan_scan(std::span<const RoutedSort> sorts) const;
  RoundSpec plan_round(const RoutedSort& sort, StageId scan) const;

  DatasetProfile dataset_;
  ClusterProfile cluster_;
  double max_scratch_bytes_ = 0;
  std::map<JobIndex, Shuffle> shuffles_;  // By first job.
};

// Returns whether a machine is likely to be lost, with its exported parts, between the ends of a plan's sorts.
// Published parts would then need a repair, with a scan of its own.
bool should_publish_together(const ClusterProfile& cluster);

// RoundSpec::normalize_report for sort_part. A part's input totals depend on the scan that it reads.
Bytes remove_input_totals(ByteSpan report);

}  // namespace tercet
