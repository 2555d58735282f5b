// Divides the records of a job among kept summaries and slices to scan. journal/design/summaries.md explains the rules.
#pragma once

#include "planning/job_fingerprint.h"
#include "planning/reuse_context.h"
#include "planning/snapshot_cells.h"

namespace tercet {

// What one job, or several that share it, needs from each of its records in one round. It must be additive.
struct SummaryDemand {
  const JobSpec* job = nullptr;      // Gives the filters. It must outlive the SummaryPlanner.
  std::vector<JobIndex> other_jobs;  // They have the same filters.
  uint16_t kernel_version = 0;       // Changes with the meaning or the encoding of the chunks.
  uint64_t content_hash = 0;         // Of all else that the chunks depend on, such as hash_job_fields and their shape.
  // A *tag* says how much a summary holds, such as the greatest sampled hash. If set, this returns whether that is
  // enough.
  std::function<bool(ByteSpan tag)> accepts_tag;
  std::string unkept_reason;  // If not empty, all records are scanned as one slice, and nothing is kept.
  // If set, the round stores its result for the tags of the kept summaries that it uses.
  std::function<Bytes(std::span<const ByteSpan> tags)> merge_tags;
};

// Returns the SummaryEntry::key of `demand` in a set with `extent`.
uint64_t compute_summary_key(const SummaryDemand& demand, const DayFilter& filter, const RecordExtent& extent);

struct SummaryCover {
  std::vector<std::pair<const SummarySet*, const SummaryEntry*>> kept_summaries;
  std::vector<RecordExtent> slices;  // Normalized.
};

class SummaryCoverFinder {
 public:
  // Reads the index, so it may only be used within a decision. `demand_count` is that of the round.
  SummaryCoverFinder(const ReuseContext& context, const SnapshotCells& cells, size_t demand_count);

  const std::map<WorkerId, SummaryHost>& get_hosts() const { return hosts_; }
  // The result is valid as long as this object.
  SummaryCover find_cover(const SummaryDemand& demand, const DayFilter& filter, bool may_use_kept);

 private:
  void select_kept_summaries(const SummaryDemand& demand, const DayFilter& filter, SummaryCover& cover) const;
  std::vector<RecordExtent> divide_extent(const RecordExtent& extent) const;

  const uint64_t sequence_;
  const SnapshotCells& cells_;
  const size_t demand_count_;
  const std::map<WorkerId, SummaryHost> hosts_;
  std::vector<std::shared_ptr<const SummarySet>> sets_;  // Those that are valid and readable, newest first.
  RecordExtent empty_extent_;
  std::map<RecordExtent, std::vector<RecordExtent>> divisions_;
};

}  // namespace tercet
