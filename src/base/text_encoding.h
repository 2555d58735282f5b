#pragma once

#include <string_view>

namespace tercet {

bool is_utf8(std::string_view text);

// Returns a clause, starting with "; ", to append to an error about `text`: how to convert its file to UTF-8. It is
// empty if `text` is UTF-8 without NUL bytes.
std::string_view get_encoding_advice(std::string_view text);

}  // namespace tercet
