// Compares an input file, whose `records` are set, with versions of files. What cannot be decided throws kInvalidInput.
#pragma once

#include "cli/files/tracked_file.h"
#include "client/registry_view.h"
#include "formats/input/options.h"

namespace tercet {

inline constexpr std::string_view kWholeFileRemedy = "ingest it alone with a new --batch-id and without --skip-stored";

using PrefixChecksums = std::map<uint64_t, uint64_t>;  // The checksum of a file's first records, by their count.

// Sets the value of each key of `checksums`.
void compute_prefix_checksums(const TrackedFile& file, const InputOptions& options, PrefixChecksums& checksums);

std::string describe_ingests(const FileVersion& version);

// The may_* functions compare only the counts and the sampled records, and so read no records.
bool may_start_with(const TrackedFile& file, const FileVersion& version);
bool may_be_start_of(const TrackedFile& file, const FileVersion& longer_version);

// Returns the longest of `predecessors` whose records are the first ones of `file`.
std::optional<RegistryMatch> find_stored_prefix(const TrackedFile& file, std::vector<RegistryMatch> predecessors,
                                                const InputOptions& options);

// Returns the longest untracked file whose records are the first, but not all, of `file`. Those that were retracted are
// added to its `predecessor_retraction_ids` instead, or refused with `skips_stored_files`. Only that includes undone
// ones.
std::optional<RegistryMatch> find_untracked_prefix(TrackedFile& file, RegistryView& registry, bool skips_stored_files,
                                                   const InputOptions& options);

// `file` does not start with the records of `version`, which was at its path. Requires that it has no sampled one.
void check_file_not_edited(TrackedFile file, const FileVersion& version, const InputOptions& options,
                           size_t thread_count);

// For a `file` that starts with the rows of `version`, although the record `record_number`, from 1, differs.
[[noreturn]] void refuse_changed_record(const TrackedFile& file, const FileVersion& version, uint64_t record_number);
// For a `file` that starts with the records of the retracted `version`. It may be the next snapshot, or a log that
// grew.
[[noreturn]] void refuse_retracted_prefix(const TrackedFile& file, const FileVersion& version);
// For a `file` that starts with the records of `version`, and may or may not be the same file.
[[noreturn]] void refuse_longer_file(const TrackedFile& file, const FileVersion& version,
                                     const std::string& stored_path);

}  // namespace tercet
