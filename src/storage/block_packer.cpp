#include "storage/block_packer.h"

#include "record/codec.h"

namespace tercet {

std::optional<uint32_t> find_time_word(const Schema& schema) {
  for (size_t index = 0; index < schema.get_original_column_count(); ++index) {
    if (schema.columns[index].type.kind == TypeKind::kTimestamp) return schema.get_first_word(index);
  }
  return std::nullopt;
}

size_t BlockPacker::append_rows(BlockView& source, size_t begin, size_t end) {
  if (filter_.selects_all_rows()) {
    copy_rows(source, begin, end);
    return end - begin;
  }
  const Word* times = source.get_words(filter_.time_word);
  size_t row_count = 0;
  while (begin < end) {
    while (begin < end && !filter_.selects_time(times[begin])) ++begin;
    size_t run_end = begin;
    while (run_end < end && filter_.selects_time(times[run_end])) ++run_end;
    copy_rows(source, begin, run_end);
    row_count += run_end - begin;
    begin = run_end;
  }
  return row_count;
}

size_t BlockPacker::append_unordered(BlockView& source) {
  const size_t row_count = source.get_row_count();
  if (row_count != block_.get_capacity()) return append_rows(source, 0, row_count);
  if (!filter_.selects_all_rows()) {
    const auto [minimum, maximum] = compute_bounds({source.get_words(filter_.time_word), row_count});
    if (!filter_.selects_time(minimum) || !filter_.selects_time(maximum)) return append_rows(source, 0, row_count);
  }
  consume_(source);
  return row_count;
}

void BlockPacker::flush_rows() {
  if (block_.get_row_count() == 0) return;
  consume_(block_);
  block_.set_row_count(0);
}

void BlockPacker::copy_rows(BlockView& source, size_t begin, size_t end) {
  while (begin < end) {
    const size_t offset = block_.get_row_count();
    const size_t count = std::min(end - begin, block_.get_capacity() - offset);
    for (size_t word = 0; word < block_.get_word_count(); ++word) {
      std::copy_n(source.get_words(word) + begin, count, block_.get_mutable_words(word) + offset);
    }
    block_.set_row_count(offset + count);
    begin += count;
    if (block_.get_row_count() == block_.get_capacity()) flush_rows();
  }
}

}  // namespace tercet
