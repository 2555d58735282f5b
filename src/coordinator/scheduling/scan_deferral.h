// A lost source blocks every reader of a shuffle, but no scan. So once a plan has lost work, its next scan runs while
// the current shuffle's readers are blocked, and otherwise only when that shuffle nears its end.
// See journal/design/scans-during-recoveries.md.
#pragma once

#include "coordinator/scheduling/task_graph.h"

namespace tercet {

class ScanDeferral {
 public:
  explicit ScanDeferral(TaskGraph& graph) : graph_(graph) {}

  // Decides which scans are deferred in this pass, and withdraws the unclaimed units of their tasks.
  void defer_scans(std::span<const Stage* const> active_stages);
  bool is_deferred(const Stage& stage) const { return deferred_stages_.contains(&stage); }

 private:
  void withdraw_units(const Stage& scan);

  TaskGraph& graph_;
  std::set<const Stage*> deferred_stages_;
  std::set<std::pair<std::string, StageId>> due_scans_;  // By plan ID. They run until their end.
};

}  // namespace tercet
