// The registry of job kinds. A new kind needs an entry in job_kinds.cpp and its schema in docs/reference/openapi.json.
#pragma once

#include "planning/job_kind.h"
#include "planning/manifest.h"

namespace tercet {

const std::vector<JobKind>& list_job_kinds();
// Returns the fields that every kind has, apart from `kind` and `dataset`.
std::vector<JobField> list_common_job_fields();

// Throws kInvalidInput for an unknown `name`.
const JobKind& get_job_kind(std::string_view name);
// Parses a manifest of the registered kinds.
Manifest parse_manifest(const Json& document, uint64_t default_seed = 0);

// Returns `value` without JSON's quotes and brackets.
std::string format_result_value(const Json& value);

}  // namespace tercet
