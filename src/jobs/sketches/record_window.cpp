#include "jobs/sketches/record_window.h"

#include <numeric>
#include <ranges>

#include "record/filter_kernels.h"

namespace tercet::statistics {
namespace {

// The extra cache line pads an array, and avoids cache set conflicts with the next.
size_t get_array_bytes(size_t size) { return TableArena::get_aligned_size(size) + kArrayPaddingBytes; }

// Limits the descriptors of blocks that take far less than the worst case.
constexpr size_t kMaxPackingRatio = 4;

using RandomValues = std::array<uint32_t, kMaxBlockRowCount>;

// AES in counter mode. Each cipher block gives four values.
void generate_random_values(const CipherKey& key, RandomValues& values) {
  constexpr size_t kCount = kMaxBlockRowCount / 4;
  static constexpr auto kCounters = [] {
    std::array<Word, kCount> counters{};
    std::ranges::iota(counters, 0);
    return counters;
  }();
  const auto get_half = [&](size_t half) {
    return HashArrays{.codes = &values[2 * half * kCount], .low_codes = &values[(2 * half + 1) * kCount]};
  };
  compute_macs(key, std::array{KeyPart{.words = kCounters.data()}}, RowBitmap{}.data(), kCount,
               {get_half(0), get_half(1)});
}

}  // namespace

RecordWindow::Demand::Demand(const Schema& schema, const ScanParameters& parameters)
    : key_word_indexes(schema.get_word_count()), weights(parameters.weights.size()) {
  for (const KeyGroup& group : parameters.groups) {
    const KeyLayout layout(schema, group.key.fields);
    for (const Aggregation& aggregation : group.aggregations) {
      for (const auto& component : layout.get_components()) {
        std::optional<uint32_t>& index = key_word_indexes[component.record_word];
        if (!index) {
          index = key_words.size();
          key_words.push_back({.word = component.record_word});
        }
        FilterIndexes& filters = key_words[*index].filters;
        if (filters.empty() || filters.back() != aggregation.filter_index) filters.push_back(aggregation.filter_index);
      }
      WeightDemand& weight = weights[aggregation.weight_index];
      weight.filters.push_back(aggregation.filter_index);
      weight.needs_rarities |= std::holds_alternative<CountMinSpec>(aggregation.table);
    }
  }
}

RecordWindow::RecordWindow(MemoryBudget& budget, const Schema& schema, const ScanParameters& parameters)
    : parameters_(parameters),
      demand_(schema, parameters),
      block_capacity_(get_block_capacity(schema.get_word_count())),
      sign_word_(schema.get_sign_word()),
      max_block_bytes_(get_max_block_bytes(demand_, block_capacity_, parameters)),
      bytes_(budget, get_memory_bytes(schema, parameters)) {}

size_t RecordWindow::get_max_block_bytes(const Demand& demand, size_t capacity, const ScanParameters& parameters) {
  size_t block_bytes = 0;

  if (parameters.window_block_count > 1) {
    block_bytes += demand.key_words.size() * get_array_bytes(get_max_packed_bytes(capacity / 64)) +
                   parameters.filters.size() * get_array_bytes(capacity / 8);
  }
  for (size_t index = 0; index < demand.weights.size(); ++index) {
    if (parameters.weights[index].word) block_bytes += 2 * get_array_bytes(capacity * sizeof(uint32_t));
    if (demand.weights[index].needs_rarities) block_bytes += get_array_bytes(capacity);
  }
  return block_bytes;
}

size_t RecordWindow::get_memory_bytes(const Schema& schema, const ScanParameters& parameters) {
  const Demand demand(schema, parameters);
  const size_t capacity = get_block_capacity(schema.get_word_count());
  const size_t unpacked_count =
      demand.weights.size() + (parameters.window_block_count > 1 ? demand.key_words.size() : 0);
  return get_max_block_bytes(demand, capacity, parameters) * parameters.window_block_count +
         unpacked_count * get_array_bytes(capacity * sizeof(Word));
}

std::vector<uint32_t> RecordWindow::list_words(const Schema& schema, const ScanParameters& parameters) {
  auto words =
      Demand(schema, parameters).key_words | std::views::transform(&WordDemand::word) | std::ranges::to<std::vector>();
  for (const WeightSpec& weight : parameters.weights) {
    if (weight.word) words.push_back(*weight.word);
  }
  return words;
}

bool RecordWindow::is_full() const {
  if (!copies_blocks()) return block_count_ > 0;
  return used_bytes_ > (parameters_.window_block_count - 1) * max_block_bytes_ ||
         block_count_ == kMaxPackingRatio * parameters_.window_block_count;
}

template <class T>
T* RecordWindow::allocate_array(size_t count) {
  return reinterpret_cast<T*>(&bytes_[std::exchange(used_bytes_, used_bytes_ + get_array_bytes(count * sizeof(T)))]);
}

void RecordWindow::append_block(BlockView& block, std::span<const RowSet> filter_rows) {
  const auto selects_rows = [&](const FilterIndexes& filters) {
    return std::ranges::any_of(filters, [&](size_t index) { return filter_rows[index].count > 0; });
  };
  if (std::ranges::none_of(demand_.weights, selects_rows, &WeightDemand::filters)) return;
  appended_block_ = &block;
  if (block_count_ == blocks_.size()) blocks_.emplace_back();
  WindowBlock& target = blocks_[block_count_++];
  target.key_words.resize(demand_.key_words.size());
  target.weights.resize(demand_.weights.size());
  target.row_count = block.get_row_count();
  const size_t group_count = divide_rounding_up(target.row_count, 64);
  target.all_rows.fill(~uint64_t{0});
  target.all_rows[group_count - 1] >>= 64 * group_count - target.row_count;
  target.insertions = {};
  match_word_range(block.get_words(sign_word_), group_count, 1, 1, target.insertions.data());
  target.filter_rows.assign_range(filter_rows);
  for (RowSet& rows : target.filter_rows) {
    if (rows.count == target.row_count) {
      rows.bitmap = std::span(target.all_rows).first(group_count);
    } else if (rows.count > 0 && copies_blocks()) {
      rows.bitmap = {std::ranges::copy(rows.bitmap, allocate_array<uint64_t>(group_count)).out - group_count,
                     group_count};
    }
  }
  for (auto [packed, demand] : std::views::zip(target.key_words, demand_.key_words)) {
    if (!copies_blocks() || !selects_rows(demand.filters)) continue;
    uint8_t* output = &bytes_[used_bytes_];
    packed = pack_words(block.get_words(demand.word), group_count, output);
    used_bytes_ = TableArena::get_aligned_size(output - bytes_.data());
  }
  for (size_t index = 0; index < demand_.weights.size(); ++index) {
    if (selects_rows(demand_.weights[index].filters)) target.weights[index] = prepare_weights(block, target, index);
  }
}

WeightArrays RecordWindow::prepare_weights(BlockView& block, const WindowBlock& target, size_t weight_index) {
  const WeightDemand& demand = demand_.weights[weight_index];
  const std::optional<uint32_t> word = parameters_.weights[weight_index].word;
  const Word* const weights = word ? block.get_words(*word) : nullptr;
  WeightArrays arrays;
  if (weights != nullptr) {
    auto* const low = allocate_array<uint32_t>(block_capacity_);
    auto* const high =
        narrow_words(weights, 0, target.row_count, low) ? allocate_array<uint32_t>(block_capacity_) : nullptr;
    if (high != nullptr) narrow_words(weights, 32, target.row_count, high);
    arrays.halves = {low, high};
  }
  if (demand.needs_rarities) {
    alignas(64) RandomValues random_values;
    generate_random_values(derive_cipher_key(random_seed_, random_stream_count_++), random_values);
    auto* const rarities = allocate_array<uint8_t>(block_capacity_);
    compute_rarities(random_values.data(), arrays.halves,
                     {target.insertions.data(), divide_rounding_up(target.row_count, 64)}, rarities);
    arrays.rarities = rarities;
  }
  return arrays;
}

const WindowBlock& RecordWindow::open_block(size_t index) {
  key_words_.assign(demand_.key_words.size(), nullptr);
  signed_weights_.assign(demand_.weights.size(), {});
  return *(open_block_ = &blocks_[index]);
}

Word* RecordWindow::get_unpacked_array(size_t index) {
  return reinterpret_cast<Word*>(
      &bytes_[bytes_.size() - (index + 1) * get_array_bytes(block_capacity_ * sizeof(Word))]);
}

const Word* RecordWindow::get_words(size_t word) {
  if (!copies_blocks()) return appended_block_->get_words(word);
  const size_t index = demand_.key_word_indexes[word].value();
  if (key_words_[index] == nullptr) {
    Word* const words = get_unpacked_array(signed_weights_.size() + index);
    unpack_words(open_block_->key_words[index], divide_rounding_up(get_row_count(), 64), words);
    key_words_[index] = words;
  }
  return key_words_[index];
}

SignedWeights RecordWindow::get_signed_weights(size_t weight_index) {
  SignedWeights& weights = signed_weights_[weight_index];
  if (weights.words == nullptr) {
    weights = apply_signs(open_block_->weights[weight_index].halves, open_block_->insertions.data(), get_row_count(),
                          get_unpacked_array(weight_index));
  }
  return weights;
}

}  // namespace tercet::statistics
