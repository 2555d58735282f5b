#include "coordinator/jobs/job_document.h"

#include <ranges>

#include "coordinator/storage_service.h"

namespace tercet {
namespace {

Json describe_round(const Stage& stage, const RoundReference& round, JobIndex job, int64_t submit_unix_ms) {
  const JobUsage usage = get_job_usage(stage, round, job);
  const uint64_t busiest_bytes =
      usage.worker_bytes.empty() ? 0 : std::ranges::max(usage.worker_bytes | std::views::values);
  const int64_t end_unix_ms = stage.usage.end_unix_ms != 0 ? stage.usage.end_unix_ms : get_unix_milliseconds();
  const int64_t start_unix_ms = stage.usage.start_unix_ms != 0 ? stage.usage.start_unix_ms : end_unix_ms;
  Json document = {{"name", round.name},
                   {"is_full_shuffle", round.is_full_shuffle},
                   {"job_count", round.job_count},
                   {"task_count", stage.get_tasks().size()},
                   {"finished_task_count", stage.get_reported_count()},
                   {"start_seconds", (start_unix_ms - submit_unix_ms) / 1e3},
                   {"duration_seconds", (end_unix_ms - start_unix_ms) / 1e3},
                   {"bytes_sent", usage.received_bytes},
                   {"network_bytes", usage.network_bytes},
                   {"bytes_spilled", usage.spilled_bytes},
                   {"busiest_worker_bytes", busiest_bytes},
                   {"busiest_worker_share", busiest_bytes / std::max(1.0, static_cast<double>(usage.received_bytes))},
                   {"parameter_bytes", stage.usage.parameter_bytes / round.job_count},
                   {"report_bytes", stage.usage.report_bytes / round.job_count},
                   {"retry_bytes", usage.retry_bytes},
                   {"retry_count", stage.usage.retry_count}};
  if (round.is_full_shuffle) {
    Json& worker_bytes = document["worker_bytes"] = Json::array();  // By worker index.
    for (const auto& [worker, size] : usage.worker_bytes) {
      while (worker_bytes.size() < worker) worker_bytes.push_back(0);
      worker_bytes.push_back(size);
    }
  }
  return document;
}

Json describe_part_job(const JobTable& table, JobIndex index) {
  const JobProgress& job = table.jobs[index];
  const bool has_ended = !job.document.is_null();
  const Json result = has_ended ? job.document.value("result", Json()) : job.parts ? job.parts->result : Json();
  Json document = {
      {"job_id", get_job_id(table.record.id, index)},
      {"name", table.manifest.jobs[index].name},
      {"state", has_ended ? job.document["state"]
                          : Json(job.parts && job.parts->is_publishing && !job.outcome ? "publishing" : "running")},
      {"layout", nullptr},
      {"part_count", nullptr},
      {"result", result},
      {"parts", Json::array()}};
  if (!job.parts) return document;
  const PartLayout& layout = job.parts->layout;
  document["layout"] = {
      {"schema", format_schema(layout.schema)}, {"has_sign", layout.has_sign}, {"has_rank", layout.has_rank}};
  document["part_count"] = result.is_null() ? Json(job.parts->part_count) : result["part_count"];
  return document;
}

Json describe_part(const JobParts& parts, size_t index, const SegmentInfo& info, std::span<const WorkerId> workers,
                   const Membership& membership) {
  Json replicas = Json::array();
  for (const WorkerId id : workers) {
    const std::optional<WorkerInfo> worker = membership.find_worker(id);
    if (!worker || worker->state == WorkerState::kDown) continue;
    replicas.push_back({{"address", worker->description.address}, {"machine", worker->description.machine}});
  }
  const RankOffsets offsets = parts.layout.has_rank ? parts.rank_offsets.at(index) : RankOffsets();
  return {{"index", index},
          {"size", info.size},
          {"record_count", info.record_count},
          {"first_rank", offsets.first_rank},
          {"record_offset", offsets.record_offset},
          {"replicas", replicas}};
}

}  // namespace

JobUsage get_job_usage(const Stage& stage, const RoundReference& round, JobIndex job) {
  const auto& jobs = stage.usage.jobs;
  JobUsage usage = jobs.contains(job) ? jobs.at(job) : JobUsage();
  if (!jobs.contains(kSharedJob)) return usage;
  const JobUsage& shared = jobs.at(kSharedJob);
  for (const auto field : {&JobUsage::input_bytes, &JobUsage::received_bytes, &JobUsage::network_bytes,
                           &JobUsage::spilled_bytes, &JobUsage::retry_bytes}) {
    usage.*field += shared.*field / round.job_count;
  }
  for (const auto& [worker, size] : shared.worker_bytes) usage.worker_bytes[worker] += size / round.job_count;
  return usage;
}

Json build_job_document(const JobTable& table, JobIndex index, const JobOutcome* outcome, Scheduler& scheduler) {
  const JobSpec& spec = table.manifest.jobs[index];
  const JobProgress& job = table.jobs[index];
  const auto dataset = table.record.datasets.find(spec.dataset);
  Json round_details = Json::array();
  uint64_t retry_bytes = 0;
  for (const RoundReference& round : job.rounds) {
    round_details.push_back(scheduler.inspect_stage(round.plan_id, round.stage, [&](const Stage& stage) {
      return describe_round(stage, round, index, table.record.submit_unix_ms);
    }));
    retry_bytes += round_details.back()["retry_bytes"].get<uint64_t>();
  }
  Json document = {{"name", spec.name},
                   {"job_id", get_job_id(table.record.id, index)},
                   {"kind", spec.kind},
                   {"state", outcome != nullptr ? outcome->state : "running"},
                   {"error", outcome != nullptr && !outcome->error.empty() ? Json(outcome->error) : Json()},
                   {"is_invalid", !job.estimate.invalid_reason.empty()},
                   {"snapshot",
                    {{"sequence", table.record.sequence},
                     {"record_count", dataset == table.record.datasets.end() ? 0 : dataset->second.record_count}}},
                   {"rounds",
                    {{"budget", spec.round_budget},
                     {"planned", job.estimate.planned_rounds},
                     {"used", job.get_used_round_count()},
                     {"full_shuffles", std::ranges::count_if(job.rounds, &RoundReference::is_full_shuffle)}}},
                   {"plan", job.estimate.plan_name},
                   {"elapsed_seconds", (get_unix_milliseconds() - table.record.submit_unix_ms) / 1e3},
                   {"retry_bytes", retry_bytes},
                   {"round_details", std::move(round_details)}};
  if (job.parts) {
    const RoundReference& round = job.parts->round;
    document["output_bytes"] = scheduler.inspect_stage(round.plan_id, round.stage, [](const Stage& stage) {
      uint64_t size = 0;
      for (const Stage::Task& task : stage.get_tasks()) size += task.part.info.size;
      return size;
    });
  }
  if (outcome != nullptr && outcome->state == "succeeded") document["result"] = outcome->result;
  return document;
}

Json describe_streamed_parts(const JobTable& table, JobIndex index, std::string_view held_mask, Scheduler& scheduler,
                             const Membership& membership) {
  const JobProgress& job = table.jobs[index];
  Json document = describe_part_job(table, index);
  if (job.outcome || !job.parts || (job.parts->layout.has_rank && job.parts->result.is_null())) return document;
  scheduler.inspect_stage(job.parts->round.plan_id, job.parts->round.stage, [&](const Stage& stage) {
    for (const auto [part_index, task] : std::views::enumerate(stage.get_tasks())) {
      const AttemptId attempt_id = stage.get_output(part_index);
      const bool is_held = part_index < std::ssize(held_mask) && held_mask[part_index] == '1';
      if (attempt_id == 0 || task.is_part_delivered || is_held) continue;
      const WorkerId worker = stage.get_attempts().at(attempt_id).worker;
      Json part = describe_part(*job.parts, part_index, task.part.info, {&worker, 1}, membership);
      part["attempt_id"] = attempt_id;
      if (!part["replicas"].empty()) document["parts"].push_back(std::move(part));
    }
  });
  return document;
}

Json describe_stored_parts(const JobTable& table, JobIndex index, StorageService& storage,
                           const Membership& membership) {
  const JobProgress& job = table.jobs[index];
  Json document = describe_part_job(table, index);
  const std::string job_id = document["job_id"];
  check_input(document["state"] == "succeeded", "job {} has state={}; only a job that succeeded has output", job_id,
              document["state"].get<std::string>());
  check_input(job.parts.has_value(), "job {} has no parts; a sort, or components with membership, has", job_id);
  check_input(!table.record.is_streaming, "job {} was exported by `run --output`, which stores no second copy", job_id);
  const auto segments = storage.find_output(job_id);
  if (!segments) throw_error(ErrorCode::kNotFound, "the output of job {} was deleted or has expired", job_id);
  const auto replicas =
      storage.list_replicas(std::ranges::to<std::vector>(std::views::transform(*segments, &SegmentInfo::id)));
  for (const auto [part_index, segment] : std::views::enumerate(*segments)) {
    document["parts"].push_back(describe_part(*job.parts, part_index, segment, replicas[part_index], membership));
    document["parts"].back()["segment_id"] = segment.id;
  }
  return document;
}

}  // namespace tercet
