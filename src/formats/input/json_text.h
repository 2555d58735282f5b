#pragma once

#include "formats/input/character_scanner.h"

namespace tercet {

// Returns the size of the object that `text` starts with, or npos if it is incomplete.
inline size_t find_object_end(std::string_view text) {
  CharacterScanner scanner(text, {'"', '\\', '{', '}'});
  size_t depth = 0;
  size_t escaped_offset = std::string_view::npos;
  bool is_in_string = false;
  for (size_t offset = scanner.find_next(); offset < text.size(); offset = scanner.find_next()) {
    const char character = text[offset];
    if (offset == escaped_offset) continue;
    if (character == '"') {
      is_in_string = !is_in_string;
    } else if (character == '\\') {
      escaped_offset = offset + 1;
    } else if (!is_in_string) {
      depth = character == '{' ? depth + 1 : depth - 1;
      if (depth == 0) return offset + 1;
    }
  }
  return std::string_view::npos;
}

}  // namespace tercet
