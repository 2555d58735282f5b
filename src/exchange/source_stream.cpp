#include "exchange/source_stream.h"

#include "base/resource_meter.h"
#include "exchange/fetch_watchdog.h"
#include "exchange/fetch_window.h"
#include "rpc/tcp_status.h"

namespace tercet {

struct SourceStream::TimeoutHandler {
  AttemptInputs& inputs;
  OutputSource source;
  FetchWatchdog watchdog;
  std::optional<FetchWatchdog::Verdict> verdict;  // The last one, until bytes arrive.

  Error create_error() const {
    return {ErrorCode::kUnavailable, format_text("{} at {}: no answer within timeout={}", ReadChunksRequest::kMethod,
                                                 source.address, inputs.options_.call_options.timeout)};
  }

  bool should_keep_waiting() {
    verdict = watchdog.check_link(inputs.options_.client, source.address, inputs.options_.call_options.timeout);
    if (verdict == FetchWatchdog::Verdict::kDelayed) {
      inputs.record_success(source.attempt_id);
      ++inputs.progress_;
    } else {
      inputs.record_failure(source.attempt_id, create_error());
    }
    return verdict != FetchWatchdog::Verdict::kFailed;
  }

  void record_arrival() {
    if (std::exchange(verdict, std::nullopt)) inputs.record_success(source.attempt_id);
  }
};

SourceStream::SourceStream(AttemptInputs& inputs, const OutputSource& source, std::span<const PartitionRange> ranges)
    : inputs_(inputs),
      address_(source.address),
      timeout_handler_(std::make_unique<TimeoutHandler>(inputs, source)),
      call_options_{inputs.options_.call_options.timeout, inputs.watch_source(source.attempt_id),
                    [handler = timeout_handler_.get()] { return handler->should_keep_waiting(); }},
      local_output_(inputs.options_.store.find_output(source.attempt_id)),
      request_{.attempt_id = source.attempt_id, .ranges = {ranges.begin(), ranges.end()}} {
  send_request();
}

SourceStream::SourceStream(SourceStream&&) noexcept = default;
SourceStream::~SourceStream() = default;

bool SourceStream::is_overdue() const { return timeout_handler_->verdict.has_value(); }

void SourceStream::send_request() {
  if (is_local()) return;
  call_.reset();  // Returns its connection to the pool.
  request_.waited_ms = std::chrono::duration_cast<Duration>(Clock::now() - request_time_).count();
  send_time_ = Clock::now();
  request_.max_bytes = get_fetch_window().get_max_bytes(send_time_);
  call_ = inputs_.options_.client.begin_call(address_, request_, call_options_);
}

bool SourceStream::receive_response() {
  if (is_local()) {
    local_payload_.reset();  // Frees its buffers for the next piece.
    LoadedChunks chunks = local_output_->load_chunks(request_, [&] {
      ++inputs_.progress_;
      return !call_options_.stop_token.stop_requested();
    });
    response_ = chunks.response;
    unread_size_ = get_payload_size(chunks.payload);
    local_payload_.emplace(std::move(chunks.payload));
  } else {
    const IoScope io_scope(IoKind::kResponse);
    response_ = call_.value().read_response<ReadChunksRequest::Response>();
    piece_size_ = unread_size_ = call_.value().get_remaining_payload_size();
    timeout_handler_->record_arrival();
  }
  if (response_.is_from_file) inputs_.scratch_read_bytes_ += unread_size_;
  if (!response_.is_busy) return true;
  ++inputs_.progress_;
  send_request();
  return false;
}

bool SourceStream::try_open(bool has_event) {
  if (call_options_.stop_token.stop_requested()) throw Error(ErrorCode::kCancelled, "the fetch was cancelled");
  if (is_local()) return receive_response();
  if (!has_event) {
    if (Clock::now() - event_time_ <= call_options_.timeout) return false;
    // An unsent request has no response to lose.
    if (is_request_sent() && timeout_handler_->should_keep_waiting()) return false;
    throw timeout_handler_->create_error();
  }
  bool is_open = false;
  if (call_.value().is_request_sent()) {
    is_open = receive_response();
  } else {
    call_.value().advance_request();
    send_time_ = Clock::now();
  }
  event_time_ = Clock::now();
  return is_open;
}

bool SourceStream::try_read_payload(MutableByteSpan output) {
  try {
    const IoScope io_scope(IoKind::kTransfer, !is_local());
    is_local() ? local_payload_.value().read_bytes(output) : call_.value().read_payload(output);
    timeout_handler_->record_arrival();
    return true;
  } catch (const Error& error) {
    if (response_.is_from_file || error.get_code() != ErrorCode::kUnavailable ||
        timeout_handler_->verdict == FetchWatchdog::Verdict::kFailed)
      throw;
    // An evicted output is one run with the same bytes.
    request_.position = {.offset = stream_offset_};
    send_request();
    while (!receive_response()) continue;
    if (!response_.is_from_file) throw;
    return false;
  }
}

void SourceStream::update_window() const {
  const Clock::time_point now = Clock::now();
  Clock::duration network_time = now - send_time_ - Duration(response_.service_ms);
  // The piece may have waited in the socket. A short wait is not worth the system call.
  if (network_time > 100ms) network_time -= read_tcp_status(get_awaited_event().fd).receive_idle_time;
  get_fetch_window().record_response(piece_size_, network_time, now);
}

uint64_t SourceStream::get_remaining_size() const {
  if (response_.is_last) return unread_size_;
  return response_.further_size == UINT64_MAX ? UINT64_MAX : unread_size_ + response_.further_size;
}

size_t SourceStream::read_bytes(MutableByteSpan output) {
  size_t total_size = 0;
  while (total_size < output.size() && get_remaining_size() > 0) {
    if (unread_size_ == 0) {
      request_.position = response_.next_position;
      request_time_ = Clock::now();
      send_request();
      while (!receive_response()) continue;
    }
    const MutableByteSpan piece = output.subspan(total_size, std::min(unread_size_, output.size() - total_size));
    if (!try_read_payload(piece)) continue;
    stream_offset_ += piece.size();
    unread_size_ -= piece.size();
    total_size += piece.size();
    if (unread_size_ == 0 && !is_local()) update_window();
  }
  return total_size;
}

}  // namespace tercet
