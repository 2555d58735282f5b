// Turns Arrow record batches into a table's sample and chunks.
#pragma once

#include <arrow/type_fwd.h>

#include "formats/input/table.h"

namespace tercet {

using RecordBatchPointer = std::shared_ptr<arrow::RecordBatch>;

inline constexpr int64_t kArrowChunkRowCount = 8192;

// Returns true if `schema` has the metadata that read_output adds.
bool has_job_output_metadata(const arrow::Schema& schema);

// `rows` is null for an empty table.
FieldBatch make_sample(const std::shared_ptr<arrow::Schema>& schema, RecordBatchPointer rows);

// Cuts the batches that `read_rows` returns into chunks.
ChunkStream make_chunk_stream(const Table& table, uint64_t first_row_number,
                              std::move_only_function<RecordBatchPointer()> read_rows);

}  // namespace tercet
