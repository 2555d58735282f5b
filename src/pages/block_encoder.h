#pragma once

#include "pages/output_column.h"
#include "pages/page.h"
#include "pages/page_encoders.h"

namespace tercet {

inline constexpr size_t kMaxRowGroupRowCount = size_t{1} << 20;

// Encodes the blocks of one Parquet file as page lists, as a rule with one data page per column.
// journal/parquet-export.md compares this with Arrow's column writer.
class BlockEncoder {
 public:
  BlockEncoder(MemoryBudget& budget, size_t word_count, std::span<const OutputColumn> columns);
  static size_t get_max_list_size(size_t word_count);
  // What the constructor charges if all columns are integers or addresses.
  static constexpr size_t kMinMemoryBytes = 2 * (16 * kMaxBlockRowCount + kArrayPaddingBytes);

  void start_file();
  // Makes the next block's pages fit an existing row group, whose columns have these dictionary pages and codecs.
  void continue_row_group(std::span<const Bytes> dictionaries, std::span<const PageCodec> codecs);
  // Writes the page list of `block`, which is not empty, and returns its size.
  size_t encode_block(BlockView& block, uint8_t* output);

 private:
  struct ColumnState : OutputColumn {
    uint16_t index = 0;
    std::optional<PageCodec> address_codec;  // Of the file.
    // Of the row group:
    std::vector<Word> minimum;
    std::vector<Word> maximum;
    ByteDictionary dictionary;
    size_t uncompressed_page_count = 0;  // How many further pages skip compression.
  };

  void start_row_group();
  uint8_t* get_page_start() const { return output_ + sizeof(PageDescriptor); }
  // Completes the page whose bytes are [get_page_start(), `end`).
  void add_page(const ColumnState& column, PageDescriptor descriptor, uint8_t* end);
  void add_bounds(ColumnState& column);
  void add_dictionary_pages(ColumnState& column);
  void add_integer_pages(const ColumnState& column);
  void add_address_page(ColumnState& column);
  void add_snappy_page(ColumnState& column);

  std::vector<ColumnState> columns_;
  Array<uint8_t> scratch_;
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
