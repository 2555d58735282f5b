#pragma once

#include "jobs/job_kinds.h"

namespace tercet {

using DatasetProfiles = std::map<std::string, DatasetProfile>;

// Plans every job of `manifest`. Error messages name their job. Deterministic.
PlanningResult plan_batch(const Manifest& manifest, const DatasetProfiles& datasets, const ClusterProfile& cluster);

// Returns the time that the job adds to its batch.
double estimate_work_seconds(const JobSpec& job, const JobEstimate& estimate, const ClusterProfile& cluster);

// Plans `manifest` and returns the document that `tercet plan --json` prints.
Json describe_plan(const Manifest& manifest, const DatasetProfiles& datasets, const ClusterProfile& cluster);

// Returns the profile of `worker_count` equal workers on separate machines.
ClusterProfile build_cluster_profile(uint32_t worker_count, uint32_t thread_count, uint64_t memory_cap_bytes);

// Of one machine. An absent rate has its default.
struct MachineRates {
  std::optional<double> network_bytes_per_second;
  std::optional<double> disk_bytes_per_second;
};

// Divides `rates` among the workers of a machine.
void set_machine_rates(ClusterProfile& cluster, const MachineRates& rates);

// Each returns nullptr if `name` is of the other type, and throws kInternal if it is unknown.
TaskFunction find_task_function(std::string_view name);
ScanConsumerFactory find_scan_consumer(std::string_view name);

}  // namespace tercet
