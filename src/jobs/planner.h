#pragma once

#include "jobs/job_kinds.h"
#include "jobs/reuse/sort_reuse.h"
#include "planning/time_estimate.h"

namespace tercet {

// Plans every job of `manifest`. Error messages name their job. Deterministic.
PlanningResult plan_batch(const Manifest& manifest, const DatasetProfiles& datasets, const ClusterProfile& cluster,
                          const SortReuses& sort_reuses = {});

// Returns the time that the job would take alone.
double estimate_work_seconds(const JobSpec& job, const JobEstimate& estimate, const DatasetProfiles& datasets,
                             const ClusterProfile& cluster);

// Plans `manifest` and returns the document that `tercet plan --json` prints.
Json describe_plan(const Manifest& manifest, const DatasetProfiles& datasets, const ClusterProfile& cluster);

// Returns the profile of `worker_count` equal workers on separate machines.
ClusterProfile build_cluster_profile(uint32_t worker_count, uint32_t thread_count, uint64_t memory_cap_bytes);

// Each returns nullptr if `name` is of the other type, and throws kInternal if it is unknown.
TaskFunction find_task_function(std::string_view name);
ScanConsumerFactory find_scan_consumer(std::string_view name);

}  // namespace tercet
