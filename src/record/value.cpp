#include "record/value.h"

#include <array>
#include <charconv>
#include <cmath>
#include <cstring>

#include "base/error.h"
#include "base/number.h"
#include "base/text_encoding.h"
#include "record/address.h"
#include "record/ascii.h"
#include "record/decimal.h"
#include "record/timestamp.h"

namespace tercet {
namespace {

using enum TypeKind;

template <class Number>
bool parse_number(std::string_view text, Number& value) {
  if constexpr (std::is_unsigned_v<Number>) {
    if (const auto number = parse_short_decimal(text)) {
      value = static_cast<Number>(*number);
      return value == number;
    }
  }
  if (text.starts_with('+') && !text.starts_with("+-")) text.remove_prefix(1);
  const auto number = try_parse_number<Number>(text);
  if (number) value = *number;
  return number.has_value();
}

template <class Number>
bool parse_number_word(std::string_view text, Word* word, Word (*encode)(Number) = nullptr) {
  Number value{};
  if (!parse_number(text, value)) return false;
  *word = encode != nullptr ? encode(value) : static_cast<Word>(value);
  return true;
}

bool parse_hexadecimal_bytes(ColumnType type, std::string_view text, Word* words, size_t stride) {
  if (text.starts_with("0x") || text.starts_with("\\x")) text.remove_prefix(2);
  if (text.size() != 2 * size_t{type.length}) return false;
  for (size_t offset = 0; offset < text.size(); offset += 16, words += stride) {
    const auto word = try_parse_number<Word>(text.substr(offset, 16), 16);
    if (!word) return false;
    *words = *word;
  }
  return true;
}

}  // namespace

bool encode_bytes(ColumnType type, std::string_view bytes, Word* words, size_t stride) {
  if (type.kind == kString ? bytes.size() > type.length || (!is_ascii(bytes) && !is_utf8(bytes))
                           : bytes.size() != type.length)
    return false;
  size_t offset = 0;
  for (; offset < bytes.size(); offset += sizeof(Word), words += stride) {
    Word word = 0;
    if (offset + sizeof(Word) <= bytes.size()) {
      std::memcpy(&word, bytes.data() + offset, sizeof(Word));
    } else if (offset > 0) {
      std::memcpy(&word, bytes.data() + bytes.size() - sizeof(Word), sizeof(Word));
      word >>= 8 * (offset + sizeof(Word) - bytes.size());
    } else {
      for (size_t index = offset; index < bytes.size(); ++index) {
        word |= Word{static_cast<uint8_t>(bytes[index])} << (8 * (index - offset));
      }
    }
    *words = std::byteswap(word) >> (64 - 8 * std::min(type.length - offset, sizeof(Word)));
  }
  for (; offset < type.length; offset += sizeof(Word), words += stride) *words = 0;
  if (type.kind == kString) *words = bytes.size();
  return true;
}

void append_value_bytes(ColumnType type, std::span<const Word> words, std::string& output) {
  const size_t size =
      type.kind == kString ? std::min<size_t>(words[type.get_word_count() - 1], type.length) : type.length;
  for (size_t offset = 0; offset < size; offset += sizeof(Word)) {
    const Word word = words[offset / sizeof(Word)] << (64 - 8 * std::min(type.length - offset, sizeof(Word)));
    const auto bytes = std::bit_cast<std::array<char, sizeof(Word)>>(std::byteswap(word));
    output.append(bytes.data(), std::min(size - offset, sizeof(Word)));
  }
}

bool try_parse_value(ColumnType type, std::string_view text, Word* words, size_t stride) {
  switch (type.kind) {
    case kU8:
      return parse_number_word<uint8_t>(text, words);
    case kU16:
      return parse_number_word<uint16_t>(text, words);
    case kU32:
      return parse_number_word<uint32_t>(text, words);
    case kU64:
      return parse_number_word<uint64_t>(text, words);
    case kI32:
      return parse_number_word(text, words, encode_i32);
    case kI64:
      return parse_number_word(text, words, encode_i64);
    case kF64:
      return parse_number_word(text, words, encode_f64);
    case kTimestamp: {
      const auto time = parse_iso_time(text);
      if (!time) return parse_number_word(text, words, encode_i64);
      *words = encode_i64(time->milliseconds);
      return !time->is_truncated;
    }
    case kIpv4: {
      const auto address = parse_ipv4_address(text);
      *words = address.value_or(0);
      return address.has_value();
    }
    case kIp: {
      const auto address = parse_ip_address(text);
      words[0] = static_cast<Word>(address.value_or(0) >> 64);
      words[stride] = static_cast<Word>(address.value_or(0));
      return address.has_value();
    }
    case kBytes:
      return parse_hexadecimal_bytes(type, text, words, stride);
    case kString:
      return encode_bytes(type, text, words, stride);
    case kDecimal128:
      break;
  }
  return false;
}

std::string describe_type_values(ColumnType type) {
  switch (type.kind) {
    case kI32:
      return format_text("an integer from {} to {}", INT32_MIN, INT32_MAX);
    case kI64:
      return format_text("an integer from {} to {}", INT64_MIN, INT64_MAX);
    case kF64:
      return "a number within the range of a 64-bit float";
    case kTimestamp:
      return "an ISO 8601 time such as 2025-01-31T23:59:59.999Z or Unix milliseconds, with at most millisecond "
             "precision";
    case kIpv4:
      return "an IPv4 address";
    case kIp:
      return "an IPv4 or IPv6 address";
    case kBytes:
      return format_text("{} bytes, written in text as {} hexadecimal digits", type.length, 2 * type.length);
    case kString:
      return format_text("at most {} bytes of UTF-8", type.length);
    default:
      return format_text("an integer from 0 to {}", ~Word{0} >> (64 - type.get_word_bit_count(0)));
  }
}

void parse_value(ColumnType type, std::string_view text, std::span<Word> words) {
  if (try_parse_value(type, text, words.data())) return;
  throw_error(ErrorCode::kInvalidInput, "\"{:.80}\" is not a valid {}: expected {}", text, format_column_type(type),
              describe_type_values(type));
}

void parse_json_value(ColumnType type, const Json& value, std::span<Word> words) {
  if (value.is_string()) return parse_value(type, value.get_ref<const std::string&>(), words);
  check_input(value.is_number() && type.kind <= kTimestamp, "{:.80} is not a valid {}: expected {}", format_json(value),
              format_column_type(type), describe_type_values(type));
  // A double below 2^53 identifies its integer, as in 1e6 or 443.0.
  const double number = value;
  const bool is_exact_integer = value.is_number_float() && std::abs(number) < 0x1p53 && number == std::trunc(number);
  parse_value(type, is_exact_integer ? std::to_string(static_cast<int64_t>(number)) : format_json(value), words);
}

char* write_scalar_text(TypeKind kind, const Word* words, char* output) {
  char* const limit = output + kMaxScalarTextSize;
  switch (kind) {
    case kI32:
      return std::to_chars(output, limit, decode_i32(words[0])).ptr;
    case kI64:
      return std::to_chars(output, limit, decode_i64(words[0])).ptr;
    case kF64: {
      const double value = decode_f64(words[0]);
      if (std::isfinite(value)) return std::to_chars(output, limit, value).ptr;
      const std::string_view text = std::isnan(value) ? "NaN" : value > 0 ? "Infinity" : "-Infinity";
      return output + text.copy(output, text.size());
    }
    case kTimestamp:
      return write_iso_time(decode_i64(words[0]), output);
    case kIpv4:
      return write_ipv4_address(static_cast<uint32_t>(words[0]), output);
    case kIp:
      return write_ip_address(Uint128{words[0]} << 64 | words[1], output);
    case kDecimal128:
      return std::to_chars(output, limit, Int128{decode_i64(words[0])} << 64 | words[1]).ptr;
    default:
      return write_decimal(words[0], output);
  }
}

void append_value_text(ColumnType type, std::span<const Word> words, std::string& output) {
  if (type.kind == kString) return append_value_bytes(type, words, output);
  if (type.kind == kBytes) {
    for (size_t offset = 0; offset < type.get_word_count(); ++offset) {
      for (int shift = static_cast<int>(type.get_word_bit_count(offset)) - 4; shift >= 0; shift -= 4) {
        output += "0123456789abcdef"[(words[offset] >> shift) & 0xF];
      }
    }
    return;
  }
  std::array<char, kMaxScalarTextSize> text;
  output.append(text.data(), write_scalar_text(type.kind, words.data(), text.data()) - text.data());
}

Json format_json_value(ColumnType type, std::span<const Word> words) {
  if (type.is_unsigned()) return words[0];
  if (type.kind == kI32) return decode_i32(words[0]);
  if (type.kind == kI64) return decode_i64(words[0]);
  if (type.kind == kF64 && std::isfinite(decode_f64(words[0]))) return decode_f64(words[0]);
  std::string text;
  append_value_text(type, words, text);
  return text;
}

}  // namespace tercet
