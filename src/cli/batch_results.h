// `tercet batch results`.
#pragma once

#include "cli/command.h"
#include "cli/output_path.h"

namespace tercet {

struct ResultOptions {
  std::string format;  // csv, json or parquet; empty for the default.
  Path output_path = kStdoutPath;
};

// Returns the rows of one job of a ResultTable, with only their own columns.
std::string encode_csv_result(const Json& job);

void write_batch_results(CommandContext& context, const std::string& batch_id, const ResultOptions& options);
// Returns an error if the result of `job`, an element of a batch's results, has only its first rows.
std::optional<std::string> find_truncation_error(const Json& job);

// Returns `rows` and `is_truncated` of a job with stored output.
Json read_first_rows(ClusterClient& cluster, const std::string& job_id, int64_t submit_unix_ms);

}  // namespace tercet
