// Decides whether the first records of a file may be omitted: the dataset must have them, from this file.
#pragma once

#include "cli/files/file_comparison.h"
#include "cli/files/retractions.h"

namespace tercet {

// The first records of a file, which earlier ingests have stored.
struct StoredPrefix {
  FileVersion version;  // The longest.
  // Those that were undone or retracted since, as ascending ranges of indexes without their ends.
  std::vector<std::pair<uint64_t, uint64_t>> removed_ranges;
  bool is_removal_exact = true;  // If not, the dataset may have some records of `removed_ranges`.
  bool is_retracted = false;
  bool may_be_of_other_file = false;

  bool is_removed() const;  // The dataset has none of the records.
};

// `matches` are the result of list_stored_prefixes for `predecessors`, whose retractions must be fetched. They are not
// empty.
StoredPrefix describe_stored_prefix(const TrackedFile& file, std::span<const RegistryMatch> predecessors,
                                    std::span<const RegistryMatch> matches, RegistryView& registry,
                                    RetractionIndex& retractions, const InputOptions& options);

// Requires that the dataset has all records of `prefix`, and that they are those of `file`.
void check_prefix_can_be_omitted(const TrackedFile& file, const StoredPrefix& prefix);

}  // namespace tercet
