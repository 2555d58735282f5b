// Decides whether `--replace` exchanges whole files. What cannot be decided throws kInvalidInput.
#pragma once

#include "cli/files/tracked_file.h"
#include "client/registry_view.h"
#include "formats/input/options.h"

namespace tercet {

// Returns the entry that describes the ingest of several `files` that --skip-stored selected.
RegistryEntry make_selection_entry(std::span<const TrackedFile> files, const std::string& ingest_id);
// Returns whether the ingest has that entry. It follows check_replaced_files.
bool has_selection_entry(const std::string& replaced_id, const RegistryView& registry);

// Requires that replacing the ingest `replaced_id` by `files` neither removes other files nor stores rows twice. It
// follows check_files_not_grown or check_batch_not_forgotten.
void check_replaced_files(std::span<const TrackedFile> files, RegistryView& registry, const std::string& dataset,
                          const std::string& replaced_id, const InputOptions& options);

}  // namespace tercet
