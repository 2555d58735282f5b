#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace tercet {

inline bool is_ascii(std::string_view text) {
  const auto load_word = [&](size_t offset) {
    uint64_t word = 0;
    std::memcpy(&word, &text[offset], sizeof(word));
    return word;
  };
  // The last word may overlap the one before it.
  uint64_t bits = text.size() < sizeof(uint64_t) ? std::ranges::fold_left(text, 0, std::bit_or())
                                                 : load_word(text.size() - sizeof(uint64_t));
  for (size_t offset = 0; offset + sizeof(uint64_t) < text.size(); offset += sizeof(uint64_t))
    bits |= load_word(offset);
  return (bits & 0x8080'8080'8080'8080) == 0;
}

// Unlike std::tolower, it is inlined.
constexpr char convert_to_lower(char character) {
  return character >= 'A' && character <= 'Z' ? static_cast<char>(character - 'A' + 'a') : character;
}

constexpr bool equals_ignoring_case(std::string_view left, std::string_view right) {
  return std::ranges::equal(
      left, right, [](char first, char second) { return convert_to_lower(first) == convert_to_lower(second); });
}

}  // namespace tercet
