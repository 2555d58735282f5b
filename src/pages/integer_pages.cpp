// Delta and dictionary pages. Values are processed in 32-bit lanes unless their differences need more: that doubles the
// lanes, and AVX2 has no 64-bit minimum or maximum.
#include "pages/page_encoders.h"
#include "record/filter_kernels.h"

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

constexpr hn::Full128<uint8_t> kIndexTag;
constexpr size_t kIndexLaneCount = hn::MaxLanes(kIndexTag);
using IndexVector = hn::Vec<decltype(kIndexTag)>;

// Replaces `bytes`, whose size is a multiple of 64, with their indexes in `dictionary`, and returns the bounds of
// those.
WordBounds look_up_indexes(const ByteDictionary& dictionary, std::span<uint8_t> bytes) {
  // One byte permutation looks up the 16 values that share their high nibble.
  uint32_t used_nibbles = 0;
  for (const Word entry : dictionary.entries) used_nibbles |= 1U << entry / 16;
  auto minimums = hn::Set(kByteTag, UINT8_MAX);
  auto maximums = hn::Zero(kByteTag);
  for (size_t row = 0; row < bytes.size(); row += hn::Lanes(kByteTag)) {
    const auto values = hn::Load(kByteTag, &bytes[row]);
    auto indexes = hn::Zero(kByteTag);
    for (uint32_t nibbles = used_nibbles; nibbles != 0; nibbles &= nibbles - 1) {
      const uint8_t first_value = 16 * std::countr_zero(nibbles);
      // Values with another high nibble get their top bit set, which selects 0.
      const auto offsets = hn::SaturatedAdd(hn::Sub(values, hn::Set(kByteTag, first_value)), hn::Set(kByteTag, 0x70));
      indexes =
          hn::Or(indexes, hn::TableLookupBytesOr0(hn::LoadDup128(kByteTag, &dictionary.indexes[first_value]), offsets));
    }
    hn::Store(indexes, kByteTag, &bytes[row]);
    minimums = hn::Min(minimums, indexes);
    maximums = hn::Max(maximums, indexes);
  }
  return {hn::ReduceMin(kByteTag, minimums), hn::ReduceMax(kByteTag, maximums)};
}

// Concatenates the `width` low bits of the two halves of each Lane.
template <class Lane>
HWY_INLINE IndexVector join_halves(IndexVector vector, size_t width) {
  constexpr int kHalfBitCount = 4 * sizeof(Lane);
  const hn::Full128<Lane> tag;
  const auto lanes = hn::BitCast(tag, vector);
  const auto high_halves = hn::ShiftLeftSame(hn::ShiftRight<kHalfBitCount>(lanes), static_cast<int>(width));
  return hn::BitCast(kIndexTag, hn::OrAnd(high_halves, lanes, hn::Set(tag, (Lane{1} << kHalfBitCount) - 1)));
}

// Packs `indexes`, which are padded to a whole vector, in `width` bits each.
void pack_indexes(std::span<const uint8_t> indexes, size_t width, uint8_t* output) {
  const IndexVector positions = hn::Iota(kIndexTag, 0);
  const IndexVector packed_bytes = hn::MaskedAddOr(positions, hn::Ge(positions, hn::Set(kIndexTag, width)), positions,
                                                   hn::Set(kIndexTag, 8 - width));
  for (size_t row = 0; row < indexes.size(); row += kIndexLaneCount, output += 2 * width) {
    const IndexVector pairs = join_halves<uint16_t>(hn::Load(kIndexTag, &indexes[row]), width);
    const IndexVector octets = join_halves<uint64_t>(join_halves<uint32_t>(pairs, 2 * width), 4 * width);
    hn::StoreU(hn::TableLookupBytes(octets, packed_bytes), kIndexTag, output);
  }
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
uint8_t* encode_indexes(std::span<const Word> words, ByteDictionary& dictionary, bool is_aligned, uint8_t* output) {
  alignas(64) std::array<uint8_t, kMaxBlockRowCount> storage;
  const size_t group_count = divide_rounding_up(words.size(), 64);
  const std::span bytes(storage.data(), 64 * group_count);
  store_byte_offsets(words.data(), group_count, 0, bytes.data());
  std::ranges::fill(bytes.subspan(words.size()), bytes[0]);

  std::array<uint64_t, kMaxBlockRowCount / 64> known_rows;
  match_byte_table(bytes.data(), group_count, dictionary.has_value.data(), known_rows.data());
  for (size_t group = 0; group < group_count; ++group) {
    for (uint64_t rows = ~known_rows[group]; rows != 0; rows &= rows - 1) {
      dictionary.add_value(bytes[64 * group + std::countr_zero(rows)]);
    }
  }

  const WordBounds bounds = look_up_indexes(dictionary, bytes);
  const size_t width = is_aligned ? std::bit_ceil<size_t>(std::bit_width((dictionary.entries.size() - 1) | 1))
                                  : std::bit_width(bounds.maximum | 1);
  *output++ = static_cast<uint8_t>(width);
  if (bounds.minimum == bounds.maximum) {
    output = write_varint(words.size() << 1, output);
    *output = static_cast<uint8_t>(bounds.minimum);
    return output + 1;
  }
  const size_t octet_count = divide_rounding_up(words.size(), 8);
  output = write_varint(octet_count << 1 | 1, output);
  pack_indexes(bytes.first(words.size()), width, output);
  return output + octet_count * width;
}

void narrow_indexes(std::span<const uint16_t> indexes, uint8_t* output) {
  const hn::ScalableTag<uint16_t> tag;
  const hn::Rebind<uint8_t, decltype(tag)> byte_tag;
  for (size_t row = 0; row < indexes.size(); row += hn::Lanes(tag))
    hn::StoreU(hn::TruncateTo(byte_tag, hn::LoadN(tag, &indexes[row], indexes.size() - row)), byte_tag, output + row);
}

void unpack_run(const uint8_t* input, size_t count, size_t width, Word* output) {
  unpack_values(input, count, 0, width, output);
}

}  // namespace tercet::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tercet {

HWY_EXPORT(encode_integers);
HWY_EXPORT(encode_indexes);
HWY_EXPORT(narrow_indexes);
HWY_EXPORT(unpack_run);

void unpack_indexes(const uint8_t* input, size_t count, size_t width, Word* output) {
  HWY_DYNAMIC_DISPATCH(unpack_run)(input, count, width, output);
}

uint8_t* encode_delta_page(std::span<const Word> words, WordBounds bounds, Word sign_bit, size_t bit_count,
                           size_t& max_width, uint8_t* output) {
  return HWY_DYNAMIC_DISPATCH(encode_integers)(words, bounds, sign_bit, bit_count, max_width, output);
}

uint8_t* encode_dictionary_page(std::span<const Word> words, ByteDictionary& dictionary, bool is_aligned,
                                uint8_t* output) {
  return HWY_DYNAMIC_DISPATCH(encode_indexes)(words, dictionary, is_aligned, output);
}

uint8_t* encode_index_page(std::span<const uint16_t> indexes, size_t entry_count, uint8_t* output) {
  const size_t index_size = entry_count <= 256 ? 1 : 2;
  *output++ = 8 * index_size;
  if (std::equal(indexes.begin() + 1, indexes.end(), indexes.begin()))
    return std::ranges::copy(view_bytes(indexes).first(index_size), write_varint(indexes.size() << 1, output)).out;
  const size_t octet_count = divide_rounding_up(indexes.size(), 8);
  output = write_varint(octet_count << 1 | 1, output);
  if (index_size == 1) {
    HWY_DYNAMIC_DISPATCH(narrow_indexes)(indexes, output);
  } else {
    std::ranges::copy(view_bytes(indexes), output);
  }
  return std::fill_n(output + indexes.size() * index_size, (8 * octet_count - indexes.size()) * index_size, 0);
}

}  // namespace tercet
#endif
