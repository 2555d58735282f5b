#pragma once

#include "record/schema.h"

namespace tercet {

// How a dataset's segment is ordered and indexed. The segment stores it.
struct SegmentLayout {
  std::vector<uint32_t> sort_key_words;  // Empty for an unordered segment.
  std::optional<uint32_t> time_word;
  // The value filter tells which blocks have a value in one of these words...
  std::vector<uint32_t> block_filter_words;
  // ...and which pieces of sorted runs have one in these. The key's first column then leaves one block.
  std::vector<uint32_t> piece_filter_words;
  // Whether each row has one more word after its sign: the sequence of its ingest.
  bool has_sequence_word = false;
};

// Returns the words that a value filter covers: those of the first few address columns.
std::vector<uint32_t> list_filtered_words(const Schema& schema);
SegmentLayout choose_segment_layout(const Schema& schema, std::vector<uint32_t> sort_key_words);

}  // namespace tercet
