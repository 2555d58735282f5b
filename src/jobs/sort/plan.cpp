#include <ranges>

#include "base/failpoint.h"
#include "base/message.h"
#include "base/units.h"
#include "jobs/sort/plan_run.h"
#include "planning/disk_demand.h"
#include "planning/memory_cap.h"
#include "task/worker_memory.h"

namespace tercet {
namespace {

// A job tries to join only this many of the latest families of its order, so planning time is linear in the job count.
constexpr size_t kMaxOpenFamilyCount = 4;

double get_max_scratch_bytes(const DatasetProfile& dataset, const ClusterProfile& cluster) {
  if (evaluate_failpoint("sort.limit_scratch")) return static_cast<double>(dataset.stored_bytes) / 5;
  return get_free_disk_bytes(cluster);
}

// `plan` does not know whether a running cluster will store the output. A hypothetical one exports it.
DiskBudget create_worst_case_budget(const DatasetProfile& dataset, ClusterProfile cluster) {
  cluster.stores_output |= cluster.total_free_disk_bytes != ClusterProfile().total_free_disk_bytes;
  return {cluster, get_max_scratch_bytes(dataset, cluster)};
}

double estimate_shuffle_bytes(const SortSizing& sizing) {
  const SortShape shape = sizing.estimate_shape();
  return static_cast<double>(shape.row_count) * shape.max_row_bytes;
}

class SortPlanner {
 public:
  SortPlanner(const DatasetProfile& dataset, const ClusterProfile& cluster)
      : dataset_(dataset),
        cluster_(cluster),
        disk_(cluster, get_max_scratch_bytes(dataset, cluster)),
        unencoded_disk_(create_worst_case_budget(dataset, cluster)) {}

  // Accepts the job unless the estimate has a refusal.
  JobEstimate add_job(const JobSpec& job) {
    SortJob sort = parse_sort_job(job, dataset_);
    if (std::string reason = describe_memory_refusal(sort.spec); !reason.empty()) {
      return {.refusal_reason = std::move(reason), .planned_rounds = kSortRoundCount, .full_shuffle_count = 1};
    }
    SortSizing sizing(sort.spec, sort.has_filter, sort.scanned_share, dataset_, cluster_);
    const double shuffle_bytes = estimate_shuffle_bytes(sizing);
    std::string refusal_reason;
    if (job.round_budget < kSortRoundCount) {
      refusal_reason = describe_round_refusal(job, kSortRoundCount);
    } else if (!sort.has_filter) {
      refusal_reason = disk_.reserve_bytes(shuffle_bytes, sort.layout.has_rank).error_or("");
    }
    if (refusal_reason.empty()) sizing.limit_part_size(disk_.get_window_bytes());
    JobEstimate estimate = sizing.estimate_job(disk_.count_windows(shuffle_bytes));
    estimate.refusal_reason = refusal_reason;
    if (!refusal_reason.empty()) return estimate;
    if (!sort.has_filter) estimate.retained_bytes = estimate_retained_bytes(shuffle_bytes, cluster_);
    total_shuffle_bytes_ += shuffle_bytes;
    const double unencoded_bytes =
        static_cast<double>(dataset_.record_count) * (sort.spec.get_word_count() + 1) * sizeof(Word);
    may_need_probes_ |= !unencoded_disk_.reserve_bytes(std::max(shuffle_bytes, unencoded_bytes), sort.layout.has_rank);
    add_to_family(std::move(sort), std::move(sizing), job.is_incremental);
    accepted_jobs_.push_back(job.index);
    return estimate;
  }

  void add_plans(PlanningResult& result) const {
    result.plans.append_range(list_plans());
    // The output of later sorts has reduced the scratch space of earlier ones.
    for (const SortFamily& family : families_) {
      for (const auto& [job, sizing] : std::views::zip(family.jobs, family.sizings)) {
        JobEstimate& estimate = result.estimates.at(job.spec.get_first_job());
        const double shuffle_bytes = estimate_shuffle_bytes(sizing);
        const uint32_t window_count = disk_.count_windows(shuffle_bytes);
        if (window_count != estimate.window_count) {
          const double retained_bytes = estimate.retained_bytes;
          estimate = sizing.estimate_job(window_count);
          estimate.retained_bytes = retained_bytes;
        }
        estimate.may_extend_plan = may_need_probes_ && job.has_spare_round;
        // The next scan runs beside the parts only if both shuffles fit.
        if (2 * shuffle_bytes <= disk_.get_window_bytes()) ++estimate.concurrent_task_count;
      }
    }
  }

 private:
  std::vector<Plan> list_plans() const {
    if (accepted_jobs_.empty()) return {};
    return {{accepted_jobs_,
             [families = families_, dataset = dataset_, cluster = cluster_, disk = disk_](PlanContext& context) {
               run_sort_families(context, families, dataset, cluster, disk);
             },
             disk_.estimate_scratch_bytes(total_shuffle_bytes_)}};
  }

  // Returns an empty string if the sort fits the workers.
  std::string describe_memory_refusal(const SortSpec& spec) const {
    // A third of that size is spare, and a sort that shares no task can do with a quarter.
    const size_t min_task_bytes = SortSizing::get_min_task_bytes(spec, dataset_.schema) / 9 * 8;
    // A quarter of the parameters is left to the splitters.
    const size_t min_parameter_bytes = encode_message(spec).size() * 4 / 3;
    if (min_task_bytes <= cluster_.task_memory_bytes && min_parameter_bytes <= cluster_.max_parameter_bytes) return {};
    if (min_parameter_bytes > kMaxParameterBytes) {
      return format_text("the tables of \"partition_by\" take {}, above the limit of {}",
                         format_byte_size(0.75 * min_parameter_bytes), format_byte_size(0.75 * kMaxParameterBytes));
    }
    const uint64_t cap_bytes = find_sufficient_cap(cluster_, min_task_bytes, min_parameter_bytes);
    return format_text("the workers' memory cap of {} is too small; the sort needs {} MiB",
                       format_byte_size(static_cast<double>(cluster_.memory_cap_bytes)), cap_bytes / kMiB);
  }

  void add_to_family(SortJob job, SortSizing sizing, bool is_incremental) {
    std::vector<size_t>& indexes = open_family_indexes_[job.spec.encode_order()];
    std::erase_if(indexes, [&](size_t index) { return families_[index].sizings.size() == kMaxSampledSortCount; });
    for (const size_t index : indexes) {
      if (try_extend_family(families_[index], job, sizing)) return;
    }
    if (indexes.size() == kMaxOpenFamilyCount) indexes.erase(indexes.begin());
    indexes.push_back(families_.size());
    families_.push_back({{std::move(job)}, {std::move(sizing)}, is_incremental});
  }

  // Adds `job`, which has the family's order, unless the outputs would then not fit a task.
  bool try_extend_family(SortFamily& family, const SortJob& job, const SortSizing& sizing) const {
    const std::optional<SortSpec> spec = merge_sort_jobs(family.jobs, job, dataset_);
    if (!spec || 2 * SortSizing::get_min_task_bytes(*spec, dataset_.schema) >
                     cluster_.task_memory_bytes + SortSizing::get_min_task_bytes(job.spec, dataset_.schema)) {
      return false;
    }
    SortFamily extended{
        family.jobs, {std::from_range, family.sizings | std::views::take(family.jobs.size())}, family.is_incremental};
    extended.jobs.push_back(job);
    extended.sizings.push_back(sizing);
    const SortSizing& shared = extended.sizings.emplace_back(
        *spec, std::ranges::all_of(extended.jobs, &SortJob::has_filter),
        std::ranges::max(extended.jobs | std::views::transform(&SortJob::scanned_share)), dataset_, cluster_);
    if ((shared.is_spill_expected() && !sizing.is_spill_expected()) ||
        !can_share_sample({&extended, 1}, dataset_, cluster_))
      return false;
    family = std::move(extended);
    return true;
  }

  const DatasetProfile& dataset_;
  ClusterProfile cluster_;
  DiskBudget disk_;
  // A sort probes its size only if its sample does not fit, and no sample is larger than all records without encoding.
  DiskBudget unencoded_disk_;
  bool may_need_probes_ = false;
  double total_shuffle_bytes_ = 0;
  std::vector<SortFamily> families_;
  std::map<Bytes, std::vector<size_t>> open_family_indexes_;  // By order.
  std::vector<JobIndex> accepted_jobs_;
};

}  // namespace

PlanningResult plan_sort_jobs(std::span<const JobSpec> jobs, const DatasetProfile& dataset,
                              const ClusterProfile& cluster) {
  PlanningResult result;
  ClusterProfile remaining_cluster = cluster;
  auto planner = std::make_unique<SortPlanner>(dataset, cluster);
  for (const JobSpec& job : jobs) {
    try {
      JobEstimate& estimate = result.estimates[job.index] = planner->add_job(job);
      // A later plan gets the disk space that earlier sorts with ranks hold until their export.
      if (!estimate.refusal_reason.empty()) {
        auto next_planner = std::make_unique<SortPlanner>(dataset, remaining_cluster);
        if (JobEstimate next_estimate = next_planner->add_job(job); next_estimate.refusal_reason.empty()) {
          estimate = std::move(next_estimate);
          planner->add_plans(result);
          planner = std::move(next_planner);
        }
      }
      subtract_free_disk_bytes(remaining_cluster, estimate.retained_bytes);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kInvalidInput) throw;
      result.estimates[job.index].invalid_reason = error.what();
    }
  }
  planner->add_plans(result);
  return result;
}

}  // namespace tercet
