#include "coordinator/jobs/batch_records.h"

#include <ranges>

#include "base/failpoint.h"
#include "base/program_version.h"
#include "migrations/batch_migration.h"

namespace tercet {
namespace {

std::string get_planner_version() {
  return format_text("{}\n", evaluate_failpoint("batch.change_planner_version") ? "next" : kProgramVersion.release);
}

}  // namespace

template <class Record>
Bytes encode_record(const Record& record) {
  return encode_stored_record(record);
}

template <class Record>
Record decode_record(ByteSpan bytes) {
  return decode_batch_record<Record>(bytes);
}

template Bytes encode_record(const BatchSubmission&);
template Bytes encode_record(const BatchSummary&);
template Bytes encode_record(const std::vector<JobRecord>&);
template Bytes encode_record(const PartPlacement&);
template Bytes encode_record(const LedgerEntry&);
template Bytes encode_record(const LedgerCheckpoint&);
template BatchSubmission decode_record(ByteSpan);
template BatchSummary decode_record(ByteSpan);
template std::vector<JobRecord> decode_record(ByteSpan);
template PartPlacement decode_record(ByteSpan);
template LedgerEntry decode_record(ByteSpan);
template LedgerCheckpoint decode_record(ByteSpan);

Bytes encode_planning_inputs(const PlanningInputs& inputs) {
  Bytes bytes(std::from_range, get_planner_version());
  bytes.append_range(encode_stored_record(inputs));
  return bytes;
}

std::optional<PlanningInputs> try_decode_planning_inputs(ByteSpan bytes) {
  const ByteSpan record = bytes.subspan(view_text(bytes).find('\n') + 1);
  if (record.empty() || !find_stored_record_version(record)) return std::nullopt;
  return decode_stored_record<PlanningInputs>(record);
}

uint32_t find_first_replayable_revision(const BatchSubmission& submission) {
  const std::string planner_version = get_planner_version();
  for (uint32_t revision = submission.revisions.size(); revision > 0; --revision) {
    if (!view_text(submission.revisions[revision - 1].planning_inputs).starts_with(planner_version))
      return revision + 1;
  }
  return view_text(submission.planning_inputs).starts_with(planner_version) ? 0 : 1;
}

}  // namespace tercet
