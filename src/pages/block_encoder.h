#pragma once

#include "base/page_pool.h"
#include "pages/huffman_encoder.h"
#include "pages/output_column.h"
#include "pages/page.h"
#include "pages/value_dictionary.h"

namespace tercet {

inline constexpr size_t kMaxRowGroupRowCount = size_t{1} << 20;

// Encodes the blocks of one Parquet file as page lists, as a rule with one data page per column.
// journal/design/parquet-export.md compares this with Arrow's column writer.
class BlockEncoder {
 public:
  // Integers of over 8 bits and addresses get dictionaries where those are smaller, within `dictionary_bytes`.
  BlockEncoder(MemoryBudget& budget, size_t word_count, std::span<const OutputColumn> columns, size_t dictionary_bytes);
  static size_t get_max_list_size(size_t word_count);
  // What it charges beside `dictionary_bytes` if all columns are integers or addresses.
  static constexpr size_t kMinMemoryBytes = 2 * (16 * kMaxBlockRowCount + kArrayPaddingBytes);

  // Also uses dictionaries that save too few bytes to pay for their time.
  void prefer_dictionaries() { prefers_dictionaries_ = true; }
  void start_row_group();
  // Makes all further pages fit an existing row group, whose columns have these dictionary entries and codecs.
  void continue_row_group(std::span<const std::vector<Word>> dictionaries, std::span<const PageCodec> codecs);
  // Writes the page list of `block`, which is not empty, and returns its size.
  size_t encode_block(BlockView& block, uint8_t* output);
  // Ends the row group, unless it is empty, with a page at `output`, the end of the last list. Returns the added size.
  size_t end_row_group(uint8_t* output);

 private:
  struct ColumnState : OutputColumn {
    uint16_t index = 0;
    // Of the row group:
    PageCodec codec = PageCodec::kNone;
    std::vector<Word> minimum;
    std::vector<Word> maximum;
    ByteDictionary byte_dictionary;
    std::optional<ValueDictionary> dictionary;
    HuffmanEncoder entry_encoder;
    HuffmanEncoder index_encoder;
    uint8_t index_width = 0;
    size_t uncompressed_page_count = 0;  // How many further pages skip compression.
  };

  void select_column(BlockView& block, const ColumnState& column);
  // Chooses each column's codec and dictionary by the first block of a row group.
  void plan_row_group(BlockView& block);
  // Returns the capacity that a dictionary needs, or 0 unless it beats `page_size`, the block's size without one.
  size_t plan_dictionary(ColumnState& column, size_t page_size);
  // Reduces `capacities`, by column, in proportion until they fit.
  void create_dictionaries(std::span<const size_t> capacities);
  // Returns the part of the memory that follows the buffer of new entries.
  std::span<Word> get_dictionary_memory();

  uint8_t* get_page_start() const { return output_ + sizeof(PageDescriptor); }
  // Completes the page whose bytes are [get_page_start(), `end`).
  void add_page(const ColumnState& column, PageDescriptor descriptor, uint8_t* end);
  void add_bounds(ColumnState& column);
  uint8_t* get_content_start(const ColumnState& column) {
    return column.codec == PageCodec::kNone ? get_page_start() : scratch_.data();
  }
  // Adds a page of the bytes from get_content_start() in the column's codec, kNone or kZstd. Only `encoder` shrinks
  // them.
  void add_content_page(const ColumnState& column, PageKind kind, size_t value_count, uint8_t* content_end,
                        HuffmanEncoder* encoder = nullptr);
  void add_byte_dictionary_pages(ColumnState& column);
  bool try_add_dictionary_pages(ColumnState& column);
  void add_entry_page(ColumnState& column, const ValueDictionary& dictionary, size_t first_index);
  void add_integer_entry_page(ColumnState& column, std::span<const Word> entries);
  void add_index_page(ColumnState& column, uint8_t* content_end);
  void add_integer_pages(const ColumnState& column);
  void add_address_page(const ColumnState& column, PageKind kind, ColumnWords words, uint32_t value_count);
  void add_snappy_page(ColumnState& column);

  MemoryBudget& budget_;
  size_t dictionary_bytes_;
  std::vector<ColumnState> columns_;
  Array<uint8_t> scratch_;
  Reservation dictionary_reservation_;  // Until the first use of dictionary_memory_.
  std::optional<ScratchArray<Word>> dictionary_memory_;
  bool prefers_dictionaries_ = false;
  bool is_continued_ = false;
  size_t group_size_ = 0;
  size_t group_row_count_ = 0;

  // The block and the column that are being encoded.
  uint8_t* output_ = nullptr;
  uint32_t row_count_ = 0;
  std::vector<const Word*> words_;
  std::vector<WordBounds> bounds_;
  std::vector<Word> value_;
};

}  // namespace tercet
