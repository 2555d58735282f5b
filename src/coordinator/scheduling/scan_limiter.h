#pragma once

#include "coordinator/scheduling/task_graph.h"

namespace tercet {

// Bounds what scans hold on a worker outside every task's budget: the assignments of queued ones, and the open files
// of finished ones. It is valid for one scheduling pass.
class ScanLimiter {
 public:
  ScanLimiter(const TaskGraph& graph, std::span<const Stage* const> active_stages);

  bool can_start_scan(const PlanDefinition& plan) const;
  // Counts the assignment of `stages`, which share a scan.
  void add_scan(std::span<const Stage* const> stages);

 private:
  void count_waiting_outputs(const Stage& round);

  uint64_t max_assigned_bytes_;
  size_t max_output_count_;
  std::map<std::pair<bool, int32_t>, uint64_t> assigned_bytes_;  // By is_interactive and priority.
  struct BatchLoad {
    uint64_t assigned_bytes = 0;
    size_t waiting_output_count = 0;
  };
  std::map<std::pair<std::string_view, int32_t>, BatchLoad> batches_;  // By ID and priority.
};

}  // namespace tercet
