#include "exchange/source_stream.h"
#include "base/resource_meter.h"

namespace tercet {

SourceStream::SourceStream(AttemptInputs& inputs, const OutputSource& source, std::span<const PartitionRange> ranges)
    : inputs_(inputs),
      address_(source.address),
      call_options_{inputs.options_.call_options.timeout, inputs.watch_source(source.attempt_id)},
      local_output_(inputs.options_.store.find_output(source.attempt_id)),
      request_{.attempt_id = source.attempt_id, .ranges = {ranges.begin(), ranges.end()}} {
  send_request();
}

void SourceStream::send_request() {
  if (is_local()) return;
  call_.reset();  // Returns its connection to the pool.
  request_.waited_ms = std::chrono::duration_cast<Duration>(Clock::now() - request_time_).count();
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
    unread_size_ = call_.value().get_remaining_payload_size();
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
    throw_error(ErrorCode::kUnavailable, "{} at {}: no answer within timeout={}", ReadChunksRequest::kMethod, address_,
                call_options_.timeout);
  }
  bool is_open = false;
  if (call_.value().is_request_sent()) {
    is_open = receive_response();
  } else {
    call_.value().advance_request();
  }
  event_time_ = Clock::now();
  return is_open;
}

bool SourceStream::try_read_payload(MutableByteSpan output) {
  const Clock::time_point deadline = Clock::now() + call_options_.timeout;
  try {
    const IoScope io_scope(IoKind::kTransfer, !is_local());
    is_local() ? local_payload_.value().read_bytes(output) : call_.value().read_payload(output);
    return true;
  } catch (const Error& error) {
    if (response_.is_from_file || error.get_code() != ErrorCode::kUnavailable || Clock::now() >= deadline) throw;
    // An evicted output is one run with the same bytes.
    request_.position = {.offset = stream_offset_};
    send_request();
    while (!receive_response()) continue;
    if (!response_.is_from_file) throw;
    return false;
  }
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
  }
  return total_size;
}

}  // namespace tercet
