#include "coordinator/api/batch_documents.h"

#include <deque>

#include "base/json_text.h"
#include "base/memory_cap.h"
#include "coordinator/access/batch_access.h"
#include "coordinator/api/job_rows.h"
#include "coordinator/jobs/batch_retention.h"
#include "migrations/batch_migration.h"
#include "planning/result_table.h"

namespace tercet {
namespace {

// The first moments of a batch say little about its speed.
constexpr double kMinProgressForEstimate = 0.01;
constexpr uint64_t kMaxResultTableBytes = kGiB;
constexpr size_t kTypicalReportBytes = 2 * kKiB;

// What has changed about a batch's exports since the jobs' final reports.
struct ExportUpdates {
  std::map<JobIndex, PartPlacement> lost_parts;
  std::set<JobIndex> late_publications;
};

ExportUpdates read_export_updates(BatchRun& batch) {
  return {batch.get_export_session().list_lost_parts(), batch.get_export_session().list_late_publications()};
}

// The caller of these seven holds the table's lock.
// A client of an earlier version would exit with status 0 for the state "committed".
void mark_committed_job(Json& report, const JobEntry& job, const ExportUpdates& updates) {
  if (job.lifecycle.has_ended() && job.report.contains(kUnconfirmedPublicationField) &&
      !updates.late_publications.contains(job.spec.index) && get_cluster_feature_version() >= kCommittedStateVersion)
    report["state"] = "committed";
}

bool is_result_unverified(const JobEntry& job) {
  return job.lifecycle.has_ended() && job.report.contains(kVerificationErrorField);
}

std::string_view get_result_text(const JobEntry& job) {
  return job.lifecycle.has_ended() && !is_result_unverified(job) ? job.result_text : std::string_view();
}

Json describe_job_state(const JobEntry& job) {
  Json state = {{"name", job.spec.name},
                {"state", job.lifecycle.has_ended() ? job.report["state"] : Json(kRunningStateName)}};
  if (is_result_unverified(job)) state[kVerificationErrorField] = job.report[kVerificationErrorField];
  if (job.report_fields.contains("queued_seconds")) state["queued_seconds"] = job.report_fields["queued_seconds"];
  return state;
}

void append_job_state(std::string& list_text, const JobEntry& job) {
  if (!list_text.empty()) list_text += ',';
  list_text += format_json(describe_job_state(job));
}

Json describe_job_outcome(const JobTable& table, const JobEntry& job) {
  Json outcome = describe_job_state(job);
  outcome["error"] = job.lifecycle.has_ended() ? job.report["error"] : Json();
  outcome["parameters"] = table.get_manifest_document()["jobs"][job.spec.index];
  if (get_result_text(job).empty()) return outcome;
  if (job.spec.has_parts)
    outcome["job_id"] = get_unambiguous_job_id(table.get_submission().id, table.get_manifest(), job.spec.index);
  if (const auto& inputs = table.get_planning_inputs(); inputs && inputs->datasets.contains(job.spec.dataset)) {
    Json names = outcome["parameters"].value("group_by", Json::array());
    names.push_back(outcome["parameters"].value("column", Json()));
    for (const auto& [name, type] : inputs->datasets.at(job.spec.dataset).schema.columns) {
      if (job.spec.kind == "sort" ? !job.spec.has_parts : std::ranges::contains(names, Json(name)))
        outcome["column_types"][name] = format_column_type(type);
    }
  }
  return outcome;
}

void append_job_report(std::string& text, BatchRun& batch, JobEntry& job, const ExportUpdates& updates) {
  Json report = batch.get_job_report(job);
  if (batch.is_output_missing(job)) report["is_output_missing"] = true;
  if (updates.late_publications.contains(job.spec.index)) report.erase(kUnconfirmedPublicationField);
  mark_committed_job(report, job, updates);
  if (updates.lost_parts.contains(job.spec.index)) {
    for (const auto& [machine, indexes] : updates.lost_parts.at(job.spec.index))
      report["lost_parts"].push_back({{"machine", machine}, {"indexes", indexes}});
  }
  if (is_result_unverified(job)) return append_json_object(text, report, "unverified_result", job.result_text);
  append_json_object(text, report, "result", get_result_text(job));
}

// Returns `document` with a last member `jobs`. `append_job(text, job)` runs under the table's lock.
std::string format_with_jobs(Json document, JobTable& table, bool has_results, const auto& append_job) {
  constexpr std::string_view kSuffix = "]}";
  document["jobs"] = Json::array();
  std::string text = format_json(document);
  text.resize(text.size() - kSuffix.size());
  const auto lock = table.lock_jobs();
  size_t size = text.size();
  for (const JobEntry& job : table.list_jobs()) size += kTypicalReportBytes + get_result_text(job).size();
  if (has_results) text.reserve(size);
  for (JobEntry& job : table.list_jobs()) {
    if (text.back() != '[') text += ',';
    append_job(text, job);
  }
  text += kSuffix;
  return text;
}

// Returns null if the output was exported instead of stored, or was deleted.
Json try_read_job_rows(StorageService& storage, BatchRun& batch, JobIndex index) try {
  return read_job_rows(storage, batch, index);
} catch (const Error& error) {
  if (error.get_code() != ErrorCode::kInvalidInput && error.get_code() != ErrorCode::kNotFound) throw;
  return nullptr;
}

double get_elapsed_seconds(const BatchSummary& summary) {
  return ((summary.end_unix_ms != 0 ? summary.end_unix_ms : get_unix_milliseconds()) - summary.submit_unix_ms) / 1e3;
}

Json describe_slow_machines(const BatchSummary& summary) {
  Json machines = Json::array();
  for (const SlowMachineRecord& machine : summary.slow_machines) {
    machines.push_back({{"worker", machine.worker},
                        {"machine", machine.machine},
                        {"resource", machine.resource},
                        {"rack", machine.rack.empty() ? Json() : Json(machine.rack)},
                        {"relative_speed", machine.relative_speed},
                        {"cost_seconds", machine.cost_seconds}});
  }
  return machines;
}

}  // namespace

size_t count_stalled_jobs(JobTable& table) {
  const auto is_stalled = [](const RoundStage& stage) { return !stage.get_status().stall_reason.empty(); };
  const auto lock = table.lock_jobs();
  return std::ranges::count_if(table.list_jobs(), [&](const JobEntry& job) {
    return !job.lifecycle.has_outcome() && std::ranges::any_of(job.rounds, [&](const auto& round) {
      return std::ranges::any_of(round->stages, is_stalled);
    });
  });
}

Json describe_batch_summary(const BatchSummary& summary, int64_t retention_time) {
  const bool has_snapshot = holds_snapshot(summary, retention_time);
  return {{"batch_id", summary.id},
          {"has_generated_id", summary.has_generated_id},
          {"sequence", summary.sequence},
          {"is_finished", summary.end_unix_ms != 0},
          {"holds_snapshot", has_snapshot},
          {"held_datasets", has_snapshot ? Json(summary.held_datasets) : Json::array()},
          {"submit_unix_ms", summary.submit_unix_ms},
          {"elapsed_seconds", get_elapsed_seconds(summary)},
          {"state_counts", summary.state_counts}};
}

Json count_export_problems(BatchService& batches, PublicationCache& publications, const BatchSummary& summary) {
  const size_t unconfirmed_count = publications.count_unconfirmed_jobs(batches, summary, Clock::now() + 1s);
  const size_t incomplete_count = read_lost_parts(batches.get_services(), summary.id).size();
  return {{"unconfirmed_job_count", unconfirmed_count}, {"incomplete_job_count", incomplete_count}};
}

std::string describe_batch(BatchRun& batch, bool has_details, bool is_replayed) {
  // The summary is read first, so a finished batch lists no running job.
  const BatchSummary summary = batch.get_summary();
  const bool is_finished = summary.end_unix_ms != 0;
  const double elapsed_seconds = get_elapsed_seconds(summary);
  const double progress = is_finished ? 1 : batch.measure_progress();
  has_details |= is_finished;
  const ExportUpdates updates =
      has_details ? read_export_updates(batch)
                  : ExportUpdates{.late_publications = batch.get_export_session().list_late_publications()};
  JobTable& table = batch.get_table();
  Json document = {{"version", 1},
                   {"batch_id", summary.id},
                   {"is_finished", is_finished},
                   {"is_replayed", is_replayed},
                   {"owner", get_batch_owner(batch)},
                   {"is_streaming", table.get_submission().is_streaming},
                   {"submit_unix_ms", summary.submit_unix_ms},
                   {"elapsed_seconds", elapsed_seconds},
                   {"progress", progress},
                   {"remaining_seconds", progress >= kMinProgressForEstimate && count_stalled_jobs(table) == 0
                                             ? Json(elapsed_seconds * (1 - progress) / progress)
                                             : Json()},
                   {"io", summary.io_bytes},
                   {"slow_machines", describe_slow_machines(summary)}};
  document.update(describe_limiting_resource(summary.resource_seconds));
  if (const OutputEncoding encoding = batch.get_export_session().read_encoding(); !encoding.format.empty())
    document["encoding"] = format_export_message(encoding);
  return format_with_jobs(std::move(document), table, has_details, [&](std::string& text, JobEntry& job) {
    if (has_details) return append_job_report(text, batch, job, updates);
    Json state = describe_job_state(job);
    mark_committed_job(state, job, updates);
    text += format_json(state);
  });
}

std::string describe_job(BatchRun& batch, JobIndex index) {
  const ExportUpdates updates = read_export_updates(batch);
  const auto lock = batch.get_table().lock_jobs();
  std::string text;
  append_job_report(text, batch, batch.get_table().get_job(index), updates);
  return text;
}

std::string list_job_results(BatchRun& batch) {
  JobTable& table = batch.get_table();
  const Json document = {{"submit_unix_ms", table.get_submission().submit_unix_ms}};
  return format_with_jobs(document, table, true, [&](std::string& text, const JobEntry& job) {
    append_json_object(text, describe_job_outcome(table, job), "result", get_result_text(job));
  });
}

std::string list_result_rows(StorageService& storage, BatchRun& batch) {
  JobTable& table = batch.get_table();
  std::vector<std::pair<Json, std::string_view>> results;
  uint64_t size = kTypicalReportBytes;
  std::string omitted_jobs;
  std::map<JobIndex, size_t> result_indexes;  // Of the jobs with parts or a preview.
  for (const auto lock = table.lock_jobs(); const JobEntry& job : table.list_jobs()) {
    if (get_result_text(job).empty()) {
      append_job_state(omitted_jobs, job);
      continue;
    }
    results.emplace_back(describe_job_outcome(table, job), job.result_text);
    if (job.spec.has_parts || results.back().first["parameters"].value("preview", Json()) == true)
      result_indexes[job.spec.index] = results.size() - 1;
    size += job.result_text.size();
  }
  std::string truncated_jobs;
  std::deque<std::string> stored_results;
  for (const auto& [job_index, result_index] : result_indexes) {
    auto& [job, result_text] = results[result_index];
    Json result;
    if (!table.get_job(job_index).spec.has_parts) {
      result = Json::parse(result_text);
    } else if (job["parameters"].contains("group_by")) {
      result = try_read_job_rows(storage, batch, job_index);
    }
    if (!result.is_null() && table.get_job(job_index).spec.has_parts) {
      result_text = stored_results.emplace_back(format_json(result));
      size += result_text.size();
    }
    if (const auto lock = table.lock_jobs(); result.is_null() || result["is_truncated"] == true)
      append_job_state(truncated_jobs, table.get_job(job_index));
  }
  const ResultTable result_table(table.get_submission().id, [&](const JsonVisitor& visit) {
    for (auto [job, result_text] : results) {
      job["result"] = Json::parse(result_text);
      visit(job);
    }
  });
  size += result_table.get_repeated_bytes() + omitted_jobs.size() + truncated_jobs.size();
  if (size > kMaxResultTableBytes) {
    throw_error(ErrorCode::kResourceExhausted,
                "the rows take {} bytes, above the limit of {}; pass compact=1, or use `tercet batch results`", size,
                kMaxResultTableBytes);
  }
  check_free_memory(size + size / 4, "these rows without the parameter compact=1");
  std::string text = R"({"rows":[)";
  text.reserve(size);
  result_table.visit_rows([&](const Json& row) {
    if (text.back() != '[') text += ',';
    text += format_json(row);
  });
  if (!omitted_jobs.empty()) text.append(R"(],"omitted_jobs":[)").append(omitted_jobs);
  if (!truncated_jobs.empty()) text.append(R"(],"truncated_jobs":[)").append(truncated_jobs);
  text += "]}";
  return text;
}

}  // namespace tercet
