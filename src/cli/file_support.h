// Loading Arrow's libraries would slow every small job. So `tercet-core` is linked without them, and replaces itself
// by `tercet-files`, which has every command, when it needs a file format.
#pragma once

#include "cli/files/job_rows.h"
#include "cli/files/result_table.h"
#include "client/exporter.h"

namespace tercet {

struct FileSupport {
  void (*validate_output_format)(std::string_view name);
  decltype(tercet::export_batch)* export_batch;
  decltype(tercet::check_batch_exports)* check_batch_exports;
  decltype(tercet::read_published_options)* read_published_options;
  decltype(tercet::describe_previous_exports)* describe_previous_exports;
  decltype(tercet::print_stored_rows)* print_stored_rows;
  decltype(tercet::print_streamed_rows)* print_streamed_rows;
  decltype(tercet::encode_parquet_table)* encode_parquet_table;
};

// In `tercet-core` this runs the command line again in `tercet-files`, so what precedes it must be idempotent.
const FileSupport& load_file_support();

}  // namespace tercet
