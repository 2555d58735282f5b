#pragma once

#include "sort/external_sorter.h"
#include "task/task.h"

namespace tercet {

// Returns a sorter that uses the task's budget and spill files, and charges what it spills to `job`.
inline std::unique_ptr<ExternalSorter> create_task_sorter(TaskContext& context, JobIndex job,
                                                          std::vector<WordBounds> bounds, size_t sum_word_count,
                                                          size_t memory_bytes) {
  return std::make_unique<ExternalSorter>(
      context.get_memory(),
      SorterOptions{.bounds = std::move(bounds),
                    .sum_word_count = sum_word_count,
                    .memory_bytes = memory_bytes,
                    .create_spill_file = [&context] { return context.create_spill_file(); },
                    .record_spilled_bytes = [&context, job](uint64_t size) { context.record_spilled_bytes(job, size); },
                    .check_cancelled = [&context] { context.check_cancelled(); }});
}

}  // namespace tercet
