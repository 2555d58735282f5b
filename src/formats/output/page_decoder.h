#pragma once

#include <functional>

#include "pages/output_column.h"
#include "pages/page.h"
#include "record/block.h"

namespace tercet {

// Writes the words, `stride` apart, of a value in PLAIN encoding. A string has no length.
bool try_decode_plain_value(const OutputColumn& column, std::string_view bytes, Word* words, size_t stride = 1);

class ColumnDecoder {
 public:
  // Writes the words of a data page to `block`, from `first_row` on. Throws kCorrupt.
  void decode_page(const OutputColumn& column, const Page& page, std::span<const Word> dictionary, Block& block,
                   size_t first_row);
  // Appends the words of each entry of `pages` to `dictionary`. Throws kCorrupt.
  void extend_dictionary(const OutputColumn& column, std::span<const Page> pages, std::vector<Word>& dictionary);

 private:
  std::string_view decompress_page(const Page& page, size_t max_size);

  std::string plain_;
};

// Converts the page lists of a page stream back to blocks, for an export to a format other than Parquet.
class PageDecoder final : public PageConsumer {
 public:
  // Words of no column are 0.
  PageDecoder(std::vector<OutputColumn> columns, size_t word_count, std::function<void(BlockView&)> consume);

  void start_stream() override { dictionaries_ = std::vector<std::vector<Word>>(columns_.size()); }
  MutableByteSpan start_page_list() override { return list_; }
  void finish_page_list(size_t size) override;

 private:
  std::vector<OutputColumn> columns_;
  std::function<void(BlockView&)> consume_;
  std::vector<std::vector<Word>> dictionaries_;  // By column.
  Array<uint8_t> list_;
  ColumnDecoder decoder_;
  Block block_;
};

}  // namespace tercet
