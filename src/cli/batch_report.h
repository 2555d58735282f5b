// Readable forms of the API's batch, job and plan documents.
#pragma once

#include "base/json.h"

namespace tercet {

// Returns the highest exit status of `jobs`, or 2 if all of them are invalid.
int get_exit_status(const Json& jobs);

// Returns an error if the result of `job` was stored without a checksum.
std::optional<std::string> find_verification_error(const Json& job);
// Returns what a reader of the results could otherwise misinterpret. `output_options` are those of the command.
std::vector<std::string> list_batch_warnings(const Json& batch, const std::string& output_options = "");
std::string format_unix_time(int64_t unix_ms);

// Returns one row per job, then the errors, the slow machines and the lost parts. With `is_filtered`, the batch lists
// only its unsuccessful jobs.
std::string format_batch(const Json& batch, bool is_filtered = false);
// Returns a job's whole result and its rounds.
std::string format_job(const Json& job);
// Returns a batch of one job as that job, and any other as a batch.
std::string format_run(const Json& batch);
std::string format_plan(const Json& plan);

// Returns an error if the export of `job` is committed, but no client has confirmed its publication.
std::optional<std::string> find_publication_error(const Json& job);

}  // namespace tercet
