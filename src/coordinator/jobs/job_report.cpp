#include "coordinator/jobs/job_report.h"

#include "planning/reuse_context.h"
#include "planning/time_pruning.h"

namespace tercet {
namespace {

// Returns the start of the job's and the batch's filter as written. Either can take 128 KiB.
std::string describe_filter(const Json& manifest, const JobSpec& spec) {
  const auto read_filter = [&](const Json& owner) -> std::string_view {
    const auto filter = owner.find("where");
    if (filter == owner.end()) return {};
    if (!filter->is_object()) return filter->is_string() ? filter->get_ref<const std::string&>() : std::string_view();
    return filter->contains(spec.dataset) ? filter->at(spec.dataset).get_ref<const std::string&>() : std::string_view();
  };
  const std::string_view where = spec.where.empty() ? "" : read_filter(manifest.at("jobs").at(spec.index));
  const std::string_view batch_where = spec.batch_where.empty() ? "" : read_filter(manifest);
  const std::string text = where.empty() || batch_where.empty() ? format_text("{}{}", where, batch_where)
                                                                : format_text("({}) and ({})", where, batch_where);
  const std::string start = format_text("{:.200}", text);
  return start == text ? text : start + "...";
}

// A round can read the output of an earlier round's scan, but it starts no sooner than `previous_end_seconds`.
// The retry_bytes of a running job omit the provisional charge, which can fall.
Json describe_round(const BudgetRound& round, JobIndex job, int64_t submit_unix_ms, double previous_end_seconds,
                    size_t planned_worker_count, bool is_running) {
  const int64_t now_unix_ms = get_unix_milliseconds();
  StageMeasurement total{.start_unix_ms = now_unix_ms};
  size_t task_count = 0;
  size_t reported_count = 0;
  uint64_t provisional_bytes = 0;
  for (const RoundStage& stage : round.stages) {
    if (!stage.has_job(job)) continue;
    const StageMeasurement& measurement = stage.get_meter().get_measurement();
    task_count += stage.get_status().task_count;
    reported_count += stage.get_status().reported_count;
    total.parameter_bytes += measurement.parameter_bytes / stage.get_jobs().size();
    total.report_bytes += measurement.report_bytes / stage.get_jobs().size();
    if (is_running) provisional_bytes += stage.get_meter().get_provisional_bytes(job);
    total.retry_count += measurement.retry_count;
    const int64_t end_unix_ms = measurement.end_unix_ms != 0 ? measurement.end_unix_ms : now_unix_ms;
    total.end_unix_ms = std::max(total.end_unix_ms, end_unix_ms);
    total.start_unix_ms =
        std::min(total.start_unix_ms, measurement.start_unix_ms != 0 ? measurement.start_unix_ms
                                                                     : std::min(round.open_unix_ms, end_unix_ms));
  }
  const int64_t previous_end_unix_ms = submit_unix_ms + std::llround(previous_end_seconds * 1e3);
  total.start_unix_ms = std::min(std::max(total.start_unix_ms, previous_end_unix_ms), total.end_unix_ms);
  const JobMeasurement usage = round.measure_job(job);
  const double busiest_share = usage.busiest_worker_bytes / std::max<double>(1, usage.received_bytes);
  // Workers that joined after the submission can have taken part.
  const size_t worker_count = std::max<size_t>(
      planned_worker_count, std::ranges::count_if(usage.worker_bytes, [](uint64_t size) { return size > 0; }));
  Json document = {{"name", round.name},
                   {"is_full_shuffle", round.is_full_shuffle(job)},
                   {"job_count", round.stages.front().get_jobs().size()},
                   {"task_count", task_count},
                   {"finished_task_count", reported_count},
                   {"start_seconds", (total.start_unix_ms - submit_unix_ms) / 1e3},
                   {"duration_seconds", (total.end_unix_ms - total.start_unix_ms) / 1e3},
                   {"bytes_sent", usage.received_bytes},
                   {"network_bytes", usage.network_bytes},
                   {"bytes_spilled", usage.spilled_bytes},
                   {"busiest_worker_bytes", usage.busiest_worker_bytes},
                   {"busiest_worker_share", busiest_share},
                   {"worker_count", worker_count},
                   {"skew", busiest_share * worker_count},
                   {"parameter_bytes", total.parameter_bytes},
                   {"report_bytes", total.report_bytes},
                   {"retry_bytes", usage.retry_bytes - provisional_bytes},
                   {"retry_count", total.retry_count}};
  if (round.is_full_shuffle(job)) document["worker_bytes"] = usage.worker_bytes;
  return document;
}

}  // namespace

Json build_job_report(const JobTable& table, JobEntry& job, bool has_outcome, Scheduler& scheduler) {
  const JobSpec& spec = job.spec;
  const BatchSubmission& submission = table.get_submission();
  const std::optional<PlanningInputs>& inputs = table.get_planning_inputs();
  Json round_details = Json::array();
  Json stall_reason;
  double end_seconds = 0;
  uint64_t retry_bytes = job.discarded_work.retry_bytes;
  uint32_t full_shuffle_count = 0;
  uint32_t window_count = job.estimate.window_count;
  for (const auto& round : job.rounds) {
    for (RoundStage& stage : round->stages) {
      stage.poll_usage(scheduler);
      if (!has_outcome && !stage.get_status().stall_reason.empty()) stall_reason = stage.get_status().stall_reason;
    }
    round_details.push_back(describe_round(*round, spec.index, submission.submit_unix_ms, end_seconds,
                                           inputs->cluster.worker_count, !has_outcome));
    end_seconds =
        round_details.back()["start_seconds"].get<double>() + round_details.back()["duration_seconds"].get<double>();
    retry_bytes += round_details.back()["retry_bytes"].get<uint64_t>();
    if (!round->is_full_shuffle(spec.index)) continue;
    ++full_shuffle_count;
    window_count = round->window_count;
  }
  const JobOutcome& outcome = job.lifecycle.get_outcome();
  const bool has_dataset = inputs && inputs->datasets.contains(spec.dataset);
  Json report = {{"name", spec.name},
                 {"job_id", get_unambiguous_job_id(submission.id, table.get_manifest(), spec.index)},
                 {"kind", spec.kind},
                 {"dataset", spec.dataset},
                 {"state", has_outcome ? get_outcome_name(outcome.kind) : kRunningStateName},
                 {"error", has_outcome && !outcome.error.empty() ? Json(outcome.error) : Json()},
                 {"is_invalid", !job.estimate.invalid_reason.empty()},
                 {"stall_reason", stall_reason},
                 {"seed", spec.seed},
                 {"snapshot",
                  {{"sequence", submission.sequence},
                   {"record_count", has_dataset ? inputs->datasets.at(spec.dataset).record_count : 0}}},
                 {"rounds",
                  {{"budget", spec.round_budget},
                   {"planned", job.estimate.planned_rounds},
                   {"used", job.lifecycle.get_used_round_count()},
                   {"full_shuffles", full_shuffle_count}}},
                 {"plan", job.estimate.plan_name},
                 {"elapsed_seconds", (get_unix_milliseconds() - submission.submit_unix_ms) / 1e3},
                 {"retry_bytes", retry_bytes},
                 {"round_details", std::move(round_details)}};
  if (spec.has_filter()) report["filter"] = describe_filter(table.get_manifest_document(), spec);
  if (job.estimate.window_count > 0) report["window_count"] = window_count;
  if (job.parts) {
    uint64_t output_bytes = 0;
    for (const StoredSegment& segment : job.parts->list_segments(scheduler)) output_bytes += segment.info.size;
    report["output_bytes"] = output_bytes;
  }
  report.update(job.report_fields);
  if (!has_outcome || !job.lifecycle.has_succeeded()) return report;
  for (const std::string& name : get_job_kind(spec.kind).reported_fields) report[name] = spec.fields.at(name);
  if (job.reuse)
    report["reuse"] = format_reuse(job.reuse->reused_record_count, job.reuse->scanned_record_count, job.reuse->reason);
  if (spec.is_incremental && has_dataset && !report.contains("reuse")) {
    const DatasetProfile& dataset = inputs->datasets.at(spec.dataset);
    TimePruner pruner(dataset);
    const double share = pruner.estimate_scanned_share(pruner.get_job_bounds(spec));
    report["reuse"] = format_reuse(0, std::llround(share * static_cast<double>(dataset.record_count)),
                                   format_text("this {} job cannot keep work for later batches", spec.kind));
  }
  report["result"] = outcome.result;
  return report;
}

double measure_job_progress(const JobEntry& job, Scheduler& scheduler) {
  if (job.lifecycle.get_state() != JobState::kRunning) return 1;
  // Beside the full shuffle of a job with parts, its other rounds are negligible.
  const bool counts_only_shuffles = job.spec.has_parts && job.estimate.full_shuffle_count > 0;
  double completed_round_count = 0;
  for (const auto& round : job.rounds) {
    if (counts_only_shuffles && !round->is_full_shuffle(job.spec.index)) continue;
    for (const RoundStage& stage : round->stages)
      completed_round_count += stage.measure_progress(scheduler) / round->window_count;
  }
  const uint32_t round_count = counts_only_shuffles ? job.estimate.full_shuffle_count : job.estimate.planned_rounds;
  return std::min(1.0, completed_round_count / std::max(round_count, 1U));
}

}  // namespace tercet
