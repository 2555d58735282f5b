// Loading Arrow's libraries would slow every small job. So `tercet-core` is linked without them, and replaces itself
// by `tercet-files`, which has every command, when it needs a file format.
#pragma once

#include "client/exporter.h"

namespace tercet {

struct FileSupport {
  void (*validate_output_format)(std::string_view name);
  decltype(tercet::export_batch)* export_batch;
  // `rows` is an array of objects that all have the members `columns`.
  std::string (*encode_parquet_table)(const std::vector<std::string>& columns, const Json& rows);
};

// In `tercet-core` this runs the command line again in `tercet-files`, so what precedes it must be idempotent.
const FileSupport& load_file_support();

}  // namespace tercet
