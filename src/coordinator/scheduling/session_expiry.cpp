#include "coordinator/scheduling/session_expiry.h"

namespace tercet {
namespace {

// Leaves 0.6 s of the smallest heartbeat timeout, and all that a large or overloaded cluster adds to it.
constexpr Duration kTimeoutReduction = 1400ms;
constexpr Duration kSuspensionDuration = 1min;
// More silent workers than one in this many point to the leader or its network instead.
constexpr size_t kWorkersPerSilentWorker = 10;

}  // namespace

std::vector<WorkerId> SessionExpiry::take_silent_workers(const WorkerSessions& sessions, Duration heartbeat_timeout,
                                                         Clock::time_point now) {
  std::erase_if(timeout_times_, [&](const auto& entry) { return entry.second < now; });
  if (now < resume_time_) return {};
  std::vector<WorkerId> workers;
  for (const auto& [id, session] : sessions) {
    if (session.get_silence(now) > heartbeat_timeout - kTimeoutReduction) workers.push_back(id);
  }
  if (workers.size() + timeout_times_.size() > 1 + sessions.size() / kWorkersPerSilentWorker) return {};
  for (const WorkerId id : workers) timeout_times_[sessions.at(id).id] = now + kTimeoutReduction;
  return workers;
}

void SessionExpiry::record_return(uint64_t session_id, Clock::time_point now) {
  const auto entry = timeout_times_.extract(session_id);
  if (entry && now <= entry.mapped()) resume_time_ = now + kSuspensionDuration;
}

}  // namespace tercet
