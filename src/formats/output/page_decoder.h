#pragma once

#include <functional>

#include "pages/output_column.h"
#include "pages/page.h"
#include "record/block.h"

namespace tercet {

// Converts the page lists of a page stream back to blocks, for an export to a format other than Parquet.
class PageDecoder final : public PageConsumer {
 public:
  // Words of no column are 0.
  PageDecoder(std::vector<OutputColumn> columns, size_t word_count, std::function<void(BlockView&)> consume);

  MutableByteSpan start_page_list() override { return list_; }
  void finish_page_list(size_t size) override;

 private:
  void decode_page(const Page& page, size_t first_row);
  void decode_addresses(const Page& page, Word* high_words, Word* low_words);

  std::vector<OutputColumn> columns_;
  std::function<void(BlockView&)> consume_;
  std::vector<Bytes> dictionaries_;  // By column.
  Array<uint8_t> list_;
  Array<Word> addresses_;  // In PLAIN encoding.
  Block block_;
};

}  // namespace tercet
