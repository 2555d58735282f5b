// HTTP/1.1 with JSON bodies, for the public API and for etcd's gateway. An Error travels as a status code and the
// body {"error": {"code", "message"}}.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <stop_token>

#include "base/config.h"
#include "base/error.h"
#include "base/json.h"
#include "rpc/caller.h"

namespace tercet {

class AccessControl;

struct HttpRequest {
  std::map<std::string, std::string> parameters;  // Decoded path placeholders and query parameters.
  std::string body;
  std::stop_token stop_token;  // Stopped within a second after the client has closed the connection.
  Caller caller;
  std::string action;                  // The route's name in the audit log.
  bool is_from_release_0_4_0 = false;  // Its header is exactly that of the programs of 0.4.0, which name no release.
};

struct HttpResponse {
  unsigned status = 200;
  std::string content_type = "application/json";
  std::string body;
  std::string location;  // Of a redirect.
};

// Returns the response to a request for `path`, or throws. `run_handler` returns its route's response or error.
using HttpInterceptor =
    std::function<HttpResponse(std::string_view path, const std::function<HttpResponse()>& run_handler)>;

struct HttpServerOptions {
  size_t max_thread_count = 512;                // Handlers may block; threads start on demand.
  size_t connection_memory_bytes = 128 * kMiB;  // Limits the connections. Only the open ones use memory.
  size_t max_body_bytes = 64 * kMiB;
  ErrorCode unknown_route_code = ErrorCode::kNotFound;
  std::shared_ptr<AccessControl> access;  // Without it, only the cluster's token is accepted.
};

// Every route requires the token, as a bearer token or as the password of basic authentication. A request with
// `Prefer: processing` gets the interim response 102 for each second in which its handler computes.
class HttpServer {
 public:
  HttpServer(const std::string& address, const Credentials& credentials, const HttpServerOptions& options);
  ~HttpServer();
  std::string get_address() const;
  AccessControl& get_access() const;

  // Thread-safe. `pattern` is a path with placeholders, such as "/v1/jobs/{job_id}".
  void add_route(std::string_view method, std::string_view pattern,
                 std::function<HttpResponse(const HttpRequest&)> handler);
  // The same for a handler that takes the parsed body (null if empty) and returns JSON.
  void add_json_route(std::string_view method, std::string_view pattern,
                      std::function<Json(const HttpRequest&, const Json& body)> handler);
  // The same for a handler that returns JSON text.
  void add_json_text_route(std::string_view method, std::string_view pattern,
                           std::function<std::string(const HttpRequest&, const Json& body)> handler);
  void set_unknown_route_code(ErrorCode code);
  // Passes every later request through `interceptor`.
  void set_interceptor(HttpInterceptor interceptor);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// A blocking client with persistent connections. Thread-safe.
class HttpClient {
 public:
  // Sends no Authorization header if the token is empty.
  explicit HttpClient(const Credentials& credentials);
  ~HttpClient();

  // Returns a response of any status. Throws kUnavailable on a network failure or after `timeout`, which
  // starts again when the server reports progress or sends a part of the response.
  HttpResponse send_request(const std::string& address, std::string_view method, std::string_view target,
                            std::string_view body, Duration timeout, const std::stop_token& stop_token = {});

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Returns the parsed body of a successful response, or throws the Error that it carries.
Json parse_json_response(const HttpResponse& response);
// Percent-encodes one path segment or query value.
std::string encode_url_component(std::string_view text);

}  // namespace tercet
