// What the components tasks share.
#pragma once

#include "base/message.h"
#include "graph/link_cache.h"
#include "jobs/components/tasks.h"
#include "sort/block_projection.h"

namespace tercet {

inline constexpr size_t kRowBufferBytes = 64 * kKiB;

GraphContext make_graph_context(TaskContext& context, const GraphParameters& graph, JobIndex job);

// Returns a buffer whose rows go to `partition` of `writer`.
RowBuffer make_output_buffer(MemoryBudget& budget, ChunkWriter& writer, Partition partition, size_t word_count,
                             size_t memory_bytes);

// Decodes each chunk of `range` and passes it to `consume`.
void read_row_chunks(TaskContext& context, StageId stage, PartitionRange range, size_t word_count,
                     const std::function<void(Block&)>& consume);

// Sets the net_record_count of `reports`, one per filter of the input scan, if this task must report it.
void read_record_counts(TaskContext& context, const MergeParameters& parameters, std::span<MergeReport> reports);

// Converts one thread's blocks to the link rows of LinkCache.
class LinkScanThread : public ScanThread {
 public:
  LinkScanThread(TaskContext& context, const LinkScanParameters& parameters);

  void add_block(const ScannedBlock& scanned, ScanFilters& filters) final;
  void finish_scan() final;

 protected:
  virtual void add_links(BlockView& links) = 0;
  virtual void finish_links() = 0;
  const LinkScanParameters& get_parameters() const { return parameters_; }
  ChunkWriter& get_writer() const { return writer_; }

 private:
  const LinkScanParameters& parameters_;
  ChunkWriter& writer_;
  size_t sign_word_;
  Block scratch_;  // The masks and the counts.
  BlockProjection links_;
  std::vector<int64_t> net_record_counts_;
};

template <class Thread>
class LinkScan final : public ScanConsumer {
 public:
  explicit LinkScan(TaskContext& context)
      : context_(context), parameters_(decode_message<LinkScanParameters>(context.get_stage_parameters())) {}

  ScanDeclaration declare_scan() const override {
    return {.words = parameters_.graph.link_words, .filters = parameters_.filters};
  }
  std::unique_ptr<ScanThread> open_thread(size_t /*thread_index*/) override {
    return std::make_unique<Thread>(context_, parameters_);
  }

 private:
  TaskContext& context_;
  LinkScanParameters parameters_;
};

struct CompletedGraph {
  JobIndex job = 0;
  RowFile& members;         // The (root, device) rows of the components that this task has completed.
  uint64_t root_count = 0;  // Includes those of earlier rounds.
};

// Writes the membership part, or with several parts one partition for each.
void write_membership(TaskContext& context, const MergeParameters& parameters, const CompletedGraph& completed);

// Runs a task's steps one after another, with one output and one table.
class StepRunner {
 public:
  StepRunner(TaskContext& context, const MergeParameters& parameters);
  StepRunner(StepRunner&&) = delete;

  MergeReport run_step(const MergeStep& step, const RowSource& source);

 private:
  MergeReport contract_graph(const MergeStep& step, const RowSource& source);
  MergeReport complete_graph(const MergeStep& step, const RowSource& source);

  TaskContext& context_;
  const MergeParameters& parameters_;
  GraphContext graph_;
  CompletedComponents completed_;
  std::optional<DeviceForest> forest_;
  ChunkWriter* writer_ = nullptr;
};

}  // namespace tercet
