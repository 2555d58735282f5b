// A *secondary time* is `end_time`, or a timestamp column other than the one that expiry compares with the watermark.
// That of an expired record can be above the watermark.
#pragma once

#include "record/summary.h"

namespace tercet {

inline constexpr FeatureVersion kSecondaryTimesVersion = 7;

// Updates `max_lags` and `skipped_times` with a block of an ingest's input, whose rows below `watermark` are skipped.
void add_secondary_times(RecordSummary& summary, const Schema& schema, BlockView& block, Word watermark);
// Returns upper bounds on the secondary times that the records of `summary` have if their time is below `watermark`.
// Without `max_lags`, as before kSecondaryTimesVersion, a column's lag is estimated from its bounds.
TimeMaxima compute_expired_times(const Schema& schema, const RecordSummary& summary, Word watermark);

}  // namespace tercet
