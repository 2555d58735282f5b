#include "client/export/late_rows.h"

#include <ranges>

#include "formats/objects/random_access_input.h"

namespace tercet {
namespace {

constexpr size_t kLateRowChunkBytes = 256 * kKiB;

}  // namespace

void LateRowWriter::open_file(const FileDestination& destination) { file_.open_file(destination); }

void LateRowWriter::append_block(BlockView& block) {
  const size_t row_count = block.get_row_count();
  std::vector<Word> rows(row_count * word_count_);
  for (size_t word = 0; word < word_count_; ++word) {
    const Word* words = block.get_words(word);
    for (size_t row = 0; row < row_count; ++row) rows[row * word_count_ + word] = words[row];
  }
  file_.append_bytes(view_bytes(rows));
}

PageConsumer& LateRowWriter::get_page_consumer() { throw Error(ErrorCode::kInternal, "late rows cannot be pages"); }

uint64_t LateRowWriter::finish_file() { return file_.finish_file(); }

LateRowChunk read_late_rows(const ReadLateRowsRequest& request) {
  const size_t word_count = request.order_words.size();
  check_input(word_count > 0 && word_count <= kMaxRecordWordCount, "late rows have word_count={}", word_count);
  const size_t row_bytes = word_count * sizeof(Word);
  const RandomAccessInput file(open_export_store(request.target)->resolve_source(request.source));
  const auto indexes = std::views::iota(uint64_t{0}, file.get_size() / row_bytes);
  const auto count_rows_below = [&](const std::vector<Word>& bound) {
    std::vector<Word> row(word_count);
    const auto is_below = [&](uint64_t index) {
      file.read_at(index * row_bytes, view_mutable_bytes(row));
      const auto word =
          std::ranges::find_if(request.order_words, [&](uint32_t other) { return row.at(other) != bound.at(other); });
      return word != request.order_words.end() && row[*word] < bound[*word];
    };
    return static_cast<uint64_t>(std::ranges::partition_point(indexes, is_below) - indexes.begin());
  };
  const auto& [begin_row, end_row] = request.interval;
  const uint64_t end = end_row.empty() ? indexes.size() : count_rows_below(end_row);
  const uint64_t begin =
      std::min((begin_row.empty() ? 0 : count_rows_below(begin_row)) + request.skipped_row_count, end);
  const uint64_t row_count = std::min(end - begin, kLateRowChunkBytes / row_bytes);
  LateRowChunk chunk{std::vector<Word>(row_count * word_count), begin + row_count == end};
  file.read_at(begin * row_bytes, view_mutable_bytes(chunk.words));
  return chunk;
}

}  // namespace tercet
