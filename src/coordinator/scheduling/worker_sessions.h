#pragma once

#include <deque>

#include "base/change_signal.h"
#include "coordinator/membership.h"
#include "coordinator/scheduling/poll_policy.h"
#include "coordinator/scheduling/worker_event.h"
#include "rpc/server.h"

namespace tercet {

// The leader's end of the worker sessions. It answers polls and reports, queues them as events, and delivers each
// session's commands in order and exactly once. Its lock is never held during placement or a catalog operation, so
// heartbeats are answered from its construction on, however busy the leader is. Thread-safe; it lives as long as the
// process.
class WorkerSessions {
 public:
  WorkerSessions(uint64_t epoch, Membership& membership, RpcServer& server);

  uint64_t get_epoch() const { return epoch_; }
  Duration get_timeout() const { return heartbeat_timeout_; }
  // Notified for each event other than progress.
  ChangeSignal& get_signal() { return signal_; }
  std::vector<WorkerEvent> take_events();
  void send_commands(std::vector<AddressedCommand> commands);
  // Returns the ID of the worker at `address`, or nothing if none has a session.
  std::optional<WorkerId> try_send_command(const std::string& address, WorkerCommand command);
  // Returns, in ascending order, those of `members` that are up and poll on time.
  std::vector<WorkerId> list_responsive_workers(std::span<const WorkerInfo> members);

 private:
  struct Session {
    uint64_t id = 0;
    uint64_t incarnation = 0;
    std::string address;
    std::deque<WorkerCommand> commands;  // Not acknowledged.
    uint64_t acknowledged_count = 0;
    std::optional<Responder> held_poll;
    Clock::time_point response_time;  // When the held poll is due, or the last one was answered.
  };
  using PendingResponse = std::pair<Responder, PollRequest::Response>;

  void serve_poll(PollRequest request, const Responder& responder);
  void serve_report(ReportAttemptsRequest request, const Responder& responder);
  // Appends the answer to the held poll if it has commands or is due. The caller encodes it without the lock.
  void collect_response(Session& session, Clock::time_point now, std::vector<PendingResponse>& responses) const;
  [[noreturn]] void answer_due_polls();

  const uint64_t epoch_;
  Membership& membership_;
  ChangeSignal signal_;
  std::atomic<Duration> heartbeat_timeout_;
  std::atomic<bool> has_new_disconnect_ = false;
  std::mutex mutex_;
  PollPolicy poll_policy_;
  std::map<WorkerId, Session> sessions_;
  std::vector<WorkerEvent> events_;
  std::map<WorkerId, ProgressReported> progress_;  // Only the latest of each session.
};

}  // namespace tercet
