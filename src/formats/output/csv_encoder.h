#pragma once

#include "formats/output/field_texts.h"
#include "pages/output_column.h"

namespace tercet {

// Converts records to the CSV lines of docs/reference/export.md.
class CsvEncoder {
 public:
  explicit CsvEncoder(std::vector<OutputColumn> columns);

  std::string format_header() const;
  // The buffer must not be full.
  void append_record(std::span<const Word> record);
  // Like append_record, for some of the rows [first_row, end_row) of one array per word. Returns their number.
  size_t append_rows(std::span<const Word* const> words, size_t first_row, size_t end_row);
  bool is_buffer_full() const { return buffered_size_ >= kBufferBytes; }
  // Empties the buffer. The returned lines are valid until the next append.
  std::string_view take_lines() { return {buffer_.data(), std::exchange(buffered_size_, 0)}; }

 private:
  static constexpr size_t kBufferBytes = 16 * kKiB;

  // The texts of one column in a batch of rows.
  struct Fields {
    std::vector<char> texts;
    size_t stride = 0;
    std::array<uint16_t, kMaxFieldCount> sizes{};
  };

  void format_fields(const OutputColumn& column, std::span<const Word* const> words, size_t row_count, Fields& fields);

  std::vector<OutputColumn> columns_;
  std::vector<Fields> fields_;  // By column.
  size_t batch_row_count_ = 0;
  std::vector<const Word*> record_words_;
  std::vector<const Word*> column_words_;
  std::vector<Word> value_words_;
  std::string buffer_;
  size_t buffered_size_ = 0;
  std::string value_;
};

}  // namespace tercet
