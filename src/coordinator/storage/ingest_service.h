#pragma once

#include "coordinator/storage/dataset_operations.h"
#include "rpc/http.h"

namespace tercet {

// The leader's side of catalog/dataset_upload.h.
class IngestService {
 public:
  IngestService(StorageContext& context, DatasetOperations& operations, HttpServer& server);

 private:
  OpenUploadRequest::Response open_upload(const OpenUploadRequest& request);
  ExtendUploadRequest::Response extend_upload(const ExtendUploadRequest& request);
  CommitUploadRequest::Response commit_upload(const CommitUploadRequest& request);
  EmptyMessage abort_upload(const AbortUploadRequest& request);

  // Returns the sequence of the batch with this ID, if it is committed. Throws if the schema does not match.
  std::optional<uint64_t> find_batch(const OpenUploadRequest& batch) const;
  std::vector<PlacementAddresses> place_segments(size_t count);
  void open_spare_upload();
  // Returns an unused upload whose opening is durable.
  UploadId acquire_upload(Lock& lock);
  // Returns whether the batch is committed now.
  bool try_commit(Lock& lock, const CommitUploadRequest& request);
  CommitBatch describe_batch(const CommitUploadRequest& request) const;
  bool are_segments_replicated(const CommitUploadRequest& request);
  void commit_unexpired_rows(Lock& lock, const std::stop_token& stop_token, const CommitUploadRequest& request);
  void check_upload_open(const CommitUploadRequest& request) const;

  StorageContext& context_;
  DatasetOperations& operations_;
  uint64_t next_placement_index_ = 0;
  // Each commit opens an upload in the same write to etcd, so that a later ingest starts without a write of its own.
  // The value is the index of that change. An unused upload ends with its lease.
  std::map<UploadId, uint64_t> spare_uploads_;
  // For each upload whose commit waits for copies: how many segments lack one, and since when that has not fallen.
  std::map<UploadId, std::pair<size_t, Clock::time_point>> stalled_commits_;
};

}  // namespace tercet
