#pragma once

#include "coordinator/scheduling/task_graph.h"

namespace tercet {

// A scan is repeated by all the workers that share a copyset with its own, and so about this many times faster.
inline constexpr double kRescanSpeedup = 12;

// Predicts the durations of a scan's tasks from their heartbeats. Valid until the graph changes.
class ScanEstimate {
 public:
  ScanEstimate(const TaskGraph& graph, const Stage& stage);

  // Returns whether a task has run for long enough, and has enough left to read, for its rate to be meaningful.
  static bool is_measured(const ScheduledTask& task);
  // Without any measurement, all rates are nominal.
  bool has_measurement() const { return measurement_count_ > 0; }
  size_t get_measurement_count() const { return measurement_count_; }
  double get_median_rate() const { return median_rate_; }
  // Rates are in records per second.
  double get_worker_rate(WorkerId worker) const;
  double get_task_rate(const ScheduledTask& task) const;
  double estimate_remaining_seconds(const ScheduledTask& task) const;
  // Returns the time in which the median worker scans an equal share of the whole input.
  double estimate_share_seconds() const;
  const std::vector<const ScheduledTask*>& get_tasks() const { return tasks_; }

 private:
  const TaskGraph& graph_;
  const Stage& stage_;
  std::vector<const ScheduledTask*> tasks_;
  size_t measurement_count_ = 0;
  double median_rate_ = 0;
};

}  // namespace tercet
