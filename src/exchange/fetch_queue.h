#pragma once

#include <map>

#include "exchange/attempt_output.h"
#include "rpc/thread_pool.h"

namespace tercet {

// Serves fetches on threads that may wait for the disk, the oldest request first. Thread-safe.
//
// Whenever a read completes, the requests that have waited for a second are answered "busy". So a reader hears from a
// producer for as long as its disk works, and the requests of readers that have gone are dropped.
class FetchQueue {
 public:
  explicit FetchQueue(size_t thread_count) : pool_(1, thread_count) {}

  // Does not block.
  void add_request(std::shared_ptr<const AttemptOutput> output, ReadChunksRequest request, Responder responder);
  uint64_t get_served_bytes() const { return served_bytes_; }

 private:
  struct QueuedRequest {
    std::shared_ptr<const AttemptOutput> output;
    ReadChunksRequest request;
    Responder responder;
    Clock::time_point deadline;
  };

  void serve_oldest_request();
  void answer_overdue_requests();

  std::atomic<uint64_t> served_bytes_ = 0;
  std::mutex mutex_;
  std::multimap<Clock::time_point, QueuedRequest> requests_;  // By the time at which their readers first asked.
  Clock::time_point next_check_time_;
  ThreadPool pool_;
};

}  // namespace tercet
