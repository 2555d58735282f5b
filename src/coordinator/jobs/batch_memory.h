// The leader's memory for batches. Three quarters of what its cap leaves hold the summaries of the ended batches, and
// the running batches with one plan each. The rest holds the plans that run beside those, and the threads of HTTP
// handlers. Thread-safe.
#pragma once

#include <functional>
#include <mutex>

#include "base/memory.h"
#include "coordinator/jobs/batch_records.h"

namespace tercet {

// Returns what a batch needs for its manifest, its plans and its reports, without results. A column that `datasets`
// lacks counts as one word.
uint64_t estimate_manifest_memory(const Manifest& manifest, size_t text_bytes, uint32_t worker_count,
                                  const DatasetProfiles& datasets = {});
// Returns what `plan` needs while it runs.
uint64_t estimate_plan_memory(const Plan& plan, const PlanningResult& planning);
// Returns what a batch needs for all its results, its supervisor and its largest plan.
uint64_t estimate_execution_memory(const Manifest& manifest, const PlanningResult& planning);

// Sets what the summaries of the ended batches take of the memory for running ones.
void set_ended_batch_memory(uint64_t retained_bytes, uint64_t evictable_bytes);
// Returns what the running and the retained batches leave for the summaries of the evictable ones.
uint64_t get_evictable_memory_limit();
// reserve_batch_memory calls `evict_batches`, without a lock of its own, if those summaries exceed that limit. Set it
// before the first submission.
void set_batch_evictor(std::function<void()> evict_batches);

// reserve_batch_memory and the check_* functions throw MemoryLimitError, naming the cap that would do.
Reservation reserve_batch_memory(uint64_t size);
// Checks that a batch of `size` bytes fits if no other runs.
void check_batch_memory(uint64_t size);
// The same from a lower bound, for a manifest that may not even fit while it is parsed.
void check_manifest_memory(const Json& document);
// The same for a manifest with only `job`.
void check_job_memory(const Json& job);
// Checks that a new batch can map its stacks beside running batches. Freed heap cannot hold a stack.
void check_stack_memory();
// Checks that a stored batch can be loaded.
void check_load_memory(const BatchSummary& summary);

// Only one thread at a time uses ended batches that exceed a handler's share of the memory. Throws kUnavailable.
using LoadPermit = std::unique_lock<std::recursive_mutex>;
LoadPermit acquire_load_permit(const BatchSummary& summary);

// Returns how many threads may run HTTP handlers. Their stacks count toward the cap.
size_t get_max_handler_count();
// For a plan that would run beside another plan of its batch.
std::optional<Reservation> try_reserve_plan_memory(uint64_t size);

}  // namespace tercet
