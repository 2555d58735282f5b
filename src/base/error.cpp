#include "base/error.h"

#include <algorithm>
#include <array>
#include <filesystem>

namespace tercet {
namespace {

constexpr auto kCodeNames = std::to_array<std::string_view>(
    {"internal", "invalid_input", "not_found", "conflict", "unavailable", "not_leader", "unauthenticated", "corrupt",
     "io", "resource_exhausted", "cancelled", "permission_denied", "token_unconfirmed"});

}  // namespace

std::string_view get_error_code_name(ErrorCode code) {
  const auto index = static_cast<size_t>(code);
  return kCodeNames[index < kCodeNames.size() ? index : 0];
}

ErrorCode parse_error_code(std::string_view name) {
  const auto* match = std::ranges::find(kCodeNames, name);
  return match == kCodeNames.end() ? ErrorCode::kInternal : static_cast<ErrorCode>(match - kCodeNames.begin());
}

Error convert_exception(const std::exception& exception) {
  if (const auto* error = dynamic_cast<const Error*>(&exception)) return *error;
  if (dynamic_cast<const std::bad_alloc*>(&exception)) return {ErrorCode::kResourceExhausted, "out of memory"};
  if (dynamic_cast<const std::filesystem::filesystem_error*>(&exception)) return {ErrorCode::kIo, exception.what()};
  return {ErrorCode::kInternal, exception.what()};
}

}  // namespace tercet
