#include "pages/huffman_stream.h"

#include <cstring>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "pages/huffman_stream.cpp"
#include <hwy/foreach_target.h>

#include "record/vector-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tercet::HWY_NAMESPACE {
namespace {

// A *group* is a word with up to four codes at the top, and their total length in the lowest 6 bits.
HWY_INLINE Word widen_code(Word entry) { return (entry & 0xFFF0) << 48 | (entry & 0xF); }

// Calls `add_group(group, length)` for each four of `symbols`, last to first. Only the low byte of `length` counts.
template <class AddGroup>
HWY_INLINE void visit_groups(ByteSpan symbols, const uint16_t* codes, AddGroup add_group) {
#if HWY_MAX_BYTES >= 64
  const hn::Repartition<uint16_t, WordTag> code_tag;
  const hn::Repartition<uint32_t, WordTag> pair_tag;
  const hn::Rebind<uint8_t, decltype(code_tag)> symbol_tag;
  const auto join_codes = [&](size_t first) HWY_ATTR {
    const auto values = hn::PromoteTo(code_tag, hn::LoadN(symbol_tag, &symbols[first], symbols.size() - first));
    const auto indexes = hn::IndicesFromVec(code_tag, hn::And(values, hn::Set(code_tag, 63)));
    const auto look_up_codes = [&](size_t offset) HWY_ATTR {
      return hn::TwoTablesLookupLanes(code_tag, hn::LoadU(code_tag, codes + offset),
                                      hn::LoadU(code_tag, codes + offset + 32), indexes);
    };
    const auto is_odd_quarter = hn::TestBit(values, hn::Set(code_tag, 64));
    const auto entries =
        hn::BitCast(pair_tag, hn::IfThenElse(hn::TestBit(values, hn::Set(code_tag, 128)),
                                             hn::IfThenElse(is_odd_quarter, look_up_codes(192), look_up_codes(128)),
                                             hn::IfThenElse(is_odd_quarter, look_up_codes(64), look_up_codes(0))));
    const auto lengths = hn::And(entries, hn::Set(pair_tag, 0xF'000F));
    const auto first_lengths = hn::And(entries, hn::Set(pair_tag, 0xF));
    const WordVector pairs =
        hn::BitCast(kWordTag, hn::Or(hn::ShiftLeft<16>(hn::Xor(entries, lengths)),
                                     hn::Shr(hn::And(entries, hn::Set(pair_tag, 0xFFF0'0000)), first_lengths)));
    const WordVector pair_lengths = hn::BitCast(kWordTag, hn::Add(first_lengths, hn::ShiftRight<16>(lengths)));
    return hn::Or3(
        hn::ShiftLeft<32>(pairs),
        hn::Shr(hn::And(pairs, hn::Set(kWordTag, ~Word{0} << 32)), hn::And(pair_lengths, hn::Set(kWordTag, 63))),
        hn::SumsOf8(hn::BitCast(kByteTag, lengths)));
  };
  alignas(64) std::array<Word, 256> groups;
  for (size_t end = symbols.size(); end > 0;) {
    const size_t count = std::min(end / 4, groups.size());
    end -= 4 * count;
    for (size_t index = 0; index < count; index += kLaneCount)
      hn::Store(join_codes(end + 4 * index), kWordTag, &groups[index]);
    TERCET_UNROLL(4)
    for (size_t index = count; index > 0; --index) add_group(groups[index - 1], groups[index - 1]);
  }
#else
  std::array<Word, 256> groups;
  for (size_t symbol = 0; symbol < groups.size(); ++symbol) groups[symbol] = widen_code(codes[symbol]);
  TERCET_UNROLL(2)
  for (size_t end = symbols.size(); end > 0; end -= 4) {
    Word group = groups[symbols[end - 1]];
    Word length = group;
    TERCET_UNROLL(3)
    for (size_t offset = 2; offset <= 4; ++offset) {
      const Word next = groups[symbols[end - offset]];
      group = group >> (next & 63) | next;
      length += next;
    }
    add_group(group, length);
  }
#endif
}

}  // namespace

// New bits enter at the top. The lengths in the lowest bits never reach the at most 51 pending ones.
uint8_t* write_stream(ByteSpan symbols, const uint16_t* codes, uint8_t* output) {
  Word bits = 0;
  Word count = 0;
  const auto add_group = [&](Word group, Word length) HWY_ATTR {
    bits = bits >> (length & 63) | group;
    count += length;
    const Word pending = bits >> (-count & 63);
    std::memcpy(output, &pending, sizeof(pending));
    output += static_cast<uint8_t>(count) / 8;
    count %= 8;
  };
  for (; symbols.size() % 4 != 0; symbols = symbols.first(symbols.size() - 1))
    add_group(widen_code(codes[symbols.back()]), codes[symbols.back()] & 0xF);
  visit_groups(symbols, codes, add_group);
  add_group(Word{1} << 63, 1);
  return output + (count + 7) / 8;
}

}  // namespace tercet::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tercet {

HWY_EXPORT(write_stream);

uint8_t* write_huffman_stream(ByteSpan symbols, const uint16_t* codes, uint8_t* output) {
  return HWY_DYNAMIC_DISPATCH(write_stream)(symbols, codes, output);
}

}  // namespace tercet
#endif
