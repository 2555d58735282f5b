#include "coordinator/jobs/batch_records.h"

#include <ranges>

#include "base/failpoint.h"
#include "base/message.h"

namespace tercet {
namespace {

// A record of version 2 has no header, and starts with a length, which is never this large.
constexpr uint32_t kHeaderMarker = 0xFFFFFFFF;

std::string_view get_planner_version() {
  return evaluate_failpoint("batch.change_planner_version") ? "next\n" : TERCET_VERSION "\n";
}

namespace version3 {

// These records do not say who chose the ID, so one is taken for generated if it has the form that the client
// generated.
void infer_origin(BatchSummary& summary) {
  constexpr size_t kGeneratedIdLength = 16;
  constexpr double kDefaultRetentionSeconds = 3 * 24 * 3600;
  summary.has_generated_id =
      summary.id.size() == kGeneratedIdLength && summary.id.find_first_not_of("0123456789abcdef") == std::string::npos;
  summary.is_evictable &= summary.has_generated_id && summary.retention_seconds == kDefaultRetentionSeconds;
}

template <class Record>
Record migrate_record(ByteSpan bytes) {
  return decode_message<Record>(bytes);
}

struct JobOutput {
  std::string layout_text;
  std::vector<std::array<uint64_t, 2>> rank_offsets;
  std::vector<uint64_t> stage_hashes;
};

struct Job {
  JobIndex index = 0;
  std::string report_text;
  std::optional<JobOutput> output;
};

struct Repair {
  std::string batch_id;
  int64_t submit_unix_ms = 0;
  std::map<JobIndex, Job> jobs;
};

JobRecord migrate_job(Job job) {
  JobRecord record{.index = job.index, .report_text = std::move(job.report_text)};
  if (job.output) record.output = {job.output->layout_text, job.output->rank_offsets, job.output->stage_hashes};
  return record;
}

template <>
std::vector<JobRecord> migrate_record(ByteSpan bytes) {
  return {std::from_range,
          decode_message<std::vector<Job>>(bytes) | std::views::as_rvalue | std::views::transform(migrate_job)};
}

template <>
BatchSubmission migrate_record(ByteSpan bytes) {
  BatchSubmission submission;
  std::optional<Repair> repair;
  MessageReader{bytes}(submission.id, submission.manifest_text, submission.is_streaming, submission.sequence,
                       submission.submit_unix_ms, submission.request_id, submission.instance_id,
                       submission.default_seed, submission.planning_inputs, repair);
  if (!repair) return submission;
  ExportRepair& migrated_repair = submission.repair.emplace(repair->batch_id, repair->submit_unix_ms);
  for (auto& [index, job] : repair->jobs) migrated_repair.jobs[index] = migrate_job(std::move(job));
  return submission;
}

template <>
BatchSummary migrate_record(ByteSpan bytes) {
  BatchSummary summary;
  Bytes extended_bytes(std::from_range, bytes);
  MessageWriter{extended_bytes}(summary.has_generated_id, summary.end_retention_time);
  summary = decode_message<BatchSummary>(extended_bytes);
  infer_origin(summary);
  return summary;
}

}  // namespace version3

namespace version2 {

// The planning inputs follow these fields.
struct SubmissionPrefix {
  std::string id;
  std::string manifest_text;
  bool is_streaming = false;
  uint64_t sequence = 0;
  int64_t submit_unix_ms = 0;
};

struct Summary {
  std::string id;
  uint64_t sequence = 0;
  int64_t submit_unix_ms = 0;
  int64_t end_unix_ms = 0;
  double retention_seconds = 0;
  uint64_t stored_bytes = 0;
  std::map<std::string, uint32_t> state_counts;
  std::vector<uint32_t> output_jobs;
};

struct LayoutColumn {
  std::string name;
  TypeKind kind = TypeKind::kU64;
  uint32_t length = 0;
};

struct Layout {
  std::vector<LayoutColumn> columns;
  bool has_sign = false;
  bool has_rank = false;
};

struct Job {
  uint32_t index = 0;
  std::string report_text;
  std::optional<Layout> layout;
  std::vector<std::array<uint64_t, 2>> rank_offsets;
};

void migrate_record(ByteSpan bytes, BatchSubmission& submission) {
  SubmissionPrefix prefix;
  MessageReader{bytes}(prefix);
  submission = {.id = prefix.id,
                .manifest_text = std::move(prefix.manifest_text),
                .is_streaming = prefix.is_streaming,
                .sequence = prefix.sequence,
                .submit_unix_ms = prefix.submit_unix_ms,
                .instance_id = format_text("{:016x}", prefix.submit_unix_ms)};
}

void migrate_record(ByteSpan bytes, BatchSummary& summary) {
  const auto old_summary = decode_message<Summary>(bytes);
  summary = {.id = old_summary.id,
             .sequence = old_summary.sequence,
             .submit_unix_ms = old_summary.submit_unix_ms,
             .end_unix_ms = old_summary.end_unix_ms,
             .retention_seconds = old_summary.retention_seconds,
             .is_evictable = old_summary.output_jobs.empty(),
             .stored_bytes = old_summary.stored_bytes,
             .state_counts = old_summary.state_counts,
             .output_jobs = old_summary.output_jobs};
  version3::infer_origin(summary);
}

void migrate_record(ByteSpan bytes, std::vector<JobRecord>& records) {
  for (const Job& job : decode_message<std::vector<Job>>(bytes)) {
    records.push_back({.index = job.index, .report_text = job.report_text});
    if (!job.layout) continue;
    PartLayout layout{.has_sign = job.layout->has_sign, .has_rank = job.layout->has_rank};
    for (const auto& [name, kind, length] : job.layout->columns)
      layout.schema.columns.push_back({name, {kind, length}});
    records.back().output = {.layout_text = format_json(format_part_layout(layout)), .rank_offsets = job.rank_offsets};
  }
}

}  // namespace version2
}  // namespace

template <class Record>
Bytes encode_record(const Record& record) {
  Bytes bytes;
  MessageWriter{bytes}(kHeaderMarker, kBatchRecordVersion, record);
  return bytes;
}

template <class Record>
Record decode_record(ByteSpan bytes) {
  std::array<uint32_t, 2> header{};
  MessageReader{bytes}(header);
  const uint32_t version = header[0] == kHeaderMarker ? header[1] : 2;
  if (version == kBatchRecordVersion) return decode_message<Record>(bytes.subspan(sizeof(header)));
  if (version == 3) return version3::migrate_record<Record>(bytes.subspan(sizeof(header)));
  if constexpr (requires(Record& record) { version2::migrate_record(bytes, record); }) {
    if (Record record; version == 2) {
      version2::migrate_record(bytes, record);
      return record;
    }
  }
  throw_error(ErrorCode::kCorrupt, "a batch record has version={}; expected {}", version, kBatchRecordVersion);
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
