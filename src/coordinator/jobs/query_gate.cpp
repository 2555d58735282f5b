#include "coordinator/jobs/query_gate.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "base/failpoint.h"

namespace tercet {
namespace {

struct SizeClass {
  double max_seconds;
  double burst_seconds;  // The balance at the start of a batch. It can then grow to twice that.
  // Without a batch, this many run at no charge. That bounds the work which a starting batch finds in progress.
  ptrdiff_t free_query_count;
};

constexpr std::array kSizeClasses = {SizeClass{0.02, 0.5, PTRDIFF_MAX}, SizeClass{kMaxInteractiveSeconds, 0.5, 8},
                                     SizeClass{15, 0, 4}, SizeClass{INFINITY, 0, 4}};

}  // namespace

QueryGate::Ticket QueryGate::add_request(Request request) {
  static_assert(kSizeClasses.size() == kSizeClassCount);
  const size_t size_class =
      std::ranges::lower_bound(kSizeClasses, request.estimated_seconds, {}, &SizeClass::max_seconds) -
      kSizeClasses.begin();
  const std::scoped_lock lock(mutex_);
  return entries_.emplace(entries_.end(), std::move(request), size_class);
}

bool QueryGate::has_active_batch(int32_t min_priority) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return !entry.is_query && entry.is_active && entry.priority >= min_priority;
  });
}

void QueryGate::advance_time(Clock::time_point now) {
  now = std::max(now, refill_time_.value_or(now));
  const double seconds = refill_time_ ? std::chrono::duration<double>(now - *refill_time_).count() : INFINITY;
  refill_time_ = now;
  refill_buckets(kQueryShare * seconds);
  auto running_queries =
      entries_ | std::views::filter([](const Entry& entry) { return entry.is_query && entry.is_active; });
  std::array<double, kSizeClassCount> counts{};
  for (const Entry& entry : running_queries) ++counts[entry.size_class];
  for (Entry& entry : running_queries) entry.max_used_seconds += seconds / counts[entry.size_class];
}

// The classes get equal shares, and those of full buckets go to the others.
void QueryGate::refill_buckets(double seconds) {
  const bool has_batch = has_active_batch(INT32_MIN);
  const auto get_deficit = [&](size_t index) {
    return kSizeClasses[index].burst_seconds * (has_batch ? 2 : 1) - balances_[index];
  };
  std::array<size_t, kSizeClassCount> indexes{};
  std::ranges::iota(indexes, 0);
  std::ranges::sort(indexes, {}, get_deficit);
  for (double remaining_count = kSizeClassCount; const size_t index : indexes) {
    const double added_seconds = std::min(get_deficit(index), seconds / remaining_count--);
    balances_[index] += added_seconds;
    seconds -= std::max(added_seconds, 0.0);
  }
}

QueryGate::Ticket QueryGate::find_next_query(size_t size_class) {
  auto next = entries_.end();
  for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) {
    if (!entry->is_query || entry->is_admitted || entry->size_class != size_class) continue;
    if (next == entries_.end() || entry->priority > next->priority) next = entry;
  }
  return next;
}

void QueryGate::notify_next_query(size_t size_class) {
  if (const auto next = find_next_query(size_class); next != entries_.end()) next->signal->notify_change();
}

bool QueryGate::try_admit(Ticket ticket, Clock::time_point now) {
  const std::scoped_lock lock(mutex_);
  advance_time(now);
  const size_t size_class = ticket->size_class;
  const auto is_peer = [&](const Entry& entry) {
    return entry.is_query && entry.is_active && entry.size_class == size_class && entry.priority >= ticket->priority;
  };
  if (ticket->is_query) {
    if (ticket != find_next_query(size_class)) return false;
    if (has_active_batch(ticket->priority) ||
        std::ranges::count_if(entries_, is_peer) >= kSizeClasses[size_class].free_query_count) {
      if (balances_[size_class] < 0) return false;
      balances_[size_class] -= ticket->prepaid_seconds = ticket->estimated_seconds;
    }
  }
  ticket->is_admitted = ticket->is_active = true;
  notify_next_query(size_class);
  return true;
}

void QueryGate::set_active(Ticket ticket, bool is_active) {
  const std::scoped_lock lock(mutex_);
  ticket->is_active = ticket->is_admitted && is_active;
}

void QueryGate::remove_request(Ticket ticket, double used_seconds, Clock::time_point now) {
  const std::scoped_lock lock(mutex_);
  advance_time(now);
  const Entry entry = std::move(*ticket);
  entries_.erase(ticket);
  if (entry.is_query) {
    // Concurrent tasks also report the time in which they waited for each other.
    used_seconds = std::min(used_seconds, entry.max_used_seconds);
    if (evaluate_failpoint("query.exhaust_share")) used_seconds = 1e6;
    balances_[entry.size_class] += entry.prepaid_seconds - (has_active_batch(entry.priority) ? used_seconds : 0);
    notify_next_query(entry.size_class);
  } else if (std::ranges::all_of(entries_, &Entry::is_query)) {
    for (size_t index = 0; index < kSizeClassCount; ++index) balances_[index] = kSizeClasses[index].burst_seconds;
  }
}

bool QueryGate::has_large_work() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(entries_, [](const Entry& entry) {
    return entry.is_admitted && (!entry.is_query || entry.estimated_seconds > kMaxInteractiveSeconds);
  });
}

size_t QueryGate::count_waiting_queries() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::count_if(entries_, [](const Entry& entry) { return entry.is_query && !entry.is_admitted; });
}

}  // namespace tercet
