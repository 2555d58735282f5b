// The sorts by which a dataset's records are replaced with their net records.
#pragma once

#include "coordinator/storage/catalog_log.h"
#include "coordinator/storage/job_gateway.h"
#include "record/link_log.h"

namespace tercet {

// Returns a job that cancels each retraction of `dataset` against an equal record.
Json build_net_sort(const std::string& dataset, const Schema& schema);
// Returns a job that does so for the records below `watermark`, whatever their times. Its output has no time column.
Json build_fold_sort(const std::string& dataset, const Schema& schema, Word watermark);
// Throws kInvalidInput unless the output of the job has every net record and every column of `dataset`.
void check_complete_net_sort(const std::string& job_id, const JobOrigin& origin, const std::string& dataset,
                             const Schema& schema);

// A batch of one sort, which is deleted with its output when this object is. Its methods release `lock` meanwhile.
class NetSortBatch {
 public:
  struct Outcome {
    std::string job_id;
    JobOrigin origin;
  };

  NetSortBatch(JobGateway& gateway, Lock& lock);
  ~NetSortBatch();
  NetSortBatch(const NetSortBatch&) = delete;

  Outcome run_sort(const Json& job, RewritePurpose purpose, const std::stop_token& stop_token);

 private:
  JobGateway& gateway_;
  Lock& lock_;
  std::string batch_id_;
};

}  // namespace tercet
