#pragma once

#include "coordinator/storage/catalog_service.h"

namespace tercet {

// The open uploads and their leases; see catalog/dataset_upload.h. All methods need the catalog's lock.
class UploadTable {
 public:
  explicit UploadTable(CatalogService& catalog) : catalog_(catalog) {}

  // Starts an upload and its lease. No file may be written for it until the change is durable.
  UploadId open_upload();
  bool is_open(UploadId upload) const { return catalog_.get_catalog().open_uploads.contains(upload); }
  // Returns whether `upload` is open and is no LeaderUpload of this leader.
  bool is_leased(UploadId upload) const;
  void renew_lease(UploadId upload);
  // Like renew_lease, and records that a client uses `upload`, which distinguishes it from a spare one.
  void renew_client_lease(UploadId upload);
  bool has_client_upload() const;
  // Also accepts an upload that a commit has closed, or that the catalog never knew.
  void close_upload(UploadId upload);
  // The late files of such an upload are deleted rather than quarantined.
  bool is_recently_closed(UploadId upload) const { return close_times_.contains(upload); }
  void expire_leases();

 private:
  friend class LeaderUpload;

  CatalogService& catalog_;
  uint64_t term_hash_ = 0;  // The term in which this leader last opened an upload.
  std::map<UploadId, Clock::time_point> expiry_times_;
  std::map<UploadId, Clock::time_point> close_times_;
  std::set<UploadId> client_uploads_;
};

// An upload for the leader's own work, which lasts as long as this object. Needs the catalog's lock.
class LeaderUpload {
 public:
  // Releases `lock` until the upload is durable.
  LeaderUpload(UploadTable& uploads, Lock& lock);
  ~LeaderUpload() { uploads_.close_upload(upload_); }
  LeaderUpload(const LeaderUpload&) = delete;

  SegmentId allocate_id();
  // Throws kUnavailable if a recovery has closed the upload, so that its files may be gone.
  void check_open() const;

 private:
  UploadTable& uploads_;
  UploadId upload_;
  uint64_t next_index_ = 0;
};

}  // namespace tercet
