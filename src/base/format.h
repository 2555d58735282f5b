#pragma once

#include <format>
#include <string>

namespace tercet {

std::string format_arguments(std::string_view format, std::format_args arguments);

// std::format with its implementation compiled once. Calling std::format costs each source file about 3 s.
template <class... Arguments>
[[nodiscard]] std::string format_text(std::format_string<Arguments...> format, Arguments&&... arguments) {
  return format_arguments(format.get(), std::make_format_args(arguments...));
}

}  // namespace tercet
