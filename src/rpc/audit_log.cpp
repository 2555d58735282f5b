#include "rpc/audit_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"

namespace tercet {
namespace {

constexpr size_t kMaxValueBytes = 1024;

// A value cannot end its line or add a field.
std::string format_value(std::string_view value) {
  value = value.substr(0, kMaxValueBytes);
  const auto is_plain = [](char character) {
    return character > ' ' && character < 127 && !std::string_view("\"'\\=").contains(character);
  };
  return !value.empty() && std::ranges::all_of(value, is_plain) ? std::string(value) : format_text("{:?}", value);
}

}  // namespace

void log_audit_event(std::string_view token_name, std::string_view action, std::string_view object,
                     std::string_view outcome) {
  spdlog::info("audit token={} action={} object={} outcome={}", token_name, format_value(action), format_value(object),
               outcome);
}

void deny_request(std::string_view token_name, std::string_view action, std::string_view object,
                  std::string_view reason) {
  log_audit_event(token_name, action, object, "denied");
  throw_denial(token_name, action, reason);
}

void throw_denial(std::string_view token_name, std::string_view action, std::string_view reason) {
  throw_error(ErrorCode::kPermissionDenied, "{} is denied to token \"{}\": {}", action, token_name, reason);
}

}  // namespace tercet
