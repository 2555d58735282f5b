// Decides from the file registry which records of input files are stored. What cannot be decided throws kInvalidInput.
#pragma once

#include "cli/files/ingest_digests.h"
#include "client/registry_view.h"
#include "formats/input/options.h"

namespace tercet {

// Calls read_new_records of its argument.
using FileReader = std::function<void(DigestingReader&)>;

// Removes the `files` without new records, and sets `records` and `stored_record_count` of the others. Reads only the
// files whose status the registry does not know. Returns the entries that spare later calls from reading the removed
// ones. `read_new_files`, if set, makes the first read of the files if all have unknown paths.
std::vector<RegistryEntry> remove_stored_files(std::vector<TrackedFile>& files, RegistryView& registry,
                                               const InputOptions& options, size_t thread_count,
                                               const FileReader& read_new_files);

// Requires that none of `files`, whose `records` are set, has grown from a file whose records the dataset has.
void check_files_not_grown(std::span<TrackedFile> files, RegistryView& registry, const InputOptions& options,
                           size_t thread_count);
// Sets `may_have_grown` instead, for an ingest that stores the whole files anyway.
void mark_grown_files(std::span<TrackedFile> files, RegistryView& registry);

// Returns the entries for the ingest of `files`, which one of the functions above has compared with `registry`.
std::vector<RegistryEntry> list_new_entries(std::span<TrackedFile> files, const RegistryView& registry,
                                            const std::string& ingest_id);

}  // namespace tercet
