#pragma once

#include "client/export/store.h"

namespace tercet {

// Returns the store for a target whose directory is s3://BUCKET/PREFIX.
std::unique_ptr<ExportStore> open_bucket_store(ExportTarget target);

}  // namespace tercet
