// Decides whether a dataset may have the rows of a Delta Lake file from other files of its table.
#pragma once

#include "cli/files/tracked_file.h"
#include "client/registry_view.h"
#include "formats/input/options.h"

namespace tercet {

// Returns the `files` that may repeat rows of a file that their table has removed, and whose records the dataset has.
// It follows fetch_versions.
std::set<const TrackedFile*> find_files_with_stored_sources(std::span<const TrackedFile> files, RegistryView& registry,
                                                            const InputOptions& options);
// Each of `files` is at a new path, and has the records of a stored file. Requires that its table has no more current
// files with those records than were stored.
void check_reloaded_copies(std::span<const TrackedFile* const> files, RegistryView& registry);
// Returns the entries that keep the log's statistics of `files` beyond its cleanup.
std::vector<RegistryEntry> list_range_entries(std::span<const TrackedFile> files);
// Returns whether `file` may have rows of any stored file, including one that the log no longer names.
bool may_have_unknown_sources(const TrackedFile& file, const RegistryView& registry);
[[noreturn]] void refuse_moved_rows(const TrackedFile& file);

}  // namespace tercet
