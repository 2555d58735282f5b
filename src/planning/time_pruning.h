// The times that jobs' filters can select, in the word that find_time_word returns.
#pragma once

#include "planning/plan.h"
#include "record/filter_bounds.h"

namespace tercet {

// Parses each distinct filter of one dataset once.
class TimePruner {
 public:
  // `dataset` must outlive this object.
  explicit TimePruner(const DatasetProfile& dataset) : dataset_(dataset) {}

  // Returns the times that pass both a job's filter and its batch's. Throws kInvalidInput, naming the field, if a
  // filter is invalid. With `includes_expired`, a record may have a longer duration than any retained one.
  SelectedRanges get_selected_times(const std::string& where, const std::string& batch_where,
                                    bool includes_expired = false);
  WordBounds get_job_bounds(const JobSpec& job) { return get_selected_times(job.where, job.batch_where).get_bounds(); }
  // Returns the share of the dataset's records that a scan of `bounds` reads.
  double estimate_scanned_share(WordBounds bounds) const;

 private:
  const SelectedRanges& get_filter_times(const std::string& where, std::string_view field, bool includes_expired);

  const DatasetProfile& dataset_;
  std::map<std::pair<std::string, bool>, SelectedRanges> filter_times_;  // By `where` and `includes_expired`.
};

// Returns disjoint, ascending and non-empty intervals that cover `bounds`: at least one, unless they cover all times.
std::vector<WordBounds> merge_time_bounds(std::vector<WordBounds> bounds);

}  // namespace tercet
