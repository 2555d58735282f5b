#include "formats/input/arrow_batches.h"

#include <arrow/api.h>

#include "formats/input/arrow_column.h"
#include "formats/input/byte_stream.h"

namespace tercet {
namespace {

// Fills `batch` from `rows`, which has either every field or only the selected ones.
void fill_batch(const arrow::RecordBatch& rows, const std::vector<bool>& is_field_selected, size_t field_count,
                FieldBatch& batch) {
  batch = {.row_count = static_cast<size_t>(rows.num_rows())};
  batch.texts.resize(field_count);
  batch.arrays.resize(field_count);
  const bool has_every_field = std::cmp_equal(field_count, rows.num_columns());
  for (size_t field_index = 0, selected_count = 0; field_index < field_count; ++field_index) {
    if (!is_field_selected[field_index]) continue;
    batch.arrays[field_index] = simplify_array(rows.column(has_every_field ? field_index : selected_count++));
  }
}

// The integers of a pandas Period count hours, days or other units, and would be read as milliseconds.
void reject_period_fields(const Table& table, const arrow::Schema& schema) {
  for (const auto& field : schema.fields()) {
    if (!field->HasMetadata() || field->metadata()->Get("ARROW:extension:name").ValueOr("") != "pandas.period")
      continue;
    check_input(!table.is_field_selected[table.find_field(field->name()).value()],
                "field \"{}\" has the type pandas.period, which no column holds; convert it with dt.to_timestamp()",
                field->name());
  }
}

}  // namespace

bool has_job_output_metadata(const arrow::Schema& schema) {
  // A DataFrame's attrs are stored within the JSON value of the key "pandas".
  return schema.HasMetadata() && (schema.metadata()->Contains("tercet.job_id") ||
                                  schema.metadata()->Get("pandas").ValueOr("").contains(R"("tercet.job_id":)"));
}

FieldBatch make_sample(const std::shared_ptr<arrow::Schema>& schema, RecordBatchPointer rows) {
  if (!rows) rows = take_read_result(arrow::RecordBatch::MakeEmpty(schema));
  FieldBatch sample;
  fill_batch(*rows->Slice(0, kArrowChunkRowCount), std::vector<bool>(schema->num_fields(), true), schema->num_fields(),
             sample);
  return sample;
}

ChunkStream make_chunk_stream(const Table& table, uint64_t first_row_number,
                              std::move_only_function<RecordBatchPointer()> read_rows) {
  return [&table, row_number = first_row_number, read_rows = std::move(read_rows), rows = RecordBatchPointer(),
          offset = int64_t{0}]() mutable -> Chunk {
    for (; !rows || offset == rows->num_rows(); offset = 0) {
      rows = nullptr;  // Frees the previous batch first.
      rows = read_rows();
      if (!rows) return {};
      reject_period_fields(table, *rows->schema());
    }
    RecordBatchPointer slice = rows->Slice(offset, kArrowChunkRowCount);
    offset += slice->num_rows();
    row_number += slice->num_rows();
    return [&table, slice, first_row_number = row_number - slice->num_rows()](ChunkContext& context) {
      fill_batch(*slice, table.is_field_selected, table.stored_field_count, context.batch);
      context.batch.first_row_number = first_row_number;
      context.consume_batch();
      context.batch = {};
    };
  };
}

}  // namespace tercet
