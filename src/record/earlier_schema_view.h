#pragma once

#include "record/block.h"

namespace tercet {

// Records without the columns that were added to their schema after it had `word_count` words.
class EarlierSchemaView final : public BlockView {
 public:
  EarlierSchemaView(Block& block, size_t word_count) : block_(block), word_count_(word_count) {}

  size_t get_row_count() const override { return block_.get_row_count(); }
  const Word* get_words(size_t word) override {
    return block_.get_words(word + 1 < word_count_ ? word : block_.get_word_count() - 1);
  }

 private:
  Block& block_;
  size_t word_count_;
};

// Returns whether `schema` is `earlier_schema` with any number of added columns.
inline bool is_earlier_schema(const Schema& earlier_schema, const Schema& schema) {
  return earlier_schema ==
         schema.make_earlier_schema(
             std::clamp(earlier_schema.columns.size(), schema.get_original_column_count(), schema.columns.size()));
}

// Returns the word counts of `schema` with 0, 1 and so on up to all of its added columns.
inline std::vector<size_t> list_schema_word_counts(const Schema& schema) {
  std::vector<size_t> word_counts;
  for (size_t count = schema.get_original_column_count(); count <= schema.columns.size(); ++count)
    word_counts.push_back(schema.get_first_word(count) + 1);
  return word_counts;
}

}  // namespace tercet
