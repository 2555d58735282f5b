#include "formats/input/parquet_column.h"

#include <arrow/array.h>
#include <arrow/memory_pool.h>
#include <arrow/util/bit_util.h>
#include <parquet/column_reader.h>
#include <parquet/file_reader.h>

#include <cstring>

#include "formats/input/byte_stream.h"

namespace tercet {
namespace {

constexpr int64_t kMaxStepRowCount = 2048;  // Keeps the levels and the values of one step in the L1 cache.

struct StepCounts {
  int64_t row_count = 0;
  int64_t value_count = 0;  // Of the rows that are not null.
};

// Copies each run of adjacent values at once. A plain page is one run.
void copy_byte_values(std::span<const parquet::FixedLenByteArray> values, size_t width, uint8_t* output) {
  for (size_t begin = 0, end = 0; begin < values.size(); begin = end) {
    end = begin + 1;
    while (end < values.size() && values[end].ptr == values[end - 1].ptr + width) ++end;
    std::memcpy(output + begin * width, values[begin].ptr, (end - begin) * width);
  }
}

// Truncates to microseconds, but never to a whole millisecond, so that a timestamp column rejects an inexact value.
int64_t convert_int96_time(const parquet::Int96& value) {
  const uint64_t excess_nanoseconds = parquet::DecodeInt96Timestamp(value).nanoseconds % 1'000'000;
  return parquet::Int96GetMicroSeconds(value) | (excess_nanoseconds > 0 && excess_nanoseconds < 1000 ? 1 : 0);
}

// Reads as many rows as `levels` has, or the rest of a page, and writes the values that are not null as `Value`.
template <class PhysicalType, class Value>
StepCounts read_values(parquet::ColumnReader& reader, std::span<int16_t> levels, uint8_t* output) {
  using StoredValue = typename PhysicalType::c_type;
  StepCounts counts;
  const auto read_batch = [&](StoredValue* values) {
    counts.row_count = static_cast<parquet::TypedColumnReader<PhysicalType>&>(reader).ReadBatch(
        std::ssize(levels), levels.data(), nullptr, values, &counts.value_count);
    return std::span(values, counts.value_count);
  };
  std::array<StoredValue, kMaxStepRowCount> buffer;
  if constexpr (std::is_same_v<PhysicalType, parquet::FLBAType>) {
    copy_byte_values(read_batch(buffer.data()), reader.descr()->type_length(), output);
  } else if constexpr (std::is_same_v<PhysicalType, parquet::Int96Type>) {
    std::ranges::transform(read_batch(buffer.data()), reinterpret_cast<Value*>(output), convert_int96_time);
  } else if constexpr (sizeof(Value) < sizeof(StoredValue)) {
    std::ranges::copy(read_batch(buffer.data()), reinterpret_cast<Value*>(output));
  } else {
    read_batch(reinterpret_cast<StoredValue*>(output));
  }
  return counts;
}

using ValueReader = StepCounts (*)(parquet::ColumnReader&, std::span<int16_t>, uint8_t*);

ValueReader find_value_reader(parquet::Type::type physical_type, const arrow::DataType& type) {
  const bool is_integer = arrow::is_integer(type) || type.id() == arrow::Type::TIMESTAMP;
  switch (physical_type) {
    case parquet::Type::INT32:
      if (!is_integer) return nullptr;
      return type.byte_width() == 1   ? read_values<parquet::Int32Type, uint8_t>
             : type.byte_width() == 2 ? read_values<parquet::Int32Type, uint16_t>
             : type.byte_width() == 4 ? read_values<parquet::Int32Type, uint32_t>
                                      : nullptr;
    case parquet::Type::INT64:
      return is_integer && type.byte_width() == 8 ? read_values<parquet::Int64Type, uint64_t> : nullptr;
    case parquet::Type::INT96:
      return type.id() == arrow::Type::TIMESTAMP ? read_values<parquet::Int96Type, int64_t> : nullptr;
    case parquet::Type::FLOAT:
      return type.id() == arrow::Type::FLOAT ? read_values<parquet::FloatType, float> : nullptr;
    case parquet::Type::DOUBLE:
      return type.id() == arrow::Type::DOUBLE ? read_values<parquet::DoubleType, double> : nullptr;
    case parquet::Type::FIXED_LEN_BYTE_ARRAY:
      return type.id() == arrow::Type::FIXED_SIZE_BINARY ? read_values<parquet::FLBAType, uint8_t> : nullptr;
    default:
      return nullptr;
  }
}

// Moves the `value_count` values from `first_row` on to the rows whose level is 1, and marks the other rows as null.
void insert_nulls(std::span<const int16_t> levels, int64_t value_count, int64_t first_row, arrow::ArrayData& array) {
  if (!array.buffers[0]) {
    array.buffers[0] = take_read_result(arrow::AllocateBitmap(array.length, arrow::system_memory_pool()));
    std::ranges::fill(array.buffers[0]->mutable_span_as<uint8_t>(), 0xFF);
  }
  const int64_t width = array.type->byte_width();
  uint8_t* const values = array.buffers[1]->mutable_data() + first_row * width;
  for (int64_t row = std::ssize(levels) - 1; row >= value_count; --row) {
    if (levels[row] == 1) {
      std::memcpy(values + row * width, values + --value_count * width, width);
    } else {
      std::memset(values + row * width, 0, width);
      arrow::bit_util::ClearBit(array.buffers[0]->mutable_data(), first_row + row);
    }
  }
}

}  // namespace

ColumnCursor open_fixed_width_column(parquet::RowGroupReader& row_group, int leaf,
                                     const std::shared_ptr<arrow::DataType>& type) {
  const parquet::RowGroupMetaData& metadata = *row_group.metadata();
  const ValueReader read_step = find_value_reader(metadata.schema()->Column(leaf)->physical_type(), *type);
  if (read_step == nullptr) return {};
  check_input(metadata.ColumnChunk(leaf)->num_values() == metadata.num_rows(), kRowCountMismatch);
  return [reader = row_group.Column(leaf), read_step, type](int64_t row_count) {
    const int64_t width = type->byte_width();
    const auto array = arrow::ArrayData::Make(
        type, row_count,
        {nullptr, take_read_result(arrow::AllocateBuffer(row_count * width, arrow::system_memory_pool()))},
        /*null_count=*/0);
    std::array<int16_t, kMaxStepRowCount> levels;
    for (int64_t row = 0; row < row_count;) {
      const StepCounts counts = read_step(*reader, std::span(levels).first(std::min(row_count - row, kMaxStepRowCount)),
                                          array->buffers[1]->mutable_data() + row * width);
      check_input(counts.row_count > 0, kRowCountMismatch);
      if (counts.value_count < counts.row_count) {
        insert_nulls(std::span(levels).first(counts.row_count), counts.value_count, row, *array);
        array->null_count += counts.row_count - counts.value_count;
      }
      row += counts.row_count;
    }
    return arrow::MakeArray(array);
  };
}

}  // namespace tercet
