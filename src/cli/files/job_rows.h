// The rows of a job that has parts, for stdout.
#pragma once

#include "client/cluster_client.h"

namespace tercet {

// print_stored_rows and print_streamed_rows print CSV, until the last row or until the reader closes its pipe.
// Otherwise they behave as read_stored_rows and read_streamed_rows.
void print_stored_rows(ClusterClient& cluster, const std::string& job_id, std::optional<int64_t> submit_unix_ms);
bool print_streamed_rows(ClusterClient& cluster, const std::string& batch_id);

}  // namespace tercet
