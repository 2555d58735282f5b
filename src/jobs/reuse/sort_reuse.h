// Decides which days of its previous export an incremental sort keeps. The ordinary sort then runs on the remaining
// records only, and the exporting client combines its parts with the kept files. See
// journal/design/incremental-sort.md.
#pragma once

#include "jobs/sort/sort_spec.h"
#include "storage/stored_segment.h"

namespace tercet {

struct SortReuse {
  PreviousExport previous;
  ReuseRules rules;
  // What the job's scans read, and its share of the records. Jobs with equal extents can share a plan.
  RecordExtent extent;
  bool is_restricted = false;  // Whether the jobs' filters select any record outside `extent`.
  double extent_share = 1;
  double scanned_share = 1;         // Replaces JobSpec::scanned_share, within the extent.
  int64_t kept_selected_count = 0;  // See ExportedDay.
  // For the report.
  uint64_t reused_record_count = 0;
  uint64_t scanned_record_count = 0;
  std::string reason;
  bool has_lost_days = false;         // Whether the job was planned again for that reason.
  std::optional<KeptRows> kept_rows;  // Set if a kept day has a gap.
};

using SortReuses = std::map<JobIndex, SortReuse>;

// Returns an entry for each of `jobs` that is an incremental sort of `dataset`, by bins of its time column.
SortReuses plan_sort_reuse(std::span<const JobSpec> jobs, const std::string& dataset, const DatasetSnapshot& snapshot,
                           const PreviousExports& exports);
// Returns the job's reuse with the new description of `lost_days`, or after a second loss without any day.
SortReuse revise_sort_reuse(const JobSpec& job, const DatasetSnapshot& snapshot, const SortReuse& reuse,
                            std::span<const ExportedDay> lost_days);

// Replaces the estimates for the report, given the counts of decode_day_counts.
void set_scanned_counts(SortReuse& reuse, const std::map<DayIndex, uint64_t>& day_counts);

// The restrict_* functions give the sort's planner what remains to be sorted.
void restrict_sort_job(JobSpec& job, const SortReuse& reuse);
void restrict_dataset_profile(DatasetProfile& dataset, const SortReuse& reuse);

}  // namespace tercet
