// Packs the steps of many jobs into one round.
#pragma once

#include "jobs/sketches/scan_builder.h"
#include "planning/summary_planner.h"

namespace tercet::statistics {

struct PackedRound {
  RoundSpec round;
  std::vector<std::vector<Partition>> task_partitions;  // In the order of each task's reports.
};

std::string get_round_name(std::span<const Step> steps);
// `scans` are those of `steps`, and have the IDs `scan_ids`. `summaries` is set if the steps have slices.
PackedRound pack_round(std::span<const Step> steps, std::span<const PackedScan> scans, std::vector<StageId> scan_ids,
                       const Resources& resources, const SummaryRound* summaries = nullptr);

// Returns the limit on the encoded filters, prefix tables and steps of a round, and on its reports.
inline uint64_t get_max_round_bytes(const ClusterProfile& cluster) { return cluster.max_parameter_bytes / 10 * 9; }
// Returns the encoded size of the prefix tables of `query`, except `excluded_names`.
uint64_t get_prefix_table_bytes(const Query& query, std::set<std::string_view> excluded_names = {});

// Divides `steps` into as few consecutive groups as the limit on a round's parameters and reports allows.
std::vector<std::span<const Step>> divide_steps(std::span<const Step> steps, const Resources& resources);

}  // namespace tercet::statistics
