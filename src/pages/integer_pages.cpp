// Delta and dictionary pages. Values are processed in 32-bit lanes unless their differences need more: that doubles the
// lanes, and AVX2 has no 64-bit minimum or maximum.
#include "pages/page_encoders.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "pages/integer_pages.cpp"
#include <hwy/foreach_target.h>

#include "record/vector-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tercet::HWY_NAMESPACE {
namespace {

constexpr size_t kDeltaBlockSize = 128;
constexpr size_t kMiniblockSize = 32;
constexpr size_t kMiniblockCount = kDeltaBlockSize / kMiniblockSize;
// Four wider values, after half a byte of their predecessors, would not fit in 128 bits.
constexpr size_t kMaxNarrowWidth = 30;

using NarrowTag = hn::CappedTag<uint32_t, 8>;
using NarrowVector = hn::Vec<NarrowTag>;
constexpr NarrowTag kNarrowTag;
constexpr size_t kNarrowLaneCount = hn::MaxLanes(kNarrowTag);

// By width: the shift counts and the byte permutation of pack_miniblock, for one 128-bit block.
struct alignas(16) PackConstants {
  std::array<uint64_t, 2> widths;
  std::array<std::array<uint64_t, 2>, 2> left_shifts;  // For the first and the last four of eight values.
  std::array<std::array<uint64_t, 2>, 2> right_shifts;
  std::array<uint8_t, 16> shared_byte_indexes;
};
constexpr auto kPackConstants = [] {
  std::array<PackConstants, kMaxNarrowWidth + 1> table{};
  for (uint64_t width = 1; width <= kMaxNarrowWidth; ++width) {
    PackConstants& constants = table[width];
    constants.widths = {width, width};
    for (uint64_t half = 0; half < 2; ++half) {
      const uint64_t offset = half * 4 * width % 8;
      constants.left_shifts[half] = {offset, offset + 2 * width};
      constants.right_shifts[half] = {0, 64 - offset - 2 * width};
    }
    constants.shared_byte_indexes.fill(0x80);
    constants.shared_byte_indexes[0] = static_cast<uint8_t>(width / 2);
  }
  return table;
}();

// Packs `values[i] - base` for kMiniblockSize values. `width` is at most kMaxNarrowWidth, or 32.
HWY_INLINE uint8_t* pack_miniblock(const uint32_t* values, NarrowVector base, size_t width, uint8_t* output) {
  const hn::Repartition<uint64_t, NarrowTag> pair_tag;
  const hn::Repartition<uint8_t, NarrowTag> byte_tag;
  const auto load_values = [&](size_t index) HWY_ATTR { return hn::Sub(hn::Load(kNarrowTag, values + index), base); };
  if (width > kMaxNarrowWidth) {
    for (size_t index = 0; index < kMiniblockSize; index += kNarrowLaneCount) {
      hn::StoreU(hn::BitCast(byte_tag, load_values(index)), byte_tag, output + index * sizeof(uint32_t));
    }
    return output + kMiniblockSize * sizeof(uint32_t);
  }
  const PackConstants& constants = kPackConstants[width];
  // Concatenates the four values of each 128-bit block.
  const auto concatenate_values = [&](NarrowVector vector, size_t half) HWY_ATTR {
    const auto lanes = hn::BitCast(pair_tag, vector);
    const auto pairs = hn::Or(hn::And(lanes, hn::Set(pair_tag, UINT32_MAX)),
                              hn::Shl(hn::ShiftRight<32>(lanes), hn::LoadDup128(pair_tag, constants.widths.data())));
    const auto low = hn::Shl(pairs, hn::LoadDup128(pair_tag, constants.left_shifts[half].data()));
    const auto high = hn::Shr(pairs, hn::LoadDup128(pair_tag, constants.right_shifts[half].data()));
    return hn::BitCast(byte_tag, hn::Or(hn::InterleaveLower(pair_tag, low, hn::Zero(pair_tag)),
                                        hn::InterleaveUpper(pair_tag, low, high)));
  };
  const auto shared_byte_indexes = hn::LoadDup128(byte_tag, constants.shared_byte_indexes.data());
  TERCET_UNROLL(4)
  for (size_t index = 0; index < kMiniblockSize; index += 2 * kNarrowLaneCount) {
    const NarrowVector lower = load_values(index);
    const NarrowVector upper = load_values(index + kNarrowLaneCount);
    // Eight values take `width` bytes. With an odd width, their two halves share a byte.
    constexpr bool kHasTwoBlocks = kNarrowLaneCount == 8;
    const auto first = concatenate_values(kHasTwoBlocks ? hn::ConcatLowerLower(kNarrowTag, upper, lower) : lower, 0);
    const auto last =
        hn::Or(concatenate_values(kHasTwoBlocks ? hn::ConcatUpperUpper(kNarrowTag, upper, lower) : upper, 1),
               hn::TableLookupBytesOr0(first, shared_byte_indexes));
    const auto store_block = [&]<int kBlock> HWY_ATTR {
      hn::StoreU(hn::ExtractBlock<kBlock>(first), hn::Full128<uint8_t>(), output);
      hn::StoreU(hn::ExtractBlock<kBlock>(last), hn::Full128<uint8_t>(), output + width / 2);
      output += width;
    };
    store_block.template operator()<0>();
    if (kHasTwoBlocks) store_block.template operator()<kHasTwoBlocks ? 1 : 0>();
  }
  return output;
}

// Encodes the differences between the kDeltaBlockSize + 1 `values`, of which the first `count` are real.
template <class Value>
HWY_INLINE uint8_t* encode_delta_block(const Value* values, size_t count, size_t& max_width, uint8_t* output) {
  const hn::CappedTag<Value, 8> tag;
  const hn::RebindToSigned<decltype(tag)> signed_tag;
  using Difference = std::make_signed_t<Value>;
  alignas(64) std::array<Value, kDeltaBlockSize> deltas;
  std::array<Difference, kMiniblockCount> maximums;
  auto minimums = hn::Set(signed_tag, std::numeric_limits<Difference>::max());
  TERCET_UNROLL(4)
  for (size_t miniblock = 0; miniblock < kMiniblockCount; ++miniblock) {
    auto lane_maximums = hn::Set(signed_tag, std::numeric_limits<Difference>::min());
    TERCET_UNROLL(4)
    for (size_t offset = 0; offset < kMiniblockSize; offset += hn::MaxLanes(tag)) {
      const size_t index = miniblock * kMiniblockSize + offset;
      const auto differences = hn::Sub(hn::LoadU(tag, values + index + 1), hn::LoadU(tag, values + index));
      minimums = hn::Min(minimums, hn::BitCast(signed_tag, differences));
      lane_maximums = hn::Max(lane_maximums, hn::BitCast(signed_tag, differences));
      hn::Store(differences, tag, &deltas[index]);
    }
    maximums[miniblock] = hn::ReduceMax(signed_tag, lane_maximums);
  }
  const Difference minimum = hn::ReduceMin(signed_tag, minimums);
  const auto base = static_cast<Value>(minimum);
  uint8_t* const widths = write_zigzag_varint(minimum, output);
  std::memset(widths, 0, kMiniblockCount);
  output = widths + kMiniblockCount;
  for (size_t miniblock = 0; miniblock * kMiniblockSize < count; ++miniblock) {
    size_t width = get_packed_width(static_cast<Value>(maximums[miniblock]) - base);
    if constexpr (std::same_as<Value, Word>) {
      output = pack_values(&deltas[miniblock * kMiniblockSize], kMiniblockSize, base, width, output);
    } else {
      if (width > kMaxNarrowWidth) width = 32;
      output = pack_miniblock(&deltas[miniblock * kMiniblockSize], hn::Set(tag, base), width, output);
    }
    widths[miniblock] = static_cast<uint8_t>(width);
  }
  max_width = std::max<size_t>(max_width, *std::max_element(widths, widths + kMiniblockCount));
  return output;
}

template <class Value>
uint8_t* encode_deltas(std::span<const Value> values, int64_t first_value, size_t& max_width, uint8_t* output) {
  output = write_varint(kDeltaBlockSize, output);
  output = write_varint(kMiniblockCount, output);
  output = write_varint(values.size(), output);
  output = write_zigzag_varint(first_value, output);
  std::array<Value, kDeltaBlockSize + 1> tail;
  for (size_t index = 0; index + 1 < values.size(); index += kDeltaBlockSize) {
    const size_t count = std::min(kDeltaBlockSize, values.size() - 1 - index);
    if (count < kDeltaBlockSize) {
      std::copy_n(&values[index], count + 1, tail.begin());
      // Repeating the last difference widens no miniblock.
      for (size_t next = count + 1; next < tail.size(); ++next) tail[next] = 2 * tail[next - 1] - tail[next - 2];
    }
    output = encode_delta_block(count < kDeltaBlockSize ? tail.data() : &values[index], count, max_width, output);
  }
  return output;
}

// Returns the least and the greatest of `values`, whose size is a multiple of kMiniblockSize.
WordBounds find_narrow_bounds(std::span<const uint32_t> values) {
  NarrowVector minimums = hn::Set(kNarrowTag, values[0]);
  NarrowVector maximums = minimums;
  TERCET_UNROLL(4)
  for (size_t index = 0; index < values.size(); index += kNarrowLaneCount) {
    minimums = hn::Min(minimums, hn::Load(kNarrowTag, &values[index]));
    maximums = hn::Max(maximums, hn::Load(kNarrowTag, &values[index]));
  }
  return {hn::ReduceMin(kNarrowTag, minimums), hn::ReduceMax(kNarrowTag, maximums)};
}

}  // namespace

uint8_t* encode_integers(std::span<const Word> words, WordBounds bounds, Word sign_bit, size_t bit_count,
                         size_t& max_width, uint8_t* output) {
  // Inverting the top bit adds a constant, which leaves the differences unchanged.
  const Word first_word = words[0] ^ sign_bit;
  const int64_t first_value = bit_count == 32 ? static_cast<int32_t>(first_word) : static_cast<int64_t>(first_word);
  if (bit_count == 64 && bounds.maximum - bounds.minimum > INT32_MAX)
    return encode_deltas(words, first_value, max_width, output);
  alignas(64) std::array<uint32_t, kMaxBlockRowCount> values;
  const auto* const halves = reinterpret_cast<const uint32_t*>(words.data());
  TERCET_UNROLL(4)
  for (size_t row = 0; row < words.size(); row += kNarrowLaneCount) {
    hn::Store(hn::ConcatEven(kNarrowTag, hn::LoadU(kNarrowTag, halves + 2 * row + kNarrowLaneCount),
                             hn::LoadU(kNarrowTag, halves + 2 * row)),
              kNarrowTag, &values[row]);
  }
  return encode_deltas<uint32_t>({values.data(), words.size()}, first_value, max_width, output);
}

// Writes one repeated run or one bit-packed run.
uint8_t* encode_indexes(std::span<const Word> words, ByteDictionary& dictionary, uint8_t* output) {
  alignas(64) std::array<uint32_t, kMaxBlockRowCount> storage;
  const std::span numbers(storage.data(), divide_rounding_up(words.size(), kMiniblockSize) * kMiniblockSize);
  const auto look_up_numbers = [&] HWY_ATTR {
    TERCET_UNROLL(8)
    for (size_t row = 0; row < words.size(); ++row) numbers[row] = dictionary.entry_numbers[words[row] & 0xFF];
    std::ranges::fill(numbers.subspan(words.size()), numbers[0]);
    return find_narrow_bounds(numbers);
  };
  WordBounds bounds = look_up_numbers();
  if (bounds.minimum == 0) {
    for (const Word word : words) {
      if (dictionary.entry_numbers[word & 0xFF] != 0) continue;
      dictionary.entries.push_back(word);
      dictionary.entry_numbers[word & 0xFF] = dictionary.entries.size();
    }
    bounds = look_up_numbers();
  }
  const size_t width = get_packed_width(std::max<Word>(bounds.maximum - 1, 1));
  *output++ = static_cast<uint8_t>(width);
  if (bounds.minimum == bounds.maximum) {
    output = write_varint(words.size() << 1, output);
    *output = static_cast<uint8_t>(bounds.minimum - 1);
    return output + 1;
  }
  const size_t group_count = divide_rounding_up(words.size(), 8);
  output = write_varint(group_count << 1 | 1, output);
  uint8_t* const end = output + group_count * width;
  for (size_t row = 0; row < numbers.size(); row += kMiniblockSize) {
    output = pack_miniblock(&numbers[row], hn::Set(kNarrowTag, 1), width, output);
  }
  return end;
}

}  // namespace tercet::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tercet {

HWY_EXPORT(encode_integers);
HWY_EXPORT(encode_indexes);

uint8_t* encode_delta_page(std::span<const Word> words, WordBounds bounds, Word sign_bit, size_t bit_count,
                           size_t& max_width, uint8_t* output) {
  return HWY_DYNAMIC_DISPATCH(encode_integers)(words, bounds, sign_bit, bit_count, max_width, output);
}

uint8_t* encode_dictionary_page(std::span<const Word> words, ByteDictionary& dictionary, uint8_t* output) {
  return HWY_DYNAMIC_DISPATCH(encode_indexes)(words, dictionary, output);
}

}  // namespace tercet
#endif
