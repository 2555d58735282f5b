// Packs the steps of many jobs into scans.
#pragma once

#include "jobs/sketches/step.h"

namespace tercet::statistics {

struct PackedScan {
  StageSpec stage;
  std::vector<std::pair<const Step*, const Reduction*>> reductions;  // Those that read its output.
};

// Returns one scan, unless the tables exceed a worker's memory. The result refers to `steps`.
std::vector<PackedScan> pack_scans(std::span<const Step> steps, const Resources& resources);

}  // namespace tercet::statistics
