#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "planning/reuse_context.h"

namespace tercet {

// The plan that requests disk space for a round.
struct RoundSpaceOwner {
  std::string batch_id;
  int64_t priority = 0;
  std::atomic<bool> is_stalled = false;  // No request waits for a stalled plan.
};

// Lets the incremental rounds of all plans take turns on the disks, by priority and then by age. A request waits
// neither for other batches' lower priorities, nor if it is small or alone. Thread-safe.
class RoundSpaceQueue {
 public:
  // See ReuseContext::request_round_space. The result must not outlive this object.
  std::unique_ptr<RoundSpaceRequest> add_request(std::shared_ptr<const RoundSpaceOwner> owner, double size,
                                                 double max_size);

 private:
  class Request;

  std::mutex mutex_;
  std::vector<const Request*> requests_;  // Oldest first.
};

}  // namespace tercet
