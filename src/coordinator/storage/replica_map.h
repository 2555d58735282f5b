#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "catalog/dataset_catalog.h"
#include "catalog/dataset_replication.h"
#include "coordinator/membership.h"
#include "coordinator/storage/copyset_ring.h"

namespace tercet {

using SegmentSet = boost::unordered_flat_set<SegmentId>;

struct SegmentState {
  boost::container::small_vector<WorkerId, 4, void,
                                 boost::container::small_vector_options_t<boost::container::stored_size<uint16_t>>>
      holders;
  uint64_t size = 0;                    // 0 until the catalog or a receipt states it.
  std::optional<WorkerId> copy_target;  // Of the copy that is queued or running.
  uint8_t replica_count = 0;            // 0 if the catalog does not reference the segment.
  uint8_t copy_failure_count = 0;
  bool is_staged = false;     // A commit waits for its second copy.
  bool is_explained = false;  // This leader saw it referenced or uploaded, so it is no orphan.
  bool is_new = false;        // Committed under this leader, which therefore knows all its holders.
};

struct RewriteJob;

struct AssignedTask {
  uint64_t id = 0;
  std::optional<SegmentId> copied_segment;
  std::optional<SegmentId> verified_segment;
  std::shared_ptr<RewriteJob> rewrite;
};

struct StorageWorker {
  WorkerInfo info;
  bool is_member = false;
  uint32_t machine = 0;

  uint64_t incarnation = 0;  // Of its last request; 0 until it has called this leader.
  uint64_t request_number = 0;
  HistoryPosition known_position;
  CommitLogStatus commit_log;
  CommitLogStatus partial_commit_log;
  bool is_agreeing = false;  // The catalog includes its history.
  std::optional<Responder> waiting_call;
  Clock::time_point call_time;

  bool is_reconciled = false;  // `incarnation` has completed an inventory.
  bool is_inventory_due = false;
  uint64_t inventory_id = 0;
  Clock::time_point inventory_time;
  SegmentSet unconfirmed_segments;  // Held before the running inventory, and not yet listed in it.
  SegmentSet segments;
  uint64_t stored_bytes = 0;
  uint64_t output_segment_count = 0;  // Rotates its job output over its copysets.

  boost::unordered_flat_map<SegmentId, bool> deletions;  // To `is_orphan`; kept until the worker confirms.
  std::deque<SegmentId> copy_queue;
  uint64_t copy_bytes = 0;
  SegmentSet suspect_segments;  // To be verified.
  std::deque<std::shared_ptr<RewriteJob>> rewrite_queue;
  std::optional<AssignedTask> task;
  bool has_new_work = false;
  Clock::time_point failure_time;  // Of its last failed task.

  bool has_reported() const { return incarnation != 0; }
  bool is_up() const {
    return is_member && is_reconciled && info.state == WorkerState::kUp && info.description.incarnation == incarnation;
  }
  // Returns whether it has not been up for `duration`.
  bool is_down_for(Duration duration) const {
    return !is_member || (info.state == WorkerState::kDown && Clock::now() - info.state_time >= duration);
  }
  bool has_free_space() const;
  bool has_task() const { return !copy_queue.empty() || !suspect_segments.empty() || !rewrite_queue.empty() || task; }
};

// Which worker holds which segment. As in GFS, this is not stored: each leader learns it from the workers.
// Not thread-safe.
class ReplicaMap {
 public:
  explicit ReplicaMap(Membership& membership) : membership_(membership) {}

  // Copies the workers' states if they changed, or if the copy is a second old.
  void refresh_workers();
  std::map<WorkerId, StorageWorker>& get_workers() { return workers_; }
  StorageWorker& get_worker(WorkerId id);
  // The workers that take new segments.
  const CopysetRing& get_ring() const { return ring_; }
  // Counts the machines of all members, up or down, that are not draining.
  size_t get_machine_count() const { return machine_count_; }
  Duration get_leader_age() const { return std::chrono::duration_cast<Duration>(Clock::now() - start_time_); }

  SegmentState* find_segment(SegmentId id);
  SegmentState& get_segment(SegmentId id);
  const auto& get_segments() const { return segments_; }
  // Records every segment that `catalog` references. The grace period for the workers' reports starts afterwards.
  void load_segments(const DatasetCatalog& catalog);
  // A SegmentObserver.
  void set_replica_count(const SegmentInfo& info, uint32_t replica_count);
  // Records receipts of the workers' current incarnations, and has a second copy made if it is missing.
  void stage_segment(const StoredSegment& segment, bool are_receipts_trusted);
  void add_holder(SegmentId id, WorkerId worker);
  void remove_holder(SegmentId id, WorkerId worker);
  void delete_copy(SegmentId id, WorkerId worker, bool is_orphan);
  // Stops offering a copy until its worker has verified it.
  void suspect_copy(SegmentId id, WorkerId worker);
  // Orders the deletion of all copies of a segment that nothing references.
  void collect_segment(SegmentId id);
  void cancel_copy(SegmentId id, WorkerId target);
  // Discards all knowledge of segments, so that every worker reconciles again.
  void reset_segments();

  // Counts the machines whose workers hold the segment and satisfy `predicate`.
  size_t count_machines(const SegmentState& segment, auto predicate) {
    boost::container::small_vector<uint32_t, 8> machines;
    for (const WorkerId id : segment.holders) {
      const StorageWorker& worker = *workers_by_id_.at(id);
      if (predicate(worker) && !std::ranges::contains(machines, worker.machine)) machines.push_back(worker.machine);
    }
    return machines.size();
  }
  size_t count_up_copies(const SegmentState& segment) {
    return count_machines(segment, std::mem_fn(&StorageWorker::is_up));
  }
  // Counts the referenced segments that no worker is known to hold.
  size_t count_lost_segments() const;
  size_t get_required_copy_count(const SegmentState& segment) const;
  // Returns a holder that is up, a different one for each `turn`.
  std::optional<ReplicaSource> choose_source(const SegmentState& segment, uint64_t turn);
  // Returns the addresses of the workers that a new segment goes to; without `writer` and its machine, if given.
  PlacementAddresses list_addresses(uint64_t placement_index, std::optional<WorkerId> writer = {});

  // The segments whose copies may need repair.
  SegmentSet& get_changed_segments() { return changed_segments_; }
  // The segments that the catalog does not reference, and since when.
  const auto& get_unreferenced_segments() const { return unreferenced_segments_; }

 private:
  void rebuild_ring();
  void mark_changed(SegmentId id, const SegmentState& segment);
  void set_size(SegmentState& segment, uint64_t size);

  Membership& membership_;
  Clock::time_point start_time_ = Clock::now();
  Clock::time_point refresh_time_;
  uint64_t membership_version_ = 0;
  std::map<WorkerId, StorageWorker> workers_;
  boost::unordered_flat_map<WorkerId, StorageWorker*> workers_by_id_;
  std::map<std::string, uint32_t> machine_indexes_;
  size_t machine_count_ = 0;
  CopysetRing ring_;
  boost::unordered_flat_map<SegmentId, SegmentState> segments_;
  SegmentSet changed_segments_;
  boost::unordered_flat_map<SegmentId, Clock::time_point> unreferenced_segments_;
};

}  // namespace tercet
