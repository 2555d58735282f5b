// Remembers, across a restart of the process, which batch was the largest when the leader ran out of memory.
// Thread-safe.
#pragma once

#include <list>

#include "coordinator/jobs/batch_records.h"

namespace tercet {

// Makes a running batch a candidate for try_record_memory_failure while this object exists.
class BatchFootprint {
 public:
  struct Entry {
    std::string name;
    uint64_t size = 0;
  };

  BatchFootprint(const BatchSummary& summary, uint64_t size);
  BatchFootprint(const BatchFootprint&) = delete;
  BatchFootprint& operator=(const BatchFootprint&) = delete;
  ~BatchFootprint();

 private:
  std::list<Entry>::iterator entry_;
};

// Takes over the record from before a restart. Must precede the creation of threads.
void load_memory_failure();
// Records that the cap was large enough to start serving. From then on, each allocation failure calls
// restart_if_idle_and_fragmented.
void record_leader_start();
// Calls terminate_if_heap_fragmented unless a batch runs, which would be charged for the restart.
void restart_if_idle_and_fragmented();
// Records the largest batch in the environment if the current exception is a lack of memory or threads. Returns false
// if it is not, or if it recurs during the start without any batch. Allocates no memory.
bool try_record_memory_failure();
// Returns whether the batch was the largest at two consecutive failures. A single failure can have any other cause.
bool has_caused_memory_failure(const BatchSummary& summary);

}  // namespace tercet
