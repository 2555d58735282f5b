#include "storage/segment_index.h"

#include <ranges>

#include "storage/segment_format.h"
#include "storage/sort_key.h"

namespace tercet::segment_format {
namespace {

using PieceWords = std::array<Word, sizeof(IndexedPiece) / sizeof(Word)>;
constexpr size_t kChunkPieceCount = 256;

void append_word_list(std::span<const uint32_t> list, Bytes& output) {
  append_encoded_words(std::array{Word{list.size()}}, output);
  append_encoded_words(std::vector<Word>(std::from_range, list), output);
}

Word take_count(ByteSpan& input, Word limit) {
  const Word count = take_encoded_words(input, 1)[0];
  if (count > limit) throw_error(ErrorCode::kCorrupt, "a segment's index has count={}; the limit is {}", count, limit);
  return count;
}

std::vector<uint32_t> take_word_list(ByteSpan& input, size_t word_count) {
  const std::vector<Word> words = take_encoded_words(input, take_count(input, word_count));
  if (std::ranges::any_of(words, [&](Word word) { return word >= word_count; })) {
    throw Error(ErrorCode::kCorrupt, "a segment's index names a word that its records lack");
  }
  return {std::from_range, words};
}

}  // namespace

std::vector<uint32_t> list_key_words(const SegmentLayout& layout, size_t word_count) {
  if (layout.sort_key_words.empty()) return {};
  return {std::from_range, list_order_words(layout.sort_key_words, word_count) | std::views::take(kMaxKeyWordCount)};
}

Bytes encode_segment_index(const SegmentIndex& index) {
  const SegmentLayout& layout = index.layout;
  Bytes output;
  append_word_list(layout.sort_key_words, output);
  append_word_list(layout.time_word ? std::vector{*layout.time_word} : std::vector<uint32_t>(), output);
  append_word_list(layout.block_filter_words, output);
  append_word_list(layout.piece_filter_words, output);
  for (const auto pieces : index.pieces | std::views::chunk(kChunkPieceCount)) {
    append_encoded_words(std::array{Word{pieces.size()}}, output);
    for (size_t field = 0; field < PieceWords().size(); ++field) {
      const auto get_field = [&](const IndexedPiece& piece) { return std::bit_cast<PieceWords>(piece)[field]; };
      append_encoded_words(std::vector(std::from_range, pieces | std::views::transform(get_field)), output);
    }
  }
  return output;
}

SegmentIndex decode_segment_index(Bytes content, size_t word_count) {
  ByteSpan input = pad_bytes(content);
  SegmentIndex index{{.sort_key_words = take_word_list(input, word_count)}};
  for (const uint32_t word : take_word_list(input, word_count)) index.layout.time_word = word;
  index.layout.block_filter_words = take_word_list(input, word_count);
  index.layout.piece_filter_words = take_word_list(input, word_count);
  while (!input.empty()) {
    std::vector<PieceWords> pieces(take_count(input, kChunkPieceCount));
    for (size_t field = 0; field < PieceWords().size(); ++field) {
      const std::vector<Word> values = take_encoded_words(input, pieces.size());
      for (auto [piece, value] : std::views::zip(pieces, values)) piece[field] = value;
    }
    for (const PieceWords& piece : pieces) index.pieces.push_back(std::bit_cast<IndexedPiece>(piece));
  }
  return index;
}

}  // namespace tercet::segment_format
