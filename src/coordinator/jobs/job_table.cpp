#include "coordinator/jobs/job_table.h"

namespace tercet {

JobTable::JobTable(BatchSubmission batch_record)
    : record(std::move(batch_record)),
      manifest(parse_manifest(parse_json(record.manifest_text, "the manifest"))),
      jobs(manifest.jobs.size()) {}

void JobTable::end_job(JobIndex index, JobOutcome outcome) {
  JobProgress& job = jobs.at(index);
  if (job.outcome) return;
  job.outcome = std::move(outcome);
  signal->notify_change();
}

void JobTable::end_job_with_error(JobIndex index, std::string state, std::string_view message) {
  end_job(index, {std::move(state), std::format("job \"{}\": {}", manifest.jobs.at(index).name, message)});
}

}  // namespace tercet
