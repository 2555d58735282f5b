#include "planning/time_pruning.h"

#include "record/filter.h"
#include "storage/block_packer.h"

namespace tercet {

const SelectedRanges& TimePruner::get_filter_times(const std::string& where, std::string_view field,
                                                   bool includes_expired) {
  const std::pair key(where, includes_expired);
  if (const auto entry = filter_times_.find(key); entry != filter_times_.end()) return entry->second;
  const auto word_bounds = includes_expired ? std::span<const WordBounds>() : std::span(dataset_.summary.bounds);
  try {
    if (const std::optional<uint32_t> time_word = find_time_word(dataset_.schema))
      return filter_times_[key] = compute_selected_ranges(dataset_.schema, where, *time_word, word_bounds);
    validate_filter(dataset_.schema, where);
    return filter_times_[key] = SelectedRanges();
  } catch (const Error& error) {
    throw_error(error.get_code(), "{}: {}", field, error.what());
  }
}

SelectedRanges TimePruner::get_selected_times(const std::string& where, const std::string& batch_where,
                                              bool includes_expired) {
  const SelectedRanges& job_times = get_filter_times(where, "field \"where\"", includes_expired);
  return intersect_ranges(job_times, get_filter_times(batch_where, "the batch's field \"where\"", includes_expired));
}

double TimePruner::estimate_scanned_share(WordBounds bounds) const {
  if (dataset_.time_buckets.empty() || dataset_.record_count == 0) return 1;
  uint64_t record_count = 0;
  for (const TimeBucketProfile& bucket : dataset_.time_buckets) {
    if (std::max(bucket.bounds.minimum, bounds.minimum) <= std::min(bucket.bounds.maximum, bounds.maximum))
      record_count += bucket.record_count;
  }
  return static_cast<double>(record_count) / dataset_.record_count;
}

std::vector<WordBounds> merge_time_bounds(std::vector<WordBounds> bounds) {
  constexpr WordBounds kAllTimes;
  std::erase_if(bounds, [](WordBounds interval) { return interval.minimum > interval.maximum; });
  if (bounds.empty()) return {{kAllTimes.maximum, kAllTimes.maximum}};
  std::ranges::sort(bounds, {}, &WordBounds::minimum);
  std::vector<WordBounds> merged = {bounds.front()};
  for (const WordBounds interval : bounds) {
    if (interval.minimum > merged.back().maximum) merged.push_back(interval);
    merged.back().maximum = std::max(merged.back().maximum, interval.maximum);
  }
  if (merged.front().minimum == kAllTimes.minimum && merged.front().maximum == kAllTimes.maximum) return {};
  return merged;
}

}  // namespace tercet
