#include "formats/output/csv_encoder.h"

#include <algorithm>

#include "record/decimal.h"
#include "record/value.h"

namespace tercet {
namespace {

// Writes `text` as a quoted RFC 4180 field. A spreadsheet would evaluate text that starts with one of = + - @ tab or
// carriage return, so such text gains a leading apostrophe, which ingest removes. To keep that reversible, so does
// such text after any number of apostrophes.
char* write_text_field(std::string_view text, char* output) {
  const size_t start = text.find_first_not_of('\'');
  const bool is_formula = start != std::string_view::npos && std::string_view("=+-@\t\r").contains(text[start]);
  *output++ = '"';
  if (is_formula) *output++ = '\'';
  for (const char character : text) {
    *output++ = character;
    if (character == '"') *output++ = '"';
  }
  *output++ = '"';
  return output;
}

}  // namespace

CsvEncoder::CsvEncoder(std::vector<OutputColumn> columns) : columns_(std::move(columns)) {
  size_t max_row_size = 0;
  // Hexadecimal digits and doubled quotes take two characters per byte.
  for (const OutputColumn& column : columns_) max_row_size += kMaxScalarTextSize + 2 * column.type.length + 1;
  buffer_.resize(kBufferBytes + max_row_size);
}

std::string CsvEncoder::format_header() const {
  std::string header;
  for (const OutputColumn& column : columns_) header.append(column.name) += ',';
  header.back() = '\n';
  return header;
}

inline char* CsvEncoder::write_field(const OutputColumn& column, const Word* words, char* output) {
  const TypeKind kind = column.type.kind;
  if (column.is_sign) {
    *output = '-';
    output += static_cast<int>(words[0] == 0);
    *output = '1';
    return output + 1;
  }
  if (column.type.is_unsigned()) return write_decimal(words[0], output);
  if (kind != TypeKind::kString && kind != TypeKind::kBytes) return write_scalar_text(kind, words, output);
  value_.clear();
  append_value_text(column.type, {words, column.type.get_word_count()}, value_);
  return kind == TypeKind::kString ? write_text_field(value_, output) : std::ranges::copy(value_, output).out;
}

void CsvEncoder::append_record(std::span<const Word> record) {
  char* end = buffer_.data() + buffered_size_;
  for (const OutputColumn& column : columns_) {
    end = write_field(column, &record[column.first_word], end);
    *end++ = ',';
  }
  end[-1] = '\n';
  buffered_size_ = end - buffer_.data();
}

}  // namespace tercet
