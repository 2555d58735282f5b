#include "cli/terminal.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <utility>

#include "base/error.h"

namespace tercet {

std::string escape_control_characters(std::string_view text) {
  std::string output;
  for (const unsigned char character : text) {
    output += character < 0x20 || character == 0x7F ? format_text("\\x{:02x}", character) : std::string(1, character);
  }
  return output;
}

bool try_write_to_stdout(std::string_view text) {
  while (!text.empty()) {
    if (const ssize_t size = write(STDOUT_FILENO, text.data(), text.size()); size >= 0) {
      text.remove_prefix(size);
    } else if (errno == EAGAIN) {  // The descriptor is non-blocking, and its reader has paused.
      pollfd descriptor{.fd = STDOUT_FILENO, .events = POLLOUT};
      poll(&descriptor, 1, -1);
    } else if (errno == EPIPE) {  // A reader that has closed its pipe, such as `head`, expects no more output.
      return false;
    } else if (errno != EINTR) {
      throw_error(ErrorCode::kIo, "cannot write to stdout: {}", std::generic_category().message(errno));
    }
  }
  return true;
}

void write_to_stdout(std::string_view text) { try_write_to_stdout(text); }

void print_diagnostic(std::string_view line) { std::fputs((escape_control_characters(line) + '\n').c_str(), stderr); }
void print_error(std::string_view message) { print_diagnostic(format_text("tercet: {}", message)); }
void print_warning(std::string_view message) { print_error(format_text("warning: {}", message)); }

std::string format_table(const std::vector<std::vector<std::string>>& rows) {
  std::vector<size_t> widths;
  for (const auto& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t index = 0; index < row.size(); ++index)
      widths[index] = std::max(widths[index], escape_control_characters(row[index]).size());
  }
  std::string output;
  for (const auto& row : rows) {
    for (size_t index = 0; index < row.size(); ++index) {
      const std::string cell = escape_control_characters(row[index]);
      output += index + 1 < row.size() ? format_text("{:{}}  ", cell, widths[index]) : cell;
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
  std::fprintf(stderr, "\r%s\x1b[K", escape_control_characters(text).c_str());
}

void ProgressLine::erase_line() {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(is_visible_, false)) std::fputs("\r\x1b[K", stderr);
}

}  // namespace tercet
