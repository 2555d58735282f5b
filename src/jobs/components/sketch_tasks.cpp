// The sketch plan: each worker sketches its own records, and one task decodes the sum.
#include "base/message.h"
#include "jobs/components/task_support.h"
#include "record/value.h"

namespace tercet {
namespace {

// A cell's row is (device ID, level, count, id_sum, checksum). A device's row is (device, SketchFailure).
constexpr size_t kCellWordCount = 5;

void write_devices(const GraphContext& graph, const LinkSketch& sketch, ChunkWriter& writer) {
  RowBuffer rows = make_output_buffer(graph.budget, writer, {kSharedJob, 0}, graph.width + 1, kRowBufferBytes);
  for (size_t index = 0; index < sketch.get_device_count(); ++index) {
    rows.append_row({sketch.get_device(index), graph.width}, {}, static_cast<Word>(sketch.get_failure()));
  }
  rows.flush_rows();
}

void write_column(const GraphContext& graph, LinkSketch& sketch, uint32_t column, ChunkWriter& writer) {
  RowBuffer rows = make_output_buffer(graph.budget, writer, {kSharedJob, 1 + column}, kCellWordCount, kRowBufferBytes);
  for (size_t index = 0; index < sketch.get_device_count(); ++index) {
    const std::span<const SketchCell> cells = sketch.get_cells(index, column);
    for (size_t level = 0; level < cells.size(); ++level) {
      const SketchCell& cell = cells[level];
      if (cell.is_zero()) continue;
      rows.append_row(std::array<Word, 4>{sketch.get_device_id(index), level, encode_i64(cell.count), cell.id_sum}, {},
                      cell.checksum);
    }
  }
  rows.flush_rows();
}

// Reads columns in order until one certifies the components.
SketchFailure find_components(TaskContext& context, const MergeParameters& parameters, LinkSketch& sketch) {
  const size_t width = parameters.graph.get_width();
  SketchFailure failure = SketchFailure::kNone;
  std::vector<Word> row(std::max(width + 1, kCellWordCount));
  const auto visit_rows = [&](uint32_t partition, size_t word_count, auto visit) {
    const StageId stage = partition == 0 ? parameters.input : parameters.column_inputs.at(partition - 1);
    read_row_chunks(context, stage, {kSharedJob, partition, partition + 1}, word_count, [&](Block& block) {
      const RowReader reader(block, word_count);
      for (size_t index = 0; index < block.get_row_count(); ++index) {
        reader.copy_words(index, 0, word_count, row.data());
        visit();
      }
    });
  };
  visit_rows(0, width + 1, [&] {
    sketch.insert_device(row.data());
    failure = std::max({failure, static_cast<SketchFailure>(row[width]), sketch.get_failure()});
  });
  for (uint32_t column = 0; column < parameters.shape.column_count; ++column) {
    if (failure != SketchFailure::kNone) return failure;
    sketch.start_columns(column);
    visit_rows(1 + column, kCellWordCount, [&] {
      check_invariant(row[1] < parameters.shape.level_count, "a sketch cell has level={}", row[1]);
      sketch.get_cells(sketch.get_device_index(row[0]), column)[row[1]].add_cell({decode_i64(row[2]), row[3], row[4]});
    });
    if (sketch.merge_components(column)) return SketchFailure::kNone;
    failure = sketch.get_failure();
  }
  return failure != SketchFailure::kNone ? failure : SketchFailure::kColumnsExhausted;
}

class LinkSketcher final : public LinkScanThread {
 public:
  LinkSketcher(TaskContext& context, const LinkScanParameters& parameters)
      : LinkScanThread(context, parameters),
        graph_(make_graph_context(context, parameters.graph, kSharedJob)),
        sketch_(graph_, parameters.shape, parameters.column_count),
        cache_(graph_.budget, graph_.width, graph_.seed, parameters.cache_bytes) {
    sketch_.start_columns(parameters.first_column);
  }

 private:
  auto make_eviction_handler() {
    return [this](const Word* link, auto width) {
      sketch_.add_link(link, link + width, static_cast<int64_t>(link[2 * width + 1]));
    };
  }

  void add_links(BlockView& links) override { cache_.add_links(links, make_eviction_handler()); }

  void finish_links() override {
    cache_.flush_links(make_eviction_handler());
    for (uint32_t offset = 0; offset < get_parameters().column_count; ++offset) {
      write_column(graph_, sketch_, get_parameters().first_column + offset, get_writer());
    }
    if (get_parameters().first_column == 0) write_devices(graph_, sketch_, get_writer());
  }

  GraphContext graph_;
  LinkSketch sketch_;
  LinkCache cache_;
};

}  // namespace

std::unique_ptr<ScanConsumer> create_link_sketch_scan(TaskContext& context) {
  return std::make_unique<LinkScan<LinkSketcher>>(context);
}

Bytes decode_sketches(TaskContext& context) {
  const auto parameters = decode_message<MergeParameters>(context.get_stage_parameters());
  const MergeStep step = decode_message<std::vector<MergeStep>>(context.get_task_parameters()).at(0);
  const GraphContext graph = make_graph_context(context, parameters.graph, step.input.job);
  LinkSketch sketch(graph, parameters.shape, 1);
  if (const SketchFailure failure = find_components(context, parameters, sketch); failure != SketchFailure::kNone) {
    return encode_message(std::vector<MergeReport>{{.sketch_failure = failure}});
  }
  // The table holds every device, so these links need not point to the lower rank.
  const auto read_forest = [&](const BlockConsumer& consume) {
    RowBuffer rows(graph.budget, graph.get_row_word_count(), kRowBufferBytes, consume);
    for (size_t index = 0; index < sketch.get_device_count(); ++index) {
      rows.append_row({sketch.get_device(index), graph.width},
                      {sketch.get_device(sketch.find_root(index)), graph.width}, make_row_tag(GraphRowKind::kLink));
    }
    rows.flush_rows();
  };

  std::vector reports{StepRunner(context, parameters).run_step(step, read_forest)};
  read_record_counts(context, parameters, reports);
  return encode_message(reports);
}

}  // namespace tercet
