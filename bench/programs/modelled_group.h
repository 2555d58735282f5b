#pragma once

#include "catalog/dataset_group.h"
#include "storage/block_packer.h"

namespace tercet {

// Returns the group `id` that a worker would assemble from `sources`, without their member lists.
inline DatasetGroup summarize_groups(GroupId id, std::span<const DatasetGroup> sources) {
  DatasetGroup group{.info = {.id = id, .time_bounds = kEmptyBounds}, .run_count = 0};
  for (const DatasetGroup& source : sources) {
    group.info.member_count += source.info.member_count;
    group.info.size += source.info.size;
    group.info.record_count += source.info.record_count;
    group.info.retraction_count += source.info.retraction_count;
    group.info.time_bounds = merge_bounds(group.info.time_bounds, source.info.time_bounds);
    group.info.digest += source.info.digest;
    group.run_count += source.run_count;
    group.ingest_sequences = {.first = std::min(group.ingest_sequences.first, source.ingest_sequences.first),
                              .last = std::max(group.ingest_sequences.last, source.ingest_sequences.last)};
  }
  return group;
}

}  // namespace tercet
