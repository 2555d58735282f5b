#pragma once

#include "coordinator/jobs/batch_service.h"

namespace tercet {

// Validates the body of PUT /v1/batches/`batch_id`: a manifest, or a rerun or repair of one of `batches`.
BatchRequest parse_batch_request(BatchService& batches, const std::string& batch_id, const Json& body);

}  // namespace tercet
