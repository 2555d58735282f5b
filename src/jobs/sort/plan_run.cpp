// The sorts of one dataset run in *waves* that share a sample round. Within a wave, *groups* share a routing scan: one
// large sort, or one key window of it, with some small ones. Sorts whose order starts like the segments' share a series
// of *ordered windows* instead, each of which is a group.
#include "jobs/sort/plan_run.h"

#include <deque>
#include <ranges>

#include "base/failpoint.h"
#include "base/message.h"
#include "jobs/row_count.h"
#include "jobs/sort/disk_admission.h"
#include "jobs/sort/result.h"
#include "planning/time_estimate.h"

namespace tercet {
namespace {

constexpr size_t kSplitterReportOverheadBytes = 80 + kMaxRegionCount * sizeof(RegionRowBytes);
// One group's scan fills the idle time of another's reducers. More groups would only keep more shuffle files.
constexpr size_t kMaxOpenGroupCount = 2;
constexpr double kShortGroupBytesPerWorker = 16 * kGiB;
// Of a key window's size. A sample can be on disk beside the previous wave's shuffles.
constexpr double kMaxSampleWindowShare = 0.5;

// One shuffle, after its sample.
struct SampledShuffle {
  const SortSizing* sizing = nullptr;
  std::vector<const SortJob*> jobs;
  std::vector<uint64_t> row_counts;  // One per job.
  RoutedSort sort;                   // Its window has all the parts.
  uint32_t stage_count = 0;
  uint32_t started_stage_count = 0;
  std::vector<std::vector<PartReport>> reports;  // By job, then by part.
  bool has_ended = false;                        // Its jobs were cancelled or aborted.
  bool is_incremental = false;
};

struct ShuffleWindow {
  std::shared_ptr<SampledShuffle> shuffle;
  KeyWindow parts;
  std::vector<StageId> stages;

  std::vector<KeyWindow> list_stage_parts() const {
    return shuffle->sizing->divide_by_row_size(shuffle->sort.shape, parts);
  }
};

struct ScanGroup {
  std::vector<ShuffleWindow> windows;
  double shuffle_bytes = 0;
  double part_bytes = 0;  // Of all its jobs.
  uint64_t row_count = 0;
  StageId scan = 0;                            // One of those that all its stages read.
  size_t max_open_count = kMaxOpenGroupCount;  // Of the groups, while this one is open.

  void add_window(const ShuffleWindow& window) {
    const SortShape& shape = window.shuffle->sort.shape;
    windows.push_back(window);
    const double window_bytes = shape.estimate_window_bytes(window.parts);
    shuffle_bytes += window_bytes;
    for (const uint64_t job_row_count : window.shuffle->row_counts)
      part_bytes += window_bytes * static_cast<double>(job_row_count) / static_cast<double>(shape.row_count + 1);
    row_count += Uint128{shape.row_count} * window.parts.get_part_count() / shape.counts.part_count;
  }
};

void count_stages(std::span<const ScanGroup> groups) {
  for (const ShuffleWindow& window : groups | std::views::transform(&ScanGroup::windows) | std::views::join)
    window.shuffle->stage_count += window.list_stage_parts().size();
}

SampleParameters plan_shared_sample(std::span<const SortFamily> families) {
  const auto sizings = families | std::views::transform(&SortFamily::sizings) | std::views::join;
  const uint64_t record_count = std::ranges::max(sizings | std::views::transform(&SortSizing::get_record_count));
  // A sort of a short time range must not make the others scan a large dataset once more.
  const bool needs_records = std::ranges::any_of(sizings, [&](const SortSizing& sizing) {
    return sizing.needs_record_sample() &&
           record_count <= std::max(kMaxScannedSampleRecordCount, 2 * sizing.get_record_count());
  });
  SampleParameters parameters{.source = needs_records ? BlockKind::kRecords : BlockKind::kSample};
  for (const SortSizing& sizing : sizings) parameters.sorts.push_back(sizing.plan_sample(parameters.source));
  return parameters;
}

class SortPlanRun {
 public:
  SortPlanRun(PlanContext& context, const DatasetProfile& dataset, const ClusterProfile& cluster, DiskBudget disk)
      : context_(context), dataset_(dataset), cluster_(cluster), disk_(disk) {}

  void run_families(std::span<const SortFamily> families) {
    while (!families.empty()) {
      size_t count = 1;
      while (count < families.size() && can_share_sample(families.first(count + 1), dataset_, cluster_)) ++count;
      run_shuffles(sample_wave(families.first(count)));
      families = families.subspan(count);
    }
    while (!open_groups_.empty()) finish_oldest_group();
  }

 private:
  using Shuffles = std::vector<std::shared_ptr<SampledShuffle>>;

  // The whole scans come first, since the batch's statistics can share them.
  void run_shuffles(Shuffles shuffles) {
    std::ranges::stable_sort(shuffles, std::greater(),
                             [](const auto& shuffle) { return shuffle->sort.shape.row_count; });
    std::vector<Shuffles> series = {take_ordered_shuffles(shuffles, false)};
    do {
      series.push_back(take_ordered_shuffles(shuffles, true));
    } while (!series.back().empty());
    std::vector<ScanGroup> groups = divide_groups(form_groups(shuffles));
    count_stages(groups);
    for (ScanGroup& group : groups) {
      std::vector scans = {plan_group_scan(group).value()};
      start_group(std::move(group), std::move(scans), {});
    }
    for (const Shuffles& members : series) {
      if (!members.empty()) run_ordered_windows(members);
    }
  }

  static ScanGroup build_whole_group(const Shuffles& shuffles) {
    ScanGroup group;
    for (const auto& shuffle : shuffles) group.add_window({shuffle, shuffle->sort.window});
    return group;
  }

  std::optional<StageSpec> plan_unordered_scan(const Shuffles& shuffles) const {
    return plan_route_stage({std::from_range, shuffles | std::views::transform(&SampledShuffle::sort)}, false, dataset_,
                            cluster_,
                            {.segments = SegmentSelection::kUnordered,
                             .sort_key_words = dataset_.sort_key_words,
                             .row_share = 1 - shuffles[0]->sizing->get_window_sizing().get_ordered_share()});
  }

  // Removes sorts that gain from a shared series of ordered windows from `shuffles`, and returns them. A sort with
  // `partition_by` shares none.
  Shuffles take_ordered_shuffles(Shuffles& shuffles, bool is_partitioned) const {
    Shuffles members;
    std::vector<RoutedSort> sorts;
    for (const auto& shuffle : shuffles) {
      if (shuffle->sort.spec.partition_words.empty() == is_partitioned || (is_partitioned && !members.empty()) ||
          !shuffle->sizing->can_use_ordered_windows(shuffle->sort.shape))
        continue;
      const WindowSizing& sizing = (members.empty() ? shuffle : members[0])->sizing->get_window_sizing();
      // A part that spans several windows would make their scans overlap.
      const uint32_t min_part_count = evaluate_failpoint("sort.force_windows")
                                          ? 0
                                          : 2 * sizing.count_windows(build_whole_group(members).shuffle_bytes);
      if (!members.empty() && shuffle->sort.shape.counts.part_count < min_part_count) continue;
      sorts.push_back(shuffle->sort);
      if (plan_route_stage(sorts, true, dataset_, cluster_, sizing.describe_input({}, 1, 1))) {
        members.push_back(shuffle);
      } else {
        sorts.pop_back();
      }
    }
    if (members.empty() || !are_ordered_windows_better(members, members.size() == shuffles.size())) return {};
    std::erase_if(shuffles, [&](const auto& shuffle) { return std::ranges::contains(members, shuffle); });
    return members;
  }

  bool are_ordered_windows_better(const Shuffles& members, bool needs_own_scan) const {
    const ScanGroup group = build_whole_group(members);
    const WindowSizing& sizing = members[0]->sizing->get_window_sizing();
    const double scan_share = std::max(
        static_cast<double>(group.row_count) / static_cast<double>(dataset_.record_count), needs_own_scan ? 1.0 : 0.0);
    const size_t bin_count = StorageOrder(members[0]->sort, dataset_).count_time_bins();
    return bin_count > 0 && (1 - sizing.get_ordered_share()) * group.shuffle_bytes <= disk_.get_window_bytes() &&
           sizing.is_faster_than_scratch(group.shuffle_bytes, scan_share, 1.0 / static_cast<double>(bin_count));
  }

  void add_expected_counts(const Shuffles& members) {
    std::vector<SortSpec> counted_specs;
    for (const auto& shuffle : members) {
      for (const SortJob* job : shuffle->jobs) {
        if (shuffle->is_incremental || job->has_filter) {
          counted_specs.push_back(job->spec);
        } else {
          expected_counts_[job->spec.get_first_job()] = dataset_.record_count;
        }
      }
    }
    expected_counts_.merge(count_selected_rows(context_, counted_specs, dataset_.schema, cluster_));
  }

  void run_ordered_windows(const Shuffles& members) {
    add_expected_counts(members);
    const WindowSizing& sizing = members[0]->sizing->get_window_sizing();
    std::vector<StorageOrder> orders;
    for (const auto& shuffle : members) orders.emplace_back(shuffle->sort, dataset_);
    // A window goes to the disk if other tasks need its memory.
    const double window_bytes = std::min(
        sizing.get_window_bytes(), disk_.get_window_bytes() / static_cast<double>(sizing.get_open_window_count()));
    const auto windows = divide_into_windows(orders, window_bytes / sizing.get_ordered_share());
    std::vector<ScanGroup> groups(windows.size(), {.max_open_count = sizing.get_open_window_count()});
    for (const auto& [group, window] : std::views::zip(groups, windows)) {
      for (const auto& [shuffle, parts] : std::views::zip(members, window)) {
        if (parts.get_part_count() > 0) group.add_window({shuffle, parts});
      }
    }
    count_stages(groups);
    // A first large window and its cache would take memory from all remaining parts of the previous group.
    while (sizing.has_large_windows() && !open_groups_.empty()) finish_oldest_group();
    std::vector<StageId> unordered_scans;
    if (dataset_.ordered_record_count != dataset_.record_count)
      unordered_scans.push_back(context_.define_scan(plan_unordered_scan(members).value()));
    for (const auto& [group, window] : std::views::zip(groups, windows))
      start_group(std::move(group), plan_window_scans(sizing, orders, window), unordered_scans);
    for (const StageId scan : unordered_scans) context_.release_stage(scan);
  }

  std::vector<StageSpec> plan_window_scans(const WindowSizing& sizing, std::span<const StorageOrder> orders,
                                           std::span<const KeyWindow> window) const {
    std::vector<std::pair<std::vector<RoutedSort>, SortKeyRange>> sections;
    double row_share = 0;
    for (const auto& [order, parts] : std::views::zip(orders, window)) {
      if (parts.get_part_count() == 0) continue;
      row_share = std::max(row_share, 1.0 * parts.get_part_count() / order.get_sort().shape.counts.part_count);
      for (size_t index = 0; auto& [sort, range] : order.list_sections(parts)) {
        if (index == sections.size()) sections.emplace_back().second = range;
        auto& [sorts, merged_range] = sections[index++];
        sorts.push_back(std::move(sort));
        merged_range = merge_key_ranges(merged_range, range);
      }
    }
    row_share /= static_cast<double>(sections.size());
    const double run_share = std::max(row_share, 1.0 / static_cast<double>(orders[0].count_time_bins()));
    std::vector<StageSpec> scans;
    scans.reserve(sections.size());
    for (auto& [sorts, range] : sections) {
      scans.push_back(plan_route_stage(std::move(sorts), true, dataset_, cluster_,
                                       sizing.describe_input(range, row_share, run_share))
                          .value());
    }
    return scans;
  }

  Shuffles sample_wave(std::span<const SortFamily> families) {
    SampleParameters sample = plan_shared_sample(families);
    limit_sample_size(sample, kMaxSampleWindowShare * disk_.get_window_bytes(), dataset_, cluster_);
    StageSpec scan_stage = plan_sample_stage(sample, dataset_, cluster_).value();
    for (SampledSort& sort : sample.sorts) sort.spec.terms = {};
    const auto sizings = families | std::views::transform(&SortFamily::sizings) | std::views::join;
    const size_t splitter_share_bytes =
        (cluster_.max_parameter_bytes - scan_stage.parameters.size()) /
        std::ranges::fold_left(sizings | std::views::transform(&SortSizing::count_splitter_shares), size_t{0},
                               std::plus());
    RoundSpec round{.name = "sample", .jobs = scan_stage.jobs, .stage = {.function = "sort.splitters"}};
    const StageId scan = round.inputs.emplace_back(context_.define_scan(std::move(scan_stage)));
    for (SortSizing sizing : sizings) {
      const size_t max_splitter_bytes =
          sizing.count_splitter_shares() * splitter_share_bytes - kSplitterReportOverheadBytes;
      sizing.limit_part_size(disk_.get_window_bytes());
      round.stage.memory_bytes = std::max(round.stage.memory_bytes, sizing.get_splitter_stage_bytes());
      round.task_parameters.push_back(encode_message(
          SplitterParameters{scan, sample.sorts[round.task_parameters.size()],
                             get_records_per_source_row(sample.source), sizing.get_policy(), max_splitter_bytes}));
    }
    const StageId round_id = context_.start_round(std::move(round));
    context_.release_stage(scan);
    const std::optional<std::vector<Bytes>> encoded_reports = context_.wait_for_round(round_id);
    if (!encoded_reports) return {};
    const std::vector reports(std::from_range,
                              *encoded_reports | std::views::transform(decode_message<SplitterReport>));
    Shuffles shuffles;
    std::span<const SplitterReport> unread_reports = reports;
    for (const SortFamily& family : families) {
      add_shuffles(family, unread_reports.first(family.sizings.size()), shuffles);
      unread_reports = unread_reports.subspan(family.sizings.size());
    }
    return shuffles;
  }

  // `reports` has one entry for each of the family's sizings.
  void add_shuffles(const SortFamily& family, std::span<const SplitterReport> reports, Shuffles& shuffles) {
    const auto add_shuffle = [&](size_t sample_index, std::span<const size_t> job_indexes) {
      SampledShuffle shuffle{.sizing = &family.sizings[sample_index], .is_incremental = family.is_incremental};
      for (const size_t index : job_indexes) {
        shuffle.jobs.push_back(&family.jobs[index]);
        shuffle.row_counts.push_back(reports[index].shape.row_count);
      }
      const auto& [shape, splitters] = reports[sample_index];
      shuffle.sort = {.spec = shuffle.sizing->get_spec(),
                      .shape = shape,
                      .splitters = splitters,
                      .window = {0, shape.counts.part_count}};
      shuffle.sort.spec.outputs.clear();
      for (const SortJob* job : shuffle.jobs) shuffle.sort.spec.outputs.append_range(job->spec.outputs);
      shuffle.reports.resize(job_indexes.size());
      shuffles.push_back(std::make_shared<SampledShuffle>(std::move(shuffle)));
    };
    std::vector<size_t> sharing_indexes;
    for (size_t index = 0; index < family.jobs.size(); ++index) {
      const SortShape& shape = reports[index].shape;
      if (!admit_sampled_job(context_, disk_,
                             {family.jobs[index], family.sizings[index], reports[index], dataset_, cluster_}))
        continue;
      // A job with few records gains nothing, and would get many tiny parts.
      if (shape.row_count >= kMinPartRowCount * reports.back().shape.counts.part_count) {
        sharing_indexes.push_back(index);
      } else {
        add_shuffle(index, {&index, 1});
      }
    }
    if (!sharing_indexes.empty())
      add_shuffle(sharing_indexes.size() > 1 ? family.jobs.size() : sharing_indexes[0], sharing_indexes);
  }

  std::optional<StageSpec> plan_group_scan(const ScanGroup& group) const {
    std::vector<RoutedSort> sorts;
    bool has_spare_round = true;
    for (const ShuffleWindow& window : group.windows) {
      sorts.emplace_back(window.shuffle->sort).window = window.parts;
      has_spare_round &= std::ranges::all_of(window.shuffle->jobs, &SortJob::has_spare_round);
    }
    return plan_route_stage(std::move(sorts), has_spare_round, dataset_, cluster_);
  }

  bool can_extend_group(ScanGroup group, const ShuffleWindow& window) const {
    group.add_window(window);
    return static_cast<double>(group.row_count) <= kMaxScanSelectivity * static_cast<double>(dataset_.record_count) &&
           group.shuffle_bytes <= disk_.get_current_window_bytes() && plan_group_scan(group);
  }

  // From the largest sort to the smallest, adds each to the smallest group that has room for it.
  std::vector<ScanGroup> form_groups(const Shuffles& shuffles) const {
    std::vector<ScanGroup> groups;
    for (const auto& shuffle : shuffles) {
      ScanGroup* smallest = nullptr;
      for (ScanGroup& group : groups) {
        if ((smallest == nullptr || group.row_count < smallest->row_count) &&
            can_extend_group(group, {shuffle, shuffle->sort.window}))
          smallest = &group;
      }
      (smallest != nullptr ? *smallest : groups.emplace_back()).add_window({shuffle, shuffle->sort.window});
    }
    std::ranges::stable_sort(
        groups, {}, [](const ScanGroup& group) { return group.windows[0].shuffle->sort.spec.get_first_job(); });
    // Nothing overlaps the last group's parts, so it should be the smallest. Short groups keep the jobs' order.
    const double short_group_bytes = kShortGroupBytesPerWorker * cluster_.worker_count;
    std::ranges::stable_sort(groups, std::greater(),
                             [&](const ScanGroup& group) { return std::max(group.shuffle_bytes, short_group_bytes); });
    return groups;
  }

  // Divides each group into the key windows that fit beside the output of the earlier ones.
  std::vector<ScanGroup> divide_groups(const std::vector<ScanGroup>& whole_groups) const {
    std::vector<ScanGroup> groups;
    DiskBudget disk = disk_;
    for (const ScanGroup& whole : whole_groups) {
      for (double begin = 0; const double end : disk.list_window_ends(whole.shuffle_bytes, whole.part_bytes)) {
        ScanGroup group;
        for (const ShuffleWindow& window : whole.windows) {
          const KeyWindow parts = select_parts_by_size(window.shuffle->sort.shape, begin, end);
          if (parts.get_part_count() > 0) group.add_window({window.shuffle, parts});
        }
        if (!group.windows.empty()) groups.push_back(std::move(group));
        begin = end;
      }
      disk.start_window(whole.part_bytes);
    }
    return groups;
  }

  // Waits until `shuffle_bytes` more fit the disk, or no other shuffle is on it.
  void wait_for_scratch_space(double shuffle_bytes) {
    const auto sum_bytes = [](const std::deque<ScanGroup>& groups) {
      return std::ranges::fold_left(groups | std::views::transform(&ScanGroup::shuffle_bytes), 0.0, std::plus());
    };
    while (!(open_groups_.empty() && finished_groups_.empty()) &&
           sum_bytes(finished_groups_) + sum_bytes(open_groups_) + shuffle_bytes > disk_.get_current_window_bytes()) {
      if (finished_groups_.empty()) finish_oldest_group();
      context_.wait_for_release(finished_groups_.front().scan);
      finished_groups_.pop_front();
    }
  }

  // The group's stages read `inputs`, which have rows of all parts, and `scans`, which no other stage reads.
  void start_group(ScanGroup group, std::vector<StageSpec> scans, std::vector<StageId> inputs) {
    while (!open_groups_.empty() &&
           open_groups_.size() >= std::min(group.max_open_count, open_groups_.front().max_open_count)) {
      finish_oldest_group();
      // This window takes the memory of that one.
      if (scans[0].function == kWindowScanFunction) context_.wait_for_release(finished_groups_.back().scan);
    }
    disk_.start_window(group.part_bytes);
    wait_for_scratch_space(group.shuffle_bytes);
    for (StageSpec& scan : scans) inputs.push_back(group.scan = context_.define_scan(std::move(scan)));
    for (ShuffleWindow& window : group.windows) {
      for (const KeyWindow parts : window.list_stage_parts()) {
        RoundSpec round = plan_next_stage(*window.shuffle, parts, inputs);
        const double part_count = parts.get_part_count();
        round.input_shares.assign(inputs.size() - scans.size(),
                                  part_count / window.shuffle->sort.shape.counts.part_count);
        round.input_shares.resize(inputs.size(), part_count / window.parts.get_part_count());
        window.stages.push_back(context_.start_round(std::move(round)));
      }
    }
    for (const StageId scan : std::span(inputs).last(scans.size())) context_.release_stage(scan);
    open_groups_.push_back(std::move(group));
  }

  static RoundSpec plan_next_stage(SampledShuffle& shuffle, KeyWindow parts, const std::vector<StageId>& inputs) {
    const SortShape stage_shape = shuffle.sort.shape.select_row_bytes(parts);
    RoundSpec round{
        .name = "route",
        .jobs = shuffle.sort.spec.list_jobs(),
        .full_shuffle_jobs = shuffle.sort.spec.list_jobs(),
        .inputs = inputs,
        .stage = shuffle.sizing->plan_part_stage(
            {.route_stages = inputs, .spec = shuffle.sort.spec, .first_part = parts.first_part}, stage_shape),
        .task_parameters = std::vector<Bytes>(parts.get_part_count()),
        .has_part_checksums = true,
        .window_index = shuffle.started_stage_count++,
        .window_count = shuffle.stage_count,
        .first_partition = Partition{shuffle.sort.spec.get_first_job(), parts.first_part}};
    for (const auto& [job, row_count] : std::views::zip(shuffle.jobs, shuffle.row_counts)) {
      SortShape shape = stage_shape;
      // Memory for the output of a part that spills would leave none for the tasks of the other threads.
      shape.row_count = round.stage.thread_count == 1 && shuffle.sizing->is_spill_expected(stage_shape) ? 0 : row_count;
      round.part_outputs.push_back({.job = job->spec.get_first_job(),
                                    .layout = job->layout,
                                    .first_part_index = parts.first_part,
                                    .part_count = shape.counts.part_count,
                                    .part_bytes = shape.estimate_part_bytes()});
    }
    return round;
  }

  // The totals cover only the blocks that the windows' scans have selected.
  void check_input_count(JobIndex job, std::span<const PartReport> reports) {
    uint64_t count = 0;
    for (const PartReport& report : reports) count += report.input.record_count;
    if (count == expected_counts_.at(job)) return;
    context_.fail_job(
        job, format_text("the sorted output failed verification: the key windows read {} records; expected {}", count,
                         expected_counts_.at(job)));
  }

  void finish_stage(SampledShuffle& shuffle, StageId stage) {
    const std::optional<std::vector<Bytes>> task_reports = context_.wait_for_round(stage);
    shuffle.has_ended |= !task_reports;
    if (!task_reports || shuffle.has_ended) return;
    for (const Bytes& task_report : *task_reports) {
      auto reports = decode_message<std::vector<PartReport>>(task_report);
      for (size_t index = 0; index < shuffle.jobs.size(); ++index)
        shuffle.reports[index].push_back(std::move(reports.at(index)));
    }
    if (shuffle.reports[0].size() < shuffle.sort.shape.counts.part_count) return;
    const SortSpec& spec = shuffle.sort.spec;
    for (const auto& [output, reports] : std::views::zip(spec.outputs, shuffle.reports)) {
      if (expected_counts_.contains(output.job)) check_input_count(output.job, reports);
      finish_sort_job(context_, spec, output, dataset_.schema, stage, reports);
    }
    shuffle.reports.clear();
  }

  void finish_oldest_group() {
    for (const ShuffleWindow& window : open_groups_.front().windows) {
      for (const StageId stage : window.stages) finish_stage(*window.shuffle, stage);
    }
    finished_groups_.emplace_back(std::move(open_groups_.front())).windows.clear();
    open_groups_.pop_front();
  }

  PlanContext& context_;
  const DatasetProfile& dataset_;
  const ClusterProfile& cluster_;
  DiskBudget disk_;
  std::map<JobIndex, uint64_t> expected_counts_;  // The input rows of the jobs in ordered windows.
  std::deque<ScanGroup> open_groups_;
  std::deque<ScanGroup> finished_groups_;  // Their files remain until their parts are exported.
};

}  // namespace

bool can_share_sample(std::span<const SortFamily> families, const DatasetProfile& dataset,
                      const ClusterProfile& cluster) {
  const SampleParameters sample = plan_shared_sample(families);
  if (sample.sorts.size() > kMaxSampledSortCount) return false;
  // Most of the parameter limit is left to the splitters.
  const std::optional<StageSpec> stage = plan_sample_stage(sample, dataset, cluster);
  return stage && stage->parameters.size() <= cluster.max_parameter_bytes / 4;
}

void run_sort_families(PlanContext& context, std::span<const SortFamily> families, const DatasetProfile& dataset,
                       const ClusterProfile& cluster, const DiskBudget& disk) {
  SortPlanRun(context, dataset, cluster, disk).run_families(families);
}

}  // namespace tercet
