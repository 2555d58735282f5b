// Chooses the percentiles groups that are too large for one task. Ranges of their values go to the `pieces` round.
#pragma once

#include "jobs/grouping/grouping_spec.h"

namespace tercet {

struct GroupSplit {
  uint32_t group_word_count = 0;
  std::vector<Word> group_keys;  // Ascending.
  std::vector<Word> splitters;   // The ascending item keys that divide those groups' rows among the tasks.
  double row_share = 0;          // Of those groups, in the sample.

  size_t get_group_count() const { return group_keys.size() / group_word_count; }
  Row get_group_key(size_t index) const { return Row(group_keys).subspan(index * group_word_count, group_word_count); }
  // Returns the index of the group with which `key` starts, if that is split.
  std::optional<uint32_t> find_group(const Word* key) const;
};

// The report of the sample round.
struct GroupRanges {
  std::vector<Word> splitters;  // Of the parts.
  std::optional<GroupSplit> split;
};

struct SplitPolicy {
  uint32_t worker_count = 1;
  double cap_row_count = 0;      // The rows that fit a worker's memory cap.
  double fetched_row_count = 0;  // The most rows of a split group that the last round reads.
  uint64_t max_word_count = 0;   // Of each list in a GroupSplit.
};

// Equally spaced item keys of a sorted sample.
struct SampledKeys {
  Row words;
  size_t word_count = 0;
  size_t group_word_count = 0;
  double rows_per_key = 0;
};

inline constexpr size_t kSplitBytesPerKey = 48;  // The memory of split_large_groups.

// Returns ranges for up to `part_count` tasks per round, or nullopt if `splitters` keep the load bound or no group is
// large enough to be split.
std::optional<GroupRanges> split_large_groups(const SampledKeys& keys, Row splitters, size_t part_count,
                                              const SplitPolicy& policy);

}  // namespace tercet
