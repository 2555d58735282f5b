#include "formats/output/page_decoder.h"

#include <parquet/encoding.h>
#include <parquet/exception.h>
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

template <class Value>
Value load_value(std::string_view bytes) {
  Value value;
  std::memcpy(&value, view_bytes(bytes).data(), sizeof(value));
  return value;
}

void decode_address(std::string_view bytes, Word* words, size_t stride) {
  words[0] = std::byteswap(load_value<Word>(bytes));
  words[stride] = std::byteswap(load_value<Word>(bytes.substr(sizeof(Word))));
}

}  // namespace

bool try_decode_plain_value(const OutputColumn& column, std::string_view bytes, Word* words, size_t stride) {
  const TypeKind kind = column.type.kind;
  if (kind == TypeKind::kBytes || kind == TypeKind::kString) return encode_bytes(column.type, bytes, words, stride);
  if (kind == TypeKind::kIp && bytes.size() == 16) {
    decode_address(bytes, words, stride);
  } else if (kind == TypeKind::kF64 && bytes.size() == sizeof(double)) {
    *words = encode_f64(load_value<double>(bytes));
  } else if (column.is_integer() && 8 * bytes.size() == column.get_integer_bit_count()) {
    *words = (bytes.size() == 4 ? load_value<uint32_t>(bytes) : load_value<Word>(bytes)) ^ column.get_sign_bit();
  } else {
    return false;
  }
  return true;
}

void ColumnDecoder::decode_page(const OutputColumn& column, const Page& page, ByteSpan dictionary, Block& block,
                                size_t first_row) {
  check_page(first_row + page.value_count <= block.get_capacity(), page);
  const std::span words(block.get_mutable_words(column.first_word) + first_row, page.value_count);
  if (column.is_integer()) {
    const auto decode = column.get_integer_bit_count() == 32 ? decode_integers<parquet::Int32Type>
                                                             : decode_integers<parquet::Int64Type>;
    try {
      decode(page, dictionary, column.get_sign_bit(), words.data());
    } catch (const parquet::ParquetException&) {
      check_page(false, page);
    }
    if (!column.is_sign) return;
    for (Word& word : words) word = decode_i32(word) > 0 ? 1 : 0;
    return;
  }
  const TypeKind kind = column.type.kind;
  const size_t stride = block.get_stride();
  std::string_view plain = decompress_page(page, words.size_bytes() * column.type.get_word_count());
  if (kind == TypeKind::kIp) {
    check_page(plain.size() == 16 * words.size(), page);
    for (size_t row = 0; row < words.size(); ++row) decode_address({&plain[16 * row], 16}, &words[row], stride);
    return;
  }
  const auto take_bytes = [&](size_t size) {
    check_page(size <= plain.size(), page);
    return std::exchange(plain, plain.substr(size)).substr(0, size);
  };
  for (size_t size = kind == TypeKind::kF64 ? sizeof(double) : column.type.length; Word& word : words) {
    if (kind == TypeKind::kString) size = load_value<uint32_t>(take_bytes(sizeof(uint32_t)));
    check_page(try_decode_plain_value(column, take_bytes(size), &word, stride), page);
  }
}

std::string_view ColumnDecoder::decompress_page(const Page& page, size_t max_size) {
  check_page(page.uncompressed_size <= max_size, page);
  plain_.resize(page.uncompressed_size);
  if (page.codec == PageCodec::kZstd) {
    thread_local const std::unique_ptr<ZSTD_DCtx, size_t (*)(ZSTD_DCtx*)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
    if (context == nullptr) throw std::bad_alloc();
    check_page(
        ZSTD_decompressDCtx(context.get(), plain_.data(), plain_.size(), page.bytes.data(), page.size) == plain_.size(),
        page);
  } else {
    const char* const input = view_text(page.bytes).data();
    size_t size = 0;
    check_page(snappy::GetUncompressedLength(input, page.size, &size) && size == plain_.size() &&
                   snappy::RawUncompress(input, page.size, plain_.data()),
               page);
  }
  return plain_;
}

PageDecoder::PageDecoder(std::vector<OutputColumn> columns, size_t word_count, std::function<void(BlockView&)> consume)
    : columns_(std::move(columns)),
      consume_(std::move(consume)),
      dictionaries_(columns_.size()),
      list_(get_unlimited_budget(), BlockEncoder::get_max_list_size(word_count)),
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
    decoder_.decode_page(columns_[page.column], page, dictionaries_[page.column], block_, row_counts[page.column]);
    row_counts[page.column] += page.value_count;
  });
  block_.set_row_count(row_counts[0]);
  consume_(block_);
}

}  // namespace tercet
