#include "rpc/http.h"

namespace tercet {

Json parse_json_response(const HttpResponse& response) {
  // The checks of parse_json take quadratic time on an array of objects.
  Json body = response.body.empty() ? Json() : Json::parse(response.body, nullptr, false);
  if (response.status / 100 == 2) {
    check_input(!body.is_discarded(), "the response is not valid JSON: {:.200}", response.body);
    return body;
  }
  const Json error = body.is_object() ? body.value("error", Json()) : Json();
  if (error.is_object() && error.value("code", Json()).is_string() && error.value("message", Json()).is_string()) {
    throw Error(parse_error_code(error["code"].get<std::string>()), error["message"].get<std::string>());
  }
  // Another server's error, such as etcd's or a proxy's.
  ErrorCode code = response.status >= 500 || response.status == 408 ? ErrorCode::kUnavailable : ErrorCode::kInternal;
  if (response.status == 401) code = ErrorCode::kUnauthenticated;
  throw_error(code, "HTTP status {}: {}", response.status, response.body.substr(0, 500));
}

std::string encode_url_component(std::string_view text) {
  std::string encoded;
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    if ((byte < 128 && std::isalnum(byte) != 0) || std::string_view("-._~").contains(character)) {
      encoded += character;
    } else {
      encoded += format_text("%{:02X}", byte);
    }
  }
  return encoded;
}

}  // namespace tercet
