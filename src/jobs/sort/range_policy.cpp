#include "jobs/sort/range_policy.h"

#include <algorithm>

namespace tercet {
namespace {

// Each part is an exported file. A small result gets kMinPartsPerWorker down to kMinPartRowCount rows, and more only
// with kMinPipelinedPartRowCount rows each. Parts are equal in rows, not in bytes, since IPv6 flows are twice the size
// of IPv4 flows; a worker's second part, from another region of the keys, evens that out.
constexpr uint64_t kMinPartsPerWorker = 2;
constexpr uint64_t kMinPipelinedPartRowCount = 65536;
constexpr uint64_t kPipelinedPartsPerSlot = 4;
// Every later night checks and links the files that an incremental sort adds, so they have this many rows if possible.
constexpr uint64_t kMinAddedPartRowCount = uint64_t{1} << 18;
// A smaller sort makes as many requests as one of this size, since their cost is then negligible.
constexpr uint64_t kMinChargedRowCount = uint64_t{1} << 24;
// Requests grow with the square of the cluster, so parts beyond one per slot must have this many times the rows.
constexpr uint64_t kOptionalRequestDivisor = 8;

// With a samples per worker, a load exceeds 1.5 times the mean with probability below exp(-0.094 a) by the Chernoff
// bound. The sizes of parts and ranges affect only scheduling and cache misses.
constexpr uint64_t kSamplesPerWorker = 1024;
constexpr uint64_t kSamplesPerPart = 128;
constexpr uint64_t kSamplesPerRange = 24;
// A larger sample, where the stored ones allow it, halves the memory that tasks reserve for its error.
constexpr uint64_t kPreferredSamplesPerPart = 512;

}  // namespace

RangeCounts RangePolicy::choose_range_counts(uint64_t row_count) const {
  const uint64_t max_requested_count = std::max(row_count, kMinChargedRowCount) / min_rows_per_request / worker_count;
  const uint64_t balanced_count =
      std::max(std::min(row_count / kMinPipelinedPartRowCount, kPipelinedPartsPerSlot * slot_count),
               std::min<uint64_t>(row_count / kMinPartRowCount, kMinPartsPerWorker * worker_count));
  uint64_t part_count =
      std::min(balanced_count, std::max<uint64_t>(max_requested_count / kOptionalRequestDivisor, slot_count));
  if (extends_export) part_count = std::min(part_count, row_count / kMinAddedPartRowCount);
  part_count = std::min(std::max(part_count, divide_rounding_up(row_count, rows_per_part)), max_requested_count);
  // The load bound, with a margin for sampling error.
  part_count = std::max(
      part_count, std::min<uint64_t>(worker_count, divide_rounding_up(row_count + row_count / 2, rows_per_memory_cap)));
  part_count = std::clamp<uint64_t>(part_count, 1, max_part_count);
  // Every thread, or else every worker, gets the same number of parts.
  if (const uint64_t unit = part_count >= slot_count ? slot_count : worker_count; part_count > unit) {
    part_count = std::min((part_count + unit / 2) / unit, max_part_count / unit) * unit;
  }
  const uint64_t ranges_per_part =
      std::max(std::min<uint64_t>(divide_rounding_up(row_count / part_count, rows_per_range), max_ranges_per_part),
               divide_rounding_up(min_ranges_per_worker, divide_rounding_up(part_count, worker_count)));
  return {static_cast<uint32_t>(part_count),
          static_cast<uint32_t>(std::min(ranges_per_part, max_range_count / part_count))};
}

RangeCounts RangePolicy::divide_parts(RangeCounts counts, uint64_t row_count, uint64_t part_count) const {
  const uint64_t min_row_count =
      std::max(min_rows_per_request * worker_count, extends_export ? kMinAddedPartRowCount : kMinPartRowCount);
  const uint64_t max_factor = std::min<uint64_t>(max_part_count, row_count / min_row_count) / counts.part_count;
  RangeCounts divided = counts;
  for (uint32_t factor = 2;
       factor <= std::min<uint64_t>(max_factor, counts.ranges_per_part) && divided.part_count < part_count; ++factor) {
    if (counts.ranges_per_part % factor == 0) divided = {counts.part_count * factor, counts.ranges_per_part / factor};
  }
  return divided;
}

uint64_t RangePolicy::count_required_samples(uint64_t row_count) const {
  const RangeCounts counts = choose_range_counts(row_count);
  return std::min(max_sample_count,
                  std::max({kSamplesPerWorker * std::min(counts.part_count, worker_count),
                            kSamplesPerPart * counts.part_count, kSamplesPerRange * counts.get_range_count()}));
}

uint64_t RangePolicy::choose_sample_count(uint64_t row_count) const {
  return std::clamp(kPreferredSamplesPerPart * choose_range_counts(row_count).part_count,
                    count_required_samples(row_count), max_sample_count);
}

}  // namespace tercet
