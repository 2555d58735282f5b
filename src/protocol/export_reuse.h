// What an exporting client and the leader tell each other about an incremental sort, which keeps files of the previous
// export in its directory. A file's *day* is that on which its first partition, a time bin, starts.
#pragma once

#include <map>
#include <ranges>

#include "record/record_extent.h"

namespace tercet {

// A row's *position* is its partition's words, followed by its own words in the order of ReuseRules::order_words. A
// *gap* is an interval of positions whose files are missing. This list has each gap's inclusive start and exclusive
// end, which are prefixes of positions, in ascending order.
using GapBounds = std::vector<std::vector<Word>>;

// Bounds the size of a submission and of a stage's parameters.
inline constexpr size_t kMaxGapWordCount = 4096;

inline size_t count_gap_words(const GapBounds& bounds) { return std::ranges::distance(std::views::join(bounds)); }

// A day for which an export has files or unmatched retractions.
struct ExportedDay {
  DayIndex day = 0;
  int64_t selected_count = 0;  // The sum of the signs of its input outside the gaps.
  bool is_intact = true;       // Whether each of its files outside the gaps is reachable and unchanged.
  bool accepts_late_rows = true;
  GapBounds gap_bounds;
};

struct PreviousExport {
  std::string export_id;
  std::string origin;  // See ReuseRules.
  std::vector<ExportedDay> days;
};

using PreviousExports = std::map<std::string, PreviousExport>;  // By job name.

enum class UnmatchedAction : uint8_t { kNone, kFail, kDrop, kKeep };

// The job's parts lack the rows that the previous export has for `kept_days`, except in the gaps. So their other rows
// of those days are *late rows*, which the export merges into the kept files.
struct ReuseRules {
  // Identifies the job and its snapshot. The client only stores it for the next export. Empty while the job runs.
  std::string origin;
  std::string previous_export_id;
  std::vector<DayIndex> kept_days;    // Ascending.
  std::vector<uint32_t> order_words;  // All words of a file's row, as they are compared. Empty if they do not suffice.
  // Unless it is kNone, the job has `net`, but its parts keep each retraction that cancels none of their own rows.
  UnmatchedAction unmatched_action = UnmatchedAction::kNone;
  GapBounds gap_bounds;

  bool is_kept_day(DayIndex day) const { return std::ranges::binary_search(kept_days, day); }
};

// Makes the leader plan the job again, with this description of `days`.
struct LostDays {
  std::string job_id;
  std::string export_id;
  std::vector<ExportedDay> days;
};

}  // namespace tercet
