#pragma once

#include <map>
#include <mutex>
#include <set>

#include "coordinator/failure_detector.h"
#include "metadata/metadata_store.h"

namespace tercet {

enum class WorkerState : uint8_t {
  kDown,
  kRecovering,  // Sends heartbeats, but has not reconciled its disk with the catalog.
  kUp,
};

constexpr std::string_view get_worker_state_name(WorkerState state) {
  return state == WorkerState::kUp ? "up" : state == WorkerState::kDown ? "down" : "recovering";
}

struct WorkerInfo {
  WorkerDescription description;
  WorkerLoad load;
  WorkerState state = WorkerState::kDown;
  Clock::time_point state_time;  // When `state` began; for a worker not yet heard from, when this leader started.
  bool is_draining = false;      // Being decommissioned: it gets no new segment.
  std::string disk_error;        // Set if it sends no heartbeats because its disk has failed.
  // Of its current outage: how long earlier leaders observed it, and how much of it the record in etcd has.
  Duration inherited_down_duration{};
  Duration stored_down_duration{};
  bool has_slow_link = false;    // Writers and readers of segments prefer other workers.
  uint64_t heartbeat_count = 0;  // That this leader has received.
};

// Returns each member's WorkerInfo::stored_down_duration, which is 0 unless it has been down for 1 to 3 s.
std::map<WorkerId, Duration> read_down_durations(MetadataReader& reader);

// The workers that have joined and were not removed, and their liveness. WorkerRegistry keeps it consistent with the
// catalog. Thread-safe; it calls no other component.
class Membership {
 public:
  explicit Membership(MetadataStore& store);

  std::vector<WorkerInfo> list_workers() const;
  std::optional<WorkerInfo> find_worker(WorkerId id) const;
  // Increases whenever a worker's state, incarnation, rack or `has_slow_link` changes.
  uint64_t get_version() const;
  // Returns the mean over the members, since their first heartbeats to this leader.
  ResourceTimes get_mean_resource_times() const;
  // Counts the members that have sent this leader a heartbeat.
  uint32_t count_contacted_workers() const;
  std::set<WorkerId> list_removed_workers() const;
  // Throws kConflict if the worker was removed, and kUnavailable while a process that has replaced `incarnation` runs.
  void check_admission(WorkerId id, uint64_t incarnation) const;

  // Makes this incarnation kUp, now or at its next heartbeat.
  void mark_reconciled(WorkerId id, uint64_t incarnation);
  // Sets WorkerInfo::has_slow_link for exactly these workers. Does not block.
  void set_slow_link_workers(std::set<WorkerId> ids);
  // Durable on return.
  void set_draining(WorkerId id, bool is_draining);
  // Adds a member that etcd has lost, as kDown.
  void restore_worker(const WorkerDescription& description);
  // Forgets the worker, and refuses it from now on.
  void remove_worker(WorkerId id);
  // An *unconfigured* worker was removed from the configuration, but perhaps not in the catalog: versions up to 0.2.0
  // stored no removal, and let it join again. It may hold data, so it is admitted, but only as draining.
  void mark_unconfigured(WorkerId id);
  std::set<WorkerId> list_unconfigured_workers() const;
  // Forgets the unconfigured workers that are down.
  void forget_unconfigured_workers();

  // These four do not block. See FailureDetector for `heartbeat_number`. The first throws as check_admission.
  uint64_t record_heartbeat(const WorkerDescription& description, const WorkerLoad& load);
  void record_disk_failure(WorkerId id, const std::string& error);
  void record_disconnect(WorkerId id, uint64_t heartbeat_number);
  // Returns the current heartbeat timeout, which grows under load.
  Duration expire_workers();
  // Updates the records of the workers that joined, changed or were forgotten since the last call, and
  // periodically of those that are down.
  void persist_changes();

 private:
  void set_state(WorkerInfo& entry, WorkerState state);
  void check_not_replaced(WorkerId id, uint64_t incarnation) const;
  void erase_entry(WorkerId id);
  void update_down_durations();

  MetadataStore& store_;
  std::mutex write_mutex_;
  mutable std::mutex mutex_;
  std::map<WorkerId, WorkerInfo> entries_;
  std::map<WorkerId, uint64_t> reconciled_incarnations_;
  std::map<WorkerId, std::vector<uint64_t>> replaced_incarnations_;  // The latest ones, oldest first.
  std::set<WorkerId> contacted_ids_;
  std::set<WorkerId> unconfigured_ids_;
  std::set<WorkerId> removed_ids_;
  std::set<WorkerId> slow_link_ids_;
  std::set<WorkerId> changed_ids_;  // Their records in etcd are outdated.
  uint64_t version_ = 0;
  const Clock::time_point start_time_ = Clock::now();
  Clock::time_point outage_write_time_ = start_time_;  // When the outages are next stored.
  FailureDetector detector_{start_time_};
  ResourceTimes mean_resource_times_;
};

}  // namespace tercet
