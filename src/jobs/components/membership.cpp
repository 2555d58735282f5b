// Converts the (root, device) rows of completed components to (device, smallest device of its component) rows, and
// sorts those by ranges of devices: on the threads of the last merge, or in a round of their own.
#include <deque>

#include "base/parallel.h"
#include "graph/labelling.h"
#include "jobs/components/task_support.h"
#include "jobs/task_sorter.h"

namespace tercet {
namespace {

constexpr size_t kRangeBufferBytes = 8 * kKiB;

size_t get_range_buffer_bytes(size_t width) {
  return std::max(kRangeBufferBytes, RowBuffer::get_min_memory_bytes(2 * width + 1));
}

std::unique_ptr<ExternalSorter> create_device_sorter(TaskContext& context, const GraphParameters& graph, JobIndex job,
                                                     size_t memory_bytes) {
  std::vector<WordBounds> bounds = get_link_bounds(graph, 1);
  bounds.pop_back();  // The mask's bounds remain, and are those of the sign word.
  return create_task_sorter(context, job, bounds, 0, memory_bytes);
}

// Calls `consume(range, device, label)` for every device.
void label_ranges(const GraphContext& graph, const CompletedGraph& completed, size_t range_count, auto consume) {
  DeviceRanges ranges(graph, range_count);
  const RowSource members = std::bind_front(&RowFile::visit_blocks, &completed.members);
  if (range_count > 1)
    visit_members(members, graph.width, [&](const Word*, const Word* device) { ranges.add_device(device); });
  ranges.choose_splitters();
  label_members(graph, members, completed.root_count,
                graph.budget.get_available_bytes() - get_labelling_overhead_bytes(graph.width),
                [&](const Word* device, const Word* label) { consume(ranges.find_range(device), device, label); });
}

void sort_on_threads(TaskContext& context, const MergeParameters& parameters, const GraphContext& graph,
                     const CompletedGraph& completed) {
  const size_t thread_count = context.get_thread_count();
  std::deque<RowFile> files;
  while (files.size() < thread_count) files.emplace_back(graph);
  label_ranges(graph, completed, thread_count,
               [&](size_t range, const Word* device, const Word* label) { files[range].append_row(device, label, 1); });
  BlockWriter& part = context.open_part(0);
  const size_t sorter_bytes = graph.budget.get_available_bytes() / thread_count - RowFile::get_page_bytes(graph.width);
  std::vector<std::unique_ptr<ExternalSorter>> sorters(thread_count);
  std::vector<BlockView*> first_blocks(thread_count);
  run_in_parallel(thread_count, [&](size_t index) {
    sorters[index] = create_device_sorter(context, parameters.graph, completed.job, sorter_bytes);
    files[index].visit_blocks([&](BlockView& block) { sorters[index]->add_block(block); });
    first_blocks[index] = sorters[index]->read_next_block();
  });
  for (size_t index = 0; index < thread_count; ++index) {
    for (BlockView* block = first_blocks[index]; block != nullptr; block = sorters[index]->read_next_block())
      part.append_block(*block);
  }
}

void send_ranges(TaskContext& context, const MergeParameters& parameters, const GraphContext& graph,
                 const CompletedGraph& completed) {
  ChunkWriter& writer = context.open_output();
  std::vector<RowBuffer> buffers;
  buffers.reserve(parameters.part_count);
  for (uint32_t index = 0; index < parameters.part_count; ++index) {
    buffers.push_back(make_output_buffer(graph.budget, writer, {completed.job, index}, graph.get_row_word_count(),
                                         get_range_buffer_bytes(graph.width)));
  }
  label_ranges(graph, completed, buffers.size(), [&](size_t range, const Word* device, const Word* label) {
    buffers[range].append_row({device, graph.width}, {label, graph.width}, 1);
  });
  for (RowBuffer& buffer : buffers) buffer.flush_rows();
}

}  // namespace

size_t get_labelling_memory_bytes(size_t width, size_t thread_count, size_t part_count) {
  return get_step_memory_bytes(width) + get_labelling_overhead_bytes(width) +
         std::max(get_part_writer_bytes(2 * width + 1), ChunkWriter::kMemoryBytes) +
         thread_count * (ExternalSorter::get_min_memory_bytes(2 * width + 1) + 2 * RowFile::get_page_bytes(width)) +
         DeviceRanges::get_memory_bytes(width, thread_count * part_count) + part_count * get_range_buffer_bytes(width);
}

void write_membership(TaskContext& context, const MergeParameters& parameters, const CompletedGraph& completed) {
  const GraphContext graph = make_graph_context(context, parameters.graph, completed.job);
  for (const StageId stage : parameters.member_inputs) {
    const auto read_input = [&](const BlockConsumer& consume) {
      read_row_chunks(context, stage, {completed.job, kMemberPartition, kMemberPartition + 1},
                      graph.get_row_word_count(), consume);
    };
    visit_members(read_input, graph.width,
                  [&](const Word* root, const Word* device) { completed.members.append_row(root, device, 0); });
  }
  (parameters.part_count > 1 ? send_ranges : sort_on_threads)(context, parameters, graph, completed);
}

Bytes sort_members(TaskContext& context) {
  const auto parameters = decode_message<MergeParameters>(context.get_stage_parameters());
  const auto range = decode_message<PartitionRange>(context.get_task_parameters());
  const size_t width = parameters.graph.get_width();
  BlockWriter& part = context.open_part(0);
  const auto sorter = create_device_sorter(context, parameters.graph, range.job,
                                           context.get_memory().get_available_bytes() - get_step_memory_bytes(width));
  read_row_chunks(context, parameters.input, range, 2 * width + 1, [&](BlockView& block) { sorter->add_block(block); });
  while (BlockView* block = sorter->read_next_block()) part.append_block(*block);
  return {};
}

}  // namespace tercet
