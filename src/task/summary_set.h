// A *summary* is what the records of one extent contribute to one round of a job, merged over all workers. Its files,
// one per partition, are on a few workers, and the leader's index lists it. The types below are stored in that index.
#pragma once

#include "base/feature_version.h"
#include "record/record_extent.h"

namespace tercet {

struct SummaryId {
  uint64_t writer_id = 0;  // Identifies the plan that wrote it, on every leader.
  uint32_t index = 0;
  auto operator<=>(const SummaryId&) const = default;
};

struct SummaryEntry {
  uint64_t key = 0;  // Hashes the kernel version, the content, and the job's DayFilter on the set's days.
  uint32_t index = 0;
  uint32_t partition_count = 0;
  uint64_t size = 0;          // Of one copy, in bytes.
  uint64_t record_count = 0;  // Within the job's time bounds.
  int64_t use_time = 0;       // On the retention clock.
  Bytes tag;                  // See SummaryDemand::accepts_tag.
  std::string job_name;       // Of the job that wrote it; only for listings and audits.
  std::string kind;
};

// The summaries that one round wrote for one slice.
struct SummarySet {
  static constexpr FeatureVersion kSinceVersion = 6;
  SummaryId id;  // Its entries have the same writer_id.
  std::string dataset;
  std::string batch_id;
  uint64_t dataset_id = 0;
  uint64_t sequence = 0;      // Of the snapshot that was scanned.
  RecordExtent extent;        // The days of the slice that had records.
  RecordExtent empty_extent;  // The rest of the slice, which no job has to scan again.
  std::vector<WorkerId> holders;
  uint64_t ordinal = 0;               // Above that of every set that was in the index when this one was added.
  int64_t use_time = 0;               // The latest of its entries, or that of its creation.
  std::vector<SummaryEntry> entries;  // Ascending by key.

  uint64_t get_size() const {
    uint64_t size = 0;
    for (const SummaryEntry& entry : entries) size += entry.size;
    return size;
  }
};

// What one round has changed in the index.
struct SummaryUpdate {
  std::vector<SummarySet> added_sets;
  std::vector<SummaryId> used_ids;
  std::vector<SummaryId> lost_ids;
};

}  // namespace tercet
