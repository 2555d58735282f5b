#include "migrations/batch_migration.h"

#include "protocol/export_protocol.h"

namespace tercet {
namespace {

constexpr const char* kSucceededState = "succeeded";

// The records of release 0.1.0, which have no header. These types must not change.
namespace version_2 {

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
  MessageReader{bytes, 2}(prefix);
  submission = {.id = prefix.id,
                .manifest_text = std::move(prefix.manifest_text),
                .is_streaming = prefix.is_streaming,
                .sequence = prefix.sequence,
                .submit_unix_ms = prefix.submit_unix_ms,
                .instance_id = format_text("{:016x}", prefix.submit_unix_ms)};
}

void migrate_record(ByteSpan bytes, BatchSummary& summary) {
  const auto old_summary = decode_for_version<Summary>(bytes, 2);
  summary = {.id = old_summary.id,
             .sequence = old_summary.sequence,
             .submit_unix_ms = old_summary.submit_unix_ms,
             .end_unix_ms = old_summary.end_unix_ms,
             .retention_seconds = old_summary.retention_seconds,
             .is_evictable = old_summary.output_jobs.empty(),
             .stored_bytes = old_summary.stored_bytes,
             .state_counts = old_summary.state_counts,
             .output_jobs = old_summary.output_jobs};
}

void migrate_record(ByteSpan bytes, std::vector<JobRecord>& records) {
  for (const Job& job : decode_for_version<std::vector<Job>>(bytes, 2)) {
    Json report = Json::parse(job.report_text);
    if (report.value("state", "") == kSucceededState) {
      report[kVerificationErrorField] = format_text(
          "the result of job {} is unverified, since release 0.1.0 stored it without a checksum; `tercet batch rerun "
          "BATCH "
          "--all` computes it again, and `tercet batch show BATCH --json` has the stored value as unverified_result",
          format_json(report.value("name", Json())));
    }
    records.push_back({.index = job.index, .report_text = format_json(report)});
    if (!job.layout) continue;
    PartLayout layout{.has_sign = job.layout->has_sign, .has_rank = job.layout->has_rank};
    for (const auto& [name, kind, length] : job.layout->columns)
      layout.schema.columns.push_back({name, {kind, length}});
    records.back().output = {.layout_text = format_json(format_part_layout(layout)), .rank_offsets = job.rank_offsets};
  }
}

}  // namespace version_2

// Versions 2 and 3 do not say who chose the ID, so one is taken for generated if it has the form that the client
// generated.
void infer_origin(BatchSummary& summary) {
  constexpr size_t kGeneratedIdLength = 16;
  constexpr double kDefaultRetentionSeconds = 3 * 24 * 3600;
  summary.has_generated_id =
      summary.id.size() == kGeneratedIdLength && summary.id.find_first_not_of("0123456789abcdef") == std::string::npos;
  summary.is_evictable &= summary.has_generated_id && summary.retention_seconds == kDefaultRetentionSeconds;
}

template <class Record>
Record decode_any_version(ByteSpan bytes) {
  if (find_stored_record_version(bytes)) return decode_stored_record<Record>(bytes);
  Record record;
  version_2::migrate_record(bytes, record);
  return record;
}

}  // namespace

template <>
BatchSubmission decode_batch_record(ByteSpan bytes) {
  return decode_any_version<BatchSubmission>(bytes);
}

template <>
BatchSummary decode_batch_record(ByteSpan bytes) {
  auto summary = decode_any_version<BatchSummary>(bytes);
  if (get_batch_record_version(bytes) < 4) infer_origin(summary);
  return summary;
}

template <>
std::vector<JobRecord> decode_batch_record(ByteSpan bytes) {
  return decode_any_version<std::vector<JobRecord>>(bytes);
}

void SummaryMigration::add_summary(const BatchSummary& summary, FeatureVersion version) {
  if (!summary.end_retention_time) last_undated_unix_ms_ = std::max(last_undated_unix_ms_, summary.end_unix_ms);
  if (version == 2 && summary.state_counts.size() > summary.state_counts.count(kSucceededState))
    version_2_ids_.insert(summary.id);
}

bool describes_output(const JobRecord& job, std::span<const SegmentInfo> segments) {
  const Json report = Json::parse(job.report_text);
  if (report.at("state") != kSucceededState || !job.output) return false;
  uint64_t size = 0;
  uint64_t record_count = 0;
  for (const SegmentInfo& segment : segments) {
    size += segment.size;
    record_count += segment.record_count;
  }
  const Json& result = report.at("result");
  return result.at("part_count") == segments.size() && report.at("output_bytes") == size &&
         result.value("record_count", record_count) == record_count;
}

}  // namespace tercet
