#include "client/ingest_session.h"

#include <spdlog/spdlog.h>

#include <boost/scope/scope_exit.hpp>
#include <ranges>

#include "base/failpoint.h"
#include "base/parallel.h"
#include "client/ingest_uploader.h"
#include "client/row_pool.h"
#include "record/checksum.h"
#include "record/value.h"
#include "storage/block_packer.h"
#include "storage/secondary_times.h"

namespace tercet {
namespace {

constexpr size_t kMaxSegmentBytes = 64 * kMiB;
constexpr int64_t kDayMilliseconds = 86'400'000;
constexpr size_t kTimeSampleCount = 15;
constexpr size_t kMaxLateRowDivisor = 4;
// Each takes about 70 bytes per flow. Sorts take half of the time, so this many keep eight cores busy.
constexpr size_t kMaxConcurrentSortCount = 5;
constexpr size_t kPooledSegmentsPerThread = 2;

// std::counting_semaphore can lose a wakeup in libstdc++.
class Semaphore {
 public:
  explicit Semaphore(size_t permit_count) : permit_count_(permit_count) {}

  void acquire_permit() {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [&] { return permit_count_ > 0; });
    --permit_count_;
  }

  void release_permit() {
    const std::scoped_lock lock(mutex_);
    ++permit_count_;
    condition_.notify_one();
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  size_t permit_count_;
};

// Returns the start of the day of most rows, if a few rows are from earlier days, as late retractions are.
std::optional<Word> find_late_time_limit(std::span<const Word> times) {
  std::array<Word, kTimeSampleCount> samples{};
  for (size_t index = 0; index < samples.size(); ++index) samples[index] = times[index * times.size() / samples.size()];
  std::ranges::sort(samples);
  const Word median = samples[samples.size() / 2];
  const auto time_of_day =
      static_cast<Word>((decode_i64(median) % kDayMilliseconds + kDayMilliseconds) % kDayMilliseconds);
  const Word limit = median - std::min(median, time_of_day);
  const auto late_count = static_cast<size_t>(std::ranges::count_if(times, [&](Word time) { return time < limit; }));
  return late_count > 0 && late_count <= times.size() / kMaxLateRowDivisor ? std::optional(limit) : std::nullopt;
}

}  // namespace

struct IngestSession::State {
  // One thread's open segment. Without a sort key, consecutive blocks stay together, which keeps their bounds narrow.
  struct Encoder {
    Encoder(State& state, RowPool& row_pool)
        : packer(get_unlimited_budget(), state.word_count, state.filter,
                 [this, &state](BlockView& block) { state.encode_block(*this, block); }),
          pool(row_pool) {}
    BlockPacker packer;
    RowPool& pool;
    std::optional<BucketSplitter> splitter;
    std::optional<SegmentWriter> writer;
    EncodedSegment segment;
    RecordSummary summary;
    uint64_t input_record_count = 0;
    uint64_t input_checksum = 0;
    uint64_t legacy_input_checksum = 0;
    uint64_t keyed_checksum = 0;
  };

  State(ClusterClient& cluster_client, const IngestOptions& options)
      : cluster(cluster_client),
        ingest{options.dataset,
               options.batch_id,
               options.schema,
               options.replica_count.value_or(0),
               options.estimated_record_count,
               options.has_explicit_batch_id,
               options.sort_key},
        word_count(options.schema.get_word_count()),
        open_segment_bytes(options.open_segment_bytes),
        checksum_key(options.checksum_key),
        upload(call_upload_route(cluster, ingest)),
        filter{find_time_word(options.schema).value_or(0), upload.watermark} {
    if (upload.upload != 0) uploader.emplace(cluster, upload, ingest.replica_count);
  }

  Encoder& get_encoder(bool is_for_late_rows = false) {
    const std::scoped_lock lock(mutex);
    Encoder& encoder =
        encoders.try_emplace({std::this_thread::get_id(), is_for_late_rows}, *this, is_for_late_rows ? late_pool : pool)
            .first->second;
    encoder_count = encoders.size();
    return encoder;
  }

  // Late rows get segments of their own, or every segment would span many days, which defeats pruning and expiry.
  void pack_block(Encoder& encoder, BlockView& block) {
    const std::span times(block.get_words(filter.time_word), block.get_row_count());
    // A second file would double the cost of a tiny ingest, which compaction rewrites anyway.
    const bool may_split = layout.time_word && encoder.input_record_count >= kMaxBlockRowCount;
    const std::optional<Word> limit = may_split ? find_late_time_limit(times) : std::nullopt;
    if (!limit) {
      encoder.packer.append_unordered(block);
      return;
    }
    Encoder& late_encoder = get_encoder(true);
    for (size_t begin = 0, end = 0; begin < times.size(); begin = end) {
      const bool is_late = times[begin] < *limit;
      while (end < times.size() && (times[end] < *limit) == is_late) ++end;
      (is_late ? late_encoder : encoder).packer.append_rows(block, begin, end);
    }
  }

  // Starts the encoder's next segment unless one is open.
  SegmentWriter& open_segment(Encoder& encoder) {
    EncodedSegment& segment = encoder.segment;
    if (segment.info.record_count > 0) return *encoder.writer;
    const uint64_t index = segment_count++;
    if (index >= kMaxIngestSegmentCount) {
      throw_error(ErrorCode::kInvalidInput, "a batch is limited to {} segments; ingest these files in several batches",
                  kMaxIngestSegmentCount);
    }
    const SegmentId id = make_segment_id(upload.upload, index);
    if (encoder.writer) {
      encoder.writer->start_segment(id);
    } else {
      encoder.writer.emplace(
          get_unlimited_budget(), id, word_count, true,
          [this, &segment](ByteSpan bytes) { uploader->append_bytes(segment, bytes); }, kMaxSegmentFrameBytes, layout);
    }
    return *encoder.writer;
  }

  uint64_t get_segment_row_count() const {
    return choose_ingest_segment_row_count(std::max(ingest.estimated_record_count, encoded_record_count.load()),
                                           uploader->get_other_record_count(), upload.worker_count);
  }

  void encode_block(Encoder& encoder, BlockView& block) {
    encoder.summary.add_block(ingest.schema, block);
    encoded_record_count += block.get_row_count();
    if (!layout.sort_key_words.empty()) return pool_block(encoder, block);
    open_segment(encoder).append_block(block);
    EncodedSegment& segment = encoder.segment;
    segment.info.record_count += block.get_row_count();
    if (segment.info.record_count >= get_segment_row_count() ||
        segment.chunks.size() * kSegmentChunkBytes >= std::min(open_segment_bytes / encoder_count, kMaxSegmentBytes)) {
      finish_segment(encoder);
    }
  }

  void pool_block(Encoder& encoder, BlockView& block) {
    if (!encoder.splitter) encoder.splitter.emplace(get_unlimited_budget(), word_count, layout.time_word);
    encoder.splitter->split_block(block, std::bind_front(&RowPool::add_rows, &encoder.pool));
    const size_t max_segment_count = kPooledSegmentsPerThread * encoder_count;
    if (!encoder.pool.has_full_segment(get_segment_row_count(), max_segment_count)) return;
    write_ordered_segment(encoder,
                          [&] { return encoder.pool.take_full_segment(get_segment_row_count(), max_segment_count); });
    finish_segment(encoder);
  }

  // The rows stay in their pool, and so within its limit, while the thread waits. Another thread may take them.
  void write_ordered_segment(Encoder& encoder, const std::function<SegmentRows()>& take_rows) {
    sort_permits.acquire_permit();
    const boost::scope::scope_exit release_permit([&] { sort_permits.release_permit(); });
    SegmentRows rows = take_rows();
    if (rows.empty()) return;
    SegmentWriter& writer = open_segment(encoder);
    for (const BucketRows& bucket : rows) encoder.segment.info.record_count += bucket.row_count;
    write_sorted_runs(std::move(rows), layout, writer);
  }

  // Uses as many threads as the input did. The last segment of each pool stays open in some encoder.
  void write_pooled_rows() {
    std::deque<SegmentRows> segments;
    size_t full_count = 0;
    for (RowPool* source : {&pool, &late_pool}) {
      while (!source->is_empty()) {
        SegmentRows rows = source->take_first_segment(get_segment_row_count());
        segments.insert(source->is_empty() ? segments.end() : segments.begin() + full_count++, std::move(rows));
      }
    }
    if (segments.empty()) return;
    std::atomic<size_t> next_index = 0;
    run_in_parallel(std::min(encoders.size(), segments.size()), [&](size_t thread_index) {
      Encoder& encoder = std::next(encoders.begin(), thread_index)->second;
      for (size_t index = next_index++; index < segments.size(); index = next_index++) {
        write_ordered_segment(encoder, [&] { return std::move(segments[index]); });
        if (index >= full_count) return;
        finish_segment(encoder);
      }
    });
  }

  void finish_segment(Encoder& encoder) {
    if (encoder.segment.info.record_count == 0) return;
    encoder.segment.info = encoder.writer->finish_segment();
    encoder.segment.time_bounds = encoder.writer->get_time_bounds();
    if (!layout.sort_key_words.empty()) encoder.writer.reset();
    uploader->submit_segment(std::exchange(encoder.segment, {}));
  }

  CommitUploadRequest finish_upload() {
    CommitUploadRequest request{
        .upload = upload.upload, .ingest = ingest, .watermark = upload.watermark, .checksum_key = checksum_key};
    for (Encoder& encoder : encoders | std::views::values) encoder.packer.flush_rows();
    write_pooled_rows();
    std::vector<Encoder*> sorted_encoders;
    for (Encoder& encoder : encoders | std::views::values) sorted_encoders.push_back(&encoder);
    // Placement is greedy, so the last, short segments balance best in order of size.
    std::ranges::sort(sorted_encoders, std::greater(),
                      [](auto* encoder) { return encoder->segment.info.record_count; });
    for (Encoder* encoder : sorted_encoders) {
      encoder->segment.is_partial = true;
      finish_segment(*encoder);
      request.input_record_count += encoder->input_record_count;
      request.input_checksum += encoder->input_checksum;
      request.legacy_input_checksum += encoder->legacy_input_checksum;
      request.keyed_checksum += encoder->keyed_checksum;
      request.summary.merge_summary(encoder->summary);
    }
    request.capability = upload.capability;
    if (uploader) request.groups = uploader->finish_uploads();
    return request;
  }

  ClusterClient& cluster;
  const OpenUploadRequest ingest;
  const size_t word_count;
  const size_t open_segment_bytes;
  const ChecksumKey checksum_key;
  const OpenUploadRequest::Response upload;
  const TimeFilter filter;
  const SegmentLayout layout = choose_segment_layout(ingest.schema, upload.sort_key_words);
  RowPool pool{word_count, open_segment_bytes / 2, kMaxSegmentBytes};
  RowPool late_pool{word_count, open_segment_bytes / kMaxLateRowDivisor, kMaxSegmentBytes};
  Semaphore sort_permits{kMaxConcurrentSortCount};
  std::optional<SegmentUploader> uploader;  // Absent for a repeated batch ID.
  std::atomic<uint64_t> segment_count = 0;
  std::atomic<uint64_t> encoded_record_count = 0;
  std::atomic<size_t> encoder_count = 0;
  std::mutex mutex;
  std::map<std::pair<std::thread::id, bool>, Encoder> encoders;  // By thread, and whether for late rows.
  std::optional<CommitUploadRequest> commit_request;
  bool is_commit_sent = false;
};

BlockChecksums compute_block_checksums(BlockView& block, size_t word_count, const ChecksumKey& key) {
  return {compute_multiset_checksum(block, word_count), compute_ingest_checksum(block, word_count),
          compute_keyed_checksum(block, word_count, key)};
}

IngestTarget describe_ingest_target(ClusterClient& cluster, const std::string& dataset) {
  return call_upload_route(cluster, DescribeDatasetRequest{dataset});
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
    call_upload_route(state_->cluster, AbortUploadRequest{state_->upload.upload, state_->upload.capability});
  } catch (const Error& error) {
    spdlog::debug("the upload's files stay until its lease expires: {}", error.what());
  }
}

BlockChecksums IngestSession::append_block(BlockView& block) {
  if (block.get_row_count() == 0) return {};
  State::Encoder& encoder = state_->get_encoder();
  encoder.input_record_count += block.get_row_count();
  const BlockChecksums checksums = compute_block_checksums(block, state_->word_count, state_->checksum_key);
  encoder.keyed_checksum += checksums.keyed_checksum;
  encoder.legacy_input_checksum += checksums.multiset_checksum;
  encoder.input_checksum += checksums.ingest_checksum;
  if (!state_->uploader) return checksums;
  if (get_cluster_feature_version() >= kSecondaryTimesVersion)
    add_secondary_times(encoder.summary, state_->ingest.schema, block, state_->upload.watermark);
  state_->pack_block(encoder, block);
  return checksums;
}

std::optional<IngestReceipt> IngestSession::commit_batch(IngestProvenance provenance,
                                                         const CommitConditions& conditions) {
  if (!state_->commit_request) state_->commit_request = state_->finish_upload();
  CommitUploadRequest& request = *state_->commit_request;
  request.provenance = std::move(provenance);
  request.conditions = conditions;
  constexpr size_t kMaxUnadmittedFileCount = 256;
  if (const size_t file_count = request.provenance.files.size(); file_count > kMaxUnadmittedFileCount) {
    const uint64_t commit_bytes = state_->uploader ? estimate_commit_memory(request.provenance) : 0;
    const uint64_t message_bytes =
        estimate_message_memory(count_rpc_message_bytes(request, get_cluster_feature_version()));
    call_upload_route(state_->cluster, AdmitCommitRequest{file_count, commit_bytes + message_bytes});
  }
  evaluate_failpoint("ingest.before_commit");
  state_->is_commit_sent = true;
  CommitUploadRequest::Response response;
  while (!response.is_finished) response = call_upload_route(state_->cluster, request);
  state_->is_commit_sent = !response.is_stale;
  if (response.is_stale) return std::nullopt;
  return IngestReceipt{response.sequence, response.record_count, response.expired_record_count, response.is_duplicate,
                       response.is_restored};
}

}  // namespace tercet
