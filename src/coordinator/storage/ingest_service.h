#pragma once

#include "coordinator/storage/cluster_activity.h"
#include "coordinator/storage/dataset_operations.h"
#include "coordinator/storage/ingest_metrics.h"
#include "coordinator/storage/registry_service.h"
#include "rpc/http.h"

namespace tercet {

// The leader's side of catalog/dataset_upload.h.
class IngestService {
 public:
  IngestService(const RewriteServices& services, IngestIndex& index, OperationRunner& runner,
                DatasetOperations& operations, ClusterActivity& activity, HttpServer& server);

  void collect_metrics(MetricsPage& page) { metrics_.collect_metrics(page); }
  void wait_for_undo_scan() const { registry_.wait_for_undo_scan(); }

 private:
  // Whether a committed ingest's records can be read.
  enum class IngestHealth : uint8_t {
    kStored,
    kUnavailable,  // Some have no copy that is up, and a repeat can replace them.
    kLost,         // The same, and no worker is known to hold them.
  };

  struct OpenIngest {
    std::string dataset;
    uint64_t estimated_record_count = 0;
    // While its commit waits for copies: how many groups lack one, and since when that number is unchanged.
    size_t missing_count = 0;
    Clock::time_point progress_time;
  };

  // It is not final while a commit is possible or pending.
  struct CommitState {
    std::optional<IndexEntry> entry;  // Of the ingest with the request's ID.
    bool is_stale = false;            // There is no such ingest, and the request's guard is stale.
    std::optional<IndexEntry> replaced_entry;
    bool replaces_first_ingest = false;

    bool is_final() const { return entry || is_stale; }
  };

  DescribeDatasetRequest::Response describe_dataset(const DescribeDatasetRequest& request);
  OpenUploadRequest::Response open_upload(const OpenUploadRequest& request);
  ExtendUploadRequest::Response extend_upload(const ExtendUploadRequest& request);
  EmptyMessage admit_commit(const AdmitCommitRequest& request);
  CommitUploadRequest::Response commit_upload(CommitUploadRequest request);
  EmptyMessage abort_upload(const AbortUploadRequest& request);

  // Throws if the dataset has another schema.
  const Dataset* find_dataset(const OpenUploadRequest& ingest) const;
  uint64_t count_other_records(UploadId upload) const;
  void open_spare_upload();
  // Returns an unused upload whose opening is durable.
  UploadId acquire_upload(Lock& lock);
  // Throws if records of the ingest may have no copy that is up, and a repeat cannot replace them: kUnavailable while a
  // holder may only be restarting, and then kConflict.
  IngestHealth get_ingest_health(const Dataset& dataset, const IngestRecord& ingest);

  // Throws unless the state is final or the request may be committed.
  CommitState check_commit(IngestLookup& lookup, const CommitUploadRequest& request);
  void check_upload_open(const CommitUploadRequest& request) const;
  bool are_groups_durable(const CommitUploadRequest& request);
  CommitIngest describe_ingest(const CommitUploadRequest& request, IngestProvenance provenance) const;
  void append_ingest(CommitIngest change, const CommitUploadRequest& request, bool replaces_first_ingest = false);
  // Returns the entry of the ingest with the request's ID, once its records are stored. A commit consumes the
  // provenance.
  CommitState try_commit(Lock& lock, IngestLookup& lookup, CommitUploadRequest& request);
  // These two are run by the OperationRunner.
  void commit_with_rewrite(const OperationScope& scope, const CommitUploadRequest& request);
  void restore_ingest(const OperationScope& scope, const CommitUploadRequest& request);

  RewriteServices services_;
  CatalogService& catalog_;
  UploadTable& uploads_;
  IngestIndex& index_;
  OperationRunner& runner_;
  DatasetOperations& operations_;
  ClusterActivity& activity_;
  IngestMetrics metrics_{catalog_};
  RegistryService registry_{catalog_, index_};
  // Each commit opens an upload in the same write to etcd, so that a later ingest starts without a write of its own.
  // The value is the index of that change. An unused upload ends with its lease.
  std::map<UploadId, uint64_t> spare_uploads_;
  std::map<UploadId, OpenIngest> open_ingests_;
  uint64_t key_change_index_ = 0;  // Of the SetChecksumKey that this leader has appended, if any.
};

}  // namespace tercet
