#include "base/units.h"

#include <array>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <cmath>

#include "base/error.h"

namespace tercet {

uint64_t parse_byte_size(std::string_view text) {
  double value = -1;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  const std::string unit = boost::to_lower_copy(boost::trim_copy(std::string(end, text.end())));
  double scale = unit.empty() || unit == "b" ? 1 : 0;
  if (const size_t index = std::string_view("kmgtp").find(unit[0]); index != std::string_view::npos) {
    const std::string suffix = unit.substr(1);
    if (suffix == "b") scale = std::pow(1000.0, index + 1);
    if (suffix.empty() || suffix == "ib") scale = std::pow(1024.0, index + 1);
  }
  check_input(error == std::errc() && scale > 0 && value >= 0 && value * scale < 0x1p63,
              "\"{}\" is not a size such as 256MiB or 64GB", text);
  return static_cast<uint64_t>(value * scale);
}

std::string format_byte_size(double size) {
  constexpr auto kUnits = std::to_array({"B", "KiB", "MiB", "GiB", "TiB", "PiB"});
  size_t index = 0;
  for (; size >= 1024 && index + 1 < kUnits.size(); ++index) size /= 1024;
  return format_text("{:.{}f} {}", size, index == 0 ? 0 : 1, kUnits[index]);
}

}  // namespace tercet
