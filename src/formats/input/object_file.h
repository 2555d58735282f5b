#pragma once

#include <arrow/io/interfaces.h>

#include "base/file.h"

namespace tercet {

// The status of a failed request. Arrow's readers do not use it for damaged input.
inline constexpr arrow::StatusCode kObjectErrorCode = arrow::StatusCode::ExecutionError;

// Opens the version of the object that input_paths.h reports.
std::shared_ptr<arrow::io::RandomAccessFile> open_object_file(const Path& url);

}  // namespace tercet
