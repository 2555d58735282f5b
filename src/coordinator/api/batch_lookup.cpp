#include "coordinator/api/batch_lookup.h"

#include "base/number.h"

namespace tercet {
namespace {

bool has_submit_time(const BatchRun& batch, std::optional<int64_t> submit_unix_ms) {
  return !submit_unix_ms || submit_unix_ms == batch.get_table().get_submission().submit_unix_ms;
}

// An index with leading zeros counts only if no job has that name.
std::set<JobIndex> match_jobs(const Manifest& manifest, const std::string& suffix) {
  std::set<JobIndex> indexes;
  if (manifest.job_indexes.contains(suffix)) indexes.insert(manifest.job_indexes.at(suffix));
  const auto index = try_parse_number<JobIndex>(suffix);
  if (index && *index < manifest.jobs.size() && (indexes.empty() || suffix == std::to_string(*index)))
    indexes.insert(*index);
  return indexes;
}

// Names `job` by another ID than `ambiguous_id`.
std::string describe_match(const JobHandle& job, const std::string& ambiguous_id) {
  const JobTable& table = job.batch->get_table();
  std::string job_id = get_unambiguous_job_id(table.get_submission().id, table.get_manifest(), job.index);
  if (job_id == ambiguous_id) job_id.insert(job_id.rfind('.') + 1, "0");
  return format_text("{} for the job named {:?}", job_id, table.get_manifest().jobs[job.index].name);
}

}  // namespace

std::shared_ptr<BatchRun> find_batch(BatchService& batches, const std::string& batch_id,
                                     std::optional<int64_t> submit_unix_ms) {
  auto batch = batches.get_batch(batch_id);
  if (submit_unix_ms == 0)  // The client's lookup found no batch.
    throw_error(ErrorCode::kNotFound, "batch \"{}\" did not exist yet when the command started; repeat the command",
                batch_id);
  if (!has_submit_time(*batch, submit_unix_ms)) {
    throw_error(ErrorCode::kNotFound, "batch \"{}\" with submit_unix_ms={} was deleted; another batch now has its ID",
                batch_id, *submit_unix_ms);
  }
  return batch;
}

JobHandle find_job(BatchService& batches, const std::string& job_id, std::optional<int64_t> submit_unix_ms) {
  std::vector<JobHandle> matches;
  // Both a batch ID and a job name can contain dots.
  for (size_t separator = job_id.size(); separator-- > 0;) {
    if (job_id[separator] != '.' || !batches.has_batch(job_id.substr(0, separator))) continue;
    const auto batch = batches.get_batch(job_id.substr(0, separator));
    if (!has_submit_time(*batch, submit_unix_ms)) continue;
    for (const JobIndex index : match_jobs(batch->get_table().get_manifest(), job_id.substr(separator + 1)))
      matches.push_back({.batch = batch, .index = index});
  }
  if (matches.empty()) {
    throw_error(ErrorCode::kNotFound,
                "job \"{}\" does not exist or has expired; a job ID has the form BATCH_ID.INDEX or BATCH_ID.JOB_NAME",
                job_id);
  }
  if (matches.size() > 1) {
    throw_error(ErrorCode::kInvalidInput, "job ID \"{}\" is ambiguous; use {}, or {}", job_id,
                describe_match(matches[0], job_id), describe_match(matches[1], job_id));
  }
  return matches[0];
}

}  // namespace tercet
