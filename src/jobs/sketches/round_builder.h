// Packs the steps of many jobs into one round.
#pragma once

#include "jobs/sketches/scan_builder.h"

namespace tercet::statistics {

struct PackedRound {
  RoundSpec round;
  std::vector<std::vector<Partition>> task_partitions;  // In the order of each task's reports.
};

// `scans` are those of `steps`, and have the IDs `scan_ids`.
PackedRound pack_round(std::span<const Step> steps, std::span<const PackedScan> scans, std::vector<StageId> scan_ids,
                       const Resources& resources);

// Divides `steps` into as few consecutive groups as the limit on a round's parameters and reports allows.
std::vector<std::span<const Step>> divide_steps(std::span<const Step> steps, const Resources& resources);

}  // namespace tercet::statistics
