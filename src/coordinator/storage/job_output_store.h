#pragma once

#include "coordinator/storage/placement_service.h"
#include "coordinator/storage/upload_table.h"

namespace tercet {

// Places, commits and deletes the stored output of jobs; see StorageService. All methods need the catalog's lock.
class JobOutputStore {
 public:
  JobOutputStore(CatalogService& catalog, ReplicaMap& replicas, PlacementService& placement, UploadTable& uploads)
      : catalog_(catalog), replicas_(replicas), placement_(placement), uploads_(uploads) {}

  // Job output is placed without a write to etcd, under random upload IDs of a range of their own.
  static bool is_output_upload(UploadId upload);
  std::set<UploadId> list_open_uploads() const;

  void permit_reserve_use(const std::string& output_id, std::weak_ptr<const void> owner);
  SegmentPlacement place_segment(const std::string& output_id, WorkerId writer);
  std::vector<size_t> commit_output(Lock& lock, const std::string& output_id, std::span<const StoredSegment> segments);
  void delete_output(Lock& lock, const std::string& output_id);
  std::set<std::string> list_outputs(const std::string& prefix) const;

 private:
  struct OpenOutput {
    UploadId upload = 0;
    uint64_t next_index = 0;
    std::set<UploadId> adopted_uploads;  // Placed by an earlier leader.
  };

  // Stages `segments`, and returns the indexes of those that are not durable.
  std::vector<size_t> stage_segments(const std::string& output_id, std::span<const StoredSegment> segments);
  void close_output(const std::string& output_id);

  CatalogService& catalog_;
  ReplicaMap& replicas_;
  PlacementService& placement_;
  UploadTable& uploads_;
  std::map<std::string, OpenOutput> open_outputs_;                   // By output ID.
  std::map<std::string, std::weak_ptr<const void>> reserve_owners_;  // By output ID.
};

}  // namespace tercet
