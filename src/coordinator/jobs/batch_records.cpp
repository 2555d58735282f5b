#include "coordinator/jobs/batch_records.h"

#include <ranges>

#include "base/failpoint.h"
#include "migrations/batch_migration.h"

namespace tercet {
namespace {

std::string_view get_planner_version() {
  return evaluate_failpoint("batch.change_planner_version") ? "next\n" : TERCET_VERSION "\n";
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
  MessageWriter{bytes}(inputs);
  return bytes;
}

std::optional<PlanningInputs> try_decode_planning_inputs(ByteSpan bytes) {
  const std::string_view planner_version = get_planner_version();
  if (!view_text(bytes).starts_with(planner_version)) return std::nullopt;
  try {
    return decode_message<PlanningInputs>(bytes.subspan(planner_version.size()));
  } catch (const Error&) {  // Two development builds can have one version number.
    return std::nullopt;
  }
}

}  // namespace tercet
