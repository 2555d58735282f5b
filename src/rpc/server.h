// The server side of Tercet's request-response protocol. A request type is an aggregate with
//   static constexpr std::string_view kMethod = "segment.read";
//   using Response = ...;
// A request and a response can each carry an opaque payload after the message.
#pragma once

#include <functional>
#include <memory>

#include "base/config.h"
#include "base/message.h"
#include "rpc/caller.h"

namespace tercet {

class AccessControl;

struct EmptyMessage {};

struct FileExtent {
  std::shared_ptr<const File> file;
  uint64_t offset = 0;
  uint64_t size = 0;
};

// Bytes that are copied to the socket as it accepts them, so that a stalled client pins no memory.
class PayloadSource {
 public:
  virtual ~PayloadSource() = default;
  virtual uint64_t get_size() const = 0;
  // Runs on an I/O thread, and may be asked for the same bytes again. An exception closes the connection.
  virtual void read_at(uint64_t offset, MutableByteSpan output) const = 0;
};

// A response's payload: `bytes`, `spans`, `source`, then `extents`. It is streamed, and may have any size.
struct ResponsePayload {
  std::shared_ptr<const Bytes> bytes;
  std::vector<ByteSpan> spans;
  std::shared_ptr<const void> owner;  // Keeps `spans` valid until the response ends.
  std::shared_ptr<const PayloadSource> source;
  std::vector<FileExtent> extents;
};

// Answers one request, at any time and from any thread. Copies share the request; only the first answer counts,
// and destroying the last copy without one answers kUnavailable. No method blocks.
class Responder {
 public:
  struct State;
  explicit Responder(std::shared_ptr<State> state) : state_(std::move(state)) {}

  template <class Response>
  void send_response(const Response& response, ResponsePayload payload = {}) const {
    send_encoded(encode_rpc_message(response), std::move(payload));
  }
  void send_error(const Error& error) const;
  const Caller& get_caller() const;
  // Throws unless the caller has the cluster's token, or the request has an unexpired capability for this resource.
  void check_capability(CapabilityKind kind, uint64_t resource_id) const;
  // Calls `callback` on an I/O thread when this request's connection closes, also after the response. It replaces the
  // callback of an earlier request on that connection.
  void watch_disconnect(std::function<void()> callback) const;

 private:
  void send_encoded(Bytes message, ResponsePayload payload) const;
  std::shared_ptr<State> state_;
};

enum class HandlerKind : uint8_t {
  kInline,    // Runs on an I/O thread, so it must return quickly.
  kBlocking,  // Runs on the blocking pool.
};

struct RpcServerOptions {
  size_t io_thread_count = 1;
  size_t blocking_thread_count = 2;
  // Bounds the memory of connections and buffered requests, by backpressure and by closing idle connections.
  size_t memory_bytes = 2 * kMiB;
  size_t max_request_bytes = 512 * kKiB;  // Message plus payload.
  ErrorCode unknown_method_code = ErrorCode::kUnavailable;
  std::shared_ptr<AccessControl> access;  // Without it, only the cluster's token is accepted.
};

class RpcServer {
 public:
  // Listens on `address` (port 0 picks one) and serves until destroyed.
  RpcServer(const std::string& address, const Credentials& credentials, const RpcServerOptions& options);
  ~RpcServer();
  std::string get_address() const;

  // Thread-safe. `payload` is valid until `handler` returns. An exception from it is sent to the client.
  template <class Request>
  void add_handler(HandlerKind kind, std::function<void(Request, ByteSpan payload, Responder)> handler) {
    add_encoded_handler(Request::kMethod, kind, [handler](ByteSpan message, ByteSpan payload, Responder responder) {
      handler(decode_rpc_message<Request>(message), payload, std::move(responder));
    });
  }

 private:
  void add_encoded_handler(std::string_view method, HandlerKind kind,
                           std::function<void(ByteSpan, ByteSpan, Responder)> handler);
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tercet
