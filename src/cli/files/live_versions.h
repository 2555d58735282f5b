// Counts how often a dataset has the first records of a file: its ingests of them, minus its retractions.
#pragma once

#include "cli/files/retractions.h"

namespace tercet {

using RecordRange = std::pair<uint64_t, uint64_t>;  // Indexes, without the end.

class StoredCounts {
 public:
  // Those of `versions` with `prefix_checksums` are starts of the file. `versions` are the oldest first, and their
  // retractions must be fetched.
  StoredCounts(std::span<const RegistryMatch> versions, const std::set<uint64_t>& prefix_checksums,
               const RegistryView& registry);

  // Both of these cover the first `record_count` records.
  int64_t get_min_count(uint64_t record_count) const;
  std::vector<RecordRange> list_removed_ranges(uint64_t record_count) const;
  // Returns the index after the last record that the dataset has.
  uint64_t get_live_end() const;
  // Returns whether the counts include `retraction`, a result of fetch_later_retractions.
  bool has_retraction(const FileVersion& retraction) const { return attributor_.is_attributed(retraction); }

 private:
  void add_range(RecordRange range, int64_t count);
  void add_ingests(std::span<const RegistryMatch> prefixes);
  void add_events(std::span<const RegistryMatch> prefixes);
  void add_diverged_retractions(std::span<const RegistryMatch> versions, const std::set<uint64_t>& prefix_checksums);

  RetractionAttributor attributor_;
  std::map<uint64_t, int64_t> changes_;  // Of the count, by record index.
};

// Considers only the ingest of `match` and the last retraction, so a duplicate may be live.
bool is_removed_version(const RegistryMatch& match, const RegistryView& registry);

// Treats the records of `version` as the file. `versions` are its list_related_versions, or some of them.
StoredCounts count_version_records(const FileVersion& version, std::span<const RegistryMatch> versions,
                                   const RegistryView& registry);

}  // namespace tercet
