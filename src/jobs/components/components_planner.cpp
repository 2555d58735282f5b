// Chooses each components job's plan by its worst-case rounds, memory and bytes.
#include <cmath>
#include <ranges>

#include "base/units.h"
#include "jobs/components/components_plan.h"
#include "jobs/word_bounds.h"
#include "planning/disk_demand.h"
#include "planning/job_kind.h"
#include "planning/time_estimate.h"

namespace tercet {
namespace {

using enum ComponentsMethod;

// Indexed by ComponentsMethod.
constexpr auto kMethodNames =
    std::to_array<std::string_view>({"single", "forests", "two_level_forests", "contraction", "sketches"});

constexpr double kEstimateMargin = 1.15;  // Three standard errors of RecordSummary.
constexpr double kMaxSingleRecordCount = 65536;
constexpr double kExpectedSketchColumnCount = 3;
constexpr size_t kMaxSharedFilterBytes = 8 * kKiB;

struct ComponentsJob {
  std::array<size_t, 2> columns{};
  double delta = 0;
  bool has_membership = false;
  std::optional<ComponentsMethod> forced_method;
};

std::array<size_t, 2> get_default_columns(const Schema& schema) {
  const auto has_column = [&](std::string_view name) {
    return std::ranges::contains(schema.columns, name, &Column::name);
  };
  if (has_column("src_device") && has_column("dst_device")) {
    return {schema.get_column_index("src_device"), schema.get_column_index("dst_device")};
  }
  check_input(schema.columns.size() == 2,
              "field \"columns\" must name the two device columns: the dataset has column_count={}, and lacks "
              "\"src_device\" or \"dst_device\"",
              schema.columns.size());
  return {0, 1};
}

ComponentsJob parse_components_job(const JobSpec& job, const Schema& schema) {
  FieldReader reader(job.fields);
  ComponentsJob parsed{.delta = reader.read_fraction("delta", 1e-6),
                       .has_membership = reader.read_boolean("membership", false)};
  if (reader.has_field("columns")) {
    const std::vector<std::string> names = reader.read_strings("columns");
    parsed.columns = reader.read_field("columns", [&](const Json&) {
      check_input(names.size() == 2 && names[0] != names[1], "expected the names of two different columns");
      return std::array{schema.get_column_index(names[0]), schema.get_column_index(names[1])};
    });
  } else {
    parsed.columns = get_default_columns(schema);
  }
  const Column& first = schema.columns[parsed.columns[0]];
  const Column& second = schema.columns[parsed.columns[1]];
  check_input(first.type == second.type || (first.type.is_unsigned() && second.type.is_unsigned()),
              "field \"columns\": \"{}\" is {} and \"{}\" is {}; name two columns of one type", first.name,
              format_column_type(first.type), second.name, format_column_type(second.type));
  if (const std::string name = reader.read_string("plan", "auto"); name != "auto") {
    const auto* match = std::ranges::find(kMethodNames, name);
    check_input(
        match != kMethodNames.end(),
        "field \"plan\": \"{:.80}\" is not one of auto, single, forests, two_level_forests, contraction, sketches",
        name);
    parsed.forced_method = static_cast<ComponentsMethod>(match - kMethodNames.begin());
  }
  reader.reject_unread_fields();
  return parsed;
}

GraphProfile build_graph_profile(const JobSpec& job, const ComponentsJob& parsed, const DatasetProfile& dataset,
                                 const ClusterProfile& cluster) {
  const auto [first, second] = parsed.columns;
  GraphProfile profile{.graph = {.bounds = get_column_bounds(dataset, first),
                                 .seed = mix_bits(job.seed + 1),
                                 .has_membership = parsed.has_membership,
                                 .counts_records = job.min_record_count > 0},
                       .schema = dataset.schema,
                       .device_type = dataset.schema.columns[first].type,
                       .cluster = cluster,
                       .record_count = static_cast<double>(dataset.record_count)};
  profile.device_type.kind = std::max(profile.device_type.kind, dataset.schema.columns[second].type.kind);
  for (const size_t column : parsed.columns) {
    std::ranges::copy(dataset.schema.list_words(column), std::back_inserter(profile.graph.link_words));
  }
  double possible_device_count = 1;
  const std::vector<WordBounds> second_bounds = get_column_bounds(dataset, second);
  for (auto&& [bounds, other] : std::views::zip(profile.graph.bounds, second_bounds)) {
    bounds = {std::min(bounds.minimum, other.minimum), std::max(bounds.maximum, other.maximum)};
    possible_device_count *= static_cast<double>(bounds.maximum - bounds.minimum) + 1;
  }
  profile.device_count = std::min({2 * profile.record_count, possible_device_count,
                                   kEstimateMargin * dataset.summary.estimate_value_count(parsed.columns) + 8});
  profile.link_count = std::min(profile.record_count, profile.device_count * (profile.device_count + 1) / 2);
  if (first + second == 1) {
    profile.link_count = std::min(profile.link_count, kEstimateMargin * dataset.summary.estimate_pair_count() + 8);
  }
  return profile;
}

// The cost of one method, for the sizes in a profile.
struct MethodCost {
  uint32_t round_count = 0;
  double parallel_seconds = 0;  // Summed over the workers.
  double serial_seconds = 0;    // In the last task.
  double shuffled_bytes = 0;
  double merged_bytes = 0;  // Received by the last task.
  double last_disk_bytes = 0;
  uint32_t part_count = 1;  // Several take one more round than `round_count`.

  double estimate_seconds(const ClusterProfile& cluster) const {
    const double transfer_bytes = shuffled_bytes / cluster.worker_count + merged_bytes;
    return parallel_seconds / cluster.worker_count / cluster.thread_count + serial_seconds +
           transfer_bytes / cluster.network_bytes_per_second;
  }
};

class JobPlanner {
 public:
  JobPlanner(const JobSpec& job, size_t job_count, const DatasetProfile& dataset, const ClusterProfile& cluster)
      : job_(job),
        job_count_(job_count),
        parsed_(parse_components_job(job, dataset.schema)),
        profile_(build_graph_profile(job, parsed_, dataset, cluster)),
        cluster_(cluster),
        has_estimates_(!dataset.summary.bounds.empty()),
        capacity_(profile_.get_device_capacity(cluster.task_memory_bytes)),
        // With the margin already in device_count, more devices than this are seven standard errors away.
        shape_(choose_link_sketch_shape(static_cast<uint32_t>(std::min(1.2 * profile_.device_count + 16, 2e9)),
                                        parsed_.delta)),
        pass_column_count_(profile_.get_pass_column_count(shape_, job.where)) {}

  // Returns nullopt if the job is refused.
  std::optional<ComponentsPlan> plan_job(JobEstimate& estimate) const {
    const ComponentsMethod method = parsed_.forced_method.value_or(choose_method());
    const MethodCost cost = compute_cost(method, job_.round_budget);
    ComponentsPlan plan{profile_,     method, parsed_.forced_method.has_value(), cost.round_count, {job_.index},
                        {job_.where}, shape_};
    plan.part_count = cost.part_count;
    MethodCost fallback_cost;
    if (method == kSketches && job_.round_budget >= 2) {
      plan.fallback_method = job_.round_budget >= 3 ? kForests : kSingle;
      fallback_cost = compute_cost(*plan.fallback_method, job_.round_budget - 1);
      plan.round_count = 1 + fallback_cost.round_count;
    }
    estimate.plan_name = kMethodNames[static_cast<size_t>(method)];
    estimate.explanation = explain_method(plan, cost);
    estimate.planned_rounds = plan.round_count + (plan.part_count > 1 ? 1 : 0);
    estimate.full_shuffle_count = method != kSketches || plan.fallback_method ? 1 : 0;
    estimate.memory_bytes = static_cast<uint64_t>(std::min<double>(
        cluster_.task_memory_bytes,
        method == kSketches ? LinkSketch::get_memory_bytes(get_width(), shape_, pass_column_count_) + 2 * kMiB
                            : 3 * get_row_bytes() * std::max(profile_.link_count, profile_.device_count) + 2 * kMiB));
    estimate.network_bytes = cost.shuffled_bytes + cost.merged_bytes;
    estimate.disk_bytes = estimate.network_bytes + cost.last_disk_bytes;
    // The netting tasks read from every worker, and the contraction tasks from each of them.
    const double task_count = get_pair_count(profile_.choose_group_count());
    estimate.request_count = task_count * (cluster_.worker_count +
                                           (method == kContraction ? estimate_contraction_task_count(task_count) : 0));
    estimate.scan_count =
        method == kSketches ? divide_rounding_up(shape_.column_count, std::max(pass_column_count_, 1U)) : 1;
    estimate.scanned_bytes =
        estimate.scan_count * job_.scanned_share * profile_.record_count * profile_.get_link_bytes();
    estimate.temporary_bytes = estimate.network_bytes;
    estimate.cpu_seconds = cost.parallel_seconds;
    // One task can use its machine's whole link.
    const double link_rate = cluster_.network_bytes_per_second * cluster_.worker_count / cluster_.machine_count;
    estimate.serial_seconds = cost.serial_seconds + cost.merged_bytes / link_rate;
    estimate.refusal_reason = find_refusal(method, cost);
    if (estimate.refusal_reason.empty() && estimate.full_shuffle_count > 0)
      estimate.refusal_reason = describe_disk_refusal({.scratch_bytes = estimate.disk_bytes}, cluster_);
    return estimate.refusal_reason.empty() ? std::optional(std::move(plan)) : std::nullopt;
  }

 private:
  size_t get_width() const { return profile_.graph.get_width(); }
  double get_row_bytes() const { return (2 * get_width() + 1) * sizeof(Word); }
  // A task of two groups has at most 2V / g devices, so the forests of g groups have at most gV rows.
  double get_forest_row_count(double group_count) const {
    return std::min(2 * profile_.link_count, (group_count + 1) * profile_.device_count);
  }

  uint32_t count_contraction_rounds() const {
    return 1 + static_cast<uint32_t>(
                   std::max(0.0, std::log2(profile_.device_count / capacity_) / -std::log2(kContractionRatio)));
  }

  double estimate_contraction_task_count(double netting_task_count) const {
    const double task_count =
        (profile_.device_count + profile_.link_count) / profile_.get_device_capacity(profile_.get_shared_task_bytes());
    return std::max(netting_task_count, std::min<double>(task_count, profile_.get_max_partition_count()));
  }

  MethodCost compute_sketch_cost() const {
    const double worker_link_count = std::min(profile_.link_count, profile_.record_count / cluster_.worker_count);
    const double level_count = std::log2(2 + 2 * worker_link_count / (profile_.device_count + 1)) + 1;
    const double column_bytes =
        cluster_.worker_count * std::min(profile_.device_count * level_count, 2 * worker_link_count) * 20;
    return {.round_count = parsed_.has_membership ? 2U : 1U,
            .parallel_seconds =
                profile_.record_count * shape_.column_count * cluster_.thread_count *
                (cpu_cost::kGraphSketchPerCell + cpu_cost::kNettingPerRecord / std::max(pass_column_count_, 1U)),
            .serial_seconds = kExpectedSketchColumnCount * column_bytes * 2e-9,
            .merged_bytes = kExpectedSketchColumnCount * column_bytes,
            .last_disk_bytes = shape_.column_count * column_bytes / cluster_.worker_count};
  }

  MethodCost compute_cost(ComponentsMethod method, uint32_t round_budget) const {
    if (method == kSketches) return compute_sketch_cost();
    const double link_bytes = profile_.get_link_bytes();
    const double routed_row_count = profile_.get_routed_row_count();
    const double forest_row_count = get_forest_row_count(profile_.choose_group_count());
    MethodCost cost{.round_count = 2,
                    .parallel_seconds = get_width() * (profile_.record_count * cpu_cost::kNettingPerRecord +
                                                       profile_.link_count * cpu_cost::kGraphMergePerRow),
                    .shuffled_bytes = routed_row_count * link_bytes};
    // A spare round saves more by sorting the membership than by contracting once more.
    const uint32_t min_round_count = method == kSingle ? 1 : method == kForests ? 2 : 3;
    if (parsed_.has_membership && round_budget > min_round_count) cost.part_count = profile_.choose_part_count();
    if (cost.part_count > 1) --round_budget;
    double merged_row_count = forest_row_count;
    double merged_device_count = profile_.device_count;
    if (method == kSingle) {
      cost.round_count = 1;
      cost.shuffled_bytes = 0;
      merged_row_count = routed_row_count;
    } else if (method != kForests) {
      cost.round_count = method == kContraction ? std::clamp(round_budget, 3U, 2 + count_contraction_rounds()) : 3;
      // Contraction removes the second row of a dead link, and adds up to one pin per row.
      const double contracted_row_count = std::min(forest_row_count, profile_.link_count);
      cost.shuffled_bytes += (method == kContraction ? 2 * contracted_row_count : forest_row_count) * link_bytes;
      cost.parallel_seconds += get_width() * forest_row_count * cpu_cost::kGraphMergePerRow;
      const double ratio = method == kContraction ? std::pow(kContractionRatio, cost.round_count - 2) : 1;
      merged_row_count = method == kContraction ? ratio * contracted_row_count
                                                : std::min(forest_row_count, 5.5 * profile_.device_count);
      merged_device_count *= ratio;
    }
    // A row costs a little more for each doubling of the ranges on disk.
    const double pass_count = 1 + std::log2(std::max(1.0, merged_device_count / capacity_)) / 16;
    const double member_count = parsed_.has_membership ? profile_.device_count : 0;
    merged_row_count += member_count;
    cost.merged_bytes = merged_row_count * link_bytes;
    const double sort_seconds = get_width() * member_count * cpu_cost::kValueSort;
    cost.serial_seconds = get_width() * merged_row_count * cpu_cost::kGraphMergePerRow * pass_count;
    if (cost.part_count > 1) {
      cost.parallel_seconds += sort_seconds;
    } else {
      cost.serial_seconds += sort_seconds / profile_.choose_sort_thread_count();
    }
    if (pass_count > 1 || method == kSingle || parsed_.has_membership) {
      cost.last_disk_bytes = 2 * merged_row_count * get_row_bytes();
    }
    return cost;
  }

  ComponentsMethod choose_exact_method() const {
    if (job_.round_budget == 1 || profile_.record_count * get_width() <= kMaxSingleRecordCount) return kSingle;
    if (job_.round_budget == 2) return kForests;
    const double merged_bytes = compute_cost(kForests, 2).merged_bytes;
    const bool is_overloaded = merged_bytes > cluster_.memory_cap_bytes;
    if (is_overloaded && profile_.device_count <= capacity_ &&
        compute_cost(kTwoLevelForests, 3).merged_bytes < merged_bytes / 2) {
      return kTwoLevelForests;
    }
    // Contraction shortens the last merge at the cost of more work, which pays less if other jobs merge beside it.
    return is_overloaded || profile_.device_count > std::min(job_count_ * kMinContractedDeviceCount, capacity_)
               ? kContraction
               : kForests;
  }

  // Sketches can fail, so they are chosen only if they are faster or keep the last task within its load bound.
  ComponentsMethod choose_method() const {
    const ComponentsMethod method = choose_exact_method();
    const MethodCost exact = compute_cost(method, job_.round_budget);
    const MethodCost sketch = compute_sketch_cost();
    if (pass_column_count_ == 0 || sketch.round_count > job_.round_budget) return method;
    if (job_.round_budget == 1) {
      return exact.merged_bytes > cluster_.memory_cap_bytes && sketch.merged_bytes < exact.merged_bytes ? kSketches
                                                                                                        : method;
    }
    return 2 * sketch.estimate_seconds(cluster_) < exact.estimate_seconds(cluster_) ? kSketches : method;
  }

  // Returns why the last task cannot do its work, or nothing.
  std::string find_last_task_excess(const MethodCost& cost) const {
    // The last merge is one task, so it can use the shares of all workers on its file system.
    const uint64_t free_disk_bytes = cluster_.free_disk_bytes * cluster_.file_system_worker_count;
    if (cost.last_disk_bytes > free_disk_bytes) {
      return format_text("needs {} of disk on one worker, which has {}", format_byte_size(cost.last_disk_bytes),
                         format_byte_size(free_disk_bytes));
    }
    if (job_.deadline_seconds > 0 && cost.serial_seconds > 4 * job_.deadline_seconds) {
      return format_text("takes about {:.3g} s on one worker, and deadline_seconds={}", cost.serial_seconds,
                         job_.deadline_seconds);
    }
    return {};
  }

  std::string find_refusal(ComponentsMethod method, const MethodCost& cost) const {
    if (cost.round_count > job_.round_budget) return describe_round_refusal(job_, cost.round_count);
    if (method == kSketches && pass_column_count_ == 0) {
      return format_text(
          "one sketch column of {} devices takes {}, and a task has {}; raise the memory cap or use another plan",
          shape_.max_device_count, format_byte_size(LinkSketch::get_memory_bytes(get_width(), shape_, 1)),
          format_byte_size(cluster_.task_memory_bytes));
    }
    const std::string excess = find_last_task_excess(cost);
    if (excess.empty()) return {};
    for (uint32_t budget = std::max(job_.round_budget + 1, 3U); budget <= 2 + count_contraction_rounds(); ++budget) {
      if (!find_last_task_excess(compute_cost(kContraction, budget)).empty()) continue;
      return format_text("with rounds={} the last merge {}; set \"rounds\" to {} or more for the contraction plan",
                         job_.round_budget, excess, budget);
    }
    return format_text("the last merge {}", excess);
  }

  std::string explain_method(const ComponentsPlan& plan, const MethodCost& cost) const {
    constexpr auto kDescriptions = std::to_array<std::string_view>(
        {"One worker nets all links.", "Workers net the links, and one merges their spanning forests.",
         "Workers net the links; their forests are merged twice, which bounds the last merge by 5.5 links per device.",
         "Workers net the links and then eliminate devices in parallel; one merges the rest.",
         "One worker decodes the sum of per-device sketches, usually from the first few columns."});
    std::string text =
        format_text("{} at most {:.3g} devices and {:.3g} links; a worker's memory holds {:.3g} devices. {}{}",
                    has_estimates_ ? "The dataset has an estimated" : "The plan assumes", profile_.device_count,
                    profile_.link_count, capacity_, plan.is_forced ? "The job forces the plan. " : "",
                    kDescriptions[static_cast<size_t>(plan.method)]);
    if (plan.method == kSketches) {
      text += plan.fallback_method ? " If they do not certify the answer, an exact plan runs."
                                   : " If they do not certify the answer, the job fails.";
    } else if (profile_.device_count > capacity_) {
      text += " The last merge uses that worker's disk if the remaining devices do not fit its memory.";
    }
    if (cost.merged_bytes > cluster_.memory_cap_bytes) {
      text += format_text(" Exception to the load bound: the last task can receive {}.",
                          format_byte_size(cost.merged_bytes));
    }
    return text;
  }

  const JobSpec& job_;
  size_t job_count_;  // On the dataset.
  ComponentsJob parsed_;
  GraphProfile profile_;
  const ClusterProfile& cluster_;
  bool has_estimates_;
  double capacity_;
  LinkSketchShape shape_;
  uint32_t pass_column_count_;
};

// An exact plan's result does not depend on the seed, so jobs with different seeds can share one.
bool can_share_plan(const ComponentsPlan& group, const ComponentsPlan& plan) {
  size_t filter_bytes = plan.filters[0].size();
  for (const std::string& filter : group.filters) filter_bytes += filter.size();
  const auto get_key = [](const ComponentsPlan& candidate) {
    return std::tie(candidate.method, candidate.is_forced, candidate.round_count, candidate.profile.graph.link_words);
  };
  return get_key(group) == get_key(plan) && plan.method != kSketches && !plan.profile.graph.has_membership &&
         !group.profile.graph.has_membership && group.jobs.size() < kMaxSharedGraphCount &&
         filter_bytes <= kMaxSharedFilterBytes;
}

}  // namespace

JobInput describe_components_input(const JobSpec& job, const DatasetProfile& dataset) {
  JobInput input{.where = job.where, .needs_whole_history = true};
  for (const size_t column : parse_components_job(job, dataset.schema).columns)
    input.words.append_range(dataset.schema.list_words(column));
  return input;
}

PlanningResult plan_components_jobs(std::span<const JobSpec> jobs, const DatasetProfile& dataset,
                                    const ClusterProfile& cluster) {
  PlanningResult result;
  std::vector<ComponentsPlan> groups;
  for (const JobSpec& job : jobs) {
    JobEstimate& estimate = result.estimates[job.index];
    try {
      std::optional<ComponentsPlan> plan = JobPlanner(job, jobs.size(), dataset, cluster).plan_job(estimate);
      if (!plan) continue;
      const auto group = std::ranges::find_if(groups, [&](const auto& other) { return can_share_plan(other, *plan); });
      if (group == groups.end()) {
        groups.push_back(std::move(*plan));
      } else {
        group->profile.graph.counts_records |= plan->profile.graph.counts_records;
        group->jobs.push_back(job.index);
        group->filters.push_back(job.where);
      }
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kInvalidInput) throw;
      estimate.invalid_reason = error.what();
    }
  }
  for (const ComponentsPlan& group : groups) {
    result.plans.push_back({group.jobs, [group](PlanContext& context) { run_components_plan(group, context); }});
  }
  return result;
}

TaskFunctionTable list_components_task_functions() {
  return {{"components.scan", create_link_scan},
          {"components.net", net_links},
          {"components.merge", merge_graphs},
          {"components.sort", sort_members},
          {"components.sketch", create_link_sketch_scan},
          {"components.decode", decode_sketches}};
}

}  // namespace tercet
