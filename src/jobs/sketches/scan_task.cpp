#include "base/message.h"
#include "base/parallel.h"
#include "jobs/sketches/aggregator.h"
#include "jobs/sketches/tasks.h"

namespace tercet::statistics {
namespace {

void aggregate_blocks(TaskContext& context, const PassSpec& pass, ScanPass& records, size_t thread_index,
                      ChunkWriter& output) {
  MemoryBudget& budget = context.get_memory();
  const Schema& schema = context.get_schema();
  size_t arena_bytes = 0;
  for (const KeyGroup& group : pass.groups) {
    for (const Aggregation& aggregation : group.aggregations) arena_bytes += get_arena_bytes(aggregation);
  }
  TableArena arena(budget, arena_bytes);
  std::vector<GroupAggregator> groups;
  size_t packed_word_count = 0;
  for (const KeyGroup& group : pass.groups) {
    groups.emplace_back(budget, arena, schema, group, output);
    packed_word_count = std::max(packed_word_count, KeyLayout(schema, group.key.fields).get_packed_word_count());
  }
  const size_t block_capacity = get_block_capacity(schema.get_word_count());
  ScanState state{{budget, schema, pass.filters},
                  {budget, block_capacity, packed_word_count},
                  {budget, block_capacity},
                  {budget, schema.get_word_count()}};

  const auto add_block = [&](BlockView& block, auto method) {
    state.filters.start_block(block);
    state.scratch.start_block();
    for (GroupAggregator& group : groups) (group.*method)(block, state);
  };

  if (std::ranges::any_of(groups, &GroupAggregator::has_candidates)) {
    // Every thread needs candidates, and one that shared a pass could find all its segments taken.
    const size_t stride = std::clamp<size_t>(context.get_segments().size(), 1, context.get_thread_count());
    const auto samples = context.start_pass(BlockKind::kSample);
    const auto cursor = samples->open_cursor();
    for (size_t index = thread_index; const ScannedBlock* scanned = cursor->read_next_block(); ++index) {
      if (index % stride == 0) add_block(*scanned->block, &GroupAggregator::add_sample_block);
    }
  }
  std::ranges::for_each(groups, &GroupAggregator::start_records);
  const auto cursor = records.open_cursor();
  uint64_t pending_record_count = 0;
  while (const ScannedBlock* scanned = cursor->read_next_block()) {
    add_block(*scanned->block, &GroupAggregator::add_block);
    pending_record_count += scanned->block->get_row_count();
    if (pending_record_count + kMaxBlockRowCount > CounterTable::kMaxRecordCount) {
      std::ranges::for_each(groups, &GroupAggregator::drain_tables);
      pending_record_count = 0;
    }
  }
  std::ranges::for_each(groups, &GroupAggregator::drain_tables);
}

}  // namespace

size_t get_scan_overhead_bytes(const Schema& schema, size_t packed_word_count) {
  const size_t word_count = schema.get_word_count();
  return ChunkWriter::kMemoryBytes + SegmentReader::get_memory_bytes(word_count) +
         BlockScratch::get_memory_bytes(get_block_capacity(word_count)) + GatheredBlock::get_memory_bytes(word_count) +
         FilterSet::get_memory_bytes(schema, {}) +
         KeyHasher::get_memory_bytes(get_block_capacity(word_count), packed_word_count);
}

Bytes run_scan_task(TaskContext& context) {
  const auto parameters = decode_message<ScanParameters>(context.get_stage_parameters());
  std::vector<ChunkWriter*> outputs(context.get_thread_count());
  for (ChunkWriter*& output : outputs) output = &context.open_output();
  for (const PassSpec& pass : parameters.passes) {
    const auto records = context.start_pass(BlockKind::kRecords);
    run_in_parallel(outputs.size(), [&](size_t thread_index) {
      aggregate_blocks(context, pass, *records, thread_index, *outputs[thread_index]);
    });
  }
  return {};
}

}  // namespace tercet::statistics
