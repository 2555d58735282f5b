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

// The encoding names the release. Decoding returns nullopt for releases before 0.4.0, whose inputs had no version.
Bytes encode_planning_inputs(PlanningInputs inputs);
std::optional<PlanningInputs> try_decode_planning_inputs(ByteSpan bytes);

// Returns the command, in backquotes, that runs an unsuccessful job of `submission` again and replaces its export.
// `options` is empty or starts with a space.
std::string format_rerun_command(const BatchSubmission& submission, std::string_view options = {});

// Only the release that wrote a ledger can replay it. Returns the revision after the last one of another release, or 0.
uint32_t find_first_replayable_revision(const BatchSubmission& submission);

}  // namespace tercet
