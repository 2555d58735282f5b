#pragma once

#include <map>

#include "base/feature_version.h"
#include "record/block.h"

namespace tercet {

// Stands for the computed `end_time` where a time is identified by its word.
inline constexpr uint32_t kEndTimeWord = UINT32_MAX;
// A maximum for each secondary time (see storage/secondary_times.h), by its word.
using TimeMaxima = std::map<uint32_t, Word>;

void merge_time_maxima(TimeMaxima& maxima, const TimeMaxima& other);

// Statistics of a set of records, built at ingest for the planner and the expiry check. They ignore signs.
struct RecordSummary {
  std::vector<WordBounds> bounds;       // Per word; empty until a block is added.
  std::vector<Bytes> column_registers;  // Per column: a HyperLogLog of its values; empty for u8, u16 and timestamp.
  Bytes pair_registers;                 // A HyperLogLog of the unordered pairs of the first two columns.
  SinceVersion<7> since_version_7;
  TimeMaxima max_lags;       // By how many milliseconds a secondary time exceeds its record's time.
  TimeMaxima skipped_times;  // Of the input records that were below the watermark. No other field covers them.

  // Returns the summary, without bounds, of a hypothetical link log with these distinct counts.
  static RecordSummary assume_graph(double device_count, double link_count);

  void add_block(const Schema& schema, BlockView& block);
  void merge_summary(const RecordSummary& other);
  // For the summary of an earlier or later schema of the same dataset: adds the defaults, or removes the later columns.
  void convert_to_schema(const Schema& schema);
  // Estimates the number of distinct values in the union of `column_indexes`, which have one type. The standard
  // error is about 5%. Returns infinity for a column without registers.
  double estimate_value_count(std::span<const size_t> column_indexes) const;
  // Returns infinity if the first two columns cannot form a link.
  double estimate_pair_count() const;
};

}  // namespace tercet
