#include "jobs/components/task_support.h"

#include "jobs/row_chunk.h"
#include "jobs/task_sorter.h"
#include "sort/block_builder.h"

namespace tercet {

GraphContext make_graph_context(TaskContext& context, const GraphParameters& graph, JobIndex job) {
  return {.budget = context.get_memory(),
          .width = graph.get_width(),
          .seed = graph.seed,
          .create_spill_file = [&context] { return context.create_spill_file(); },
          .record_spilled_bytes = [&context, job](uint64_t size) { context.record_spilled_bytes(job, size); },
          .check_cancelled = [&context] { context.check_cancelled(); }};
}

RowBuffer make_output_buffer(MemoryBudget& budget, ChunkWriter& writer, Partition partition, size_t word_count,
                             size_t memory_bytes) {
  return {budget, word_count, memory_bytes, [&writer, partition](RowBuffer& rows) {
            write_row_chunks(writer, partition, rows.get_words(0), rows.get_capacity(), rows.get_word_count(),
                             rows.get_row_count());
          }};
}

void read_row_chunks(TaskContext& context, StageId stage, PartitionRange range, size_t word_count,
                     const std::function<void(Block&)>& consume) {
  Block block(context.get_memory(), word_count);
  const std::unique_ptr<ChunkReader> reader = context.open_input(stage, {&range, 1});
  while (const Chunk* chunk = reader->read_next_chunk()) {
    decode_slice(chunk->bytes, block);
    consume(block);
  }
}

size_t get_link_scan_memory_bytes(const Schema& schema, std::span<const std::string> filters) {
  return ChunkWriter::kMemoryBytes + get_scan_driver_thread_bytes(schema, filters) + get_block_bytes(2);
}

void read_record_counts(TaskContext& context, const MergeParameters& parameters, std::span<MergeReport> reports) {
  if (!parameters.graph.counts_records || context.get_task_index() != 0) return;
  std::vector<int64_t> sums(reports.size());
  const PartitionRange range{.job = kSharedJob, .begin = kRecordCountPartition, .end = kRecordCountPartition + 1};
  const std::unique_ptr<ChunkReader> reader = context.open_input(parameters.input, {&range, 1});
  while (const Chunk* chunk = reader->read_next_chunk()) {
    std::ranges::transform(sums, decode_message<std::vector<int64_t>>(chunk->bytes), sums.begin(), std::plus());
  }
  for (size_t index = 0; index < sums.size(); ++index) reports[index].net_record_count = sums[index];
}

LinkScanThread::LinkScanThread(TaskContext& context, const LinkScanParameters& parameters)
    : parameters_(parameters),
      writer_(context.open_output()),
      sign_word_(context.get_schema().get_sign_word()),
      scratch_(context.get_memory(), 2),
      links_(parameters.graph.link_words.size() + 2),
      net_record_counts_(parameters.filters.size()) {
  links_.set_words(parameters.graph.link_words.size(), scratch_.get_words(0));
  links_.set_words(parameters.graph.link_words.size() + 1, scratch_.get_words(1));
}

void LinkScanThread::add_block(const ScannedBlock& scanned, ScanFilters& filters) {
  BlockView& block = *scanned.block;
  const size_t row_count = block.get_row_count();
  Word* const masks = scratch_.get_mutable_words(0);
  Word* const counts = scratch_.get_mutable_words(1);
  Word common_mask = 0;
  Word partial_mask = 0;
  for (size_t index = 0; index < parameters_.filters.size(); ++index) {
    const size_t selected_count = filters.count_rows(index);
    (selected_count == row_count ? common_mask : partial_mask) |= Word{selected_count > 0} << index;
  }
  if ((common_mask | partial_mask) == 0) return;
  const Word* signs = block.get_words(sign_word_);
  for (size_t row = 0; row < row_count; ++row) {
    masks[row] = common_mask;
    counts[row] = 2 * signs[row] - 1;
  }
  for (; partial_mask != 0; partial_mask &= partial_mask - 1) {
    const Word bit = partial_mask & -partial_mask;
    for (const uint16_t row : filters.select_rows(std::countr_zero(bit))) masks[row] |= bit;
  }
  for (size_t index = 0; parameters_.graph.counts_records && index < net_record_counts_.size(); ++index) {
    for (const uint16_t row : filters.select_rows(index))
      net_record_counts_[index] += static_cast<int64_t>(counts[row]);
  }
  links_.project_block(block, parameters_.graph.link_words);
  add_links(links_);
}

void LinkScanThread::finish_scan() {
  finish_links();
  if (parameters_.graph.counts_records)
    writer_.write_chunk({kSharedJob, kRecordCountPartition}, encode_message(net_record_counts_));
}

}  // namespace tercet
