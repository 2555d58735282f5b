// Runs contraction over the cluster's exchange or on the local disk.
#include "base/failpoint.h"
#include "base/message.h"
#include "graph/range_contraction.h"
#include "jobs/components/task_support.h"
#include "sort/block_builder.h"

namespace tercet {
namespace {

// The keyed exchange between two rounds: a row goes to the partition of its key's owner.
class RoundExchange final : public KeyedExchange {
 public:
  RoundExchange(MemoryBudget& budget, ChunkWriter& writer, const MergeParameters& parameters, const MergeStep& step)
      : width_(parameters.graph.get_width()) {
    for (uint32_t index = 0; index < step.partition_count; ++index) {
      buffers_.push_back(make_output_buffer(budget, writer, {step.input.job, step.first_partition + index},
                                            2 * width_ + 1, parameters.buffer_bytes / step.partition_count));
    }
  }

  void send_row(uint64_t key_rank, const Word* key, const Word* other, Word tag) override {
    ++row_count_;
    link_count_ += key != other;
    dispatch_width(width_, [&](auto width) {
      buffers_[get_device_owner(key_rank, buffers_.size())].append_row({key, width}, {other, width}, tag);
    });
  }

  // Returns a report with the counts of what was sent.
  MergeReport finish_output() {
    for (RowBuffer& buffer : buffers_) buffer.flush_rows();
    return {.row_count = row_count_, .link_count = link_count_};
  }

 private:
  size_t width_;
  std::vector<RowBuffer> buffers_;
  uint64_t row_count_ = 0;
  uint64_t link_count_ = 0;
};

}  // namespace

size_t get_step_memory_bytes(size_t width) {
  return ChunkReader::kMemoryBytes + get_block_bytes(2 * width + 1) + 2 * kRowBufferBytes +
         4 * RowFile::get_page_bytes(width);
}

StepRunner::StepRunner(TaskContext& context, const MergeParameters& parameters)
    : context_(context), parameters_(parameters), graph_(make_graph_context(context, parameters.graph, kSharedJob)) {}

MergeReport StepRunner::run_step(const MergeStep& step, const RowSource& source) {
  graph_.record_spilled_bytes = make_graph_context(context_, parameters_.graph, step.input.job).record_spilled_bytes;
  completed_ = {};
  if (step.max_device_count == 0) {
    forest_.reset();
  } else if (!forest_ || forest_->get_max_device_count() != step.max_device_count) {
    forest_.emplace(graph_, step.max_device_count, completed_);
  }
  return step.partition_count == 0 ? complete_graph(step, source) : contract_graph(step, source);
}

MergeReport StepRunner::contract_graph(const MergeStep& step, const RowSource& source) {
  if (writer_ == nullptr) writer_ = &context_.open_output();
  RoundExchange exchange(graph_.budget, *writer_, parameters_, step);
  RowBuffer members = make_output_buffer(graph_.budget, *writer_, {step.input.job, kMemberPartition},
                                         graph_.get_row_word_count(), kRowBufferBytes);
  if (parameters_.graph.has_membership) {
    completed_.add_member = [&](const Word* root, const Word* device) {
      members.append_row({root, graph_.width}, {device, graph_.width}, 0);
    };
  }
  DeviceForest& forest = *forest_;
  forest.reset_table(step.device_count);
  source([&](BlockView& block) {
    if (step.eliminates_devices) {
      forest.add_rows(block, 0);
    } else {
      forest.stream_rows(block, 0, step.sends_pins, exchange);
    }
  });
  // Sending a full table early would make the output depend on the order of the input, which differs between attempts.
  const bool is_forwarded = step.eliminates_devices && forest.is_full();
  const uint64_t pinned_count = forest.get_pinned_count();
  if (is_forwarded) {
    source([&](BlockView& block) { forward_rows(graph_, block, step.sends_pins, exchange); });
  } else {
    forest.contract_devices(step.eliminates_devices ? Elimination::kUnpinned : Elimination::kNone, step.sends_pins,
                            exchange);
  }
  members.flush_rows();
  MergeReport report = exchange.finish_output();
  report.summary = completed_.summary;
  report.pinned_count = is_forwarded ? report.row_count + report.link_count : pinned_count;
  return report;
}

MergeReport StepRunner::complete_graph(const MergeStep& step, const RowSource& source) {
  RowFile members(graph_);
  if (parameters_.graph.has_membership) {
    completed_.add_member = [&](const Word* root, const Word* device) { members.append_row(root, device, 0); };
  }
  if (forest_) {
    forest_->reset_table(evaluate_failpoint("components.underestimate") ? 0 : add_device_margin(step.device_count));
    source([&](BlockView& block) { forest_->add_rows(block, 0); });
  }
  if (forest_ && !forest_->is_full()) {
    forest_->complete_components();
  } else {
    // If the estimate was too low for the table, this reads the input again.
    forest_.reset();
    const size_t memory_bytes = graph_.budget.get_available_bytes() - get_step_memory_bytes(graph_.width);
    contract_ranges(graph_, choose_range_limits(graph_.width, memory_bytes, step.device_count, step.row_count),
                    step.device_count, source, completed_);
  }
  if (parameters_.graph.has_membership) {
    forest_.reset();
    const ComponentSummary& summary = completed_.summary;
    write_membership(
        context_, parameters_,
        {.job = step.input.job,
         .members = members,
         .root_count = parameters_.member_root_count + summary.component_count + summary.isolated_device_count});
  }
  return {completed_.summary};
}

Bytes merge_graphs(TaskContext& context) {
  const auto parameters = decode_message<MergeParameters>(context.get_stage_parameters());
  std::vector<MergeReport> reports;
  StepRunner runner(context, parameters);
  for (const MergeStep& step : decode_message<std::vector<MergeStep>>(context.get_task_parameters())) {
    const auto read_input = [&](const BlockConsumer& consume) {
      read_row_chunks(context, parameters.input, step.input, 2 * parameters.graph.get_width() + 1, consume);
    };
    reports.push_back(runner.run_step(step, read_input));
  }
  return encode_message(reports);
}

}  // namespace tercet
