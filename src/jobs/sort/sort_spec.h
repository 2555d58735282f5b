#pragma once

#include "planning/plan.h"

namespace tercet {

enum class UnmatchedPolicy : uint8_t { kFail, kDrop, kKeep };

// A sort job in terms of words. A *sort record* is the dataset's words in the order in which they are compared: the
// key, the other output columns, for `net` the remaining columns, and the sign.
struct SortSpec {
  JobIndex job = 0;
  std::string where;
  std::vector<uint32_t> source_words;  // For each word of a sort record, its index in the dataset's record.
  std::vector<WordBounds> bounds;      // For each word of a sort record.
  uint32_t key_word_count = 0;
  std::vector<uint32_t> output_words;  // For each word of an output record less its rank, its index in the sort record.
  bool is_net = false;
  UnmatchedPolicy unmatched_policy = UnmatchedPolicy::kFail;
  bool has_rank = false;

  size_t get_word_count() const { return source_words.size(); }
  // Returns the bounds of the words that are compared with the splitters: the sort record, then a pseudo-random
  // position that spreads identical records over ranges. `net` has no position, since equal records must meet.
  std::vector<WordBounds> list_routing_bounds() const;
};

inline constexpr Word kMaxPosition = UINT32_MAX;

struct SortJob {
  SortSpec spec;
  PartLayout layout;
};

// Throws kInvalidInput naming the field.
SortJob parse_sort_job(const JobSpec& job, const DatasetProfile& dataset);

}  // namespace tercet
