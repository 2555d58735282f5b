#include "pages/block_encoder.h"

#include <snappy.h>

#include <cmath>
#include <ranges>

#include "pages/zstd_frame.h"
#include "record/codec.h"
#include "record/value.h"

namespace tercet {
namespace {

// After a page that Snappy shrinks by less than a third, this many pages of the column skip it.
constexpr size_t kUncompressedPageCount = 15;

// fastparquet silently misreads wider deltas. A few of them each start a new page. With more, the page is PLAIN.
constexpr size_t kMaxPortableDeltaWidth = 28;
constexpr size_t kDeltaPageOverheadBytes = 176;  // The headers, and the padding of the last miniblock.

// Split delta pages are the largest: their overhead is below 8 bytes per value, and their values take 28 bits.
constexpr size_t kMaxBytesPerWord = 12;
// A full dictionary, the bounds and the descriptors.
constexpr size_t kMaxColumnOverheadBytes = 1280;

// A smaller first block predicts too little, and pages of its size do not repay the description of a Huffman code.
constexpr size_t kMinPlannedRowCount = 512;
// A dictionary must save this many bytes for each byte of its indexes to pay for its time.
constexpr double kMinSavedBytesPerIndexByte = 0.125;
// Dictionaries are sized for row groups of the first size. A full one ends a row group of at least the second size. In
// a smaller row group, the column continues without it.
constexpr size_t kExpectedGroupRowCount = 160 * 1024;
constexpr size_t kMinGroupRowCount = 64 * 1024;
constexpr size_t kEntryBufferStride = kMaxBlockRowCount + kArrayPaddingBytes / sizeof(Word);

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

BlockEncoder::BlockEncoder(MemoryBudget& budget, size_t word_count, std::span<const OutputColumn> columns,
                           size_t dictionary_bytes)
    : budget_(budget),
      dictionary_bytes_(dictionary_bytes < kMinDictionaryBytes ? 0 : dictionary_bytes),
      dictionary_reservation_(budget, dictionary_bytes_) {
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

void BlockEncoder::start_row_group() {
  for (ColumnState& column : columns_) column = {OutputColumn(column), column.index};
  is_continued_ = false;
  group_size_ = 0;
  group_row_count_ = 0;
}

void BlockEncoder::continue_row_group(std::span<const std::vector<Word>> dictionaries,
                                      std::span<const PageCodec> codecs) {
  start_row_group();
  is_continued_ = true;
  std::vector<size_t> capacities(columns_.size());
  for (const auto& [column, entries, codec] : std::views::zip(columns_, dictionaries, codecs)) {
    column.codec = codec;
    if (column.has_byte_values()) {
      for (const Word entry : entries) column.byte_dictionary.add_value(entry);
    } else if (!entries.empty() && dictionary_bytes_ > 0) {
      capacities[column.index] = std::min(entries.size() / column.type.get_word_count() + 2 * kMaxBlockRowCount,
                                          ValueDictionary::kMaxCapacity);
    }
  }
  create_dictionaries(capacities);
  for (const auto& [column, entries] : std::views::zip(columns_, dictionaries)) {
    if (column.dictionary && entries.size() <= column.dictionary->get_free_count() * column.type.get_word_count()) {
      column.dictionary->load_entries(entries);
    } else {
      column.dictionary.reset();
    }
  }
}

void BlockEncoder::select_column(BlockView& block, const ColumnState& column) {
  words_.clear();
  for (size_t word = 0; word < column.type.get_word_count(); ++word)
    words_.push_back(block.get_words(column.first_word + word));
}

void BlockEncoder::plan_row_group(BlockView& block) {
  using enum PageCodec;
  const bool is_large = row_count_ >= kMinPlannedRowCount;
  // Returns the size of the pages since the last call.
  const auto discard_pages = [this, start = output_]() -> size_t { return std::exchange(output_, start) - start; };
  std::vector<size_t> capacities(columns_.size());
  for (ColumnState& column : columns_) {
    if (column.has_byte_values()) column.codec = is_large ? kZstd : kNone;
    if (column.has_byte_values() || !column.is_integer_or_address()) continue;
    select_column(block, column);
    size_t page_size = 0;
    if (!column.is_integer()) {
      const auto measure_page = [&](PageCodec codec) {
        column.codec = codec;
        add_address_page(column, PageKind::kPlain, words_, row_count_);
        return std::pair(discard_pages(), codec);
      };
      // Suffixes take fewer bytes than Snappy elements where neighbouring rows are similar.
      std::tie(page_size, column.codec) = std::min({measure_page(kZstd), measure_page(kSnappy)});
    }
    if (!is_large || dictionary_bytes_ == 0) continue;
    if (column.is_integer()) {
      bounds_ = {compute_bounds({words_[0], row_count_})};
      add_integer_pages(column);
      page_size = discard_pages();
    }
    const PageCodec codec = std::exchange(column.codec, kZstd);
    capacities[column.index] = plan_dictionary(column, page_size);
    discard_pages();
    if (capacities[column.index] == 0) column.codec = codec;
  }
  create_dictionaries(capacities);
}

size_t BlockEncoder::plan_dictionary(ColumnState& column, size_t page_size) {
  ValueDictionary dictionary(words_.size(), 2 * kMaxBlockRowCount, get_dictionary_memory().data());
  std::array<uint16_t, kMaxBlockRowCount> indexes;
  dictionary.try_index_rows(words_, row_count_, indexes.data());
  std::vector<uint16_t> counts(dictionary.get_entry_count());
  std::vector<uint16_t> run_counts(counts.size());
  for (size_t row = 0; row < row_count_; ++row) {
    ++counts[indexes[row]];
    run_counts[indexes[row]] += row == 0 || indexes[row] != indexes[row - 1] ? 1 : 0;
  }
  const double row_count = row_count_;
  double entropy_bits = std::log2(row_count);
  for (const double count : counts) entropy_bits -= count > 1 ? count * std::log2(count) / row_count : 0;
  // The next block has about as many new values as this one has values with a single run. Later blocks have fewer,
  // unless almost all runs are of that kind.
  const auto singleton_count = static_cast<double>(std::ranges::count(run_counts, 1));
  const double singleton_share = singleton_count / row_count;
  const double new_share =
      singleton_share * std::sqrt(singleton_count / std::ranges::fold_left(run_counts, 0, std::plus()));
  const double index_size = static_cast<double>(counts.size()) + singleton_count <= 256 ? 1 : 2;
  // Two bytes of an index share one code, which costs each a bit. A block understates the bits of its rare values.
  const double index_bytes = std::min(index_size, (entropy_bits + 2 * (index_size - 1) + 5 * singleton_share) / 8);
  const uint8_t* const start = output_;
  add_entry_page(column, dictionary, 0);
  const double entry_bytes = static_cast<double>(output_ - start) / static_cast<double>(counts.size());
  const double min_saved_bytes = prefers_dictionaries_ ? 0 : kMinSavedBytesPerIndexByte * index_size;
  if (index_bytes + new_share * entry_bytes + min_saved_bytes > static_cast<double>(page_size) / row_count) return 0;
  return std::min(2 * kMaxBlockRowCount + static_cast<size_t>(singleton_share * kExpectedGroupRowCount),
                  ValueDictionary::kMaxCapacity);
}

void BlockEncoder::create_dictionaries(std::span<const size_t> capacities) {
  constexpr size_t kDenominator = 32;
  if (std::ranges::max(capacities) == 0) return;
  size_t numerator = kDenominator;
  const auto get_capacity = [&](const ColumnState& column) {
    return capacities[column.index] * numerator / kDenominator;
  };
  const auto count_words = [&](const ColumnState& column) {
    return get_capacity(column) == 0
               ? 0
               : ValueDictionary::get_memory_word_count(column.type.get_word_count(), get_capacity(column));
  };
  std::span<Word> memory = get_dictionary_memory();
  while (std::ranges::fold_left(columns_ | std::views::transform(count_words), size_t{0}, std::plus()) > memory.size())
    --numerator;
  for (ColumnState& column : columns_) {
    if (get_capacity(column) > 0)
      column.dictionary.emplace(column.type.get_word_count(), get_capacity(column), memory.data());
    memory = memory.subspan(count_words(column));
  }
}

std::span<Word> BlockEncoder::get_dictionary_memory() {
  dictionary_reservation_ = {};
  if (!dictionary_memory_) dictionary_memory_.emplace(budget_, dictionary_bytes_ / sizeof(Word));
  return dictionary_memory_->subspan(2 * kEntryBufferStride);
}

size_t BlockEncoder::encode_block(BlockView& block, uint8_t* output) {
  output_ = output;
  row_count_ = block.get_row_count();
  if (group_row_count_ == 0 && !is_continued_) plan_row_group(block);
  bool has_full_dictionary = false;
  for (ColumnState& column : columns_) {
    select_column(block, column);
    if (column.has_byte_values()) {
      add_byte_dictionary_pages(column);
      continue;
    }
    if (column.has_statistics()) add_bounds(column);
    const bool has_indexes = try_add_dictionary_pages(column);
    has_full_dictionary |= column.dictionary && column.dictionary->get_free_count() < kMaxBlockRowCount;
    if (has_indexes) continue;
    if (column.is_integer()) {
      add_integer_pages(column);
    } else if (column.type.kind == TypeKind::kIp) {
      add_address_page(column, PageKind::kPlain, words_, row_count_);
    } else {
      add_snappy_page(column);
    }
  }
  group_size_ += output_ - output;
  group_row_count_ += row_count_;
  const size_t max_row_count = has_full_dictionary ? kMinGroupRowCount : kMaxRowGroupRowCount;
  if (!is_continued_ && (group_size_ >= kRowGroupBytes || group_row_count_ >= max_row_count)) end_row_group(output_);
  return output_ - output;
}

size_t BlockEncoder::end_row_group(uint8_t* output) {
  if (group_row_count_ == 0) return 0;
  output_ = output;
  add_page(columns_[0], {.kind = PageKind::kRowGroupEnd}, get_page_start());
  start_row_group();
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

void BlockEncoder::add_content_page(const ColumnState& column, PageKind kind, size_t value_count, uint8_t* content_end,
                                    HuffmanEncoder* encoder) {
  const ByteSpan content(get_content_start(column), content_end);
  uint8_t* end = content_end;
  if (column.codec == PageCodec::kZstd)
    end = encoder != nullptr ? encoder->write_frame(content, get_page_start())
                             : write_raw_zstd_frame(content, get_page_start());
  add_page(column,
           {.kind = kind,
            .codec = column.codec,
            .value_count = static_cast<uint32_t>(value_count),
            .uncompressed_size = static_cast<uint32_t>(content.size())},
           end);
}

void BlockEncoder::add_byte_dictionary_pages(ColumnState& column) {
  const size_t old_entry_count = column.byte_dictionary.entries.size();
  std::array<uint8_t, kMaxBlockRowCount + kArrayPaddingBytes> buffer;
  const ByteSpan content(buffer.data(), encode_dictionary_page({words_[0], row_count_}, column.byte_dictionary,
                                                               column.codec == PageCodec::kZstd, buffer.data()));
  if (column.byte_dictionary.entries.size() > old_entry_count) {
    std::vector<Word> entries = column.byte_dictionary.entries;
    if (column.is_sign) {
      for (Word& entry : entries) entry = encode_i32(entry == 0 ? -1 : 1);
    }
    add_integer_entry_page(column, std::span(entries).subspan(old_entry_count));
    const auto [minimum, maximum] = std::ranges::minmax(entries);
    add_page(column, {.kind = PageKind::kBounds}, write_bounds({&minimum, 1}, {&maximum, 1}, get_page_start()));
  }
  add_index_page(column, std::ranges::copy(content, get_content_start(column)).out);
}

bool BlockEncoder::try_add_dictionary_pages(ColumnState& column) {
  if (!column.dictionary) return false;
  ValueDictionary& dictionary = *column.dictionary;
  const size_t old_entry_count = dictionary.get_entry_count();
  std::array<uint16_t, kMaxBlockRowCount> indexes;
  if (!dictionary.try_index_rows(words_, row_count_, indexes.data())) return false;
  if (dictionary.get_entry_count() > old_entry_count) add_entry_page(column, dictionary, old_entry_count);
  add_index_page(
      column, encode_index_page({indexes.data(), row_count_}, dictionary.get_entry_count(), get_content_start(column)));
  return true;
}

void BlockEncoder::add_entry_page(ColumnState& column, const ValueDictionary& dictionary, size_t first_index) {
  const size_t count = dictionary.get_entry_count() - first_index;
  Word* const buffer = dictionary_memory_.value().data();
  for (size_t word = 0; word < words_.size(); ++word)
    dictionary.copy_words(word, first_index, buffer + word * kEntryBufferStride);
  if (column.is_integer()) return add_integer_entry_page(column, {buffer, count});
  add_address_page(column, PageKind::kDictionary, std::array<const Word*, 2>{buffer, buffer + kEntryBufferStride},
                   count);
}

void BlockEncoder::add_integer_entry_page(ColumnState& column, std::span<const Word> entries) {
  add_content_page(
      column, PageKind::kDictionary, entries.size(),
      encode_plain_integers(entries, column.get_sign_bit(), column.get_integer_bit_count(), get_content_start(column)),
      &column.entry_encoder);
}

void BlockEncoder::add_index_page(ColumnState& column, uint8_t* content_end) {
  const uint8_t width = *get_content_start(column);
  if (std::exchange(column.index_width, width) != width) column.index_encoder.reset_code();
  add_content_page(column, PageKind::kIndexes, row_count_, content_end, &column.index_encoder);
}

void BlockEncoder::add_integer_pages(const ColumnState& column) {
  const std::span words(words_[0], row_count_);
  const size_t bit_count = column.get_integer_bit_count();
  size_t max_width = 0;
  const auto encode_deltas = [&](std::span<const Word> values) {
    return encode_delta_page(values, bounds_[0], column.get_sign_bit(), bit_count, max_width,
                             get_content_start(column));
  };
  uint8_t* const end = encode_deltas(words);
  if (max_width <= kMaxPortableDeltaWidth) return add_content_page(column, PageKind::kDelta, row_count_, end);
  const size_t delta_size = end - get_content_start(column);
  const size_t added_size = std::max(words.size() * bit_count / 8, delta_size) - delta_size;
  const auto runs = split_at_wide_deltas(words, added_size / kDeltaPageOverheadBytes);
  for (const std::span<const Word> run : runs)
    add_content_page(column, PageKind::kDelta, run.size(), encode_deltas(run));
  if (!runs.empty()) return;
  add_content_page(column, PageKind::kPlain, row_count_,
                   encode_plain_integers(words, column.get_sign_bit(), bit_count, get_content_start(column)));
}

void BlockEncoder::add_address_page(const ColumnState& column, PageKind kind, ColumnWords words, uint32_t value_count) {
  const auto encode = column.codec == PageCodec::kZstd ? encode_address_suffixes : encode_address_page;
  add_page(column,
           {.kind = kind, .codec = column.codec, .value_count = value_count, .uncompressed_size = 16 * value_count},
           encode(words, value_count, scratch_.data(), get_page_start()));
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
