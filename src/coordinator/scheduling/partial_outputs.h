// A repeated scan omits the partitions whose parts are delivered. If such a part is lost after all, its task starts
// only once no attempt of the scan omits its partition.
#pragma once

#include "coordinator/scheduling/task_graph.h"

namespace tercet {

// Returns the ascending ranges of the partitions of `scan` that no task needs any more.
std::vector<PartitionRange> list_unneeded_partitions(const TaskGraph& graph, const Stage& scan);
// Returns whether a running task reads one of the `partitions` of `scan`.
bool has_running_reader(const TaskGraph& graph, const Stage& scan, std::span<const PartitionRange> partitions);
// Returns the next pending task of `round` whose input no attempt omits. Lost outputs are repeated first.
std::optional<uint32_t> find_startable_task(const Stage& round);
// Repeats the attempts that omit the input of `round`'s pending tasks, once all other readers of them have started.
void repeat_partial_inputs(TaskGraph& graph, const Stage& round);

}  // namespace tercet
