#include "jobs/components/components_plan.h"

#include <cmath>

#include "base/message.h"
#include "graph/range_contraction.h"
#include "jobs/components/task_support.h"
#include "jobs/row_count.h"
#include "planning/disk_demand.h"
#include "sort/external_sorter.h"

namespace tercet {
namespace {

using enum ComponentsMethod;

constexpr uint32_t kBlockCount = 4;
constexpr uint64_t kMaxCacheBytes = 16 * kMiB;
constexpr uint64_t kPreferredRangeMemoryBytes = 32 * kMiB;  // Up to about 500M devices then take one split.
// Up to here a table is sized by a certain bound, and so needs no memory for overflow.
constexpr double kMaxCertainDeviceCount = 65536;

// A job's graph between two rounds.
struct GraphState {
  ComponentSummary summary;
  uint32_t partition_count = 0;  // 0 once every component is complete.
  bool has_pins = false;
  double row_count = 0;
  double link_count = 0;
  double device_count = 0;
  SketchFailure sketch_failure = SketchFailure::kNone;

  double get_endpoint_count() const { return row_count + link_count; }
  // Bounds the sum of the devices in the owners' tables: a key is in one table, and each link adds another device.
  double get_loaded_device_count() const { return std::min(row_count, device_count) + link_count; }
};

std::string_view describe_failure(SketchFailure failure) {
  constexpr auto kDescriptions = std::to_array<std::string_view>(
      {"", "the graph has more devices than estimated", "two devices have the same 61-bit hash",
       "a sampled link has a negative net count", "the sketches ran out of columns"});
  return kDescriptions.at(static_cast<size_t>(failure));
}

class ComponentsExecution {
 public:
  // With `has_open_round`, the netting is a further window of the jobs' latest round.
  ComponentsExecution(const ComponentsPlan& plan, PlanContext& context, bool has_open_round = false)
      : plan_(plan),
        profile_(plan.profile),
        context_(context),
        width_(profile_.graph.get_width()),
        has_open_round_(has_open_round) {}

  void run_rounds() {
    ComponentsMethod method = plan_.method;
    if (method == kSketches) {
      if (!decode_sketches()) return;
      if (const SketchFailure failure = graphs_.begin()->second.sketch_failure; failure != SketchFailure::kNone) {
        if (!plan_.fallback_method) {
          context_.fail_job(plan_.jobs[0],
                            format_text("the sketches cannot certify the components: {}; set \"rounds\" to 3 "
                                        "to allow the exact plan as a fallback",
                                        describe_failure(failure)));
          return;
        }
        method = *plan_.fallback_method;
      }
    }
    if (method != kSketches && !net_links(method)) return;
    if (method == kTwoLevelForests && !merge_blocks()) return;
    while (!graphs_.empty() && merge_graphs()) {
    }
  }

  void release_stages() const {
    for (const StageId stage : stages_) context_.release_stage(stage);
  }

 private:
  // Sizes a step's table for `device_count` devices, and returns the memory that the step needs.
  uint64_t size_step(MergeStep& step, double device_count, bool is_certain) const {
    step.device_count = static_cast<uint64_t>(device_count) + 1;
    const auto get_table_bytes = [&] {
      return get_step_memory_bytes(width_) + DeviceForest::get_memory_bytes(width_, step.max_device_count);
    };
    if (step.partition_count > 0) {
      step.max_device_count =
          std::min(profile_.get_device_capacity(profile_.get_shared_task_bytes()), step.device_count + 64);
      return get_table_bytes() + ChunkWriter::kMemoryBytes + profile_.get_buffer_bytes(step.partition_count);
    }
    // The last step takes all of a worker's memory if that avoids the disk.
    const uint64_t capacity = profile_.get_device_capacity(profile_.cluster.task_memory_bytes);
    const bool is_in_memory = step.device_count <= capacity;
    step.max_device_count = is_in_memory ? std::min(capacity, add_device_margin(step.device_count)) : 0;
    uint64_t memory_bytes =
        is_in_memory ? get_table_bytes() : std::max(profile_.get_shared_task_bytes(), kPreferredRangeMemoryBytes);
    if (!is_certain || !is_in_memory) {
      memory_bytes = std::max(memory_bytes, get_step_memory_bytes(width_) + get_min_range_memory_bytes(width_));
    }
    if (!profile_.graph.has_membership) return memory_bytes;
    return std::max(memory_bytes,
                    get_membership_bytes(profile_.device_count, get_sort_thread_count(), plan_.part_count));
  }

  uint32_t get_sort_thread_count() const { return plan_.part_count > 1 ? 1 : profile_.choose_sort_thread_count(); }

  uint64_t get_membership_bytes(double device_count, size_t thread_count, size_t part_count) const {
    const double sorted_bytes = 2 * device_count * (2 * width_ + 3) * sizeof(Word);
    return std::min<double>(get_labelling_memory_bytes(width_, thread_count, part_count) + sorted_bytes,
                            profile_.get_shared_task_bytes());
  }

  PartOutput get_part_output() const {
    return {.job = plan_.jobs[0],
            .layout = {.schema = {{{"device", profile_.device_type}, {"component", profile_.device_type}}},
                       .has_sign = false},
            .part_bytes = static_cast<uint64_t>(profile_.device_count * profile_.get_link_bytes() / plan_.part_count)};
  }

  StageId start_membership_sort() {
    RoundSpec spec{.name = "sort",
                   .jobs = plan_.jobs,
                   .inputs = {input_},
                   .stage = {.function = "components.sort",
                             .parameters = encode_message(MergeParameters{.graph = profile_.graph, .input = input_}),
                             .memory_bytes = get_membership_bytes(profile_.device_count / plan_.part_count, 1, 1)},
                   .part_outputs = {get_part_output()}};
    for (uint32_t index = 0; index < plan_.part_count; ++index) {
      spec.task_parameters.push_back(
          encode_message(PartitionRange{.job = plan_.jobs[0], .begin = index, .end = index + 1}));
    }
    return context_.start_round(std::move(spec));
  }

  // Like size_step, for an input with `endpoint_count` endpoints and an estimated `device_count`.
  uint64_t size_step_by_endpoints(MergeStep& step, double endpoint_count, double device_count) const {
    const bool is_certain = endpoint_count <= kMaxCertainDeviceCount;
    step.row_count = static_cast<uint64_t>(std::min(endpoint_count, 2 * profile_.record_count + profile_.device_count));
    return size_step(step, is_certain ? endpoint_count : std::min(endpoint_count, device_count), is_certain);
  }

  // Returns the number of tasks of a contraction round whose tables together hold `loaded_device_count` devices.
  double count_contraction_tasks(double endpoint_count, double loaded_device_count) const {
    return std::max<double>(
        profile_.choose_task_count(endpoint_count),
        std::ceil(1.1 * loaded_device_count / profile_.get_device_capacity(profile_.get_shared_task_bytes())));
  }

  // Prepares `step` for a contraction round after it, on at most about `endpoint_count` endpoints.
  void send_pins(MergeStep& step, double endpoint_count) const {
    step.sends_pins = true;
    step.partition_count = static_cast<uint32_t>(
        std::min<double>(count_contraction_tasks(endpoint_count, endpoint_count), profile_.get_max_partition_count()));
  }

  struct Round {
    std::string name;
    std::string function;
    MergeParameters parameters;
    std::vector<std::vector<MergeStep>> tasks;
    uint64_t memory_bytes = 0;
    bool is_full_shuffle = false;
  };

  // Runs a round on the previous stage's output and finishes the jobs that it completes. Returns false if all have
  // ended.
  bool run_round(Round round) {
    RoundSpec spec{.name = round.name, .inputs = {input_}, .is_repetition = std::exchange(has_open_round_, false)};
    for (const StageId stage : round.parameters.column_inputs) {
      if (stage != spec.inputs.back()) spec.inputs.push_back(stage);
    }
    std::map<JobIndex, GraphState> next_graphs;
    for (const std::vector<MergeStep>& steps : round.tasks) {
      spec.task_parameters.push_back(encode_message(steps));
      for (const MergeStep& step : steps) {
        GraphState& graph = next_graphs[step.input.job];
        if (step.partition_count == 0) continue;
        graph.partition_count = std::max(graph.partition_count, step.first_partition + step.partition_count);
        graph.has_pins = step.sends_pins;
        round.parameters.buffer_bytes =
            std::max(round.parameters.buffer_bytes, profile_.get_buffer_bytes(step.partition_count));
      }
    }
    for (const auto& [job, graph] : next_graphs) spec.jobs.push_back(job);
    if (round.is_full_shuffle) spec.full_shuffle_jobs = spec.jobs;
    uint32_t thread_count = 1;
    const MergeStep& first_step = round.tasks[0][0];
    if (profile_.graph.has_membership && first_step.partition_count == 0) {
      if (plan_.part_count == 1) spec.part_outputs = {get_part_output()};
      thread_count = get_sort_thread_count();
      const ComponentSummary& summary = graphs_[plan_.jobs[0]].summary;
      round.parameters.member_root_count = summary.component_count + summary.isolated_device_count;
      round.parameters.part_count = plan_.part_count;
      round.parameters.member_inputs = member_inputs_;
      std::ranges::copy_if(member_inputs_, std::back_inserter(spec.inputs), [&](StageId id) { return id != input_; });
    }
    round.parameters.graph = profile_.graph;
    round.parameters.input = input_;
    // Every step uses the round's largest buffers.
    spec.stage = {round.function, encode_message(round.parameters),
                  std::min(round.memory_bytes + round.parameters.buffer_bytes, profile_.cluster.task_memory_bytes),
                  thread_count};
    const StageId stage = context_.start_round(std::move(spec));
    // No input is released before the plan ends. Recomputing one worker's lost output would otherwise repeat every
    // earlier round in full, which exceeds the round budget.
    input_ = stages_.emplace_back(stage);
    ++used_round_count_;
    if (profile_.graph.has_membership && first_step.eliminates_devices) member_inputs_.push_back(stage);
    const std::optional<std::vector<Bytes>> reports = context_.wait_for_round(stage);
    if (!reports) return false;
    merge_reports(round.tasks, *reports, next_graphs);
    graphs_ = std::move(next_graphs);
    std::erase_if(graphs_, [&](const auto& entry) { return finish_job(entry.first, entry.second); });
    return true;
  }

  void merge_reports(std::span<const std::vector<MergeStep>> tasks, std::span<const Bytes> reports,
                     std::map<JobIndex, GraphState>& next_graphs) {
    for (auto& [job, graph] : next_graphs) graph.summary = graphs_[job].summary;
    for (size_t task = 0; task < tasks.size(); ++task) {
      const auto step_reports = decode_message<std::vector<MergeReport>>(reports[task]);
      for (size_t index = 0; index < tasks[task].size(); ++index) {
        const MergeStep& step = tasks[task][index];
        const MergeReport& report = step_reports.at(index);
        GraphState& graph = next_graphs[step.input.job];
        graph.summary.merge_summary(report.summary);
        graph.row_count += report.row_count;
        graph.link_count += report.link_count;
        graph.device_count = std::min<double>(
            profile_.device_count, step.eliminates_devices ? graph.device_count + report.pinned_count : INFINITY);
        graph.sketch_failure = report.sketch_failure;
        if (report.net_record_count) context_.record_selected_count(step.input.job, *report.net_record_count);
      }
    }
  }

  // Returns false if the job needs another round.
  bool finish_job(JobIndex job, const GraphState& graph) {
    if (graph.partition_count > 0 || graph.sketch_failure != SketchFailure::kNone) return false;
    Json result = {{"component_count", graph.summary.component_count},
                   {"device_count", graph.summary.device_count},
                   {"isolated_device_count", graph.summary.isolated_device_count},
                   {"largest_component_sizes", graph.summary.largest_sizes}};
    if (profile_.graph.has_membership) {
      result["part_count"] = plan_.part_count;
      if (plan_.part_count > 1) input_ = start_membership_sort();
      context_.finish_job_with_parts(job, std::move(result), input_, {});
    } else {
      context_.finish_job(job, std::move(result));
    }
    return true;
  }

  bool decode_sketches() {
    LinkScanParameters scan{
        .graph = profile_.graph, .filters = plan_.filters, .cache_bytes = kSketchCacheBytes, .shape = plan_.shape};
    const auto get_sketch_bytes = [&](size_t column_count) {
      return static_cast<uint64_t>(LinkSketch::get_memory_bytes(width_, plan_.shape, column_count));
    };
    MergeParameters parameters{.shape = plan_.shape};
    for (; scan.first_column < plan_.shape.column_count; scan.first_column += scan.column_count) {
      scan.column_count = std::min<uint32_t>(profile_.get_pass_column_count(plan_.shape, plan_.filters[0]),
                                             plan_.shape.column_count - scan.first_column);
      const StageId stage = context_.define_scan(
          {.function = "components.sketch",
           .parameters = encode_message(scan),
           .memory_bytes = get_link_scan_memory_bytes(profile_.schema, plan_.filters) + kSketchCacheBytes +
                           kRowBufferBytes + get_sketch_bytes(scan.column_count),
           .has_fixed_output_size = true});
      parameters.column_inputs.resize(scan.first_column + scan.column_count, stage);
    }
    input_ = parameters.column_inputs[0];
    // A part cannot be withdrawn if decoding fails, so membership takes another round.
    MergeStep step{.input = {plan_.jobs[0]},
                   .device_count = plan_.shape.max_device_count,
                   .max_device_count = plan_.shape.max_device_count,
                   .partition_count = profile_.graph.has_membership ? 1U : 0U};
    const uint64_t memory_bytes = get_sketch_bytes(1) + get_step_memory_bytes(width_) + ChunkWriter::kMemoryBytes +
                                  DeviceForest::get_memory_bytes(width_, step.max_device_count);
    return run_round({"sketch", "components.decode", parameters, {{step}}, memory_bytes}) && !graphs_.empty();
  }

  uint64_t choose_cache_bytes(double row_count, uint64_t max_bytes) const {
    const auto slot_count = static_cast<size_t>(std::min({row_count, 4 * profile_.link_count, 1e9}));
    return std::min({LinkCache::get_memory_bytes(width_, slot_count), max_bytes, kMaxCacheBytes});
  }

  // A hub's links reach only g of the g(g + 1) / 2 tasks of group pairs. Hashing whole links avoids that, and up to
  // (g + 1)V / 2 links it also keeps a task within 2V / g devices. In a denser graph, no hub has most of a task's
  // links.
  bool should_hash_links(uint32_t group_count) const {
    const uint64_t worker_task_count = divide_rounding_up(get_pair_count(group_count), profile_.cluster.worker_count);
    const double max_task_bytes = profile_.get_routed_row_count() * profile_.get_link_bytes() / group_count;
    return worker_task_count * profile_.cluster.worker_count >= 2 * uint64_t{group_count} &&
           worker_task_count * max_task_bytes > profile_.cluster.memory_cap_bytes &&
           2 * profile_.link_count <= (group_count + 1) * profile_.device_count;
  }

  void define_link_scan(uint32_t group_count, bool hashes_links) {
    const ClusterProfile& cluster = profile_.cluster;
    const double worker_record_count = profile_.record_count / cluster.worker_count;
    const uint64_t shared_bytes = profile_.get_shared_task_bytes();
    const auto thread_count = static_cast<uint32_t>(std::clamp<double>(
        std::min<double>(worker_record_count / 131072, 0.5 * cluster.task_memory_bytes / shared_bytes), 1,
        cluster.thread_count));
    const LinkScanParameters scan{
        .graph = profile_.graph,
        .filters = plan_.filters,
        .cache_bytes = choose_cache_bytes(worker_record_count / thread_count, shared_bytes * 2 / 5),
        .group_count = group_count,
        .buffer_bytes = profile_.get_buffer_bytes(get_pair_count(group_count)),
        .hashes_links = hashes_links};
    const uint64_t thread_bytes =
        get_link_scan_memory_bytes(profile_.schema, plan_.filters) + scan.cache_bytes + scan.buffer_bytes;
    input_ = context_.define_scan({"components.scan", encode_message(scan), thread_bytes * thread_count, thread_count});
    stages_.push_back(input_);
  }

  bool net_links(ComponentsMethod method) {
    const uint32_t group_count = method == kSingle ? 1 : profile_.choose_group_count();
    // The second level of forests relies on the groups.
    define_link_scan(group_count, (method == kContraction || method == kForests) && should_hash_links(group_count));
    // A task of two different groups has twice the links of a task of one.
    const double share = std::min(1.0, 2.0 / group_count / group_count);
    const double row_count = share * profile_.record_count;
    Round round{
        "net", "components.net", {.cache_bytes = choose_cache_bytes(row_count, profile_.get_shared_task_bytes() / 2)}};
    round.is_full_shuffle = true;
    MergeStep step{.partition_count = method == kSingle ? 0U : 1U};
    if (method == kContraction) {
      send_pins(step, 3 * std::min(profile_.link_count, group_count * profile_.device_count));
    }
    const double device_count =
        std::min(2 * share * profile_.link_count, std::min(1.0, 2.0 / group_count) * profile_.device_count);
    const uint64_t sorter_bytes = ExternalSorter::get_memory_bytes(
        get_link_bounds(profile_.graph, plan_.jobs.size()),
        static_cast<uint64_t>(std::min(row_count, 3 * share * profile_.link_count)) + 1024);
    round.memory_bytes = std::max(
        size_step_by_endpoints(step, method == kSingle ? 2 * row_count : INFINITY, device_count),
        std::min(profile_.get_shared_task_bytes(), RowFile::get_page_bytes(width_) + round.parameters.cache_bytes +
                                                       get_netting_memory_bytes(width_) + sorter_bytes));
    for (uint32_t high = 0; high < group_count; ++high) {
      for (uint32_t low = 0; low <= high; ++low) {
        if (method == kTwoLevelForests) {
          step.first_partition = get_pair_index(low * kBlockCount / group_count, high * kBlockCount / group_count);
        }
        std::vector<MergeStep>& steps = round.tasks.emplace_back();
        for (const JobIndex job : plan_.jobs) {
          step.input.job = job;
          steps.push_back(step);
        }
      }
    }
    return run_round(std::move(round));
  }

  bool merge_blocks() {
    Round round{"merge blocks", "components.merge"};
    for (const auto& [job, graph] : graphs_) {
      for (uint32_t partition = 0; partition < graph.partition_count; ++partition) {
        MergeStep step{.input = {job, partition, partition + 1}, .partition_count = 1};
        round.memory_bytes =
            std::max(round.memory_bytes, size_step_by_endpoints(step, graph.get_endpoint_count(), graph.device_count));
        round.tasks.push_back({step});
      }
    }
    return run_round(std::move(round));
  }

  // Contracts the graphs that have pins and are large, and completes the others.
  bool merge_graphs() {
    Round round{"merge", "components.merge"};
    for (const auto& [job, graph] : graphs_) {
      if (graph.has_pins &&
          (graph.get_endpoint_count() > kMinContractedDeviceCount || (used_round_count_ == 1 && plan_.is_forced))) {
        add_contraction_tasks(round, job, graph);
        continue;
      }
      MergeStep step{.input = {job, 0, graph.partition_count}};
      round.memory_bytes =
          std::max(round.memory_bytes, size_step_by_endpoints(step, graph.get_endpoint_count(), graph.device_count));
      round.tasks.push_back({step});
    }
    return run_round(std::move(round));
  }

  void add_contraction_tasks(Round& round, JobIndex job, const GraphState& graph) const {
    round.name = "contract";
    MergeStep step{.eliminates_devices = true, .partition_count = 1};
    const double remaining_count = kContractionRatio * std::min(graph.device_count, graph.get_endpoint_count());
    if (used_round_count_ + 3 <= plan_.round_count &&
        remaining_count > profile_.get_device_capacity(profile_.cluster.task_memory_bytes)) {
      send_pins(step, graph.get_endpoint_count());
    }
    const auto task_count = static_cast<uint32_t>(std::min<double>(
        count_contraction_tasks(graph.get_endpoint_count(), graph.get_loaded_device_count()), graph.partition_count));
    const uint32_t task_partition_count = graph.partition_count / task_count;
    for (uint32_t begin = 0; begin < graph.partition_count; begin += task_partition_count) {
      step.input = {job, begin, std::min(begin + task_partition_count, graph.partition_count)};
      const double endpoint_count =
          1.1 * graph.get_endpoint_count() * task_partition_count / graph.partition_count + 4096;
      round.memory_bytes = std::max(round.memory_bytes, size_step(step, endpoint_count, false));
      round.tasks.push_back({step});
    }
  }

  const ComponentsPlan& plan_;
  const GraphProfile& profile_;
  PlanContext& context_;
  size_t width_;
  bool has_open_round_;
  std::vector<StageId> stages_;            // The link scan and the rounds.
  std::map<JobIndex, GraphState> graphs_;  // Of the unfinished jobs.
  StageId input_ = 0;
  std::vector<StageId> member_inputs_;
  uint32_t used_round_count_ = 0;
};

}  // namespace

void run_components_plan(const ComponentsPlan& plan, PlanContext& context) {
  const GraphProfile& profile = plan.profile;
  const double max_row_count = get_max_shared_shuffle_bytes(profile.cluster) / profile.get_link_bytes();
  // The jobs share the shuffle of their links, but each writes its own forests.
  const double forest_row_count = std::min(profile.link_count, profile.choose_group_count() * profile.device_count);
  if (plan.jobs.size() == 1 || plan.jobs.size() * forest_row_count <= max_row_count)
    return ComponentsExecution(plan, context).run_rounds();

  const std::map<JobIndex, std::string> filters(std::from_range, std::views::zip(plan.jobs, plan.filters));
  const auto row_counts =
      estimate_selected_rows(context, {.name = "net", .jobs = plan.jobs}, filters, profile.schema, profile.cluster);
  for (auto entry = row_counts.begin(); entry != row_counts.end();) {
    ComponentsPlan group = plan;
    group.jobs.clear();
    group.filters.clear();
    for (double group_row_count = 0; entry != row_counts.end(); ++entry) {
      group_row_count += std::min<double>(entry->second, forest_row_count);
      if (group_row_count > max_row_count && !group.jobs.empty()) break;
      group.jobs.push_back(entry->first);
      group.filters.push_back(filters.at(entry->first));
    }
    ComponentsExecution execution(group, context, /*has_open_round=*/true);
    execution.run_rounds();
    execution.release_stages();
  }
}

}  // namespace tercet
