#include "record/literal.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>

#include "base/error.h"
#include "base/number.h"
#include "record/address.h"
#include "record/protocol_names.h"
#include "record/time_notation.h"
#include "record/value.h"

namespace tercet {
namespace {

constexpr std::string_view kDigits = "0123456789";
constexpr Uint128 kFirstMappedAddress = map_ipv4_address(0);
constexpr Uint128 kLastMappedAddress = map_ipv4_address(0xFFFFFFFF);

std::string_view consume_digits(std::string_view& text) {
  const std::string_view digits = text.substr(0, text.find_first_not_of(kDigits));
  text.remove_prefix(digits.size());
  return digits;
}

bool consume_character(std::string_view& text, std::string_view alternatives) {
  if (text.empty() || !alternatives.contains(text[0])) return false;
  text.remove_prefix(1);
  return true;
}

// Returns true for a minus sign.
bool consume_sign(std::string_view& text) { return !consume_character(text, "+") && consume_character(text, "-"); }

// `is_exact` is false if the literal lies strictly between `value` and its successor.
ValueRange locate_value(const std::vector<Word>& value, bool is_exact) {
  const Boundary successor = compute_successor(value);
  return {is_exact ? value : successor, successor};
}

std::vector<Word> parse_words(ColumnType type, std::string_view text) {
  std::vector<Word> words(type.get_word_count());
  parse_value(type, text, words);
  return words;
}

ValueRange locate_integer(ColumnType type, const Decimal& number) {
  constexpr int64_t kSaturatedDigitCount = 22;  // Outside the range of every type.
  const int64_t integer_digit_count = std::ssize(number.digits) + number.exponent;
  Int128 floor = 0;
  for (int64_t index = 0; index < std::min(integer_digit_count, kSaturatedDigitCount); ++index) {
    floor = floor * 10 + (index < std::ssize(number.digits) ? number.digits[index] - '0' : 0);
  }
  const bool is_exact = number.exponent >= 0;
  if (number.is_negative) floor = -floor - (is_exact ? 0 : 1);
  const Int128 value_count = Int128{1} << type.get_word_bit_count(0);
  const Int128 word = floor + (type.is_unsigned() ? 0 : value_count / 2);
  if (word < 0) return {std::vector<Word>{0}, std::vector<Word>{0}};
  if (word >= value_count) return {};
  return locate_value({static_cast<Word>(word)}, is_exact);
}

// A fraction means the nearest double, as it does in an ingest. An integer that no double holds lies between two.
ValueRange locate_double(std::string_view text, const Decimal& number) {
  const auto get_magnitude = [](const Decimal& decimal) {
    return std::pair(std::ssize(decimal.digits) + decimal.exponent, decimal.digits);
  };
  const auto locate_beside = [&](double value, bool has_greater_magnitude) {
    const bool is_above = has_greater_magnitude != number.is_negative;
    return locate_value({encode_f64(value) - (is_above ? 0 : 1)}, false);
  };
  Word word = 0;
  if (!try_parse_value({TypeKind::kF64}, text, &word)) {
    constexpr double kMaximum = std::numeric_limits<double>::max();
    return locate_beside(get_magnitude(number).first < 0 ? 0 : number.is_negative ? -kMaximum : kMaximum, true);
  }
  const double value = decode_f64(word);
  if (number.exponent < 0 || !is_rounded(text, value)) return locate_value({word}, true);
  return locate_beside(value,
                       get_magnitude(number) > get_magnitude(parse_decimal(format_text("{:.0f}", value)).value()));
}

// Timestamps hold milliseconds, so further digits of the fraction put a literal between two values.
ValueRange locate_time(ColumnType type, std::string_view text) {
  std::string truncated(text);
  bool is_exact = true;
  if (const size_t point = text.find('.'); point != std::string_view::npos) {
    std::string_view fraction = text.substr(point + 1);
    if (const std::string_view digits = consume_digits(fraction); digits.size() > 3) {
      is_exact = digits.find_first_not_of('0', 3) == std::string_view::npos;
      truncated.erase(point + 4, digits.size() - 3);
    }
  }
  return locate_value(parse_words(type, truncated), is_exact);
}

// The truncated text need not be UTF-8, so this cannot call parse_value.
ValueRange locate_string(ColumnType type, std::string_view text) {
  std::vector<Word> words(type.get_word_count());
  for (size_t index = 0; index < type.length; ++index) {
    Word& word = words[index / sizeof(Word)];
    word = word << 8 | (index < text.size() ? static_cast<uint8_t>(text[index]) : 0);
  }
  words.back() = std::min<size_t>(text.size(), type.length);
  return locate_value(words, text.size() <= type.length);
}

ValueRange make_address_range(Uint128 first, Uint128 last) {
  const auto split = [](Uint128 address) {
    return std::vector{static_cast<Word>(address >> 64), static_cast<Word>(address)};
  };
  return {split(first), compute_successor(split(last))};
}

}  // namespace

std::optional<Decimal> parse_decimal(std::string_view text) {
  Decimal number{consume_sign(text), std::string(consume_digits(text))};
  if (consume_character(text, ".")) {
    const std::string_view fraction = consume_digits(text);
    number.digits += fraction;
    number.exponent = -std::ssize(fraction);
  }
  if (number.digits.empty()) return std::nullopt;
  if (consume_character(text, "eE")) {
    const bool is_negative = consume_sign(text);
    const std::string_view digits = consume_digits(text);
    int32_t exponent = 0;
    if (std::from_chars(digits.begin(), digits.end(), exponent).ec != std::errc{}) return std::nullopt;
    number.exponent += is_negative ? -exponent : exponent;
  }
  if (!text.empty()) return std::nullopt;
  number.digits.erase(0, number.digits.find_first_not_of('0'));
  if (number.digits.empty()) return Decimal{};
  for (; number.digits.back() == '0'; number.digits.pop_back()) ++number.exponent;
  return number;
}

bool is_rounded(std::string_view text, double value) {
  const std::optional<Decimal> written = parse_decimal(text);
  if (!written || written->digits.size() <= std::numeric_limits<double>::digits10) return false;
  const auto has_digits = [&](const std::string& printed) {
    return parse_decimal(printed).value_or(Decimal{}).digits == written->digits;
  };
  return !has_digits(format_text("{}", value)) &&
         !has_digits(format_text("{:.{}e}", value, written->digits.size() - 1));
}

Boundary compute_successor(std::vector<Word> value) {
  for (size_t index = value.size(); index-- > 0;) {
    if (++value[index] != 0) return value;
  }
  return std::nullopt;
}

ValueRange locate_literal(ColumnType type, std::string_view text) {
  using enum TypeKind;
  if (type.kind == kString) return locate_string(type, text);
  if (const auto number = type.kind == kF64 ? parse_decimal(text) : std::nullopt) return locate_double(text, *number);
  if (type.kind <= kI64 || type.kind == kTimestamp) {
    if (const auto number = parse_decimal(text)) {
      ValueRange range = locate_integer(type, *number);
      if (type.kind == kTimestamp && range.begin) {
        const auto notation =
            find_other_time_bound_notation(static_cast<int64_t>(range.begin->front() ^ Word{1} << 63));
        check_input(!notation, "the time {:.80} looks like {}; write Unix milliseconds, or ISO 8601 in single quotes",
                    text, notation.value_or(""));
      }
      return range;
    }
  }
  return type.kind == kTimestamp ? locate_time(type, text) : locate_value(parse_words(type, text), true);
}

std::optional<ValueRange> try_locate_code(const Column& column, std::string_view text) {
  if (!column.type.is_unsigned()) return std::nullopt;
  std::optional<Word> number;
  if (boost::icontains(column.name, "proto")) number = find_protocol_number(text);
  if (boost::istarts_with(text, "0x")) number = try_parse_number<Word>(text.substr(2), 16);
  if (Word address = 0; column.name == "exporter_id" && std::ranges::count(text, '.') == 3 &&
                        try_parse_value({TypeKind::kIpv4}, text, &address)) {
    number = address;
  }
  return number.transform([&](Word value) { return locate_literal(column.type, std::to_string(value)); });
}

std::vector<ValueRange> locate_prefix(ColumnType type, std::string_view text) {
  check_input(type.kind == TypeKind::kIp || type.kind == TypeKind::kIpv4,
              "a prefix needs a column of type ip or ipv4, not {}", format_column_type(type));
  const size_t slash = text.find('/');
  const std::vector<Word> words = parse_words({TypeKind::kIp}, text.substr(0, slash));
  const uint32_t max_length = text.contains(':') ? 128 : 32;
  uint32_t length = max_length;
  if (slash != std::string_view::npos) {
    length = try_parse_number<uint32_t>(text.substr(slash + 1)).value_or(UINT32_MAX);
    check_input(length <= max_length, "prefix \"{:.80}\" needs a length from 0 to {}", text, max_length);
  }
  const uint32_t host_bit_count = max_length - length;
  const Uint128 host_mask = host_bit_count == 128 ? ~Uint128{0} : (Uint128{1} << host_bit_count) - 1;
  const Uint128 first = (Uint128{words[0]} << 64 | words[1]) & ~host_mask;
  const Uint128 last = first | host_mask;
  const bool is_ipv4 = first >= kFirstMappedAddress && last <= kLastMappedAddress;
  if (type.kind == TypeKind::kIpv4) {
    if (!is_ipv4) return {};
    return {{std::vector{static_cast<Word>(first - kFirstMappedAddress)},
             std::vector{static_cast<Word>(last - kFirstMappedAddress) + 1}}};
  }
  if (first >= kFirstMappedAddress || last < kLastMappedAddress) return {make_address_range(first, last)};
  return {make_address_range(first, kFirstMappedAddress - 1), make_address_range(kLastMappedAddress + 1, last)};
}

}  // namespace tercet
