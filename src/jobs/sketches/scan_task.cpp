#include <ranges>

#include "base/message.h"
#include "jobs/sketches/group_aggregator.h"
#include "jobs/sketches/tasks.h"

namespace tercet::statistics {
namespace {

class SketchScanThread final : public ScanThread {
 public:
  SketchScanThread(TaskContext& context, const ScanParameters& parameters)
      : arena_(context.get_memory(),
               std::ranges::fold_left(parameters.groups | std::views::transform(GroupAggregator::get_arena_bytes),
                                      size_t{0}, std::plus())),
        update_log_(context.get_memory(), parameters.update_log_bytes),
        input_(context.get_memory(), context.get_schema(), parameters),
        hasher_(context.get_memory(), context.get_schema().get_word_count()),
        state_{.budget = context.get_memory(),
               .arena = arena_,
               .update_log = update_log_,
               .input = input_,
               .output = context.open_output()} {
    for (const KeyGroup& group : parameters.groups) groups_.emplace_back(state_, hasher_, context.get_schema(), group);
  }

  void add_block(const ScannedBlock& scanned, ScanFilters& filters) override {
    input_.start_block(*scanned.block, filters);
    hasher_.start_block(*scanned.block, input_.get_insertions().data());
    std::ranges::for_each(groups_, &GroupAggregator::add_block);
    update_log_.finish_block();
  }

  void finish_scan() override { std::ranges::for_each(groups_, &GroupAggregator::finish_output); }

 private:
  TableArena arena_;
  UpdateLog update_log_;
  BlockInput input_;
  KeyHasher hasher_;
  ThreadState state_;
  std::vector<GroupAggregator> groups_;
};

class SketchScan final : public ScanConsumer {
 public:
  explicit SketchScan(TaskContext& context)
      : context_(context), parameters_(decode_message<ScanParameters>(context.get_stage_parameters())) {}

  ScanDeclaration declare_scan() const override {
    ScanDeclaration declaration{.filters = parameters_.filters};
    for (const KeyGroup& group : parameters_.groups) {
      for (const KeyField& field : group.key.fields)
        declaration.words.append_range(context_.get_schema().list_words(field.column_index));
    }
    for (const WeightSpec& weight : parameters_.weights) {
      if (weight.word) declaration.words.push_back(*weight.word);
    }
    return declaration;
  }

  std::unique_ptr<ScanThread> open_thread(size_t /*thread_index*/) override {
    return std::make_unique<SketchScanThread>(context_, parameters_);
  }

 private:
  TaskContext& context_;
  ScanParameters parameters_;
};

}  // namespace

size_t get_scan_overhead_bytes(const Schema& schema) {
  return ChunkWriter::kMemoryBytes + get_scan_driver_thread_bytes(schema, {}) +
         KeyHasher::get_memory_bytes(schema.get_word_count());
}

std::unique_ptr<ScanConsumer> create_scan_consumer(TaskContext& context) {
  return std::make_unique<SketchScan>(context);
}

}  // namespace tercet::statistics
