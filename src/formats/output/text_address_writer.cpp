#include "formats/output/text_address_writer.h"

#include <ranges>

#include "base/error.h"
#include "formats/output/page_decoder.h"
#include "record/value.h"

namespace tercet {
namespace {

Schema get_text_schema(Schema schema) {
  for (Column& column : schema.columns) {
    if (column.type.kind == TypeKind::kIpv4) column.type = {TypeKind::kString, 15};
    if (column.type.kind == TypeKind::kIp) column.type = {TypeKind::kString, 39};
  }
  return schema;
}

class TextAddressWriter final : public RecordWriter {
 public:
  TextAddressWriter(const Schema& schema, bool has_sign, size_t trailing_column_count)
      : schema_(schema),
        text_schema_(get_text_schema(schema)),
        writer_(create_record_writer(OutputFormat::kParquet, text_schema_, has_sign, trailing_column_count)),
        text_block_(get_unlimited_budget(), text_schema_.get_word_count()),
        decoder_(list_output_columns(schema, has_sign, trailing_column_count), schema.get_word_count(),
                 [this](BlockView& block) { append_block(block); }) {}

  void open_file(const FileDestination& destination) override { writer_->open_file(destination); }

  void append_block(BlockView& block) override {
    // Wider records have smaller blocks.
    for (size_t first_row = 0; first_row < block.get_row_count(); first_row += text_block_.get_capacity()) {
      text_block_.set_row_count(std::min(text_block_.get_capacity(), block.get_row_count() - first_row));
      size_t word = 0;
      size_t text_word = 0;
      const auto copy_words = [&](size_t word_count) {
        for (size_t index = 0; index < word_count; ++index) {
          std::copy_n(block.get_words(word + index) + first_row, text_block_.get_row_count(),
                      text_block_.get_mutable_words(text_word + index));
        }
      };
      for (const auto& [column, text_column] : std::views::zip(schema_.columns, text_schema_.columns)) {
        if (column.type == text_column.type) {
          copy_words(column.type.get_word_count());
        } else {
          format_addresses(column.type.kind, block.get_words(word) + first_row,
                           block.get_words(word + column.type.get_word_count() - 1) + first_row, text_column.type,
                           text_block_.get_mutable_words(text_word));
        }
        word += column.type.get_word_count();
        text_word += text_column.type.get_word_count();
      }
      copy_words(1);  // The sign.
      writer_->append_block(text_block_);
    }
  }

  PageConsumer& get_page_consumer() override { return decoder_; }
  uint64_t finish_file() override { return writer_->finish_file(); }

 private:
  void format_addresses(TypeKind kind, const Word* first_words, const Word* last_words, ColumnType text_type,
                        Word* output) const {
    std::array<char, kMaxScalarTextSize> buffer;
    for (size_t row = 0; row < text_block_.get_row_count(); ++row) {
      const std::array words = {first_words[row], last_words[row]};
      const std::string_view text(buffer.data(), write_scalar_text(kind, words.data(), buffer.data()));
      check_invariant(try_parse_value(text_type, text, output + row, text_block_.get_stride()),
                      "the address {} exceeds length={}", text, text_type.length);
    }
  }

  Schema schema_;
  Schema text_schema_;
  std::unique_ptr<RecordWriter> writer_;
  Block text_block_;
  PageDecoder decoder_;
};

}  // namespace

std::unique_ptr<RecordWriter> create_text_address_writer(const Schema& schema, bool has_sign,
                                                         size_t trailing_column_count) {
  const size_t word_count = get_text_schema(schema).get_word_count();
  check_input(word_count <= kMaxRecordWordCount,
              "with --addresses text, a record has {} bytes, but the limit is {}; select fewer columns",
              word_count * sizeof(Word), kMaxRecordWordCount * sizeof(Word));
  return std::make_unique<TextAddressWriter>(schema, has_sign, trailing_column_count);
}

}  // namespace tercet
