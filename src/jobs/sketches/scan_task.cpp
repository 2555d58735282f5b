#include <deque>
#include <mutex>
#include <ranges>

#include "base/message.h"
#include "base/parallel.h"
#include "jobs/sketches/group_aggregator.h"
#include "jobs/sketches/tasks.h"

namespace tercet::statistics {
namespace {

// One table for each aggregation of a scan. Several threads can share it, each working on another pass.
class TableSet {
 public:
  TableSet(TaskContext& context, const ScanParameters& parameters)
      : arena_(context.get_memory(),
               std::ranges::fold_left(parameters.groups | std::views::transform(GroupAggregator::get_arena_bytes),
                                      size_t{0}, std::plus())) {
    size_t index = 0;
    for (const size_t end : parameters.pass_ends) {
      for (Pass& pass = passes_.emplace_back(); index < end; ++index) {
        pass.groups.emplace_back(context.get_memory(), arena_, context.get_schema(), parameters.groups[index]);
      }
    }
  }

  void add_window(RecordWindow& window, ThreadBuffers& buffers) {
    std::vector<Pass*> remaining_passes;
    for (Pass& pass : passes_) remaining_passes.push_back(&pass);
    while (!remaining_passes.empty()) {
      auto position = std::ranges::find_if(remaining_passes, [](Pass* pass) { return pass->mutex.try_lock(); });
      if (position == remaining_passes.end()) (*--position)->mutex.lock();
      const std::scoped_lock lock(std::adopt_lock, (*position)->mutex);
      for (size_t index = 0; index < window.get_block_count(); ++index) {
        const WindowBlock& block = window.open_block(index);
        for (GroupAggregator& group : (*position)->groups) group.add_block(window, block, buffers);
      }
      remaining_passes.erase(position);
    }
  }

  void finish_output(ChunkWriter& output) {
    for (Pass& pass : passes_) {
      for (GroupAggregator& group : pass.groups) group.finish_output(output);
    }
  }

 private:
  struct Pass {
    std::mutex mutex;
    std::vector<GroupAggregator> groups;
  };

  TableArena arena_;
  std::deque<Pass> passes_;
};

}  // namespace

size_t get_scan_overhead_bytes(const Schema& schema) {
  return ChunkWriter::kMemoryBytes + SegmentReader::get_memory_bytes(schema.get_word_count()) +
         FilterSet::get_memory_bytes(schema, {}) + ThreadBuffers::get_memory_bytes(schema);
}

size_t get_weight_overhead_bytes(const Schema& schema) {
  const KeyGroup group{.key = {.fields = {{}}}, .aggregations = {{.table = CountMinSpec()}, {.table = NettingSpec()}}};
  return RecordWindow::get_memory_bytes(schema, {.weights = {{.word = 0}}, .groups = {group}});
}

Bytes run_scan_task(TaskContext& context) {
  const auto parameters = decode_message<ScanParameters>(context.get_stage_parameters());
  std::deque<TableSet> sets;
  while (sets.size() < parameters.table_set_count) sets.emplace_back(context, parameters);
  std::vector<ChunkWriter*> outputs(context.get_thread_count());
  for (ChunkWriter*& output : outputs) output = &context.open_output();
  const auto records = context.start_pass(BlockKind::kRecords);
  run_in_parallel(outputs.size(), [&](size_t thread_index) {
    ThreadBuffers buffers(context.get_memory(), context.get_schema(), *outputs[thread_index]);
    RecordWindow window(context.get_memory(), context.get_schema(), parameters);
    FilterSet filters(context.get_memory(), context.get_schema(), parameters.filters);
    std::vector<RowSet> rows(parameters.filters.size());
    const auto flush = [&] {
      sets[thread_index % sets.size()].add_window(window, buffers);
      window.clear_blocks();
    };
    const auto cursor = records->open_cursor();
    while (const ScannedBlock* scanned = cursor->read_next_block()) {
      filters.start_block(*scanned->block);
      for (size_t i = 0; i < rows.size(); ++i) rows[i] = {filters.get_bitmap(i), filters.count_rows(i)};
      window.append_block(*scanned->block, rows);
      if (window.is_full()) flush();
    }
    flush();
  });
  run_in_parallel(sets.size(), [&](size_t index) { sets[index].finish_output(*outputs[index]); });
  return {};
}

}  // namespace tercet::statistics
