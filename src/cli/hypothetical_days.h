#pragma once

#include "planning/manifest.h"
#include "planning/plan.h"

namespace tercet {

inline constexpr uint32_t kMaxHypotheticalDayCount = 3660;

// Spreads the records of a hypothetical dataset evenly over `day_count` UTC days. The last one contains the latest
// upper time bound of the jobs' filters, or else is today. By default, the first one contains their earliest lower
// bound. Returns no bucket if the dataset has no time column.
std::vector<TimeBucketProfile> build_day_buckets(const Manifest& manifest, const std::string& dataset_name,
                                                 const DatasetProfile& dataset, std::optional<uint32_t> day_count);

}  // namespace tercet
