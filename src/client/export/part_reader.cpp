#include "client/export/part_reader.h"

#include "base/failpoint.h"
#include "base/hash.h"
#include "base/write_pacing.h"
#include "pages/page_stream.h"
#include "protocol/worker_protocol.h"
#include "rpc/wire.h"
#include "storage/stored_segment.h"

namespace tercet {
namespace {

// The longest wait for a paused or unreachable worker before the part is tried elsewhere.
constexpr Duration kFetchTimeout = 3s;
constexpr FeatureVersion kStoredRelayVersion = 7;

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

// A part's bytes: from the worker's file if this process can open it, otherwise from the worker's response, and
// through the leader if the worker does not answer.
class PartSource {
 public:
  PartSource(RpcClient& client, const PartTask& task, const std::stop_token& stop_token)
      : client_(client),
        task_(task),
        options_{.timeout = kFetchTimeout, .stop_token = stop_token, .capability = task.capability} {
    const auto request_part = [&](bool has_payload) {
      call_ = task.is_stored
                  ? client.start_call(task.worker_address, ReadSegmentRequest{task.source_id, has_payload}, options_)
                  : client.start_call(task.worker_address,
                                      ReadPartRequest{task.source_id, has_payload, task.output_index}, options_);
      return call_->read_response<FileLocation>();
    };
    try {
      const FileLocation location = request_part(false);
      call_.reset();
      if (!evaluate_failpoint("export.force_remote_read")) file_ = try_open_location(location);
      if (file_) set_write_pacing(location.is_disk_paced);
      if (!file_) request_part(true);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kUnavailable || task.relay_address.empty() ||
          (task.is_stored && get_cluster_feature_version() < kStoredRelayVersion))
        throw;
      call_.reset();
    }
    const MutableByteSpan magic_bytes = view_mutable_bytes(std::span(&magic_, 1));
    read_bytes(magic_bytes);
    unread_bytes_ = magic_bytes;
  }

  // Returns the first 8 bytes, without consuming them.
  uint64_t get_magic() const { return magic_; }

  void read_bytes(MutableByteSpan output) {
    output = output.subspan(move_bytes(unread_bytes_, output));
    if (output.empty()) return;
    if (!file_ && !call_) return read_relayed_bytes(output);
    file_ ? file_->read_at(offset_, output) : call_.value().read_payload(output);
    offset_ += output.size();
  }

 private:
  void read_relayed_bytes(MutableByteSpan output) {
    for (; !output.empty(); output = output.subspan(move_bytes(unread_piece_, output))) {
      if (!unread_piece_.empty()) continue;
      const RelayPartRequest request{.request_id = generate_random_bits(),
                                     .worker_address = task_.worker_address,
                                     .part = {task_.source_id, true, task_.output_index},
                                     .offset = offset_,
                                     .is_stored = task_.is_stored};
      relayed_piece_ = client_.call_method(task_.relay_address, request, options_).bytes;
      if (relayed_piece_.empty())
        throw_error(ErrorCode::kCorrupt, "source_id={} ends at offset={}", task_.source_id, offset_);
      offset_ += relayed_piece_.size();
      unread_piece_ = relayed_piece_;
    }
  }

  RpcClient& client_;
  const PartTask& task_;
  CallOptions options_;
  Bytes relayed_piece_;
  ByteSpan unread_piece_;  // Of `relayed_piece_`.
  std::optional<PendingCall> call_;
  std::optional<File> file_;
  uint64_t offset_ = 0;
  uint64_t magic_ = 0;
  ByteSpan unread_bytes_;  // Of `magic_`.
};

// Returns the number of records.
uint64_t copy_segment(const PartTask& task, const ByteSource& source, const PartConsumer& consumer) {
  const size_t word_count = task.layout.schema.get_word_count();
  const SegmentInfo info = read_segment_stream(get_unlimited_budget(), word_count, source, [&](BlockView& block) {
    if (task.layout.has_rank) {
      RankedBlock ranked(block, word_count - 2, task.rank_offsets);
      consumer.consume_block(ranked);
    } else {
      consumer.consume_block(block);
    }
  });
  if (info.id != task.source_id) {
    throw_error(ErrorCode::kCorrupt, "received segment {}; expected source_id={}", info.id, task.source_id);
  }
  return info.record_count;
}

}  // namespace

PartTask make_part_task(const PartLayout& layout, const ReadyPart& part, bool is_stored) {
  return {.task_id = generate_random_bits(),
          .layout = layout,
          .index = part.index,
          .record_count = part.record_count,
          .rank_offsets = {part.first_rank, part.record_offset},
          .is_stored = is_stored,
          .source_id = is_stored ? part.segment_id : part.attempt_id,
          .output_index = part.output_index,
          .report_hash = part.report_hash,
          .capability = part.capability};
}

void read_part(RpcClient& client, const PartTask& task, const std::stop_token& stop_token, const PartConsumer& consumer,
               bool& is_fetching) {
  is_fetching = true;
  evaluate_failpoint("export.before_fetch");
  PartSource source = [&] {
    try {
      return PartSource(client, task, stop_token);
    } catch (const Error& error) {
      // The response has a newer feature version than this program reads, as that of any other worker would.
      if (error.get_code() == ErrorCode::kInvalidInput) is_fetching = false;
      throw;
    }
  }();
  const ByteSource read_bytes = [&](MutableByteSpan output) {
    is_fetching = true;
    if (stop_token.stop_requested()) throw Error(ErrorCode::kCancelled, "the export was cancelled");
    evaluate_failpoint("export.before_read");
    source.read_bytes(output);
    is_fetching = false;
  };
  const uint64_t record_count = source.get_magic() == kPageStreamMagic
                                    ? read_page_stream(task.source_id, read_bytes, consumer.get_page_consumer())
                                    : copy_segment(task, read_bytes, consumer);
  if (record_count != task.record_count) {
    throw_error(ErrorCode::kCorrupt, "received {} records of source_id={}; expected record_count={}", record_count,
                task.source_id, task.record_count);
  }
}

}  // namespace tercet
