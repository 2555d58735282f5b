// A set of addresses as compact text. An address is a member if an odd number of the set's ascending *boundaries* are
// at or below it. IPv4 addresses are mapped into IPv6.
#pragma once

#include "record/schema.h"

namespace tercet {

std::string encode_address_set(std::span<const Uint128> boundaries);

// Returns the boundaries as values of an ip or ipv4 column. Throws kInvalidInput.
std::vector<Word> decode_address_set(ColumnType type, std::string_view text);

}  // namespace tercet
