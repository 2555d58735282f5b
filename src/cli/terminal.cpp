#include "cli/terminal.h"

#include <unistd.h>

#include <algorithm>
#include <print>
#include <utility>

namespace tercet {

std::string escape_control_characters(std::string_view text) {
  std::string output;
  for (const unsigned char character : text) {
    output += character < 0x20 || character == 0x7F ? std::format("\\x{:02x}", character) : std::string(1, character);
  }
  return output;
}

void print_error(std::string_view message) { std::println(stderr, "tercet: {}", escape_control_characters(message)); }
void print_warning(std::string_view message) { print_error(std::format("warning: {}", message)); }

std::string format_table(const std::vector<std::vector<std::string>>& rows) {
  std::vector<size_t> widths;
  for (const auto& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t index = 0; index < row.size(); ++index) widths[index] = std::max(widths[index], row[index].size());
  }
  std::string output;
  for (const auto& row : rows) {
    for (size_t index = 0; index < row.size(); ++index) {
      const std::string cell = escape_control_characters(row[index]);
      output += index + 1 < row.size() ? std::format("{:{}}  ", cell, widths[index]) : cell;
    }
    output += '\n';
  }
  return output;
}

void ProgressLine::show_text(std::string_view text) {
  const std::scoped_lock lock(mutex_);
  if (Clock::now() - draw_time_ < 100ms || isatty(STDERR_FILENO) == 0) return;
  draw_time_ = Clock::now();
  is_visible_ = true;
  std::print(stderr, "\r{}\x1b[K", escape_control_characters(text));
}

void ProgressLine::erase_line() {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(is_visible_, false)) std::print(stderr, "\r\x1b[K");
}

}  // namespace tercet
