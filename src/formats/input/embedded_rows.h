// Cloud services wrap a collector's rows, as strings, in JSON or in another table. These functions copy the rows to a
// temporary file, one to a line, which is then read as delimited text without a header.
#pragma once

#include "formats/input/byte_stream.h"
#include "formats/input/dialect.h"
#include "formats/input/input_files.h"
#include "formats/input/options.h"
#include "formats/input/table.h"

namespace tercet {

struct EmbeddedRows {
  std::string_view field_name;  // That held them.
  TextLayout layout;
  std::shared_ptr<ByteStream> stream;  // Null if there is no row.
};

// Each returns nothing, and consumes no input, unless the input wraps rows and `options` do not ask for them as text.
std::optional<EmbeddedRows> extract_json_rows(ByteStream& stream, const InputFile& file, const InputOptions& options);
std::optional<EmbeddedRows> extract_table_rows(Table& table, const InputFile& file, const InputOptions& options);

// Returns the entries as JSON Lines if `stream` has pages of Google Cloud's VPC flow logs, and otherwise `stream`.
std::shared_ptr<ByteStream> unwrap_json_records(std::shared_ptr<ByteStream> stream, const InputOptions& options);

}  // namespace tercet
