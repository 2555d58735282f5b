// Runs plans and their task functions in one process, for tests that need thousands of runs. Memory budgets, round
// budgets and the limit on parameters and reports are enforced. Every scan runs twice, on different splits of the
// blocks, and consumers alternate between the two attempts.
#pragma once

#include <gtest/gtest.h>

#include <list>

#include "jobs/planner.h"
#include "task/scan_consumer.h"

namespace tercet {

struct SimulatedJob {
  Json result;
  std::string error;
  uint32_t used_rounds = 0;
  uint64_t spilled_bytes = 0;
  uint32_t full_shuffle_count = 0;
  std::optional<int64_t> selected_count;
  Json report_fields;
};

using SimulatedOutput = std::map<Partition, std::vector<Bytes>>;

class SimulatedTask final : public TaskContext {
 public:
  SimulatedTask(const Schema& schema, const StageSpec& stage, std::map<JobIndex, SimulatedJob>& jobs)
      : schema_(schema), stage_(stage), jobs_(jobs), budget_(stage.memory_bytes) {}

  void scan_blocks(std::span<Block* const> blocks, SimulatedOutput& output) {
    const auto consumer = find_scan_consumer(stage_.function)(*this);
    const ScanDeclaration declaration = consumer->declare_scan();
    const Reservation driver_memory(budget_,
                                    stage_.thread_count * get_scan_driver_thread_bytes(schema_, declaration.filters));
    FilterSet filter_set(get_unlimited_budget(), schema_, declaration.filters);
    ScanFilters filters(filter_set);
    std::vector<std::unique_ptr<ScanThread>> threads;
    while (threads.size() < stage_.thread_count) threads.push_back(consumer->open_thread(threads.size()));
    for (size_t index = 0; index < blocks.size(); ++index) {
      filter_set.start_block(*blocks[index]);
      threads[index % threads.size()]->add_block({.block = blocks[index]}, filters);
    }
    for (const auto& thread : threads) thread->finish_scan();
    threads.clear();
    consumer->finish_scan();
    for (Writer& writer : writers_) {
      for (auto& [partition, chunks] : writer.output) output[partition].append_range(chunks);
    }
  }

  Bytes run_consumer(ByteSpan parameters, std::map<StageId, const SimulatedOutput*> inputs) {
    parameters_ = parameters;
    inputs_ = std::move(inputs);
    return find_task_function(stage_.function)(*this);
  }

  ByteSpan get_stage_parameters() const override { return stage_.parameters; }
  ByteSpan get_task_parameters() const override { return parameters_; }
  uint32_t get_task_index() const override { return 0; }
  const Schema& get_schema() const override { return schema_; }
  MemoryBudget& get_memory() override { return budget_; }
  size_t get_thread_count() const override { return stage_.thread_count; }
  void check_cancelled() const override {}
  ChunkWriter& open_output() override { return writers_.emplace_back(budget_); }
  BlockWriter& open_part(size_t) override { throw_error(ErrorCode::kInternal, "parts are not simulated"); }
  File create_spill_file() override { return File::create_temporary(testing::TempDir()); }
  void record_spilled_bytes(JobIndex job, uint64_t size) override { jobs_[job].spilled_bytes += size; }

  std::unique_ptr<ChunkReader> open_input(StageId stage, std::span<const PartitionRange> ranges) override {
    const SimulatedOutput& input = *inputs_.at(stage);
    auto reader = std::make_unique<Reader>(budget_);
    for (const auto [job, begin, end] : ranges) {
      for (auto entry = input.lower_bound({job, begin}); entry != input.lower_bound({job, end}); ++entry) {
        for (const Bytes& bytes : entry->second) reader->chunks.push_back({entry->first, 0, bytes});
      }
    }
    return reader;
  }

 private:
  struct Writer final : ChunkWriter {
    explicit Writer(MemoryBudget& budget) : reservation(budget, kMemoryBytes) {}
    uint8_t* start_chunk(size_t max_size) override { return (buffer = Bytes(max_size + kArrayPaddingBytes)).data(); }
    void finish_chunk(Partition partition, size_t size) override {
      buffer.resize(size);
      output[partition].push_back(std::move(buffer));
    }
    Reservation reservation;
    Bytes buffer;
    SimulatedOutput output;
  };

  struct Reader final : ChunkReader {
    explicit Reader(MemoryBudget& budget) : reservation(budget, kMemoryBytes) {}
    const Chunk* read_next_chunk() override {
      if (next_index == chunks.size()) return nullptr;
      Chunk& chunk = chunks[next_index++];
      padded_bytes = Bytes(chunk.bytes.size() + kArrayPaddingBytes);
      std::ranges::copy(chunk.bytes, padded_bytes.begin());
      chunk.bytes = ByteSpan(padded_bytes).first(chunk.bytes.size());
      return &chunk;
    }
    Reservation reservation;
    Bytes padded_bytes;
    std::vector<Chunk> chunks;
    size_t next_index = 0;
  };

  const Schema& schema_;
  const StageSpec& stage_;
  std::map<JobIndex, SimulatedJob>& jobs_;
  MemoryBudget budget_;

  std::list<Writer> writers_;
  ByteSpan parameters_;
  std::map<StageId, const SimulatedOutput*> inputs_;
};

class SimulatedCluster final : public PlanContext {
 public:
  SimulatedCluster(const ClusterProfile& cluster, const Schema& schema, std::span<Block> blocks)
      : cluster_(cluster), schema_(schema), blocks_(blocks) {}

  // Returns the jobs by index. A job that was invalid or refused has an error.
  std::map<JobIndex, SimulatedJob> run_plans(const PlanningResult& planning) && {
    for (const Plan& plan : planning.plans) plan.run(*this);
    for (const auto& [index, estimate] : planning.estimates) {
      jobs_[index].error += estimate.invalid_reason + estimate.refusal_reason;
      EXPECT_LE(jobs_[index].used_rounds, estimate.planned_rounds);
    }
    return std::move(jobs_);
  }

  StageId define_scan(StageSpec stage) override {
    check_stage(stage);
    auto& attempts = scans_.emplace_back();
    for (size_t attempt = 0; attempt < attempts.size(); ++attempt) {
      const size_t task_count = cluster_.worker_count + attempt;
      for (size_t task = 0; task < task_count; ++task) {
        std::vector<Block*> blocks;
        for (size_t index = task; index < blocks_.size(); index += task_count) blocks.push_back(&blocks_[index]);
        if (!blocks.empty()) SimulatedTask(schema_, stage, jobs_).scan_blocks(blocks, attempts[attempt]);
      }
    }
    return scans_.size() - 1;
  }

  // The round's inputs must be scans.
  StageId start_round(RoundSpec round) override {
    check_stage(round.stage);
    for (const JobIndex job : round.jobs) ++jobs_[job].used_rounds;
    for (const JobIndex job : round.full_shuffle_jobs) ++jobs_[job].full_shuffle_count;
    const StageId id = scans_.size();
    scans_.emplace_back();  // Scans and rounds share one range of IDs.
    std::vector<Bytes>& reports = round_reports_[id];
    size_t report_bytes = 0;
    for (const Bytes& parameters : round.task_parameters) {
      std::map<StageId, const SimulatedOutput*> inputs;
      for (const StageId scan : round.inputs) inputs[scan] = &scans_.at(scan)[reports.size() % 2];
      reports.push_back(SimulatedTask(schema_, round.stage, jobs_).run_consumer(parameters, inputs));
      report_bytes += reports.back().size();
    }
    EXPECT_LE(report_bytes, cluster_.max_parameter_bytes);
    return id;
  }

  std::optional<std::vector<Bytes>> wait_for_round(StageId round) override { return round_reports_.at(round); }
  void release_stage(StageId scan) override { scans_.at(scan) = {}; }
  void wait_for_release(StageId) override {}
  void record_selected_count(JobIndex job, int64_t count) override { jobs_[job].selected_count = count; }
  void add_report_field(JobIndex job, const std::string& name, const Json& value) override {
    jobs_[job].report_fields[name] = value;
  }
  void finish_job(JobIndex job, Json result) override { jobs_[job].result = std::move(result); }
  void finish_job_with_parts(JobIndex, Json, StageId, std::vector<RankOffsets>) override { ADD_FAILURE(); }
  void fail_job(JobIndex job, std::string message) override { jobs_[job].error = std::move(message); }

 private:
  void check_stage(const StageSpec& stage) const {
    EXPECT_LE(stage.memory_bytes, cluster_.task_memory_bytes);
    EXPECT_LE(stage.thread_count, cluster_.thread_count);
    EXPECT_LE(stage.parameters.size(), cluster_.max_parameter_bytes);
  }

  ClusterProfile cluster_;
  const Schema& schema_;
  std::span<Block> blocks_;
  std::vector<std::array<SimulatedOutput, 2>> scans_;
  std::map<StageId, std::vector<Bytes>> round_reports_;
  std::map<JobIndex, SimulatedJob> jobs_;
};

}  // namespace tercet
