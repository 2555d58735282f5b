#pragma once

#include <set>

#include "coordinator/space/disk_space_ledger.h"
#include "coordinator/storage/replica_map.h"

namespace tercet {

struct RepairPolicy {
  Duration grace = std::chrono::seconds(StorageSettings().repair_grace_seconds);
  uint64_t bytes_per_second = 0;  // The limit for each receiving worker; 0 for none.
  bool are_jobs_running = false;  // Then only delete_surplus_copies deletes surplus copies.
};

// Returns the default limit of repair while jobs run: a third of the slower of a machine's link and disks.
uint64_t get_default_repair_rate(const DeclaredRates& rates);

enum class CopyOutcome : uint8_t { kSucceeded, kUnfinished, kFailed };

// Brings each group's copies to the workers of its copyset. Third copies, repair, draining, rebalancing and the move to
// new racks all follow from that. It does no I/O, and reads the time from `replicas`. Not thread-safe.
class RepairPlanner {
 public:
  RepairPlanner(ReplicaMap& replicas, DiskSpaceLedger& disk_space) : replicas_(replicas), disk_space_(disk_space) {}

  void set_policy(const RepairPolicy& policy) { policy_ = policy; }
  // Returns whether a copy for `purpose` has had to wait for disk space since the last such call.
  bool take_space_shortage(CopyPurpose purpose) { return space_shortages_.erase(purpose) > 0; }
  // Examines a bounded number of changed groups. Returns whether more remain.
  bool plan_repairs();
  // Has the groups that had to wait examined again. Called about once a second.
  void retry_deferred_groups();

  // Returns the holders that a new reader may use, which excludes those of surplus copies.
  std::vector<WorkerId> list_readable_holders(GroupId id) const;
  // Deletes the surplus copies for which `is_scanned` is false.
  void delete_surplus_copies(const std::function<bool(GroupId, WorkerId)>& is_scanned);

  bool has_copy(WorkerId target) const { return copy_queues_.contains(target); }
  // Returns whether a running copy to `target` is to drop its limit of `bytes_per_second`: the policy's limit has
  // risen, or a copy without one is waiting.
  bool is_rate_limit_obsolete(WorkerId target, uint64_t bytes_per_second) const;
  // Returns the most urgent copy of `target`. It stays queued until finish_copy ends it.
  std::optional<CopyTask> get_next_copy(WorkerId target);
  void finish_copy(WorkerId target, GroupId id, CopyOutcome outcome);
  void cancel_copies(WorkerId target);

 private:
  enum class CopyPriority : uint8_t {
    kSecondDomain,  // The group would not survive the loss of one domain. This copy has no rate limit.
    kReplacement,   // A commit waits for this copy, which has no rate limit either.
    kNewGroup,
    kRepair,
    kMove,
  };
  using CopyQueue = std::set<std::pair<CopyPriority, GroupId>>;

  // These four return false if the group must be examined again later.
  bool examine_group(GroupId id, GroupState& group);
  bool add_staged_copy(GroupId id, GroupState& group);
  bool converge_on_copyset(GroupId id, GroupState& group);
  bool trim_copies(GroupId id, GroupState& group, const WorkerList& targets);

  WorkerList list_presumed_holders(GroupId id, const GroupState& group);
  bool can_receive(const StorageWorker& worker, GroupId id, bool may_use_reserve = false) const;
  std::vector<ReplicaSource> list_sources(GroupId id, const GroupState& group, WorkerId target);
  CopyPurpose get_copy_purpose(GroupId id, const GroupState& group, WorkerId target, bool is_move) const;
  // Asks the ledger, and records a shortage.
  bool check_copy_space(GroupId id, const GroupState& group, WorkerId target, bool is_move);
  void update_substitute_demand();
  bool queue_copy(GroupId id, GroupState& group, WorkerId target, CopyPriority priority);
  void remove_copy(WorkerId target, GroupId id);

  ReplicaMap& replicas_;
  DiskSpaceLedger& disk_space_;
  RepairPolicy policy_;
  std::set<CopyPurpose> space_shortages_;
  std::map<std::pair<WorkerId, GroupId>, uint64_t> reserved_sizes_;  // Of the copies that have started.
  // As of each group's last examination, so an entry is outdated while its group is among the changed ones.
  boost::unordered_flat_map<GroupId, std::vector<WorkerId>> surplus_holders_;
  GroupSet deferred_groups_;
  GroupSet substitute_groups_;  // Those whose substitute copy is queued or waits for space.
  bool do_all_substitutes_fit_ = false;
  boost::unordered_flat_map<WorkerId, CopyQueue> copy_queues_;  // None is empty.
};

}  // namespace tercet
