#pragma once

#include <list>

#include "protocol/worker_protocol.h"
#include "task/worker_memory.h"

namespace tercet {

// Decides which of a worker's queued attempts start, so that their memory fits and no batch starves another.
// Not thread-safe.
class AdmissionQueue {
 public:
  AdmissionQueue(const WorkerMemory& memory, uint32_t thread_count);

  void add_attempt(const TaskAssignment& assignment, Clock::time_point now);
  // Returns an attempt that may start now, and charges its memory and threads.
  std::optional<AttemptId> admit_attempt(Clock::time_point now);
  // Removes a queued or admitted attempt.
  void remove_attempt(AttemptId id, Clock::time_point now);

 private:
  struct Pool {
    int64_t free_bytes = 0;
    int64_t free_thread_count = 0;
    size_t attempt_count = 0;
  };
  struct Entry {
    AttemptId id = 0;
    std::string batch_id;
    int32_t priority = 0;
    uint64_t order = 0;
    bool is_interactive = false;
    int64_t memory_bytes = 0;
    int64_t thread_count = 0;
    Clock::time_point time;  // Of queueing, then of admission.
    Pool* pool = nullptr;    // Set while admitted.
  };
  // A batch's next attempt is due when it last started one, plus a penalty for its recent use of this worker.
  struct BatchUse {
    Clock::time_point start_time;
    Clock::duration run_time{};
  };
  Entry* find_next_entry();
  AttemptId admit_entry(Entry& entry, Pool& pool, Clock::time_point now);

  Pool main_pool_;
  Pool interactive_pool_;
  std::list<Entry> entries_;
  std::map<std::string, BatchUse> batches_;
};

}  // namespace tercet
