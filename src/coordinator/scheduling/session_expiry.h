#pragma once

#include "coordinator/scheduling/worker_session.h"

namespace tercet {

// Selects the sessions to end before their worker's heartbeat timeout, because every round waits for a paused worker.
// A worker that was only slow keeps its outputs, but their readers restart, so one such mistake suspends this policy.
// Reads no clock; not thread-safe.
class SessionExpiry {
 public:
  std::vector<WorkerId> take_silent_workers(const WorkerSessions& sessions, Duration heartbeat_timeout,
                                            Clock::time_point now);
  // A worker has polled with the ID of a session that has ended.
  void record_return(uint64_t session_id, Clock::time_point now);

 private:
  std::map<uint64_t, Clock::time_point> timeout_times_;  // By session ID: when it would have ended anyway.
  Clock::time_point resume_time_;
};

}  // namespace tercet
