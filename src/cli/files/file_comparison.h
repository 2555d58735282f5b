// Compares an input file, whose `records` are set, with versions of files. What cannot be decided throws kInvalidInput.
#pragma once

#include "cli/files/tracked_file.h"
#include "client/registry_view.h"
#include "formats/input/options.h"

namespace tercet {

inline constexpr std::string_view kWholeFileRemedy = "ingest it alone with a new --batch-id and without --skip-stored";

using PrefixChecksums = std::map<uint64_t, uint64_t>;  // The checksum of a file's first records, by their count.

// Sets the value of each key of `checksums`. With `is_negated`, the records have the opposite signs.
void compute_prefix_checksums(const TrackedFile& file, const InputOptions& options, PrefixChecksums& checksums,
                              bool is_negated = false);

std::string describe_ingests(const FileVersion& version);

// These two compare only the counts and the sampled records, and so read no records.
bool may_start_with(const TrackedFile& file, const FileVersion& version);
bool may_be_start_of(const TrackedFile& file, const FileVersion& longer_version);

// Returns those of `predecessors` whose records are the first ones of `file`, in the same order, except superseded
// ones.
std::vector<RegistryMatch> list_stored_prefixes(const TrackedFile& file, std::span<const RegistryMatch> predecessors,
                                                const RegistryView& registry, const InputOptions& options);
// Returns whether the first records of `file`, which `version` has, have the default in each column that was added
// since.
bool has_default_values(const TrackedFile& file, const FileVersion& version, const InputOptions& options);
// Returns the selected checksums of the first `record_count` records of `file`.
std::set<uint64_t> select_checksums(const TrackedFile& file, uint64_t record_count, const InputOptions& options,
                                    const std::function<bool(uint64_t)>& is_selected);

// Returns the longest untracked file whose records are the first, but not all, of `file`. With `skips_stored_files`
// it refuses one that was undone or retracted, and otherwise ignores it and adds to `predecessor_retraction_ids`.
std::optional<FileVersion> find_untracked_prefix(TrackedFile& file, RegistryView& registry, bool skips_stored_files,
                                                 const InputOptions& options);

// `file` does not start with the records of `version`, which was at its path. Requires that it has no sampled one.
void check_file_not_edited(TrackedFile file, const FileVersion& version, const InputOptions& options,
                           size_t thread_count);

// For a `file` that starts with the rows of `version`, although the record `record_number`, from 1, differs.
[[noreturn]] void refuse_changed_record(const TrackedFile& file, const FileVersion& version, uint64_t record_number);
// For a `file` that starts with the records of `version`, of which the dataset has none.
[[noreturn]] void refuse_removed_prefix(const TrackedFile& file, const FileVersion& version, bool is_retracted);
// For a `file` that starts with the records of `version`, and may or may not be the same file.
[[noreturn]] void refuse_longer_file(const TrackedFile& file, const FileVersion& version,
                                     const std::string& stored_path);

}  // namespace tercet
