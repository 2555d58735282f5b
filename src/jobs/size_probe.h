// A *size probe* runs a stage's own function, but counts the bytes of its chunks and parts instead of writing them.
#pragma once

#include "planning/plan.h"

namespace tercet {

struct ProbeReport {
  uint64_t scan_bytes = 0;  // Of the probed scan on all workers.
  uint64_t task_bytes = 0;
  Bytes task_report;
};

StageSpec plan_scan_probe(StageSpec scan);
// Each task of the returned stage reports a ProbeReport. Parts have `part_word_count` words and the stored format.
// `probed_scan` is an input of the round, and was planned by plan_scan_probe.
StageSpec plan_task_probe(StageSpec stage, size_t part_word_count, std::optional<StageId> probed_scan = std::nullopt);

TaskFunctionTable list_probe_task_functions();

}  // namespace tercet
