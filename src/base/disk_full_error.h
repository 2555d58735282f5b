#pragma once

#include "base/error.h"

namespace tercet {

// A local file operation failed with ENOSPC or EDQUOT.
class DiskFullError : public Error {
 public:
  explicit DiskFullError(const std::string& message) : Error(ErrorCode::kResourceExhausted, message) {}
};

}  // namespace tercet
