// Decides which scan stages read the data together. Plans stay independent: each stage keeps its own attempts,
// outputs and coverage, so sharing changes no result and needs no durable state.
#pragma once

#include "coordinator/scheduling/scan_deferral.h"

namespace tercet {

// Units that are pending in each of `stages`, within one gap of each.
struct SharedScan {
  std::vector<const Stage*> stages;
  std::vector<uint32_t> units;
};

class ScanSharing {
 public:
  explicit ScanSharing(TaskGraph& graph) : graph_(graph), deferral_(graph) {}

  // Returns the scans to place now. A scan that has not started is held back while another plan of its batch is about
  // to reach a scan that could join it. Any scan is held back while ScanDeferral defers one of its stages.
  std::vector<SharedScan> select_scans(std::span<const Stage* const> active_stages);

 private:
  // Plans can share scans if their keys are equal: the batch ID, the priority and the snapshot.
  using SharingKey = std::tuple<std::string, int32_t, const DatasetSnapshot*>;
  struct Hold {
    TimePoint start_time;  // Since when a scan has been held although no other was running.
    TimePoint busy_time;   // When a task of the plans last ran.
  };
  static SharingKey get_key(const PlanDefinition& plan) { return {plan.batch_id, plan.priority, plan.snapshot.get()}; }

  bool can_join(const SharedScan& scan, const Stage& stage) const;
  // Returns the open plans whose next scan would probably fit beside `scan`.
  std::vector<const ScheduledPlan*> list_expected_plans(const SharedScan& scan) const;
  // Returns whether `round` is writing parts, and none of its tasks would fit beside `scan`.
  bool would_displace(const SharedScan& scan, const Stage& round) const;
  bool should_hold(const SharedScan& scan, std::span<const Stage* const> active_stages,
                   std::map<SharingKey, Hold>& holds) const;

  const TaskGraph& graph_;
  ScanDeferral deferral_;
  std::map<SharingKey, Hold> holds_;
};

}  // namespace tercet
