// The key of a statistic: its terms, and their packing into words.
#pragma once

#include "record/term.h"

namespace tercet {

inline constexpr size_t kMaxKeyWordCount = kMaxRecordWordCount;

// Packs a key without loss, as the input of its hash: consecutive narrow words share one packed word.
class KeyLayout {
 public:
  // One word of a term, and its position in the packed key.
  struct Component {
    ColumnTerm term;
    ColumnType type;
    uint32_t word_offset = 0;  // Within the term.

    uint32_t packed_word = 0;
    uint32_t shift = 0;
    bool operator==(const Component&) const = default;
  };

  // Throws kInvalidInput if the terms have more than kMaxKeyWordCount words.
  KeyLayout(const Schema& schema, std::span<const ColumnTerm> terms);

  std::span<const Component> get_components() const { return components_; }
  size_t get_packed_word_count() const { return components_.back().packed_word + 1; }
  // Returns one word per component. Keys order as these vectors do.
  std::vector<Word> unpack_key(std::span<const Word> packed_key) const;
  // Returns an array with the value of each term of an unpacked key.
  Json format_key(const Schema& schema, const PrefixTables& tables, std::span<const Word> key) const;

 private:
  std::vector<Component> components_;
};

}  // namespace tercet
