// The rows of a job that has parts, for stdout or for a table.
#pragma once

#include "client/cluster_client.h"

namespace tercet {

// These two print CSV, until the last row or until the reader closes its pipe. Otherwise they are read_stored_rows and
// read_streamed_rows.
void print_stored_rows(ClusterClient& cluster, const std::string& job_id, std::optional<int64_t> submit_unix_ms);
bool print_streamed_rows(ClusterClient& cluster, const std::string& batch_id);

// Returns the first stored rows of a grouped job, in the form of a result's `rows`. `job` has `job_id` and
// `parameters`.
Json read_grouped_rows(ClusterClient& cluster, const Json& job, int64_t submit_unix_ms, size_t max_row_count);

}  // namespace tercet
