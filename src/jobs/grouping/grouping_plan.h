// A grouped job is a scan and up to three rounds. journal/grouped-jobs.md lists the rounds of each kind of job.
#pragma once

#include "jobs/grouping/tasks.h"
#include "planning/disk_demand.h"

namespace tercet {

// A stage whose parameters are not encoded yet, since they lack its input and its splitters.
template <class Parameters>
struct PlannedStage {
  StageSpec stage;
  Parameters parameters;
};

struct GroupRound : PlannedStage<GroupReduceParameters> {
  std::string name;
  uint32_t task_count = 1;  // An upper bound if a sample chooses the parts.
  double input_row_count = 0;
  bool is_full_shuffle = false;
  bool shares_shuffle = false;                        // See RoundSpec.
  std::vector<std::vector<SplitGroup>> split_groups;  // By task, after a `pieces` round.
};

// Chooses the key ranges of the last round's parts.
struct GroupSample {
  PlannedStage<GroupScanParameters> scan;
  PlannedStage<GroupSplitterParameters> round;
};

// Measures a job whose worst case exceeds the free disk space. No other stage reads its output, so it is the first
// window of the job's first round.
struct GroupProbe {
  PlannedStage<GroupScanParameters> scan;  // Of all records of a sample of the groups.
  PlannedStage<GroupReduceParameters> round;
  double sample_rate = 1;
};

// The sizes of a job's data: its worst case, or what a probe has measured.
struct GroupSizes {
  double row_count = 0;  // Of the scan's output, at most.
  double shuffle_bytes = 0;
  double group_count = 0;
  double group_bytes = 0;  // Of all groups' keys, counts and sums, in key order.
  double item_bytes = 0;   // Of the items in the scan's output, at most.
};

struct GroupDiskModel {
  uint32_t slot_count = 1;    // The tasks that the cluster runs at once.
  double retained_ratio = 0;  // The disk space of the job's output, relative to the size of its parts.
  double max_output_row_count = 0;
  double record_count = 1;  // That the job covers.
  GroupSizes max_sizes;
  double free_bytes = 0;
  size_t job_count = 1;  // Each can have as large an output.
};

struct GroupingPlan {
  GroupedJob job;
  Schema schema;  // The dataset's.
  std::optional<GroupProbe> probe;
  GroupDiskModel disk_model;
  uint32_t started_window_count = 0;  // Of the next round.
  std::optional<GroupSample> sample;
  PlannedStage<GroupScanParameters> scan;
  std::vector<GroupRound> rounds;
  // The first of three rounds needs no splitters, so the sample can be a second window of it.
  bool samples_in_first_round = false;
  std::optional<GroupRound> pieces_round;  // Precedes the only one of `rounds` if the sample splits a group.
  std::optional<JobSpec> incremental_job;  // Set if the first round uses summaries. It names them.
};

// `scanned_share` is the share of the records that no summary covers.
DiskDemand estimate_disk_demand(const GroupingPlan& plan, const GroupSizes& sizes, double scanned_share);
// Returns whether the job's worst case exceeds the free space.
bool needs_size_probe(const GroupingPlan& plan, double scanned_share);

void run_grouping_plan(PlanContext& context, GroupingPlan plan);

}  // namespace tercet
