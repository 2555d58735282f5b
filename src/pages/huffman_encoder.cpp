// See RFC 8878, sections 3.1.1.3.1 and 4.2.
#include "pages/huffman_encoder.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <numeric>

#include "pages/fse_table.h"
#include "pages/huffman_stream.h"
#include "pages/zstd_frame.h"

namespace tercet {
namespace {

constexpr size_t kSymbolCount = 256;
constexpr uint32_t kMaxCodeLength = 11;
constexpr uint32_t kWeightAccuracyLog = 6;
constexpr size_t kStreamCount = 4;
constexpr size_t kMinContentSize = 256;
// A code must save this fraction of the bytes to pay for its time.
constexpr size_t kMinSavingDivisor = 16;
constexpr size_t kFirstCodeFrameCount = 6;
constexpr size_t kMaxFramesPerCode = 32;

using Counts = std::array<uint32_t, kSymbolCount>;
using Lengths = std::array<uint8_t, kSymbolCount>;

Counts count_bytes(ByteSpan bytes) {
  std::array<Counts, 4> counts{};  // Increments of one counter would wait for each other.
#pragma GCC unroll 4
  for (size_t index = 0; index < bytes.size(); ++index) ++counts[index % 4][bytes[index]];
  for (size_t symbol = 0; symbol < kSymbolCount; ++symbol)
    counts[0][symbol] += counts[1][symbol] + counts[2][symbol] + counts[3][symbol];
  return counts[0];
}

// Every symbol gets a code. Raising the smallest counts limits the lengths.
Lengths compute_code_lengths(const Counts& counts, size_t total_count) {
  constexpr size_t kNodeCount = 2 * kSymbolCount - 1;
  Counts order;  // A count, and its symbol in the low byte.
  for (size_t symbol = 0; symbol < kSymbolCount; ++symbol) order[symbol] = counts[symbol] << 8 | symbol;
  hwy::VQSort(order.data(), order.size(), hwy::SortAscending());
  for (uint32_t min_weight = total_count << 8 >> kMaxCodeLength;; min_weight += min_weight / 2) {
    // The leaves and then the inner nodes are two ascending queues.
    std::array<uint32_t, kNodeCount> weights;
    std::array<uint16_t, kNodeCount> parents;
    for (size_t leaf = 0; leaf < kSymbolCount; ++leaf) weights[leaf] = std::max(order[leaf] & ~0xFFU, min_weight);
    for (size_t node = kSymbolCount, leaf = 0, inner = node; node < kNodeCount; ++node) {
      uint32_t weight = 0;
      for (size_t side = 0; side < 2; ++side) {
        const bool is_leaf = leaf < kSymbolCount && (inner == node || weights[leaf] <= weights[inner]);
        const size_t child = is_leaf ? leaf++ : inner++;
        weight += weights[child];
        parents[child] = node;
      }
      weights[node] = weight;
    }
    std::array<uint8_t, kNodeCount> depths{};
    for (size_t node = kNodeCount - 1; node-- > 0;) depths[node] = depths[parents[node]] + 1;
    if (depths[0] > kMaxCodeLength) continue;
    Lengths lengths;
    for (size_t leaf = 0; leaf < kSymbolCount; ++leaf) lengths[order[leaf] & 0xFF] = depths[leaf];
    return lengths;
  }
}

// `weights` lacks the last symbol, whose weight is implied. Returns no bytes if their number would exceed 7 bits.
Bytes describe_weights(std::span<const uint8_t> weights) {
  std::array<uint32_t, kMaxCodeLength + 1> counts{};
  for (const uint8_t weight : weights) ++counts[weight];
  constexpr size_t kSharedStateCount = (1 << kWeightAccuracyLog) - counts.size();
  std::vector<FseTable::Symbol> symbols(counts.size());
  for (size_t weight = 0, total = 0; weight < counts.size(); total += counts[weight++]) {
    symbols[weight].state_count =
        1 + (total + counts[weight]) * kSharedStateCount / weights.size() - total * kSharedStateCount / weights.size();
  }
  const FseTable table(kWeightAccuracyLog, std::move(symbols));
  std::array<uint8_t, kSymbolCount> buffer;
  BitWriter writer(table.write_description(&buffer[1]));
  std::array<uint32_t, 2> states{};
  for (size_t index = weights.size(); index-- > 0; writer.flush_bits()) {
    const FseTable::Symbol& symbol = table.get_symbols()[weights[index]];
    uint32_t& state = states[index % 2];
    state = index + 2 >= weights.size() ? table.get_initial_state(symbol) : table.encode_symbol(symbol, state, writer);
  }
  writer.add_bits(states[1], kWeightAccuracyLog);
  writer.add_bits(states[0], kWeightAccuracyLog);
  writer.add_bits(1, 1);
  uint8_t* const end = writer.flush_bits();
  buffer[0] = end - &buffer[1];
  return buffer[0] < 128 ? Bytes(buffer.data(), end) : Bytes();
}

}  // namespace

void HuffmanEncoder::build_code(ByteSpan sample) {
  const Counts counts = count_bytes(sample);
  const Lengths lengths = compute_code_lengths(counts, sample.size());
  description_.clear();
  const size_t size = std::inner_product(counts.begin(), counts.end(), lengths.begin(), size_t{0}) / 8;
  if (size > sample.size() - sample.size() / kMinSavingDivisor) return;

  // Codes ascend from the longest to the shortest, and then by symbol.
  std::array<uint32_t, kMaxCodeLength + 1> next_codes{};
  for (const uint8_t length : lengths) next_codes[length] += 1 << (16 - length);
  std::exclusive_scan(next_codes.rbegin(), next_codes.rend(), next_codes.rbegin(), 0U);
  const uint8_t max_length = std::ranges::max(lengths);
  Lengths weights;
  codes_.resize(kSymbolCount);
  for (size_t symbol = 0; symbol < kSymbolCount; ++symbol) {
    const uint8_t length = lengths[symbol];
    codes_[symbol] = next_codes[length] | length;
    next_codes[length] += 1 << (16 - length);
    weights[symbol] = max_length + 1 - length;
  }
  description_ = describe_weights(std::span(weights).first(kSymbolCount - 1));
}

uint8_t* HuffmanEncoder::try_write_block(ByteSpan content, uint8_t* output) const {
  constexpr size_t kLiteralsHeaderSize = 5;
  constexpr uint64_t kLiteralsFormat = 0b1110;  // Compressed in four streams, with sizes of 18 bits.
  uint8_t* const literals = output + kZstdBlockHeaderSize + kLiteralsHeaderSize;
  uint8_t* const jump_table = std::ranges::copy(description_, literals).out;
  uint8_t* end = jump_table + 2 * (kStreamCount - 1);
  const size_t segment_size = divide_rounding_up(content.size(), kStreamCount);
  for (size_t stream = 0; stream < kStreamCount; ++stream) {
    const ByteSpan rest = content.subspan(stream * segment_size);
    const size_t size = write_huffman_stream(rest.first(std::min(segment_size, rest.size())), codes_.data(), end) - end;
    if (size > segment_size) return nullptr;
    if (stream + 1 < kStreamCount) write_little_endian(size, 2, jump_table + 2 * stream);
    end += size;
  }
  const uint64_t size = end - literals;
  if (size + kLiteralsHeaderSize + 1 >= content.size()) return nullptr;
  write_little_endian(size << 22 | content.size() << 4 | kLiteralsFormat, kLiteralsHeaderSize,
                      literals - kLiteralsHeaderSize);
  *end++ = 0;  // The number of sequences.
  write_zstd_block_header(ZstdBlockType::kCompressed, {output, end});
  return end;
}

uint8_t* HuffmanEncoder::write_frame(ByteSpan content, uint8_t* output) {
  if (content.size() < kMinContentSize) return write_raw_zstd_frame(content, output);
  // Dictionary indexes change fastest in a row group's first pages.
  if (frame_count_ == 0 || frame_count_ % kMaxFramesPerCode == kFirstCodeFrameCount) build_code(content);
  ++frame_count_;
  uint8_t* const end =
      description_.empty() ? nullptr : try_write_block(content, write_zstd_frame_header(content.size(), output));
  return end == nullptr ? write_raw_zstd_frame(content, output) : std::ranges::copy(kZstdFrameEnd, end).out;
}

}  // namespace tercet
