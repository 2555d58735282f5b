#include "coordinator/jobs/stored_outputs.h"

#include <spdlog/spdlog.h>

#include "coordinator/storage_service.h"
#include "migrations/batch_migration.h"

namespace tercet {
namespace {

constexpr char kSeparator = '/';  // No batch ID has this character.

}  // namespace

std::string get_instance_name(const BatchSubmission& submission) {
  return submission.id + kSeparator + submission.instance_id;
}

std::string get_output_id(const BatchSubmission& submission, JobIndex index) {
  return get_instance_name(submission) + kSeparator + std::to_string(index);
}

std::set<std::string> list_batch_outputs(StorageService& storage, const std::string& batch_id) {
  return storage.list_outputs(batch_id + kSeparator);
}

void delete_batch_outputs(StorageService& storage, const std::string& batch_id) {
  for (const std::string& output_id : list_batch_outputs(storage, batch_id)) storage.delete_output(output_id);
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

void migrate_outputs(StorageService& storage, BatchStore& store) {
  std::set<std::string> batch_ids;
  for (const std::string& output_id : storage.list_outputs("")) {
    if (!output_id.contains(kSeparator)) batch_ids.insert(parse_job_id(output_id).first);
  }
  for (const std::string& batch_id : batch_ids) {
    const std::vector<JobRecord> jobs = store.read_jobs(batch_id);
    if (jobs.empty()) continue;
    const BatchSubmission submission = store.read_batch(batch_id);
    // Only a batch of release 0.4.0 or later has planning inputs.
    if (try_decode_planning_inputs(submission.planning_inputs) || submission.is_streaming) continue;
    for (const JobRecord& job : jobs) {
      const std::string job_id = get_job_id(batch_id, job.index);
      if (const auto segments = storage.find_output(job_id); segments && describes_output(job, *segments))
        storage.rename_output(job_id, get_output_id(submission, job.index));
    }
  }
}

}  // namespace tercet
