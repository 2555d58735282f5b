#include "jobs/sort/row_count.h"

#include <deque>
#include <ranges>

#include "base/message.h"
#include "jobs/sort/sort_selector.h"

namespace tercet {
namespace {

constexpr size_t kScanMemoryDivisor = 8;  // Of the task memory. A scan has one thread even if that exceeds it.

struct CountedSort {
  JobIndex job = 0;
  std::string where;
  std::optional<KeptRows> kept_rows;
  TermSet terms;  // Empty without `kept_rows`.
};

struct SumParameters {
  StageId scan = 0;
  JobIndex job = 0;
};

class RowCountThread final : public ScanThread {
 public:
  RowCountThread(TaskContext& context, std::span<const CountedSort> sorts, const std::deque<TermEvaluator>& terms)
      : sorts_(sorts), output_(context.open_output()), selector_(context.get_memory()), counts_(sorts.size()) {
    for (const TermEvaluator& evaluator : terms) term_blocks_.emplace_back(context.get_memory(), evaluator);
  }

  void add_block(const ScannedBlock& scanned, ScanFilters& filters) override {
    for (size_t index = 0; index < sorts_.size(); ++index) {
      size_t count = filters.count_rows(index);
      if (const std::optional<KeptRows>& kept = sorts_[index].kept_rows; kept && count > 0) {
        TermBlock& block = term_blocks_[index];
        block.start_block(*scanned.block);
        count = selector_.remove_kept_rows(*kept, scanned.ingest_sequences, block, filters.select_rows(index)).size();
      }
      counts_[index] += count;
    }
  }

  void finish_scan() override {
    for (const auto& [sort, count] : std::views::zip(sorts_, counts_))
      output_.write_chunk({sort.job, 0}, encode_message(count));
  }

 private:
  std::span<const CountedSort> sorts_;
  ChunkWriter& output_;
  SortSelector selector_;
  std::deque<TermBlock> term_blocks_;
  std::vector<uint64_t> counts_;
};

class RowCountConsumer final : public ScanConsumer {
 public:
  explicit RowCountConsumer(TaskContext& context)
      : context_(context), sorts_(decode_message<std::vector<CountedSort>>(context.get_stage_parameters())) {
    for (const CountedSort& sort : sorts_) terms_.emplace_back(context.get_memory(), context.get_schema(), sort.terms);
  }

  ScanDeclaration declare_scan() const override {
    ScanDeclaration declaration;
    for (const CountedSort& sort : sorts_) {
      declaration.filters.push_back(sort.where);
      if (!sort.kept_rows) continue;
      declaration.words.append_range(
          sort.terms.list_source_words(context_.get_schema(), sort.kept_rows->position_words));
      declaration.needs_ingest_sequences = true;
    }
    return declaration;
  }

  std::unique_ptr<ScanThread> open_thread(size_t /*thread_index*/) override {
    return std::make_unique<RowCountThread>(context_, sorts_, terms_);
  }

 private:
  TaskContext& context_;
  std::vector<CountedSort> sorts_;
  std::deque<TermEvaluator> terms_;
};

StageSpec plan_count_scan(const std::vector<SortSpec>& specs, const Schema& schema, const ClusterProfile& cluster) {
  StageSpec stage{.function = kRowCountScanFunction};
  std::vector<CountedSort> sorts;
  std::vector<std::string> filters;
  size_t thread_bytes = ChunkWriter::kMemoryBytes + SortSelector::kMemoryBytes;
  for (const SortSpec& spec : specs) {
    const CountedSort& sort = sorts.emplace_back(spec.get_first_job(), spec.outputs.front().where, spec.kept_rows,
                                                 spec.kept_rows ? spec.terms : TermSet());
    stage.jobs.push_back(sort.job);
    filters.push_back(sort.where);
    stage.memory_bytes += TermEvaluator::get_memory_bytes(sort.terms);
    thread_bytes += TermBlock::get_memory_bytes(schema, sort.terms);
  }
  thread_bytes += get_scan_driver_thread_bytes(schema, filters);
  stage.parameters = encode_message(sorts);
  stage.thread_count =
      std::clamp<uint64_t>(cluster.task_memory_bytes / kScanMemoryDivisor / thread_bytes, 1, cluster.thread_count);
  stage.memory_bytes += stage.thread_count * thread_bytes;
  return stage;
}

}  // namespace

std::map<JobIndex, uint64_t> count_selected_rows(PlanContext& context, const std::vector<SortSpec>& specs,
                                                 const Schema& schema, const ClusterProfile& cluster) {
  if (specs.empty()) return {};
  const StageId scan = context.define_scan(plan_count_scan(specs, schema, cluster));
  // The jobs' latest rounds differ if one has had a probe, so each has its own stage.
  std::map<JobIndex, StageId> stages;
  for (const JobIndex job : std::views::transform(specs, &SortSpec::get_first_job)) {
    stages[job] = context.start_round(
        {.name = "sample",
         .jobs = {job},
         .inputs = {scan},
         .stage = {.function = kRowCountSumFunction, .memory_bytes = ChunkReader::kMemoryBytes + kMaxChunkBytes},
         .task_parameters = {encode_message(SumParameters{scan, job})},
         .is_repetition = true});
  }
  context.release_stage(scan);
  std::map<JobIndex, uint64_t> counts;
  for (const auto [job, stage] : stages) {
    if (const auto reports = context.wait_for_round(stage)) counts[job] = decode_message<uint64_t>(reports->at(0));
  }
  return counts;
}

std::unique_ptr<ScanConsumer> create_row_count_consumer(TaskContext& context) {
  return std::make_unique<RowCountConsumer>(context);
}

Bytes sum_row_counts(TaskContext& context) {
  const auto [scan, job] = decode_message<SumParameters>(context.get_task_parameters());
  const PartitionRange range{job, 0, 1};
  const auto reader = context.open_input(scan, {&range, 1});
  uint64_t count = 0;
  while (const Chunk* chunk = reader->read_next_chunk()) count += decode_message<uint64_t>(chunk->bytes);
  return encode_message(count);
}

}  // namespace tercet
