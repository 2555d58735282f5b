// The canonical form of a job, by which a batch finds the work that an earlier one has kept.
#pragma once

#include "planning/job.h"
#include "record/record_extent.h"

namespace tercet {

// Hashes the job's kind, its seed, the fields that are particular to its kind, the terms that those resolve to in
// `schema`, and the tables of those terms.
uint64_t hash_job_fields(const Schema& schema, const JobSpec& job);

// The conjunction of a job's filter and its batch's, reduced for each day: a time comparison is removed if the day
// decides it. So a moving window has the same hash on each day that it contains in full.
class DayFilter {
 public:
  // Throws kInvalidInput unless the filters are valid for `schema`.
  // `word_bounds`, unless empty, hold for all records. Their durations let more days decide a bound on `end_time`.
  DayFilter(const Schema& schema, const JobSpec& job, std::span<const WordBounds> word_bounds = {});

  // Filters with equal hashes select the same records of `day`. Returns nullopt if the day's times exclude them all.
  std::optional<uint64_t> find_hash(DayIndex day) const { return std::prev(hashes_.upper_bound(day))->second; }
  const std::map<DayIndex, std::optional<uint64_t>>& get_hashes() const { return hashes_; }
  // Returns the days that have a hash, with `sequences`.
  RecordExtent list_selected_cells(SequenceRange sequences = kAllSequences) const;

 private:
  std::map<DayIndex, std::optional<uint64_t>> hashes_;  // Each applies up to the next day with an entry.
};

}  // namespace tercet
