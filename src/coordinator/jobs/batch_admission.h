#pragma once

#include "coordinator/jobs/job_table.h"
#include "coordinator/jobs/query_gate.h"
#include "jobs/planner.h"

namespace tercet {

// A planned batch's entry in the QueryGate. For its supervisor, which does not hold the table's lock.
class BatchAdmission {
 public:
  // Replaces the `planning` of a small query by one that fits the workers' interactive memory, if there is one.
  BatchAdmission(QueryGate& gate, JobTable& table, PlanningResult& planning);
  BatchAdmission(const BatchAdmission&) = delete;
  ~BatchAdmission() {
    if (ticket_) gate_.remove_request(*ticket_, used_seconds_, Clock::now());
  }

  // Returns whether the plans may start. A query's report shows how long it has waited.
  bool try_admit();
  void update_activity(bool is_client_silent);
  void record_usage(const BatchUsage& usage);

 private:
  // Returns cluster seconds.
  double compute_cost(double thread_seconds, double overhead_seconds) const;

  QueryGate& gate_;
  JobTable& table_;
  QueryGate::Request request_;
  std::optional<QueryGate::Ticket> ticket_;  // From the first try_admit, so that a slow submission blocks no other.
  bool is_small_job_ = false;
  bool is_always_interactive_ = false;
  std::optional<Clock::time_point> admission_time_;
  std::optional<Clock::time_point> queue_time_;
  double used_seconds_ = 0;
};

}  // namespace tercet
