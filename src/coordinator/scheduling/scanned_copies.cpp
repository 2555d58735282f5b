#include "coordinator/scheduling/scanned_copies.h"

namespace tercet {

bool ScannedCopies::is_copy_scanned(GroupId group, WorkerId worker) {
  const auto [entry, is_inserted] = worker_groups_.try_emplace(worker);
  if (is_inserted) {
    for (const ScheduledTask* task : tasks_.get_worker_tasks(worker)) {
      const Stage& stage = task->get_first_stage();
      if (!stage.is_scan()) continue;
      for (const uint32_t unit : task->get_units()) entry->second.insert(stage.get_scan_input()->get_group(unit).id);
    }
  }
  return entry->second.contains(group);
}

}  // namespace tercet
