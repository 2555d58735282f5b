#include "client/export/part_pool.h"

#include "base/failpoint.h"
#include "base/page_pool.h"
#include "base/parallel.h"
#include "base/write_pacing.h"
#include "storage/segment.h"
#include "storage/stored_segment.h"

namespace tercet {
namespace {

// Mostly the mapped pages of Arrow and its dependencies.
constexpr size_t kProcessOverheadBytes = 64 * kMiB;
// The longest wait for a paused or unreachable worker before the part is tried elsewhere.
constexpr Duration kFetchTimeout = 3s;

// A block whose ranks count from the start of the job's output rather than of the part.
class RankedBlock final : public BlockView {
 public:
  RankedBlock(BlockView& block, size_t rank_word, RankOffsets offsets) : block_(block), rank_word_(rank_word) {
    std::ranges::transform(std::span(block.get_words(rank_word), block.get_row_count()), ranks_.begin(),
                           [&](Word rank) { return rank == 1 ? offsets.first_rank : rank + offsets.record_offset; });
  }
  size_t get_row_count() const override { return block_.get_row_count(); }
  const Word* get_words(size_t word) override { return word == rank_word_ ? ranks_.data() : block_.get_words(word); }
  WordBounds get_bounds(size_t word) const override {
    return word == rank_word_ ? WordBounds{} : block_.get_bounds(word);
  }

 private:
  alignas(64) std::array<Word, kMaxBlockRowCount> ranks_;
  BlockView& block_;
  size_t rank_word_;
};

// Returns the calling thread's writer, which keeps its buffers from one part to the next.
RecordWriter& get_thread_writer(const PartTask& task) {
  thread_local std::tuple<OutputFormat, Schema, bool, bool> cached_key;
  thread_local std::unique_ptr<RecordWriter> writer;
  const auto key = std::tie(task.target.format, task.layout.schema, task.layout.has_sign, task.layout.has_rank);
  if (writer == nullptr || key != cached_key) {
    writer.reset();
    writer = create_record_writer(task.target.format, task.layout.schema, task.layout.has_sign,
                                  task.layout.has_rank ? 1 : 0);
    cached_key = key;
  }
  return *writer;
}

// A part's bytes: from the worker's file if this process can open it, and otherwise from the worker's response.
class PartSource {
 public:
  PartSource(RpcClient& client, const PartTask& task, const std::stop_token& stop_token) {
    const auto request_part = [&](bool has_payload) {
      const CallOptions options{kFetchTimeout, stop_token};
      call_ = task.is_stored
                  ? client.start_call(task.worker_address, ReadSegmentRequest{task.source_id, has_payload}, options)
                  : client.start_call(task.worker_address,
                                      ReadPartRequest{task.source_id, has_payload, task.output_index}, options);
      return call_->read_response<FileLocation>();
    };
    const FileLocation location = request_part(false);
    call_.reset();
    if (!evaluate_failpoint("export.force_remote_read")) file_ = try_open_location(location);
    if (file_) set_write_pacing(location.is_disk_paced);
    if (!file_) request_part(true);
  }

  void read_bytes(MutableByteSpan output) {
    file_ ? file_->read_at(offset_, output) : call_.value().read_payload(output);
    offset_ += output.size();
  }

 private:
  std::optional<PendingCall> call_;
  std::optional<File> file_;
  uint64_t offset_ = 0;
};

// Keeps `failure_status` equal to the status that an exception would mean.
void export_part(RpcClient& client, const PartTask& task, const std::stop_token& stop_token,
                 PartStatus& failure_status) {
  failure_status = PartStatus::kOutputFailed;
  const ExportDirectory directory(task.target);
  RecordWriter& writer = get_thread_writer(task);
  writer.open_file(directory.get_temporary_path(task.task_id));

  failure_status = PartStatus::kSourceFailed;
  evaluate_failpoint("export.before_fetch");
  PartSource source(client, task, stop_token);
  const auto read_bytes = [&](MutableByteSpan output) {
    if (stop_token.stop_requested()) throw Error(ErrorCode::kCancelled, "the export was cancelled");
    source.read_bytes(output);
  };
  const size_t word_count = task.layout.schema.get_word_count();
  const SegmentInfo info = read_segment_stream(get_unlimited_budget(), word_count, read_bytes, [&](BlockView& block) {
    failure_status = PartStatus::kOutputFailed;
    if (task.layout.has_rank) {
      RankedBlock ranked(block, word_count - 2, task.rank_offsets);
      writer.append_block(ranked);
    } else {
      writer.append_block(block);
    }
    failure_status = PartStatus::kSourceFailed;
  });
  if (info.record_count != task.record_count || info.id != task.source_id) {
    throw_error(ErrorCode::kCorrupt, "received segment {} with {} records; expected source_id={} with record_count={}",
                info.id, info.record_count, task.source_id, task.record_count);
  }

  failure_status = PartStatus::kOutputFailed;
  evaluate_failpoint("export.before_part");
  writer.finish_file();
  directory.stage_part(task.task_id, task.index, task.record_count);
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
        PartOutcome outcome{task.task_id, PartStatus::kSourceFailed};
        try {
          if (stop_token.stop_requested()) throw Error(ErrorCode::kCancelled, "the export was cancelled");
          export_part(rpc_client_, task, stop_token, outcome.status);
          outcome.status = PartStatus::kStaged;
        } catch (const std::exception& exception) {
          outcome.error_code = convert_exception(exception).get_code();
          outcome.error_message = exception.what();
          std::error_code ignored;
          std::filesystem::remove(ExportDirectory(task.target).get_temporary_path(task.task_id), ignored);
        }
        handle_outcome(std::move(outcome));
      });
}

}  // namespace tercet
