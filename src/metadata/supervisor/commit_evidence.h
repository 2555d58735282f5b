// What the workers' commit records prove about a log of etcd.
#pragma once

#include "metadata/log_position.h"
#include "rpc/client.h"

namespace tercet {

struct CommitEvidence {
  bool is_contradicted = false;  // A worker has a commit record that the log lacks.
  bool is_complete = false;      // Enough workers answered to include a replica of every commit record.
  bool has_commit_record = false;
  size_t silent_worker_count = 0;
  bool is_abandoned = false;  // The catalog's newest generation has commit records, all from other etcd clusters.
};

// Asks every worker about the log that ends at `end`.
CommitEvidence collect_commit_evidence(const ProcessConfig& config, RpcClient& client, const LogPosition& end);

}  // namespace tercet
