#include "client/export/part_pool.h"

#include "base/failpoint.h"
#include "base/page_pool.h"
#include "base/parallel.h"
#include "base/write_pacing.h"
#include "client/export/partition_writer.h"
#include "pages/page_stream.h"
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
  const Schema schema = get_file_schema(task.layout);
  const auto key = std::tie(task.target.format, schema, task.layout.has_sign, task.layout.has_rank);
  if (writer == nullptr || key != cached_key) {
    writer.reset();
    writer = create_record_writer(task.target.format, schema, task.layout.has_sign, task.layout.has_rank ? 1 : 0);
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
    const MutableByteSpan magic_bytes = view_mutable_bytes(std::span(&magic_, 1));
    read_bytes(magic_bytes);
    unread_bytes_ = magic_bytes;
  }

  // Returns the first 8 bytes, without consuming them.
  uint64_t get_magic() const { return magic_; }

  void read_bytes(MutableByteSpan output) {
    const size_t copied_size = std::min(output.size(), unread_bytes_.size());
    std::ranges::copy(unread_bytes_.first(copied_size), output.begin());
    unread_bytes_ = unread_bytes_.subspan(copied_size);
    output = output.subspan(copied_size);
    if (output.empty()) return;
    file_ ? file_->read_at(offset_, output) : call_.value().read_payload(output);
    offset_ += output.size();
  }

 private:
  std::optional<PendingCall> call_;
  std::optional<File> file_;
  uint64_t offset_ = 0;
  uint64_t magic_ = 0;
  ByteSpan unread_bytes_;  // Of `magic_`.
};

// Returns the number of records.
uint64_t copy_segment(const PartTask& task, const ByteSource& source, RecordWriter& writer) {
  const size_t word_count = task.layout.schema.get_word_count();
  const SegmentInfo info = read_segment_stream(get_unlimited_budget(), word_count, source, [&](BlockView& block) {
    if (task.layout.has_rank) {
      RankedBlock ranked(block, word_count - 2, task.rank_offsets);
      writer.append_block(ranked);
    } else {
      writer.append_block(block);
    }
  });
  if (info.id != task.source_id) {
    throw_error(ErrorCode::kCorrupt, "received segment {}; expected source_id={}", info.id, task.source_id);
  }
  return info.record_count;
}

// Sets `is_fetching` while an exception would be the worker's failure.
void export_part(RpcClient& client, const PartTask& task, const std::stop_token& stop_token, bool& is_fetching) {
  is_fetching = false;
  const ExportDirectory directory(task.target);
  RecordWriter& file_writer = get_thread_writer(task);
  std::optional<PartitionWriter> partition_writer;
  RecordWriter& writer =
      task.layout.partition_levels.empty() ? file_writer : partition_writer.emplace(task.layout, file_writer);
  writer.open_file(directory.get_temporary_path(task.task_id));

  is_fetching = true;
  evaluate_failpoint("export.before_fetch");
  PartSource source(client, task, stop_token);
  const ByteSource read_bytes = [&](MutableByteSpan output) {
    is_fetching = true;
    if (stop_token.stop_requested()) throw Error(ErrorCode::kCancelled, "the export was cancelled");
    source.read_bytes(output);
    is_fetching = false;
  };
  const uint64_t record_count = source.get_magic() == kPageStreamMagic
                                    ? read_page_stream(task.source_id, read_bytes, writer.get_page_consumer())
                                    : copy_segment(task, read_bytes, writer);
  if (record_count != task.record_count) {
    throw_error(ErrorCode::kCorrupt, "received {} records of source_id={}; expected record_count={}", record_count,
                task.source_id, task.record_count);
  }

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
          export_part(rpc_client_, task, stop_token, is_fetching);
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
