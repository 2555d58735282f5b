#pragma once

#include "coordinator/scheduling/replica_directory.h"

namespace tercet {

class EmptyReplicaDirectory final : public ReplicaDirectory {
 public:
  std::vector<std::vector<WorkerId>> list_replicas(std::span<const GroupId>) const override { return {}; }
  void report_bad_replica(GroupId, WorkerId) override {}
  SegmentPlacement place_output_segment(const std::string&, WorkerId) override { return {}; }
};

}  // namespace tercet
