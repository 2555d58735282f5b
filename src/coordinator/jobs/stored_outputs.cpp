#include "coordinator/jobs/stored_outputs.h"

#include <spdlog/spdlog.h>

#include "coordinator/storage_service.h"

namespace tercet {
namespace {

constexpr char kSeparator = '/';  // No batch ID has this character.

// A job of an earlier release could succeed with the output of a deleted batch that had the same ID.
bool matches_report(const JobEntry& job, const std::vector<SegmentInfo>& segments) {
  if (!job.lifecycle.has_succeeded() || !job.parts) return false;
  uint64_t size = 0;
  uint64_t record_count = 0;
  for (const SegmentInfo& segment : segments) {
    size += segment.size;
    record_count += segment.record_count;
  }
  return segments.size() == job.parts->get_part_count() && job.report.at("output_bytes") == size &&
         job.parts->get_result().value("record_count", record_count) == record_count;
}

}  // namespace

std::string get_instance_name(const BatchSubmission& submission) {
  return submission.id + kSeparator + submission.instance_id;
}

std::string get_output_id(const BatchSubmission& submission, JobIndex index) {
  return get_instance_name(submission) + kSeparator + std::to_string(index);
}

void delete_batch_outputs(StorageService& storage, const std::string& batch_id) {
  for (const std::string& output_id : storage.list_outputs(batch_id + kSeparator)) storage.delete_output(output_id);
}

void collect_outputs(StorageService& storage,
                     const std::function<bool(const std::string& batch_id, JobIndex index)>& is_owned) {
  for (const std::string& id : storage.list_outputs("")) {
    if (id.contains(kSeparator) &&
        is_owned(id.substr(0, id.find(kSeparator)), std::stoul(id.substr(id.rfind(kSeparator) + 1)))) {
      continue;
    }
    storage.delete_output(id);
    spdlog::info("output_collected output={}", id);
  }
}

void migrate_outputs(StorageService& storage,
                     const std::function<std::unique_ptr<JobTable>(const std::string& batch_id)>& load_table) {
  std::map<std::string, std::vector<JobIndex>> jobs_by_batch;
  for (const std::string& output_id : storage.list_outputs("")) {
    if (output_id.contains(kSeparator)) continue;
    const auto [batch_id, index] = parse_job_id(output_id);
    jobs_by_batch[batch_id].push_back(index);
  }
  for (const auto& [batch_id, indexes] : jobs_by_batch) {
    const std::unique_ptr<JobTable> table = load_table(batch_id);
    // Only a batch of this release has planning inputs.
    if (!table || table->get_planning_inputs() || table->get_submission().is_streaming) continue;
    for (const JobIndex index : indexes) {
      const std::string job_id = get_job_id(batch_id, index);
      const JobEntry* job = table->find_job(index);
      const auto segments = storage.find_output(job_id);
      if (job != nullptr && segments && matches_report(*job, *segments))
        storage.rename_output(job_id, get_output_id(table->get_submission(), index));
    }
  }
}

}  // namespace tercet
