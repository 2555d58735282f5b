#include "cli/hypothetical_days.h"

#include "planning/time_pruning.h"
#include "storage/block_packer.h"

namespace tercet {
namespace {

constexpr Word kEpochWord = Word{1} << 63;
constexpr Word kDayMilliseconds = 86'400'000;

// Returns 0 for a time before 1970.
DayIndex get_clamped_day(Word time) { return get_day_index(std::max(time, kEpochWord)); }

}  // namespace

std::vector<TimeBucketProfile> build_day_buckets(const Manifest& manifest, const std::string& dataset_name,
                                                 const DatasetProfile& dataset, std::optional<uint32_t> day_count) {
  if (!find_time_word(dataset.schema)) return {};
  constexpr WordBounds kAllTimes;
  WordBounds named_bounds = kEmptyBounds;
  Word open_minimum = 0;  // The latest start of a range without an end.
  TimePruner pruner(dataset);
  for (const JobSpec& job : manifest.jobs) {
    if (job.dataset != dataset_name) continue;
    try {
      const WordBounds bounds = pruner.get_job_bounds(job);
      if (bounds.minimum > bounds.maximum) continue;
      if (bounds.minimum != kAllTimes.minimum) named_bounds.minimum = std::min(named_bounds.minimum, bounds.minimum);
      if (bounds.maximum != kAllTimes.maximum) {
        named_bounds.maximum = std::max(named_bounds.maximum, bounds.maximum);
      } else if (bounds.minimum != kAllTimes.minimum) {
        open_minimum = std::max(open_minimum, bounds.minimum);
      }
    } catch (const Error&) {
      continue;  // The planner reports the invalid filter.
    }
  }
  const Word end_time =
      named_bounds.maximum != kEmptyBounds.maximum ? named_bounds.maximum : kEpochWord + get_unix_milliseconds();
  const int64_t last_day = get_clamped_day(std::max(end_time, open_minimum));
  const int64_t bucket_count = day_count.value_or(
      std::clamp<int64_t>(last_day - get_clamped_day(named_bounds.minimum) + 1, 1, kMaxHypotheticalDayCount));
  std::vector<TimeBucketProfile> buckets;
  for (int64_t index = 0; index < bucket_count; ++index) {
    const Word start_time = kEpochWord + (last_day - bucket_count + 1 + index) * kDayMilliseconds;
    buckets.push_back({{start_time, start_time + kDayMilliseconds - 1}, (dataset.record_count + index) / bucket_count});
  }
  return buckets;
}

}  // namespace tercet
