// Translates the scheduler's decisions into the messages that workers receive.
#pragma once

#include "coordinator/scheduling/replica_directory.h"
#include "coordinator/scheduling/stage.h"
#include "coordinator/scheduling/worker_table.h"

namespace tercet {

// A worker fetches larger stage parameters when the task starts.
inline constexpr size_t kMaxInlineParameterBytes = 16 * kKiB;

// Returns a task with one attempt of each of `stages`, whose IDs count up from `id`. The caller adds a round's inputs.
TaskAssignment build_assignment(TaskId id, std::span<const Stage* const> stages, const ScheduledWorker& worker,
                                const std::vector<uint32_t>& units, ReplicaDirectory& replicas);

}  // namespace tercet
