#include "sketch/key_layout.h"

#include "base/error.h"

namespace tercet {

KeyLayout::KeyLayout(const Schema& schema, std::span<const ColumnTerm> terms) {
  uint32_t packed_word = 0;
  uint32_t shift = 0;
  for (const ColumnTerm& term : terms) {
    const ColumnType type = get_term_type(schema, term);
    for (uint32_t offset = 0; offset < type.get_word_count(); ++offset) {
      const size_t bit_count = type.get_word_bit_count(offset);
      if (shift + bit_count > 64) {
        ++packed_word;
        shift = 0;
      }
      components_.push_back(
          {.term = term, .type = type, .word_offset = offset, .packed_word = packed_word, .shift = shift});
      shift += bit_count;
    }
    check_input(components_.size() <= kMaxKeyWordCount, "the key exceeds the limit of {} bytes",
                kMaxKeyWordCount * sizeof(Word));
  }
}

std::vector<Word> KeyLayout::unpack_key(std::span<const Word> packed_key) const {
  std::vector<Word> key;
  for (const Component& component : components_) {
    const Word mask = ~Word{0} >> (64 - component.type.get_word_bit_count(component.word_offset));
    key.push_back(packed_key[component.packed_word] >> component.shift & mask);
  }
  return key;
}

Json KeyLayout::format_key(const Schema& schema, const PrefixTables& tables, std::span<const Word> key) const {
  Json values = Json::array();
  for (size_t index = 0; index < components_.size(); index += components_[index].type.get_word_count()) {
    const Component& component = components_[index];
    values.push_back(
        format_term_value(schema, tables, component.term, key.subspan(index, component.type.get_word_count())));
  }
  return values;
}

}  // namespace tercet
