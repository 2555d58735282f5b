#include "formats/output/csv_encoder.h"

#include <algorithm>
#include <cstring>
#include <ranges>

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

// Texts are copied in pieces of this size.
constexpr size_t kCopyBytes = 16;

// Hexadecimal digits and doubled quotes take two characters per byte.
size_t get_max_text_size(const OutputColumn& column) { return kMaxScalarTextSize + 2 * column.type.length; }

}  // namespace

CsvEncoder::CsvEncoder(std::vector<OutputColumn> columns) : columns_(std::move(columns)) {
  size_t max_row_size = 0;
  for (const OutputColumn& column : columns_) max_row_size += get_max_text_size(column) + 1;
  batch_row_count_ = std::clamp<size_t>(4 * kBufferBytes / (max_row_size + 1), 1, kMaxFieldCount);
  for (const OutputColumn& column : columns_)
    fields_.emplace_back().texts.resize(batch_row_count_ * get_max_text_size(column) + kFieldPaddingBytes);
  buffer_.resize(kBufferBytes + batch_row_count_ * max_row_size + kCopyBytes);
}

std::string CsvEncoder::format_header() const {
  std::string header;
  for (const OutputColumn& column : columns_) header.append(column.name) += ',';
  header.back() = '\n';
  return header;
}

void CsvEncoder::format_fields(const OutputColumn& column, std::span<const Word* const> words, size_t row_count,
                               Fields& fields) {
  const TypeKind kind = column.type.kind;
  const std::span values(words[0], row_count);
  char* const texts = fields.texts.data();
  fields.stride = kShortTextSize;
  if (column.is_sign) return write_sign_texts(values, texts, fields.sizes.data());
  if (column.type.is_unsigned() && try_write_short_decimals(values, texts, fields.sizes.data())) return;
  fields.stride = get_max_text_size(column);
  if (kind == TypeKind::kTimestamp) return write_time_texts(values, texts, fields.sizes.data());
  if (kind == TypeKind::kIp) return write_address_texts(values, words[1], texts, fields.sizes.data());
  value_words_.resize(words.size());
  for (size_t row = 0; row < row_count; ++row) {
    for (size_t word = 0; word < words.size(); ++word) value_words_[word] = words[word][row];
    char* const text = texts + row * fields.stride;
    if (kind != TypeKind::kString && kind != TypeKind::kBytes) {
      fields.sizes[row] = write_scalar_text(kind, value_words_.data(), text) - text;
      continue;
    }
    value_.clear();
    append_value_text(column.type, value_words_, value_);
    fields.sizes[row] =
        (kind == TypeKind::kString ? write_text_field(value_, text) : std::ranges::copy(value_, text).out) - text;
  }
}

size_t CsvEncoder::append_rows(std::span<const Word* const> words, size_t first_row, size_t end_row) {
  const size_t row_count = std::min(end_row - first_row, batch_row_count_);
  for (const auto& [column, fields] : std::views::zip(columns_, fields_)) {
    column_words_.clear();
    for (const Word* values : words.subspan(column.first_word, column.type.get_word_count()))
      column_words_.push_back(values + first_row);
    format_fields(column, column_words_, row_count, fields);
  }
  char* end = buffer_.data() + buffered_size_;
  for (size_t row = 0; row < row_count; ++row) {
    for (const Fields& fields : fields_) {
      const size_t stride = fields.stride;
      const size_t size = fields.sizes[row];
      const char* const text = &fields.texts[row * stride];
      // No branch depends on the size of a scalar's text.
      std::memcpy(end, text, kCopyBytes);
      if (stride > kCopyBytes) std::memcpy(end + kCopyBytes, text + kCopyBytes, 2 * kCopyBytes);
      if (size > 3 * kCopyBytes) [[unlikely]]
        std::memcpy(end, text, size);
      end[size] = ',';
      end += size + 1;
    }
    end[-1] = '\n';
  }
  buffered_size_ = end - buffer_.data();
  return row_count;
}

void CsvEncoder::append_record(std::span<const Word> record) {
  record_words_.clear();
  for (const Word& word : record) record_words_.push_back(&word);
  append_rows(record_words_, 0, 1);
}

}  // namespace tercet
