// Distinct counts from the exact net counts of the keys whose hash is at most a threshold.
// docs/internals/error-bounds.md derives the bound.
#pragma once

#include "sketch/bounds.h"
#include "sketch/key_sample.h"

namespace tercet {

// Returns the number of live keys from which a sample at `rate` meets `epsilon` with probability 1 - `delta`.
double compute_required_key_count(double rate, double epsilon, double delta);

// Returns the threshold of a new, independent sample that has the required live keys. If `is_last_attempt`, it has
// fewer with probability below 1e-9. Otherwise the threshold is lower, for a probability of about 1e-4.
uint64_t choose_max_hash(const KeySample& pilot, double epsilon, double delta, bool is_last_attempt);

// Returns a number of keys up to which choose_max_hash samples them all, unless its pilot errs by a factor of 1.5.
double get_max_unsampled_key_count(double epsilon, double delta);

// Returns the fraction of all keys that have a hash of at most `max_hash`.
double get_sampling_rate(uint64_t max_hash);

Estimate estimate_distinct_count(const KeySample& sample, double epsilon);

}  // namespace tercet
