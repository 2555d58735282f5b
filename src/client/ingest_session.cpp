#include "client/ingest_session.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/failpoint.h"
#include "client/ingest_uploader.h"
#include "record/checksum.h"
#include "record/codec.h"
#include "rpc/http.h"
#include "storage/block_packer.h"

namespace tercet {
namespace {

// A segment stays in memory until it is durable, so that any replica can be replaced. All threads share this limit.
constexpr size_t kOpenSegmentBytes = 128 * kMiB;
constexpr size_t kMaxSegmentBytes = 64 * kMiB;

}  // namespace

struct IngestSession::State {
  // One thread's open segment. Consecutive blocks stay together, which keeps their bounds narrow.
  struct Encoder {
    explicit Encoder(State& state)
        : packer(get_unlimited_budget(), state.word_count, state.filter,
                 [this, &state](BlockView& block) { state.encode_block(*this, block); }) {}
    BlockPacker packer;
    std::optional<SegmentWriter> writer;
    EncodedSegment segment;
    RecordSummary summary;
    uint64_t input_record_count = 0;
    uint64_t input_checksum = 0;
  };

  State(ClusterClient& cluster_client, const IngestOptions& options)
      : cluster(cluster_client),
        batch{options.dataset, options.batch_id, options.schema, options.replica_count.value_or(0),
              options.estimated_record_count},
        word_count(options.schema.get_word_count()),
        upload(call_upload_route(cluster, batch)),
        filter{find_time_word(options.schema).value_or(0), upload.watermark} {
    if (upload.upload != 0) uploader.emplace(cluster, upload);
  }

  Encoder& get_encoder() {
    const std::scoped_lock lock(mutex);
    Encoder& encoder = encoders.try_emplace(std::this_thread::get_id(), *this).first->second;
    encoder_count = encoders.size();
    return encoder;
  }

  void encode_block(Encoder& encoder, BlockView& block) {
    EncodedSegment& segment = encoder.segment;
    if (!encoder.writer) {
      const uint64_t index = segment_count++;
      if (index >= kMaxBatchSegmentCount) {
        throw_error(ErrorCode::kInvalidInput,
                    "a batch is limited to {} segments; ingest these files in several batches", kMaxBatchSegmentCount);
      }
      encoder.writer.emplace(get_unlimited_budget(), make_segment_id(upload.upload, index), word_count, true,
                             [this, &segment](ByteSpan bytes) { uploader->append_bytes(segment, bytes); });
    }
    const size_t row_count = block.get_row_count();
    segment.time_bounds =
        merge_bounds(segment.time_bounds, compute_bounds({block.get_words(filter.time_word), row_count}));
    encoder.summary.add_block(batch.schema, block);
    encoder.writer->append_block(block);
    segment.info.record_count += row_count;
    const uint64_t expected_record_count = std::max(batch.estimated_record_count, encoded_record_count += row_count);
    if (segment.info.record_count >= choose_segment_row_count(expected_record_count, upload.worker_count) ||
        segment.chunks.size() * kSegmentChunkBytes >= std::min(kOpenSegmentBytes / encoder_count, kMaxSegmentBytes)) {
      finish_segment(encoder);
    }
  }

  void finish_segment(Encoder& encoder) {
    if (!encoder.writer) return;
    encoder.segment.info = encoder.writer->finish_segment();
    encoder.writer.reset();
    uploader->submit_segment(std::exchange(encoder.segment, {}));
  }

  ClusterClient& cluster;
  const OpenUploadRequest batch;
  const size_t word_count;
  const OpenUploadRequest::Response upload;
  const TimeFilter filter;
  std::optional<SegmentUploader> uploader;  // Absent for a repeated batch ID.
  std::atomic<uint64_t> segment_count = 0;
  std::atomic<uint64_t> encoded_record_count = 0;
  std::atomic<size_t> encoder_count = 0;
  std::mutex mutex;
  std::map<std::thread::id, Encoder> encoders;
  bool is_commit_sent = false;
};

std::optional<Schema> find_dataset_schema(ClusterClient& cluster, const std::string& dataset) {
  try {
    return parse_schema(cluster.call_api("GET", std::format("/v1/datasets/{}/schema", encode_url_component(dataset))));
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;
    return std::nullopt;
  }
}

std::optional<DatasetDefaults> find_dataset_defaults(ClusterClient& cluster, const std::string& dataset) {
  return find_dataset_schema(cluster, dataset).transform([](Schema schema) {
    return DatasetDefaults{std::move(schema)};
  });
}

IngestSession::IngestSession(ClusterClient& cluster, IngestOptions options) {
  check_input(options.replica_count.value_or(kAcknowledgedCopyCount) >= kAcknowledgedCopyCount,
              "replicas={} is below the minimum of {}", options.replica_count.value_or(0), kAcknowledgedCopyCount);
  state_ = std::make_unique<State>(cluster, options);
}

IngestSession::~IngestSession() {
  if (!state_->uploader || state_->is_commit_sent) return;
  state_->uploader.reset();
  try {
    call_upload_route(state_->cluster, AbortUploadRequest{state_->upload.upload});
  } catch (const Error& error) {
    spdlog::debug("the upload's files stay until its lease expires: {}", error.what());
  }
}

void IngestSession::append_block(BlockView& block) {
  if (block.get_row_count() == 0) return;
  State::Encoder& encoder = state_->get_encoder();
  encoder.input_record_count += block.get_row_count();
  encoder.input_checksum += compute_multiset_checksum(block, state_->word_count);
  if (state_->uploader) encoder.packer.append_unordered(block);
}

IngestReceipt IngestSession::commit_batch(const IngestProvenance& /*provenance*/) {
  CommitUploadRequest request{state_->upload.upload, state_->batch, state_->upload.watermark};
  std::vector<State::Encoder*> encoders;
  for (State::Encoder& encoder : state_->encoders | std::views::values) encoders.push_back(&encoder);
  // Placement is round-robin, so the last, short segments balance best in order of size.
  std::ranges::sort(encoders, std::greater(), [](auto* encoder) { return encoder->segment.info.record_count; });
  for (State::Encoder* encoder : encoders) {
    encoder->packer.flush_rows();
    state_->finish_segment(*encoder);
    request.input_record_count += encoder->input_record_count;
    request.input_checksum += encoder->input_checksum;
    request.summary.merge_summary(encoder->summary);
  }
  if (state_->uploader) request.segments = state_->uploader->finish_uploads();
  evaluate_failpoint("ingest.before_commit");
  state_->is_commit_sent = true;
  CommitUploadRequest::Response response;
  while (!response.is_finished) response = call_upload_route(state_->cluster, request);
  return {response.sequence, response.record_count, response.expired_record_count, response.is_duplicate};
}

}  // namespace tercet
