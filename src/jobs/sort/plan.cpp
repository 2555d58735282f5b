// The sorts of one dataset run in *waves* that share a sample round. Within a wave, *groups* share a routing scan.
#include <deque>

#include "base/message.h"
#include "base/units.h"
#include "jobs/sort/result.h"
#include "jobs/sort/sizing.h"
#include "task/worker_memory.h"

namespace tercet {
namespace {

// Each sort of a wave has an equal share of the limit on the round's reports.
constexpr size_t kMaxWaveSortCount = 16;
constexpr size_t kSplitterReportOverheadBytes = 64;
// One group's scan fills the idle time of another's reducers. More groups would only keep more shuffle files.
constexpr size_t kMaxOpenGroupCount = 2;
// The rest is for spill files and parts.
constexpr double kShuffleDiskFraction = 0.4;
// A job succeeds with two copies of each stored part. The third takes the space that the shuffle frees.
constexpr double kRequiredOutputCopyCount = 2;
// Sorts that together select more than this multiple of the records gain less from sharing a scan than they lose by
// sharing the buffer memory.
constexpr double kMaxGroupSelectivity = 1.1;

struct PlannedSort {
  SortJob job;
  SortSizing sizing;
};

// The cluster's free disk space, and what the accepted sorts need of it.
class DiskBudget {
 public:
  explicit DiskBudget(const ClusterProfile& cluster)
      : free_bytes_(static_cast<double>(cluster.free_disk_bytes) * cluster.worker_count),
        stores_output_(cluster.stores_output) {}

  // Returns what remains for temporary files once every accepted sort has stored its output.
  double get_scratch_bytes() const { return free_bytes_ - output_bytes_; }

  // Accepts a sort whose parts take `part_bytes`, or returns why it does not fit.
  std::string try_reserve_bytes(double temporary_bytes, double part_bytes) {
    const double output_bytes = stores_output_ ? kRequiredOutputCopyCount * part_bytes : 0;
    const double max_temporary_bytes = std::max(max_temporary_bytes_, temporary_bytes);
    if (max_temporary_bytes + output_bytes <= get_scratch_bytes()) {
      max_temporary_bytes_ = max_temporary_bytes;
      output_bytes_ += output_bytes;
      return "";
    }
    if (!stores_output_) {
      return std::format("the shuffle needs {} of disk, but the workers have {} free",
                         format_byte_size(temporary_bytes), format_byte_size(free_bytes_));
    }
    return std::format(
        "the shuffle needs {} of disk, the stored output {} and the batch's other sorts {}, but the workers have {} "
        "free; `run --output` stores no output",
        format_byte_size(temporary_bytes), format_byte_size(output_bytes),
        format_byte_size(output_bytes_ + max_temporary_bytes - temporary_bytes), format_byte_size(free_bytes_));
  }

 private:
  double free_bytes_;
  bool stores_output_;
  double output_bytes_ = 0;
  double max_temporary_bytes_ = 0;  // Of one sort. Shuffles overlap only where there is room.
};

class SortPlanRun {
 public:
  SortPlanRun(PlanContext& context, const DatasetProfile& dataset, const ClusterProfile& cluster, DiskBudget disk)
      : context_(context), dataset_(dataset), cluster_(cluster), disk_(disk) {}

  void run_sorts(std::span<const PlannedSort> sorts) {
    while (!sorts.empty()) {
      size_t count = std::min(sorts.size(), kMaxWaveSortCount);
      while (count > 1 && !can_share_sample(sorts.first(count))) --count;
      for (const Group& group : form_groups(sample_wave(sorts.first(count)))) start_group(group);
      sorts = sorts.subspan(count);
    }
    while (!open_groups_.empty()) finish_oldest_group();
  }

 private:
  struct SampledJob {
    const PlannedSort* sort;
    SplitterReport report;
  };
  struct Group {
    std::vector<SampledJob> jobs;
    double shuffle_bytes = 0;
    uint64_t row_count = 0;
  };
  struct OpenGroup {
    std::vector<std::pair<const PlannedSort*, StageId>> rounds;
    double shuffle_bytes = 0;
  };

  double get_shuffle_limit_bytes() const { return kShuffleDiskFraction * disk_.get_scratch_bytes(); }

  static SampleParameters plan_wave_sample(std::span<const PlannedSort> sorts) {
    const bool needs_records = std::ranges::any_of(sorts, &SortSizing::needs_record_sample, &PlannedSort::sizing);
    SampleParameters parameters{.source = needs_records ? BlockKind::kRecords : BlockKind::kSample};
    for (const PlannedSort& sort : sorts) parameters.sorts.push_back(sort.sizing.plan_sample(parameters.source));
    return parameters;
  }

  // Leaves most of the parameter limit to the splitters.
  bool can_share_sample(std::span<const PlannedSort> sorts) const {
    const auto stage = plan_sample_stage(plan_wave_sample(sorts), dataset_, cluster_);
    return stage && stage->parameters.size() <= cluster_.max_parameter_bytes / 4;
  }

  std::vector<SampledJob> sample_wave(std::span<const PlannedSort> sorts) {
    const SampleParameters sample = plan_wave_sample(sorts);
    StageSpec scan_stage = plan_sample_stage(sample, dataset_, cluster_).value();
    const size_t max_splitter_bytes =
        (cluster_.max_parameter_bytes - scan_stage.parameters.size()) / sorts.size() - kSplitterReportOverheadBytes;
    const StageId scan = context_.define_scan(std::move(scan_stage));
    RoundSpec round{.name = "sample", .inputs = {scan}, .stage = {.function = "sort.splitters"}};
    for (size_t index = 0; index < sorts.size(); ++index) {
      const SortSizing& sizing = sorts[index].sizing;
      round.jobs.push_back(sorts[index].job.spec.job);
      round.stage.memory_bytes = std::max(round.stage.memory_bytes, sizing.get_splitter_stage_bytes());
      round.task_parameters.push_back(
          encode_message(SplitterParameters{scan, sample.sorts[index], get_records_per_source_row(sample.source),
                                            sizing.get_policy(), max_splitter_bytes}));
    }
    const StageId round_id = context_.start_round(std::move(round));
    context_.release_stage(scan);
    std::vector<SampledJob> jobs;
    const std::vector<Bytes> reports = context_.wait_for_round(round_id).value_or(std::vector<Bytes>{});
    for (size_t index = 0; index < reports.size(); ++index) {
      SampledJob job{&sorts[index], decode_message<SplitterReport>(reports[index])};
      // Only the sample shows how many records pass a filter.
      const double shuffle_bytes = job.sort->sizing.estimate_shuffle_bytes(job.report.estimated_row_count);
      const std::string shortage =
          job.sort->job.spec.where.empty() ? "" : disk_.try_reserve_bytes(shuffle_bytes, shuffle_bytes);
      if (shortage.empty()) {
        jobs.push_back(std::move(job));
      } else {
        context_.fail_job(job.sort->job.spec.job, shortage);
      }
    }
    return jobs;
  }

  std::optional<StageSpec> plan_group_scan(const Group& group) const {
    RouteParameters parameters;
    std::vector<uint64_t> row_counts;
    for (const auto& [sort, report] : group.jobs) {
      parameters.sorts.push_back({sort->job.spec, report.counts, report.splitters});
      row_counts.push_back(report.estimated_row_count);
    }
    return plan_route_stage(std::move(parameters), row_counts, dataset_.record_count, dataset_.schema, cluster_);
  }

  // Adds each sort to the first group that has room for it.
  std::vector<Group> form_groups(std::vector<SampledJob> jobs) const {
    std::vector<Group> groups;
    for (const SampledJob& job : jobs) {
      const auto add_job = [&](Group group) {
        group.jobs.push_back(job);
        group.row_count += job.report.estimated_row_count;
        group.shuffle_bytes += job.sort->sizing.estimate_shuffle_bytes(job.report.estimated_row_count);
        return group;
      };
      const auto group = std::ranges::find_if(groups, [&](const Group& candidate) {
        const Group extended = add_job(candidate);
        return static_cast<double>(extended.row_count) <=
                   kMaxGroupSelectivity * static_cast<double>(dataset_.record_count) &&
               extended.shuffle_bytes <= get_shuffle_limit_bytes() / kMaxOpenGroupCount && plan_group_scan(extended);
      });
      if (group == groups.end()) {
        groups.push_back(add_job({}));
      } else {
        *group = add_job(*group);
      }
    }
    return groups;
  }

  void start_group(const Group& group) {
    const auto exceeds_disk = [&] {
      return std::ranges::fold_left(open_groups_, group.shuffle_bytes, [](double sum, const OpenGroup& open_group) {
               return sum + open_group.shuffle_bytes;
             }) > get_shuffle_limit_bytes();
    };
    while (!open_groups_.empty() && (open_groups_.size() >= kMaxOpenGroupCount || exceeds_disk())) {
      finish_oldest_group();
    }
    const StageId scan = context_.define_scan(plan_group_scan(group).value());
    OpenGroup& open_group = open_groups_.emplace_back(OpenGroup{.shuffle_bytes = group.shuffle_bytes});
    for (const auto& [sort, report] : group.jobs) {
      const JobIndex job = sort->job.spec.job;
      const StageId round =
          context_.start_round({.name = "route",
                                .jobs = {job},
                                .full_shuffle_jobs = {job},
                                .inputs = {scan},
                                .stage = sort->sizing.plan_part_stage(scan, report.counts, report.estimated_row_count),
                                .task_parameters = std::vector<Bytes>(report.counts.part_count),
                                .part_output = PartOutput{job, sort->job.layout}});
      open_group.rounds.emplace_back(sort, round);
    }
    context_.release_stage(scan);
  }

  void finish_oldest_group() {
    for (const auto& [sort, round] : open_groups_.front().rounds) {
      const auto reports = context_.wait_for_round(round);
      if (!reports) continue;
      std::vector<PartReport> parts;
      for (const Bytes& report : *reports) parts.push_back(decode_message<PartReport>(report));
      finish_sort_job(context_, sort->job.spec, dataset_.schema, round, parts);
    }
    open_groups_.pop_front();
  }

  PlanContext& context_;
  const DatasetProfile& dataset_;
  const ClusterProfile& cluster_;
  DiskBudget disk_;
  std::deque<OpenGroup> open_groups_;
};

// Appends the job to `sorts` unless it is refused.
JobEstimate plan_sort_job(const JobSpec& job, const DatasetProfile& dataset, const ClusterProfile& cluster,
                          DiskBudget& disk, std::vector<PlannedSort>& sorts) {
  SortJob sort = parse_sort_job(job, dataset);
  if (const size_t min_bytes = SortSizing::get_min_task_bytes(sort.spec, dataset.schema);
      cluster.task_memory_bytes < min_bytes) {
    uint64_t cap_bytes = cluster.memory_cap_bytes / kMiB * kMiB;
    while (divide_worker_memory(cap_bytes, cluster.thread_count).task_bytes < min_bytes) cap_bytes += kMiB;
    return {.refusal_reason =
                std::format("the workers' memory cap of {} is too small; the sort needs {} MiB",
                            format_byte_size(static_cast<double>(cluster.memory_cap_bytes)), cap_bytes / kMiB),
            .planned_rounds = 2,
            .full_shuffle_count = 1};
  }
  SortSizing sizing(sort.spec, dataset, cluster);
  JobEstimate estimate = sizing.estimate_job();
  if (job.round_budget < estimate.planned_rounds) {
    estimate.refusal_reason = describe_round_refusal(job, estimate.planned_rounds);
  } else if (job.where.empty()) {
    estimate.refusal_reason =
        disk.try_reserve_bytes(estimate.disk_bytes, sizing.estimate_shuffle_bytes(dataset.record_count));
  }
  if (estimate.refusal_reason.empty()) sorts.push_back({std::move(sort), std::move(sizing)});
  return estimate;
}

}  // namespace

PlanningResult plan_sort_jobs(std::span<const JobSpec> jobs, const DatasetProfile& dataset,
                              const ClusterProfile& cluster) {
  PlanningResult result;
  std::vector<PlannedSort> sorts;
  DiskBudget disk(cluster);
  for (const JobSpec& job : jobs) {
    try {
      result.estimates[job.index] = plan_sort_job(job, dataset, cluster, disk, sorts);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kInvalidInput) throw;
      result.estimates[job.index].invalid_reason = error.what();
    }
  }
  if (sorts.empty()) return result;
  Plan& plan = result.plans.emplace_back();
  for (const PlannedSort& sort : sorts) plan.jobs.push_back(sort.job.spec.job);
  plan.run = [=](PlanContext& context) { SortPlanRun(context, dataset, cluster, disk).run_sorts(sorts); };
  return result;
}

}  // namespace tercet
