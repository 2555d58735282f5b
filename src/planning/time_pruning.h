// The times that jobs' filters can select, in the word that find_time_word returns.
#pragma once

#include "planning/plan.h"

namespace tercet {

// Parses each distinct filter of one dataset once.
class TimePruner {
 public:
  // `dataset` must outlive this object.
  explicit TimePruner(const DatasetProfile& dataset) : dataset_(dataset) {}

  // Returns bounds on the times that pass both the job's filter and its batch's. If no time does, `minimum` is above
  // `maximum`. Throws kInvalidInput, naming the field, if a filter is invalid.
  WordBounds get_job_bounds(const JobSpec& job);
  // Returns the earliest time at which a comparison in the job's filters changes its outcome, or UINT64_MAX.
  Word find_earliest_boundary(const JobSpec& job) const;
  // Returns the share of the dataset's records that a scan of `bounds` reads.
  double estimate_scanned_share(WordBounds bounds) const;

 private:
  WordBounds get_filter_bounds(const std::string& where, std::string_view field);

  const DatasetProfile& dataset_;
  std::map<std::string, WordBounds> filter_bounds_;
};

// Returns disjoint, ascending and non-empty intervals that cover `bounds`: at least one, unless they cover all times.
std::vector<WordBounds> merge_time_bounds(std::vector<WordBounds> bounds);

}  // namespace tercet
