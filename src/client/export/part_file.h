// Describes one file of an export, wherever it is stored.
#pragma once

#include "base/feature_version.h"
#include "record/record_extent.h"
#include "sort/retraction_canceller.h"

namespace tercet {

inline constexpr FeatureVersion kContentHashVersion = 7;

struct PartFile {
  uint64_t record_count = 0;
  uint64_t size = 0;
  std::string partition;  // The file's subdirectory, such as "protocol_value=6/", or empty.
  SinceVersion<6> since_version_6;
  // Only an incremental export sets the members of version 6.
  std::vector<Word> partition_words;  // They order the partitions.
  uint64_t retraction_count = 0;
  uint64_t checksum = 0;
  std::string version;             // Changes if the file is written again.
  std::string source;              // Its current path, relative to the export's directory.
  bool has_late_rows = false;      // If so, it is only an input of merges; see late_rows.h.
  UnmatchedRetractions unmatched;  // Found while it was written.
  bool is_in_gap = false;          // If so, it replaces missing files of a kept day.
  // Both are in the order of ReuseRules::order_words. In a manifest, the first is cut to the shortest prefix that
  // exceeds the rows of the partition's previous file, and the second is omitted.
  std::vector<Word> lower_bound;
  std::vector<Word> last_row;
  SinceVersion<7> since_version_7;
  uint64_t content_hash = 0;  // Of read_content_hash, for any export to a file system. 0 if it is unknown.

  DayIndex get_day() const { return get_day_index(partition_words.at(0)); }
  // Returns the prefix of a position (see GapBounds) from which the file holds rows.
  std::vector<Word> get_position() const;
  // Such a file is not published under the index of its part.
  bool is_of_kept_day() const { return has_late_rows || is_in_gap; }
};

// A part is one file, or in a partitioned export one file for each partition that it has rows of.
using PartFiles = std::vector<PartFile>;
uint64_t sum_part_files(const PartFiles& files, uint64_t PartFile::* member);

// The rows of `added` must not precede those of `total`.
void add_unmatched_retractions(UnmatchedRetractions& total, const UnmatchedRetractions& added);

}  // namespace tercet
