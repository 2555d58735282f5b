// Merges late rows into one kept file, on a machine that sees that file.
#pragma once

#include <stop_token>

#include "client/export/late_rows.h"

namespace tercet {

class RpcClient;
struct PartTask;

struct LateRowFile {
  std::string directory_id;
  std::string source;
  std::string exporter_address;  // Empty if the task's own directory has the file.
};

struct MergeSpec {
  std::string directory_id;
  PartFile file;  // Has no `source` in a new partition.
  std::vector<LateRowFile> late_files;
  RowInterval interval;
  std::string directory;  // As the client names it. Each exporter resolves it for itself.
};

struct MergeResult {
  PartFile file;  // That of the MergeSpec if no late row is in its interval.
  // Of the late rows in its interval.
  uint64_t late_row_count = 0;
  uint64_t late_checksum = 0;
};

// `task` has `reuse` and `merge`.
MergeResult run_merge_task(RpcClient& client, const PartTask& task, PartStager& stager,
                           const std::stop_token& stop_token);

}  // namespace tercet
