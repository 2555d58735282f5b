#include "pages/block_encoder.h"

#include <snappy.h>

#include <ranges>

#include "record/codec.h"
#include "record/value.h"

namespace tercet {
namespace {

// After a page that Snappy shrinks by less than a third, this many pages of the column skip it.
constexpr size_t kUncompressedPageCount = 15;

// fastparquet silently misreads wider deltas. A few of them each start a new page. With more, the page is PLAIN.
constexpr size_t kMaxPortableDeltaWidth = 28;
constexpr size_t kDeltaPageOverheadBytes = 160;  // The headers, and the padding of the last miniblock.

// Split delta pages are the largest: their overhead is below 8 bytes per value, and their values take 28 bits.
constexpr size_t kMaxBytesPerWord = 12;
// A full dictionary, the bounds and the descriptors.
constexpr size_t kMaxColumnOverheadBytes = 1280;

// Returns runs of `words` whose deltas fit kMaxPortableDeltaWidth, or none if there are more than `max_run_count`.
std::vector<std::span<const Word>> split_at_wide_deltas(std::span<const Word> words, size_t max_run_count) {
  constexpr Word kDeltaLimit = Word{1} << (kMaxPortableDeltaWidth - 1);
  const auto is_narrow = [](Word previous, Word next) { return next - previous + kDeltaLimit < 2 * kDeltaLimit; };
  std::vector<std::span<const Word>> runs;
  for (const auto run : std::views::chunk_by(words, is_narrow)) {
    if (runs.size() == max_run_count) return {};
    runs.emplace_back(run);
  }
  return runs;
}

// Writes a Snappy stream that holds `bytes`, which are not empty, as one literal.
uint8_t* write_snappy_literal(std::string_view bytes, uint8_t* output) {
  output = write_varint(bytes.size(), output);
  *output++ = 63 << 2;  // The literal's length less 1 follows in four bytes.
  const std::array<uint32_t, 1> length = {static_cast<uint32_t>(bytes.size() - 1)};
  return std::ranges::copy(view_bytes(bytes), std::ranges::copy(view_bytes(length), output).out).out;
}

uint8_t* write_bounds(std::span<const Word> minimum, std::span<const Word> maximum, uint8_t* output) {
  return std::ranges::copy(view_bytes(maximum), std::ranges::copy(view_bytes(minimum), output).out).out;
}

}  // namespace

BlockEncoder::BlockEncoder(MemoryBudget& budget, size_t word_count, std::span<const OutputColumn> columns) {
  size_t scratch_size = kMinMemoryBytes;
  for (const OutputColumn& column : columns) {
    columns_.emplace_back(column, columns_.size());
    scratch_size = std::max(scratch_size, get_block_capacity(word_count) * column.type.get_word_count() * sizeof(Word));
  }
  scratch_ = {budget, scratch_size};
}

size_t BlockEncoder::get_max_list_size(size_t word_count) {
  return word_count * (get_block_capacity(word_count) * kMaxBytesPerWord + kMaxColumnOverheadBytes);
}

void BlockEncoder::start_file() {
  start_row_group();
  for (ColumnState& column : columns_) column.address_codec.reset();
}

void BlockEncoder::continue_row_group(std::span<const Bytes> dictionaries, std::span<const PageCodec> codecs) {
  start_row_group();
  for (const auto& [column, dictionary, codec] : std::views::zip(columns_, dictionaries, codecs)) {
    column.address_codec = codec;
    for (const uint8_t low_byte : std::views::stride(dictionary, sizeof(uint32_t)))
      column.dictionary.add_value(column.is_sign && low_byte != 1 ? 0 : low_byte);
  }
}

void BlockEncoder::start_row_group() {
  for (ColumnState& column : columns_) {
    column.minimum.clear();
    column.maximum.clear();
    column.dictionary = {};
    column.uncompressed_page_count = 0;
  }
  group_size_ = 0;
  group_row_count_ = 0;
}

size_t BlockEncoder::encode_block(BlockView& block, uint8_t* output) {
  output_ = output;
  row_count_ = block.get_row_count();
  for (ColumnState& column : columns_) {
    words_.clear();
    for (size_t word = 0; word < column.type.get_word_count(); ++word) {
      words_.push_back(block.get_words(column.first_word + word));
    }
    if (column.has_dictionary()) {
      add_dictionary_pages(column);
      continue;
    }
    if (column.has_statistics()) add_bounds(column);
    if (column.is_integer()) {
      add_integer_pages(column);
    } else if (column.type.kind == TypeKind::kIp) {
      add_address_page(column);
    } else {
      add_snappy_page(column);
    }
  }
  group_size_ += output_ - output;
  group_row_count_ += row_count_;
  if (group_size_ >= kRowGroupBytes || group_row_count_ >= kMaxRowGroupRowCount) {
    add_page(columns_[0], {.kind = PageKind::kRowGroupEnd}, get_page_start());
    start_row_group();
  }
  return output_ - output;
}

void BlockEncoder::add_page(const ColumnState& column, PageDescriptor descriptor, uint8_t* end) {
  descriptor.column = column.index;
  descriptor.size = end - get_page_start();
  if (descriptor.codec == PageCodec::kNone) descriptor.uncompressed_size = descriptor.size;
  std::memcpy(output_, &descriptor, sizeof(descriptor));
  output_ = end;
}

void BlockEncoder::add_bounds(ColumnState& column) {
  bounds_.clear();
  for (const Word* words : words_) bounds_.push_back(compute_bounds({words, row_count_}));
  const bool has_constant_prefix = std::all_of(bounds_.begin(), bounds_.end() - 1,
                                               [](WordBounds bounds) { return bounds.minimum == bounds.maximum; });
  bool has_changed = false;
  for (const bool is_greatest : {false, true}) {
    std::vector<Word>& extreme = is_greatest ? column.maximum : column.minimum;
    const auto is_new_extreme = [&] { return extreme.empty() || (is_greatest ? value_ > extreme : value_ < extreme); };
    // The bounds of the words show for most blocks that no row passes the row group's extreme.
    value_.assign_range(bounds_ | std::views::transform(is_greatest ? &WordBounds::maximum : &WordBounds::minimum));
    if (!has_constant_prefix && is_new_extreme()) {
      const size_t row = find_extreme_row(words_, row_count_, is_greatest);
      for (size_t word = 0; word < words_.size(); ++word) value_[word] = words_[word][row];
    }
    if (!is_new_extreme()) continue;
    extreme = value_;
    has_changed = true;
  }
  if (has_changed) {
    add_page(column, {.kind = PageKind::kBounds}, write_bounds(column.minimum, column.maximum, get_page_start()));
  }
}

void BlockEncoder::add_dictionary_pages(ColumnState& column) {
  const size_t old_entry_count = column.dictionary.entries.size();
  add_page(column, {.kind = PageKind::kIndexes, .value_count = row_count_},
           encode_dictionary_page({words_[0], row_count_}, column.dictionary, get_page_start()));
  if (column.dictionary.entries.size() == old_entry_count) return;

  std::vector<Word> entries = column.dictionary.entries;
  if (column.is_sign) {
    for (Word& entry : entries) entry = encode_i32(entry == 0 ? -1 : 1);
  }
  add_page(column, {.kind = PageKind::kDictionary, .value_count = static_cast<uint32_t>(entries.size())},
           encode_plain_integers(entries, column.get_sign_bit(), column.get_integer_bit_count(), get_page_start()));
  const auto [minimum, maximum] = std::ranges::minmax(entries);
  add_page(column, {.kind = PageKind::kBounds}, write_bounds({&minimum, 1}, {&maximum, 1}, get_page_start()));
}

void BlockEncoder::add_integer_pages(const ColumnState& column) {
  const std::span words(words_[0], row_count_);
  const size_t bit_count = column.get_integer_bit_count();
  size_t max_width = 0;
  const auto encode_deltas = [&](std::span<const Word> values) {
    return encode_delta_page(values, bounds_[0], column.get_sign_bit(), bit_count, max_width, get_page_start());
  };
  uint8_t* const end = encode_deltas(words);
  if (max_width > kMaxPortableDeltaWidth) {
    const size_t delta_size = end - get_page_start();
    const size_t added_size = std::max(words.size() * bit_count / 8, delta_size) - delta_size;
    if (const auto runs = split_at_wide_deltas(words, added_size / kDeltaPageOverheadBytes); !runs.empty()) {
      for (const std::span<const Word> run : runs) {
        add_page(column, {.kind = PageKind::kDelta, .value_count = static_cast<uint32_t>(run.size())},
                 encode_deltas(run));
      }
      return;
    }
    add_page(column, {.value_count = row_count_},
             encode_plain_integers(words, column.get_sign_bit(), bit_count, get_page_start()));
    return;
  }
  add_page(column, {.kind = PageKind::kDelta, .value_count = row_count_}, end);
}

// Suffixes take fewer bytes than Snappy elements where neighbouring rows are similar. A file's first page decides.
void BlockEncoder::add_address_page(ColumnState& column) {
  using enum PageCodec;
  const auto encode_rows = [&](PageCodec codec) {
    const auto encode = codec == kZstd ? encode_address_suffixes : encode_address_page;
    return encode(words_, row_count_, scratch_.data(), get_page_start());
  };
  if (!column.address_codec) column.address_codec = encode_rows(kZstd) <= encode_rows(kSnappy) ? kZstd : kSnappy;
  const PageCodec codec = *column.address_codec;
  add_page(column, {.codec = codec, .value_count = row_count_, .uncompressed_size = 16 * row_count_},
           encode_rows(codec));
}

void BlockEncoder::add_snappy_page(ColumnState& column) {
  const std::string_view plain =
      view_text({scratch_.data(), encode_plain_page(column.type, words_, row_count_, scratch_.data())});
  const PageDescriptor descriptor{
      .codec = PageCodec::kSnappy, .value_count = row_count_, .uncompressed_size = static_cast<uint32_t>(plain.size())};
  if (column.uncompressed_page_count > 0) {
    --column.uncompressed_page_count;
    add_page(column, descriptor, write_snappy_literal(plain, get_page_start()));
    return;
  }
  size_t size = 0;
  snappy::RawCompress(plain.data(), plain.size(), reinterpret_cast<char*>(get_page_start()), &size);
  if (size * 3 > plain.size() * 2) column.uncompressed_page_count = kUncompressedPageCount;
  add_page(column, descriptor, get_page_start() + size);
}

}  // namespace tercet
