// The sorts of one dataset run in *waves* that share a sample round. Within a wave, *groups* share a routing scan: one
// large sort, or one key window of it, with some small ones.
#include "jobs/sort/plan_run.h"

#include <deque>
#include <ranges>

#include "base/message.h"
#include "jobs/sort/result.h"
#include "planning/time_estimate.h"

namespace tercet {
namespace {

constexpr size_t kSplitterReportOverheadBytes = 64;
// One group's scan fills the idle time of another's reducers. More groups would only keep more shuffle files.
constexpr size_t kMaxOpenGroupCount = 2;
// Of a key window's size. A sample can be on disk beside the previous wave's shuffles.
constexpr double kMaxSampleWindowShare = 0.5;

// One shuffle, after its sample.
struct SampledShuffle {
  const SortSizing* sizing = nullptr;
  std::vector<const SortJob*> jobs;
  std::vector<uint64_t> row_counts;  // One per job.
  RoutedSort sort;                   // Its window has all the parts.
  uint32_t window_count = 1;
  std::vector<std::vector<PartReport>> reports;  // By job, then by part.
  bool has_ended = false;                        // Its jobs were cancelled or aborted.

  // Returns a bound on the size of the shuffle files of `window`.
  double bound_bytes(KeyWindow window) const {
    const SortShape& shape = sort.shape;
    const bool is_whole = window.get_part_count() == shape.counts.part_count;
    return static_cast<double>(shape.row_count) * (is_whole ? shape.mean_row_bytes : shape.max_row_bytes) *
           window.get_part_count() / shape.counts.part_count;
  }
};

struct ShuffleWindow {
  std::shared_ptr<SampledShuffle> shuffle;
  uint32_t index = 0;
  StageId stage = 0;

  KeyWindow get_parts() const {
    const uint32_t part_count = shuffle->sort.shape.counts.part_count;
    return {part_count * index / shuffle->window_count, part_count * (index + 1) / shuffle->window_count};
  }
};

struct ScanGroup {
  std::vector<ShuffleWindow> windows;
  double shuffle_bytes = 0;
  uint64_t row_count = 0;
  StageId scan = 0;

  void add_window(const ShuffleWindow& window) {
    windows.push_back(window);
    shuffle_bytes += window.shuffle->bound_bytes(window.get_parts());
    row_count += window.shuffle->sort.shape.row_count / window.shuffle->window_count;
  }
};

SampleParameters plan_shared_sample(std::span<const SortFamily> families) {
  const auto sizings = families | std::views::transform(&SortFamily::sizings) | std::views::join;
  SampleParameters parameters{.source = std::ranges::any_of(sizings, &SortSizing::needs_record_sample)
                                            ? BlockKind::kRecords
                                            : BlockKind::kSample};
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
      for (ScanGroup& group : form_groups(sample_wave(families.first(count)))) start_group(std::move(group));
      families = families.subspan(count);
    }
    while (!open_groups_.empty()) finish_oldest_group();
  }

 private:
  using Shuffles = std::vector<std::shared_ptr<SampledShuffle>>;

  Shuffles sample_wave(std::span<const SortFamily> families) {
    SampleParameters sample = plan_shared_sample(families);
    limit_sample_size(sample, kMaxSampleWindowShare * disk_.get_window_bytes(), dataset_, cluster_);
    StageSpec scan_stage = plan_sample_stage(sample, dataset_, cluster_).value();
    for (SampledSort& sort : sample.sorts) sort.spec.terms = {};
    const size_t max_splitter_bytes =
        (cluster_.max_parameter_bytes - scan_stage.parameters.size()) / sample.sorts.size() -
        kSplitterReportOverheadBytes;
    RoundSpec round{.name = "sample", .jobs = scan_stage.jobs, .stage = {.function = "sort.splitters"}};
    const StageId scan = round.inputs.emplace_back(context_.define_scan(std::move(scan_stage)));
    for (SortSizing sizing : families | std::views::transform(&SortFamily::sizings) | std::views::join) {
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
      SampledShuffle shuffle{.sizing = &family.sizings[sample_index]};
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
      if (!reserve_disk(family.jobs[index], shape)) continue;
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

  // Only the sample shows how many records pass a filter.
  bool reserve_disk(const SortJob& job, const SortShape& shape) {
    if (!job.has_filter) return true;
    const auto reservation =
        disk_.reserve_bytes(static_cast<double>(shape.row_count) * shape.mean_row_bytes, job.layout.has_rank);
    if (!reservation) context_.fail_job(job.spec.get_first_job(), reservation.error());
    return reservation.has_value();
  }

  std::optional<StageSpec> plan_group_scan(const ScanGroup& group) const {
    std::vector<RoutedSort> sorts;
    bool has_spare_round = true;
    for (const ShuffleWindow& window : group.windows) {
      sorts.emplace_back(window.shuffle->sort).window = window.get_parts();
      has_spare_round &= std::ranges::all_of(window.shuffle->jobs, &SortJob::has_spare_round);
    }
    return plan_route_stage(std::move(sorts), has_spare_round, dataset_, cluster_);
  }

  bool can_extend_group(ScanGroup group, const ShuffleWindow& window) const {
    group.add_window(window);
    return static_cast<double>(group.row_count) <= kMaxScanSelectivity * static_cast<double>(dataset_.record_count) &&
           group.shuffle_bytes <= disk_.get_window_bytes() && plan_group_scan(group);
  }

  // From the largest sort to the smallest, adds each to the smallest group that has room for it.
  std::vector<ScanGroup> form_groups(Shuffles shuffles) const {
    std::ranges::stable_sort(shuffles, std::greater(),
                             [](const auto& shuffle) { return shuffle->sort.shape.row_count; });
    std::vector<ScanGroup> groups;
    for (const auto& shuffle : shuffles) {
      const SortShape& shape = shuffle->sort.shape;
      if (shuffle->bound_bytes(shuffle->sort.window) > disk_.get_window_bytes()) {
        shuffle->window_count = std::min(
            disk_.count_windows(static_cast<double>(shape.row_count) * shape.max_row_bytes), shape.counts.part_count);
        for (uint32_t index = 0; index < shuffle->window_count; ++index)
          groups.emplace_back().add_window({shuffle, index});
        continue;
      }
      ScanGroup* smallest = nullptr;
      for (ScanGroup& group : groups) {
        if ((smallest == nullptr || group.row_count < smallest->row_count) && can_extend_group(group, {shuffle}))
          smallest = &group;
      }
      (smallest != nullptr ? *smallest : groups.emplace_back()).add_window({shuffle});
    }
    std::ranges::stable_sort(
        groups, {}, [](const ScanGroup& group) { return group.windows[0].shuffle->sort.spec.get_first_job(); });
    return groups;
  }

  // Waits until `shuffle_bytes` more fit the disk, or no other shuffle is on it.
  void wait_for_scratch_space(double shuffle_bytes) {
    const auto sum_bytes = [](const std::deque<ScanGroup>& groups) {
      return std::ranges::fold_left(groups | std::views::transform(&ScanGroup::shuffle_bytes), 0.0, std::plus());
    };
    while (!(open_groups_.empty() && finished_groups_.empty()) &&
           sum_bytes(finished_groups_) + sum_bytes(open_groups_) + shuffle_bytes > disk_.get_window_bytes()) {
      if (finished_groups_.empty()) finish_oldest_group();
      context_.wait_for_release(finished_groups_.front().scan);
      finished_groups_.pop_front();
    }
  }

  void start_group(ScanGroup group) {
    if (open_groups_.size() == kMaxOpenGroupCount) finish_oldest_group();
    wait_for_scratch_space(group.shuffle_bytes);
    group.scan = context_.define_scan(plan_group_scan(group).value());
    for (ShuffleWindow& window : group.windows) window.stage = context_.start_round(plan_window(window, group.scan));
    context_.release_stage(group.scan);
    open_groups_.push_back(std::move(group));
  }

  static RoundSpec plan_window(const ShuffleWindow& window, StageId scan) {
    const SampledShuffle& shuffle = *window.shuffle;
    const KeyWindow parts = window.get_parts();
    RoundSpec round{
        .name = "route",
        .jobs = shuffle.sort.spec.list_jobs(),
        .full_shuffle_jobs = shuffle.sort.spec.list_jobs(),
        .inputs = {scan},
        .stage = shuffle.sizing->plan_part_stage(
            {.route_stage = scan, .spec = shuffle.sort.spec, .first_part = parts.first_part}, shuffle.sort.shape),
        .task_parameters = std::vector<Bytes>(parts.get_part_count()),
        .has_part_checksums = true,
        .window_index = window.index,
        .window_count = shuffle.window_count,
        .first_partition = Partition{shuffle.sort.spec.get_first_job(), parts.first_part}};
    for (const auto& [job, row_count] : std::views::zip(shuffle.jobs, shuffle.row_counts)) {
      SortShape shape = shuffle.sort.shape;
      shape.row_count = row_count;
      round.part_outputs.push_back({.job = job->spec.get_first_job(),
                                    .layout = job->layout,
                                    .first_part_index = parts.first_part,
                                    .part_count = shape.counts.part_count,
                                    .part_bytes = shape.estimate_part_bytes()});
    }
    return round;
  }

  void finish_window(const ShuffleWindow& window) {
    SampledShuffle& shuffle = *window.shuffle;
    const std::optional<std::vector<Bytes>> task_reports = context_.wait_for_round(window.stage);
    shuffle.has_ended |= !task_reports;
    if (!task_reports || shuffle.has_ended) return;
    for (const Bytes& task_report : *task_reports) {
      auto reports = decode_message<std::vector<PartReport>>(task_report);
      for (size_t index = 0; index < shuffle.jobs.size(); ++index)
        shuffle.reports[index].push_back(std::move(reports.at(index)));
    }
    if (window.index + 1 < shuffle.window_count) return;
    const SortSpec& spec = shuffle.sort.spec;
    for (const auto& [output, reports] : std::views::zip(spec.outputs, shuffle.reports)) {
      finish_sort_job(context_, spec, output, dataset_.schema, window.stage, reports);
    }
    shuffle.reports.clear();
  }

  void finish_oldest_group() {
    for (const ShuffleWindow& window : open_groups_.front().windows) finish_window(window);
    finished_groups_.emplace_back(std::move(open_groups_.front())).windows.clear();
    open_groups_.pop_front();
  }

  PlanContext& context_;
  const DatasetProfile& dataset_;
  const ClusterProfile& cluster_;
  DiskBudget disk_;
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
