#include "storage/value_filter.h"

#include <numbers>
#include <numeric>

#include "storage/segment_format.h"

namespace tercet::segment_format {
namespace {

// Half of a filter's bits are set, so n bits per triple give about 2^-n false positives.
constexpr size_t kBitsPerBlockTriple = 7;
constexpr size_t kBitsPerPieceTriple = 4;
constexpr size_t kMinFilterBytes = 16;
constexpr size_t kRecentHashCount = 16'384;

// The high half depends only on the word and the value. Bit 0 tells the kind of scope, and bit 1 is set.
uint64_t hash_triple(size_t word, Word value, FilterScope scope) {
  const uint64_t hash = mix_bits(value + mix_bits(word + 1)) ^ (mix_bits(scope.first_row) >> 32);
  return (hash | 3) - (scope.is_block ? 0 : 1);
}

size_t get_bit_count(uint64_t hash) { return hash % 2 == 1 ? kBitsPerBlockTriple : kBitsPerPieceTriple; }

size_t select_page(uint64_t hash, size_t page_count) { return (hash >> 32) * page_count >> 32; }

// Calls `visit(byte_index, mask)` for each bit of `hash` in a page of `size` bytes.
void visit_bits(uint64_t hash, size_t size, auto visit) {
  uint64_t bits = mix_bits(hash);
#pragma GCC unroll 8
  for (size_t index = 0; index < get_bit_count(hash); ++index, bits = std::rotl(bits, 9)) {
    const size_t position = (bits >> 32) * (8 * size) >> 32;
    visit(position / 8, static_cast<uint8_t>(1 << position % 8));
  }
}

}  // namespace

ValueFilterBuilder::ValueFilterBuilder(MemoryBudget& budget, size_t capacity)
    : hashes_(budget, capacity), recent_hashes_(budget, capacity > 0 ? kRecentHashCount : 0) {}

size_t ValueFilterBuilder::get_memory_bytes(size_t capacity) {
  return capacity > 0 ? (capacity + kRecentHashCount) * sizeof(uint64_t) : 0;
}

void ValueFilterBuilder::add_values(size_t word, std::span<const Word> values, FilterScope scope) {
  uint64_t* const recent_hashes = recent_hashes_.data();
  uint64_t* output = hashes_.data() + count_;
  for (const Word value : values) {
    const uint64_t hash = hash_triple(word, value, scope);
    const bool is_new = std::exchange(recent_hashes[hash / 4 % kRecentHashCount], hash) != hash;
    *output = hash;
    output += static_cast<size_t>(is_new) & static_cast<size_t>(value != kUnfilteredValue);
  }
  count_ = output - hashes_.data();
}

Bytes ValueFilterBuilder::finish_filter() {
  const auto hashes = std::span(hashes_).first(std::exchange(count_, 0));
  const size_t bit_count = std::transform_reduce(hashes.begin(), hashes.end(), size_t{0}, std::plus(), get_bit_count);
  const size_t size =
      std::max(static_cast<size_t>(static_cast<double>(bit_count) / std::numbers::ln2 / 8), kMinFilterBytes);
  const size_t page_count = divide_rounding_up(size, kPageContentBytes);
  const size_t page_size = std::min(size, kPageContentBytes);
  Bytes content(page_count * page_size);
  for (const uint64_t hash : hashes) {
    uint8_t* const page = content.data() + select_page(hash, page_count) * page_size;
    visit_bits(hash, page_size, [page](size_t index, uint8_t mask) { page[index] |= mask; });
  }
  std::ranges::fill(recent_hashes_, 0);
  return content;
}

size_t find_filter_page(size_t word, Word value, size_t page_count) {
  return select_page(hash_triple(word, value, {}), page_count);
}

bool may_page_contain_value(ByteSpan page, size_t word, Word value, FilterScope scope) {
  bool are_bits_set = true;
  visit_bits(hash_triple(word, value, scope), page.size(),
             [&](size_t index, uint8_t mask) { are_bits_set &= (page[index] & mask) != 0; });
  return are_bits_set;
}

}  // namespace tercet::segment_format
