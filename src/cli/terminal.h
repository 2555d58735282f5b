#pragma once

#include <mutex>
#include <string>

#include "base/types.h"

namespace tercet {

// Replaces control characters, so that users' text cannot act as a terminal command.
std::string escape_control_characters(std::string_view text);

// Returns false if the reader has closed its pipe, and throws kIo for any other failure.
bool try_write_to_stdout(std::string_view text);
// Like try_write_to_stdout, for output that needs no further work.
void write_to_stdout(std::string_view text);

// Each prints one escaped line on stderr. A write error is ignored, so that a full log disk stops no command.
void print_diagnostic(std::string_view line);
void print_error(std::string_view message);
void print_warning(std::string_view message);

// Aligns `rows`, of which the first is the header, in columns.
std::string format_table(const std::vector<std::vector<std::string>>& rows);

// A status line on stderr, shown only on a terminal and erased on destruction. Thread-safe.
class ProgressLine {
 public:
  ~ProgressLine() { erase_line(); }
  // Redraws at most ten times a second.
  void show_text(std::string_view text);
  void erase_line();

 private:
  std::mutex mutex_;
  Clock::time_point draw_time_ = Clock::now();
  bool is_visible_ = false;
};

}  // namespace tercet
