#include "rpc/http_router.h"

#include <charconv>
#include <mutex>
#include <ranges>

#include "base/types.h"
#include "rpc/access_control.h"
#include "rpc/permissions.h"

namespace tercet {
namespace {

unsigned get_http_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidInput:
      return 400;
    case ErrorCode::kUnauthenticated:
      return 401;
    case ErrorCode::kPermissionDenied:
      return 403;
    case ErrorCode::kNotFound:
      return 404;
    case ErrorCode::kConflict:
    case ErrorCode::kCancelled:
      return 409;
    case ErrorCode::kUnavailable:
    case ErrorCode::kNotLeader:
      return 503;
    case ErrorCode::kResourceExhausted:
      return 507;
    default:
      return 500;
  }
}

std::vector<std::string> split_text(std::string_view text, char delimiter) {
  return text | std::views::split(delimiter) | std::ranges::to<std::vector<std::string>>();
}

std::string decode_url_component(std::string_view text) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    auto byte = static_cast<uint8_t>(text[index]);
    if (byte == '%') {
      const std::string_view digits = text.substr(index + 1, 2);
      check_input(std::from_chars(digits.begin(), digits.end(), byte, 16).ptr - digits.begin() == 2,
                  "URL component {:?} has an invalid percent escape", text);
      index += 2;
    }
    decoded += static_cast<char>(byte);
  }
  return decoded;
}

bool is_placeholder(std::string_view segment) { return segment.starts_with('{'); }

HttpResponse convert_errors(const std::function<HttpResponse()>& create_response) {
  try {
    return create_response();
  } catch (const Json::exception& exception) {
    return create_error_response({ErrorCode::kInvalidInput, format_text("invalid request body: {}", exception.what())});
  } catch (const std::exception& exception) {
    return create_error_response(convert_exception(exception));
  }
}

}  // namespace

HttpResponse create_error_response(const Error& error) {
  const Json body = {{"error", {{"code", get_error_code_name(error.get_code())}, {"message", error.what()}}}};
  return {.status = get_http_status(error.get_code()), .body = format_json(body)};
}

void HttpRouter::add_route(std::string_view method, std::string_view pattern, Handler handler) {
  Route route{std::string(method), split_text(pattern, '/'), std::make_shared<Handler>(std::move(handler)),
              format_text("{} {}", method, pattern)};
  if (access_) report_missing_permission(route.operation);
  const std::scoped_lock lock(mutex_);
  std::erase_if(routes_,
                [&](const Route& other) { return other.method == method && other.segments == route.segments; });
  routes_.push_back(std::move(route));
}

void HttpRouter::set_interceptor(HttpInterceptor interceptor) {
  const std::scoped_lock lock(mutex_);
  interceptor_ = std::make_shared<HttpInterceptor>(std::move(interceptor));
}

std::shared_ptr<HttpInterceptor> HttpRouter::get_interceptor() {
  const std::shared_lock lock(mutex_);
  return interceptor_;
}

std::optional<HttpRouter::Route> HttpRouter::find_route(std::string_view method,
                                                        const std::vector<std::string>& segments) {
  const auto is_matching_segment = [](const std::string& pattern, const std::string& segment) {
    return is_placeholder(pattern) ? !segment.empty() : pattern == segment;
  };
  for (const std::shared_lock lock(mutex_); const Route& route : routes_) {
    if (route.method == method && std::ranges::equal(route.segments, segments, is_matching_segment)) return route;
  }
  return std::nullopt;
}

std::shared_ptr<HttpRouter::Handler> HttpRouter::match_route(std::string_view method, std::string_view path,
                                                             HttpRequest& request) {
  const std::vector<std::string> segments = split_text(path, '/');
  const ErrorCode code = unknown_route_code_;  // It changes only after the last route is added.
  const std::optional<Route> route = find_route(method, segments);
  if (!route) {
    if (access_) access_->wait_for_token_check(request.caller, method, path);
    if (code == ErrorCode::kNotLeader) throw_error(code, "this coordinator is not the leader");
    throw_error(code, "there is no route for {} {}", method, path);
  }
  std::string object(path);
  for (const auto& [pattern, segment] : std::views::zip(route->segments, segments)) {
    if (is_placeholder(pattern))
      object = request.parameters[pattern.substr(1, pattern.size() - 2)] = decode_url_component(segment);
  }
  request.action = get_action_name(route->operation);
  if (request.action == "dataset.ingest" && request.parameters.contains("dataset"))
    object = request.parameters.at("dataset");
  if (access_) {
    access_->wait_for_token_check(request.caller, request.action, object);
    access_->check_permission(request.caller, route->operation, object);
  }
  return route->handler;
}

HttpResponse HttpRouter::handle_request(std::string_view method, std::string_view target, HttpRequest request) {
  return convert_errors([&] {
    const std::string_view path = target.substr(0, target.find('?'));
    for (std::string& field : split_text(target.substr(std::min(path.size() + 1, target.size())), '&')) {
      std::ranges::replace(field, '+', ' ');
      const std::string name = field.substr(0, field.find('='));
      request.parameters[decode_url_component(name)] = decode_url_component(field.erase(0, name.size() + 1));
    }
    // The route comes first: an interceptor then applies to every route that was added after it.
    const std::shared_ptr<Handler> handler = match_route(method, path, request);
    const auto run_handler = [&] { return convert_errors([&] { return (*handler)(request); }); };
    const std::shared_ptr<HttpInterceptor> interceptor = get_interceptor();
    return interceptor ? (*interceptor)(path, run_handler) : run_handler();
  });
}

}  // namespace tercet
