#pragma once

#include <set>

#include "coordinator/storage/replica_map.h"

namespace tercet {

struct RepairPolicy {
  Duration grace = std::chrono::seconds(StorageSettings().repair_grace_seconds);
  uint64_t bytes_per_second = 0;  // The limit for each receiving worker; 0 for none.
  bool are_jobs_running = false;  // Then nothing moves for balance, and no surplus copy is deleted.
};

// Returns the default limit of repair while jobs run: a third of the slower of a machine's link and disks.
uint64_t get_default_repair_rate(const DeclaredRates& rates);

enum class CopyOutcome : uint8_t { kSucceeded, kUnfinished, kFailed };

// Brings each group's copies to the workers of its copyset. Third copies, repair, draining, rebalancing and the move to
// new racks all follow from that. It does no I/O, and reads the time from `replicas`. Not thread-safe.
class RepairPlanner {
 public:
  explicit RepairPlanner(ReplicaMap& replicas) : replicas_(replicas) {}

  void set_policy(const RepairPolicy& policy) { policy_ = policy; }
  // From now on, third copies of job output may take `byte_count` of disk in total, and the others wait. Returns
  // whether one had to wait under the previous budget.
  bool set_output_copy_budget(uint64_t byte_count);
  // Examines a bounded number of changed groups. Returns whether more remain.
  bool plan_repairs();
  // Has the groups that had to wait examined again. Called about once a second.
  void retry_deferred_groups();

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
  // Returns the part of the budget for job output that another copy of the group takes.
  uint64_t get_budgeted_bytes(GroupId id, const GroupState& group) const;
  bool queue_copy(GroupId id, GroupState& group, WorkerId target, CopyPriority priority);
  void remove_copy(WorkerId target, GroupId id);

  ReplicaMap& replicas_;
  RepairPolicy policy_;
  uint64_t output_copy_budget_ = UINT64_MAX;
  bool has_deferred_output_copy_ = false;
  GroupSet deferred_groups_;
  boost::unordered_flat_map<WorkerId, CopyQueue> copy_queues_;  // None is empty.
};

}  // namespace tercet
