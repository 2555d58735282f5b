#include "formats/output/record_writer.h"

#include "base/error.h"
#include "formats/output/output_file.h"
#include "formats/output/page_decoder.h"
#include "formats/output/parquet_writer.h"
#include "pages/page_encoders.h"
#include "record/codec.h"
#include "record/decimal.h"
#include "record/value.h"

namespace tercet {
namespace {

std::vector<const Word*> list_word_arrays(BlockView& block, size_t word_count) {
  std::vector<const Word*> words(word_count);
  for (size_t word = 0; word < word_count; ++word) words[word] = block.get_words(word);
  return words;
}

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

class CsvWriter final : public RecordWriter {
 public:
  CsvWriter(std::vector<OutputColumn> columns, size_t word_count) : columns_(std::move(columns)), record_(word_count) {
    size_t max_row_size = 0;
    // Hexadecimal digits and doubled quotes take two characters per byte.
    for (const OutputColumn& column : columns_) max_row_size += kMaxScalarTextSize + 2 * column.type.length + 1;
    text_.resize(kFlushBytes + max_row_size);
  }

  void open_file(const Path& path) override {
    file_.open_file(path);
    std::string header;
    for (const OutputColumn& column : columns_) header.append(column.name) += ',';
    header.back() = '\n';
    file_.append_bytes(view_bytes(header));
  }

  void append_block(BlockView& block) override {
    const std::vector<const Word*> words = list_word_arrays(block, record_.size());
    char* end = text_.data();
    for (size_t row = 0, row_count = block.get_row_count(); row < row_count; ++row) {
      for (size_t word = 0; word < words.size(); ++word) record_[word] = words[word][row];
      for (const OutputColumn& column : columns_) {
        end = write_field(column, end);
        *end++ = ',';
      }
      end[-1] = '\n';
      if (end >= text_.data() + kFlushBytes || row + 1 == row_count) {
        file_.append_bytes(view_bytes(std::string_view(text_.data(), end)));
        end = text_.data();
      }
    }
  }

  PageConsumer& get_page_consumer() override { return decoder_; }
  uint64_t finish_file() override { return file_.finish_file(); }

 private:
  static constexpr size_t kFlushBytes = 16 * kKiB;

  char* write_field(const OutputColumn& column, char* output) {
    const Word* words = &record_[column.first_word];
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

  std::vector<OutputColumn> columns_;
  std::vector<Word> record_;
  OutputFile file_;
  std::string text_;
  std::string value_;
  PageDecoder decoder_{columns_, record_.size(), [this](BlockView& block) { append_block(block); }};
};

class RawWriter final : public RecordWriter {
 public:
  explicit RawWriter(const Schema& schema)
      : word_count_(schema.get_word_count()),
        rows_(get_unlimited_budget(), get_block_capacity(word_count_) * word_count_ * sizeof(Word)) {
    for (const Column& column : schema.columns) {
      check_input(column.type.kind == TypeKind::kBytes, "format raw requires bytes(N) columns, but column \"{}\" is {}",
                  column.name, format_column_type(column.type));
      column_sizes_.push_back(column.type.length);
    }
  }

  void open_file(const Path& path) override { file_.open_file(path); }

  void append_block(BlockView& block) override {
    const std::vector<const Word*> words = list_word_arrays(block, word_count_);
    check_input(count_zero_words({words.back(), block.get_row_count()}) == 0,
                "format raw cannot hold a retraction; sort with net: true, or use format parquet or csv");
    file_.append_bytes({rows_.data(), interleave_bytes(column_sizes_, words, block.get_row_count(), rows_.data())});
  }

  PageConsumer& get_page_consumer() override {
    throw Error(ErrorCode::kInternal, "a page stream has no bytes(N) columns");
  }
  uint64_t finish_file() override { return file_.finish_file(); }

 private:
  size_t word_count_;
  std::vector<size_t> column_sizes_;
  Array<uint8_t> rows_;
  OutputFile file_;
};

}  // namespace

OutputFormat parse_output_format(std::string_view name) {
  if (name == "parquet") return OutputFormat::kParquet;
  if (name == "csv") return OutputFormat::kCsv;
  check_input(name == "raw" || name == "gensort", "unknown output format \"{}\"; expected parquet, csv or raw", name);
  return OutputFormat::kRaw;
}

std::string_view get_format_name(OutputFormat format) {
  return std::array{"parquet", "csv", "raw"}[static_cast<size_t>(format)];
}

std::unique_ptr<RecordWriter> create_record_writer(OutputFormat format, const Schema& schema, bool has_sign,
                                                   size_t trailing_column_count) {
  if (format == OutputFormat::kRaw) return std::make_unique<RawWriter>(schema);
  std::vector<OutputColumn> columns = list_output_columns(schema, has_sign, trailing_column_count);
  if (format == OutputFormat::kParquet) return create_parquet_writer(columns, schema.get_word_count());
  return std::make_unique<CsvWriter>(std::move(columns), schema.get_word_count());
}

}  // namespace tercet
