#include "coordinator/storage/ingest_service.h"

#include <ranges>

#include "base/failpoint.h"
#include "base/hash.h"

namespace tercet {
namespace {

constexpr size_t kMaxNameLength = 128;
constexpr size_t kMaxBatchIdLength = 256;
constexpr uint32_t kMaxReplicaCount = 8;

constexpr Duration kReplicationTimeout = 60s;

void validate_batch(const OpenUploadRequest& batch) {
  const auto is_name_character = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '_' || character == '-' || character == '.';
  };
  check_input(!batch.dataset.empty() && batch.dataset.size() <= kMaxNameLength && !batch.dataset.starts_with('.') &&
                  std::ranges::all_of(batch.dataset, is_name_character),
              "dataset name \"{}\" must have 1 to {} letters, digits, '_', '-' or '.', and not start with '.'",
              batch.dataset.substr(0, kMaxNameLength), kMaxNameLength);
  check_input(!batch.batch_id.empty() && batch.batch_id.size() <= kMaxBatchIdLength,
              "a batch ID must have 1 to {} bytes, not {}", kMaxBatchIdLength, batch.batch_id.size());
  check_input(batch.replica_count == 0 ||
                  (batch.replica_count >= kAcknowledgedCopyCount && batch.replica_count <= kMaxReplicaCount),
              "replicas={} must be from {} to {}", batch.replica_count, kAcknowledgedCopyCount, kMaxReplicaCount);
  parse_schema(format_schema(batch.schema));
}

void validate_segments(const CommitUploadRequest& request) {
  SegmentSet ids;
  uint64_t record_count = 0;
  for (const UploadedSegment& segment : request.segments) {
    const SegmentInfo& info = segment.stored.info;
    check_input(get_upload_id(info.id) == request.upload && ids.insert(info.id).second && info.record_count > 0,
                "segment {} is empty, repeated or not of upload {}", info.id, request.upload);
    record_count += info.record_count;
  }
  check_input(record_count <= request.input_record_count &&
                  (record_count == 0 || request.summary.bounds.size() == request.batch.schema.get_word_count()),
              "the segments of upload {} do not match its record count or summary", request.upload);
}

size_t get_acknowledged_copy_count() {
  return evaluate_failpoint("bug.acknowledge_one_copy") ? 1 : kAcknowledgedCopyCount;
}

template <class Value>
void erase_closed_uploads(std::map<UploadId, Value>& uploads, const DatasetCatalog& catalog) {
  std::erase_if(uploads, [&](const auto& entry) { return !catalog.open_uploads.contains(entry.first); });
}

template <class Request>
void add_upload_route(HttpServer& server, IngestService* service,
                      typename Request::Response (IngestService::*method)(const Request&)) {
  server.add_json_route("POST", Request::kRoute, [service, method](const HttpRequest&, const Json& body) {
    return wrap_message(encode_message((service->*method)(decode_message<Request>(unwrap_message(body)))));
  });
}

}  // namespace

IngestService::IngestService(StorageContext& context, DatasetOperations& operations, HttpServer& server)
    : context_(context), operations_(operations), next_placement_index_(generate_random_bits() >> 32) {
  add_upload_route(server, this, &IngestService::open_upload);
  add_upload_route(server, this, &IngestService::extend_upload);
  add_upload_route(server, this, &IngestService::commit_upload);
  add_upload_route(server, this, &IngestService::abort_upload);
}

std::optional<uint64_t> IngestService::find_batch(const OpenUploadRequest& batch) const {
  const Dataset* dataset = context_.get_catalog().find_dataset(batch.dataset);
  if (dataset == nullptr) return std::nullopt;
  if (dataset->schema != batch.schema) {
    throw_error(ErrorCode::kInvalidInput, "dataset \"{}\" has the schema {}, not {}", batch.dataset,
                format_json(format_schema(dataset->schema)), format_json(format_schema(batch.schema)));
  }
  const auto entry = dataset->batch_sequences.find(batch.batch_id);
  return entry == dataset->batch_sequences.end() ? std::nullopt : std::optional(entry->second);
}

std::vector<PlacementAddresses> IngestService::place_segments(size_t count) {
  ReplicaMap& replicas = context_.replicas;
  replicas.refresh_workers();
  if (replicas.get_machine_count() < kAcknowledgedCopyCount) {
    throw_error(ErrorCode::kConflict, "ingest needs workers on {} machines, but the cluster has {}",
                kAcknowledgedCopyCount, replicas.get_machine_count());
  }
  if (count > 0 && replicas.get_ring().get_machine_count() < kAcknowledgedCopyCount) {
    const bool has_full_disk = std::ranges::any_of(replicas.get_workers() | std::views::values, [](const auto& worker) {
      return worker.is_up() && !worker.has_free_space();
    });
    throw_error(has_full_disk ? ErrorCode::kResourceExhausted : ErrorCode::kUnavailable,
                "ingest needs workers on {} machines, but only {} {}", kAcknowledgedCopyCount,
                replicas.get_ring().get_machine_count(),
                has_full_disk ? "have free disk space; expire or drop data, or add workers" : "is up");
  }
  std::vector<PlacementAddresses> placements(std::min(count, kMaxPlacementCount));
  for (PlacementAddresses& addresses : placements) addresses = replicas.list_addresses(next_placement_index_++);
  return placements;
}

OpenUploadRequest::Response IngestService::open_upload(const OpenUploadRequest& request) {
  validate_batch(request);
  Lock lock = context_.lock_for_serving();
  if (find_batch(request)) return {};
  context_.replicas.refresh_workers();
  const size_t worker_count = context_.replicas.get_ring().get_worker_count();
  const uint64_t segment_count = divide_rounding_up(
      request.estimated_record_count, choose_segment_row_count(request.estimated_record_count, worker_count));
  // Whole turns of the ring give every worker the same share.
  if (worker_count > 0 && segment_count >= worker_count) {
    next_placement_index_ = divide_rounding_up(next_placement_index_, worker_count) * worker_count;
  }
  const Dataset* dataset = context_.get_catalog().find_dataset(request.dataset);
  OpenUploadRequest::Response response{
      .lease_milliseconds = 1000 * context_.get_catalog().settings.upload_lease_seconds,
      .worker_count = static_cast<uint32_t>(worker_count),
      .copy_count = static_cast<uint32_t>(get_acknowledged_copy_count()),
      .watermark = dataset == nullptr ? 0 : dataset->watermark,
      .placements = place_segments(std::max<uint64_t>(segment_count, 1))};
  response.upload = acquire_upload(lock);
  return response;
}

void IngestService::open_spare_upload() {
  const UploadId upload = context_.open_upload();
  spare_uploads_[upload] = context_.get_catalog().position.index;
}

UploadId IngestService::acquire_upload(Lock& lock) {
  erase_closed_uploads(spare_uploads_, context_.get_catalog());
  if (spare_uploads_.empty()) open_spare_upload();
  const auto [upload, change_index] = *spare_uploads_.begin();
  spare_uploads_.erase(upload);
  context_.renew_lease(upload);
  if (change_index > context_.log.get_durable_position().index) context_.log.wait_until_durable(lock);
  return upload;
}

ExtendUploadRequest::Response IngestService::extend_upload(const ExtendUploadRequest& request) {
  const Lock lock = context_.lock_for_serving();
  if (!context_.get_catalog().open_uploads.contains(request.upload)) {
    throw_error(ErrorCode::kConflict, "the lease of upload {} has expired; repeat the ingest", request.upload);
  }
  context_.renew_lease(request.upload);
  return {place_segments(request.segment_count)};
}

EmptyMessage IngestService::abort_upload(const AbortUploadRequest& request) {
  const Lock lock = context_.lock_for_serving();
  context_.close_upload(request.upload);
  return {};
}

void IngestService::check_upload_open(const CommitUploadRequest& request) const {
  if (!context_.get_catalog().open_uploads.contains(request.upload)) {
    throw_error(ErrorCode::kConflict, "batch \"{}\" is not stored, because its upload has expired; repeat the ingest",
                request.batch.batch_id);
  }
  // The client skipped rows below a watermark of a dataset that has since been dropped.
  const Dataset* dataset = context_.get_catalog().find_dataset(request.batch.dataset);
  if (request.watermark > (dataset == nullptr ? 0 : dataset->watermark)) {
    throw_error(ErrorCode::kConflict,
                "batch \"{}\" is not stored, because dataset \"{}\" was dropped; repeat the ingest",
                request.batch.batch_id, request.batch.dataset);
  }
}

CommitBatch IngestService::describe_batch(const CommitUploadRequest& request) const {
  const OpenUploadRequest& batch = request.batch;
  const Dataset* dataset = context_.get_catalog().find_dataset(batch.dataset);
  const uint32_t default_replica_count = dataset == nullptr ? kDefaultReplicaCount : dataset->replica_count;
  CommitBatch change{
      batch.dataset,
      batch.schema,
      batch.replica_count == 0 ? default_replica_count : batch.replica_count,
      {batch.batch_id, request.upload, get_unix_milliseconds(), request.input_record_count, request.input_checksum},
      request.summary};
  for (const UploadedSegment& segment : request.segments) {
    change.segments.push_back({segment.stored.info, segment.time_bounds, change.replica_count});
    change.batch.record_count += segment.stored.info.record_count;
  }
  return change;
}

// A receipt counts only while its worker is up in the same incarnation, or has listed the file since.
bool IngestService::are_segments_replicated(const CommitUploadRequest& request) {
  ReplicaMap& replicas = context_.replicas;
  replicas.refresh_workers();
  const size_t copy_count = get_acknowledged_copy_count();
  const auto missing_count = static_cast<size_t>(std::ranges::count_if(request.segments, [&](const auto& segment) {
    replicas.stage_segment(segment.stored, true);
    return replicas.count_up_copies(replicas.get_segment(segment.stored.info.id)) < copy_count;
  }));
  erase_closed_uploads(stalled_commits_, context_.get_catalog());
  if (missing_count == 0) return true;
  auto& [last_missing_count, progress_time] = stalled_commits_[request.upload];
  if (std::exchange(last_missing_count, missing_count) != missing_count) progress_time = Clock::now();
  if (Clock::now() - progress_time < kReplicationTimeout) return false;
  context_.close_upload(request.upload);
  throw_error(ErrorCode::kIo, "batch \"{}\" is not stored, because {} of its segments are no longer on {} machines",
              request.batch.batch_id, missing_count, copy_count);
}

// For a batch that was uploaded while the dataset's watermark rose.
void IngestService::commit_unexpired_rows(Lock& lock, const std::stop_token& stop_token,
                                          const CommitUploadRequest& request) {
  const Dataset& dataset = context_.get_catalog().get_dataset(request.batch.dataset);
  const RewriteRule rule{dataset.watermark};
  CommitBatch change = describe_batch(request);
  std::vector<std::vector<DatasetSegment>> groups;
  std::erase_if(change.segments, [&](const DatasetSegment& segment) {
    if (rule.is_any_row_dropped(segment) && !rule.is_every_row_dropped(segment)) groups.push_back({segment});
    return rule.is_any_row_dropped(segment);
  });
  SegmentRewriter rewriter(context_, lock, stop_token, dataset, rule);
  rewriter.rewrite_groups(groups);
  while (!rewriter.await_replicas()) {
  }
  if (find_batch(request.batch)) return;
  check_upload_open(request);
  if (!are_segments_replicated(request)) return;
  std::ranges::copy(rewriter.get_new_segments(), std::back_inserter(change.segments));
  change.batch.record_count = 0;
  for (DatasetSegment& segment : change.segments) {
    segment.runs.clear();
    change.batch.record_count += segment.info.record_count;
  }
  context_.log.append_change(change);
}

bool IngestService::try_commit(Lock& lock, const CommitUploadRequest& request) {
  context_.check_serving();
  if (find_batch(request.batch)) return true;
  check_upload_open(request);
  context_.renew_lease(request.upload);
  if (!are_segments_replicated(request)) return false;
  const Word watermark = operations_.get_pending_watermark(request.batch.dataset);
  if (std::ranges::any_of(request.segments,
                          [&](const auto& segment) { return segment.time_bounds.minimum < watermark; })) {
    operations_.poll_operation(lock, request.batch.dataset, std::format("ingest {}", request.upload),
                               [this, request](Lock& operation_lock, const std::stop_token& stop_token) {
                                 commit_unexpired_rows(operation_lock, stop_token, request);
                                 return Json();
                               });
    return false;
  }
  evaluate_failpoint("commit.before_catalog");
  context_.log.append_change(describe_batch(request));
  context_.commit_times.push_back(Clock::now());
  open_spare_upload();
  return true;
}

CommitUploadRequest::Response IngestService::commit_upload(const CommitUploadRequest& request) {
  validate_batch(request.batch);
  validate_segments(request);
  Lock lock = context_.lock_for_serving();
  const Clock::time_point deadline = Clock::now() + kRequestWaitTime / 2;
  while (!try_commit(lock, request)) {
    if (Clock::now() > deadline) return {};
    context_.progress_condition.wait_for(lock, 20ms);
  }
  const uint64_t sequence = *find_batch(request.batch);
  const BatchRecord batch = context_.get_catalog().get_dataset(request.batch.dataset).batches.at(sequence);
  context_.close_upload(request.upload);
  if (!context_.wait_until_recorded(lock, batch.index)) {
    if (std::min(Duration(get_unix_milliseconds() - batch.commit_time), context_.replicas.get_leader_age()) <
        kReplicationTimeout)
      return {};
    throw_error(ErrorCode::kIo,
                "batch \"{}\" is in the catalog but not acknowledged, because fewer than {} machines have its commit "
                "record; repeat the ingest with this batch ID",
                batch.id, kAcknowledgedCopyCount);
  }
  lock.unlock();
  const bool is_duplicate = batch.upload != request.upload;
  if (batch.input_record_count != request.input_record_count || batch.input_checksum != request.input_checksum) {
    throw_error(ErrorCode::kInvalidInput,
                "batch ID \"{}\" was already used for other records: {} with checksum {:016x}, not {} with {:016x}",
                batch.id, batch.input_record_count, batch.input_checksum, request.input_record_count,
                request.input_checksum);
  }
  if (is_duplicate && batch.is_undone) {
    throw_error(ErrorCode::kInvalidInput, "batch \"{}\" was undone; use another batch ID to ingest its records again",
                batch.id);
  }
  evaluate_failpoint("commit.before_acknowledgement");
  return {true, is_duplicate, sequence, batch.record_count, batch.input_record_count - batch.record_count};
}

}  // namespace tercet
