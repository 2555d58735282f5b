#pragma once

#include "formats/output/record_writer.h"

namespace tercet {

// Like create_record_writer for Parquet, but writes `ip` and `ipv4` columns as strings.
std::unique_ptr<RecordWriter> create_text_address_writer(const Schema& schema, bool has_sign,
                                                         size_t trailing_column_count);

}  // namespace tercet
