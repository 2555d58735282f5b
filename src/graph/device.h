// A device is one value of `width` words. Its *rank* is a seeded hash that orders devices at random. Devices are
// compared in full wherever they are merged, so a hash collision cannot join two of them.
#pragma once

#include <algorithm>

#include "base/hash.h"
#include "record/block.h"

namespace tercet {

// Calls `function(width)`, with a compile-time constant for the common width of 1.
template <class Function>
auto dispatch_width(size_t width, Function function) {
  return width == 1 ? function(std::integral_constant<size_t, 1>{}) : function(width);
}

inline uint64_t compute_rank(const Word* device, size_t width, uint64_t seed) {
  return width == 1 ? mix_bits(*device ^ seed) : hash_bytes(view_bytes(std::span(device, width)), seed);
}

// The inverse of mix_bits.
constexpr uint64_t unmix_bits(uint64_t value) {
  value = (value ^ (value >> 31) ^ (value >> 62)) * 0x319642B2D24D8EC3;
  value = (value ^ (value >> 27) ^ (value >> 54)) * 0x96DE1B173F119089;
  return value ^ (value >> 30) ^ (value >> 60);
}
static_assert(unmix_bits(mix_bits(0xFEDCBA9876543210)) == 0xFEDCBA9876543210);

// A cheaper hash than the rank, for work that is done once per record.
inline uint64_t hash_device(const Word* device, size_t width, uint64_t seed) {
  if (width != 1) return compute_rank(device, width, seed);
  const Uint128 product = Uint128{*device ^ seed} * 0xA0761D6478BD642F;
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

// Exchanges the two devices at `link` without a branch.
inline void swap_devices_if(bool condition, Word* link, size_t width) {
  for (size_t word = 0; word < width; ++word) {
    const Word difference = (link[word] ^ link[width + word]) & -Word{condition};
    link[word] ^= difference;
    link[width + word] ^= difference;
  }
}

inline bool is_same_device(const Word* left, const Word* right, size_t width) {
  return left[0] == right[0] && std::equal(left + 1, left + width, right + 1);
}

inline bool is_ranked_lower(uint64_t left_rank, const Word* left, uint64_t right_rank, const Word* right,
                            size_t width) {
  if (width == 1 || left_rank != right_rank) return left_rank < right_rank;
  return std::lexicographical_compare(left, left + width, right, right + width);
}

// Maps `hash` uniformly to [0, count) by its high bits.
inline size_t scale_hash(uint64_t hash, size_t count) { return (Uint128{hash} * count) >> 64; }

// A device's slot, owner and group are nearly independent of each other and of the order of ranks.
inline size_t get_device_slot(uint64_t rank, size_t slot_count) {
  return scale_hash(rank * 0x9E3779B97F4A7C15, slot_count);
}
inline size_t get_device_owner(uint64_t rank, size_t owner_count) { return scale_hash(rank << 32, owner_count); }
inline size_t get_device_group(uint64_t hash, size_t group_count) {
  return scale_hash(hash * 0xD6E8FEB86659FD93, group_count);
}

// The arrays of a block's first words, for reading one row at a time.
class RowReader {
 public:
  RowReader(BlockView& block, size_t word_count) {
    for (size_t word = 0; word < word_count; ++word) arrays_.push_back(block.get_words(word));
  }

  void copy_words(size_t row, size_t first_word, size_t word_count, Word* output) const {
    const Word* const* arrays = arrays_.data();
#pragma GCC unroll 4
    for (size_t word = 0; word < word_count; ++word) output[word] = arrays[first_word + word][row];
  }

 private:
  std::vector<const Word*> arrays_;
};

}  // namespace tercet
