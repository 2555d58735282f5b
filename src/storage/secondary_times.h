// A *secondary time* is `end_time`, or a timestamp column other than the one that expiry compares with the watermark.
// That of an expired record can be above the watermark.
#pragma once

#include "record/summary.h"

namespace tercet {

inline constexpr FeatureVersion kSecondaryTimesVersion = 7;

// Returns the columns' words that add_secondary_times reads, the first timestamp column's first.
std::vector<uint32_t> list_time_source_words(const Schema& schema);
bool has_second_timestamp(const Schema& schema);

// Updates `max_lags` and `skipped_times` with a block of an ingest's input, whose rows below `watermark` are skipped.
void add_secondary_times(RecordSummary& summary, const Schema& schema, BlockView& block, Word watermark);
// Returns upper bounds on the secondary times that the records of `summary` have if their time is below `watermark`.
TimeMaxima compute_expired_times(const Schema& schema, const RecordSummary& summary, Word watermark);
// The same, but no upper bound for a summary without `max_lags`, as before kSecondaryTimesVersion: it estimates each
// column's lag from its bounds. For a sample of records that no longer exist.
TimeMaxima estimate_expired_times(const Schema& schema, RecordSummary summary, Word watermark);
// Adds to `times`, of the records below `watermark`, those that the default of the added last column gives them.
TimeMaxima extend_expired_times(const Schema& schema, TimeMaxima times, Word watermark);

}  // namespace tercet
