#include "rpc/client_connection.h"
#include "rpc/http.h"
#include "rpc/http_parser.h"

namespace tercet {
namespace {

constexpr size_t kMaxIdleConnectionCount = 64;
constexpr size_t kMaxResponseBytes = 2 * kGiB;

bool is_header_safe(std::string_view text) {
  return std::ranges::all_of(text, [](char character) { return character > ' ' && character < 127; });
}

struct ReceivedResponse {
  HttpResponse response;
  bool is_persistent = false;
};

// Returns nothing if the connection was closed before the first byte.
std::optional<ReceivedResponse> read_message(ClientConnection& connection, WaitLimits& limits, bool has_body,
                                             std::string& input) {
  http::response_parser<http::string_body> parser;
  parser.body_limit(kMaxResponseBytes);
  parser.eager(true);
  parser.skip(!has_body);
  std::array<uint8_t, 16 * kKiB> buffer;
  auto error = feed_parser(parser, input);
  while (!error && !parser.is_done()) {
    const size_t size = connection.read_some(buffer, limits);
    if (size == 0 && !parser.got_some()) return std::nullopt;
    limits.deadline = Clock::now() + limits.timeout;
    input += view_text({buffer.data(), size});
    error = feed_parser(parser, input);
    if (size == 0 && !error) parser.put_eof(error);
  }
  if (error) throw_error(ErrorCode::kUnavailable, "invalid HTTP response: {}", error.message());
  auto& message = parser.get();
  return ReceivedResponse{{message.result_int(), message[http::field::content_type], std::move(message.body())},
                          parser.keep_alive() && input.empty()};
}

// Skips interim responses.
std::optional<ReceivedResponse> read_response(ClientConnection& connection, WaitLimits limits, bool has_body) {
  for (std::string input;;) {
    auto received = read_message(connection, limits, has_body, input);
    if (!received || received->response.status >= 200) return received;
  }
}

}  // namespace

struct HttpClient::State {
  std::string authorization_line;
  std::unique_ptr<TlsContext> tls;
  ConnectionPool<ClientConnection> pool{kMaxIdleConnectionCount};
};

HttpClient::HttpClient(const Credentials& credentials) : state_(std::make_unique<State>()) {
  check_input(is_header_safe(credentials.token), "the token must consist of printable ASCII characters");
  if (!credentials.token.empty()) {
    state_->authorization_line = format_text("Authorization: Bearer {}\r\n", credentials.token);
  }
  state_->tls = TlsContext::create_context(credentials, TlsRole::kHttpClient);
}

HttpClient::~HttpClient() = default;

HttpResponse HttpClient::send_request(const std::string& address, std::string_view method, std::string_view target,
                                      std::string_view body, Duration timeout, const std::stop_token& stop_token) {
  check_input(is_header_safe(address) && is_header_safe(target), "URL {:?} has an unescaped character",
              format_text("{}{}", address, target));
  const std::string request = format_text(
      "{} {} HTTP/1.1\r\nHost: {}\r\n{}User-Agent: tercet\r\nPrefer: processing\r\nContent-Type: "
      "application/json\r\nContent-Length: "
      "{}\r\n\r\n{}",
      method, target, address, state_->authorization_line, body.size(), body);
  const WaitLimits limits{.timeout = timeout, .deadline = Clock::now() + timeout, .stop_token = stop_token};
  try {
    while (true) {
      auto connection = state_->pool.take_connection(address);
      const bool is_pooled = connection != nullptr;
      if (!is_pooled) connection = std::make_unique<ClientConnection>(address, state_->tls.get(), limits);
      connection->write_bytes(view_bytes(request), limits);
      if (auto received = read_response(*connection, limits, method != "HEAD")) {
        if (received->is_persistent) state_->pool.return_connection(std::move(connection));
        return std::move(received->response);
      }
      if (!is_pooled) throw_error(ErrorCode::kUnavailable, "the server closed the connection without a response");
    }
  } catch (const Error& error) {
    throw_error(error.get_code(), "{} {} at {}: {}", method, target, address, error.what());
  }
}

}  // namespace tercet
