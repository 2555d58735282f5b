#include "coordinator/output/part_relay.h"

#include <thread>

namespace tercet {
namespace {

constexpr Duration kRequestTimeout = 5s;
constexpr Duration kCheckInterval = 100ms;

}  // namespace

PartRelay::PartRelay(WorkerSessions& sessions, const Membership& membership, RpcServer& server)
    : sessions_(sessions), membership_(membership) {
  server.add_handler<RelayPartRequest>(HandlerKind::kInline,
                                       [this](const RelayPartRequest& request, ByteSpan, const Responder& responder) {
                                         forward_request(request, responder);
                                       });
  server.add_handler<RelayedPiece>(HandlerKind::kInline,
                                   [this](RelayedPiece piece, ByteSpan, const Responder& responder) {
                                     forward_piece(std::move(piece));
                                     responder.send_response(RelayedPiece::Response{sessions_.get_epoch()});
                                   });
  std::thread(&PartRelay::expire_requests, this).detach();
}

void PartRelay::forward_request(const RelayPartRequest& request, const Responder& responder) {
  responder.check_capability(request.is_stored ? CapabilityKind::kReadStoredPart : CapabilityKind::kReadStreamedPart,
                             request.part.attempt_id);
  const std::scoped_lock lock(mutex_);
  const std::optional<WorkerId> worker = sessions_.try_send_command(request.worker_address, request);
  if (!worker) throw_error(ErrorCode::kUnavailable, "no worker at address={} is up", request.worker_address);
  requests_.insert_or_assign(request.request_id, PendingRequest{*worker, responder, Clock::now() + kRequestTimeout});
}

void PartRelay::forward_piece(RelayedPiece piece) {
  std::unique_lock lock(mutex_);
  const auto entry = requests_.extract(piece.request_id);
  lock.unlock();
  if (!entry) return;
  const Responder& responder = entry.mapped().responder;
  if (piece.error_code) return responder.send_error({*piece.error_code, piece.error_message});
  responder.send_response(RelayPartRequest::Response{std::move(piece.bytes)});
}

// Dropping a request answers it with kUnavailable.
void PartRelay::expire_requests() {
  while (true) {
    std::this_thread::sleep_for(kCheckInterval);
    const std::scoped_lock lock(mutex_);
    std::erase_if(requests_, [&](const auto& entry) {
      const std::optional<WorkerInfo> worker = membership_.find_worker(entry.second.worker);
      return !worker || worker->state == WorkerState::kDown || Clock::now() >= entry.second.deadline;
    });
  }
}

}  // namespace tercet
