#pragma once

#include "record/schema.h"

namespace tercet {

// Longer values would bloat a Parquet footer.
inline constexpr size_t kMaxStatisticsValueBytes = 128;

// A column of an exported file.
struct OutputColumn {
  std::string name;
  ColumnType type;  // i32 for the sign.
  size_t first_word = 0;
  bool is_sign = false;

  bool is_integer() const { return type.kind != TypeKind::kF64 && type.kind < TypeKind::kIp; }
  bool is_signed() const {
    return type.kind == TypeKind::kI32 || type.kind == TypeKind::kI64 || type.kind == TypeKind::kTimestamp;
  }
  size_t get_integer_bit_count() const { return type.get_word_bit_count(0) <= 32 ? 32 : 64; }
  Word get_sign_bit() const { return is_signed() ? Word{1} << (get_integer_bit_count() - 1) : 0; }
  bool has_statistics() const { return type.length <= kMaxStatisticsValueBytes; }
  bool has_byte_values() const { return is_sign || type.kind == TypeKind::kU8; }
  bool is_integer_or_address() const { return is_integer() || type.kind == TypeKind::kIp; }
};

// `has_sign` adds the column `sign`, before the last `trailing_column_count` columns of `schema`.
inline std::vector<OutputColumn> list_output_columns(const Schema& schema, bool has_sign,
                                                     size_t trailing_column_count = 0) {
  std::vector<OutputColumn> columns;
  columns.reserve(schema.columns.size() + 1);
  for (const Column& column : schema.columns) {
    columns.push_back({.name = column.name, .type = column.type, .first_word = schema.get_first_word(columns.size())});
  }
  if (has_sign) {
    columns.insert(columns.end() - trailing_column_count,
                   {.name = "sign", .type = {TypeKind::kI32}, .first_word = schema.get_sign_word(), .is_sign = true});
  }
  return columns;
}

}  // namespace tercet
