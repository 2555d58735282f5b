// Binds a parsed manifest to the moment of its submission: relative times and stored tables.
#pragma once

#include "planning/manifest.h"
#include "planning/time_estimate.h"

namespace tercet {

// Returns those of `tables` that a job of `manifest` may name.
TableReferences select_named_tables(const Manifest& manifest, TableReferences tables);

// Returns the names of the stored tables in the fields and the own filter of a resolved job.
std::vector<std::string> list_stored_table_names(const JobSpec& job);

// Returns `manifest` with absolute times and table references in its filters, and with `stored_tables` among each job's
// tables. A job whose filter cannot be resolved becomes invalid. Deterministic.
Manifest resolve_manifest(Manifest manifest, const DatasetProfiles& datasets, int64_t now_unix_ms,
                          const TableReferences& stored_tables = {});

}  // namespace tercet
