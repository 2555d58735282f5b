#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace tercet {

// Returns the number of an IP protocol from its IANA keyword or a collector's name for it, in any case. "ipip" is 4, as
// in Linux and nfdump, although IANA gives that keyword to 94.
std::optional<uint8_t> find_protocol_number(std::string_view name);

}  // namespace tercet
