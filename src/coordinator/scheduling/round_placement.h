// Assigns a round's tasks in index order to the workers that have room for them, so faster workers get more.
#pragma once

#include "coordinator/scheduling/task_graph.h"

namespace tercet {

void place_round(TaskGraph& graph, const Stage& stage);

// Once no task is pending, moves queued tasks to idle workers, and starts backups of stragglers there.
void rebalance_round(TaskGraph& graph, const Stage& stage);

}  // namespace tercet
