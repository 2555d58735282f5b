#pragma once

#include "pages/output_column.h"

namespace tercet {

// Converts records to the CSV lines of docs/export.md.
class CsvEncoder {
 public:
  explicit CsvEncoder(std::vector<OutputColumn> columns);

  std::string format_header() const;
  // The buffer must not be full.
  void append_record(std::span<const Word> record);
  bool is_buffer_full() const { return buffered_size_ >= kBufferBytes; }
  // Empties the buffer. The returned lines are valid until the next append_record.
  std::string_view take_lines() { return {buffer_.data(), std::exchange(buffered_size_, 0)}; }

 private:
  static constexpr size_t kBufferBytes = 16 * kKiB;

  char* write_field(const OutputColumn& column, const Word* words, char* output);

  std::vector<OutputColumn> columns_;
  std::string buffer_;
  size_t buffered_size_ = 0;
  std::string value_;
};

}  // namespace tercet
