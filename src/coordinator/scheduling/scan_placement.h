// Assigns a scan's units to replicas, and keeps moving unclaimed units so that all workers end together.
//
// A worker normally has one task per scan, which grows and shrinks. Every further task would write its own partial
// results and be one more source for every reader.
#pragma once

#include "coordinator/scheduling/scan_sharing.h"

namespace tercet {

void place_scan(TaskGraph& graph, const SharedScan& scan);

// Asks the stage's latest tasks to give up the units that other replicas would finish earlier, and starts backups of
// those that have stopped on units which they have claimed. Skips tasks whose first attempt is of another stage.
void rebalance_scan(TaskGraph& graph, const Stage& stage);

}  // namespace tercet
