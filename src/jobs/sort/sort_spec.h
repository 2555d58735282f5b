#pragma once

#include "planning/plan.h"
#include "protocol/export_reuse.h"
#include "record/term.h"

namespace tercet {

enum class UnmatchedPolicy : uint8_t { kFail, kDrop, kKeep };

// What is particular to one job of a sort.
struct SortOutput {
  JobIndex job = 0;
  std::string where;
  UnmatchedPolicy unmatched_policy = UnmatchedPolicy::kFail;
  // See RetractionCanceller. Set for the folding of a link log, whose devices still count as isolated.
  bool keeps_last_pair = false;
  bool has_rank = false;
};

// The rows that an incremental sort skips, since its previous export has them: those of the ingests up to `sequence`
// whose time bin starts on one of `days`, outside the gaps.
struct KeptRows {
  uint64_t sequence = 0;
  std::vector<DayIndex> days;            // Ascending.
  std::vector<uint32_t> position_words;  // For each word of a position, its index in a TermBlock.
  GapBounds gap_bounds;
};

// One shuffle and one local sort, in terms of words. It takes the records that any of its outputs selects.
//
// A *sort record* is the dataset's words in the order in which they are compared: the terms of `partition_by`, the key,
// the other output columns, for `net` the remaining columns, and the sign. If the outputs' filters differ, their other
// words follow.
struct SortSpec {
  std::vector<SortOutput> outputs;
  std::vector<uint32_t> source_words;  // For each word of a sort record, its index in a TermBlock of `terms`.
  std::vector<WordBounds> bounds;      // For each word of a sort record.
  uint32_t key_word_count = 0;
  std::vector<uint32_t> output_words;  // For each word of an output record less its rank, its index in the sort record.
  bool is_net = false;
  TermSet terms;                          // Only the scans need it.
  std::vector<uint32_t> partition_words;  // Like output_words. They precede the output record in a part's row.
  std::optional<KeptRows> kept_rows;      // Set if there are gaps. Needs a single output.
  bool extends_export = false;            // Whether its parts are added to kept files.

  // Returns the job that names the sort's partitions.
  JobIndex get_first_job() const { return outputs.front().job; }
  size_t get_word_count() const { return source_words.size(); }
  // Returns the number of leading words of a sort record that hold the terms.
  size_t get_partition_word_count() const {
    return partition_words.empty() ? 0 : std::ranges::max(partition_words) + 1;
  }
  std::vector<JobIndex> list_jobs() const;
  std::vector<std::string> list_filters() const;
  bool has_different_filters() const;
  // Returns bytes that are equal for sorts with the same order and columns.
  Bytes encode_order() const;
  // Returns the bounds of the words that are compared with the splitters: the sort record, then a pseudo-random
  // position that spreads identical records over ranges. `net` has no position, since equal records must meet.
  std::vector<WordBounds> list_routing_bounds() const;
};

inline constexpr Word kMaxPosition = UINT32_MAX;

struct SortJob {
  SortSpec spec;  // Has one output.
  PartLayout layout;
  bool has_filter = false;  // Its own or the batch's.
  bool has_spare_round = false;
  double scanned_share = 1;
};

inline constexpr uint32_t kSortRoundCount = 2;

// Throws kInvalidInput naming the field.
SortJob parse_sort_job(const JobSpec& job, const DatasetProfile& dataset);

// Returns the sort that serves all `jobs` and `added_job`, which have one order, or nullopt if they cannot share one.
std::optional<SortSpec> merge_sort_jobs(std::span<const SortJob> jobs, const SortJob& added_job,
                                        const DatasetProfile& dataset);

}  // namespace tercet
