// The key of a statistic: its fields, their address masks, and their packing into words.
#pragma once

#include "record/schema.h"

namespace tercet {

inline constexpr size_t kMaxKeyWordCount = kMaxRecordWordCount;

struct KeyField {
  uint32_t column_index = 0;
  bool is_masked = false;
  uint8_t ipv4_prefix_length = 32;
  uint8_t ipv6_prefix_length = 128;
  auto operator<=>(const KeyField&) const = default;
};

// Parses "column", "ip_column/24/48" or "ipv4_column/24". Throws kInvalidInput.
KeyField parse_key_field(const Schema& schema, std::string_view text);

// Packs a key without loss, as the input of its hash: consecutive narrow words share one packed word.
class KeyLayout {
 public:
  // One word of a field, and its position in the packed key.
  struct Component {
    KeyField field;
    ColumnType type;
    uint32_t word_offset = 0;  // Within the field.
    uint32_t record_word = 0;
    uint32_t packed_word = 0;
    uint32_t shift = 0;
    bool operator==(const Component&) const = default;
  };

  // Throws kInvalidInput if the fields have more than kMaxKeyWordCount words.
  KeyLayout(const Schema& schema, std::span<const KeyField> fields);

  std::span<const Component> get_components() const { return components_; }
  size_t get_packed_word_count() const { return components_.back().packed_word + 1; }
  // Returns one word per component. Keys order as these vectors do.
  std::vector<Word> unpack_key(std::span<const Word> packed_key) const;
  // Returns an array with the value of each field of an unpacked key.
  Json format_key(std::span<const Word> key) const;

 private:
  std::vector<Component> components_;
};

}  // namespace tercet
