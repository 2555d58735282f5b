#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>

#include "base/format.h"

namespace tercet {

enum class ErrorCode : uint8_t {
  kInternal,           // A violated invariant.
  kInvalidInput,       // The caller's arguments or data are wrong; a retry cannot succeed.
  kNotFound,           //
  kConflict,           // The request contradicts committed state.
  kUnavailable,        // A peer did not answer; a retry can succeed.
  kNotLeader,          // Another coordinator must serve the request.
  kUnauthenticated,    //
  kCorrupt,            // A checksum or format check failed.
  kIo,                 // A local file operation failed.
  kResourceExhausted,  // A memory budget, disk or size limit was reached.
  kCancelled,          //
  kPermissionDenied,   // The caller's token is valid, but does not permit the request.
  kTokenUnconfirmed,   // The server is asking the leader about the caller's token. RpcClient repeats the request.
};

std::string_view get_error_code_name(ErrorCode code);
// Returns kInternal for an unknown `name`.
ErrorCode parse_error_code(std::string_view name);

// The only exception type that Tercet throws. It crosses RPC and HTTP with its code and message.
class Error : public std::runtime_error {
 public:
  Error(ErrorCode code, const std::string& message) : std::runtime_error(message), code_(code) {}
  ErrorCode get_code() const { return code_; }

 private:
  ErrorCode code_;
};

// Converts any exception; std::bad_alloc becomes kResourceExhausted.
Error convert_exception(const std::exception& exception);

template <class... Arguments>
[[noreturn]] void throw_error(ErrorCode code, std::format_string<Arguments...> format, Arguments&&... arguments) {
  throw Error(code, format_text(format, std::forward<Arguments>(arguments)...));
}

template <class... Arguments>
void check_input(bool condition, std::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!condition) [[unlikely]] {
    throw_error(ErrorCode::kInvalidInput, format, std::forward<Arguments>(arguments)...);
  }
}

template <class... Arguments>
void check_invariant(bool condition, std::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!condition) [[unlikely]] {
    throw_error(ErrorCode::kInternal, format, std::forward<Arguments>(arguments)...);
  }
}

}  // namespace tercet
