#pragma once

#include <deque>

#include "coordinator/membership.h"
#include "rpc/server.h"

namespace tercet {

inline constexpr Duration kQuarantineDuration = 20s;

// The leader's end of one worker session: a queue of commands that is delivered in order, exactly once.
class WorkerSession {
 public:
  WorkerSession(uint64_t epoch, WorkerDescription worker);

  void add_command(WorkerCommand command) { commands_.push_back(std::move(command)); }
  // Keeps `responder` until there is something to answer.
  void hold_poll(uint64_t received_command_count, Responder responder, size_t worker_count);
  // Answers the held poll if there are commands or its heartbeat interval is over.
  void flush_commands(Clock::time_point now);
  void start_quarantine() { quarantine_end_time = Clock::now() + kQuarantineDuration; }
  // Returns for how long the worker has not polled since its last response.
  Clock::duration get_silence(Clock::time_point now) const {
    return responder_ ? Clock::duration() : now - response_time_;
  }
  bool is_idle() const { return running_count == 0; }

  const uint64_t id;
  const WorkerDescription description;
  bool is_up = false;
  // Until then, the worker gets a task only if no other can run it.
  Clock::time_point quarantine_end_time;
  std::map<WorkerId, Clock::time_point> unreachable_peers;  // With the time at which each is tried again.
  size_t running_count = 0;
  // Its tasks per second and thread in the last large prefetched round, relative to the mean. Weights the next one.
  double relative_speed = 1;
  std::map<std::string, size_t> round_thread_counts;  // Per batch: the threads of assigned round tasks.

 private:
  uint64_t epoch_;
  std::deque<WorkerCommand> commands_;
  uint64_t acknowledged_count_ = 0;
  uint32_t worker_count_ = 0;
  std::optional<Responder> responder_;
  Clock::time_point response_time_;  // When the held poll is due, or the last one was answered.
};

using WorkerSessions = std::map<WorkerId, WorkerSession>;

}  // namespace tercet
