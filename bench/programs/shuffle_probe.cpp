// Measures one producer of a sort: the mean extent of its shuffle file, and the rate at which it serves that file from
// a cold page cache. It runs the real sample, splitter, route and fetch code on local flow segments, with the
// parameters that the planner chooses for a hypothetical cluster.
//
// --scale divides the producer's buffers and the number of parts alike, which leaves the size of an extent unchanged.
#include <fcntl.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <print>
#include <random>
#include <ranges>

#include "base/parallel.h"
#include "exchange/input_reader.h"
#include "exchange/output_writer.h"
#include "jobs/planner.h"
#include "jobs/sort/sizing.h"
#include "task/scan_driver.h"

namespace tercet {
namespace {

constexpr AttemptId kSampleAttempt = 1;
constexpr AttemptId kRouteAttempt = 2;
// The requests that a producer has in flight: every worker runs two parts, each with four requests.
constexpr size_t kReaderCount = 8;
constexpr int kRepetitionCount = 3;
constexpr size_t kIoThreadCount = 6;  // Of a worker with 16 threads.

struct ProbeOptions {
  Path segment_directory;
  Path scratch_directory;
  std::vector<std::string> key = {"src_addr", "dst_addr", "src_port", "dst_port", "protocol"};
  double record_count = 3e13;
  uint32_t worker_count = 1000;
  uint32_t thread_count = 16;
  double memory_cap_bytes = 64e9;
  uint32_t scale = 64;
  double routed_record_count = 1e8;
};

struct ProbeWorker {
  ProbeWorker(const Path& directory, uint64_t memory_cap_bytes)
      : server(std::make_unique<RpcServer>("127.0.0.1:0", credentials,
                                           RpcServerOptions{.io_thread_count = kIoThreadCount})),
        store(*server, {.directories = {directory}, .memory_cap_bytes = memory_cap_bytes}) {}
  ~ProbeWorker() { server.reset(); }

  const Credentials credentials{generate_random_id()};
  std::unique_ptr<RpcServer> server;
  OutputStore store;
};

class ProbeTask final : public TaskContext {
 public:
  ProbeTask(const Schema& schema, Bytes parameters, OutputWriter* output, AttemptInputs* inputs)
      : schema_(schema), parameters_(std::move(parameters)), output_(output), inputs_(inputs) {}

  ByteSpan get_stage_parameters() const override { return parameters_; }
  ByteSpan get_task_parameters() const override { return parameters_; }
  uint32_t get_task_index() const override { return 0; }
  const Schema& get_schema() const override { return schema_; }
  MemoryBudget& get_memory() override { return budget_; }
  size_t get_thread_count() const override { return 1; }
  void check_cancelled() const override {}
  std::unique_ptr<ChunkReader> open_input(StageId stage, std::span<const PartitionRange> ranges) override {
    return inputs_->open_reader(stage, ranges);
  }
  ChunkWriter& open_output() override { return output_->open_writer(); }
  BlockWriter& open_part(size_t /*output_index*/) override {
    throw Error(ErrorCode::kInternal, "the probe has no parts");
  }
  File create_spill_file() override { throw Error(ErrorCode::kInternal, "the probe's tasks must not spill"); }
  void record_spilled_bytes(JobIndex /*job*/, uint64_t /*size*/) override {}

 private:
  const Schema& schema_;
  Bytes parameters_;
  OutputWriter* output_;
  AttemptInputs* inputs_;
  MemoryBudget budget_{2 * kGiB};
};

// Repeats the segments until it has supplied `record_count` records.
class CyclicSource final : public SegmentSource {
 public:
  CyclicSource(std::span<const ScanSegment> segments, uint64_t record_count)
      : segments_(segments), remaining_count_(record_count) {}

  std::optional<ScanSegment> claim_segment() override {
    if (remaining_count_ == 0) return std::nullopt;
    const ScanSegment& segment = segments_[claim_count_++ % segments_.size()];
    remaining_count_ -= std::min(remaining_count_, segment.info.record_count);
    return segment;
  }

 private:
  std::span<const ScanSegment> segments_;
  uint64_t remaining_count_;
  size_t claim_count_ = 0;
};

uint64_t read_disk_bytes() {
  std::ifstream counters("/proc/self/io");
  std::string name;
  uint64_t value = 0;
  while (counters >> name >> value && name != "read_bytes:") continue;
  return value;
}

void evict_file(const Path& path) {
  File file(path, O_RDWR);
  file.sync_data();
  posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
}

double measure_sequential_rate(const Path& path) {
  const File file(path, O_RDONLY | O_DIRECT);
  Array<uint8_t> buffer(get_unlimited_budget(), 32 * kMiB);
  const auto start_time = Clock::now();
  uint64_t offset = 0;
  for (; offset + buffer.size() <= file.get_size(); offset += buffer.size()) file.read_at(offset, buffer);
  return static_cast<double>(offset) / get_seconds_since(start_time);
}

class ShuffleProbe {
 public:
  explicit ShuffleProbe(const ProbeOptions& options)
      : options_(options),
        cluster_(build_cluster_profile(options.worker_count, options.thread_count,
                                       static_cast<uint64_t>(options.memory_cap_bytes))),
        producer_(options.scratch_directory / "producer", cluster_.memory_cap_bytes),
        consumer_(options.scratch_directory / "consumer", cluster_.memory_cap_bytes) {
    uint64_t stored_bytes = 0;
    for (const Path& path : std::filesystem::recursive_directory_iterator(options.segment_directory)) {
      if (!std::filesystem::is_regular_file(path)) continue;
      const ScanSegment& segment = segments_.emplace_back(verify_segment_file(path), path);
      read_segment_file(get_unlimited_budget(), schema_.get_word_count(), segment,
                        [&](BlockView& block, const Word*) { dataset_.summary.add_block(schema_, block); });
      local_record_count_ += segment.info.record_count;
      stored_bytes += segment.info.size;
    }
    check_input(local_record_count_ > 0, "{} has no records", options.segment_directory.string());
    dataset_.record_count = static_cast<uint64_t>(options.record_count);
    dataset_.retraction_count = 1;
    dataset_.stored_bytes = static_cast<uint64_t>(options.record_count / local_record_count_ * stored_bytes);
  }

  void run_probe() {
    const uint32_t part_count = route_records();
    const std::shared_ptr<AttemptOutput> output = producer_.store.find_output(kRouteAttempt);
    uint64_t extent_count = 0;
    for (uint32_t part = 0; part < part_count; ++part) {
      ReadChunksRequest request{.attempt_id = kRouteAttempt, .ranges = {{0, part, part + 1}}};
      for (LoadedChunks chunks; !chunks.response.is_last; request.position = chunks.response.next_position) {
        chunks = output->load_chunks(request, [] { return true; });
        extent_count += chunks.read_count;
      }
    }
    const Path path = *output->list_files().begin();
    const auto file_bytes = static_cast<double>(std::filesystem::file_size(path));
    std::println("file_bytes={:.0f} part_count={} extents_per_part={:.1f} mean_extent_kib={:.0f}", file_bytes,
                 part_count, 1.0 * extent_count / part_count, file_bytes / extent_count / kKiB);
    for (int repetition = 0; repetition < kRepetitionCount; ++repetition) {
      evict_file(path);
      const double sequential_rate = measure_sequential_rate(path);
      const uint64_t start_disk_bytes = read_disk_bytes();
      const double fetch_rate = file_bytes / measure_fetch_seconds(part_count);
      std::println(
          "cold_fetch_mb_per_second={:.0f} sequential_mb_per_second={:.0f} ratio={:.2f} read_amplification={:.3f}",
          fetch_rate / 1e6, sequential_rate / 1e6, fetch_rate / sequential_rate,
          (read_disk_bytes() - start_disk_bytes) / file_bytes);
    }
  }

 private:
  void scan_records(AttemptId id, ScanConsumerFactory factory, Bytes parameters, uint64_t record_count) {
    OutputWriter output(producer_.store.create_output(id, 0), get_unlimited_budget());
    ProbeTask task(schema_, std::move(parameters), &output, nullptr);
    CyclicSource source(segments_, record_count);
    ScanCounters counters;
    const ScanOutcome outcome =
        run_scan(std::array{ScanTask{task, factory}}, {source, counters, get_unlimited_budget()});
    if (outcome.errors[0]) std::rethrow_exception(outcome.errors[0]);
    output.finish_output({});
  }

  AttemptInputOptions get_input_options() {
    return {.client = client_, .store = consumer_.store, .budget = get_unlimited_budget(), .max_request_count = 1};
  }

  StageInput get_input(AttemptId id) const { return {.sources = {{id, producer_.server->get_address()}}}; }

  // Returns the splitters of `counts`, and the measured sizes of rows.
  SplitterReport sample_records(const SortSpec& spec, RangeCounts counts) {
    const RangePolicy policy{.worker_count = 1,
                             .slot_count = 1,
                             .max_part_count = counts.part_count,
                             .max_range_count = static_cast<uint32_t>(counts.get_range_count()),
                             .max_ranges_per_part = counts.ranges_per_part,
                             .rows_per_range = 1,
                             .rows_per_part = 1,
                             .rows_per_memory_cap = 1,
                             .max_sample_count = local_record_count_,
                             .min_rows_per_request = 1};
    const SampledSort sort{spec, {1.0 * policy.count_required_samples(local_record_count_) / local_record_count_}};
    scan_records(kSampleAttempt, create_sample_consumer, encode_message(SampleParameters{BlockKind::kRecords, {sort}}),
                 local_record_count_);
    const StageInput input = get_input(kSampleAttempt);
    AttemptInputs inputs(get_input_options(), {&input, 1});
    ProbeTask task(schema_,
                   encode_message(SplitterParameters{
                       .sort = sort, .policy = policy, .max_splitter_bytes = cluster_.max_parameter_bytes}),
                   nullptr, &inputs);
    return decode_message<SplitterReport>(choose_splitters(task));
  }

  // Returns the number of parts.
  uint32_t route_records() {
    const SortSpec spec = parse_sort_job({.kind = "sort", .fields = {{"key", options_.key}}}, dataset_).spec;
    const SortShape shape = SortSizing(spec, false, 1, dataset_, cluster_).estimate_shape();
    const StageSpec stage = plan_route_stage({{.spec = spec, .shape = shape, .window = {0, shape.counts.part_count}}},
                                             false, dataset_, cluster_)
                                .value();
    auto parameters = decode_message<RouteParameters>(stage.parameters);
    RoutedSort& sort = parameters.sorts[0];
    std::println("planned: part_count={} ranges_per_part={} buffer_row_count={} run_buffer_bytes={}; scale={}",
                 shape.counts.part_count, shape.counts.ranges_per_part, sort.buffer_row_count,
                 parameters.run_buffer.memory_bytes, options_.scale);
    sort.window.end_part = divide_rounding_up(shape.counts.part_count, options_.scale);
    SplitterReport report = sample_records(spec, {sort.window.end_part, shape.counts.ranges_per_part});
    sort.shape = report.shape;
    sort.splitters = std::move(report.splitters);
    sort.buffer_row_count /= options_.scale;
    parameters.run_buffer.memory_bytes /= options_.scale;
    parameters.run_buffer.partitions = list_window_partitions(spec, sort.window);
    scan_records(kRouteAttempt, create_route_consumer, encode_message(parameters),
                 static_cast<uint64_t>(options_.routed_record_count));
    return sort.window.end_part;
  }

  double measure_fetch_seconds(uint32_t part_count) {
    std::vector parts(std::from_range, std::views::iota(0U, part_count));
    std::ranges::shuffle(parts, std::mt19937(generate_random_bits()));
    const StageInput input = get_input(kRouteAttempt);
    const auto start_time = Clock::now();
    run_in_parallel(kReaderCount, [&](size_t reader_index) {
      AttemptInputs inputs(get_input_options(), {&input, 1});
      for (size_t index = reader_index; index < parts.size(); index += kReaderCount) {
        const auto reader = inputs.open_reader(0, std::array{PartitionRange{0, parts[index], parts[index] + 1}});
        while (reader->read_next_chunk() != nullptr) continue;
      }
    });
    return get_seconds_since(start_time);
  }

  const ProbeOptions& options_;
  const Schema schema_ = *find_builtin_schema("flow");
  const ClusterProfile cluster_;
  DatasetProfile dataset_{.schema = schema_};
  std::vector<ScanSegment> segments_;
  uint64_t local_record_count_ = 0;
  ProbeWorker producer_;
  ProbeWorker consumer_;
  RpcClient client_{producer_.credentials, kMiB};
};

}  // namespace
}  // namespace tercet

int main(int argument_count, char** arguments) try {
  tercet::ProbeOptions options;
  CLI::App app("Measures the extents and the cold read rate of one sort producer.");
  app.option_defaults()->always_capture_default();
  app.add_option("segment_directory", options.segment_directory, "Holds only segment files of flows.")->required();
  app.add_option("scratch_directory", options.scratch_directory, "A new directory on the disk to measure.")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--key", options.key);
  app.add_option("--records", options.record_count, "Of the hypothetical dataset.");
  app.add_option("--workers", options.worker_count)->check(CLI::PositiveNumber);
  app.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  app.add_option("--memory-bytes", options.memory_cap_bytes);
  app.add_option("--scale", options.scale)->check(CLI::PositiveNumber);
  app.add_option("--routed-records", options.routed_record_count, "The segments are repeated to reach this number.");
  CLI11_PARSE(app, argument_count, arguments);
  tercet::ShuffleProbe(options).run_probe();
  std::filesystem::remove_all(options.scratch_directory);
} catch (const std::exception& exception) {
  std::fputs(exception.what(), stderr);
  return 1;
}
