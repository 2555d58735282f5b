#include "cli/files/result_table.h"

#include <arrow/array/builder_binary.h>
#include <arrow/array/builder_primitive.h>
#include <arrow/io/memory.h>
#include <arrow/table.h>
#include <parquet/arrow/writer.h>
#include <parquet/exception.h>

namespace tercet {
namespace {

template <class Builder, class Value>
std::shared_ptr<arrow::Array> build_array(const std::vector<const Json*>& values) {
  Builder builder;
  for (const Json* value : values) {
    if (value->is_null()) {
      PARQUET_THROW_NOT_OK(builder.AppendNull());
    } else if constexpr (std::same_as<Value, std::string>) {
      PARQUET_THROW_NOT_OK(builder.Append(value->is_string() ? value->get<std::string>() : format_json(*value)));
    } else {
      PARQUET_THROW_NOT_OK(builder.Append(value->get<Value>()));
    }
  }
  PARQUET_ASSIGN_OR_THROW(auto array, builder.Finish());
  return array;
}

bool is_int64(const Json& value) {
  return value.is_number_unsigned() ? std::in_range<int64_t>(value.get<uint64_t>()) : value.is_number_integer();
}

std::shared_ptr<arrow::Array> build_column(const std::string& name, const Json& rows) {
  std::vector<const Json*> values;
  for (const Json& row : rows) values.push_back(&row.at(name));
  const auto has_type = [&](auto is_of_type) {
    return !std::ranges::all_of(values, &Json::is_null) && std::ranges::all_of(values, [&](const Json* value) {
      return value->is_null() || std::invoke(is_of_type, *value);
    });
  };
  if (has_type(&Json::is_boolean)) return build_array<arrow::BooleanBuilder, bool>(values);
  if (has_type(is_int64)) return build_array<arrow::Int64Builder, int64_t>(values);
  if (has_type(&Json::is_number_unsigned)) return build_array<arrow::UInt64Builder, uint64_t>(values);
  // JSON has one type of number, so percentiles such as 50 and 99.9 stay numbers, unless an integer would be rounded.
  const auto is_exact_double = [](const Json& value) {
    return value.is_number_float() || (value.is_number() && std::abs(value.get<double>()) < 0x1p53);
  };
  if (has_type(is_exact_double)) return build_array<arrow::DoubleBuilder, double>(values);
  return build_array<arrow::StringBuilder, std::string>(values);
}

}  // namespace

std::string encode_parquet_table(const std::vector<std::string>& columns, const Json& rows) {
  arrow::FieldVector fields;
  arrow::ArrayVector arrays;
  for (const std::string& name : columns) {
    arrays.push_back(build_column(name, rows));
    fields.push_back(arrow::field(name, arrays.back()->type()));
  }
  PARQUET_ASSIGN_OR_THROW(const auto stream, arrow::io::BufferOutputStream::Create());
  PARQUET_THROW_NOT_OK(parquet::arrow::WriteTable(*arrow::Table::Make(arrow::schema(fields), arrays),
                                                  arrow::default_memory_pool(), stream));
  PARQUET_ASSIGN_OR_THROW(const auto buffer, stream->Finish());
  return buffer->ToString();
}

}  // namespace tercet
