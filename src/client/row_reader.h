// Reads one job's rows in order, without files and with one block in memory. Each row arrives exactly once, also
// through worker and leader failures.
#pragma once

#include "client/cluster_client.h"
#include "pages/output_column.h"

namespace tercet {

// A method that returns false ends the reading.
class RowSink {
 public:
  virtual ~RowSink() = default;
  // Called once, before the others.
  virtual void set_columns(std::vector<OutputColumn> columns) = 0;
  virtual bool append_row(std::span<const Word> row) = 0;
  virtual bool finish_part() { return true; }
};

// Reads the stored output of a job that has succeeded. With `submit_unix_ms`, another batch of the same ID is absent.
void read_stored_rows(ClusterClient& cluster, const std::string& job_id, std::optional<int64_t> submit_unix_ms,
                      RowSink& sink);
// Reads the only job of a streaming batch as its parts finish, until the job ends. Returns false if `sink` ended the
// reading first.
bool read_streamed_rows(ClusterClient& cluster, const std::string& batch_id, RowSink& sink);

}  // namespace tercet
