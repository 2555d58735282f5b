#include "coordinator/storage/compaction_planner.h"

#include <ranges>

#include "record/value.h"

namespace tercet {
namespace {

constexpr uint64_t kSmallSegmentRowCount = 16'384;
constexpr size_t kMinSmallSegmentCount = 64;  // For an automatic compaction.
// Groups are merged again once their number has grown by this fraction.
constexpr size_t kGroupGrowthDivisor = 16;
constexpr size_t kMaxRewriteInputCount = 512;
// A segment with more runs gets a member list of its own, which moves the runs out of the catalog.
constexpr uint64_t kMaxCatalogRunCount = 256;
// A group is split once it has this many times the intended size, as happens when the cluster grows.
constexpr uint64_t kOversizeFactor = 4;
constexpr uint64_t kDayMilliseconds = 86'400'000;

// Returns the shortest aligned span of 2^k days that contains the group, so that a segment with scattered times does
// not widen the bounds of one day's group.
std::pair<int, uint64_t> get_time_bucket(const DatasetGroup& group) {
  const auto get_day = [](Word time) {
    return (time - std::min(time, encode_i64(0) % kDayMilliseconds)) / kDayMilliseconds;
  };
  const uint64_t first_day = get_day(group.info.time_bounds.minimum);
  const int level = std::bit_width(first_day ^ get_day(group.info.time_bounds.maximum));
  return {level, first_day >> level};
}

// Consecutive groups, up to the limits of one merge.
struct Merge {
  std::vector<const DatasetGroup*> groups;
  uint64_t record_count = 0;
  uint64_t member_count = 0;
  uint64_t run_count = 0;

  bool has_room(const DatasetGroup& group, uint64_t target_record_count, size_t max_member_count) const {
    return record_count < target_record_count && member_count + group.info.member_count <= max_member_count &&
           run_count + group.run_count <= kMaxGroupRunCount;
  }

  void add_group(const DatasetGroup& group) {
    groups.push_back(&group);
    record_count += group.info.record_count;
    member_count += group.info.member_count;
    run_count += group.run_count;
  }

  void finish_merge(std::vector<std::vector<DatasetGroup>>& merges) {
    if (groups.size() > 1)
      merges.emplace_back(std::from_range, groups | std::views::transform([](auto* group) { return *group; }));
    *this = {};
  }
};

class CompactionPlanner {
 public:
  CompactionPlanner(const Dataset& dataset, ReplicaMap& replicas, uint64_t groups_per_worker)
      : replicas_(replicas), has_time_(find_time_word(dataset.schema).has_value()) {
    const size_t worker_count = std::max<size_t>(replicas.get_worker_count(), 1);
    segment_row_count_ = choose_segment_row_count(dataset.totals.record_count, worker_count);
    group_row_count_ = std::max(dataset.totals.record_count / worker_count / groups_per_worker, segment_row_count_);
  }

  // A segment grows by a large factor before it is small again, which bounds how often a row is rewritten.
  bool is_small_segment(const DatasetGroup& group) const {
    const uint64_t row_count =
        std::max(std::min(segment_row_count_ / 2, kSmallSegmentRowCount), segment_row_count_ / 8);
    return group.info.record_count < row_count && group.run_count <= kMaxGroupRunCount / 2 &&
           group.info.is_single_segment();
  }

  uint32_t count_slices(const DatasetGroup& group) const {
    const uint64_t count = std::min<uint64_t>(group.info.record_count / group_row_count_, group.info.member_count);
    return count < kOversizeFactor ? 1 : static_cast<uint32_t>(count);
  }

  // A merge crosses into another time bucket only while its segment would still be small.
  void plan_segment_merges(std::vector<const DatasetGroup*> segments, CompactionPlan& plan) const {
    const auto get_bucket = [&](const DatasetGroup* group) { return get_group_bucket(*group); };
    std::ranges::stable_sort(segments, {}, get_bucket);
    Merge merge;
    for (const DatasetGroup* segment : segments) {
      const bool is_bucket_complete =
          merge.record_count >= segment_row_count_ / 2 && get_bucket(segment) != get_bucket(merge.groups.back());
      if (is_bucket_complete || !merge.has_room(*segment, segment_row_count_, kMaxRewriteInputCount)) {
        merge.finish_merge(plan.segment_merges);
      }
      merge.add_group(*segment);
    }
    merge.finish_merge(plan.segment_merges);
  }

  void plan_group_merges(std::span<const DatasetGroup* const> groups, CompactionPlan& plan) const {
    // By copyset, holders, replica count, sort key and time bucket.
    boost::unordered_flat_map<std::tuple<uint32_t, uint64_t, uint32_t, uint32_t, std::pair<int, uint64_t>>, Merge>
        merges;
    for (const DatasetGroup* group : groups) {
      if (group->info.record_count >= group_row_count_) continue;
      const std::optional<uint64_t> holder_hash = hash_settled_holders(group->info.id, plan);
      if (!holder_hash) continue;
      Merge& merge = merges[{replicas_.get_copyset_index(group->info.id, group->placement), *holder_hash,
                             group->placement.replica_count, group->info.sort_key_id, get_group_bucket(*group)}];
      if (!merge.has_room(*group, group_row_count_, kMaxGroupMemberCount)) merge.finish_merge(plan.group_merges);
      merge.add_group(*group);
    }
    for (Merge& merge : merges | std::views::values) merge.finish_merge(plan.group_merges);
  }

  // Hashes the holders that keep the group; surplus copies, up or down, do not count. Defers a group that lacks a copy
  // or is being copied, since another holder would have to copy the merged group.
  std::optional<uint64_t> hash_settled_holders(GroupId id, CompactionPlan& plan) const {
    const GroupState* group = replicas_.find_group(id);
    if (group == nullptr || group->health != GroupHealth::kHealthy || group->copy_target) {
      ++plan.deferred_group_count;
      return std::nullopt;
    }
    const auto is_up_holder = [&](const StorageWorker& worker) {
      return worker.is_up && std::ranges::contains(group->holders, worker.id);
    };
    const size_t required_count = replicas_.get_required_copy_count(*group);
    const WorkerList holders = group->holders.size() == required_count
                                   ? group->holders
                                   : replicas_.choose_workers(replicas_.get_copyset_index(id, group->placement),
                                                              group->holders, required_count, is_up_holder);
    uint64_t hash = 0;
    for (const WorkerId holder : holders) hash += mix_bits(~uint64_t{holder});
    return hash;
  }

 private:
  std::pair<int, uint64_t> get_group_bucket(const DatasetGroup& group) const {
    return has_time_ ? get_time_bucket(group) : std::pair<int, uint64_t>();
  }

  ReplicaMap& replicas_;
  bool has_time_;
  uint64_t segment_row_count_;
  uint64_t group_row_count_;
};

}  // namespace

CompactionPlan CompactionTrigger::plan_compaction(const Dataset& dataset, ReplicaMap& replicas,
                                                  const StorageSettings& settings, bool is_requested,
                                                  uint64_t last_sequence) {
  const CompactionPlanner planner(dataset, replicas, settings.groups_per_worker);
  const size_t group_count = dataset.groups.size();
  merged_group_count_ = std::min(merged_group_count_, group_count);
  const bool are_groups_merged =
      group_count >= 2 * settings.groups_per_worker * replicas.get_worker_count() &&
      (is_requested || group_count - merged_group_count_ >= merged_group_count_ / kGroupGrowthDivisor);
  CompactionPlan plan;
  std::vector<const DatasetGroup*> small_segments;
  std::vector<const DatasetGroup*> mergeable_groups;
  for (const DatasetGroup& group : dataset.groups) {
    if (group.ingest_sequences.first > last_sequence) continue;
    if (planner.is_small_segment(group)) {
      const GroupState* state = replicas.find_group(group.info.id);
      if (state != nullptr && state->health < GroupHealth::kUnavailable) {
        small_segments.push_back(&group);
      } else {
        ++plan.deferred_group_count;
      }
    } else if (group.runs.size() > kMaxCatalogRunCount) {
      if (planner.hash_settled_holders(group.info.id, plan)) plan.group_merges.push_back({group});
    } else if (const uint32_t slice_count = planner.count_slices(group); slice_count > 1) {
      if (planner.hash_settled_holders(group.info.id, plan)) plan.splits.emplace_back(group, slice_count);
    } else if (are_groups_merged) {
      mergeable_groups.push_back(&group);
    }
  }
  if (is_requested || small_segments.size() >= kMinSmallSegmentCount) {
    planner.plan_segment_merges(std::move(small_segments), plan);
  }
  if (are_groups_merged) {
    planner.plan_group_merges(mergeable_groups, plan);
    merged_group_count_ = group_count;
    for (const auto& merge : plan.group_merges) merged_group_count_ -= merge.size() - 1;
  }
  return plan;
}

}  // namespace tercet
