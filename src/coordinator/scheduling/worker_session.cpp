#include "coordinator/scheduling/worker_session.h"

namespace tercet {

WorkerSession::WorkerSession(uint64_t epoch, WorkerDescription worker)
    : id(generate_random_bits() | 1), description(std::move(worker)), epoch_(epoch) {}

void WorkerSession::hold_poll(uint64_t received_command_count, Responder responder, size_t worker_count) {
  if (received_command_count < acknowledged_count_) return;  // A delayed poll that the worker has given up on.
  for (; acknowledged_count_ < received_command_count && !commands_.empty(); ++acknowledged_count_)
    commands_.pop_front();
  // The first poll is answered at once, because the worker cannot report before it knows its session.
  response_time_ = response_time_ == Clock::time_point() ? Clock::now() : Clock::now() + kHeartbeatInterval;
  responder_ = std::move(responder);
  worker_count_ = worker_count;
  flush_commands(Clock::now());
}

void WorkerSession::flush_commands(Clock::time_point now) {
  if (!responder_ || (commands_.empty() && now < response_time_)) return;
  responder_->send_response(PollRequest::Response{epoch_, id, {commands_.begin(), commands_.end()}, worker_count_});
  responder_.reset();
  response_time_ = now;
}

}  // namespace tercet
