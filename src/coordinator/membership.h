#pragma once

#include <map>
#include <mutex>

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
};

// The workers that have ever joined, and their liveness. Thread-safe; it calls no other component.
class Membership {
 public:
  explicit Membership(MetadataStore& store);

  std::vector<WorkerInfo> list_workers() const;
  std::optional<WorkerInfo> find_worker(WorkerId id) const;
  // Increases whenever a worker's state, incarnation or rack changes.
  uint64_t get_version() const;

  // Makes this incarnation kUp, now or at its next heartbeat.
  void mark_reconciled(WorkerId id, uint64_t incarnation);
  // These two are durable on return.
  void set_draining(WorkerId id, bool is_draining);
  void remove_worker(WorkerId id);

  // These four do not block. See FailureDetector for `heartbeat_number`.
  uint64_t record_heartbeat(const WorkerDescription& description, const WorkerLoad& load);
  void record_disk_failure(WorkerId id, const std::string& error);
  void record_disconnect(WorkerId id, uint64_t heartbeat_number);
  // Returns the current heartbeat timeout, which grows under load.
  Duration expire_workers();
  // Stores the descriptions of workers that joined or changed since the last call.
  void persist_changes();

 private:
  struct Entry {
    WorkerInfo info;
    bool is_persisted = false;
  };
  void set_state(Entry& entry, WorkerState state);

  MetadataStore& store_;
  std::mutex write_mutex_;
  mutable std::mutex mutex_;
  std::map<WorkerId, Entry> entries_;
  std::map<WorkerId, uint64_t> reconciled_incarnations_;
  uint64_t version_ = 0;
  FailureDetector detector_{Clock::now()};
};

}  // namespace tercet
