#pragma once

#include "coordinator/storage/job_output_store.h"

namespace tercet {

// Keeps what snapshots can read, and deletes every group that neither the catalog nor an open upload references.
class GarbageCollector {
 public:
  GarbageCollector(CatalogService& catalog, ReplicaMap& replicas, UploadTable& uploads, const JobOutputStore& outputs,
                   MetadataStore& store)
      : catalog_(catalog), replicas_(replicas), uploads_(uploads), outputs_(outputs), store_(store) {}

  // Needs the catalog's lock. Keeps `dataset`, or by default every dataset, readable as of `sequence` while the pointer
  // exists.
  std::shared_ptr<const uint64_t> add_hold(uint64_t sequence, std::optional<std::string> dataset = {});
  // Needs the catalog's lock. Returns the highest sequence of the holds that name `dataset`, or 0. It ignores those
  // of the last seconds, because short jobs can overlap without end.
  uint64_t get_max_held_sequence(const std::string& dataset) const;
  // Needs the catalog's lock. See StorageService.
  void hold_orphans(std::weak_ptr<const void> owner) { orphan_owners_.push_back(std::move(owner)); }
  void start_collection();

 private:
  struct Hold {
    std::optional<std::string> dataset;
    std::shared_ptr<const uint64_t> sequence;  // The hold is released when this is its only owner.
    Clock::time_point start_time = Clock::now();
  };

  void purge_history();
  std::vector<GroupId> list_garbage();
  void collect_garbage();

  CatalogService& catalog_;
  ReplicaMap& replicas_;
  UploadTable& uploads_;
  const JobOutputStore& outputs_;
  MetadataStore& store_;
  std::vector<Hold> holds_;
  std::vector<std::weak_ptr<const void>> orphan_owners_;
  std::jthread thread_;
};

}  // namespace tercet
