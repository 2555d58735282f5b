#pragma once

#include "coordinator/storage/archive_store.h"
#include "coordinator/storage/placement_service.h"
#include "coordinator/storage/upload_table.h"

namespace tercet {

// A forced decommission ignores the segments without a copy that is up, while the cluster has at most this many.
using LossLimit = std::optional<uint64_t>;

struct DrainProgress {
  bool is_finished = false;
  size_t remaining_segment_count = 0;
  uint64_t unavailable_segment_count = 0;  // Of the whole cluster: no copy is up.
  bool are_archives_pending = false;
  bool may_hold_last_archive = false;  // Checked only once nothing else remains.
};

// Stores the members and the removed workers in the catalog, so that both survive `cluster recover`, and decommissions
// workers.
class WorkerRegistry {
 public:
  WorkerRegistry(const ProcessConfig& config, CatalogService& catalog, ReplicaMap& replicas,
                 PlacementService& placement, Membership& membership, const UploadTable& uploads,
                 ArchiveStore& archives);

  // These three need the catalog's lock, and the last two a serving catalog.
  // Applies the members and removals of a loaded or recovered catalog to the membership.
  void load_members();
  // Stores the workers that have joined or moved.
  void store_members();
  // Removes the drained workers that only the configuration lists as removed.
  void remove_unconfigured_workers();

  // These two take the lock, and are idempotent.
  DrainProgress drain_worker(WorkerId id, LossLimit loss_limit, std::string_view token_name);
  // Throws kConflict if segments depend on the worker, and kUnavailable until the removal is recorded.
  // An `id` that is no member stays available to a future worker, unless the caller states that it `is_configured`.
  void remove_worker(WorkerId id, bool is_configured, LossLimit loss_limit, std::string_view token_name);

 private:
  struct DependentSegments {
    size_t count = 0;            // They would lack a copy without the worker.
    size_t last_copy_count = 0;  // Those of them that would have none.
  };
  DependentSegments count_dependent_segments(WorkerId id, LossLimit loss_limit = {});
  // Has the worker's segments of running ingests copied.
  void stage_uploaded_segments(WorkerId id);
  void check_remaining_domains(WorkerId id);
  // Returns whether the worker is running, and too few other failure domains take uploads.
  bool is_needed_by_ingests(WorkerId id);
  bool is_recorder_replaced(WorkerId id) const;
  void append_removal(WorkerId id, std::string_view token_name);

  CatalogService& catalog_;
  ReplicaMap& replicas_;
  PlacementService& placement_;
  Membership& membership_;
  const UploadTable& uploads_;
  ArchiveStore& archives_;
  Clock::time_point last_drain_start_time_;
  Clock::time_point resumed_drain_deadline_;
  std::set<WorkerId> requested_drain_ids_;  // The workers whose drain was requested from this leader.
  std::optional<uint64_t> loaded_generation_;
  std::optional<uint64_t> stored_version_;
  // Held from check_remaining_domains until the drain or removal is visible. It precedes the catalog's lock.
  std::mutex departure_mutex_;
};

}  // namespace tercet
