#include "jobs/grouping/group_split.h"

#include <numeric>
#include <ranges>

namespace tercet {
namespace {

constexpr double kMaxLoadShare = 0.75;  // Of the load bound. The rest allows for sampling error.

struct SampledGroup {
  Row key;
  size_t first_index = 0;
  size_t key_count = 0;
  double row_count = 0;  // That the last round reads.
  bool is_split = false;
};

static_assert(sizeof(SampledGroup) <= kSplitBytesPerKey);

Row get_key(const SampledKeys& keys, size_t index) {
  return keys.words.subspan(index * keys.word_count, keys.word_count);
}

std::vector<SampledGroup> list_groups(const SampledKeys& keys) {
  std::vector<SampledGroup> groups;
  groups.reserve(keys.words.size() / keys.word_count);
  for (size_t index = 0; index < keys.words.size() / keys.word_count; ++index) {
    const Row key = get_key(keys, index).first(keys.group_word_count);
    if (groups.empty() || !std::ranges::equal(groups.back().key, key)) groups.push_back({key, index});
    ++groups.back().key_count;
    groups.back().row_count += keys.rows_per_key;
  }
  return groups;
}

double sum_row_counts(std::span<const SampledGroup> groups) {
  return std::ranges::fold_left(groups | std::views::transform(&SampledGroup::row_count), 0.0, std::plus());
}

// Assumes that one worker gets the largest parts.
bool keeps_load_bound(std::span<const SampledGroup> groups, Row splitters, const SplitPolicy& policy) {
  const size_t word_count = groups[0].key.size();
  std::vector<double> row_counts(splitters.size() / word_count + 1);
  for (const SampledGroup& group : groups) {
    row_counts[count_boundaries(splitters, word_count, [&](size_t word) { return group.key[word]; })] +=
        group.row_count;
  }
  std::ranges::sort(row_counts, std::greater());
  row_counts.resize(divide_rounding_up(row_counts.size(), policy.worker_count));
  return std::reduce(row_counts.begin(), row_counts.end()) <=
         kMaxLoadShare * std::max(policy.cap_row_count, 2 * sum_row_counts(groups) / policy.worker_count);
}

// Marks the largest groups until each other one is at most half of a part. Returns their number of keys.
size_t mark_split_groups(std::span<SampledGroup> groups, size_t part_count, const SplitPolicy& policy) {
  const double parts_per_worker = divide_rounding_up(part_count, policy.worker_count);
  double row_count = sum_row_counts(groups);
  size_t key_count = 0;
  std::ranges::sort(groups, std::greater(),
                    [](const SampledGroup& group) { return std::pair(group.key_count, group.first_index); });
  for (SampledGroup& group : groups | std::views::take(policy.max_word_count / groups[0].key.size())) {
    const double part_row_count = std::max(row_count / policy.worker_count, policy.cap_row_count) / parts_per_worker;
    if (group.key_count < 2 || group.row_count <= std::max(part_row_count / 2, policy.fetched_row_count)) break;
    group.is_split = true;
    key_count += group.key_count;
    row_count -= std::exchange(group.row_count, policy.fetched_row_count) - policy.fetched_row_count;
  }
  std::ranges::sort(groups, {}, &SampledGroup::first_index);
  return key_count;
}

}  // namespace

std::optional<uint32_t> GroupSplit::find_group(const Word* key) const {
  const size_t count = count_boundaries(group_keys, group_word_count, [key](size_t word) { return key[word]; });
  if (count == 0 || !std::ranges::equal(get_group_key(count - 1), Row(key, group_word_count))) return std::nullopt;
  return count - 1;
}

std::optional<GroupRanges> split_large_groups(const SampledKeys& keys, Row splitters, size_t part_count,
                                              const SplitPolicy& policy) {
  if (part_count < 2) return std::nullopt;
  std::vector<SampledGroup> groups = list_groups(keys);
  if (keeps_load_bound(groups, splitters, policy)) return std::nullopt;
  const size_t split_key_count = mark_split_groups(groups, part_count, policy);
  if (split_key_count == 0) return std::nullopt;

  GroupRanges ranges;
  GroupSplit split{.group_word_count = static_cast<uint32_t>(keys.group_word_count),
                   .row_share = static_cast<double>(split_key_count * keys.word_count) / keys.words.size()};
  const size_t task_count = std::min({part_count, split_key_count, policy.max_word_count / keys.word_count + 1});
  const double part_row_count = sum_row_counts(groups) / part_count;
  double row_count = 0;
  size_t part_index = 0;
  size_t split_key_index = 0;
  for (const SampledGroup& group : groups) {
    const size_t index = std::min<size_t>((row_count + group.row_count / 2) / part_row_count, part_count - 1);
    if (std::exchange(part_index, index) < index && row_count > 0) ranges.splitters.append_range(group.key);
    row_count += group.row_count;
    if (!group.is_split) continue;
    split.group_keys.append_range(group.key);
    for (size_t offset = 0; offset < group.key_count; ++offset, ++split_key_index) {
      if (split_key_index * task_count / split_key_count > split.splitters.size() / keys.word_count)
        split.splitters.append_range(get_key(keys, group.first_index + offset));
    }
  }
  ranges.split = std::move(split);
  return ranges;
}

}  // namespace tercet
