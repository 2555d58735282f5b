#include "rpc/client.h"

#include <map>

#include "base/hash.h"
#include "base/parallel.h"
#include "rpc/caller.h"
#include "rpc/client_connection.h"
#include "rpc/tcp_status.h"
#include "rpc/wire.h"

namespace tercet {
namespace {

// Includes a share of the kernel's memory, so that a thousand processes do not keep a million sockets.
constexpr size_t kIdleConnectionBytes = 4 * kKiB;
constexpr size_t kReadBufferBytes = 2 * kKiB;
// The number of new connections in a row that may be closed before they deliver anything.
constexpr int kMaxConnectionAttempts = 3;
constexpr Duration kMaxConfirmationPollInterval = 200ms;

constexpr uint64_t kJumboFrameBytes = 9 * kKiB;

// The sockets of a client's connections, idle or not.
struct OpenSockets {
  std::mutex mutex;
  std::multimap<std::string, int> descriptors;  // By address.
};

struct RpcConnection : ClientConnection {
  RpcConnection(const std::string& address, const TlsContext* tls, const WaitLimits& limits, OpenSockets& sockets)
      : ClientConnection(address, tls, limits), sockets(sockets) {
    const std::scoped_lock lock(sockets.mutex);
    socket_entry = sockets.descriptors.emplace(address, get_socket().get_descriptor());
  }
  ~RpcConnection() {
    const std::scoped_lock lock(sockets.mutex);
    sockets.descriptors.erase(socket_entry);
  }

  OpenSockets& sockets;
  decltype(OpenSockets::descriptors)::iterator socket_entry;
  SessionSecrets secrets;
  // Every server of the cluster accepts it, so that the first request need not wait for the server's greeting.
  const uint32_t protocol_version = get_cluster_feature_version() >= kProgramVersion.feature_version
                                        ? kProgramVersion.protocol_version
                                        : kMinProtocolVersion;
  uint64_t request_count = 0;
};

struct ClientContext {
  ClientContext(const Credentials& credentials, size_t idle_memory_bytes, Duration leader_timeout)
      : caller(parse_token(credentials.token)),
        leader_timeout(leader_timeout),
        authenticator(credentials.token),
        tls(TlsContext::create_context(credentials, TlsRole::kClient)),
        pool(idle_memory_bytes / (tls ? kTlsSessionBytes / 2 : kIdleConnectionBytes)) {}

  size_t get_greeting_size() const {
    return sizeof(ClientGreeting) + (caller.has_role_token() ? sizeof(GreetingClaims) : 0);
  }

  Caller caller;
  Duration leader_timeout;
  Authenticator authenticator;
  std::unique_ptr<TlsContext> tls;
  OpenSockets sockets;
  ConnectionPool<RpcConnection> pool;
};

}  // namespace

struct RpcClient::State {
  std::shared_ptr<ClientContext> context;
};

// A server closes idle connections, and at its connection limit also those with a stalled reader. The call then
// repeats its request, and resumes the response where it stopped.
struct PendingCall::State {
  std::shared_ptr<ClientContext> context;
  std::string address;
  std::string_view method;
  size_t method_field_size = 0;  // With the capability.
  Bytes request_frame;           // Space for the greeting and the header, then the method and the message.
  ByteSpan request_payload;
  WaitLimits limits;

  std::unique_ptr<RpcConnection> connection;
  ByteSpan unsent_frame;       // Within request_frame.
  bool needs_writable = true;  // Otherwise unsent_frame waits for the server's part of the handshake.
  int connection_attempt_count = 0;
  std::array<uint8_t, kReadBufferBytes> read_buffer;
  ByteSpan unread_bytes;  // Within read_buffer.

  std::optional<ResponseHeader> response_header;
  uint64_t response_hash = 0;
  uint64_t payload_offset = 0;
  std::optional<uint64_t> timeout_offset;  // The payload_offset at the last timeout.

  ~State() {
    const bool is_complete = response_header && payload_offset == response_header->payload_size;
    if (connection && is_complete && unread_bytes.empty()) context->pool.return_connection(std::move(connection));
  }

  // Runs `function`. If it fails, closes the connection and adds the method and the address to the error.
  auto run_network_step(const auto& function) {
    try {
      return function();
    } catch (const Error& error) {
      connection.reset();
      throw_error(error.get_code(), "{} at {}: {}", method, address, error.what());
    }
  }

  void send_request() {
    prepare_request();
    finish_request();
  }

  void prepare_request() {
    connection = context->pool.take_connection(address);
    unread_bytes = {};
    MutableByteSpan frame = request_frame;
    if (connection) {
      frame = frame.subspan(context->get_greeting_size());
    } else {
      open_connection();
    }
    const ByteSpan body = ByteSpan(request_frame).subspan(context->get_greeting_size() + sizeof(RequestHeader));
    RequestHeader header{.method_size = static_cast<uint32_t>(method_field_size),
                         .message_size = static_cast<uint32_t>(body.size() - method_field_size),
                         .payload_size = request_payload.size(),
                         .resume_offset = payload_offset};
    header.signature = connection->secrets.sign_request(connection->request_count++, header, body);
    std::ranges::copy(view_frame(header), &request_frame[context->get_greeting_size()]);
    unsent_frame = frame;
  }

  void finish_request() {
    if (unsent_frame.empty()) return;
    // A closed connection is handled when the response is read, since the server may have sent the reason.
    if (connection->write_bytes(std::exchange(unsent_frame, {}), limits, !request_payload.empty())) {
      connection->write_bytes(request_payload, limits);
    }
  }

  void open_connection() {
    if (++connection_attempt_count > kMaxConnectionAttempts) {
      throw_error(ErrorCode::kUnavailable, "the server closed {} {} connections without a complete response",
                  kMaxConnectionAttempts, context->tls ? "TLS" : "plaintext");
    }
    connection = std::make_unique<RpcConnection>(address, context->tls.get(), limits, context->sockets);
    ClientGreeting greeting{.version = connection->protocol_version,
                            .nonce = {generate_random_bits(), generate_random_bits()}};
    connection->secrets = context->authenticator.derive_secrets(greeting.nonce);
    greeting.proof = connection->secrets.client_proof;
    if (context->caller.has_role_token()) {
      greeting.magic = kRoleClientMagic;
      std::ranges::copy(format_claims(context->caller), request_frame.begin() + sizeof(greeting));
    }
    std::ranges::copy(view_frame(greeting), request_frame.begin());
  }

  // Returns 0 if the connection was closed.
  size_t read_some(MutableByteSpan output) {
    if (unread_bytes.empty() && output.size() >= read_buffer.size()) return connection->read_some(output, limits);
    if (unread_bytes.empty()) unread_bytes = {read_buffer.data(), connection->read_some(read_buffer, limits)};
    return move_bytes(unread_bytes, output);
  }

  // Returns the number of bytes read, which is below output.size() only if the connection was closed.
  size_t read_bytes(MutableByteSpan output) {
    size_t offset = 0;
    while (offset < output.size()) {
      const size_t size = read_some(output.subspan(offset));
      if (size == 0) break;
      offset += size;
    }
    return offset;
  }

  template <class Frame>
  bool read_frame(Frame& frame) {
    return read_bytes(view_mutable_frame(frame)) == sizeof(frame);
  }

  bool read_greeting() {
    ServerGreeting greeting;
    if (!read_frame(greeting)) return false;
    if (greeting.magic != kServerMagic) throw_error(ErrorCode::kUnavailable, "the peer is not a Tercet RPC server");
    if (greeting.version != connection->protocol_version) {
      throw_error(ErrorCode::kConflict, "the server has protocol version {} and this program has version {}",
                  greeting.version, connection->protocol_version);
    }
    if (greeting.proof != connection->secrets.server_proof) {
      throw_error(ErrorCode::kUnauthenticated, "the server has a different token");
    }
    return true;
  }

  // Repeats the request until a response arrives.
  ResponseHeader read_response(Bytes& message) {
    for (ResponseHeader header;; send_request()) {
      if ((connection->request_count == 1 && !read_greeting()) || !read_frame(header)) continue;
      if (header.message_size > kMaxResponseMessageBytes) {
        throw_error(ErrorCode::kCorrupt, "the response has message_size={}", header.message_size);
      }
      message.resize(header.message_size);
      if (read_bytes(message) == message.size()) return header;
    }
  }

  // Also repeats the request while the server asks the leader about this client's token.
  ResponseHeader read_confirmed_response(Bytes& message) {
    const Clock::time_point start_time = Clock::now();
    for (Duration delay = 1ms;; delay = std::min(2 * delay, kMaxConfirmationPollInterval)) {
      const ResponseHeader header = read_response(message);
      if (header.status != 1 + static_cast<uint32_t>(ErrorCode::kTokenUnconfirmed)) return header;
      if (Clock::now() - start_time >= std::max(context->leader_timeout, limits.timeout))
        throw Error(ErrorCode::kUnavailable, std::string(view_text(message)));
      context->pool.return_connection(std::move(connection));
      connection_attempt_count = 0;
      sleep_unless_stopped(delay, limits.stop_token);
      send_request();
    }
  }

  void resume_response() {
    // The request's payload may have been freed.
    if (!request_payload.empty()) throw_error(ErrorCode::kUnavailable, "the connection was closed in the response");
    send_request();
    Bytes message;
    const ResponseHeader header = read_confirmed_response(message);
    if (header.status != 0 || header.payload_size != response_header->payload_size ||
        hash_bytes(message) != response_hash) {
      throw_error(ErrorCode::kUnavailable, "the response cannot be resumed at offset={}", payload_offset);
    }
  }

  // Returns 0 if the payload must resume on another connection.
  size_t read_some_payload(MutableByteSpan output) {
    try {
      return read_some(output);
    } catch (const Error& error) {
      // After repeated packet loss, the sender's retransmission timer can exceed the timeout although the link works.
      if (!limits.should_keep_waiting || error.get_code() != ErrorCode::kUnavailable ||
          std::exchange(timeout_offset, payload_offset) == payload_offset)
        throw;
      return 0;
    }
  }

  void read_payload(MutableByteSpan output) {
    check_invariant(connection != nullptr, "read_payload follows a failure");
    while (!output.empty()) {
      const size_t size = read_some_payload(output);
      payload_offset += size;
      output = output.subspan(size);
      if (size > 0) {
        connection_attempt_count = 0;
      } else {
        resume_response();
      }
    }
  }
};

PendingCall::PendingCall(std::unique_ptr<State> state) : state_(std::move(state)) {}
PendingCall::PendingCall(PendingCall&&) noexcept = default;
PendingCall& PendingCall::operator=(PendingCall&&) noexcept = default;
PendingCall::~PendingCall() = default;

void PendingCall::advance_request() {
  if (state_->unsent_frame.empty()) return;
  check_invariant(state_->connection != nullptr, "advance_request follows a failure");
  ByteSpan& frame = state_->unsent_frame;
  const Transfer transfer = state_->run_network_step([&] { return state_->connection->try_write_bytes(frame); });
  frame = transfer.status == Transfer::kClosed ? ByteSpan() : frame.subspan(transfer.size);
  state_->needs_writable = transfer.status != Transfer::kNeedsReadable;
}

bool PendingCall::is_request_sent() const { return state_->unsent_frame.empty(); }

pollfd PendingCall::get_awaited_event() const {
  check_invariant(state_->connection != nullptr, "get_awaited_event follows a failure");
  return {.fd = state_->connection->get_socket().get_descriptor(),
          .events = static_cast<short>(!is_request_sent() && state_->needs_writable ? POLLOUT : POLLIN)};
}

void PendingCall::finish_request() {
  state_->run_network_step([&] { state_->finish_request(); });
}

Bytes PendingCall::read_encoded_response() {
  check_invariant(state_->connection && !state_->response_header, "read_response is called twice");
  finish_request();
  Bytes message;
  const ResponseHeader header = state_->run_network_step([&] { return state_->read_confirmed_response(message); });
  state_->response_header = header;
  if (header.status != 0) throw Error(static_cast<ErrorCode>(header.status - 1), std::string(view_text(message)));
  if (header.payload_size > 0) state_->response_hash = hash_bytes(message);
  return message;
}

uint64_t PendingCall::get_remaining_payload_size() const {
  return state_->response_header ? state_->response_header->payload_size - state_->payload_offset : 0;
}

void PendingCall::read_payload(MutableByteSpan output) {
  if (output.size() > get_remaining_payload_size()) {
    throw_error(ErrorCode::kCorrupt, "{} at {}: expected {} more payload bytes but the response has {}", state_->method,
                state_->address, output.size(), get_remaining_payload_size());
  }
  state_->run_network_step([&] { state_->read_payload(output); });
}

RpcClient::RpcClient(const Credentials& credentials, size_t idle_memory_bytes, Duration leader_timeout)
    : state_(std::make_unique<State>(std::make_shared<ClientContext>(credentials, idle_memory_bytes, leader_timeout))) {
}

RpcClient::~RpcClient() = default;

bool RpcClient::has_received_from(const std::string& address, Duration max_age) const {
  OpenSockets& sockets = state_->context->sockets;
  const std::scoped_lock lock(sockets.mutex);
  const auto [begin, end] = sockets.descriptors.equal_range(address);
  return std::any_of(begin, end, [&](const auto& entry) {
    const TcpStatus status = read_tcp_status(entry.second);
    return status.received_bytes > kJumboFrameBytes && status.receive_idle_time < max_age;
  });
}

PendingCall RpcClient::begin_encoded_call(const std::string& address, std::string_view method, Bytes message,
                                          const CallOptions& options, ByteSpan payload) {
  check_invariant(method.size() <= kMaxMethodBytes && message.size() <= UINT32_MAX,
                  "method {} with message_size={} does not fit a frame", method, message.size());
  auto call = std::make_unique_for_overwrite<PendingCall::State>();
  call->context = state_->context;
  call->address = address;
  call->method = method;
  call->request_frame = std::move(message);
  std::string method_field(method);
  if (call->context->caller.has_role_token()) method_field += ' ' + options.capability;
  call->method_field_size = method_field.size();
  const size_t method_offset = call->context->get_greeting_size() + sizeof(RequestHeader);
  call->request_frame.insert(call->request_frame.begin(), method_offset + method_field.size(), 0);
  std::ranges::copy(method_field, &call->request_frame[method_offset]);
  call->request_payload = payload;
  call->limits = {.timeout = options.timeout, .stop_token = options.stop_token};
  call->run_network_step([&] { call->prepare_request(); });
  return PendingCall(std::move(call));
}

}  // namespace tercet
