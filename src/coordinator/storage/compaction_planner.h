// Compaction keeps a dataset's segments large however small its ingests, and its number of groups in proportion to
// the workers and the days retained.
#pragma once

#include "catalog/dataset.h"
#include "coordinator/storage/replica_map.h"

namespace tercet {

struct CompactionPlan {
  std::vector<std::vector<DatasetGroup>> segment_merges;  // Each is rewritten as one segment.
  std::vector<std::vector<DatasetGroup>> group_merges;    // Each becomes one group, on the workers that hold it.
  std::vector<std::pair<DatasetGroup, uint32_t>> splits;  // With the number of slices.
  size_t deferred_group_count = 0;  // Candidates that lack a copy that is up, or are being copied.

  bool is_empty() const { return segment_merges.empty() && group_merges.empty() && splits.empty(); }
};

// Decides when one dataset needs which compaction.
class CompactionTrigger {
 public:
  // A compaction that a user has requested also merges a few segments. Groups that hold only ingests after
  // `last_sequence` are left out.
  CompactionPlan plan_compaction(const Dataset& dataset, ReplicaMap& replicas, const StorageSettings& settings,
                                 bool is_requested, uint64_t last_sequence = UINT64_MAX);

 private:
  size_t merged_group_count_ = 0;  // How many groups remained when they were last merged.
};

}  // namespace tercet
