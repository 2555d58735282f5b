// The JSON that the API returns for a job. The caller holds the table's lock.
#pragma once

#include "coordinator/jobs/job_table.h"

namespace tercet {

// Returns the job's own usage in `round`, plus its share of the round's shared usage.
JobUsage get_job_usage(const Stage& stage, const RoundReference& round, JobIndex job);

// Describes a job whose plan is still in the scheduler. `outcome` is null for a running job.
Json build_job_document(const JobTable& table, JobIndex index, const JobOutcome* outcome, Scheduler& scheduler);

// These two return a job's parts in the form that the exporter reads.
// Omits part i if held_mask[i] is '1'.
Json describe_streamed_parts(const JobTable& table, JobIndex index, std::string_view held_mask, Scheduler& scheduler,
                             const Membership& membership);
Json describe_stored_parts(const JobTable& table, JobIndex index, StorageService& storage,
                           const Membership& membership);

}  // namespace tercet
