#include "formats/output/page_decoder.h"

#include <parquet/encoding.h>
#include <parquet/exception.h>
#include <snappy.h>
#include <zstd.h>

#include <ranges>

#include "pages/block_encoder.h"
#include "record/codec.h"
#include "record/value.h"

namespace tercet {
namespace {

void check_page(bool is_valid, const Page& page) {
  if (!is_valid) {
    throw_error(ErrorCode::kCorrupt, "cannot decode a page of column {} with {} values", page.column, page.value_count);
  }
}

template <class Physical>
void decode_integers(const Page& page, ByteSpan content, Word sign_bit, std::span<Word> words) {
  using Value = typename Physical::c_type;
  std::array<Value, kMaxBlockRowCount> values;
  const auto decoder = parquet::MakeTypedDecoder<Physical>(
      page.kind == PageKind::kDelta ? parquet::Encoding::DELTA_BINARY_PACKED : parquet::Encoding::PLAIN);
  decoder->SetData(page.value_count, content.data(), content.size());
  for (const auto batch : std::views::chunk(words, values.size())) {
    check_page(std::cmp_equal(decoder->Decode(values.data(), batch.size()), batch.size()), page);
    for (size_t row = 0; Word& word : batch) word = static_cast<std::make_unsigned_t<Value>>(values[row++]) ^ sign_bit;
  }
}

void decode_integer_page(const OutputColumn& column, const Page& page, ByteSpan content, std::span<Word> words) {
  const auto decode =
      column.get_integer_bit_count() == 32 ? decode_integers<parquet::Int32Type> : decode_integers<parquet::Int64Type>;
  try {
    decode(page, content, column.get_sign_bit(), words);
  } catch (const parquet::ParquetException&) {
    check_page(false, page);
  }
  if (!column.is_sign) return;
  for (Word& word : words) word = decode_i32(word) > 0 ? 1 : 0;
}

// BlockEncoder writes one repeated or bit-packed run. `content` is padded.
void look_up_entries(const Page& page, ByteSpan content, std::span<const Word> dictionary, size_t word_count,
                     Word* words, size_t stride) {
  check_page(content.size() >= 3 && content[0] <= 16, page);
  const size_t width = content[0];
  const size_t step = content[1] % 2 == 0 ? 0 : width;
  const ByteSpan indexes = content.subspan(content[1] < 0x80 ? 2 : 3);
  check_page(std::max(page.value_count * step, width) <= 8 * indexes.size(), page);
  const std::span values(words, page.value_count);
  unpack_indexes(indexes.data(), step == 0 ? 1 : values.size(), width, words);
  if (step == 0) std::ranges::fill(values, Word{words[0]});
  check_page(compute_bounds(values).maximum < dictionary.size() / word_count, page);
  for (size_t word = word_count; word-- > 0;) {
#pragma GCC unroll 8
    for (size_t row = 0; row < values.size(); ++row)
      words[word * stride + row] = dictionary[values[row] * word_count + word];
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

void ColumnDecoder::extend_dictionary(const OutputColumn& column, std::span<const Page> pages,
                                      std::vector<Word>& dictionary) {
  for (const Page& page : pages) {
    check_page(column.is_integer_or_address() && page.value_count <= ValueDictionary::kMaxCapacity, page);
    const size_t word_count = page.value_count * column.type.get_word_count();
    dictionary.resize(dictionary.size() + word_count);
    const std::span words = std::span(dictionary).last(word_count);
    const std::string_view plain = decompress_page(page, words.size_bytes());
    if (column.is_integer()) {
      decode_integer_page(column, page, view_bytes(plain), words);
      continue;
    }
    check_page(plain.size() == words.size_bytes(), page);
    for (size_t word = 0; word < word_count; word += 2) decode_address(plain.substr(8 * word), &words[word], 1);
  }
}

void ColumnDecoder::decode_page(const OutputColumn& column, const Page& page, std::span<const Word> dictionary,
                                Block& block, size_t first_row) {
  check_page(first_row + page.value_count <= block.get_capacity(), page);
  const std::span words(block.get_mutable_words(column.first_word) + first_row, page.value_count);
  const TypeKind kind = column.type.kind;
  const size_t stride = block.get_stride();
  std::string_view plain = decompress_page(page, BlockEncoder::get_max_list_size(block.get_word_count()));
  if (page.kind == PageKind::kIndexes)
    return look_up_entries(page, view_bytes(plain), dictionary, column.type.get_word_count(), words.data(), stride);
  if (column.is_integer()) return decode_integer_page(column, page, view_bytes(plain), words);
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
  if (page.codec == PageCodec::kNone) return view_text(page.bytes);
  plain_.resize(std::max(plain_.size(), page.uncompressed_size + kArrayPaddingBytes));
  const size_t plain_size = page.uncompressed_size;
  if (page.codec == PageCodec::kZstd) {
    thread_local const std::unique_ptr<ZSTD_DCtx, size_t (*)(ZSTD_DCtx*)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
    if (context == nullptr) throw std::bad_alloc();
    check_page(
        ZSTD_decompressDCtx(context.get(), plain_.data(), plain_size, page.bytes.data(), page.size) == plain_size,
        page);
  } else {
    const char* const input = view_text(page.bytes).data();
    size_t size = 0;
    check_page(snappy::GetUncompressedLength(input, page.size, &size) && size == plain_size &&
                   snappy::RawUncompress(input, page.size, plain_.data()),
               page);
  }
  return {plain_.data(), plain_size};
}

PageDecoder::PageDecoder(std::vector<OutputColumn> columns, size_t word_count, std::function<void(BlockView&)> consume)
    : columns_(std::move(columns)),
      consume_(std::move(consume)),
      dictionaries_(columns_.size()),
      list_(get_unlimited_budget(), BlockEncoder::get_max_list_size(word_count)),
      block_(get_unlimited_budget(), word_count) {}

void PageDecoder::finish_page_list(size_t size) {
  const ByteSpan list(list_.data(), size);
  std::vector<size_t> row_counts(columns_.size());
  visit_pages(list, columns_.size(), [&](const Page& page) {
    if (page.kind == PageKind::kDictionary)
      decoder_.extend_dictionary(columns_[page.column], {&page, 1}, dictionaries_[page.column]);
    if (page.kind == PageKind::kRowGroupEnd) start_stream();
    if (page.kind >= PageKind::kDictionary) return;
    decoder_.decode_page(columns_[page.column], page, dictionaries_[page.column], block_, row_counts[page.column]);
    row_counts[page.column] += page.value_count;
  });
  block_.set_row_count(row_counts[0]);
  consume_(block_);
}

}  // namespace tercet
