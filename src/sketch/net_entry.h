// The encoded form of a key's net weight: the hash; if wide, the second hash and the key; and the weight as a zigzag
// varint. A partial is a sequence of such entries.
#pragma once

#include "sketch/records.h"

namespace tercet {

// What identifies a netted key, and what is kept of it.
struct NetLayout {
  // If false: one half of the hash, and a 64-bit net count. If true: both halves, and a 128-bit net weight.
  bool is_wide = false;
  uint32_t key_word_count = 0;  // Packed key words that a wide entry carries.

  constexpr size_t get_slot_word_count() const { return is_wide ? 4 : 2; }
  // Returns the size of an entry without its weight.
  size_t get_identity_bytes() const { return (is_wide ? 2 + key_word_count : 1) * sizeof(Word); }
  size_t get_min_entry_bytes() const { return get_identity_bytes() + 1; }
  size_t get_max_entry_bytes() const { return get_identity_bytes() + kMaxVarintBytes; }
};

// Writes an entry and returns its end. `get_key_word(index)` returns a word of the packed key.
[[gnu::always_inline]] inline uint8_t* write_net_entry(NetLayout layout, uint64_t hash, uint64_t second_hash,
                                                       auto get_key_word, Int128 weight, uint8_t* output) {
  const auto write_word = [&](Word word) {
    std::memcpy(std::exchange(output, output + sizeof(word)), &word, sizeof(word));
  };
  write_word(hash);
  if (layout.is_wide) {
    write_word(second_hash);
    for (size_t index = 0; index < layout.key_word_count; ++index) write_word(get_key_word(index));
  }
  return write_varint(encode_zigzag(weight), output);
}

// An entry within a partial.
struct EncodedNetEntry {
  const uint8_t* bytes;
  Int128 weight;

  // Word 0 is the hash, word 1 the second hash, and the others are the key.
  Word get_word(size_t index) const { return load_word(bytes + index * sizeof(Word)); }
};

// Removes an entry from the front of `partial`. Throws kCorrupt.
[[gnu::always_inline]] inline EncodedNetEntry read_net_entry(NetLayout layout, ByteSpan& partial) {
  const uint8_t* const bytes = partial.data();
  if (partial.size() <= layout.get_identity_bytes() || load_word(bytes) == 0) [[unlikely]] {
    throw_error(ErrorCode::kCorrupt, "malformed entry in the last {} bytes", partial.size());
  }
  partial = partial.subspan(layout.get_identity_bytes());
  const uint8_t byte = partial[0];
  if (byte >= 128) return {bytes, decode_zigzag(read_varint(partial))};
  // Most entries of unweighted keys end here, and the branch lets the next entry start before this byte has loaded.
  partial = partial.subspan(1);
  return {bytes, byte >> 1 ^ -(byte & 1)};
}

}  // namespace tercet
