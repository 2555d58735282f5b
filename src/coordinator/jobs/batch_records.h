// The encoding of what the leader stores about batches.
#pragma once

#include "catalog/stored_batch.h"
#include "jobs/planner.h"
#include "protocol/export_protocol.h"

namespace tercet {

// Both are defined for BatchSubmission, BatchSummary, std::vector<JobRecord>, PartPlacement, LedgerEntry and
// LedgerCheckpoint. decode_record reads the records of every release.
template <class Record>
Bytes encode_record(const Record& record);
template <class Record>
Record decode_record(ByteSpan bytes);

// With the manifest, everything that planning depends on, so that a new leader derives the same plans.
struct PlanningInputs {
  ClusterProfile cluster;
  DatasetProfiles datasets;
  std::vector<std::string> unreadable_datasets;  // They exist, but not as of the batch's sequence.
  TableReferences tables;
  SortReuses sort_reuses;
};

// Only the planners that wrote a ledger can replay it, so these inputs have no migration: decoding returns nullopt if
// another version of the program encoded them.
Bytes encode_planning_inputs(const PlanningInputs& inputs);
std::optional<PlanningInputs> try_decode_planning_inputs(ByteSpan bytes);

}  // namespace tercet
