#include "planning/time_pruning.h"

#include "record/filter.h"
#include "record/filter_graph.h"
#include "storage/block_packer.h"

namespace tercet {

WordBounds TimePruner::get_filter_bounds(const std::string& where, std::string_view field) {
  if (const auto entry = filter_bounds_.find(where); entry != filter_bounds_.end()) return entry->second;
  try {
    if (const std::optional<uint32_t> time_word = find_time_word(dataset_.schema))
      return filter_bounds_[where] = compute_filter_bounds(dataset_.schema, where, *time_word);
    validate_filter(dataset_.schema, where);
    return filter_bounds_[where] = WordBounds();
  } catch (const Error& error) {
    throw_error(error.get_code(), "{}: {}", field, error.what());
  }
}

WordBounds TimePruner::get_job_bounds(const JobSpec& job) {
  const WordBounds own = get_filter_bounds(job.where, "field \"where\"");
  const WordBounds batch = get_filter_bounds(job.batch_where, "the batch's field \"where\"");
  return {std::max(own.minimum, batch.minimum), std::min(own.maximum, batch.maximum)};
}

Word TimePruner::find_earliest_boundary(const JobSpec& job) const {
  FilterGraph graph;
  parse_filter(dataset_.schema, job.where, graph);
  parse_filter(dataset_.schema, job.batch_where, graph);
  const std::optional<uint32_t> time_word = find_time_word(dataset_.schema);
  Word time = UINT64_MAX;
  for (FilterNodeIndex index = 0; index < graph.get_node_count(); ++index) {
    const FilterNode& node = graph.get_node(index);
    if (node.operation != FilterNode::Operation::kSet || node.word != time_word) continue;
    const auto boundary = std::ranges::upper_bound(node.boundaries, Word{0});
    if (boundary != node.boundaries.end()) time = std::min(time, *boundary);
  }
  return time;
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
