#include "catalog/dataset_upload.h"

#include <zstd.h>

#include "base/base64.h"
#include "base/hash.h"
#include "base/memory_cap.h"
#include "catalog/message_compression.h"

namespace tercet {
namespace {

constexpr int kUploadProtocolVersion = 4;
constexpr uint64_t kMaxMessageBytes = 256 * kMiB;
// A file's entry in the catalog, and its copies in the log, in a checkpoint and in the requests to etcd.
constexpr uint64_t kCommitBytesPerFile = 1536;
// A longer message must fit the free memory.
constexpr uint64_t kMaxUncheckedMessageBytes = 64 * kKiB;
constexpr uint64_t kMaxSegmentRowCount = 1 << 21;
// Below this size a segment's fixed costs, two fsyncs per copy among them, exceed the cost of its rows.
constexpr uint64_t kEfficientSegmentRowCount = 1 << 15;
constexpr uint64_t kSegmentsPerWorker = 20;

}  // namespace

uint64_t choose_segment_row_count(uint64_t record_count, size_t worker_count) {
  const uint64_t rows_per_worker = divide_rounding_up(record_count, std::max<size_t>(worker_count, 1));
  const uint64_t segment_count =
      std::max(std::clamp<uint64_t>(rows_per_worker / kEfficientSegmentRowCount, 1, kSegmentsPerWorker),
               divide_rounding_up(rows_per_worker, kMaxSegmentRowCount));
  return std::max<uint64_t>(divide_rounding_up(rows_per_worker, segment_count * kMaxBlockRowCount), 1) *
         kMaxBlockRowCount;
}

uint64_t choose_ingest_segment_row_count(uint64_t ingest_record_count, uint64_t other_record_count,
                                         size_t worker_count) {
  const uint64_t max_row_count = choose_segment_row_count(ingest_record_count + other_record_count, worker_count);
  // The count is an estimate, so a lone segment gets all the room that the dataset allows.
  if (ingest_record_count <= max_row_count) return max_row_count;
  const uint64_t segment_count = divide_rounding_up(ingest_record_count, max_row_count);
  return divide_rounding_up(ingest_record_count, segment_count * kMaxBlockRowCount) * kMaxBlockRowCount;
}

std::vector<std::expected<ReplicaReceipt, Error>> write_replicas(RpcClient& client, WriteSegmentRequest request,
                                                                 std::span<const std::string> addresses,
                                                                 const std::function<ByteSpan(uint64_t)>& read_chunk,
                                                                 const CallOptions& options) {
  std::vector<std::expected<ReplicaReceipt, Error>> outcomes(addresses.size());
  const auto for_each_intact_replica = [&](const auto& function) {
    for (size_t index = 0; index < outcomes.size(); ++index) {
      try {
        if (outcomes[index]) function(index);
      } catch (const Error& error) {
        if (error.get_code() == ErrorCode::kCancelled) throw;
        outcomes[index] = std::unexpected(error);
      }
    }
  };
  request.attempt_id = generate_random_bits();
  while (request.offset < request.size &&
         std::ranges::any_of(outcomes, [](const auto& outcome) { return outcome.has_value(); })) {
    const ByteSpan chunk = read_chunk(request.offset);
    std::vector<std::optional<PendingCall>> calls(addresses.size());
    for_each_intact_replica(
        [&](size_t index) { calls[index] = client.start_call(addresses[index], request, options, chunk); });
    for_each_intact_replica([&](size_t index) { outcomes[index] = calls[index]->read_response<ReplicaReceipt>(); });
    request.offset += chunk.size();
  }
  return outcomes;
}

uint64_t estimate_registry_memory(std::span<const RegistryEntry> entries) {
  constexpr uint64_t kNodeBytes = 256;
  constexpr uint64_t kCopyCount = 6;
  uint64_t size = 0;
  for (const RegistryEntry& entry : entries) size += kNodeBytes + kCopyCount * encode_message(entry).size();
  return size;
}

uint64_t estimate_commit_memory(const IngestProvenance& provenance) {
  return kCommitBytesPerFile * provenance.files.size() +
         provenance.registry_entries.transform(estimate_registry_memory).value_or(0);
}

Json wrap_frame(ByteSpan frame) {
  return {{"version", kUploadProtocolVersion}, {"message", encode_base64(view_text(frame))}};
}

Json wrap_message(ByteSpan message) {
  return wrap_frame(
      compress_message(message.size(), [&](const PieceConsumer& consume_piece) { consume_piece(message); }));
}

Bytes unwrap_message(const Json& document) {
  check_input(document.is_object() && document.value("version", Json()) == kUploadProtocolVersion,
              "the peer does not use upload protocol version {}", kUploadProtocolVersion);
  const auto* text = document.contains("message") ? document["message"].get_ptr<const std::string*>() : nullptr;
  const std::string frame = text == nullptr ? "" : try_decode_base64(*text).value_or("");
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  check_input(size <= kMaxMessageBytes, "the field \"message\" must be a zstd frame of at most {} bytes, in base64",
              kMaxMessageBytes);
  if (size > kMaxUncheckedMessageBytes)
    check_free_memory(estimate_message_memory(size), format_text("a message of {} bytes", size));
  try {
    return decompress_message(view_bytes(std::span(frame)));
  } catch (const Error& error) {
    throw_error(ErrorCode::kInvalidInput, "the field \"message\" is invalid: {}", error.what());
  }
}

}  // namespace tercet
