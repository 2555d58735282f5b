#pragma once

#include "exchange/input_reader.h"
#include "rpc/payload_cursor.h"

namespace tercet {

// The framed chunks of one source for one reader, fetched piece by piece from this worker or another. Every method
// throws if the source fails, and kCancelled once it is replaced.
class SourceStream {
 public:
  // Sends the first request, without waiting for a new connection.
  SourceStream(AttemptInputs& inputs, const OutputSource& source, std::span<const PartitionRange> ranges);
  SourceStream(SourceStream&&) noexcept;
  ~SourceStream();

  AttemptId get_source_id() const { return request_.attempt_id; }
  bool is_local() const { return local_output_ != nullptr; }
  bool is_request_sent() const { return !call_ || call_->is_request_sent(); }
  // Returns whether the stream waits beyond its timeout. See FetchWatchdog.
  bool is_overdue() const;
  pollfd get_awaited_event() const { return call_ ? call_->get_awaited_event() : pollfd{.fd = -1}; }
  // Returns whether the first piece has begun. `has_event` tells whether the awaited event has occurred.
  bool try_open(bool has_event);

  // The remaining methods follow a successful try_open.
  const Coverage& get_coverage() const { return response_.coverage; }
  // Returns the number of unread bytes, or UINT64_MAX if further pieces of unknown size follow.
  uint64_t get_remaining_size() const;
  // Returns the number of bytes read, which is below output.size() only at the end.
  size_t read_bytes(MutableByteSpan output);

 private:
  struct TimeoutHandler;

  void send_request();
  // Returns false, and repeats the request, if the producer is busy.
  bool receive_response();
  // Returns false if the output has left memory. The stream then continues from its file, before `output`.
  bool try_read_payload(MutableByteSpan output);
  void update_window() const;

  AttemptInputs& inputs_;
  std::string address_;
  std::unique_ptr<TimeoutHandler> timeout_handler_;  // `call_options_` refers to it, also after a move.
  CallOptions call_options_;
  std::shared_ptr<const AttemptOutput> local_output_;
  ReadChunksRequest request_;
  Clock::time_point request_time_ = Clock::now();  // Of the first request for the current piece.
  Clock::time_point event_time_ = request_time_;
  Clock::time_point send_time_;  // Of the last request.
  std::optional<PendingCall> call_;
  std::optional<PayloadCursor> local_payload_;
  ReadChunksRequest::Response response_;
  uint64_t stream_offset_ = 0;
  uint64_t piece_size_ = 0;
  uint64_t unread_size_ = 0;  // Of the current piece.
};

}  // namespace tercet
