#pragma once

#include "base/json.h"

namespace tercet {

// Returns true if format_json would replace bytes of a string in `value`, as those of a Latin-1 argument.
inline bool has_invalid_utf8(const Json& value) {
  return format_json(value) != value.dump(-1, ' ', false, Json::error_handler_t::ignore);
}

}  // namespace tercet
