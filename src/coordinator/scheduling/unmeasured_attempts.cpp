#include "coordinator/scheduling/unmeasured_attempts.h"

namespace tercet {

void UnmeasuredAttempts::add_entry(AttemptId id, Entry entry) {
  const uint32_t task_index = entry.attempt.task_index;
  if (entries_.try_emplace(id, std::move(entry)).second) task_attempts_.emplace(task_index, id);
}

std::optional<UnmeasuredAttempts::Entry> UnmeasuredAttempts::take_entry(AttemptId id) {
  auto node = entries_.extract(id);
  if (node.empty()) return std::nullopt;
  task_attempts_.erase({node.mapped().attempt.task_index, id});
  return std::move(node.mapped());
}

std::vector<UnmeasuredAttempts::Entry> UnmeasuredAttempts::take_task_entries(uint32_t task_index) {
  std::vector<Entry> entries;
  auto next = task_attempts_.lower_bound({task_index, 0});
  for (; next != task_attempts_.end() && next->first == task_index; next = task_attempts_.erase(next))
    entries.push_back(std::move(entries_.extract(next->second).mapped()));
  return entries;
}

void UnmeasuredAttempts::request_withheld_permits() {
  for (auto& [id, entry] : entries_) entry.permit = std::max(entry.permit, InputPermit::kRequested);
}

}  // namespace tercet
