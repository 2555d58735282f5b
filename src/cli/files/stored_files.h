// Decides from the file registry which records of input files are stored. What cannot be decided throws kInvalidInput.
#pragma once

#include "cli/files/ingest_digests.h"
#include "client/registry_view.h"
#include "formats/input/options.h"

namespace tercet {

// Calls read_new_records of its argument.
using FileReader = std::function<void(DigestingReader&)>;

struct SkippedFiles {
  std::vector<RegistryEntry> entries;  // These spare later calls from reading the files.
  std::set<std::string> notes;         // On the records that are omitted because another path had them.
};

// Removes the `files` without new records, and sets `records` and `stored_record_count` of the others. Reads only the
// files whose status the registry does not know. `read_new_files`, if set, makes the first read of the files if all
// have unknown paths.
SkippedFiles remove_stored_files(std::vector<TrackedFile>& files, RegistryView& registry, InputOptions options,
                                 size_t thread_count, const FileReader& read_new_files);

// Requires that none of `files`, whose `records` are set, has grown from a file whose records the dataset has.
void check_files_not_grown(std::span<TrackedFile> files, RegistryView& registry, const InputOptions& options,
                           size_t thread_count);
// For an ingest that stores the whole files anyway. Requires that it repeats no forgotten one with the same ID.
void check_batch_not_forgotten(std::span<TrackedFile> files, RegistryView& registry, const std::string& ingest_id);
// For such an ingest. Sets `repeated_checksum`.
void find_repeated_versions(std::span<TrackedFile> files, const RegistryView& registry, const InputOptions& options);

// Returns the entries for the ingest of `files`, which one of the functions above has compared with `registry`.
// `is_selection` says that remove_stored_files, and not the user, chose them or the files that they replace.
std::vector<RegistryEntry> list_new_entries(std::span<TrackedFile> files, const RegistryView& registry,
                                            const std::string& ingest_id, bool is_selection);

}  // namespace tercet
