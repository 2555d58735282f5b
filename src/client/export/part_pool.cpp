#include "client/export/part_pool.h"

#include "base/failpoint.h"
#include "base/page_pool.h"
#include "base/parallel.h"
#include "base/write_pacing.h"
#include "client/export/part_reader.h"
#include "client/export/partition_writer.h"

namespace tercet {
namespace {

// Mostly the mapped pages of Arrow and its dependencies.
constexpr size_t kProcessOverheadBytes = 64 * kMiB;

// The calling thread's writer keeps its buffers from one part to the next.
std::unique_ptr<RecordWriter>& get_cached_writer() {
  thread_local std::unique_ptr<RecordWriter> writer;
  return writer;
}

RecordWriter& get_thread_writer(const PartTask& task) {
  thread_local std::tuple<OutputFormat, Schema, bool, bool> cached_key;
  std::unique_ptr<RecordWriter>& writer = get_cached_writer();
  const Schema schema = get_file_schema(task.layout);
  const auto key = std::tie(task.target.format, schema, task.layout.has_sign, task.layout.has_rank);
  if (writer == nullptr || key != cached_key) {
    writer.reset();
    writer = create_record_writer(task.target.format, schema, task.layout.has_sign, task.layout.has_rank ? 1 : 0);
    cached_key = key;
  }
  return *writer;
}

// Sets `is_fetching` while an exception would be the worker's failure.
void export_part(RpcClient& client, const PartTask& task, const std::stop_token& stop_token, bool& is_fetching) {
  is_fetching = false;
  const ExportDirectory directory(task.target);
  RecordWriter& file_writer = get_thread_writer(task);
  std::optional<PartitionWriter> partition_writer;
  RecordWriter& writer = task.layout.partition_levels.empty()
                             ? file_writer
                             : partition_writer.emplace(task.layout, task.reuse, file_writer);
  writer.open_file(directory.get_temporary_path(task.task_id));

  const PartConsumer consumer{std::bind_front(&RecordWriter::append_block, &writer),
                              std::bind_front(&RecordWriter::get_page_consumer, &writer)};
  read_part(client, task, stop_token, consumer, is_fetching);

  evaluate_failpoint("export.before_part");
  writer.finish_file();
  directory.stage_part(task.task_id, task.index, task.record_count, task.report_hash);
  evaluate_failpoint("export.after_part");
}

// Two threads per CPU keep it busy while one waits for the disk or the network.
size_t choose_thread_count(size_t cpu_count, size_t memory_bytes) {
  constexpr size_t kMinMemoryBytes = kProcessOverheadBytes + kRecordWriterMemoryBytes;
  check_input(memory_bytes >= kMinMemoryBytes, "memory_bytes={} is below the {} that an export needs", memory_bytes,
              kMinMemoryBytes);
  return std::min(2 * cpu_count, (memory_bytes - kProcessOverheadBytes) / kRecordWriterMemoryBytes);
}

}  // namespace

PartPool::PartPool(RpcClient& rpc_client, size_t cpu_count, size_t memory_bytes)
    : rpc_client_(rpc_client), thread_count_(choose_thread_count(cpu_count, memory_bytes)), threads_(0, thread_count_) {
  set_page_pool_limit(memory_bytes - kProcessOverheadBytes);
}

void PartPool::submit_task(PartTask task, std::stop_token stop_token, OutcomeHandler handle_outcome) {
  threads_.submit_task(
      [this, task = std::move(task), stop_token = std::move(stop_token), handle_outcome = std::move(handle_outcome)] {
        set_writer_priority();
        PartOutcome outcome{.task_id = task.task_id, .status = PartStatus::kStaged};
        bool is_fetching = true;
        try {
          if (stop_token.stop_requested()) throw Error(ErrorCode::kCancelled, "the export was cancelled");
          if (task.merge) {
            get_cached_writer().reset();  // The merge takes its memory.
            outcome.merge = run_merge_task(rpc_client_, task, stop_token);
          } else {
            export_part(rpc_client_, task, stop_token, is_fetching);
          }
        } catch (const std::exception& exception) {
          outcome.error_code = convert_exception(exception).get_code();
          outcome.status = is_fetching || outcome.error_code == ErrorCode::kCorrupt ? PartStatus::kSourceFailed
                                                                                    : PartStatus::kOutputFailed;
          outcome.error_message = exception.what();
          std::error_code ignored;
          std::filesystem::remove_all(ExportDirectory(task.target).get_temporary_path(task.task_id), ignored);
        }
        handle_outcome(std::move(outcome));
      });
}

}  // namespace tercet
