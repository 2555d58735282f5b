// Release 0.4.0 kept only the last version of a file, and no list of retractions. What it overwrote is derived from the
// digests of the remembered ingests.
#pragma once

#include "cli/files/tracked_file.h"
#include "client/registry_view.h"
#include "formats/input/options.h"

namespace tercet {

// `file` starts with each of `matches`, and the registry shows all records of the longest, `version`, as live. Returns
// whether an undo or a retraction that the registry lacks may have removed some.
bool may_hide_removal(const TrackedFile& file, const FileVersion& version, std::span<const RegistryMatch> matches,
                      RegistryView& registry, const InputOptions& options);
// Returns whether a live ingest that has no version in `history` has stored the records of `version`.
bool has_listed_duplicate(const FileVersion& version, std::span<const RegistryMatch> history, RegistryView& registry);
// As for may_hide_removal, but the registry shows some as removed. Returns whether a duplicate that it lacks may have
// them.
bool may_hide_duplicate(const TrackedFile& file, const FileVersion& version, std::span<const RegistryMatch> matches,
                        RegistryView& registry);

}  // namespace tercet
