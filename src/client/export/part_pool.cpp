#include "client/export/part_pool.h"

#include "base/failpoint.h"
#include "base/page_pool.h"
#include "base/parallel.h"
#include "base/write_pacing.h"
#include "client/export/part_reader.h"
#include "client/export/partition_writer.h"
#include "formats/objects/object_client.h"
#include "formats/output/text_address_writer.h"

namespace tercet {
namespace {

// Mostly the mapped pages of Arrow and its dependencies.
constexpr size_t kProcessOverheadBytes = 64 * kMiB;
// Beside its output, a merge holds a row group of the kept file, its decoded dictionaries, and a chunk of late rows.
constexpr size_t kMergeInputBytes = 24 * kMiB;

// The calling thread's writer keeps its buffers from one part to the next.
std::unique_ptr<RecordWriter>& get_cached_writer() {
  thread_local std::unique_ptr<RecordWriter> writer;
  return writer;
}

RecordWriter& get_thread_writer(const PartTask& task) {
  thread_local std::tuple<OutputFormat, bool, Schema, bool, bool> cached_key;
  std::unique_ptr<RecordWriter>& writer = get_cached_writer();
  const Schema schema = get_file_schema(task.layout);
  const auto key =
      std::tie(task.target.format, task.target.has_text_addresses, schema, task.layout.has_sign, task.layout.has_rank);
  if (writer == nullptr || key != cached_key) {
    writer.reset();
    const size_t trailing_column_count = task.layout.has_rank ? 1 : 0;
    writer = task.target.has_text_addresses
                 ? create_text_address_writer(schema, task.layout.has_sign, trailing_column_count)
                 : create_record_writer(task.target.format, schema, task.layout.has_sign, trailing_column_count);
    cached_key = key;
  }
  return *writer;
}

// Sets `is_fetching` while an exception would be the worker's failure.
void export_part(RpcClient& client, const PartTask& task, PartStager& stager, const std::stop_token& stop_token,
                 bool& is_fetching) {
  is_fetching = false;
  const auto write_rows = [&]<class Writer>(Writer& writer) {
    const PartConsumer consumer{std::bind_front(&Writer::append_block, &writer),
                                std::bind_front(&Writer::get_page_consumer, &writer)};
    read_part(client, task, stop_token, consumer, is_fetching);
    evaluate_failpoint("export.before_part");
  };
  RecordWriter& file_writer = get_thread_writer(task);
  PartFiles files;
  if (task.layout.partition_levels.empty()) {
    file_writer.open_file(stager.add_part_file(files.emplace_back(PartFile{.record_count = task.record_count})));
    write_rows(file_writer);
    files[0].size = file_writer.finish_file();
  } else {
    PartitionWriter partition_writer(task.layout, task.reuse, file_writer, stager);
    write_rows(partition_writer);
    files = partition_writer.finish_files();
  }
  stager.stage_part(std::move(files), task.record_count, task.report_hash);
  evaluate_failpoint("export.after_part");
}

// An upload buffers one upload part of its file, and one of its late rows.
size_t get_task_bytes(bool has_uploads) { return kRecordWriterMemoryBytes + (has_uploads ? 2 * kUploadPartBytes : 0); }

// Returns the memory of all tasks, which is at least that of one.
size_t get_usable_bytes(size_t memory_bytes, bool has_uploads) {
  constexpr size_t kMinMemoryBytes = kProcessOverheadBytes + kRecordWriterMemoryBytes;
  check_input(memory_bytes >= kMinMemoryBytes, "memory_bytes={} is below the {} that an export needs", memory_bytes,
              kMinMemoryBytes);
  const size_t overhead_bytes = kProcessOverheadBytes + (has_uploads ? 32 * kMiB : 0);  // With AWS's libraries.
  return std::max(memory_bytes, overhead_bytes + get_task_bytes(has_uploads)) - overhead_bytes;
}

}  // namespace

PartPool::PartPool(RpcClient& rpc_client, size_t cpu_count, size_t memory_bytes, bool has_uploads)
    : rpc_client_(rpc_client),
      task_bytes_(get_task_bytes(has_uploads)),
      usable_bytes_(get_usable_bytes(memory_bytes, has_uploads)),
      // Two threads per CPU keep it busy while one waits for the disk or the network. An upload mostly waits.
      thread_count_(std::min((has_uploads ? 8 : 2) * cpu_count, usable_bytes_ / task_bytes_)),
      threads_(0, thread_count_) {
  set_page_pool_limit(memory_bytes - kProcessOverheadBytes);
}

void PartPool::reserve_memory(size_t size) {
  const std::lock_guard queue_lock(queue_mutex_);
  std::unique_lock lock(memory_mutex_);
  memory_condition_.wait(lock, [&] { return reserved_bytes_ == 0 || reserved_bytes_ + size <= usable_bytes_; });
  reserved_bytes_ += size;
}

void PartPool::release_memory(size_t size) {
  const std::lock_guard lock(memory_mutex_);
  reserved_bytes_ -= size;
  memory_condition_.notify_one();
}

void PartPool::submit_task(PartTask task, std::stop_token stop_token, OutcomeHandler handle_outcome) {
  threads_.submit_task(
      [this, task = std::move(task), stop_token = std::move(stop_token), handle_outcome = std::move(handle_outcome)] {
        set_writer_priority();
        PartOutcome outcome{.task_id = task.task_id, .status = PartStatus::kStaged};
        bool is_fetching = true;
        std::unique_ptr<PartStager> stager;
        if (task.merge) get_cached_writer().reset();  // The merge takes its memory.
        const size_t size = task_bytes_ + (task.merge ? kMergeInputBytes : 0);
        reserve_memory(size);
        try {
          if (stop_token.stop_requested()) throw Error(ErrorCode::kCancelled, "the export was cancelled");
          stager = open_export_store(task.target)
                       ->create_stager(task.task_id, task.index, !task.layout.partition_levels.empty());
          if (task.merge) {
            outcome.merge = run_merge_task(rpc_client_, task, *stager, stop_token);
          } else {
            export_part(rpc_client_, task, *stager, stop_token, is_fetching);
          }
        } catch (const std::exception& exception) {
          outcome.error_code = convert_exception(exception).get_code();
          outcome.status = is_fetching || outcome.error_code == ErrorCode::kCorrupt ? PartStatus::kSourceFailed
                                                                                    : PartStatus::kOutputFailed;
          outcome.error_message = exception.what();
          if (stager) stager->discard_files();
        }
        release_memory(size);
        handle_outcome(std::move(outcome));
      });
}

}  // namespace tercet
