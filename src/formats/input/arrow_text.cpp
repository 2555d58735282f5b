#include "formats/input/arrow_text.h"

#include <arrow/array.h>

#include <algorithm>
#include <cmath>

#include "formats/input/arrow_column.h"
#include "formats/input/table.h"
#include "record/address.h"
#include "record/value.h"

namespace tercet {
namespace {

using enum TypeKind;

// The whole array decides, because one value of 16 bytes can be both an address and the text of another.
// A value of 4 bytes is no evidence: "::11" is also 58.58.49.49.
bool holds_address_text(const arrow::Array& array) {
  return holds_printable_text(array) && std::ranges::any_of(list_valid_rows(array), [&](int64_t row) {
           return get_bytes(array, row).size() != sizeof(uint32_t) &&
                  parse_ip_address(trim_spaces(get_unpadded_text(array, row))).has_value();
         });
}

ArrayPointer remove_zero_fractions(const arrow::Array& decimals) {
  std::string storage;
  const std::vector<std::string_view> texts = render_texts(decimals, storage);
  return build_strings(decimals, [&](int64_t row) {
    const size_t offset = texts[row].find_last_not_of('0');
    return offset != std::string_view::npos && texts[row][offset] == '.' ? texts[row].substr(0, offset) : texts[row];
  });
}

}  // namespace

bool is_binary(const arrow::Array& array) {
  return array.type_id() == arrow::Type::FIXED_SIZE_BINARY || array.type_id() == arrow::Type::LARGE_BINARY;
}

std::string_view get_bytes(const arrow::Array& array, size_t row) {
  return array.type_id() == arrow::Type::FIXED_SIZE_BINARY
             ? static_cast<const arrow::FixedSizeBinaryArray&>(array).GetView(row)
             : static_cast<const arrow::LargeBinaryArray&>(array).GetView(row);
}

std::string_view get_unpadded_text(const arrow::Array& array, size_t row) {
  const std::string_view bytes = get_bytes(array, row);
  return array.type_id() == arrow::Type::FIXED_SIZE_BINARY ? bytes.substr(0, bytes.find_last_not_of('\0') + 1) : bytes;
}

bool is_nan(const arrow::Array& array, size_t row) {
  if (array.type_id() == arrow::Type::FLOAT) return std::isnan(static_cast<const arrow::FloatArray&>(array).Value(row));
  return array.type_id() == arrow::Type::DOUBLE && std::isnan(static_cast<const arrow::DoubleArray&>(array).Value(row));
}

bool holds_printable_text(const arrow::Array& array) {
  return std::ranges::all_of(list_valid_rows(array), [&](int64_t row) {
    return std::ranges::all_of(get_unpadded_text(array, row), [](char byte) { return byte >= ' ' && byte <= '~'; });
  });
}

ArrayPointer decode_text_values(const ArrayPointer& array, TypeKind kind) {
  if (arrow::is_decimal(array->type_id()) && kind <= kI64) return remove_zero_fractions(*array);
  if (!is_binary(*array) || kind == kBytes) return array;
  const bool is_text =
      kind == kString || (kind == kIp || kind == kIpv4 ? holds_address_text(*array) : holds_printable_text(*array));
  return is_text ? build_strings(*array, [&](int64_t row) { return get_unpadded_text(*array, row); }) : array;
}

ArrayPointer render_addresses(const ArrayPointer& array) {
  if (!is_binary(*array) && !arrow::is_integer(array->type_id())) return array;
  const size_t row_count = array->length();
  std::vector<Word> words(2 * row_count);
  std::array<char, kMaxScalarTextSize> text{};
  std::string storage;
  size_t converted_end = 0;  // A conversion stops at a null or an invalid value.
  return build_strings(*array, [&](size_t row) {
    if (row >= converted_end) {
      size_t end = row;
      while (end < row_count && array->IsValid(end)) ++end;
      converted_end = row + convert_array(*array->Slice(row, end - row), {kIp}, {}, &words[row], row_count).value_or(0);
    }
    if (row == converted_end) return render_texts(*array->Slice(row, 1), storage.erase())[0];
    return std::string_view(text.data(),
                            write_ip_address(Uint128{words[row]} << 64 | words[row_count + row], text.data()));
  });
}

std::optional<TimeUnit> find_duration_unit(const arrow::Array& array) {
  if (array.type_id() != arrow::Type::DURATION) return std::nullopt;
  static_assert(std::to_underlying(TimeUnit::kNanoseconds) == arrow::TimeUnit::NANO);
  return static_cast<TimeUnit>(static_cast<const arrow::DurationType&>(*array.type()).unit());
}

}  // namespace tercet
