#pragma once

#include <unordered_set>

#include "coordinator/scheduling/task_table.h"

namespace tercet {

// The copies that the assigned scan tasks read. `tasks` must not change while it exists.
class ScannedCopies {
 public:
  explicit ScannedCopies(const TaskTable& tasks) : tasks_(tasks) {}

  bool is_copy_scanned(GroupId group, WorkerId worker);

 private:
  const TaskTable& tasks_;
  std::unordered_map<WorkerId, std::unordered_set<GroupId>> worker_groups_;  // Filled on demand.
};

}  // namespace tercet
