#include "coordinator/jobs/batch_run.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/failpoint.h"
#include "base/number.h"
#include "coordinator/jobs/job_document.h"
#include "coordinator/jobs/plan_run.h"
#include "coordinator/storage_service.h"

namespace tercet {
namespace {

constexpr Duration kSupervisionInterval = 50ms;
constexpr auto kMaxSupervisionPausePerJob = 250us;
constexpr Duration kMaxWait = 30s;
// A streaming job waits this many stall timeouts for a client to reattach.
constexpr double kExporterTimeoutFactor = 10;

bool has_ended(const JobProgress& job) { return !job.document.is_null(); }

}  // namespace

std::pair<std::string, JobIndex> parse_job_id(const std::string& job_id) {
  const size_t separator = job_id.rfind('.');
  const auto index = try_parse_number<JobIndex>(job_id.substr(separator + 1));
  if (separator == std::string::npos || !index) {
    throw_error(ErrorCode::kNotFound, "\"{}\" is not a job ID of the form BATCH_ID.INDEX", job_id);
  }
  return {job_id.substr(0, separator), *index};
}

BatchRun::BatchRun(const LeaderServices& services, BatchSubmission record, const std::vector<JobRecord>& ended_jobs,
                   int64_t end_unix_ms)
    : services_(services), table_(std::make_shared<JobTable>(std::move(record))), end_unix_ms_(end_unix_ms) {
  stored_bytes_ = table_->record.manifest_text.size() + 8 * kKiB * table_->record.datasets.size();
  for (const JobRecord& ended_job : ended_jobs) {
    JobProgress& job = table_->jobs.at(ended_job.index);
    job.document = Json::parse(ended_job.document_text);
    job.outcome = JobOutcome{job.document["state"]};
    if (ended_job.part_layout) job.parts = {.layout = *ended_job.part_layout, .rank_offsets = ended_job.rank_offsets};
    stored_bytes_ += ended_job.document_text.size();
  }
}

void BatchRun::start_plans(bool is_resumed) {
  const BatchSubmission& record = table_->record;
  PlanningResult planning = plan_batch(table_->manifest, record.datasets, record.cluster);
  std::map<std::string, std::shared_ptr<const DatasetSnapshot>> snapshots;
  std::string snapshot_error = "its snapshot no longer exists";
  for (const auto& [name, profile] : record.datasets) {
    try {
      snapshots[name] = services_.storage.pin_snapshot(name, record.sequence);
    } catch (const Error& error) {  // A batch that is resumed from a rolled-back etcd must not stop the leader.
      if (!is_resumed) throw;
      snapshots[name] = nullptr;
      snapshot_error = error.what();
    }
  }
  if (!is_resumed) BatchStore(services_.store).write_batch(record, get_summary());
  evaluate_failpoint("batch.after_submit");

  std::unique_lock lock(table_->mutex);
  for (auto& [index, estimate] : planning.estimates) {
    if (!estimate.invalid_reason.empty()) table_->end_job(index, {"failed", estimate.invalid_reason});
    if (!estimate.refusal_reason.empty()) table_->end_job(index, {"refused", estimate.refusal_reason});
    table_->jobs[index].estimate = std::move(estimate);
  }
  for (auto&& [plan_index, plan] : std::views::enumerate(planning.plans)) {
    if (std::ranges::all_of(plan.jobs, [&](JobIndex index) { return table_->jobs[index].outcome.has_value(); }))
      continue;
    const auto& snapshot = snapshots.at(table_->manifest.jobs[plan.jobs[0]].dataset);
    if (!snapshot) {
      for (const JobIndex index : plan.jobs) table_->end_job_with_error(index, "aborted", snapshot_error);
      continue;
    }
    lock.unlock();
    auto run = std::make_unique<PlanRun>(table_, std::move(plan), plan_index, snapshot, services_.scheduler,
                                         services_.store, is_resumed);
    std::thread([run = std::move(run)] { run->run_plan(); }).detach();
    lock.lock();
  }
}

void BatchRun::supervise_jobs() {
  while (true) {
    const uint64_t version = table_->signal->get_version();
    const auto start_time = Clock::now();
    std::unique_lock lock(table_->mutex);
    for (JobIndex index = 0; index < table_->jobs.size(); ++index) check_job(index, lock);
    const auto check_duration = Clock::now() - start_time;
    store_outcomes(lock);
    if (end_unix_ms_ != 0) return;
    lock.unlock();
    // A large batch changes constantly; this bounds the supervisor's share of a core. One slow check, such as a
    // preempted one, must not delay a small batch.
    if (check_duration > 50us) {
      std::this_thread::sleep_for(
          std::min<Clock::duration>({50 * check_duration, table_->jobs.size() * kMaxSupervisionPausePerJob, 20ms}));
    }
    table_->signal->wait_for_change(version, kSupervisionInterval);
  }
}

void BatchRun::check_job(JobIndex index, std::unique_lock<std::mutex>& lock) {
  JobProgress& job = table_->jobs[index];
  if (job.outcome) return;
  const double exporter_timeout_seconds = kExporterTimeoutFactor * table_->manifest.stall_timeout_seconds;
  if (job.parts && table_->record.is_streaming && get_seconds_since(export_request_time_) > exporter_timeout_seconds) {
    return table_->end_job_with_error(
        index, "aborted", std::format("no client has fetched its parts for {} seconds", exporter_timeout_seconds));
  }
  // The manifest may already be on disk, so nothing else may end the job now.
  if (job.parts && job.parts->is_publishing) return;
  const double deadline_seconds = table_->manifest.jobs[index].deadline_seconds;
  if (deadline_seconds > 0 && (get_unix_milliseconds() - table_->record.submit_unix_ms) / 1e3 > deadline_seconds) {
    return table_->end_job_with_error(index, "aborted", std::format("it passed deadline_seconds={}", deadline_seconds));
  }
  check_rounds(index, lock);
  if (!job.outcome && job.parts && !job.parts->result.is_null()) commit_parts(index, lock);
}

void BatchRun::check_rounds(JobIndex index, std::unique_lock<std::mutex>& lock) {
  JobProgress& job = table_->jobs[index];
  for (const RoundReference& round : job.rounds) {
    const auto failure =
        services_.scheduler.inspect_stage(round.plan_id, round.stage, [](const Stage& stage) { return stage.failure; });
    if (failure) return table_->end_job_with_error(index, failure->is_abort ? "aborted" : "failed", failure->message);
  }
  if (!charge_retries(index) || job.outcome) return;
  const uint32_t charge = job.charged_round_count;
  lock.unlock();
  job.ledger->raise_charge(index, charge);
  lock.lock();
}

bool BatchRun::charge_retries(JobIndex index) {
  JobProgress& job = table_->jobs[index];
  uint64_t charge = 0;
  for (const RoundReference& round : job.rounds) {
    if (!round.is_full_shuffle) continue;
    services_.scheduler.inspect_stage(round.plan_id, round.stage, [&](const Stage& stage) {
      if (stage.usage.retry_count == 0) return;
      const JobUsage usage = get_job_usage(stage, round, index);
      if (usage.input_bytes > 0) charge += usage.retry_bytes / usage.input_bytes;
    });
  }
  if (charge <= job.charged_round_count) return false;
  const uint32_t budget = table_->manifest.jobs[index].round_budget;
  job.charged_round_count = std::min<uint64_t>(charge, budget - job.rounds.size());
  if (job.charged_round_count < charge) {
    job.outcome.reset();
    table_->end_job_with_error(
        index, "aborted",
        std::format("retries repeated its full shuffle {} times, which is past the budget of rounds={}", charge,
                    budget));
  }
  return true;
}

void BatchRun::commit_parts(JobIndex index, std::unique_lock<std::mutex>& lock) {
  JobParts& parts = *table_->jobs[index].parts;
  std::vector<StoredSegment> segments;
  const bool is_delivered =
      services_.scheduler.inspect_stage(parts.round.plan_id, parts.round.stage, [&](const Stage& stage) {
        if (!(stage.is_settled() || parts.is_staged) || stage.is_cancelled) return false;
        for (const Stage::Task& task : stage.get_tasks()) segments.push_back(task.part);
        return true;
      });
  if (!is_delivered) return;
  if (table_->record.is_streaming) {
    parts.is_publishing = true;
    return table_->signal->notify_change();
  }
  lock.unlock();
  evaluate_failpoint("job.before_commit_output");
  std::vector<size_t> lost_indexes;
  try {
    lost_indexes = services_.storage.commit_output(get_job_id(table_->record.id, index), segments);
  } catch (const Error& error) {
    lock.lock();
    return table_->end_job_with_error(index, "aborted", error.what());
  }
  for (const size_t part_index : lost_indexes)
    services_.scheduler.invalidate_part(parts.round.plan_id, parts.round.stage, part_index, 0);
  lock.lock();
  if (lost_indexes.empty()) table_->end_job(index, {.state = "succeeded", .result = parts.result});
}

void BatchRun::store_outcomes(std::unique_lock<std::mutex>& lock) {
  std::vector<JobRecord> records;
  std::vector<Json> documents;
  std::vector<JobIndex> abandoned_outputs;
  for (const auto [index, job] : std::views::enumerate(table_->jobs)) {
    if (!job.outcome || has_ended(job)) continue;
    // A plan can finish a job between two checks. An export is checked before its manifest is written.
    if (job.outcome->state == "succeeded" && !job.parts) charge_retries(index);
    documents.push_back(build_job_document(*table_, index, &*job.outcome, services_.scheduler));
    JobRecord& record = records.emplace_back(index, format_json(documents.back()));
    stored_bytes_ += record.document_text.size();
    if (!job.parts) continue;
    record.part_layout = job.parts->layout;
    record.rank_offsets = job.parts->rank_offsets;
    if (job.outcome->state != "succeeded" && !table_->record.is_streaming) abandoned_outputs.push_back(index);
  }
  const bool is_last =
      std::ranges::all_of(table_->jobs, [](const JobProgress& job) { return job.outcome.has_value(); });
  if (records.empty() && !is_last) return;
  BatchSummary summary = build_summary();
  for (const Json& document : documents) ++summary.state_counts[document["state"]];
  summary.state_counts["running"] -= documents.size();
  if (summary.state_counts["running"] == 0) summary.state_counts.erase("running");
  if (is_last) summary.end_unix_ms = get_unix_milliseconds();

  lock.unlock();
  evaluate_failpoint("job.before_store_outcome");
  try {
    for (const JobIndex index : abandoned_outputs) services_.storage.delete_output(get_job_id(summary.id, index));
  } catch (const Error& error) {  // The leader has stopped serving, and `cluster recover` discards all output.
    spdlog::warn("output_not_deleted batch={} error={:?}", summary.id, std::string_view(error.what()));
  }
  BatchStore(services_.store).write_jobs(records, summary);
  evaluate_failpoint("job.after_store_outcome");
  if (is_last)
    spdlog::info("batch_ended batch={} milliseconds={}", summary.id, summary.end_unix_ms - summary.submit_unix_ms);
  lock.lock();
  for (auto&& [record, document] : std::views::zip(records, documents))
    table_->jobs[record.index].document = std::move(document);
  end_unix_ms_ = summary.end_unix_ms;
  table_->signal->notify_change();
}

BatchSummary BatchRun::build_summary() const {
  const BatchSubmission& record = table_->record;
  BatchSummary summary{
      record.id,    record.sequence, record.submit_unix_ms, end_unix_ms_, table_->manifest.retention_seconds,
      stored_bytes_};
  for (const auto [index, job] : std::views::enumerate(table_->jobs)) {
    ++summary.state_counts[has_ended(job) ? job.document["state"].get<std::string>() : "running"];
    if (job.parts && !record.is_streaming) summary.output_jobs.push_back(index);
  }
  return summary;
}

BatchSummary BatchRun::get_summary() {
  const std::scoped_lock lock(table_->mutex);
  return build_summary();
}

bool BatchRun::wait_until(const std::function<bool()>& is_done, Duration timeout) {
  const auto deadline = Clock::now() + std::min(timeout, kMaxWait);
  while (true) {
    const uint64_t version = table_->signal->get_version();
    if (const std::scoped_lock lock(table_->mutex); is_done()) return true;
    if (Clock::now() >= deadline) return false;
    table_->signal->wait_for_change(version, std::chrono::ceil<Duration>(deadline - Clock::now()));
  }
}

void BatchRun::wait_for_jobs(size_t ended_count, Duration timeout) {
  wait_until(
      [&] {
        return end_unix_ms_ != 0 || static_cast<size_t>(std::ranges::count_if(table_->jobs, has_ended)) > ended_count;
      },
      timeout);
}

Json BatchRun::describe_batch(bool has_details) {
  const std::scoped_lock lock(table_->mutex);
  const BatchSubmission& record = table_->record;
  Json jobs = Json::array();
  for (const auto [index, job] : std::views::enumerate(table_->jobs)) {
    if (has_details || end_unix_ms_ != 0) {
      jobs.push_back(has_ended(job) ? job.document : build_job_document(*table_, index, nullptr, services_.scheduler));
    } else {
      jobs.push_back({{"name", table_->manifest.jobs[index].name},
                      {"state", has_ended(job) ? job.document["state"] : Json("running")}});
    }
  }
  return {
      {"version", 1},
      {"batch_id", record.id},
      {"is_finished", end_unix_ms_ != 0},
      {"is_streaming", record.is_streaming},
      {"submit_unix_ms", record.submit_unix_ms},
      {"elapsed_seconds", ((end_unix_ms_ != 0 ? end_unix_ms_ : get_unix_milliseconds()) - record.submit_unix_ms) / 1e3},
      {"jobs", std::move(jobs)}};
}

void BatchRun::check_job_index(JobIndex index) const {
  if (index >= table_->jobs.size())
    throw_error(ErrorCode::kNotFound, "job {} does not exist", get_job_id(table_->record.id, index));
}

Json BatchRun::describe_job(JobIndex index) {
  check_job_index(index);
  const std::scoped_lock lock(table_->mutex);
  const JobProgress& job = table_->jobs[index];
  return has_ended(job) ? job.document : build_job_document(*table_, index, nullptr, services_.scheduler);
}

Json BatchRun::describe_output(JobIndex index) {
  check_job_index(index);
  const std::scoped_lock lock(table_->mutex);
  return describe_stored_parts(*table_, index, services_.storage, services_.membership);
}

Json BatchRun::build_rerun_manifest() {
  const std::scoped_lock lock(table_->mutex);
  check_input(end_unix_ms_ != 0, "batch \"{}\" is still running", table_->record.id);
  Json manifest = Json::parse(table_->record.manifest_text);
  Json jobs = Json::array();
  for (const auto [index, job] : std::views::enumerate(table_->jobs)) {
    if (job.outcome->state != "succeeded") jobs.push_back(manifest["jobs"][index]);
  }
  manifest["jobs"] = jobs;
  remove_unused_filters(manifest);
  return manifest;
}

void BatchRun::cancel_jobs(std::optional<JobIndex> only_index) {
  if (only_index) check_job_index(*only_index);
  const auto indexes =
      std::views::iota(size_t{only_index.value_or(0)}, only_index ? *only_index + size_t{1} : table_->jobs.size());
  const bool have_ended = wait_until(
      [&] {
        for (const size_t index : indexes) {
          const auto& parts = table_->jobs[index].parts;
          // A connected exporter is about to publish the job.
          if (parts && parts->is_publishing && Clock::now() - export_request_time_ < 10s) continue;
          table_->end_job_with_error(index, "aborted", "cancelled");
        }
        return std::ranges::all_of(indexes, [&](size_t index) { return has_ended(table_->jobs[index]); });
      },
      2s);
  if (!have_ended) throw Error(ErrorCode::kUnavailable, "the cancellation is not durable yet");
}

Json BatchRun::exchange_parts(const Json& request) {
  check_input(table_->record.is_streaming, "batch \"{}\" stores its output; use `tercet export`", table_->record.id);
  std::unique_lock lock(table_->mutex);
  export_request_time_ = Clock::now();
  for (const bool is_exported : {true, false}) {
    for (const Json& part : request.value(is_exported ? "exported" : "unreadable", Json::array())) {
      const JobIndex job_index = parse_job_id(part.at("job_id")).second;
      check_job_index(job_index);
      JobProgress& job = table_->jobs[job_index];
      const uint32_t index = part.at("index");
      // A new leader's replay may not have reached the round. It then lists the part again.
      if (job.outcome || !job.parts || index >= job.parts->part_count) continue;
      const RoundReference& round = job.parts->round;
      if (is_exported) {
        services_.scheduler.acknowledge_part(round.plan_id, round.stage, index);
      } else {
        services_.scheduler.invalidate_part(round.plan_id, round.stage, index, part.value("attempt_id", AttemptId{0}));
        job.parts->is_publishing = false;
      }
      table_->signal->notify_change();
    }
  }
  std::map<JobIndex, std::string> held_masks;
  for (const Json& entry : request.value("held", Json::array())) {
    const JobIndex job_index = parse_job_id(entry.at("job_id")).second;
    check_job_index(job_index);
    held_masks[job_index] = entry.at("mask");
    JobProgress& job = table_->jobs[job_index];
    if (job.outcome || !job.parts) continue;
    services_.scheduler.lift_part_limit(job.parts->round.plan_id, job.parts->round.stage);
    const bool is_staged = entry.at("is_complete");
    if (std::exchange(job.parts->is_staged, is_staged) == is_staged) continue;
    job.parts->is_publishing &= is_staged;
    table_->signal->notify_change();
  }
  lock.unlock();
  table_->signal->wait_for_change(request.value("version", uint64_t{0}),
                                  std::min(Duration(request.value("wait_ms", 0)), kMaxWait));
  lock.lock();
  Json response = {{"version", table_->signal->get_version()}, {"jobs", Json::array()}};
  for (const JobSpec& job : table_->manifest.jobs) {
    if (!job.has_parts) continue;
    response["jobs"].push_back(
        describe_streamed_parts(*table_, job.index, held_masks[job.index], services_.scheduler, services_.membership));
  }
  return response;
}

void BatchRun::publish_job(JobIndex index, const std::string& error) {
  check_job_index(index);
  check_input(table_->record.is_streaming && table_->manifest.jobs[index].has_parts, "job {} streams no parts",
              get_job_id(table_->record.id, index));
  const bool is_durable = wait_until(
      [&] {
        JobProgress& job = table_->jobs[index];
        if (!error.empty()) table_->end_job_with_error(index, "failed", "export failed: " + error);
        // After a leader change the replay must verify the parts again, but need not see them exported again.
        if (job.parts && !job.parts->result.is_null())
          table_->end_job(index, {.state = "succeeded", .result = job.parts->result});
        return has_ended(job);
      },
      2s);
  if (!is_durable) throw Error(ErrorCode::kUnavailable, "the job is not ready to be published");
}

}  // namespace tercet
