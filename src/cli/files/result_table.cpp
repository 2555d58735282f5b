#include "cli/files/result_table.h"

#include <arrow/array/builder_binary.h>
#include <arrow/array/builder_decimal.h>
#include <arrow/array/builder_primitive.h>
#include <arrow/io/memory.h>
#include <arrow/record_batch.h>
#include <arrow/table_builder.h>
#include <arrow/util/decimal.h>
#include <parquet/arrow/writer.h>
#include <parquet/exception.h>

#include <cmath>
#include <ranges>

#include "base/number.h"

namespace tercet {
namespace {

constexpr int64_t kRecordBatchRowCount = 1024;

std::string format_text_cell(const Json& value) {
  return value.is_string() ? value.get<std::string>() : format_json(value);
}

std::optional<double> parse_non_finite_number(const Json& value) {
  const auto number = value.is_string() ? try_parse_number<double>(value.get<std::string_view>()) : std::nullopt;
  return number && !std::isfinite(*number) ? number : std::nullopt;
}

// Finds the type of one column.
class TypeSelector {
 public:
  explicit TypeSelector(const ResultColumn& column) : is_numeric_(column.is_numeric()) {}

  void add_value(const Json& value) {
    if (value.is_null()) return;
    has_value_ = true;
    is_boolean_ &= value.is_boolean();
    if (!is_numeric_) return;
    is_int64_ &= value.is_number_unsigned() ? std::in_range<int64_t>(value.get<uint64_t>()) : value.is_number_integer();
    is_uint64_ &= value.is_number_unsigned() || (value.is_number_integer() && value.get<int64_t>() >= 0);
    is_double_ &= value.is_number_float() || (value.is_number() && std::abs(value.get<double>()) < 0x1p53) ||
                  parse_non_finite_number(value);
    arrow::Decimal256 decimal;
    int32_t precision = 0;
    int32_t scale = 0;
    is_decimal_ &= arrow::Decimal256::FromString(format_text_cell(value), &decimal, &precision, &scale).ok();
    integer_digit_count_ = std::max(integer_digit_count_, precision - scale);
    scale_ = std::max(scale_, scale);
  }

  std::shared_ptr<arrow::DataType> select_type() const {
    if (!is_numeric_) return has_value_ && is_boolean_ ? arrow::boolean() : arrow::utf8();
    if (is_int64_) return arrow::int64();
    if (is_uint64_) return arrow::uint64();
    if (is_double_) return arrow::float64();
    for (const int32_t precision : {arrow::Decimal128Type::kMaxPrecision, arrow::Decimal256Type::kMaxPrecision}) {
      if (is_decimal_ && scale_ <= precision - integer_digit_count_) return arrow::smallest_decimal(precision, scale_);
    }
    return arrow::utf8();
  }

 private:
  bool is_numeric_;
  bool has_value_ = false;
  // Whether that type holds every value so far.
  bool is_boolean_ = true;
  bool is_int64_ = true;
  bool is_uint64_ = true;
  bool is_double_ = true;
  bool is_decimal_ = true;
  int32_t integer_digit_count_ = 0;
  int32_t scale_ = 0;
};

template <class Builder>
arrow::Status append_primitive(arrow::ArrayBuilder& builder, const Json& value) {
  return dynamic_cast<Builder&>(builder).Append(value.get<typename Builder::value_type>());
}

template <class Builder>
arrow::Status append_decimal(arrow::ArrayBuilder& builder, const Json& value) {
  typename Builder::ValueType decimal;
  int32_t scale = 0;
  ARROW_RETURN_NOT_OK(Builder::ValueType::FromString(format_text_cell(value), &decimal, nullptr, &scale));
  ARROW_ASSIGN_OR_RAISE(decimal, decimal.Rescale(scale, dynamic_cast<arrow::DecimalType&>(*builder.type()).scale()));
  return dynamic_cast<Builder&>(builder).Append(decimal);
}

arrow::Status append_value(arrow::ArrayBuilder& builder, const Json& value) {
  if (value.is_null()) return builder.AppendNull();
  switch (builder.type()->id()) {
    case arrow::Type::BOOL:
      return append_primitive<arrow::BooleanBuilder>(builder, value);
    case arrow::Type::INT64:
      return append_primitive<arrow::Int64Builder>(builder, value);
    case arrow::Type::UINT64:
      return append_primitive<arrow::UInt64Builder>(builder, value);
    case arrow::Type::DOUBLE:
      return append_primitive<arrow::DoubleBuilder>(
          builder, value.is_string() ? Json(parse_non_finite_number(value).value()) : value);
    case arrow::Type::DECIMAL128:
      return append_decimal<arrow::Decimal128Builder>(builder, value);
    case arrow::Type::DECIMAL256:
      return append_decimal<arrow::Decimal256Builder>(builder, value);
    default:
      return dynamic_cast<arrow::StringBuilder&>(builder).Append(format_text_cell(value));
  }
}

std::shared_ptr<arrow::Schema> select_schema(const ResultTable& table) {
  std::vector<TypeSelector> selectors(table.get_columns().begin(), table.get_columns().end());
  table.visit_rows([&](const Json& row) {
    for (size_t index = 0; const Json& value : row) selectors[index++].add_value(value);
  });
  arrow::FieldVector fields;
  for (const auto& [column, selector] : std::views::zip(table.get_columns(), selectors))
    fields.push_back(arrow::field(column.name, selector.select_type()));
  return arrow::schema(fields);
}

}  // namespace

std::string encode_parquet_table(const ResultTable& table) {
  const std::shared_ptr<arrow::Schema> schema = select_schema(table);
  arrow::MemoryPool* const pool = arrow::default_memory_pool();
  PARQUET_ASSIGN_OR_THROW(const auto stream, arrow::io::BufferOutputStream::Create());
  PARQUET_ASSIGN_OR_THROW(const auto writer, parquet::arrow::FileWriter::Open(*schema, pool, stream));
  PARQUET_ASSIGN_OR_THROW(const auto builder, arrow::RecordBatchBuilder::Make(schema, pool));
  const auto flush_rows = [&] {
    PARQUET_ASSIGN_OR_THROW(const auto batch, builder->Flush());
    PARQUET_THROW_NOT_OK(writer->WriteRecordBatch(*batch));
  };
  table.visit_rows([&](const Json& row) {
    for (int index = 0; const Json& value : row) PARQUET_THROW_NOT_OK(append_value(*builder->GetField(index++), value));
    if (builder->GetField(0)->length() == kRecordBatchRowCount) flush_rows();
  });
  flush_rows();
  PARQUET_THROW_NOT_OK(writer->Close());
  PARQUET_ASSIGN_OR_THROW(const auto buffer, stream->Finish());
  return buffer->ToString();
}

}  // namespace tercet
