#pragma once

#include "pages/page_encoders.h"

namespace tercet {

// The distinct values, of one or two words, of a column chunk. It is a hash table in memory that it does not own.
class ValueDictionary {
 public:
  static constexpr size_t kMaxCapacity = UINT16_MAX;

  // `memory` has get_memory_word_count words.
  ValueDictionary(size_t word_count, size_t capacity, Word* memory);
  static size_t get_memory_word_count(size_t word_count, size_t capacity);

  size_t get_entry_count() const { return table_.entry_count; }
  size_t get_free_count() const { return table_.capacity - table_.entry_count; }
  // Adds distinct `values`, word by word, to an empty dictionary. They keep their indexes.
  void load_entries(std::span<const Word> values);
  // Writes each row's index to `indexes`, which takes a whole block, and adds the new values. Returns false, and adds
  // none, if they might not fit.
  bool try_index_rows(ColumnWords words, size_t row_count, uint16_t* indexes);
  // Writes word `word` of the entries from `first_index` on.
  void copy_words(size_t word, size_t first_index, Word* output) const;

  // An entry's index plus 1, or 0.
  using Slot [[gnu::may_alias]] = uint16_t;
  struct Table {
    size_t word_count = 0;
    size_t capacity = 0;
    size_t slot_count = 0;
    // Each smaller value has a slot of its own, after those `slot_count`. One more slot stays empty.
    size_t direct_count = 0;
    size_t entry_count = 0;
    Word* values = nullptr;  // By slot content. That of 0 is a copy of the first entry, whose own slot is not empty.
    Slot* slots = nullptr;
  };

 private:
  Table table_;
};

}  // namespace tercet
