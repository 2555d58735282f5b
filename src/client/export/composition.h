// Composes an incremental export from the previous export's kept files and the job's staged parts. It performs no I/O.
#pragma once

#include "client/export/manifest.h"
#include "client/export/merge_task.h"

namespace tercet {

// Equal for two tasks that have the same result.
std::string get_merge_key(const MergeSpec& merge);
using MergeResults = std::map<std::string, MergeResult>;  // By key.

struct Composition {
  std::vector<ExportedDay> lost_days;  // Kept days that must be sorted again, in part or in full.
  std::vector<MergeSpec> pending_merges;
  std::optional<ExportContent> content;  // Present if both are empty.
};

// `job` is in kPublishing, and `sites` have all its parts. Throws if the job must fail.
Composition compose_export(const PartListing& job, const std::vector<DirectorySite>& sites,
                           const Json& previous_manifest, const MergeResults& results);

}  // namespace tercet
