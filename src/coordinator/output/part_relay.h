#pragma once

#include "coordinator/scheduling/worker_sessions.h"

namespace tercet {

// Serves RelayPartRequest. Thread-safe. It lives as long as the process.
class PartRelay {
 public:
  PartRelay(WorkerSessions& sessions, const Membership& membership, RpcServer& server);

 private:
  struct PendingRequest {
    WorkerId worker = 0;
    Responder responder;
    Clock::time_point deadline;
  };
  void forward_request(const RelayPartRequest& request, const Responder& responder);
  void forward_piece(RelayedPiece piece);
  [[noreturn]] void expire_requests();

  WorkerSessions& sessions_;
  const Membership& membership_;
  std::mutex mutex_;
  std::map<uint64_t, PendingRequest> requests_;  // By request ID.
};

}  // namespace tercet
