// Everything that the rest of the system knows about a kind of job. jobs/job_kinds.cpp lists the kinds.
#pragma once

#include "planning/plan.h"

namespace tercet {

enum class JobFieldType : uint8_t { kText, kNumber, kBoolean, kTextList, kNumberList, kObject };

// A manifest field. The kind's command offers it as the flag with the same name in hyphenated form.
struct JobField {
  std::string name;
  JobFieldType type = JobFieldType::kText;
  std::string description;
};

// The most rows that a result holds.
inline constexpr uint32_t kMaxResultRowCount = 10'000;
// This field makes a sort or a totals job compute only that many of its rows, as its result and without parts.
inline constexpr const char* kPreviewField = "preview";

// Consecutive time bins, each of which counts even if it has no record.
struct CountedBins {
  Word first_time = 0;
  uint64_t bin_milliseconds = 0;
  uint32_t word = 0;  // Of the timestamp column.
};

// What a job's answer depends on.
struct JobInput {
  std::string where;                 // The job's filter, with any that its other fields imply.
  std::vector<uint32_t> words;       // Of a record. Includes the first word of each column that the job uses.
  bool needs_whole_history = false;  // A record's effect depends on all earlier ones, however old.
  std::optional<CountedBins> counted_bins;
};

// Each throws kInvalidInput if the job's fields are invalid.
JobInput describe_sort_input(const JobSpec& job, const DatasetProfile& dataset);
JobInput describe_grouped_input(const JobSpec& job, const DatasetProfile& dataset);
JobInput describe_order_input(const JobSpec& job, const DatasetProfile& dataset);
JobInput describe_statistics_input(const JobSpec& job, const DatasetProfile& dataset);
JobInput describe_components_input(const JobSpec& job, const DatasetProfile& dataset);

// The kinds whose jobs are planned together, so that they can share rounds.
struct JobFamily {
  // Within one priority, the plans of a family with a lower rank are scheduled first.
  int schedule_rank = 0;
  // Plans the family's jobs on one dataset. Plans copy what they need.
  PlanningResult (*plan_jobs)(std::span<const JobSpec>, const DatasetProfile&, const ClusterProfile&) = nullptr;
  JobInput (*describe_input)(const JobSpec&, const DatasetProfile&) = nullptr;
  TaskFunctionTable task_functions;
  // Whether the cost is proportional to the selected records. Estimates assume that a filter selects all of them.
  bool is_cost_proportional = false;
  double expected_byte_share = 1;   // Of the worst-case bytes that a job sends.
  bool has_own_disk_check = false;  // Whether only plan_jobs refuses a job for lack of disk space.
};

struct JobKind {
  std::string name;
  std::string description;
  std::string example;  // The arguments of the kind's command.
  std::vector<JobField> fields;
  const JobFamily* family = nullptr;
  // Returns whether a job with these unvalidated fields has rows to export. Null if no job of the kind has.
  bool (*has_parts)(const Json& fields) = nullptr;
  // The fields that a job's report repeats, because its result cannot be read without them.
  std::vector<std::string> reported_fields;
  // Returns a job's result, with its `reported_fields` added, as one line of text.
  std::string (*summarize_result)(const Json& result) = nullptr;
  // If not null, replaces `family` for a job with the field `group_by` or `sum_per`.
  const JobFamily* grouped_family = nullptr;
  // If not null, replaces `family` for a job without parts.
  const JobFamily* limited_family = nullptr;

  const JobFamily& get_family(const Json& job_fields) const;
};

// Throws kInvalidInput, listing `kinds`, for an unknown `name`.
const JobKind& get_job_kind(std::span<const JobKind> kinds, std::string_view name);

}  // namespace tercet
