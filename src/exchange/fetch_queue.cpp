#include "exchange/fetch_queue.h"

#include "base/failpoint.h"
#include "rpc/payload_cursor.h"

namespace tercet {
namespace {

// Well below the fetch timeout, which is at least 4 s.
constexpr Duration kMaxSilence = 1s;
constexpr Duration kCheckInterval = 100ms;

}  // namespace

void FetchQueue::add_request(std::shared_ptr<const AttemptOutput> output, ReadChunksRequest request,
                             Responder responder) {
  const Clock::time_point now = Clock::now();
  const Clock::time_point first_time = now - Duration(request.waited_ms);
  {
    const std::scoped_lock lock(mutex_);
    requests_.emplace(first_time,
                      QueuedRequest{std::move(output), std::move(request), std::move(responder), now + kMaxSilence});
  }
  pool_.submit_task([this] { serve_oldest_request(); });
}

void FetchQueue::serve_oldest_request() {
  std::unique_lock lock(mutex_);
  if (requests_.empty()) return;
  const QueuedRequest queued = std::move(requests_.extract(requests_.begin()).mapped());
  lock.unlock();
  // A request that has waited long still gets time for a response that outweighs its round trip.
  const Clock::time_point deadline = std::max(queued.deadline, Clock::now() + kMaxSilence / 2);
  try {
    evaluate_failpoint("exchange.before_serve");
    LoadedChunks chunks = queued.output->load_chunks(queued.request, [&] {
      answer_overdue_requests();
      return Clock::now() < deadline;
    });
    chunks.response.service_ms = (Clock::now() - (queued.deadline - kMaxSilence)) / 1ms;
    served_bytes_ += get_payload_size(chunks.payload);
    queued.responder.send_response(chunks.response, std::move(chunks.payload));
  } catch (const std::exception& exception) {
    queued.responder.send_error(convert_exception(exception));
  }
  answer_overdue_requests();
}

void FetchQueue::answer_overdue_requests() {
  const Clock::time_point now = Clock::now();
  const std::scoped_lock lock(mutex_);
  if (now < next_check_time_) return;
  next_check_time_ = now + kCheckInterval;
  std::erase_if(requests_, [&](const auto& entry) {
    const bool is_overdue = entry.second.deadline <= now;
    if (is_overdue) entry.second.responder.send_response(ReadChunksRequest::Response{.is_busy = true});
    return is_overdue;
  });
}

}  // namespace tercet
