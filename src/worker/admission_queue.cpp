#include "worker/admission_queue.h"

#include <ranges>

#include "task/window_scan.h"

namespace tercet {
namespace {

// Two tasks per thread hide the wait for the network, the disk and the next assignment.
constexpr int64_t kOversubscription = 2;
// The longest that a busy batch yields to newer ones.
constexpr Clock::duration kMaxPenalty = 2s;
// How long a task of a higher priority waits before it stops scans, and a recovery before it cancels readers. A worker
// that restarts within this time makes the recovery of its outputs unnecessary.
constexpr Clock::duration kPreemptionDelay = 1s;
// A recovery stops scans sooner, because that repeats no work and every reader in the cluster is waiting.
constexpr Clock::duration kRecoveryDelay = 50ms;
// How long a task waits for the scans of another batch with its priority, or for its own batch's parts.
constexpr Clock::duration kTimeSlice = 30s;
constexpr Clock::duration kMaxPartWait = 5s;

}  // namespace

AdmissionQueue::AdmissionQueue(const WorkerMemory& memory, uint32_t thread_count)
    : task_bytes_(static_cast<int64_t>(memory.task_bytes)),
      main_pool_{task_bytes_, kOversubscription * thread_count},
      interactive_pool_{static_cast<int64_t>(memory.interactive_bytes), kOversubscription * thread_count} {}

void AdmissionQueue::add_task(const TaskAssignment& assignment, Clock::time_point now) {
  Entry entry{.id = assignment.get_id(),
              .batch_id = assignment.batch_id,
              .priority = assignment.priority,
              .order = assignment.order,
              .is_interactive = assignment.is_interactive,
              .is_recovery = assignment.is_recovery,
              .is_scan = assignment.is_scan(),
              .is_window_scan = assignment.attempts[0].function == kWindowScanFunction,
              .has_parts = !assignment.parts.empty(),
              .thread_count = assignment.thread_count,
              .time = now,
              .recovery_memory_bytes = static_cast<int64_t>(assignment.recovery_memory_bytes),
              .lost_sources = assignment.lost_sources,
              .cancels_readers_early = assignment.cancels_readers_early};
  if (assignment.inputs) {
    for (const StageInput& input : *assignment.inputs) entry.placeholders.append_range(input.list_placeholders());
  }
  for (const AttemptAssignment& attempt : assignment.attempts) {
    entry.memory_bytes += static_cast<int64_t>(attempt.memory_bytes);
  }
  for (const PartAssignment& part : assignment.parts) {
    if (part.is_in_memory && !entry.is_interactive) entry.part_bytes += static_cast<int64_t>(part.expected_bytes);
  }
  // Parts that can never fit beside their task go to the disk.
  if (entry.memory_bytes + entry.part_bytes > task_bytes_) entry.part_bytes = 0;
  if (entry.is_scan && !entry.is_interactive) is_last_scan_a_window_ = entry.is_window_scan;
  batches_.try_emplace(assignment.batch_id, now);
  entries_.push_back(std::move(entry));
}

void AdmissionQueue::remove_placeholder(AttemptId id, Clock::time_point now) {
  for (Entry& entry : entries_) {
    if (std::erase(entry.placeholders, id) > 0 && entry.pool == nullptr) entry.time = now;
  }
}

// A reader of a paused worker finds that out only after its fetch timeout.
bool AdmissionQueue::is_blocked(const InputProgress& input) const {
  return input.has_failed_source() || std::ranges::any_of(entries_, [&](const Entry& entry) {
           return std::ranges::contains(entry.lost_sources, input.awaited_source);
         });
}

const AdmissionQueue::Entry* AdmissionQueue::find_preceding_recovery(const Entry& scan) const {
  if (!scan.is_scan || scan.is_recovery) return nullptr;
  const auto recovery = std::ranges::find_if(entries_, [&](const Entry& entry) {
    return entry.is_recovery && entry.is_scan && entry.pool == &main_pool_ && entry.batch_id == scan.batch_id &&
           entry.priority >= scan.priority;
  });
  return recovery == entries_.end() ? nullptr : &*recovery;
}

bool AdmissionQueue::must_yield_to_recovery(const Entry& entry) const {
  if (entry.placeholders.empty()) return find_preceding_recovery(entry) != nullptr;
  int64_t reader_bytes = entry.memory_bytes + entry.part_bytes;
  for (const Entry& other : entries_) {
    if (other.pool == &main_pool_ && !other.is_scan)
      reader_bytes += other.memory_bytes + other.part_bytes + other.open_part_bytes;
  }
  return reader_bytes + entry.recovery_memory_bytes > task_bytes_;
}

// A recovery precedes every priority, because the tasks that wait for it hold memory. A task that would wait for one
// follows all others.
AdmissionQueue::Entry* AdmissionQueue::find_next_entry() {
  const auto get_rank = [&](const Entry& entry) {
    const BatchUse& batch = batches_.at(entry.batch_id);
    return std::tuple(!entry.is_recovery, !entry.placeholders.empty(), -int64_t{entry.priority},
                      batch.start_time + std::min(batch.run_time, kMaxPenalty), entry.order);
  };
  Entry* next = nullptr;
  for (Entry& entry : entries_) {
    if (entry.pool != nullptr || (next != nullptr && get_rank(entry) >= get_rank(*next))) continue;
    // A window's scan continues where the previous one has ended, from the same BoundaryCache.
    if (entry.is_window_scan && !entry.is_recovery && has_running_window_scan(entry.batch_id)) continue;
    if (!must_yield_to_recovery(entry)) next = &entry;
  }
  if (next == nullptr || !next->is_scan || next->is_recovery) return next;
  // A scan precedes the batch's tasks with parts only if they can then run beside it.
  const auto displaced_entry = std::ranges::find_if(entries_, [&](const Entry& entry) {
    return entry.pool == nullptr && entry.has_parts && entry.placeholders.empty() && entry.batch_id == next->batch_id &&
           entry.priority == next->priority && next->memory_bytes + entry.memory_bytes + entry.part_bytes > task_bytes_;
  });
  return displaced_entry == entries_.end() ? next : &*displaced_entry;
}

bool AdmissionQueue::has_running_window_scan(std::string_view batch_id) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.is_window_scan && entry.pool != nullptr && (batch_id.empty() || entry.batch_id == batch_id);
  });
}

bool AdmissionQueue::can_avoid_eviction(const Entry& entry, int64_t resident_bytes, Clock::time_point now) const {
  if (is_last_scan_a_window_ && resident_bytes > 0 && !entry.is_window_scan && !has_running_window_scan())
    resident_bytes += static_cast<int64_t>(kMaxBoundaryCacheShare * static_cast<double>(task_bytes_));
  const int64_t required_bytes = entry.memory_bytes + entry.part_bytes + resident_bytes;
  if (required_bytes <= main_pool_.free_bytes || required_bytes > task_bytes_) return false;
  // The exporter may be waiting for the part of `entry`.
  bool has_parts = reserved_part_bytes_ > 0 && now - last_removal_time_ < kMaxPartWait;
  for (const Entry& other : entries_) {
    const bool is_other_work =
        other.is_recovery || other.batch_id != entry.batch_id || other.priority != entry.priority;
    if (is_other_work && other.pool != &interactive_pool_) return false;
    has_parts |= other.has_parts && other.pool == &main_pool_;
  }
  return has_parts && (reserved_part_bytes_ == 0 || part_batch_id_ == entry.batch_id);
}

bool AdmissionQueue::try_borrow_resources(const Entry& scan, std::span<const TaskId> blocked_readers) {
  auto readers = entries_ | std::views::filter([&](const Entry& entry) {
                   return entry.pool == &main_pool_ && std::ranges::contains(blocked_readers, entry.id);
                 });
  Pool pool = main_pool_;
  for (const Entry& reader : readers) {
    pool.free_bytes += reader.part_bytes;
    pool.free_thread_count += reader.thread_count;
  }
  if (scan.memory_bytes > pool.free_bytes || (!scan.is_recovery && scan.thread_count > pool.free_thread_count))
    return false;
  for (Entry& reader : readers) {
    const int64_t size = std::clamp<int64_t>(scan.memory_bytes - main_pool_.free_bytes, 0, reader.part_bytes);
    reader.part_bytes -= size;
    reader.lent_part_bytes += size;
    main_pool_.free_bytes += size;
  }
  return true;
}

void AdmissionQueue::return_borrowed_memory() {
  for (Entry& reader : entries_) {
    const int64_t size = std::clamp<int64_t>(main_pool_.free_bytes, 0, reader.lent_part_bytes);
    reader.part_bytes += size;
    reader.lent_part_bytes -= size;
    main_pool_.free_bytes -= size;
  }
}

std::optional<TaskId> AdmissionQueue::admit_task(Clock::time_point now, int64_t resident_bytes,
                                                 std::span<const TaskId> blocked_readers) {
  // The tasks that wait for a recovery leave their threads idle. One interactive task may exceed the main pool's
  // threads.
  const auto fits = [this](const Entry& entry, const Pool& pool) {
    return entry.memory_bytes + entry.part_bytes <= pool.free_bytes &&
           (entry.is_recovery || entry.thread_count <= pool.free_thread_count ||
            (entry.is_interactive && &pool == &main_pool_ && pool.free_thread_count >= 0));
  };
  for (Entry& entry : entries_) {
    if (entry.pool == nullptr && entry.is_interactive && entry.placeholders.empty() && fits(entry, interactive_pool_)) {
      return admit_entry(entry, interactive_pool_, now);
    }
  }
  // No task overtakes the next one, or a large task would never find its memory free.
  Entry* next = find_next_entry();
  const bool is_pool_empty = main_pool_.task_count == 0 && reserved_part_bytes_ == 0;
  if (next == nullptr) return std::nullopt;
  if (fits(*next, main_pool_) || is_pool_empty) {
    if (can_avoid_eviction(*next, resident_bytes, now)) return std::nullopt;
  } else if (!next->is_scan || !try_borrow_resources(*next, blocked_readers)) {
    return std::nullopt;
  }
  return admit_entry(*next, main_pool_, now);
}

TaskId AdmissionQueue::admit_entry(Entry& entry, Pool& pool, Clock::time_point now) {
  pool.free_bytes -= entry.memory_bytes + entry.part_bytes;
  pool.free_thread_count -= entry.thread_count;
  ++pool.task_count;
  entry.pool = &pool;
  entry.time = now;
  batches_.at(entry.batch_id).start_time = now;
  return entry.id;
}

void AdmissionQueue::remove_task(TaskId id, Clock::time_point now) {
  const auto entry = std::ranges::find(entries_, id, &Entry::id);
  const std::string batch_id = entry->batch_id;
  if (Pool* pool = entry->pool) {
    pool->free_bytes += entry->memory_bytes + entry->part_bytes;
    pool->free_thread_count += entry->thread_count;
    --pool->task_count;
    if (entry->has_parts && pool == &main_pool_) last_removal_time_ = now;
    batches_.at(batch_id).run_time += now - entry->time;
  }
  entries_.erase(entry);
  return_borrowed_memory();
  if (!std::ranges::contains(entries_, batch_id, &Entry::batch_id)) batches_.erase(batch_id);
}

Preemption AdmissionQueue::select_preemption(std::span<const TaskId> blocked_readers, Clock::time_point now) {
  Preemption preemption = select_preemption_for_queue(blocked_readers, now);
  // A stopped scan leaves a further output, which does not pay for a short recovery.
  for (const Entry& entry : entries_) {
    const Entry* recovery = entry.pool == &main_pool_ ? find_preceding_recovery(entry) : nullptr;
    if (recovery != nullptr && now - recovery->time >= kPreemptionDelay) preemption.stopped_scans.push_back(entry.id);
  }
  return preemption;
}

Preemption AdmissionQueue::select_preemption_for_queue(std::span<const TaskId> blocked_readers, Clock::time_point now) {
  const Entry* next = find_next_entry();
  if (next == nullptr || !next->placeholders.empty()) return {};
  if (now - next->time < (next->is_recovery ? kRecoveryDelay : kPreemptionDelay)) return {};
  Preemption preemption;
  int64_t blocked_bytes = 0;
  int64_t open_part_bytes = 0;
  const Entry* youngest_reader = nullptr;
  for (const Entry& entry : entries_) {
    if (entry.pool != &main_pool_) continue;
    const bool is_outranked = next->is_recovery || next->priority > entry.priority;
    const bool has_used_time_slice = next->priority == entry.priority && next->batch_id != entry.batch_id &&
                                     now - std::max(entry.time, next->time) > kTimeSlice;
    if (entry.is_scan && !entry.is_recovery && (is_outranked || has_used_time_slice)) {
      preemption.stopped_scans.push_back(entry.id);
    }
    if (!std::ranges::contains(blocked_readers, entry.id)) continue;
    blocked_bytes += entry.memory_bytes + entry.part_bytes;
    open_part_bytes += entry.open_part_bytes;
    if (youngest_reader == nullptr || entry.time >= youngest_reader->time) youngest_reader = &entry;
  }
  const int64_t required_bytes = next->memory_bytes + next->part_bytes + blocked_bytes;
  // Cancelling a reader repeats its traffic, so it only breaks a deadlock. Its unfinished parts cannot be spilled.
  if (next->is_recovery && youngest_reader != nullptr &&
      (next->cancels_readers_early || now - next->time >= kPreemptionDelay) &&
      required_bytes + open_part_bytes > task_bytes_) {
    preemption.cancelled_reader = youngest_reader->id;
  }
  // Parts hold back the tasks that would write further parts, but must not hold back other work for long.
  const bool is_blocked_by_parts = reserved_part_bytes_ > 0 && required_bytes + reserved_part_bytes_ > task_bytes_;
  preemption.spills_parts = is_blocked_by_parts && std::ranges::any_of(entries_, [&](const Entry& entry) {
                              const auto max_wait = entry.is_recovery || entry.batch_id != part_batch_id_
                                                        ? kPreemptionDelay
                                                    : entry.has_parts ? kTimeSlice
                                                                      : kMaxPartWait;
                              return entry.pool == nullptr && now - entry.time > max_wait;
                            });
  return preemption;
}

bool AdmissionQueue::try_reserve_part_bytes(TaskId id, int64_t size) {
  Entry& entry = *std::ranges::find(entries_, id, &Entry::id);
  const int64_t excess_size = std::max<int64_t>(0, size - entry.part_bytes);
  if (excess_size > std::max<int64_t>(0, main_pool_.free_bytes)) return false;
  main_pool_.free_bytes -= excess_size;
  entry.part_bytes -= size - excess_size;
  entry.lent_part_bytes -= std::min(entry.lent_part_bytes, excess_size);
  entry.open_part_bytes += size;
  part_batch_id_ = reserved_part_bytes_ == 0 || part_batch_id_ == entry.batch_id ? entry.batch_id : "";
  reserved_part_bytes_ += size;
  return true;
}

void AdmissionQueue::release_part_bytes(int64_t size) {
  main_pool_.free_bytes += size;
  reserved_part_bytes_ -= size;
}

}  // namespace tercet
