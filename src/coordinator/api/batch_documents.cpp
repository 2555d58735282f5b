#include "coordinator/api/batch_documents.h"

#include "coordinator/jobs/batch_retention.h"

namespace tercet {
namespace {

// The first moments of a batch say little about its speed.
constexpr double kMinProgressForEstimate = 0.01;

Json get_job_report(BatchRun& batch, JobEntry& job, const std::map<JobIndex, PartPlacement>& lost_parts) {
  Json report = batch.get_job_report(job);
  if (batch.is_output_missing(job)) report["is_output_missing"] = true;
  if (!lost_parts.contains(job.spec.index)) return report;
  for (const auto& [machine, indexes] : lost_parts.at(job.spec.index))
    report["lost_parts"].push_back({{"machine", machine}, {"indexes", indexes}});
  return report;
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
                        {"relative_speed", machine.relative_speed},
                        {"cost_seconds", machine.cost_seconds}});
  }
  return machines;
}

Json split_result(const Json& result, const Json& parameters) {
  for (const char* name : {"rows", "items", "ranks"}) {
    if (result.contains(name)) return result[name];
  }
  if (!result.contains("values")) return Json::array({result});
  Json rows = Json::array();
  for (size_t index = 0; index < result["values"].size(); ++index)
    rows.push_back({{"percentile", parameters.at("percentiles").at(index)}, {"value", result["values"][index]}});
  return rows;
}

}  // namespace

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

Json describe_batch(BatchRun& batch, bool has_details) {
  // The summary is read first, so a finished batch lists no running job.
  const BatchSummary summary = batch.get_summary();
  const bool is_finished = summary.end_unix_ms != 0;
  const double elapsed_seconds = get_elapsed_seconds(summary);
  const double progress = is_finished ? 1 : batch.measure_progress();
  std::map<JobIndex, PartPlacement> lost_parts;
  if (has_details || is_finished) lost_parts = batch.get_export_session().list_lost_parts();
  JobTable& table = batch.get_table();
  Json jobs = Json::array();
  for (const auto lock = table.lock_jobs(); JobEntry& job : table.list_jobs()) {
    if (has_details || is_finished) {
      jobs.push_back(get_job_report(batch, job, lost_parts));
    } else {
      jobs.push_back({{"name", job.spec.name},
                      {"state", job.lifecycle.has_ended() ? job.report["state"] : Json(kRunningStateName)}});
    }
  }
  return {{"version", 1},
          {"batch_id", summary.id},
          {"is_finished", is_finished},
          {"is_replayed", false},
          {"is_streaming", table.get_submission().is_streaming},
          {"submit_unix_ms", summary.submit_unix_ms},
          {"elapsed_seconds", elapsed_seconds},
          {"progress", progress},
          {"remaining_seconds",
           progress >= kMinProgressForEstimate ? Json(elapsed_seconds * (1 - progress) / progress) : Json()},
          {"io", summary.io_bytes},
          {"slow_machines", describe_slow_machines(summary)},
          {"jobs", std::move(jobs)}};
}

Json describe_job(BatchRun& batch, JobIndex index) {
  const auto lost_parts = batch.get_export_session().list_lost_parts();
  const auto lock = batch.get_table().lock_jobs();
  return get_job_report(batch, batch.get_table().get_job(index), lost_parts);
}

Json list_result_rows(BatchRun& batch) {
  JobTable& table = batch.get_table();
  Json rows = Json::array();
  Json null_row = {{"job", nullptr}, {"parameters", nullptr}};
  for (const auto lock = table.lock_jobs(); const JobEntry& job : table.list_jobs()) {
    if (!job.lifecycle.has_ended() || !job.lifecycle.has_succeeded()) continue;
    const Json& parameters = table.get_manifest_document()["jobs"][job.spec.index];
    const std::string parameters_text = format_json(parameters);
    for (Json& row : split_result(job.report["result"], parameters)) {
      for (const auto& [name, value] : row.items()) null_row[name] = nullptr;
      row["job"] = job.spec.name;
      row["parameters"] = parameters_text;
      rows.push_back(std::move(row));
    }
  }
  for (Json& row : rows) {
    Json full_row = null_row;
    full_row.update(row);
    row = std::move(full_row);
  }
  return rows;
}

}  // namespace tercet
