#include "graph/row_buffer.h"

#include "sort/block_projection.h"

namespace tercet {

RowFile::RowFile(const GraphContext& context)
    : context_(context),
      buffer_(context.budget, context.get_row_word_count(), get_page_bytes(context.width),
              [this](RowBuffer&) { write_page(); }) {}

void RowFile::write_page() {
  if (page_count_ == 0) file_ = SpillFile(context_.create_spill_file);
  const ByteSpan page = view_bytes(std::span(buffer_.get_words(0), get_page_word_count()));
  file_.write_at(page_count_++ * page.size(), page);
  context_.record_spilled_bytes(page.size());
}

void RowFile::visit_blocks(const BlockConsumer& consume) {
  if (page_count_ > 0) {
    Array<Word> page(context_.budget, get_page_word_count());
    BlockProjection block(context_.get_row_word_count());
    block.set_row_count(buffer_.get_capacity());
    for (size_t word = 0; word < context_.get_row_word_count(); ++word) {
      block.set_words(word, page.data() + word * buffer_.get_capacity());
    }
    for (uint64_t index = 0; index < page_count_; ++index) {
      context_.check_cancelled();
      file_.read_at(index * page.size() * sizeof(Word), view_mutable_bytes(page));
      consume(block);
    }
  }
  if (buffer_.get_row_count() > 0) consume(buffer_);
}

}  // namespace tercet
