#pragma once

#include "coordinator/jobs/job_table.h"

namespace tercet {

// Builds the report of a job that has not ended, and whose plan is therefore still in `scheduler`. Without
// `has_outcome`, the job is reported as running. The caller holds the table's lock.
Json build_job_report(const JobTable& table, JobEntry& job, bool has_outcome, Scheduler& scheduler);

// Returns the completed share of the job's work, from 0 to 1. The caller holds the table's lock.
double measure_job_progress(const JobEntry& job, Scheduler& scheduler);

}  // namespace tercet
