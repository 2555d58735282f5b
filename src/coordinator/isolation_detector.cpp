#include "coordinator/isolation_detector.h"

namespace tercet {
namespace {

constexpr Duration kIsolationTimeout = 3s;
// Longer than a worker takes to try every coordinator once.
constexpr Duration kComplaintLifetime = 4s;
// A new leader answers polls before it loads the catalog, but a worker may still be waiting for other coordinators.
constexpr Duration kStartTimeout = 20s;

}  // namespace

IsolationDetector::IsolationDetector(RpcServer& server) {
  server.add_handler<PollRequest>(HandlerKind::kInline,
                                  [this](const PollRequest& request, ByteSpan, const Responder& responder) {
                                    const std::scoped_lock lock(mutex_);
                                    complaints_[request.description.id] = {Clock::now(), request.contact};
                                    responder.send_error({ErrorCode::kNotLeader, "this coordinator is a standby"});
                                  });
}

bool IsolationDetector::is_leader_isolated(uint64_t leader_epoch) {
  const std::scoped_lock lock(mutex_);
  const auto now = Clock::now();
  if (std::exchange(epoch_, leader_epoch) != leader_epoch) epoch_time_ = now;
  size_t complaint_count = 0;
  size_t worker_count = 0;
  for (const auto& [worker, complaint] : complaints_) {
    const LeaderContact& contact = complaint.contact;
    if (now - complaint.time > kComplaintLifetime || Duration(contact.silence_ms) < kIsolationTimeout) continue;
    if (contact.epoch != leader_epoch && now - epoch_time_ < kStartTimeout) continue;
    ++complaint_count;
    worker_count = std::max<size_t>(worker_count, contact.worker_count);
  }
  return worker_count > 0 && 2 * complaint_count > worker_count;
}

}  // namespace tercet
