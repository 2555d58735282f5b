#pragma once

#include "formats/output/record_writer.h"
#include "pages/output_column.h"

namespace tercet {

std::unique_ptr<RecordWriter> create_parquet_writer(const std::vector<OutputColumn>& columns, size_t word_count);

}  // namespace tercet
