#include "jobs/reuse/day_counts.h"

#include "base/message.h"
#include "planning/reuse_context.h"
#include "task/scan_consumer.h"
#include "task/slice_output.h"

namespace tercet {
namespace {

// The worker counts the records before a consumer sees them.
class IdleConsumer final : public ScanConsumer, public ScanThread {
 public:
  ScanDeclaration declare_scan() const override { return {.filters = {""}}; }
  std::unique_ptr<ScanThread> open_thread(size_t /*thread_index*/) override { return std::make_unique<IdleConsumer>(); }
  void add_block(const ScannedBlock& /*scanned*/, ScanFilters& /*filters*/) override {}
  void finish_scan() override {}
};

std::unique_ptr<ScanConsumer> create_idle_consumer(TaskContext& /*context*/) {
  return std::make_unique<IdleConsumer>();
}

Bytes sum_day_counts(TaskContext& context) {
  std::map<Word, uint64_t> counts =
      read_slice_counts(context, decode_message<StageId>(context.get_task_parameters()))[0];
  if (counts.size() == kMaxSliceCountSize) counts.erase(counts.begin());  // Only the latest days are counted.
  return encode_message(counts);
}

}  // namespace

RoundSpec plan_count_window(PlanContext& context, RoundSpec& round, const Schema& schema) {
  const StageId scan =
      context.define_scan({.function = "sort.count_scan",
                           .memory_bytes = get_scan_driver_thread_bytes(schema, std::array<std::string, 1>()) +
                                           ChunkWriter::kMemoryBytes + kMiB,
                           .slicing = {.count_boundaries = context.get_reuse_context().get_count_boundaries()}});
  ++round.window_count;
  return {.name = round.name,
          .jobs = round.jobs,
          .inputs = {scan},
          .stage = {.function = "sort.count", .memory_bytes = ChunkReader::kMemoryBytes + kMiB},
          .task_parameters = {encode_message(scan)},
          .window_index = round.window_count - 1,
          .window_count = round.window_count};
}

std::map<DayIndex, uint64_t> decode_day_counts(ByteSpan report, WordBounds times) {
  std::map<DayIndex, uint64_t> counts;
  for (const auto& [first_time, count] : decode_message<std::map<Word, uint64_t>>(report)) {
    if (times.minimum <= first_time && first_time <= times.maximum) counts[get_day_index(first_time)] += count;
  }
  return counts;
}

TaskFunctionTable add_count_task_functions(TaskFunctionTable functions) {
  functions.insert({{"sort.count_scan", create_idle_consumer}, {"sort.count", sum_day_counts}});
  return functions;
}

}  // namespace tercet
