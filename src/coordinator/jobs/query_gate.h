#pragma once

#include <array>
#include <list>
#include <memory>

#include "base/change_signal.h"

namespace tercet {

// Costs are in *cluster seconds*: the time for which the work would occupy all threads of all workers.
inline constexpr double kQueryShare = 0.2;
inline constexpr double kMaxInteractiveSeconds = 0.5;

// Limits queries to kQueryShare of the cluster while a batch of their priority or a higher one is active. Each size
// class has a queue and a token bucket, so that the debt of a large query delays no small one. Reads no clock.
// Thread-safe.
class QueryGate {
 public:
  struct Request {
    bool is_query = false;  // Otherwise it is a batch, which never waits.
    int32_t priority = 0;
    double estimated_seconds = 0;
    std::shared_ptr<ChangeSignal> signal;  // Notified when the query is the next of its class.
  };

 private:
  struct Entry : Request {
    size_t size_class = 0;
    bool is_admitted = false;
    bool is_active = false;
    double prepaid_seconds = 0;
    // Its part of the time since its admission, which the running queries of its class divide.
    double max_used_seconds = 0;
  };

 public:
  using Ticket = std::list<Entry>::iterator;

  Ticket add_request(Request request);
  bool try_admit(Ticket ticket, Clock::time_point now);
  // Admitted work is active unless it waits for something other than the workers.
  void set_active(Ticket ticket, bool is_active);
  void remove_request(Ticket ticket, double used_seconds, Clock::time_point now);
  // Returns whether a batch or a query above kMaxInteractiveSeconds is admitted.
  bool has_large_work() const;
  size_t count_waiting_queries() const;

 private:
  static constexpr size_t kSizeClassCount = 4;

  bool has_active_batch(int32_t min_priority) const;
  void advance_time(Clock::time_point now);
  void refill_buckets(double seconds);
  Ticket find_next_query(size_t size_class);
  void notify_next_query(size_t size_class);

  mutable std::mutex mutex_;
  std::list<Entry> entries_;
  std::array<double, kSizeClassCount> balances_{};
  std::optional<Clock::time_point> refill_time_;
};

}  // namespace tercet
