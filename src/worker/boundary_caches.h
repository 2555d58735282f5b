#pragma once

#include "protocol/worker_protocol.h"
#include "storage/boundary_cache.h"

namespace tercet {

// A worker's BoundaryCache for each plan that scans key ranges. Each of those scans reserves the cache's memory, so
// between two of them the cache must give way to other tasks. Thread-safe.
class BoundaryCaches {
 public:
  // The scan of the last range becomes the only owner.
  std::shared_ptr<BoundaryCache> get_cache(const TaskAssignment& task, size_t limit_bytes, bool is_last_range) {
    const std::scoped_lock lock(mutex_);
    const auto [entry, is_new] = caches_.try_emplace({task.batch_id, task.attempts[0].name.plan_id});
    if (!entry->second) entry->second = std::make_shared<BoundaryCache>(limit_bytes);
    entry->second->start_scan(task.attempts[0].name.stage);
    return is_last_range ? caches_.extract(entry).mapped() : entry->second;
  }

  // Frees the caches of other batches that no scan uses, unless `task` runs in the memory for interactive tasks.
  void release_idle_caches(const TaskAssignment& task) {
    if (task.is_interactive) return;
    const std::scoped_lock lock(mutex_);
    std::erase_if(caches_, [&](const auto& entry) {
      return entry.first.first != task.batch_id && entry.second.use_count() <= 1;
    });
  }

  // Frees the caches that no scan uses, as far as they exceed `max_bytes`.
  void limit_idle_caches(int64_t max_bytes) {
    const std::scoped_lock lock(mutex_);
    std::erase_if(caches_, [&](const auto& entry) {
      if (entry.second.use_count() > 1) return false;
      if (!entry.second) return true;
      const MemoryBudget& budget = entry.second->get_budget();
      return (max_bytes -= static_cast<int64_t>(budget.get_limit_bytes() - budget.get_available_bytes())) < 0;
    });
  }

 private:
  std::mutex mutex_;
  std::map<std::pair<std::string, decltype(AttemptName::plan_id)>, std::shared_ptr<BoundaryCache>> caches_;
};

}  // namespace tercet
