#include "jobs/row_count.h"

#include <ranges>

#include "base/message.h"
#include "jobs/sort/sort_selector.h"
#include "storage/segment.h"

namespace tercet {
namespace {

constexpr size_t kScanMemoryDivisor = 8;  // Of the task memory. A scan has one thread even if that exceeds it.

struct CountedJob {
  JobIndex job = 0;
  std::string where;
  std::optional<KeptRows> kept_rows;
  TermSet terms;  // Empty without `kept_rows`.
};

using CountedScans = std::map<StageId, std::vector<JobIndex>>;  // The ascending jobs of each scan.
using RowCounts = std::map<JobIndex, uint64_t>;

class RowCountThread final : public ScanThread {
 public:
  RowCountThread(TaskContext& context, std::span<const CountedJob> jobs, const std::map<size_t, TermEvaluator>& terms)
      : jobs_(jobs), output_(context.open_output()), selector_(context.get_memory()), counts_(jobs.size()) {
    for (const auto& [index, evaluator] : terms) term_blocks_.try_emplace(index, context.get_memory(), evaluator);
  }

  void add_block(const ScannedBlock& scanned, ScanFilters& filters) override {
    for (size_t index = 0; index < jobs_.size(); ++index) {
      size_t count = filters.count_rows(index);
      if (const std::optional<KeptRows>& kept = jobs_[index].kept_rows; kept && count > 0) {
        TermBlock& block = term_blocks_.at(index);
        block.start_block(*scanned.block);
        count = selector_.remove_kept_rows(*kept, scanned.ingest_sequences, block, filters.select_rows(index)).size();
      }
      counts_[index] += count;
    }
  }

  void finish_scan() override {
    for (const auto& [counted, count] : std::views::zip(jobs_, counts_))
      output_.write_chunk({counted.job, 0}, encode_message(count));
  }

 private:
  std::span<const CountedJob> jobs_;
  ChunkWriter& output_;
  SortSelector selector_;
  std::map<size_t, TermBlock> term_blocks_;
  std::vector<uint64_t> counts_;
};

class RowCountConsumer final : public ScanConsumer {
 public:
  explicit RowCountConsumer(TaskContext& context)
      : context_(context), jobs_(decode_message<std::vector<CountedJob>>(context.get_stage_parameters())) {
    for (const auto& [index, counted] : jobs_ | std::views::enumerate) {
      if (counted.kept_rows) terms_.try_emplace(index, context.get_memory(), context.get_schema(), counted.terms);
    }
  }

  ScanDeclaration declare_scan() const override {
    ScanDeclaration declaration;
    for (const CountedJob& counted : jobs_) {
      declaration.filters.push_back(counted.where);
      if (!counted.kept_rows) continue;
      declaration.words.append_range(
          counted.terms.list_source_words(context_.get_schema(), counted.kept_rows->position_words));
      declaration.needs_ingest_sequences = true;
    }
    return declaration;
  }

  std::unique_ptr<ScanThread> open_thread(size_t /*thread_index*/) override {
    return std::make_unique<RowCountThread>(context_, jobs_, terms_);
  }

 private:
  TaskContext& context_;
  std::vector<CountedJob> jobs_;
  std::map<size_t, TermEvaluator> terms_;  // By the index of a job with kept rows.
};

StageSpec plan_count_scan(std::span<const CountedJob> jobs, const Schema& schema, const ClusterProfile& cluster) {
  StageSpec stage{.function = kRowCountScanFunction};
  std::vector<std::string> filters;
  size_t thread_bytes = ChunkWriter::kMemoryBytes + SortSelector::kMemoryBytes;
  for (const CountedJob& counted : jobs) {
    stage.jobs.push_back(counted.job);
    filters.push_back(counted.where);
    stage.memory_bytes += TermEvaluator::get_memory_bytes(counted.terms);
    if (counted.kept_rows) thread_bytes += TermBlock::get_memory_bytes(schema, counted.terms);
  }
  thread_bytes += get_scan_driver_thread_bytes(schema, filters);
  stage.parameters = encode_message(std::vector(std::from_range, jobs));
  stage.thread_count =
      std::clamp<uint64_t>(cluster.task_memory_bytes / kScanMemoryDivisor / thread_bytes, 1, cluster.thread_count);
  stage.memory_bytes += stage.thread_count * thread_bytes;
  return stage;
}

// Defines as many scans of the sample as the workers' memory and parameter limit require.
void define_sample_scans(PlanContext& context, std::span<const CountedJob> jobs, const Schema& schema,
                         const ClusterProfile& cluster, CountedScans& scans) {
  StageSpec scan = plan_count_scan(jobs, schema, cluster);
  if (jobs.size() > 1 &&
      (scan.memory_bytes > cluster.task_memory_bytes / 2 || scan.parameters.size() > cluster.max_parameter_bytes)) {
    define_sample_scans(context, jobs.first(jobs.size() / 2), schema, cluster, scans);
    return define_sample_scans(context, jobs.subspan(jobs.size() / 2), schema, cluster, scans);
  }
  scan.block_kind = BlockKind::kSample;
  scans[context.define_scan(scan)] = scan.jobs;
}

StageId start_sum_window(PlanContext& context, RoundSpec round, const CountedScans& scans) {
  round.inputs.assign_range(scans | std::views::keys);
  round.stage = {.function = kRowCountSumFunction, .memory_bytes = ChunkReader::kMemoryBytes + kMaxChunkBytes};
  round.task_parameters = {encode_message(scans)};
  return context.start_round(std::move(round));
}

RowCounts wait_for_counts(PlanContext& context, StageId stage) {
  const std::optional<std::vector<Bytes>> reports = context.wait_for_round(stage);
  return reports ? decode_message<RowCounts>(reports->at(0)) : RowCounts();
}

}  // namespace

std::map<JobIndex, uint64_t> count_selected_rows(PlanContext& context, const std::vector<SortSpec>& specs,
                                                 const Schema& schema, const ClusterProfile& cluster) {
  if (specs.empty()) return {};
  std::vector<CountedJob> jobs;
  jobs.reserve(specs.size());
  for (const SortSpec& spec : specs) {
    jobs.emplace_back(spec.get_first_job(), spec.outputs.front().where, spec.kept_rows,
                      spec.kept_rows ? spec.terms : TermSet());
  }
  const StageId scan = context.define_scan(plan_count_scan(jobs, schema, cluster));
  // The jobs' latest rounds differ if one has had a probe, so each has its own stage.
  std::vector<StageId> stages;
  for (const JobIndex job : std::views::transform(specs, &SortSpec::get_first_job))
    stages.push_back(
        start_sum_window(context, {.name = "sample", .jobs = {job}, .is_repetition = true}, {{scan, {job}}}));
  context.release_stage(scan);
  RowCounts counts;
  for (const StageId stage : stages) counts.merge(wait_for_counts(context, stage));
  return counts;
}

std::map<JobIndex, uint64_t> estimate_selected_rows(PlanContext& context, RoundSpec round,
                                                    const std::map<JobIndex, std::string>& filters,
                                                    const Schema& schema, const ClusterProfile& cluster) {
  std::vector<CountedJob> jobs;
  jobs.reserve(filters.size());
  for (const auto& [job, where] : filters) jobs.emplace_back(job, where);
  CountedScans scans;
  define_sample_scans(context, jobs, schema, cluster, scans);
  const StageId stage = start_sum_window(context, std::move(round), scans);
  for (const StageId scan : scans | std::views::keys) context.release_stage(scan);
  RowCounts counts = wait_for_counts(context, stage);
  for (uint64_t& count : counts | std::views::values) count *= kSampleInterval;
  return counts;
}

std::unique_ptr<ScanConsumer> create_row_count_consumer(TaskContext& context) {
  return std::make_unique<RowCountConsumer>(context);
}

Bytes sum_row_counts(TaskContext& context) {
  RowCounts counts;
  for (const auto& [scan, jobs] : decode_message<CountedScans>(context.get_task_parameters())) {
    std::vector<PartitionRange> ranges;
    for (const JobIndex job : jobs) {
      ranges.push_back({job, 0, 1});
      counts[job] = 0;
    }
    const auto reader = context.open_input(scan, ranges);
    while (const Chunk* chunk = reader->read_next_chunk())
      counts.at(chunk->partition.job) += decode_message<uint64_t>(chunk->bytes);
  }
  return encode_message(counts);
}

}  // namespace tercet
