#include <poll.h>
#include <pthread.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/hash2/sha2.hpp>

#include "base/base64.h"
#include "base/failpoint.h"
#include "base/memory.h"
#include "base/memory_cap.h"
#include "rpc/access_control.h"
#include "rpc/http.h"
#include "rpc/http_parser.h"
#include "rpc/http_router.h"
#include "rpc/listener.h"
#include "rpc/request_budget.h"
#include "rpc/thread_pool.h"

namespace tercet {
namespace {

constexpr size_t kMaxHeaderBytes = 16 * kKiB;
// Each parsed field is an allocation, so a header of short fields would take 20 times its size.
constexpr ptrdiff_t kMaxFieldCount = 100;
// An incomplete header's parsed fields, and the spare capacity of its buffer.
constexpr size_t kAuthenticationBytes = 3 * kMaxHeaderBytes;
constexpr size_t kMaxBufferedBodyCount = 4;  // At max_body_bytes each.
// The body, the JSON parser's two growing buffers, and the tree.
constexpr uint64_t kBodyMemoryFactor = 10;
constexpr size_t kMaxCopiedBodyBytes = 16 * kKiB;
// Bodies within this fraction of their budget overtake larger ones, which may be waiting for a long query's share.
constexpr size_t kOvertakingBodyDivisor = 16;
constexpr Duration kBodyMemoryTimeout = 30s;
constexpr Duration kProgressInterval = 1s;
// A handler that only polls or retries uses less CPU time than this in one interval.
constexpr Duration kMinProgressCpuTime = 30ms;

using Parser = http::request_parser<http::string_body>;
using Message = http::request<http::string_body>;

// Tokens are compared by their digests, so that the time of a comparison reveals no prefix.
auto compute_digest(std::string_view text) {
  boost::hash2::sha2_256 hash;
  hash.update(text.data(), text.size());
  return hash.result();
}

std::string extract_token(std::string_view authorization) {
  const std::string_view scheme = authorization.substr(0, authorization.find(' '));
  const std::string_view value = authorization.substr(std::min(scheme.size() + 1, authorization.size()));
  if (boost::beast::iequals(scheme, "Bearer")) return std::string(value);
  if (!boost::beast::iequals(scheme, "Basic")) return {};
  const std::string decoded = try_decode_base64(value).value_or("");
  return decoded.substr(decoded.find(':') + 1);
}

bool has_release_0_4_0_header(const Message& message) {
  constexpr std::array<std::string_view, 5> kNames = {"Host", "Authorization", "Prefer", "Content-Type",
                                                      "Content-Length"};
  return std::ranges::equal(message, kNames, {},
                            [](const auto& field) { return std::string_view(field.name_string()); });
}

// A browser adds saved basic credentials to a request that another site's page sends.
bool is_cross_origin(const Message& message) {
  const std::string_view origin = message[http::field::origin];
  return !origin.empty() && !origin.ends_with("://" + std::string(message[http::field::host]));
}

bool has_peer_closed(const Socket& socket) {
  pollfd entry{.fd = socket.get_descriptor(), .events = POLLRDHUP, .revents = 0};
  return poll(&entry, 1, 0) > 0;
}

std::chrono::nanoseconds read_cpu_time(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// Under a memory cap, the bodies of concurrent requests and their JSON trees may take an eighth of the usable memory.
size_t compute_body_budget_bytes(size_t max_body_bytes) {
  return std::min<uint64_t>(kMaxBufferedBodyCount * max_body_bytes,
                            get_usable_memory_bytes().value_or(UINT64_MAX) / 8 / kBodyMemoryFactor);
}

// A browser answers a challenge with a login dialog, and withholds the response from the script whose token is refused.
bool needs_challenge(const Message& message) {
  return message["X-Requested-With"].empty() || message[http::field::authorization].empty();
}

// Returns the header, followed by `body_prefix`. `has_challenge` applies to status 401.
std::string encode_response(const HttpResponse& response, bool is_persistent, bool has_challenge,
                            std::string_view body_prefix) {
  return format_text(
      "HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nCache-Control: no-store\r\n"
      "X-Content-Type-Options: nosniff\r\nX-Frame-Options: DENY\r\n{}{}Connection: {}\r\n\r\n{}",
      response.status, std::string_view(http::obsolete_reason(http::int_to_status(response.status))),
      response.content_type, response.body.size(),
      response.status == 401 && has_challenge ? "WWW-Authenticate: Basic realm=\"Tercet\"\r\n" : "",
      response.location.empty() ? "" : format_text("Location: {}\r\n", response.location),
      is_persistent ? "keep-alive" : "close", body_prefix);
}

}  // namespace

struct HttpServer::State {
  State(const std::string& address, const Credentials& credentials, const HttpServerOptions& options)
      : max_body_bytes(options.max_body_bytes),
        max_lease_bytes(compute_body_budget_bytes(max_body_bytes) / 4 * 3),
        token_digest(compute_digest(credentials.token)),
        access(options.access),
        router(options),
        body_budget(compute_body_budget_bytes(max_body_bytes),
                    compute_body_budget_bytes(max_body_bytes) / kOvertakingBodyDivisor),
        pool(1, options.max_thread_count),
        listener(address, credentials,
                 {.memory_bytes = options.connection_memory_bytes,
                  .connection_bytes = kMaxHeaderBytes,
                  .authentication_bytes = kAuthenticationBytes},
                 [this](ServerConnection& connection) { return serve_requests(connection); }) {}

  Awaitable<> serve_requests(ServerConnection& connection) {
    std::string input;
    while (true) {
      Parser parser;
      parser.header_limit(kMaxHeaderBytes);
      parser.body_limit(max_body_bytes);
      // With GCC 15, joining these three by || keeps a failed connection open.
      if (!co_await read_message(connection, parser, input)) co_return;
      const std::optional<Caller> caller = identify_caller(parser.get());
      if (!co_await authenticate_request(connection, parser.get(), caller.has_value())) co_return;
      RequestBudget::Lease lease = co_await read_body(connection, parser, input);
      if (!lease) co_return;

      connection.set_phase(ConnectionPhase::kHandling);
      const bool is_persistent = parser.keep_alive();
      const bool is_head = parser.get().method() == http::verb::head;
      const bool has_challenge = needs_challenge(parser.get());
      const HttpResponse response = co_await run_handler(connection, parser.release(), caller.value());
      lease.reset();
      connection.set_phase(ConnectionPhase::kSending);
      const std::string_view body = is_head ? std::string_view() : response.body;
      const std::string head =
          encode_response(response, is_persistent, has_challenge, body.substr(0, kMaxCopiedBodyBytes));
      if (!co_await connection.write_bytes(view_bytes(head))) co_return;
      if (body.size() > kMaxCopiedBodyBytes) {
        if (!co_await connection.write_bytes(view_bytes(body).subspan(kMaxCopiedBodyBytes))) co_return;
      }
      if (!is_persistent) co_return;
      connection.set_phase(ConnectionPhase::kIdle);
      input.shrink_to_fit();
    }
  }

  // Returns the lease of the body's memory, or null if the connection must be closed.
  Awaitable<RequestBudget::Lease> read_body(ServerConnection& connection, Parser& parser, std::string& input) {
    if (!co_await admit_body(connection, parser.content_length().value_or(0))) co_return nullptr;
    // A chunked body counts as small until it is not, then as the largest until its end, and then at its size.
    const size_t initial_size =
        parser.chunked() ? RequestBudget::kMaxSmallRequestBytes : parser.content_length().value_or(0);
    RequestBudget::Lease lease = co_await acquire_body_lease(connection, initial_size);
    if (!lease) co_return nullptr;
    if (boost::beast::iequals(parser.get()[http::field::expect], "100-continue")) {
      co_await connection.write_bytes(view_bytes(std::string_view("HTTP/1.1 100 Continue\r\n\r\n")));
    }
    parser.eager(true);
    if (!co_await read_message(connection, parser, input, initial_size)) co_return nullptr;
    const std::string& body = parser.get().body();
    if (body.size() > initial_size) {
      lease.reset();
      lease = co_await acquire_body_lease(connection, parser.is_done() ? body.size() : max_body_bytes);
      if (!lease) co_return nullptr;
    }
    while (!parser.is_done()) {
      if (!co_await read_message(connection, parser, input, 2 * body.size())) co_return nullptr;
      if (!co_await admit_body(connection, body.size())) co_return nullptr;
    }
    body_budget.shrink_lease(lease, body.size());
    co_return lease;
  }

  // Refuses the request and returns null after kBodyMemoryTimeout.
  Awaitable<RequestBudget::Lease> acquire_body_lease(ServerConnection& connection, size_t size) {
    connection.set_phase(ConnectionPhase::kHandling);
    const Duration timeout = evaluate_failpoint("http.expire_body_wait") ? Duration() : kBodyMemoryTimeout;
    RequestBudget::Lease lease = co_await body_budget.acquire_lease(
        connection.get_loop(), std::min(size, max_lease_bytes), Clock::now() + timeout);
    connection.set_phase(ConnectionPhase::kReceiving);
    if (!lease) {
      const Error error(ErrorCode::kUnavailable,
                        "other requests hold the memory for request bodies; repeat this one later");
      co_await refuse_request(connection, create_error_response(error));
    }
    co_return lease;
  }

  // Reads the header. If `parser` is eager, reads the body until it ends or exceeds `stop_bytes`. Returns false if the
  // connection must be closed.
  Awaitable<bool> read_message(ServerConnection& connection, Parser& parser, std::string& input,
                               size_t stop_bytes = 0) const {
    while (true) {
      auto error = feed_parser(parser, input);
      if (std::distance(parser.get().begin(), parser.get().end()) > kMaxFieldCount) error = http::error::header_limit;
      if (error) {
        parser.get().clear();
        const bool is_too_large = error == http::error::body_limit;
        HttpResponse response = create_error_response(
            {ErrorCode::kInvalidInput, is_too_large ? format_text("the body exceeds max_body_bytes={}", max_body_bytes)
                                                    : format_text("invalid HTTP request: {}", error.message())});
        if (is_too_large) response.status = 413;
        co_await refuse_request(connection, std::move(response));
        co_return false;
      }
      if (parser.eager() ? parser.is_done() : parser.is_header_done()) co_return true;
      if (parser.get().body().size() > stop_bytes) co_return true;
      if (input.size() > kMaxHeaderBytes) co_return false;  // An unterminated chunk header.
      const MutableByteSpan scratch = connection.get_loop().get_scratch();
      const size_t size = co_await connection.read_some(stop_bytes > 4 * kKiB ? scratch : scratch.first(4 * kKiB));
      if (size == 0) co_return false;
      input += view_text(scratch.first(size));
    }
  }

  std::optional<Caller> identify_caller(const Message& message) const {
    const std::string token = extract_token(message[http::field::authorization]);
    if (compute_digest(token) == token_digest) return Caller{};
    return access ? access->get_key().verify_token(token) : std::nullopt;
  }

  static Awaitable<bool> authenticate_request(ServerConnection& connection, const Message& message, bool has_token) {
    if (has_token && !is_cross_origin(message)) co_return true;
    const Error error(ErrorCode::kUnauthenticated,
                      has_token ? "cross-origin requests are not accepted" : "the cluster's token is missing or wrong");
    co_await refuse_request(connection, create_error_response(error), needs_challenge(message));
    co_return false;
  }

  static Awaitable<bool> admit_body(ServerConnection& connection, uint64_t size) {
    HttpResponse refusal;
    try {
      check_memory_cap(kBodyMemoryFactor * size, format_text("a request of {} bytes", size));
      co_return true;
    } catch (const MemoryLimitError& error) {
      refusal = create_error_response(error);
    }
    co_await refuse_request(connection, std::move(refusal));
    co_return false;
  }

  static Awaitable<> refuse_request(ServerConnection& connection, HttpResponse response, bool has_challenge = true) {
    const std::string text = encode_response(response, false, has_challenge, response.body);
    co_await connection.send_refusal(view_bytes(text));
  }

  Awaitable<HttpResponse> run_handler(ServerConnection& connection, Message message, Caller caller) {
    struct Completion {
      asio::steady_timer timer;
      std::optional<HttpResponse> response;
    };
    EventLoop& loop = connection.get_loop();
    bool reports_progress = message["Prefer"] == "processing";
    const auto cpu_clock = std::make_shared<std::atomic<clockid_t>>(CLOCK_REALTIME);  // Until the handler starts.
    const auto completion =
        std::make_shared<Completion>(asio::steady_timer(loop.get_context(), Clock::time_point::max()));
    const std::stop_source stop_source;
    pool.submit_task([this, cpu_clock, caller, stop_token = stop_source.get_token(), handle = loop.get_handle(),
                      weak_completion = std::weak_ptr(completion), message = std::move(message)]() mutable {
      const bool is_head = message.method() == http::verb::head;
      if (clockid_t clock{}; pthread_getcpuclockid(pthread_self(), &clock) == 0) *cpu_clock = clock;
      HttpResponse response = router.handle_request(is_head ? "GET" : message.method_string(), message.target(),
                                                    {.body = std::move(message.body()),
                                                     .stop_token = stop_token,
                                                     .caller = std::move(caller),
                                                     .is_from_release_0_4_0 = has_release_0_4_0_header(message)});
      handle->post_function([weak_completion, response = std::move(response)]() mutable {
        if (const auto completion = weak_completion.lock()) {
          completion->response = std::move(response);
          completion->timer.cancel();
        }
      });
    });
    std::optional<std::chrono::nanoseconds> cpu_time;
    while (!completion->response) {
      completion->timer.expires_after(cpu_time ? kProgressInterval : kProgressInterval / 4);
      co_await completion->timer.async_wait(asio::as_tuple);
      if (!completion->response && has_peer_closed(connection.get_socket())) stop_source.request_stop();
      if (completion->response || *cpu_clock == CLOCK_REALTIME) continue;
      const auto previous_time = std::exchange(cpu_time, read_cpu_time(*cpu_clock));
      if (!reports_progress || !previous_time || *cpu_time - *previous_time < kMinProgressCpuTime) continue;
      reports_progress =
          co_await connection.write_bytes(view_bytes(std::string_view("HTTP/1.1 102 Processing\r\n\r\n")));
    }
    co_return std::move(*completion->response);
  }

  size_t max_body_bytes;
  size_t max_lease_bytes;  // Below the limit of body_budget, so that long polls cannot starve a large request.
  boost::hash2::sha2_256::result_type token_digest;
  std::shared_ptr<AccessControl> access;
  HttpRouter router;
  RequestBudget body_budget;
  ThreadPool pool;
  Listener listener;
};

HttpServer::HttpServer(const std::string& address, const Credentials& credentials, const HttpServerOptions& options)
    : state_(std::make_unique<State>(address, credentials, options)) {}

HttpServer::~HttpServer() = default;

std::string HttpServer::get_address() const { return state_->listener.get_address(); }

AccessControl& HttpServer::get_access() const { return *state_->access; }

void HttpServer::add_route(std::string_view method, std::string_view pattern,
                           std::function<HttpResponse(const HttpRequest&)> handler) {
  state_->router.add_route(method, pattern, std::move(handler));
}

void HttpServer::add_json_route(std::string_view method, std::string_view pattern,
                                std::function<Json(const HttpRequest&, const Json& body)> handler) {
  add_json_text_route(method, pattern, [handler = std::move(handler)](const HttpRequest& request, const Json& body) {
    return format_json(handler(request, body));
  });
}

void HttpServer::add_json_text_route(std::string_view method, std::string_view pattern,
                                     std::function<std::string(const HttpRequest&, const Json& body)> handler) {
  add_route(method, pattern, [handler = std::move(handler)](const HttpRequest& request) {
    const Json body = request.body.empty() ? Json() : parse_json(request.body, "the request body");
    return HttpResponse{.body = handler(request, body)};
  });
}

void HttpServer::set_interceptor(HttpInterceptor interceptor) {
  state_->router.set_interceptor(std::move(interceptor));
}

void HttpServer::set_unknown_route_code(ErrorCode code) { state_->router.set_unknown_route_code(code); }

}  // namespace tercet
