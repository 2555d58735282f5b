#include "formats/input/arrow_column.h"

#include <arrow/array.h>
#include <arrow/compute/cast.h>
#include <arrow/compute/exec.h>
#include <arrow/extension_type.h>
#include <arrow/util/string.h>

#include <cmath>
#include <cstring>

#include "formats/input/arrow_text.h"
#include "formats/input/byte_stream.h"
#include "formats/input/table.h"
#include "formats/input/time_zone.h"
#include "record/address.h"
#include "record/value.h"

namespace tercet {
namespace {

using enum TypeKind;
using arrow::Type;

std::shared_ptr<arrow::Array> cast_array(const arrow::Array& array, const std::shared_ptr<arrow::DataType>& type) {
  arrow::compute::ExecContext context(arrow::system_memory_pool());
  return take_read_result(arrow::compute::Cast(array, type, arrow::compute::CastOptions::Safe(), &context));
}

// Calls `convert(value, word)` for each value, and returns the index of the first for which it is false.
template <class Value, class Converter>
size_t convert_values(const arrow::Array& array, Word* words, Converter convert) {
  const auto* values = array.data()->GetValues<Value>(1);
  const size_t row_count = array.length();
  size_t row = 0;
  while (row < row_count && convert(values[row], words[row])) ++row;
  return row;
}

template <class Number>
std::optional<size_t> convert_numbers(const arrow::Array& array, ColumnType type, Word* words) {
  constexpr bool kIsInteger = std::is_integral_v<Number>;
  if (type.kind == kF64) {
    return convert_values<Number>(array, words, [](Number value, Word& word) {
      word = encode_f64(static_cast<double>(value));
      if constexpr (kIsInteger) return static_cast<Int128>(static_cast<double>(value)) == value;
      return true;
    });
  }
  if (type.kind > kI64 && !(type.kind == kIpv4 && kIsInteger)) return std::nullopt;
  // An integer's word is its distance from the type's minimum.
  const Word maximum_word = ~Word{0} >> (64 - type.get_word_bit_count(0));
  const Int128 minimum = type.kind == kI32 ? INT32_MIN : type.kind == kI64 ? INT64_MIN : 0;
  if constexpr (kIsInteger) {
    if (std::numeric_limits<Number>::min() >= minimum && std::numeric_limits<Number>::max() - minimum <= maximum_word) {
      const auto* values = array.data()->GetValues<Number>(1);
      return std::transform(values, values + array.length(), words,
                            [base = static_cast<Word>(minimum)](Number value) { return value - base; }) -
             words;
    }
  }
  return convert_values<Number>(array, words, [=](Number value, Word& word) {
    if constexpr (!kIsInteger) {
      // A larger float may already be a rounded integer.
      constexpr auto kLimit = static_cast<Number>(uint64_t{1} << std::numeric_limits<Number>::digits);
      if (!(std::abs(value) < kLimit) || value != std::trunc(value)) return false;
    }
    const auto distance = static_cast<Uint128>(static_cast<Int128>(value) - minimum);
    word = static_cast<Word>(distance);
    return distance <= maximum_word;
  });
}

size_t convert_timestamps(const arrow::Array& array, arrow::TimeUnit::type unit, Word* words) {
  if (unit == arrow::TimeUnit::MILLI) return *convert_numbers<int64_t>(array, {kI64}, words);
  const int64_t divisor = unit == arrow::TimeUnit::NANO ? 1'000'000 : 1000;
  return convert_values<int64_t>(array, words, [&](int64_t value, Word& word) {
    int64_t milliseconds = value / divisor;
    const bool is_exact =
        unit == arrow::TimeUnit::SECOND ? !__builtin_mul_overflow(value, 1000, &milliseconds) : value % divisor == 0;
    word = encode_i64(milliseconds);
    return is_exact;
  });
}

void decode_address(const void* bytes, Word* words, size_t stride) {
  std::array<Word, 2> halves;
  std::memcpy(halves.data(), bytes, sizeof(halves));
  words[0] = std::byteswap(halves[0]);
  words[stride] = std::byteswap(halves[1]);
}

size_t convert_addresses(const uint8_t* __restrict bytes, size_t row_count, Word* __restrict words, size_t stride) {
  for (size_t row = 0; row < row_count; ++row) decode_address(bytes + row * sizeof(Uint128), words + row, stride);
  return row_count;
}

// Turns the words of `ipv4` values into those of `ip` values.
void map_ipv4_addresses(Word* words, size_t row_count, size_t stride) {
  for (size_t row = 0; row < row_count; ++row) words[stride + row] = map_ipv4_address(std::exchange(words[row], 0));
}

template <class BinaryArray>
size_t convert_binary(const BinaryArray& array, ColumnType type, Word* __restrict words, size_t stride) {
  const size_t row_count = array.length();
  for (size_t row = 0; row < row_count; ++row) {
    const std::string_view bytes = array.GetView(row);
    if (type.kind == kIp && bytes.size() == sizeof(Uint128)) {
      decode_address(bytes.data(), words + row, stride);
    } else if ((type.kind == kIp || type.kind == kIpv4) && bytes.size() == sizeof(uint32_t)) {
      encode_bytes({kBytes, sizeof(uint32_t)}, bytes, words + row);
      if (type.kind == kIp) map_ipv4_addresses(words + row, 1, stride);
    } else if (type.kind < kBytes || !encode_bytes(type, bytes, words + row, stride)) {
      return row;
    }
  }
  return row_count;
}

std::optional<size_t> convert_valid_values(const arrow::Array& array, ColumnType type, const ValueOptions& options,
                                           Word* words, size_t stride) {
  if (array.type_id() == Type::FIXED_SIZE_BINARY) {
    const auto& values = static_cast<const arrow::FixedSizeBinaryArray&>(array);
    return type.kind == kIp && values.byte_width() == sizeof(Uint128)
               ? convert_addresses(values.raw_values(), values.length(), words, stride)
               : convert_binary(values, type, words, stride);
  }
  if (array.type_id() == Type::LARGE_BINARY)
    return convert_binary(static_cast<const arrow::LargeBinaryArray&>(array), type, words, stride);
  if (type.kind == kIp && arrow::is_integer(array.type_id())) {
    const auto row_count = convert_valid_values(array, {kIpv4}, options, words, stride);
    map_ipv4_addresses(words, row_count.value_or(0), stride);
    return row_count;
  }
  // The digits of a number must not be read as hexadecimal.
  if (type.kind == kBytes && array.type_id() != Type::LARGE_STRING) return 0;
  switch (array.type_id()) {
    case Type::UINT8:
      return convert_numbers<uint8_t>(array, type, words);
    case Type::UINT16:
      return convert_numbers<uint16_t>(array, type, words);
    case Type::UINT32:
      return convert_numbers<uint32_t>(array, type, words);
    case Type::UINT64:
      return convert_numbers<uint64_t>(array, type, words);
    case Type::INT8:
      return convert_numbers<int8_t>(array, type, words);
    case Type::INT16:
      return convert_numbers<int16_t>(array, type, words);
    case Type::INT32:
      return convert_numbers<int32_t>(array, type, words);
    case Type::INT64:
      return convert_numbers<int64_t>(array, type, words);
    case Type::FLOAT:
      return convert_numbers<float>(array, type, words);
    case Type::DOUBLE:
      return convert_numbers<double>(array, type, words);
    case Type::TIMESTAMP: {
      const auto& time_type = static_cast<const arrow::TimestampType&>(*array.type());
      if (type.kind != kTimestamp || (time_type.timezone().empty() && !reads_times_as_utc(options)))
        return std::nullopt;
      return convert_timestamps(array, time_type.unit(), words);
    }
    default:
      return std::nullopt;
  }
}

// Arrow renders such a value in exponent form, which in a text file is the sign of a rounded number.
std::optional<int64_t> find_exact_integer(const arrow::Array& array, size_t row) {
  if (array.type_id() != Type::DOUBLE) return std::nullopt;
  const double value = static_cast<const arrow::DoubleArray&>(array).Value(row);
  return std::abs(value) <= 0x1p53 && value == std::trunc(value) ? std::optional(static_cast<int64_t>(value))
                                                                 : std::nullopt;
}

}  // namespace

std::shared_ptr<arrow::Array> simplify_array(std::shared_ptr<arrow::Array> array) {
  switch (array->type_id()) {
    case Type::EXTENSION:
      return simplify_array(static_cast<const arrow::ExtensionArray&>(*array).storage());
    case Type::DICTIONARY: {  // Arrow cannot decode a dictionary of views, so the values are simplified first.
      const auto& encoded = static_cast<const arrow::DictionaryArray&>(*array);
      const auto values = simplify_array(encoded.dictionary());
      const auto type = arrow::dictionary(encoded.indices()->type(), values->type());
      return cast_array(arrow::DictionaryArray(type, encoded.indices(), values), values->type());
    }
    case Type::STRING:
    case Type::STRING_VIEW:
      return cast_array(*array, arrow::large_utf8());
    case Type::BINARY:
    case Type::BINARY_VIEW:
      return cast_array(*array, arrow::large_binary());
    case Type::BOOL:
      return cast_array(*array, arrow::uint8());
    case Type::HALF_FLOAT:
      return cast_array(*array, arrow::float32());
    default:
      return array;
  }
}

std::vector<std::string_view> render_texts(const arrow::Array& array, std::string& storage) {
  std::vector<std::string_view> texts(array.length(), kNullText);
  const bool is_text = array.type_id() == Type::LARGE_STRING;
  std::shared_ptr<arrow::Array> rendered;
  std::string_view suffix;
  if (array.type_id() == Type::TIMESTAMP) {
    const auto& type = static_cast<const arrow::TimestampType&>(*array.type());
    rendered = cast_array(*take_read_result(array.View(arrow::timestamp(type.unit()))), arrow::large_utf8());
    suffix = type.timezone().empty() ? "" : "Z";
  } else if (!is_text && !is_binary(array)) {
    rendered = cast_array(array, arrow::large_utf8());
  }
  std::vector<size_t> offsets = {0};
  for (size_t row = 0; row < texts.size() && !is_text; ++row) {
    if (const std::optional<int64_t> integer = find_exact_integer(array, row)) {
      storage += std::to_string(*integer);
    } else {
      storage += rendered ? get_bytes(*rendered, row) : "0x" + arrow::HexEncode(get_bytes(array, row));
    }
    offsets.push_back((storage += suffix).size());
  }
  for (size_t row = 0; row < texts.size(); ++row) {
    if (array.IsNull(row)) continue;
    texts[row] = is_text ? get_bytes(array, row)
                         : std::string_view(storage).substr(offsets[row], offsets[row + 1] - offsets[row]);
    if (texts[row].empty()) texts[row] = "";
  }
  return texts;
}

std::optional<size_t> convert_array(const arrow::Array& array, ColumnType type, const ValueOptions& options,
                                    Word* words, size_t stride) {
  const auto converted_count = convert_valid_values(array, type, options, words, stride);
  if (!converted_count || array.null_count() == 0) return converted_count;
  size_t row = 0;
  while (row < *converted_count && array.IsValid(row)) ++row;
  return row;
}

std::optional<ColumnType> find_column_type(const arrow::DataType& type) {
  static const std::map<Type::type, TypeKind> kKinds = {
      {Type::UINT8, kU8},         {Type::UINT16, kU16},  {Type::UINT32, kU32},          {Type::UINT64, kU64},
      {Type::INT8, kI32},         {Type::INT16, kI32},   {Type::INT32, kI32},           {Type::INT64, kI64},
      {Type::FLOAT, kF64},        {Type::DOUBLE, kF64},  {Type::TIMESTAMP, kTimestamp}, {Type::DATE32, kTimestamp},
      {Type::DATE64, kTimestamp}, {Type::DURATION, kI64}};
  if (type.id() == Type::FIXED_SIZE_BINARY) return ColumnType{kBytes, static_cast<uint32_t>(type.byte_width())};
  const auto entry = kKinds.find(type.id());
  return entry == kKinds.end() ? std::nullopt : std::optional(ColumnType{entry->second});
}

}  // namespace tercet
