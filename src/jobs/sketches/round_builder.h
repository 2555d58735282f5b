// Packs the steps of many jobs into one scan and one round.
#pragma once

#include "jobs/sketches/step.h"

namespace tercet::statistics {

struct PackedScan {
  StageSpec stage;
  size_t pass_count = 0;
};

PackedScan pack_scan(std::span<const Step> steps, const Resources& resources);

struct PackedRound {
  RoundSpec round;
  std::vector<std::vector<Partition>> task_partitions;  // In the order of each task's reports.
};

PackedRound pack_round(std::span<const Step> steps, StageId scan, const Resources& resources);

// Divides `steps` into as few consecutive groups as the limit on a round's parameters and reports allows.
std::vector<std::span<const Step>> divide_steps(std::span<const Step> steps, const Resources& resources);

}  // namespace tercet::statistics
