// Compares an input file, whose `records` are set, with versions of files. What cannot be decided throws kInvalidInput.
#pragma once

#include "catalog/dataset_upload.h"
#include "cli/files/tracked_file.h"
#include "formats/input/options.h"

namespace tercet {

using PrefixChecksums = std::map<uint64_t, uint64_t>;  // The checksum of a file's first records, by their count.

// Sets the value of each key of `checksums`.
void compute_prefix_checksums(const TrackedFile& file, const InputOptions& options, PrefixChecksums& checksums);

std::string describe_ingests(const FileVersion& version);

// These two compare only the counts and the sampled records, and so read no records.
bool may_start_with(const TrackedFile& file, const FileVersion& version);
bool may_be_start_of(const TrackedFile& file, const FileVersion& longer_version);

// Returns the longest of `predecessors` whose records are the first ones of `file`.
std::optional<RegistryMatch> find_stored_prefix(const TrackedFile& file, std::vector<RegistryMatch> predecessors,
                                                const InputOptions& options);

// `file` does not start with the records of `version`. Requires that it has not grown from it in another order.
void check_rows_not_inserted(TrackedFile file, const FileVersion& version, const InputOptions& options,
                             size_t thread_count);

}  // namespace tercet
