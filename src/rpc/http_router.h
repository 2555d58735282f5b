#pragma once

#include <atomic>
#include <shared_mutex>
#include <vector>

#include "rpc/http.h"

namespace tercet {

// Maps requests to handlers. Thread-safe.
class HttpRouter {
 public:
  using Handler = std::function<HttpResponse(const HttpRequest&)>;

  explicit HttpRouter(const HttpServerOptions& options)
      : unknown_route_code_(options.unknown_route_code), access_(options.access) {}
  // Replaces an earlier route with the same method and pattern. Otherwise the first matching route is used.
  void add_route(std::string_view method, std::string_view pattern, Handler handler);
  void set_unknown_route_code(ErrorCode code) { unknown_route_code_ = code; }
  void set_interceptor(HttpInterceptor interceptor);
  // Sets the parameters of `request`, runs the matching handler, and converts any exception to an error response.
  HttpResponse handle_request(std::string_view method, std::string_view target, HttpRequest request);

 private:
  struct Route {
    std::string method;
    std::vector<std::string> segments;
    std::shared_ptr<Handler> handler;
    std::string operation;  // See rpc/permissions.h.
  };

  std::shared_ptr<HttpInterceptor> get_interceptor();
  std::optional<Route> find_route(std::string_view method, const std::vector<std::string>& segments);
  // Throws unless the caller of `request` may use the route.
  std::shared_ptr<Handler> match_route(std::string_view method, std::string_view path, HttpRequest& request);

  std::atomic<ErrorCode> unknown_route_code_;
  std::shared_ptr<AccessControl> access_;
  std::shared_mutex mutex_;
  std::vector<Route> routes_;
  std::shared_ptr<HttpInterceptor> interceptor_;
};

HttpResponse create_error_response(const Error& error);

}  // namespace tercet
