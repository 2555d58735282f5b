#pragma once

#include "base/json.h"

namespace tercet {

// Appends the non-empty `object` to `text`, with a last member `name` whose JSON is `value_text`, unless that is empty.
void append_json_object(std::string& text, const Json& object, std::string_view name, std::string_view value_text);

}  // namespace tercet
