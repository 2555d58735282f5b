#pragma once

#include <list>

#include "protocol/worker_protocol.h"
#include "task/worker_memory.h"

namespace tercet {

// What must make room for a queued task that should not wait any longer.
struct Preemption {
  std::vector<TaskId> stopped_scans;  // They end after their claimed units, and the leader assigns the rest again.
  std::optional<TaskId> cancelled_reader;
  bool spills_parts = false;
};

// Decides which of a worker's queued tasks start, so that their memory and that of the parts which wait for an exporter
// fit, and no batch starves another. Reads no clock; not thread-safe.
class AdmissionQueue {
 public:
  AdmissionQueue(const WorkerMemory& memory, uint32_t thread_count);

  void add_task(const TaskAssignment& assignment, Clock::time_point now);
  // Returns a task that may start now, and charges its threads, its memory and the expected size of its parts.
  // Finished outputs occupy `resident_bytes` of the idle memory, and go to the disk if a task takes it.
  // `blocked_readers` are the running tasks that wait for a lost source. A scan may borrow what they leave unused.
  std::optional<TaskId> admit_task(Clock::time_point now, int64_t resident_bytes = 0,
                                   std::span<const TaskId> blocked_readers = {});
  // Removes a queued or admitted task.
  void remove_task(TaskId id, Clock::time_point now);
  // Ignores an `id` that no task has as a placeholder.
  void remove_placeholder(AttemptId id, Clock::time_point now);
  bool has_recovery() const { return std::ranges::any_of(entries_, &Entry::is_recovery); }
  // Returns whether a reader with this `input` needs a recovery to end first.
  bool is_blocked(const InputProgress& input) const;
  // Call it after admit_task has returned nullopt.
  Preemption select_preemption(std::span<const TaskId> blocked_readers, Clock::time_point now);

  // Charges a part's memory, first to the size that its task expected. The charge outlives the task.
  bool try_reserve_part_bytes(TaskId id, int64_t size);
  void release_part_bytes(int64_t size);
  int64_t get_idle_bytes() const { return main_pool_.free_bytes; }
  // Returns whether a running task's memory includes a BoundaryCache. Otherwise the caches occupy idle memory.
  // An empty `batch_id` matches every batch.
  bool has_running_window_scan(std::string_view batch_id = {}) const;

 private:
  struct Pool {
    int64_t free_bytes = 0;
    int64_t free_thread_count = 0;
    size_t task_count = 0;
  };
  struct Entry {
    TaskId id = 0;
    std::string batch_id;
    int32_t priority = 0;
    uint64_t order = 0;
    bool is_interactive = false;
    bool is_recovery = false;
    bool is_scan = false;
    bool is_window_scan = false;
    bool has_parts = false;
    int64_t memory_bytes = 0;
    int64_t part_bytes = 0;       // Expected and not yet reserved.
    int64_t open_part_bytes = 0;  // Reserved so far: an upper bound of what its unfinished parts hold.
    int64_t lent_part_bytes = 0;  // Expected too, but not charged until a scan ends.
    int64_t thread_count = 0;
    Clock::time_point time;  // Of queueing, then of admission.
    Pool* pool = nullptr;    // Set while admitted.
    // See TaskAssignment for these.
    std::vector<AttemptId> placeholders;
    int64_t recovery_memory_bytes = 0;
    std::vector<AttemptId> lost_sources;
    bool cancels_readers_early = false;
  };
  // A batch's next task is due when it last started one, plus a penalty for its recent use of this worker.
  struct BatchUse {
    Clock::time_point start_time;
    Clock::duration run_time{};
  };
  // Returns whether a queued task would take the memory or the disk from a recovery.
  bool must_yield_to_recovery(const Entry& entry) const;
  // Returns a running recovery scan that has precedence over `scan`, or null.
  const Entry* find_preceding_recovery(const Entry& scan) const;
  Preemption select_preemption_for_queue(std::span<const TaskId> blocked_readers, Clock::time_point now);
  Entry* find_next_entry();
  // Returns whether `entry` would evict resident outputs now, but not once its batch's current parts are exported.
  bool can_avoid_eviction(const Entry& entry, int64_t resident_bytes, Clock::time_point now) const;
  // Returns whether `scan` fits with the threads and part memory of `blocked_readers`, and then frees that memory.
  bool try_borrow_resources(const Entry& scan, std::span<const TaskId> blocked_readers);
  void return_borrowed_memory();
  TaskId admit_entry(Entry& entry, Pool& pool, Clock::time_point now);

  int64_t task_bytes_;
  int64_t reserved_part_bytes_ = 0;  // Of the main pool.
  std::string part_batch_id_;        // Of the reserved parts. Empty if they can belong to several batches.
  Clock::time_point last_removal_time_;
  bool is_last_scan_a_window_ = false;
  Pool main_pool_;
  Pool interactive_pool_;
  std::list<Entry> entries_;
  std::map<std::string, BatchUse> batches_;
};

}  // namespace tercet
