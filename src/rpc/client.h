// The blocking client side of the protocol in rpc/server.h. Every request must be idempotent: a call that finds
// its connection closed is sent again, and a payload that was partly read resumes at the same offset.
#pragma once

#include <poll.h>

#include <functional>
#include <memory>
#include <stop_token>

#include "base/config.h"
#include "base/message.h"

namespace tercet {

struct CallOptions {
  Duration timeout = 10s;      // The longest wait without progress; then kUnavailable.
  std::stop_token stop_token;  // A stop request throws kCancelled at once.
  // If set, a wait continues after `timeout` while this returns true. If the wait then fails within a payload, the
  // payload resumes on another connection, and the call fails only if that delivers nothing either.
  std::function<bool()> should_keep_waiting;
  std::string capability;  // From the leader. Only a client with a role token sends it.
};

// One request in flight, which owns a connection. Destroying it returns the connection to the pool if the whole
// payload was read, and closes it otherwise.
class PendingCall {
 public:
  struct State;
  explicit PendingCall(std::unique_ptr<State> state);
  PendingCall(PendingCall&&) noexcept;
  PendingCall& operator=(PendingCall&&) noexcept;
  ~PendingCall();

  // Sends as much of a request from begin_call as is possible without waiting.
  void advance_request();
  bool is_request_sent() const;
  // Returns the event after which advance_request makes progress, or, once the request is sent, the response begins.
  pollfd get_awaited_event() const;
  // Waits for the response's message, or throws the server's error.
  template <class Response>
  Response read_response() {
    return decode_rpc_message<Response>(read_encoded_response());
  }
  // Returns the number of payload bytes not yet read. Valid after read_response.
  uint64_t get_remaining_payload_size() const;
  // Fills `output` with the next bytes of the payload.
  void read_payload(MutableByteSpan output);

 private:
  friend class RpcClient;
  void finish_request();
  Bytes read_encoded_response();
  std::unique_ptr<State> state_;
};

// A pool of authenticated connections. Thread-safe. Network failures throw kUnavailable, naming the address.
class RpcClient {
 public:
  // Keeps idle connections within `idle_memory_bytes`, closing the least recently used. A call with a role token is
  // repeated while the server reaches no leader to confirm it, for `leader_timeout` or the call's own timeout.
  RpcClient(const Credentials& credentials, size_t idle_memory_bytes, Duration leader_timeout = 0s);
  ~RpcClient();

  // Sends the request and returns without waiting for the response. `payload` must outlive read_response.
  template <class Request>
  PendingCall start_call(const std::string& address, const Request& request, const CallOptions& options = {},
                         ByteSpan payload = {}) {
    PendingCall call = begin_encoded_call(address, Request::kMethod, encode_rpc_message(request), options, payload);
    call.finish_request();
    return call;
  }

  // Like start_call, but does not wait for a new connection, so that one thread can overlap several handshakes.
  // advance_request or read_response sends the rest of the request.
  template <class Request>
  PendingCall begin_call(const std::string& address, const Request& request, const CallOptions& options = {}) {
    PendingCall call = begin_encoded_call(address, Request::kMethod, encode_rpc_message(request), options, {});
    call.advance_request();
    return call;
  }

  template <class Request>
  Request::Response call_method(const std::string& address, const Request& request, const CallOptions& options = {},
                                ByteSpan payload = {}) {
    return start_call(address, request, options, payload).template read_response<typename Request::Response>();
  }

  // Returns whether the kernel has received data from `address` within `max_age`, on any connection of this client that
  // has carried more than a jumbo frame.
  bool has_received_from(const std::string& address, Duration max_age) const;

 private:
  PendingCall begin_encoded_call(const std::string& address, std::string_view method, Bytes message,
                                 const CallOptions& options, ByteSpan payload);
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tercet
