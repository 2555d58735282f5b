#include "jobs/size_probe.h"

#include <atomic>
#include <cstring>
#include <deque>
#include <mutex>

#include "base/message.h"
#include "jobs/planner.h"
#include "task/scan_consumer.h"

namespace tercet {
namespace {

constexpr PartitionRange kCountRange{kSharedJob, 0, 1};

struct ProbeParameters {
  std::string function;
  uint64_t part_word_count = 0;
  std::optional<StageId> probed_scan;
};

// The probed stage's parameters can be too large to copy, so the probe's follow them, and then one byte with their
// size.
StageSpec wrap_stage(StageSpec stage, std::string function, ProbeParameters parameters) {
  parameters.function = std::exchange(stage.function, std::move(function));
  const Bytes suffix = encode_message(parameters);
  stage.parameters.append_range(suffix);
  stage.parameters.push_back(suffix.size());
  return stage;
}

class CountingWriter final : public ChunkWriter {
 public:
  CountingWriter(MemoryBudget& budget, std::atomic<uint64_t>& byte_count)
      : buffer_(budget, kMaxChunkBytes), byte_count_(byte_count) {}
  uint8_t* start_chunk(size_t /*max_size*/) override { return buffer_.data(); }
  void finish_chunk(Partition /*partition*/, size_t size) override { byte_count_ += size; }

 private:
  Array<uint8_t> buffer_;
  std::atomic<uint64_t>& byte_count_;
};

class ProbeContext final : public TaskContext {
 public:
  explicit ProbeContext(TaskContext& context) : context_(context) {
    const ByteSpan bytes = context.get_stage_parameters();
    stage_parameters_ = bytes.first(bytes.size() - 1 - bytes.back());
    parameters_ = decode_message<ProbeParameters>(bytes.subspan(stage_parameters_.size(), bytes.back()));
  }

  const ProbeParameters& get_parameters() const { return parameters_; }
  // Frees the writers, and returns the size of all that they have received.
  uint64_t finish_writers() {
    for (SegmentWriter& part : parts_) part.finish_segment();
    parts_.clear();
    writers_.clear();
    return byte_count_;
  }

  ByteSpan get_stage_parameters() const override { return stage_parameters_; }
  ChunkWriter& open_output() override {
    const std::scoped_lock lock(mutex_);
    return writers_.emplace_back(get_memory(), byte_count_);
  }
  BlockWriter& open_part(size_t /*output_index*/) override {
    const std::scoped_lock lock(mutex_);
    return parts_.emplace_back(get_memory(), /*id=*/0, parameters_.part_word_count, /*has_sample=*/false,
                               [this](ByteSpan bytes) { byte_count_ += bytes.size(); });
  }

  ByteSpan get_task_parameters() const override { return context_.get_task_parameters(); }
  uint32_t get_task_index() const override { return context_.get_task_index(); }
  const Schema& get_schema() const override { return context_.get_schema(); }
  MemoryBudget& get_memory() override { return context_.get_memory(); }
  size_t get_thread_count() const override { return context_.get_thread_count(); }
  void check_cancelled() const override { context_.check_cancelled(); }
  std::unique_ptr<ChunkReader> open_input(StageId stage, std::span<const PartitionRange> ranges) override {
    return context_.open_input(stage, ranges);
  }
  File create_spill_file() override { return context_.create_spill_file(); }
  void record_spilled_bytes(JobIndex job, uint64_t size) override { context_.record_spilled_bytes(job, size); }

 private:
  TaskContext& context_;
  ByteSpan stage_parameters_;
  ProbeParameters parameters_;
  std::atomic<uint64_t> byte_count_ = 0;
  std::mutex mutex_;
  std::deque<CountingWriter> writers_;
  std::deque<SegmentWriter> parts_;
};

// Its count depends on how the scan is divided. That breaks no result, since one task reads it, and only as an
// estimate.
class ScanProbe final : public ScanConsumer {
 public:
  explicit ScanProbe(TaskContext& context)
      : context_(context), probe_(context), consumer_(find_scan_consumer(probe_.get_parameters().function)(probe_)) {}

  ScanDeclaration declare_scan() const override { return consumer_->declare_scan(); }
  std::unique_ptr<ScanThread> open_thread(size_t thread_index) override { return consumer_->open_thread(thread_index); }
  void finish_scan() override {
    consumer_->finish_scan();
    const std::array byte_count = {probe_.finish_writers()};
    context_.open_output().write_chunk({kCountRange.job, kCountRange.begin}, view_bytes(byte_count));
  }

 private:
  TaskContext& context_;
  ProbeContext probe_;
  std::unique_ptr<ScanConsumer> consumer_;
};

std::unique_ptr<ScanConsumer> create_scan_probe(TaskContext& context) { return std::make_unique<ScanProbe>(context); }

Bytes run_task_probe(TaskContext& context) {
  ProbeContext probe(context);
  ProbeReport report{.task_report = find_task_function(probe.get_parameters().function)(probe)};
  report.task_bytes = probe.finish_writers();
  if (const std::optional<StageId> scan = probe.get_parameters().probed_scan) {
    const auto reader = context.open_input(*scan, {&kCountRange, 1});
    while (const Chunk* chunk = reader->read_next_chunk()) {
      uint64_t byte_count = 0;
      std::memcpy(&byte_count, chunk->bytes.data(), sizeof(byte_count));
      report.scan_bytes += byte_count;
    }
  }
  return encode_message(report);
}

}  // namespace

StageSpec plan_scan_probe(StageSpec scan) { return wrap_stage(std::move(scan), "probe.scan", {}); }

StageSpec plan_task_probe(StageSpec stage, size_t part_word_count, std::optional<StageId> probed_scan) {
  return wrap_stage(std::move(stage), "probe.task", {.part_word_count = part_word_count, .probed_scan = probed_scan});
}

TaskFunctionTable list_probe_task_functions() {
  return {{"probe.scan", create_scan_probe}, {"probe.task", run_task_probe}};
}

}  // namespace tercet
