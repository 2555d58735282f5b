// The protocol by which segments enter the cluster. An *upload* is a lease on a range of segment IDs: its files are
// safe from collection until it is committed, aborted or expired.
#pragma once

#include <expected>

#include "catalog/dataset_group.h"
#include "catalog/ingest_index_file.h"
#include "catalog/message_compression.h"
#include "rpc/client.h"
#include "rpc/server.h"

namespace tercet {

using UploadId = uint64_t;

inline constexpr size_t kSegmentIndexBitCount = 22;
inline constexpr size_t kMaxIngestSegmentCount = 200'000;
inline constexpr size_t kMaxPlacementCount = 1024;  // Per request.
inline constexpr size_t kSegmentChunkBytes = 256 * kKiB;
// The number of racks, or without racks of machines, that hold a segment and a commit record before an acknowledgement.
inline constexpr size_t kAcknowledgedCopyCount = 2;

constexpr SegmentId make_segment_id(UploadId upload, uint64_t index) { return upload << kSegmentIndexBitCount | index; }
constexpr UploadId get_upload_id(SegmentId id) { return id >> kSegmentIndexBitCount; }

// Returns the rows per segment that spread a dataset of `record_count` records evenly over `worker_count` workers.
uint64_t choose_segment_row_count(uint64_t record_count, size_t worker_count);
// Returns the rows per segment of an ingest into a dataset that has `other_record_count` records besides: the ingest is
// divided evenly into as few segments as the dataset's size allows.
uint64_t choose_ingest_segment_row_count(uint64_t ingest_record_count, uint64_t other_record_count,
                                         size_t worker_count);

// Writes the payload at `offset` of a worker's incoming file. The chunk that reaches `size` publishes the file.
struct WriteSegmentRequest {
  static constexpr std::string_view kMethod = "segment.write";
  using Response = ReplicaReceipt;
  SegmentId id = 0;
  uint64_t size = 0;
  bool may_use_reserve = false;  // Set by rewrites, which free more space than they take.
  uint64_t attempt_id = 0;
  uint64_t offset = 0;
};

// Streams one segment to all `addresses` at once; a receipt means that the copy is durable. `read_chunk(offset)`
// returns the next bytes, at most kSegmentChunkBytes.
std::vector<std::expected<ReplicaReceipt, Error>> write_replicas(RpcClient& client, WriteSegmentRequest request,
                                                                 std::span<const std::string> addresses,
                                                                 const std::function<ByteSpan(uint64_t)>& read_chunk,
                                                                 const CallOptions& options);

struct UploadedGroup {
  GroupInfo info;
  GroupPlacement placement;  // Without `replica_count`.
  std::vector<ReplicaReceipt> receipts;
};

// The requests below go to the leader as POST kRoute, wrapped by wrap_request. wrap_message wraps their responses.
Json wrap_frame(ByteSpan frame);
Json wrap_message(ByteSpan message);
// It encodes `value` twice, since the commit of many files has over 100 MB, and its frame starts with that size.
template <class T>
Json wrap_request(const T& value) {
  const FeatureVersion version = get_cluster_feature_version();
  const auto write_pieces = [&](const PieceConsumer& consume_piece) {
    stream_rpc_message(value, version, consume_piece);
  };
  return wrap_frame(compress_message(count_rpc_message_bytes(value, version), write_pieces));
}
Bytes unwrap_message(const Json& document);

struct PlacementOffer {
  GroupPlacement placement;
  std::vector<std::string> addresses;  // On distinct machines: the copyset's available workers first, then fallbacks.
};

struct DescribeDatasetRequest {
  static constexpr std::string_view kRoute = "/v1/uploads/describe";
  using Response = IngestTarget;
  std::string dataset;
};

struct OpenUploadRequest {
  static constexpr std::string_view kRoute = "/v1/uploads/open";
  struct Response {
    UploadId upload = 0;  // 0 if an ingest with this ID is stored: the client then sends only its checksum.
    uint64_t lease_milliseconds = 0;
    uint32_t worker_count = 0;
    uint32_t copy_count = 0;
    Word watermark = 0;
    uint64_t other_record_count = 0;  // Of the dataset and of its other open uploads.
    std::vector<PlacementOffer> offers;
    std::vector<uint32_t> sort_key_words;
    std::string capability;
  };
  std::string dataset;
  std::string ingest_id;
  Schema schema;
  uint32_t replica_count = 0;  // 0 for the dataset's.
  uint64_t estimated_record_count = 0;
  bool has_explicit_id = true;                       // If not, a file that a live ingest has stored is refused.
  std::optional<std::vector<std::string>> sort_key;  // Absent for the dataset's, or else the schema's default.
};

// Renews the lease, and places `segment_count` more segments.
struct ExtendUploadRequest {
  static constexpr std::string_view kRoute = "/v1/uploads/extend";
  struct Response {
    uint64_t other_record_count = 0;  // 0 if an earlier leader opened the upload.
    uint32_t worker_count = 0;        // Without the draining workers.
    std::vector<PlacementOffer> offers;
    std::vector<std::string> slow_addresses;  // Of the workers behind slow links.
    std::string capability;
  };
  UploadId upload = 0;
  uint32_t segment_count = 0;
  std::string capability;
};

// Repeated until `is_finished`.
struct CommitUploadRequest {
  static constexpr std::string_view kRoute = "/v1/uploads/commit";
  struct Response {
    bool is_finished = false;
    bool is_duplicate = false;
    uint64_t sequence = 0;
    uint64_t record_count = 0;
    uint64_t expired_record_count = 0;
    bool is_restored = false;  // The upload replaced the records of an ingest that had lost every copy of some.
    bool is_stale = false;     // The guard is, so nothing was committed. The upload stays open.
  };
  UploadId upload = 0;
  OpenUploadRequest ingest;
  Word watermark = 0;  // The one that the client applied.
  // The count and multiset checksum of the input, expired records included.
  uint64_t input_record_count = 0;
  uint64_t input_checksum = 0;
  uint64_t legacy_input_checksum = 0;  // Of compute_multiset_checksum, which releases up to 0.2.0 stored.
  RecordSummary summary;
  IngestProvenance provenance;
  std::vector<UploadedGroup> groups;
  CommitConditions conditions;
  ChecksumKey checksum_key{};  // Of every keyed checksum in this request.
  uint64_t keyed_checksum = 0;
  std::string capability;
  std::string token_name;  // Set by the leader.
};

// Returns the memory that a change with `entries` takes in the catalog, the log, a checkpoint and the requests to etcd.
uint64_t estimate_registry_memory(std::span<const RegistryEntry> entries);
// Likewise for an ingest.
uint64_t estimate_commit_memory(const IngestProvenance& provenance);
// Returns the memory for a message of `size` bytes and its decoded form, which takes up to twice that.
constexpr uint64_t estimate_message_memory(uint64_t size) { return 3 * size; }

// Precedes a large commit, so that a refusal names the cap for all of it, and not only for reading the request.
struct AdmitCommitRequest {
  static constexpr std::string_view kRoute = "/v1/uploads/admit";
  using Response = EmptyMessage;
  uint64_t file_count = 0;
  uint64_t memory_bytes = 0;
};

struct AbortUploadRequest {
  static constexpr std::string_view kRoute = "/v1/uploads/abort";
  using Response = EmptyMessage;
  UploadId upload = 0;
  std::string capability;
};

// The state of an `ingest --follow`, for the leader's metrics.
struct ReportFollowerRequest {
  static constexpr std::string_view kRoute = "/v1/uploads/report-follower";
  using Response = EmptyMessage;
  std::string dataset;
  uint64_t follower_id = 0;
  uint32_t interval_milliseconds = 0;
  uint64_t backlog_file_count = 0;
  uint64_t bad_file_count = 0;
};

inline constexpr size_t kMaxRegistryRequestSize = 4096;  // In keys, digests or entries.

struct RegistryMatch {
  std::optional<FileVersion> version;
  bool is_undone = false;  // The version's ingest was undone.
};

struct ReadRegistryRequest {
  static constexpr std::string_view kRoute = "/v1/uploads/read-registry";
  struct Response {
    RegistryPosition position;
    std::map<RegistryKey, RegistryMatch> matches;
    std::map<uint32_t, IngestedFile> files;  // By index in `digests`. Their ingests may be undone.
    // In Unix milliseconds. The registry may lack the files of ingests up to then; 0 if it is complete.
    int64_t untracked_commit_time = 0;
    bool has_forgotten_ingests = false;
  };
  std::string dataset;
  std::vector<RegistryKey> keys;
  std::vector<InputFileDigest> digests;
};

// Lists what one shard of the index has of the remembered ingests that the registry may not cover.
struct ListUntrackedIngestsRequest {
  static constexpr std::string_view kRoute = "/v1/uploads/list-untracked";
  struct Response {
    std::map<std::string, bool> are_undone;  // By ingest ID.
    std::vector<IngestedFile> files;         // May include files of other ingests.
    uint64_t next_hash = 0;                  // 0 after the last shard.
  };
  std::string dataset;
  uint64_t first_hash = 0;
};

// Has no effect if one of the keys has changed since `position`.
struct WriteRegistryRequest {
  static constexpr std::string_view kRoute = "/v1/uploads/write-registry";
  using Response = EmptyMessage;
  std::string dataset;
  RegistryPosition position;
  std::vector<RegistryEntry> entries;
};

}  // namespace tercet
