#pragma once

#include <set>

#include "coordinator/scheduling/replica_directory.h"
#include "simulation/scenario.h"

namespace tercet::simulation {

// Returns the coverage of a range of a ModelStorage's group. Those of adjacent ranges add up.
Coverage compute_range_coverage(const GroupRange& range);

// Returns the time from the loss of a machine until substitutes hold its copies.
double estimate_replica_repair_seconds(const Scenario& scenario);

// The scenario's datasets, with the default number of copies, in twice as many copysets as workers.
class ModelStorage final : public ReplicaDirectory {
 public:
  explicit ModelStorage(const Scenario& scenario);

  const std::shared_ptr<const DatasetSnapshot>& get_snapshot(size_t index) const { return snapshots_.at(index); }
  std::vector<std::vector<WorkerId>> list_replicas(std::span<const GroupId> groups) const override;
  // Gives each copyset of `worker` another worker of the same rack, if one is not lost.
  void replace_worker(WorkerId worker, const std::set<WorkerId>& lost_workers);
  // The model damages no segment and stores no output.
  void report_bad_replica(GroupId group, WorkerId worker) override;
  SegmentPlacement place_output_segment(const std::string& job_id, WorkerId writer) override;

 private:
  void add_further_copies();

  const Scenario& scenario_;
  std::vector<std::vector<WorkerId>> copysets_;
  std::vector<std::shared_ptr<const DatasetSnapshot>> snapshots_;
};

}  // namespace tercet::simulation
