// The two compressors of addresses. The first emits Snappy elements for whole addresses, which is several times faster
// than a general compressor. Each address is a copy of leading bytes of an earlier address, then a literal with the
// rest; either can be absent.
#include "pages/page_encoders.h"
#include "pages/zstd_frame.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "pages/address_page.cpp"
#include <hwy/foreach_target.h>

#include "record/vector-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tercet::HWY_NAMESPACE {
namespace {

constexpr size_t kAddressSize = 16;
constexpr size_t kIpv4PrefixSize = 12;
constexpr size_t kCopyElementSize = 3;
constexpr size_t kHashBits = 12;
// One element copies up to 64 bytes, and so covers this many repeats of an address.
constexpr size_t kRunRowCount = 4;
static_assert(kMaxBlockRowCount * kAddressSize <= 65536, "a copy element has a 16-bit distance");

constexpr hn::Rebind<uint8_t, WordTag> kSizeTag;
constexpr hn::Rebind<uint16_t, WordTag> kRowTag;
constexpr hn::Rebind<uint32_t, WordTag> kElementTag;

struct PagePlan {
  alignas(64) std::array<uint16_t, kMaxBlockRowCount> candidates;  // First a hash, then an earlier row with it.
  alignas(64) std::array<uint32_t, kMaxBlockRowCount> tags;        // The copy element, if any, and the literal's tag.
  alignas(64) std::array<uint8_t, kMaxBlockRowCount> copy_sizes;
  std::array<uint8_t, kMaxBlockRowCount / 8> is_repeat;  // A bitmap of the rows that equal the previous row.

  bool is_run(size_t first_row) const { return ((is_repeat[first_row / 8] >> first_row % 8) & 15) == 15; }
};

HWY_INLINE WordVector set_words(Word value) { return hn::Set(kWordTag, value); }

HWY_INLINE void store_addresses(WordVector high, WordVector low, uint8_t* output) {
  hn::StoreInterleaved2(hn::ReverseLaneBytes(high), hn::ReverseLaneBytes(low), kWordTag,
                        reinterpret_cast<Word*>(output));
}

// Returns the rows that equal their predecessors, and advances the previous vectors.
HWY_INLINE WordMask find_repeats(WordVector high, WordVector low, WordVector& previous_high, WordVector& previous_low) {
  const WordMask is_equal =
      hn::And(hn::Eq(high, get_predecessors(previous_high, high)), hn::Eq(low, get_predecessors(previous_low, low)));
  previous_high = high;
  previous_low = low;
  return is_equal;
}

// Writes the PLAIN encoding, the hashes and `is_repeat`.
void scan_addresses(ColumnWords words, size_t row_count, uint8_t* plain, PagePlan& plan) {
  const WordVector multiplier = set_words(0x9E3779B97F4A7C15);
  const Word* const lows = words[1];
  WordVector previous_high = set_words(~words[0][0]);
  WordVector previous_low = set_words(0);
  visit_vectors(words[0], row_count, [&](WordVector high, size_t row, WordMask is_valid) HWY_ATTR {
    const WordVector low = hn::MaskedLoad(is_valid, kWordTag, lows + row);
    store_addresses(high, low, plain + row * kAddressSize);
    const WordVector hash = hn::Mul(hn::Add(hn::RotateRight<29>(high), low), multiplier);
    hn::Store(hn::TruncateTo(kRowTag, hn::ShiftRight<64 - kHashBits>(hash)), kRowTag, &plan.candidates[row]);
    store_mask(hn::And(is_valid, find_repeats(high, low, previous_high, previous_low)), row, plan.is_repeat.data());
  });
}

void find_candidates(size_t row_count, PagePlan& plan) {
  std::array<uint16_t, 1 << kHashBits> last_rows{};
  for (size_t first_row = 0; first_row < row_count; first_row += kRunRowCount) {
    if (plan.is_run(first_row)) continue;
    TERCET_UNROLL(4)
    for (size_t row = first_row; row < first_row + kRunRowCount; ++row) {
      if (row < row_count) plan.candidates[row] = std::exchange(last_rows[plan.candidates[row]], row);
    }
  }
}

// Returns the number of leading zero bytes of each lane.
HWY_INLINE WordVector count_leading_zero_bytes(WordVector words) {
#if HWY_TARGET <= HWY_AVX3
  return hn::ShiftRight<3>(hn::LeadingZeroCount(words));
#else
  const auto bytes = hn::BitCast(kByteTag, hn::ReverseLaneBytes(words));
  const WordVector is_zero = hn::BitCast(kWordTag, hn::VecFromMask(kByteTag, hn::Eq(bytes, hn::Zero(kByteTag))));
  const WordVector is_leading = hn::AndNot(hn::Add(is_zero, set_words(1)), is_zero);
  return hn::SumsOf8(hn::And(hn::BitCast(kByteTag, is_leading), hn::Set(kByteTag, 1)));
#endif
}

// Returns which addresses of `plain`, from `row` on, equal those of their candidates, if those are earlier.
HWY_INLINE WordMask compare_candidates(const uint8_t* plain, size_t row, const PagePlan& plan) {
  const hn::Full128<uint8_t> tag;
  uint64_t bits = 0;
  TERCET_UNROLL(8)
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    const auto load_address = [&](size_t index) HWY_ATTR { return hn::LoadU(tag, plain + index * kAddressSize); };
    const size_t candidate = std::min<size_t>(plan.candidates[row + lane], row + lane);
    bits |= uint64_t{hn::AllTrue(tag, hn::Eq(load_address(row + lane), load_address(candidate)))} << lane;
  }
  return convert_bits_to_mask(kWordTag, bits);
}

// Copies from the candidate if it is equal, and otherwise from the previous row or from the first IPv4 row.
void choose_copies(ColumnWords words, size_t row_count, const uint8_t* plain, PagePlan& plan) {
  const Word* const highs = words[0];
  const Word* const lows = words[1];
  WordVector previous_high = set_words(~highs[0]);
  WordVector previous_low = set_words(0);
  size_t first_ipv4_row = row_count;
  visit_vectors(highs, row_count, [&](WordVector high, size_t row, WordMask is_valid) HWY_ATTR {
    if (plan.is_repeat[row / 8] == 0xFF) return;
    const WordVector low = hn::MaskedLoad(is_valid, kWordTag, lows + row);
    const WordVector rows = hn::Add(hn::Iota(kWordTag, 0), set_words(row));
    const WordVector high_size = count_leading_zero_bytes(hn::Xor(high, get_predecessors(previous_high, high)));
    const WordVector low_size = count_leading_zero_bytes(hn::Xor(low, get_predecessors(previous_low, low)));
    previous_high = high;
    previous_low = low;
    WordVector size = hn::MaskedAddOr(high_size, hn::Eq(high_size, set_words(sizeof(Word))), high_size, low_size);
    WordVector distance = set_words(1);

    const WordMask is_ipv4 =
        hn::And(hn::MaskedEq(is_valid, high, set_words(0)), hn::Eq(hn::ShiftRight<32>(low), set_words(0xFFFF)));
    if (first_ipv4_row == row_count && !hn::AllFalse(kWordTag, is_ipv4)) {
      first_ipv4_row = row + hn::FindKnownFirstTrue(kWordTag, is_ipv4);
    }
    const WordMask copies_prefix =
        hn::And(hn::MaskedGt(is_ipv4, rows, set_words(first_ipv4_row)), hn::Lt(size, set_words(kIpv4PrefixSize)));
    size = hn::IfThenElse(copies_prefix, set_words(kIpv4PrefixSize), size);
    distance = hn::MaskedSubOr(distance, copies_prefix, rows, set_words(first_ipv4_row));

    // A row of a run still holds its hash, which need not be an earlier row.
    const WordVector candidates = hn::PromoteTo(kWordTag, hn::Load(kRowTag, &plan.candidates[row]));
    const WordMask is_earlier = hn::MaskedLt(is_valid, candidates, rows);
    const WordMask copies_all = hn::And(is_earlier, compare_candidates(plain, row, plan));
    size = hn::IfThenElse(copies_all, set_words(kAddressSize), size);
    distance = hn::MaskedSubOr(distance, copies_all, rows, candidates);

    const WordMask has_copy = hn::Gt(size, set_words(kCopyElementSize));
    size = hn::IfThenElseZero(has_copy, size);
    const WordVector literal_tag = hn::ShiftLeft<2>(hn::Sub(set_words(kAddressSize - 1), size));
    const WordVector copy_element =
        hn::Or(hn::Sub(hn::ShiftLeft<2>(size), set_words(2)), hn::ShiftLeft<8 + 4>(distance));
    const WordVector tags = hn::IfThenElse(has_copy, hn::Or(copy_element, hn::ShiftLeft<24>(literal_tag)), literal_tag);
    hn::Store(hn::TruncateTo(kElementTag, tags), kElementTag, &plan.tags[row]);
    hn::Store(hn::TruncateTo(kSizeTag, size), kSizeTag, &plan.copy_sizes[row]);
  });
}

// By the copy's size: the size of the tags, and of the tags and the literal.
constexpr auto kElementSizes = [] {
  std::array<std::array<uint8_t, 2>, kAddressSize + 1> sizes{};
  for (size_t copy_size = 0; copy_size <= kAddressSize; ++copy_size) {
    sizes[copy_size][0] = (copy_size > 0 ? kCopyElementSize : 0) + (copy_size < kAddressSize ? 1 : 0);
    sizes[copy_size][1] = sizes[copy_size][0] + kAddressSize - copy_size;
  }
  return sizes;
}();

uint8_t* write_elements(const PagePlan& plan, const uint8_t* plain, size_t row_count, uint8_t* output) {
  constexpr uint32_t kRunElement = (kRunRowCount * kAddressSize - 1) << 2 | 2 | kAddressSize << 8;
  for (size_t first_row = 0; first_row < row_count; first_row += kRunRowCount) {
    if (plan.is_run(first_row)) {
      std::memcpy(output, &kRunElement, sizeof(kRunElement));
      output += kCopyElementSize;
      continue;
    }
    TERCET_UNROLL(4)
    for (size_t row = first_row; row < first_row + kRunRowCount; ++row) {
      if (row >= row_count) break;
      const size_t copy_size = plan.copy_sizes[row];
      std::memcpy(output, &plan.tags[row], sizeof(uint32_t));
      std::memcpy(output + kElementSizes[copy_size][0], plain + row * kAddressSize + copy_size, kAddressSize);
      output += kElementSizes[copy_size][1];
    }
  }
  return output;
}

// By a mask of four lanes: the indexes of the set ones, in 16 bits each.
constexpr auto kLaneIndexes = [] {
  std::array<uint64_t, 16> indexes{};
  for (size_t mask = 0; mask < indexes.size(); ++mask) {
    for (size_t lane = 4; lane-- > 0;) {
      if ((mask >> lane & 1) != 0) indexes[mask] = indexes[mask] << 16 | lane;
    }
  }
  return indexes;
}();

// Writes the PLAIN encoding, and the rows that differ from their predecessors. Returns their number, and may overwrite
// four entries past them.
size_t list_changed_rows(ColumnWords words, size_t row_count, uint8_t* plain, uint16_t* rows) {
  const Word* const lows = words[1];
  WordVector previous_high = set_words(~words[0][0]);
  WordVector previous_low = set_words(0);
  size_t count = 0;
  visit_vectors(words[0], row_count, [&](WordVector high, size_t row, WordMask is_valid) HWY_ATTR {
    const WordVector low = hn::LoadU(kWordTag, lows + row);
    store_addresses(high, low, plain + row * kAddressSize);
    const uint64_t is_changed =
        hn::BitsFromMask(kWordTag, hn::AndNot(find_repeats(high, low, previous_high, previous_low), is_valid));
    for (size_t lane = 0; lane < kLaneCount; lane += 4) {
      const uint64_t changed_rows = kLaneIndexes[is_changed >> lane & 15] + (row + lane) * 0x0001000100010001;
      std::memcpy(rows + count, &changed_rows, sizeof(changed_rows));
      count += std::popcount(is_changed >> lane & 15);
    }
  });
  return count;
}

}  // namespace

uint8_t* encode_addresses(ColumnWords words, size_t row_count, uint8_t* scratch, uint8_t* output) {
  PagePlan plan;
  scan_addresses(words, row_count, scratch, plan);
  find_candidates(row_count, plan);
  choose_copies(words, row_count, scratch, plan);
  return write_elements(plan, scratch, row_count, write_varint(row_count * kAddressSize, output));
}

uint8_t* encode_suffixes(ColumnWords words, size_t row_count, uint8_t* scratch, uint8_t* output) {
  static_assert(kZstdMatchDistance == kAddressSize);
  std::array<uint16_t, kMaxBlockRowCount + 4> rows;
  const size_t changed_count = list_changed_rows(words, row_count, scratch, rows.data());
  const auto size = static_cast<uint32_t>(row_count * kAddressSize);
  uint8_t* const literals = scratch + size + kArrayPaddingBytes;
  uint8_t* literals_end = std::copy_n(scratch, kAddressSize, literals);
  std::array<ZstdMatch, kMaxBlockRowCount> matches;
  size_t match_count = 0;
  uint32_t match_begin = kAddressSize;
  const hn::Full128<uint8_t> address_tag;
  // A match runs over repeated rows, and ends at the first byte that differs.
  TERCET_UNROLL(2)
  for (size_t index = 1; index < changed_count; ++index) {
    const uint32_t offset = rows[index] * kAddressSize;
    const uint8_t* const address = scratch + offset;
    const auto is_different = hn::Ne(hn::LoadU(address_tag, address), hn::LoadU(address_tag, address - kAddressSize));
    const size_t equal_size = hn::FindKnownFirstTrue(address_tag, is_different);
    // A branch here would be mispredicted where IPv4 and IPv6 addresses alternate.
    const uint32_t prefix_size = equal_size & -static_cast<size_t>(equal_size >= kMinZstdMatchSize);
    std::memcpy(literals_end, address + prefix_size, kAddressSize);
    literals_end += kAddressSize - prefix_size;
    matches[match_count] = {match_begin, offset + prefix_size};
    match_count += static_cast<size_t>(offset + prefix_size != match_begin);
    match_begin = offset + kAddressSize;
  }
  if (match_begin < size) matches[match_count++] = {match_begin, size};
  return write_zstd_frame(size, {matches.data(), match_count}, {literals, literals_end}, output);
}

}  // namespace tercet::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tercet {

HWY_EXPORT(encode_addresses);
HWY_EXPORT(encode_suffixes);

uint8_t* encode_address_suffixes(ColumnWords words, size_t row_count, uint8_t* scratch, uint8_t* output) {
  return HWY_DYNAMIC_DISPATCH(encode_suffixes)(words, row_count, scratch, output);
}

uint8_t* encode_address_page(ColumnWords words, size_t row_count, uint8_t* scratch, uint8_t* output) {
  return HWY_DYNAMIC_DISPATCH(encode_addresses)(words, row_count, scratch, output);
}

}  // namespace tercet
#endif
