#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "catalog/dataset_replication.h"
#include "coordinator/membership.h"
#include "coordinator/storage/copyset_planner.h"

namespace tercet {

using GroupSet = boost::unordered_flat_set<GroupId>;
using WorkerList = boost::container::small_vector<WorkerId, 4>;

// A running worker reports to a new leader within this time.
inline constexpr Duration kWorkerReportTimeout = 5s;

// Each state implies those before it, except kHealthy.
enum class GroupHealth : uint8_t {
  kHealthy,          // Or not referenced by the catalog.
  kUnderReplicated,  // Its copies that are up are on too few machines or racks.
  kUnavailable,      // No copy is up.
  kLost,             // No worker is known to hold a complete copy.
};

struct GroupState {
  WorkerList holders;
  std::vector<WorkerId> partial_holders;  // Their copies are incomplete, or are being verified.
  uint64_t reported_size = 0;             // The largest that a worker has reported.
  // These three are set once the catalog or a receipt states them.
  uint64_t size = 0;
  uint32_t member_count = 0;
  bool is_single_segment = true;
  GroupPlacement placement;             // `replica_count` is 0 if the catalog does not reference the group.
  std::optional<WorkerId> copy_target;  // Of the copy that is queued or running.
  GroupHealth health = GroupHealth::kHealthy;
  bool is_staged = false;            // A commit waits for its copy in a second domain.
  uint8_t staged_replica_count = 0;  // If not 0, it replaces other groups, and the commit waits for this many copies.
  bool has_known_origin = false;     // This leader saw it referenced or uploaded, so it is no orphan.
  bool is_new = false;  // This leader committed it, and so knows all its holders; its last copy is pending.

  bool is_referenced() const { return placement.replica_count > 0; }
};

struct StorageWorker {
  WorkerId id = 0;
  WorkerInfo info;
  bool is_member = false;
  // A machine and a *failure domain*, which is a rack or else a machine, are named by their lowest worker ID.
  uint32_t machine = 0;
  uint32_t domain = 0;

  uint64_t incarnation = 0;            // Of its last request; 0 until it has called this leader.
  bool is_reconciled = false;          // `incarnation` has completed an inventory.
  bool was_reconciled = false;         // Any incarnation has, so this leader knows what the worker holds.
  bool is_up = false;                  // It is a member, and `incarnation` is reconciled and sends heartbeats.
  Clock::time_point unavailable_time;  // When it ceased to be up, or this leader first knew of it.
  uint64_t reported_change_count = 0;  // Of `incarnation`; see SyncStorageRequest.

  HistoryPosition known_position;
  CommitLogStatus commit_log;
  bool has_matching_history = false;  // The catalog includes both.
  bool can_record = true;             // See SyncStorageRequest.
  bool is_directory_copied = false;   // See SyncStorageRequest.

  GroupSet groups;  // Complete or partial.
  uint64_t segment_count = 0;
  uint64_t stored_bytes = 0;
  uint64_t quarantine_bytes = 0;  // As last reported.
  std::vector<DiskStatus> disks;  // Likewise.

  boost::unordered_flat_map<GroupId, bool> deletions;  // To `is_orphan`; kept until the worker confirms.
  GroupSet suspect_groups;                             // To be verified.
  bool has_new_work = false;                           // Its waiting request is to be answered now.
  uint32_t failure_count = 0;                          // Of its consecutive failed tasks.
  Clock::time_point failure_time;
  uint64_t task_progress_count = 0;  // As last reported.
  bool is_stalled = false;           // Its tasks have timed out, and it has not asked for another since.

  bool has_reported() const { return incarnation != 0; }
  bool has_free_space() const;
  // Such a disk may return with copies that `groups` lacks.
  bool has_failed_disk() const;
  bool is_keeping_copies() const { return is_up && !info.is_draining; }
};

// Which worker holds which group. As in GFS, this is not stored: each leader learns it from the workers. It does no
// I/O, and reads the time only from its `clock`. Not thread-safe.
class ReplicaMap {
 public:
  using WorkerPredicate = std::function<bool(const StorageWorker&)>;

  explicit ReplicaMap(std::function<Clock::time_point()> clock = Clock::now) : clock_(std::move(clock)) {}

  Clock::time_point get_time() const { return clock_(); }
  Duration get_leader_age() const { return std::chrono::duration_cast<Duration>(get_time() - start_time_); }
  // Discards all knowledge of groups, so that every worker reconciles again, and restarts get_leader_age.
  void reset_groups();

  // Replaces the members and their states. `members` ascend by ID.
  void set_members(std::vector<WorkerInfo> members);
  // A new leader does not wait for the report of a worker that earlier leaders have seen down for longer than `grace`.
  void set_repair_grace(Duration grace) { max_awaited_down_duration_ = std::max(grace, kWorkerReportTimeout); }
  void set_incarnation(WorkerId id, uint64_t incarnation);
  void mark_reconciled(WorkerId id);
  std::map<WorkerId, StorageWorker>& get_workers() { return workers_; }
  StorageWorker& get_worker(WorkerId id);
  // Returns whether `worker` has sent no heartbeat for `duration`, or is no member.
  bool is_down_for(const StorageWorker& worker, Duration duration) const;
  // The same, or it has not completed an inventory for that long, whatever its heartbeats and restarts.
  bool is_unavailable_for(const StorageWorker& worker, Duration duration) const;
  // Returns whether this leader is new, and a running worker may have yet to list its groups.
  bool is_inventory_pending() const;
  // These count the members, up or down, that are not draining.
  size_t get_worker_count() const { return fallback_order_.size(); }
  size_t get_machine_count() const { return machine_count_; }
  uint32_t get_default_replica_count() const { return choose_default_replica_count(machine_count_, rack_count_); }
  // Counts the failure domains with a worker that is up and not draining.
  size_t get_up_domain_count() const { return up_worker_counts_.size(); }
  void record_task_outcome(StorageWorker& worker, bool has_failed);
  // Returns whether `worker` is to get no task now, because its last ones failed or stalled.
  bool is_backing_off(const StorageWorker& worker) const;
  // Returns whether tasks keep failing on several workers of `domain`, and none succeeds there, as in a cut-off rack.
  bool is_domain_failing(uint32_t domain) const;

  std::vector<CopysetMember> list_copyset_members(Duration repair_grace) const;
  void set_copyset_table(const CopysetTable& table);
  const CopysetTable& get_copyset_table() const { return copyset_table_; }
  uint32_t get_copyset_index(GroupId id, const GroupPlacement& placement) const;
  // Extends `chosen` to at most `count` usable workers on distinct machines, in as many domains as possible. It prefers
  // the copyset's workers, then `holders`, then the other members in an order that is fixed for the copyset.
  WorkerList choose_workers(uint32_t copyset_index, std::span<const WorkerId> holders, size_t count,
                            const WorkerPredicate& is_usable, WorkerList chosen = {});

  GroupState* find_group(GroupId id);
  GroupState& get_group(GroupId id);
  const auto& get_groups() const { return groups_; }
  // A GroupObserver.
  void set_reference(const GroupInfo& info, const GroupPlacement& placement);
  // Records the `receipts` that no report supersedes, and has a copy made in a second domain if it is missing.
  void stage_group(const GroupInfo& info, GroupPlacement placement, std::span<const ReplicaReceipt> receipts);
  // Returns whether the group is on workers that are up in enough domains for an acknowledgement. Before its commit,
  // draining workers do not count, because their drain may have finished.
  bool is_durable(GroupId id);
  // For a staged group that replaces others: has `replica_count` copies made, and returns whether it may be committed.
  // It then has all of them, except those for which only workers remain that are down, or that keep failing and are
  // either full or all in one domain.
  bool replicate_staged_group(GroupId id, uint32_t replica_count);
  // Returns whether `worker` may have space for a copy, which would give the group a machine or a domain that it lacks.
  bool is_copy_useful(const GroupState& group, const StorageWorker& worker) const;
  // Records what `worker` says about its copy.
  void apply_report(WorkerId worker, const ReplicaReport& report);
  void add_holder(GroupId id, WorkerId worker);
  void remove_holder(GroupId id, WorkerId worker);
  void delete_copy(GroupId id, WorkerId worker, bool is_orphan);
  // Stops offering a copy until its worker has verified it.
  void suspect_copy(GroupId id, WorkerId worker);
  // Orders the deletion of all copies of a group that nothing references.
  void collect_group(GroupId id);

  // Counts the distinct values of `level`, which is the machine or the domain, among the `workers` that satisfy
  // `predicate`.
  size_t count_distinct(std::span<const WorkerId> workers, uint32_t StorageWorker::* level, auto predicate) const {
    boost::container::small_vector<uint32_t, kMaxReplicaCount> values;
    for (const WorkerId id : workers) {
      const StorageWorker& worker = *workers_by_id_.at(id);
      if (std::invoke(predicate, worker) && !std::ranges::contains(values, worker.*level))
        values.push_back(worker.*level);
    }
    return values.size();
  }
  size_t count_up_copies(const GroupState& group) const {
    return count_distinct(group.holders, &StorageWorker::machine, &StorageWorker::is_up);
  }
  size_t get_required_copy_count(const GroupState& group) const;
  // Returns whether the holders that satisfy `predicate` are on enough machines and in enough domains.
  bool is_replicated(const GroupState& group, auto predicate) const {
    const size_t count = get_required_copy_count(group);
    return count_distinct(group.holders, &StorageWorker::machine, predicate) >= count &&
           count_distinct(group.holders, &StorageWorker::domain, predicate) >= std::min(count, get_up_domain_count());
  }
  // Counts, in constant time, the segments of the groups that are in state `health` or a later one.
  uint64_t count_segments(GroupHealth health) const;

  // The groups whose copies may need repair.
  GroupSet& get_changed_groups() { return changed_groups_; }
  // The groups that the catalog does not reference, and since when.
  const auto& get_unreferenced_groups() const { return unreferenced_groups_; }

 private:
  // The consecutive failed tasks of one domain.
  struct DomainFailures {
    Clock::time_point first_time;
    Clock::time_point last_time;
    boost::unordered_flat_set<WorkerId> workers;
  };

  // Call these after each change of a group's or a worker's state.
  void update_group(GroupId id, GroupState& group);
  void update_worker(StorageWorker& worker, bool was_keeping_copies);
  void update_all_groups();
  void set_health(GroupState& group, GroupHealth health);
  void set_info(GroupState& group, const GroupInfo& info);
  void add_partial_holder(GroupId id, WorkerId worker);
  // Returns whether any worker's machine or domain has changed.
  bool assign_domains();

  std::function<Clock::time_point()> clock_;
  Clock::time_point start_time_ = clock_();
  Duration max_awaited_down_duration_ = Duration::max();
  std::map<WorkerId, StorageWorker> workers_;
  boost::unordered_flat_map<WorkerId, StorageWorker*> workers_by_id_;
  std::vector<WorkerId> fallback_order_;
  size_t rack_count_ = 0;
  size_t machine_count_ = 0;
  std::map<uint32_t, size_t> up_worker_counts_;  // By domain.
  std::map<uint32_t, DomainFailures> domain_failures_;
  CopysetTable copyset_table_;
  boost::unordered_flat_map<GroupId, GroupState> groups_;
  std::array<uint64_t, std::to_underlying(GroupHealth::kLost) + 1> segment_counts_{};  // By health.
  GroupSet changed_groups_;
  boost::unordered_flat_map<GroupId, Clock::time_point> unreferenced_groups_;
};

}  // namespace tercet
