#include "client/export/part_tracker.h"

namespace tercet {
namespace {

constexpr Duration kRetryDelay = 200ms;
// A worker that fails this often to answer has its part recomputed, even if the leader still reaches it.
constexpr size_t kMaxSourceFailureCount = 2;

}  // namespace

PartState get_next_state(PartState state, PartEvent event) {
  switch (event) {
    case PartEvent::kStarted:
      return PartState::kEncoding;
    case PartEvent::kStaged:
      return PartState::kStaged;
    case PartEvent::kFailed:
      return state == PartState::kEncoding ? PartState::kWaiting : state;
    case PartEvent::kSourceFailed:
      return state == PartState::kEncoding ? PartState::kUnreadable : state;
    case PartEvent::kSourceReplaced:  // Every attempt yields the same rows, so a staged part stays valid.
      return state == PartState::kStaged ? state : PartState::kWaiting;
    case PartEvent::kFileMissing:
      return state == PartState::kEncoding ? state : PartState::kLost;
    case PartEvent::kReported:
      return state == PartState::kUnreadable || state == PartState::kLost ? PartState::kWaiting : state;
  }
  std::unreachable();
}

void PartTracker::apply_event(uint32_t index, PartEvent event) {
  Part& part = parts_[index];
  const PartState state = get_next_state(part.state, event);
  const int change = (state == PartState::kStaged ? 1 : 0) - (part.state == PartState::kStaged ? 1 : 0);
  staged_part_count_ += change;
  staged_record_count_ += change * part.record_count;
  if (state == PartState::kLost && part.state != PartState::kLost) lost_indexes_.push_back(index);
  part.state = state;
}

std::vector<const ReadyPart*> PartTracker::update_listing(const PartListing& listing, Clock::time_point now) {
  export_id_ = listing.export_id;
  scheduled_part_count_ = listing.scheduled_part_count;
  listed_indexes_.clear();
  std::vector<const ReadyPart*> startable_parts;
  for (const ReadyPart& ready_part : listing.parts) {
    listed_indexes_.push_back(ready_part.index);
    Part& part = parts_[ready_part.index];
    if (part.attempt_id != ready_part.attempt_id || part.state == PartState::kLost) {
      apply_event(ready_part.index, PartEvent::kSourceReplaced);
      part = {.state = part.state, .attempt_id = ready_part.attempt_id, .record_count = part.record_count};
    }
    if (part.state != PartState::kWaiting || now < part.retry_time) continue;
    part.record_count = ready_part.record_count;
    startable_parts.push_back(&ready_part);
  }
  return startable_parts;
}

void PartTracker::add_staged_part(uint32_t index, uint64_t record_count) {
  if (parts_[index].state == PartState::kStaged) return;
  parts_[index].record_count = record_count;
  apply_event(index, PartEvent::kStaged);
}

void PartTracker::start_task(uint32_t index, uint64_t task_id) {
  apply_event(index, PartEvent::kStarted);
  parts_.at(index).task_id = task_id;
  indexes_by_task_id_[task_id] = index;
}

std::optional<uint32_t> PartTracker::take_task(uint64_t task_id) {
  const auto entry = indexes_by_task_id_.extract(task_id);
  if (entry.empty() || parts_.at(entry.mapped()).task_id != task_id) return std::nullopt;
  return entry.mapped();
}

void PartTracker::record_failure(uint32_t index, Clock::time_point now) {
  apply_event(index, PartEvent::kFailed);
  parts_.at(index).retry_time = now + kRetryDelay;
}

void PartTracker::record_source_failure(uint32_t index, bool has_answered, Clock::time_point now) {
  const size_t failure_count = ++parts_.at(index).source_failure_count;
  if (has_answered || failure_count >= kMaxSourceFailureCount) apply_event(index, PartEvent::kSourceFailed);
  record_failure(index, now);
}

bool PartTracker::has_unacknowledged_parts() const {
  return std::ranges::any_of(listed_indexes_,
                             [&](uint32_t index) { return parts_.at(index).state == PartState::kStaged; });
}

void PartTracker::append_reports(const std::string& job_id, uint64_t epoch, PartExchangeRequest& request) {
  if (epoch != epoch_) announced_part_count_ = 0;
  epoch_ = epoch;
  for (const uint32_t index : listed_indexes_) {
    const Part& part = parts_.at(index);
    if (part.state == PartState::kStaged && index < announced_part_count_)
      request.exported.push_back({job_id, index, 0, export_id_});
    if (part.state == PartState::kUnreadable)
      request.unreadable.push_back({job_id, index, part.attempt_id, export_id_});
    // A lost part that is still listed needs no report.
    apply_event(index, PartEvent::kReported);
  }
  for (const uint32_t index : std::exchange(lost_indexes_, {})) {
    if (parts_.at(index).state == PartState::kLost) request.unreadable.push_back({job_id, index, 0, export_id_});
    apply_event(index, PartEvent::kReported);
  }
  for (auto entry = parts_.lower_bound(announced_part_count_);
       entry != parts_.end() && entry->first < scheduled_part_count_; ++entry) {
    if (entry->second.state == PartState::kStaged) request.exported.push_back({job_id, entry->first, 0, export_id_});
  }
  announced_part_count_ = scheduled_part_count_;
}

}  // namespace tercet
