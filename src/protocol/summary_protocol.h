// Messages about summaries: from a task to a holder, and from a holder to the leader.
#pragma once

#include <map>

#include "rpc/server.h"
#include "task/summary_file.h"

namespace tercet {

// The request's payload is the pages.
struct WriteSummariesRequest {
  static constexpr std::string_view kMethod = "summary.write";
  using Response = EmptyMessage;
  uint64_t writer_id = 0;
};

// See SummaryTransport::read_partitions. The response's payload is the pages.
struct ReadSummariesRequest {
  static constexpr std::string_view kMethod = "summary.read";
  struct Response {
    std::vector<uint64_t> sizes;
  };
  std::vector<SummaryPartitionName> names;
  uint64_t max_bytes = 0;
};

// Asks which summaries the worker should keep.
struct SyncSummariesRequest {
  static constexpr std::string_view kMethod = "summary.sync";
  struct Response {
    uint64_t epoch = 0;
    // The ascending SummaryId::index to keep, for each writer that has ended and whose digest differs.
    std::map<uint64_t, std::vector<uint32_t>> live_indexes;
    uint64_t scrub_interval_seconds = 0;
  };
  WorkerId worker = 0;
  // For each writer with files on the worker: hash_bytes of the last live indexes that it applied, or 0.
  std::map<uint64_t, uint64_t> writer_digests;
};

}  // namespace tercet
