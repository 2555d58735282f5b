#include "rpc/server.h"

#include <map>
#include <shared_mutex>

#include "base/feature_version_source.h"
#include "rpc/access_control.h"
#include "rpc/listener.h"
#include "rpc/permissions.h"
#include "rpc/request_budget.h"
#include "rpc/response_writer.h"
#include "rpc/thread_pool.h"
#include "rpc/wire.h"

namespace tercet {
namespace {

// The connection, its coroutine frames and its read buffer.
constexpr size_t kConnectionBytes = 3 * kKiB;
constexpr size_t kReadBufferBytes = 512;

struct Response {
  uint32_t status = 0;
  Bytes message;
  ResponsePayload payload;
};

Response create_error_response(const Error& error) {
  const ByteSpan text = view_bytes(std::string_view(error.what()));
  return {.status = 1 + static_cast<uint32_t>(error.get_code()), .message = Bytes(text.begin(), text.end())};
}

// The state that a connection shares with all its responders. Only its loop's thread uses it.
struct DisconnectWatch {
  bool is_disconnected = false;
  std::function<void()> callback;
};

// The state that a connection shares with the responders of its current request. Only its loop's thread uses it.
struct Call {
  ServerConnection* connection = nullptr;  // Null once the connection no longer waits.
  std::shared_ptr<DisconnectWatch> watch;
  std::optional<Response> response;
};

struct Handler {
  HandlerKind kind;
  std::function<void(ByteSpan, ByteSpan, Responder)> function;
};

struct BufferedRequest {
  RequestHeader header;
  std::shared_ptr<uint8_t[]> body;

  size_t get_payload_offset() const { return size_t{header.method_size} + header.message_size; }
  std::string_view get_method_field() const { return view_text({body.get(), header.method_size}); }
  std::string_view get_method() const { return get_method_field().substr(0, get_method_field().find(' ')); }
  std::string_view get_capability() const {
    return get_method_field().substr(std::min<size_t>(get_method().size() + 1, header.method_size));
  }
};

void run_handler(const Handler& handler, const BufferedRequest& request, const Responder& responder) {
  try {
    handler.function({request.body.get() + request.header.method_size, request.header.message_size},
                     {request.body.get() + request.get_payload_offset(), request.header.payload_size}, responder);
  } catch (const std::exception& exception) {
    responder.send_error(convert_exception(exception));
  }
}

struct ServerContext {
  ServerContext(const Credentials& credentials, const RpcServerOptions& options)
      : options(options),
        authenticator(credentials.token),
        request_budget(options.memory_bytes / 2),
        blocking_pool(options.blocking_thread_count, std::max<size_t>(options.blocking_thread_count, 1)) {}

  std::shared_ptr<const Handler> find_handler(std::string_view method) {
    const std::shared_lock lock(mutex);
    const auto match = handlers.find(method);
    return match == handlers.end() ? nullptr : match->second;
  }

  RpcServerOptions options;
  Authenticator authenticator;
  RequestBudget request_budget;
  std::shared_mutex mutex;
  std::map<std::string, std::shared_ptr<const Handler>, std::less<>> handlers;
  ThreadPool blocking_pool;
};

}  // namespace

struct Responder::State {
  State(std::shared_ptr<LoopHandle> loop, std::shared_ptr<Call> call) : loop(std::move(loop)), call(std::move(call)) {}
  ~State() {
    if (!is_answered) send_response(create_error_response({ErrorCode::kUnavailable, "the server dropped the request"}));
  }

  void send_response(Response response) {
    if (is_answered.exchange(true)) return;
    loop->dispatch_function([call = call, response = std::move(response)]() mutable {
      if (call->connection == nullptr) return;
      call->response = std::move(response);
      call->connection->interrupt_wait();
    });
  }

  std::shared_ptr<LoopHandle> loop;
  std::shared_ptr<Call> call;
  std::atomic<bool> is_answered = false;
  Caller caller;
  std::optional<Capability> capability;
  AccessControl* access = nullptr;  // Set for a role token.
};

const Caller& Responder::get_caller() const { return state_->caller; }

void Responder::check_capability(CapabilityKind kind, uint64_t resource_id) const {
  if (state_->caller.has_role_token())
    state_->access->check_capability(state_->caller, state_->capability, kind, resource_id);
}

void Responder::send_encoded(Bytes message, ResponsePayload payload) const {
  if (message.size() > kMaxResponseMessageBytes) {
    send_error({ErrorCode::kResourceExhausted,
                format_text("the response has {} bytes; the limit is {}", message.size(), kMaxResponseMessageBytes)});
    return;
  }
  state_->send_response({.message = std::move(message), .payload = std::move(payload)});
}

void Responder::send_error(const Error& error) const { state_->send_response(create_error_response(error)); }

void Responder::watch_disconnect(std::function<void()> callback) const {
  // Posted, because the caller may hold a lock that `callback` takes.
  state_->loop->post_function([watch = state_->call->watch, callback = std::move(callback)]() mutable {
    if (watch->is_disconnected) {
      callback();
    } else {
      watch->callback = std::move(callback);
    }
  });
}

namespace {

// Serves the requests of one connection, one at a time.
class RpcSession {
 public:
  RpcSession(ServerContext& server, ServerConnection& connection) : server_(server), connection_(connection) {}
  ~RpcSession() {
    finish_call();
    watch_->is_disconnected = true;
    if (const auto callback = std::exchange(watch_->callback, nullptr)) callback();
  }

  Awaitable<> serve_requests() {
    if (!co_await authenticate_client()) co_return;
    for (uint64_t request_index = 0;; ++request_index) {
      BufferedRequest request;
      if (!co_await read_request(request_index, request)) co_return;
      const uint64_t resume_offset = request.header.resume_offset;
      start_call(std::move(request));
      if (!co_await wait_for_response()) co_return;
      Response response = std::move(*call_->response);
      finish_call();
      Bytes head = encode_head(response, request_index == 0);
      response.message = Bytes();
      ResponseWriter writer(std::move(head), std::move(response.payload), resume_offset);
      connection_.set_phase(ConnectionPhase::kSending);
      while (true) {
        const Transfer::Status status =
            writer.write_some(connection_.get_socket(), connection_.get_loop().get_scratch());
        if (writer.is_finished()) break;
        if (!co_await connection_.wait_until_ready(status)) co_return;
      }
      connection_.set_phase(ConnectionPhase::kIdle);
    }
  }

 private:
  Awaitable<bool> read_bytes(MutableByteSpan output) {
    while (!output.empty()) {
      size_t size = 0;
      if (unread_bytes_.empty() && output.size() >= read_buffer_.size()) {
        size = co_await connection_.read_some(output);
      } else {
        if (unread_bytes_.empty()) {
          const size_t received_size = co_await connection_.read_some(read_buffer_);
          unread_bytes_ = {read_buffer_.data(), received_size};
        }
        size = move_bytes(unread_bytes_, output);
      }
      if (size == 0) co_return false;
      output = output.subspan(size);
    }
    co_return true;
  }

  Awaitable<bool> authenticate_client() {
    ClientGreeting greeting;
    if (!co_await read_bytes(view_mutable_frame(greeting))) co_return false;
    if (greeting.magic == kClientMagic) {
      secrets_ = server_.authenticator.derive_secrets(greeting.nonce);
    } else {
      if (greeting.magic != kRoleClientMagic || !server_.options.access) co_return false;
      GreetingClaims claims{};
      if (!co_await read_bytes(view_mutable_frame(claims))) co_return false;
      std::optional<Caller> caller = try_parse_claims({claims.begin(), std::ranges::find(claims, '\0')});
      if (!caller) co_return false;
      caller_ = std::move(*caller);
      secrets_ = Authenticator(server_.options.access->get_key().sign_token(caller_)).derive_secrets(greeting.nonce);
    }
    protocol_version_ = std::clamp(greeting.version, kOldestProtocolVersion, kProgramVersion.protocol_version);
    if (greeting.version == protocol_version_ && greeting.proof == secrets_.client_proof) co_return true;
    const ServerGreeting refusal{.version = protocol_version_};
    co_await connection_.send_refusal(view_frame(refusal));
    co_return false;
  }

  Awaitable<bool> read_request(uint64_t request_index, BufferedRequest& request) {
    const RequestHeader& header = request.header;
    if (!co_await read_bytes(view_mutable_frame(request.header))) co_return false;
    if (header.method_size > kMaxMethodBytes + (caller_.has_role_token() ? kMaxCapabilityBytes : 0)) co_return false;
    const size_t limit_bytes = server_.options.max_request_bytes;
    if (header.payload_size > limit_bytes || header.message_size > limit_bytes - header.payload_size) {
      const Error error(ErrorCode::kResourceExhausted,
                        format_text("a request with message_size={} and payload_size={} exceeds max_request_bytes={}",
                                    header.message_size, header.payload_size, limit_bytes));
      const Bytes head = encode_head(create_error_response(error), request_index == 0);
      co_await connection_.send_refusal(head);
      co_return false;
    }
    const size_t body_size = request.get_payload_offset() + header.payload_size;
    connection_.set_phase(ConnectionPhase::kHandling);
    request.body = co_await server_.request_budget.acquire_buffer(connection_.get_loop(), body_size);
    connection_.set_phase(ConnectionPhase::kReceiving);
    if (!co_await read_bytes({request.body.get(), body_size})) co_return false;
    const ByteSpan signed_bytes(request.body.get(), request.get_payload_offset());
    co_return unread_bytes_.empty() && header.signature == secrets_.sign_request(request_index, header, signed_bytes);
  }

  void authorize_request(const BufferedRequest& request, Responder::State& state) const {
    state.caller = caller_;
    state.access = server_.options.access.get();
    state.capability = state.access->get_key().verify_capability(caller_, request.get_capability());
    state.access->check_token(caller_, request.get_method(), state.capability);
    state.access->check_permission(caller_, request.get_method(), state.access->get_process_id());
  }

  void start_call(BufferedRequest request) {
    connection_.set_phase(ConnectionPhase::kHandling);
    call_ = std::make_shared<Call>(&connection_, watch_);
    const auto state = std::make_shared<Responder::State>(connection_.get_loop().get_handle(), call_);
    Responder responder(state);
    try {
      if (caller_.has_role_token()) authorize_request(request, *state);
    } catch (const std::exception& exception) {
      return responder.send_error(convert_exception(exception));
    }
    auto handler = server_.find_handler(request.get_method());
    if (!handler) {
      responder.send_error({server_.options.unknown_method_code,
                            format_text("this process does not serve method {}", request.get_method())});
    } else if (handler->kind == HandlerKind::kInline) {
      run_handler(*handler, request, responder);
    } else {
      server_.blocking_pool.submit_task(
          [handler = std::move(handler), request = std::move(request), responder = std::move(responder)] {
            run_handler(*handler, request, responder);
          });
    }
  }

  // A client sends nothing while it waits, so any input or error means that it is gone.
  bool is_client_waiting() {
    try {
      return connection_.get_socket().read_some(read_buffer_).status == Transfer::kNeedsReadable;
    } catch (const Error&) {
      return false;
    }
  }

  Awaitable<bool> wait_for_response() {
    while (!call_->response) {
      const bool is_open = co_await connection_.wait_until_ready(Transfer::kNeedsReadable);
      if (!call_->response && !(is_open && is_client_waiting())) co_return false;
    }
    co_return true;
  }

  void finish_call() {
    if (!call_) return;
    call_->connection = nullptr;
    call_.reset();
  }

  Bytes encode_head(const Response& response, bool has_greeting) const {
    Bytes head;
    head.reserve(sizeof(ServerGreeting) + sizeof(ResponseHeader) + response.message.size());
    if (has_greeting)
      head.append_range(view_frame(ServerGreeting{.version = protocol_version_, .proof = secrets_.server_proof}));
    head.append_range(view_frame(ResponseHeader{.status = response.status,
                                                .message_size = static_cast<uint32_t>(response.message.size()),
                                                .payload_size = get_payload_size(response.payload)}));
    head.append_range(response.message);
    return head;
  }

  ServerContext& server_;
  ServerConnection& connection_;
  SessionSecrets secrets_;
  uint32_t protocol_version_ = 0;
  Caller caller_;
  std::shared_ptr<Call> call_;
  std::shared_ptr<DisconnectWatch> watch_ = std::make_shared<DisconnectWatch>();
  std::array<uint8_t, kReadBufferBytes> read_buffer_;
  ByteSpan unread_bytes_;  // Within read_buffer_.
};

Awaitable<> serve_connection(ServerContext& server, ServerConnection& connection) {
  RpcSession session(server, connection);
  co_await session.serve_requests();
}

}  // namespace

struct RpcServer::State {
  State(const std::string& address, const Credentials& credentials, const RpcServerOptions& options)
      : context(credentials, options),
        listener(address, credentials, {options.io_thread_count, options.memory_bytes / 2, kConnectionBytes},
                 [this](ServerConnection& connection) { return serve_connection(context, connection); }) {}

  ServerContext context;
  Listener listener;
};

RpcServer::RpcServer(const std::string& address, const Credentials& credentials, const RpcServerOptions& options)
    : state_(std::make_unique<State>(address, credentials, options)) {}

RpcServer::~RpcServer() = default;

std::string RpcServer::get_address() const { return state_->listener.get_address(); }

// Returns whether a request can have the feature version from before a restore. Clients can, and so can exporters,
// which learn it from their clients' requests.
static bool may_have_outdated_version(std::string_view method) {
  const bool is_from_client = is_permitted(Role::kAdmin, method);
  return method.starts_with("export.") ? !is_from_client : is_from_client || method.starts_with("access.");
}

void RpcServer::add_encoded_handler(std::string_view method, HandlerKind kind,
                                    std::function<void(ByteSpan, ByteSpan, Responder)> handler) {
  if (state_->context.options.access) report_missing_permission(method);
  if (may_have_outdated_version(method)) {
    handler = [handle_request = std::move(handler)](ByteSpan message, ByteSpan payload, Responder responder) {
      const UnobservedVersionScope scope;
      handle_request(message, payload, std::move(responder));
    };
  }
  const std::scoped_lock lock(state_->context.mutex);
  state_->context.handlers.insert_or_assign(std::string(method), std::make_shared<Handler>(kind, std::move(handler)));
}

}  // namespace tercet
