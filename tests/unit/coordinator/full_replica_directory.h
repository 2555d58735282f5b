#pragma once

#include "coordinator/scheduling/replica_directory.h"

namespace tercet {

// Workers 1 to 3 hold every group.
class FullReplicaDirectory final : public ReplicaDirectory {
 public:
  std::vector<std::vector<WorkerId>> list_replicas(std::span<const GroupId> groups) const override {
    return {groups.size(), {1, 2, 3}};
  }
  void report_bad_replica(GroupId, WorkerId) override {}
  SegmentPlacement place_output_segment(const std::string&, WorkerId) override { return {}; }
};

}  // namespace tercet
