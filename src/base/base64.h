#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace tercet {

// RFC 4648's standard alphabet, with padding.
std::string encode_base64(std::string_view bytes);
// Returns nullopt unless `text` has that form.
std::optional<std::string> try_decode_base64(std::string_view text);

}  // namespace tercet
