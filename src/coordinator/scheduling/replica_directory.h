#pragma once

#include "storage/stored_segment.h"

namespace tercet {

// What the scheduler needs from the storage service. No method waits for etcd or the network.
class ReplicaDirectory {
 public:
  virtual ~ReplicaDirectory() = default;
  // Returns, for each group, the workers believed to hold an intact copy, whether up or down.
  virtual std::vector<std::vector<WorkerId>> list_replicas(std::span<const GroupId> groups) const = 0;
  virtual void report_bad_replica(GroupId group, WorkerId worker) = 0;
  virtual SegmentPlacement place_output_segment(const std::string& job_id, WorkerId writer) = 0;
};

}  // namespace tercet
