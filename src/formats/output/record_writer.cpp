#include "formats/output/record_writer.h"

#include "base/error.h"
#include "formats/output/csv_encoder.h"
#include "formats/output/output_file.h"
#include "formats/output/page_decoder.h"
#include "formats/output/parquet_writer.h"
#include "pages/page_encoders.h"
#include "record/codec.h"

namespace tercet {
namespace {

std::vector<const Word*> list_word_arrays(BlockView& block, size_t word_count) {
  std::vector<const Word*> words(word_count);
  for (size_t word = 0; word < word_count; ++word) words[word] = block.get_words(word);
  return words;
}

class CsvWriter final : public RecordWriter {
 public:
  CsvWriter(const std::vector<OutputColumn>& columns, size_t word_count)
      : encoder_(columns),
        word_count_(word_count),
        decoder_(columns, word_count, [this](BlockView& block) { append_block(block); }) {}

  void open_file(const FileDestination& destination) override {
    encoder_.take_lines();  // An exception may have left some.
    file_.open_file(destination);
    file_.append_bytes(view_bytes(encoder_.format_header()));
  }

  void append_block(BlockView& block) override {
    const std::vector<const Word*> words = list_word_arrays(block, word_count_);
    for (size_t row = 0, row_count = block.get_row_count(); row < row_count;) {
      row += encoder_.append_rows(words, row, row_count);
      if (encoder_.is_buffer_full() || row == row_count) file_.append_bytes(view_bytes(encoder_.take_lines()));
    }
  }

  PageConsumer& get_page_consumer() override { return decoder_; }
  uint64_t finish_file() override { return file_.finish_file(); }

 private:
  CsvEncoder encoder_;
  size_t word_count_;
  OutputFile file_;
  PageDecoder decoder_;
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

  void open_file(const FileDestination& destination) override { file_.open_file(destination); }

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
