#include "sketch/key_hasher.h"

#include <ranges>

#include "base/hash.h"
#include "record/filter.h"

namespace tercet {
namespace {

constexpr size_t kHalfCount = 2;

// Kernels access whole groups of 64 rows. The extra cache lines avoid cache set conflicts between the arrays.
size_t get_gathered_stride(size_t record_word_count) {
  return std::max<size_t>(get_block_capacity(record_word_count) / KeyHasher::kMinRowInterval, 64) + 32;
}

// Moves element `offset` + i of `values` to `rows[i]`, combined with `get_bits(row)`.
template <class T>
void scatter_values(T* values, size_t offset, Rows rows, auto get_bits) {
  if (values == nullptr) return;
#pragma GCC unroll 4
  for (const T* source = values + offset; const size_t row : rows) values[row] = *source++ | get_bits(row);
}

Uint128 get_prefix_mask(size_t prefix_length) { return prefix_length == 0 ? 0 : ~Uint128{0} << (128 - prefix_length); }

KeyPart build_key_part(const KeyLayout::Component& component, const Word* words, const Word* previous_words) {
  KeyPart part{.words = words, .shift = component.shift};
  if (component.term.kind != TermKind::kMaskedAddress) return part;
  const auto ipv4_mask = static_cast<Word>(get_prefix_mask(96 + component.term.ipv4_prefix_length));
  const Uint128 ipv6_mask = get_prefix_mask(component.term.ipv6_prefix_length);
  if (component.type.kind != TypeKind::kIp) {
    part.mask = ipv4_mask;
  } else if (component.word_offset == 0) {
    // The high word of an IPv4 address is 0 under any mask.
    part.mask = static_cast<Word>(ipv6_mask >> 64);
  } else {
    part.high_words = previous_words;
    part.mask = static_cast<Word>(ipv6_mask);
    part.ipv4_mask = ipv4_mask;
  }
  return part;
}

// Returns whether `key` starts with the whole cipher blocks of `prefix`, and has more.
bool is_block_prefix(const KeyLayout& prefix, const KeyLayout& key) {
  const size_t size = prefix.get_components().size();
  const auto components = key.get_components();
  return prefix.get_packed_word_count() % 2 == 0 && size < components.size() && components[size].shift == 0 &&
         std::ranges::equal(prefix.get_components(), components.first(size));
}

}  // namespace

CipherKey derive_cipher_key(uint64_t seed, uint64_t function_index) {
  return expand_cipher_key(mix_bits(seed), mix_bits(~function_index));
}

KeyHasher::KeyHasher(MemoryBudget& budget, size_t record_word_count, size_t computed_word_count)
    : block_capacity_(get_block_capacity(record_word_count)),
      gathered_stride_(get_gathered_stride(record_word_count)),
      stride_(block_capacity_ + gathered_stride_),
      hashes_(budget, kHalfCount * stride_),
      codes_(budget, 2 * kHalfCount * stride_),
      prefixes_(budget, kHalfCount * stride_),
      gathered_words_(budget, (record_word_count + computed_word_count) * gathered_stride_),
      states_(budget, kMaxPrefixDepth * 2 * stride_) {}

size_t KeyHasher::get_memory_bytes(size_t record_word_count, size_t computed_word_count) {
  const size_t gathered_stride = get_gathered_stride(record_word_count);
  return (get_block_capacity(record_word_count) + gathered_stride) * kHalfCount *
             ((1 + kMaxPrefixDepth) * sizeof(Word) + 2 * sizeof(uint32_t) + sizeof(uint16_t)) +
         (record_word_count + computed_word_count) * gathered_stride * sizeof(Word);
}

std::array<HashArrays, 2> KeyHasher::get_arrays(HashDemand demand, size_t first_row) {
  std::array<HashArrays, 2> halves;
  for (size_t half = 0; half < kHalfCount; ++half) {
    const size_t offset = half * stride_ + first_row;
    halves[half] = {.hashes = demand.needs_hashes[half] ? &hashes_[offset] : nullptr,
                    .codes = demand.needs_codes[half] ? &codes_[offset] : nullptr,
                    .prefixes = demand.needs_prefixes[half] ? &prefixes_[offset] : nullptr,
                    .low_codes = demand.needs_low_codes[half] ? &codes_[kHalfCount * stride_ + offset] : nullptr};
  }
  return halves;
}

size_t KeyHasher::register_key(KeyLayout layout, std::vector<uint32_t> words, const CipherKey& cipher_key) {
  Key key{.layout = std::move(layout), .words = std::move(words), .cipher_key = cipher_key};
  const auto prefixes = std::ranges::find_last_if(keys_, [&](const Key& prefix) {
    return prefix.cipher_key == cipher_key && prefix.depth < kMaxPrefixDepth &&
           is_block_prefix(prefix.layout, key.layout);
  });
  if (!prefixes.empty()) {
    prefixes[0].is_prefix = true;
    key.prefix_index = prefixes.begin() - keys_.begin();
    key.depth = prefixes[0].depth + 1;
  }
  keys_.push_back(std::move(key));
  return keys_.size() - 1;
}

void KeyHasher::start_block(BlockView& block, const uint64_t* insertions) {
  block_ = &block;
  insertions_ = insertions;
  state_keys_ = {};
}

void KeyHasher::build_parts(const Key& key) {
  const auto components = key.layout.get_components();
  parts_.resize(components.size());
  first_parts_.clear();
  for (size_t index = 0; index < components.size(); ++index) {
    parts_[index] = build_key_part(components[index], block_->get_words(key.words[index]),
                                   index > 0 ? parts_[index - 1].words : nullptr);
    parts_[index].ends_word = index + 1 == components.size() || components[index + 1].shift == 0;
    if (components[index].shift == 0) first_parts_.push_back(&parts_[index]);
  }
}

void KeyHasher::hash_all_rows(size_t key_index, const HashedKeys& keys) {
  const Key& key = keys_[key_index];
  std::span<const KeyPart> parts = parts_;
  MacStates chain;
  if (key.prefix_index && state_keys_[key.depth - 1] == key.prefix_index) {
    chain.initial = &states_[(key.depth - 1) * 2 * stride_];
    parts = parts.subspan(keys_[*key.prefix_index].layout.get_components().size());
  }
  if (key.is_prefix) {
    chain.final = &states_[key.depth * 2 * stride_];
    state_keys_[key.depth] = key_index;
  }
  compute_macs(key.cipher_key, parts, insertions_, block_->get_row_count(), keys.halves, chain);
}

HashedKeys KeyHasher::hash_keys(size_t key_index, HashDemand demand, std::optional<Rows> rows) {
  const Key& key = keys_[key_index];
  build_parts(key);
  const HashedKeys keys{.halves = get_arrays(demand, 0), .first_parts = first_parts_};
  if (demand == HashDemand()) return keys;
  if (!rows) {
    hash_all_rows(key_index, keys);
    return keys;
  }
  gathered_parts_ = parts_;
  for (auto [part, word] : std::views::zip(gathered_parts_, key.words)) {
    Word* const words = &gathered_words_[word * gathered_stride_];
    gather_words(std::exchange(part.words, words), *rows, words);
    if (part.high_words != nullptr) part.high_words = words - gathered_stride_;
  }
  static constexpr RowBitmap kNoRows{};
  compute_macs(key.cipher_key, gathered_parts_, kNoRows.data(), rows->size(), get_arrays(demand, block_capacity_));
  const auto get_zero = [](size_t) { return 0; };
  const auto get_sign = [insertions = insertions_](size_t row) { return has_row(insertions, row); };
  for (const HashArrays& half : keys.halves) {
    scatter_values(half.hashes, block_capacity_, *rows, get_zero);
    scatter_values(half.prefixes, block_capacity_, *rows, get_zero);
    scatter_values(half.codes, block_capacity_, *rows, get_sign);
    scatter_values(half.low_codes, block_capacity_, *rows, get_sign);
  }
  return keys;
}

}  // namespace tercet
