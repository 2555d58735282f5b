#include "coordinator/jobs/batch_records.h"

#include <ranges>

#include "base/failpoint.h"
#include "base/program_version.h"
#include "migrations/batch_migration.h"
#include "storage/secondary_times.h"

namespace tercet {
namespace {

std::string get_planner_version() {
  return std::string(evaluate_failpoint("batch.change_planner_version") ? "next" : kProgramVersion.release);
}

// The first line of encoded planning inputs is RELEASE[ EXPIRED_TIMES]. Returns both parts.
std::pair<std::string_view, std::string_view> parse_first_line(ByteSpan planning_inputs) {
  const std::string_view line = view_text(planning_inputs).substr(0, view_text(planning_inputs).find('\n'));
  const size_t release_size = std::min(line.find(' '), line.size());
  return {line.substr(0, release_size), line.substr(release_size)};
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

Bytes encode_planning_inputs(PlanningInputs inputs) {
  // Below kSecondaryTimesVersion, the record has no field for these. Release 0.4.0 skips another release's first line.
  std::map<std::string, TimeMaxima> expired_times;
  for (auto& [name, dataset] : inputs.datasets) {
    if (!dataset.expired_times.empty() && get_cluster_feature_version() < kSecondaryTimesVersion)
      expired_times[name] = std::exchange(dataset.expired_times, {});
  }
  Bytes bytes(std::from_range,
              get_planner_version() + (expired_times.empty() ? "" : ' ' + format_json(Json(expired_times))) + '\n');
  bytes.append_range(encode_stored_record(inputs));
  return bytes;
}

std::optional<PlanningInputs> try_decode_planning_inputs(ByteSpan bytes) {
  const ByteSpan record = bytes.subspan(view_text(bytes).find('\n') + 1);
  if (record.empty() || !find_stored_record_version(record)) return std::nullopt;
  auto inputs = decode_stored_record<PlanningInputs>(record);
  if (const std::string_view text = parse_first_line(bytes).second; !text.empty()) {
    for (auto& [name, times] : parse_json(text, "the planning inputs").get<std::map<std::string, TimeMaxima>>())
      inputs.datasets.at(name).expired_times = std::move(times);
  }
  return inputs;
}

std::string format_rerun_command(const BatchSubmission& submission, std::string_view options) {
  // A repair's job has succeeded in the original batch, so a rerun selects it only by name.
  return format_text("`tercet batch rerun {}{}{}`",
                     submission.repair ? submission.repair->batch_id + " --only NAME" : submission.id, options,
                     submission.is_streaming ? " --output DIR" : "");
}

uint32_t find_first_replayable_revision(const BatchSubmission& submission) {
  const std::string planner_version = get_planner_version();
  for (uint32_t revision = submission.revisions.size(); revision > 0; --revision) {
    if (parse_first_line(submission.revisions[revision - 1].planning_inputs).first != planner_version)
      return revision + 1;
  }
  return parse_first_line(submission.planning_inputs).first == planner_version ? 0 : 1;
}

}  // namespace tercet
