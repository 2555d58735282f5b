#include "formats/output/field_texts.h"

#include "record/address.h"
#include "record/time_of_day.h"
#include "record/timestamp.h"
#include "record/value.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "formats/output/field_texts.cpp"
#include <hwy/foreach_target.h>

#include "record/vector-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tercet::HWY_NAMESPACE {

// Each step halves the lanes, as in write_decimal.
bool write_decimal_vectors(std::span<const Word> values, char* texts, uint16_t* sizes) {
  const hn::Repartition<uint32_t, WordTag> half_tag;
  const hn::Repartition<uint16_t, WordTag> quarter_tag;
  const hn::Rebind<uint16_t, WordTag> size_tag;
  WordMask is_long = hn::MaskFalse(kWordTag);
  visit_vectors(values.data(), values.size(), [&](WordVector vector, size_t row, WordMask) HWY_ATTR {
    is_long = hn::Or(is_long, hn::Gt(vector, hn::Set(kWordTag, 99'999'999)));
    const WordVector high_quads =
        hn::ShiftRight<40>(hn::MulEven(hn::BitCast(half_tag, vector), hn::Set(half_tag, 109'951'163)));
    const WordVector low_quads =
        hn::Sub(vector, hn::MulEven(hn::BitCast(half_tag, high_quads), hn::Set(half_tag, 10'000)));
    const auto quads = hn::BitCast(quarter_tag, hn::Or(high_quads, hn::ShiftLeft<32>(low_quads)));
    const auto high_pairs = hn::ShiftRight<4>(hn::MulHigh(quads, hn::Set(quarter_tag, 10'486)));
    const auto low_pairs = hn::BitCast(half_tag, hn::NegMulAdd(high_pairs, hn::Set(quarter_tag, 100), quads));
    const auto pairs = hn::Or(high_pairs, hn::BitCast(quarter_tag, hn::ShiftLeft<16>(low_pairs)));
    const auto tens = hn::MulHigh(pairs, hn::Set(quarter_tag, 6554));
    const auto ones = hn::NegMulAdd(tens, hn::Set(quarter_tag, 10), pairs);
    const WordVector digits = hn::BitCast(kWordTag, hn::Or(tens, hn::ShiftLeft<8>(ones)));
    // Subtracting 1 sets the top bit of each leading zero.
    const WordVector borrows = hn::Sub(digits, hn::Set(kWordTag, 1));
    const WordVector zero_counts =
        hn::SumsOf8(hn::BitCast(kByteTag, hn::And(hn::ShiftRight<7>(borrows), hn::Set(kWordTag, 0x01'0101'0101'0101))));
    const WordVector text =
        hn::Shr(hn::Or(digits, hn::Set(kWordTag, 0x3030'3030'3030'3030)), hn::ShiftLeft<3>(zero_counts));
    hn::StoreU(hn::BitCast(kByteTag, text), kByteTag, reinterpret_cast<uint8_t*>(texts) + row * kShortTextSize);
    hn::StoreU(hn::TruncateTo(size_tag, hn::Sub(hn::Set(kWordTag, kShortTextSize), zero_counts)), size_tag,
               sizes + row);
  });
  return hn::AllFalse(kWordTag, is_long);
}

}  // namespace tercet::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tercet {

HWY_EXPORT(write_decimal_vectors);

void write_sign_texts(std::span<const Word> signs, char* texts, uint16_t* sizes) {
  constexpr std::string_view kText = "-1 ";
  for (size_t row = 0; row < signs.size(); ++row) {
    const size_t offset = signs[row] == 0 ? 0 : 1;
    std::memcpy(texts + row * kShortTextSize, &kText[offset], 2);
    sizes[row] = 2 - offset;
  }
}

bool try_write_short_decimals(std::span<const Word> values, char* texts, uint16_t* sizes) {
  return HWY_DYNAMIC_DISPATCH(write_decimal_vectors)(values, texts, sizes);
}

void write_time_texts(std::span<const Word> times, char* texts, uint16_t* sizes) {
  constexpr size_t kMaxDateSize = 16;
  DayAndTime previous;
  const char* date = nullptr;  // Of `previous`.
  size_t size = 0;
  for (size_t row = 0; row < times.size(); ++row, texts += kMaxScalarTextSize) {
    const DayAndTime time = split_unix_time(decode_i64(times[row]));
    if (std::exchange(previous, time).day != time.day || date == nullptr) {
      date = texts;
      size = write_iso_time(decode_i64(times[row]), texts) - texts;
    } else {
      std::memcpy(texts, date, kMaxDateSize);
      write_time_of_day(time.milliseconds, texts + size - kTimeOfDaySize);
    }
    sizes[row] = size;
  }
}

// Each address family has a loop of its own, whose branches are predictable.
void write_address_texts(std::span<const Word> high_words, const Word* low_words, char* texts, uint16_t* sizes) {
  uint64_t ipv6_rows = 0;
  for (size_t row = high_words.size(); row-- > 0;) ipv6_rows = 2 * ipv6_rows + (high_words[row] != 0 ? 1 : 0);
  for (uint64_t rows : {ipv6_rows, ipv6_rows ^ ~uint64_t{0} >> (64 - high_words.size())}) {
    for (; rows != 0; rows &= rows - 1) {
      const size_t row = std::countr_zero(rows);
      char* const text = texts + row * kMaxScalarTextSize;
      sizes[row] = write_ip_address(Uint128{high_words[row]} << 64 | low_words[row], text) - text;
    }
  }
}

}  // namespace tercet
#endif
