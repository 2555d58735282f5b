#include "formats/output/page_decoder.h"

#include <parquet/encoding.h>
#include <snappy.h>
#include <zstd.h>

#include "pages/block_encoder.h"
#include "record/value.h"

namespace tercet {
namespace {

void check_page(bool is_valid, const Page& page) {
  if (!is_valid) {
    throw_error(ErrorCode::kCorrupt, "cannot decode a page of column {} with {} values", page.column, page.value_count);
  }
}

template <class Physical>
std::unique_ptr<parquet::TypedDecoder<Physical>> create_decoder(PageKind kind, ByteSpan dictionary) {
  if (kind == PageKind::kDelta) return parquet::MakeTypedDecoder<Physical>(parquet::Encoding::DELTA_BINARY_PACKED);
  auto plain_decoder = parquet::MakeTypedDecoder<Physical>(parquet::Encoding::PLAIN);
  if (kind == PageKind::kPlain) return plain_decoder;
  plain_decoder->SetData(dictionary.size() / sizeof(typename Physical::c_type), dictionary.data(), dictionary.size());
  auto decoder = parquet::MakeDictDecoder<Physical>();
  decoder->SetDict(plain_decoder.get());
  return decoder;
}

template <class Physical>
void decode_integers(const Page& page, ByteSpan dictionary, Word sign_bit, Word* words) {
  using Value = typename Physical::c_type;
  std::array<Value, kMaxBlockRowCount> values;
  const auto decoder = create_decoder<Physical>(page.kind, dictionary);
  decoder->SetData(page.value_count, page.bytes.data(), page.size);
  check_page(std::cmp_equal(decoder->Decode(values.data(), page.value_count), page.value_count), page);
  for (const Value value : std::span(values).first(page.value_count)) {
    *words++ = static_cast<std::make_unsigned_t<Value>>(value) ^ sign_bit;
  }
}

}  // namespace

PageDecoder::PageDecoder(std::vector<OutputColumn> columns, size_t word_count, std::function<void(BlockView&)> consume)
    : columns_(std::move(columns)),
      consume_(std::move(consume)),
      dictionaries_(columns_.size()),
      list_(get_unlimited_budget(), BlockEncoder::get_max_list_size(word_count)),
      addresses_(get_unlimited_budget(), 2 * kMaxBlockRowCount),
      block_(get_unlimited_budget(), word_count) {}

void PageDecoder::finish_page_list(size_t size) {
  const ByteSpan list(list_.data(), size);
  // A dictionary follows the first page that needs it.
  visit_pages(list, columns_.size(), [&](const Page& page) {
    if (page.kind == PageKind::kDictionary) dictionaries_[page.column].assign_range(page.bytes);
  });
  std::vector<size_t> row_counts(columns_.size());
  visit_pages(list, columns_.size(), [&](const Page& page) {
    if (page.kind >= PageKind::kDictionary) return;
    check_page(row_counts[page.column] + page.value_count <= block_.get_capacity(), page);
    decode_page(page, row_counts[page.column]);
    row_counts[page.column] += page.value_count;
  });
  block_.set_row_count(row_counts[0]);
  consume_(block_);
}

void PageDecoder::decode_page(const Page& page, size_t first_row) {
  const OutputColumn& column = columns_[page.column];
  Word* const words = block_.get_mutable_words(column.first_word) + first_row;
  if (column.type.kind == TypeKind::kIp) {
    decode_addresses(page, words, block_.get_mutable_words(column.first_word + 1) + first_row);
    return;
  }
  const auto decode =
      column.get_integer_bit_count() == 32 ? decode_integers<parquet::Int32Type> : decode_integers<parquet::Int64Type>;
  decode(page, dictionaries_[page.column], column.get_sign_bit(), words);
  if (column.is_sign) {
    for (Word& word : std::span(words, page.value_count)) word = decode_i32(word) > 0 ? 1 : 0;
  }
}

void PageDecoder::decode_addresses(const Page& page, Word* high_words, Word* low_words) {
  const MutableByteSpan plain = view_mutable_bytes(std::span(addresses_).first(size_t{2} * page.value_count));
  if (page.codec == PageCodec::kZstd) {
    check_page(ZSTD_decompress(plain.data(), plain.size(), page.bytes.data(), page.size) == plain.size(), page);
  } else {
    const char* const input = view_text(page.bytes).data();
    size_t size = 0;
    check_page(snappy::GetUncompressedLength(input, page.size, &size) && size == plain.size() &&
                   snappy::RawUncompress(input, page.size, reinterpret_cast<char*>(plain.data())),
               page);
  }
  for (size_t row = 0; row < page.value_count; ++row) {
    high_words[row] = std::byteswap(addresses_[2 * row]);
    low_words[row] = std::byteswap(addresses_[2 * row + 1]);
  }
}

}  // namespace tercet
