// The rule that keeps an expiry from changing a job's answer silently.
#pragma once

#include "planning/job_kind.h"
#include "planning/time_pruning.h"

namespace tercet {

// Throws kInvalidInput, naming the remedies, if the job asks for something that an expiry has removed and does not set
// `allow_expired`. `pruner` is that of `dataset`.
void check_expiry(const JobSpec& job, const JobFamily& family, const DatasetProfile& dataset, TimePruner& pruner);

}  // namespace tercet
