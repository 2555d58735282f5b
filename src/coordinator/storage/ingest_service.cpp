#include "coordinator/storage/ingest_service.h"

#include <ranges>

#include "base/failpoint.h"
#include "base/memory_cap.h"
#include "coordinator/access/upload_access.h"
#include "coordinator/storage/ingest_rules.h"
#include "record/earlier_schema_view.h"
#include "rpc/access_control.h"

namespace tercet {
namespace {

constexpr Duration kReplicationTimeout = 60s;
// An upload is given up once all holders of one of its segments have been down for this long.
constexpr Duration kHolderTimeout = 5s;

size_t get_acknowledged_copy_count() {
  return evaluate_failpoint("bug.acknowledge_one_copy") ? 1 : kAcknowledgedCopyCount;
}

const IngestRecord& get_ingest(const IndexEntry& entry) { return std::get<IngestRecord>(entry.second.content); }

// Returns whether no copy of an uploaded group is up or about to be reported.
bool is_upload_lost(ReplicaMap& replicas, const UploadedGroup& uploaded) {
  const GroupState& group = replicas.get_group(uploaded.info.id);
  return replicas.count_up_copies(group) == 0 && group.partial_holders.empty() &&
         std::ranges::all_of(uploaded.receipts, [&](const ReplicaReceipt& receipt) {
           const StorageWorker& worker = replicas.get_worker(receipt.worker);
           return worker.is_up || replicas.is_down_for(worker, kHolderTimeout);
         });
}

// An upload may commit with the schema that it started with, but its checksums match no ingest that has a later one.
bool may_miss_repeat(const Dataset& dataset, const CommitUploadRequest& request) {
  if (dataset.schema == request.ingest.schema) return false;
  const std::vector<IngestRecord>& ingests = dataset.ingests.recent_ingests;
  // Release 0.4.0 recorded no sequences for the added columns of a re-created dataset.
  const uint64_t column_sequence = dataset.column_sequences.empty() ? 0 : dataset.column_sequences.back();
  return !request.conditions.guard.keys.empty() ||
         (!request.ingest.has_explicit_id && !ingests.empty() && ingests.back().sequence > column_sequence);
}

// A *first ingest* is one into a dataset without other records, or the replacement of a first ingest. The leader writes
// this key of the file registry for each one that does not create its dataset.
RegistryKey make_first_ingest_key(const IngestRecord& ingest) {
  return hash_key_text(format_text("first ingest {}", ingest.upload));
}

bool has_other_records(const Dataset& dataset, const CommitIngest& change) {
  const uint64_t record_count = dataset.totals.record_count;
  return record_count != 0 &&
         (!change.undo || record_count != get_ingest(change.undo->undone_ingest.value()).record_count);
}

// Other ingests rely on the dataset's zone, so only a first ingest, or the replacement of the only one in that zone,
// sets it.
bool may_set_timezone(const Dataset& dataset, const CommitIngest& change, bool is_first_ingest) {
  if (dataset.timezone == change.provenance.timezone || is_first_ingest) return true;
  // Each later ingest that was read in the zone has it as its earlier one.
  return change.undo && dataset.replaced_timezones.contains(get_ingest(change.undo->undone_ingest.value()).sequence) &&
         !std::ranges::contains(dataset.replaced_timezones | std::views::values, dataset.timezone);
}

// An ingest that was read in the dataset's zone sets it again, so that the undo of an earlier one does not remove it.
std::string choose_timezone(const Dataset& dataset, const CommitIngest& change, bool is_first_ingest) {
  if (change.provenance.timezone.empty()) return dataset.timezone;
  return may_set_timezone(dataset, change, is_first_ingest) ? change.provenance.timezone : "";
}

void check_commit_memory(uint64_t memory_bytes, uint64_t file_count) {
  // A flush and a checkpoint follow a large commit at once.
  const uint64_t flush_bytes = std::min(memory_bytes, get_flush_memory_bytes().value_or(0));
  check_free_memory(memory_bytes + flush_bytes, format_text("an ingest of {} files", file_count),
                    /*growth_bytes=*/std::min(memory_bytes, kMaxFlushMemoryBytes) - flush_bytes);
}

template <class Service, class Parameter, class Response>
void add_upload_route(HttpServer& server, Service* service, Response (Service::*method)(Parameter)) {
  using Request = std::remove_cvref_t<Parameter>;
  server.add_json_route(
      "POST", Request::kRoute,
      [&key = server.get_access().get_key(), service, method](const HttpRequest& http_request, const Json& body) {
        auto request = decode_rpc_message<Request>(unwrap_message(body));  // Frees the message before the call.
        const auto handle = [&] { return (service->*method)(std::forward<Parameter>(request)); };
        return wrap_message(encode_rpc_message(serve_upload_request(key, http_request.caller, request, handle)));
      });
}

}  // namespace

IngestService::IngestService(const RewriteServices& services, IngestIndex& index, OperationRunner& runner,
                             DatasetOperations& operations, ClusterActivity& activity, HttpServer& server)
    : services_(services),
      catalog_(services.catalog),
      uploads_(services.uploads),
      index_(index),
      runner_(runner),
      operations_(operations),
      activity_(activity) {
  add_upload_route(server, this, &IngestService::describe_dataset);
  add_upload_route(server, this, &IngestService::open_upload);
  add_upload_route(server, this, &IngestService::extend_upload);
  add_upload_route(server, this, &IngestService::admit_commit);
  add_upload_route(server, this, &IngestService::commit_upload);
  add_upload_route(server, this, &IngestService::abort_upload);
  add_upload_route(server, &metrics_, &IngestMetrics::record_follower);
  add_upload_route(server, &registry_, &RegistryService::read_entries);
  add_upload_route(server, &registry_, &RegistryService::list_untracked_ingests);
  add_upload_route(server, &registry_, &RegistryService::list_first_records);
  add_upload_route(server, &registry_, &RegistryService::list_ingests);
  add_upload_route(server, &registry_, &RegistryService::write_entries);
}

// Every ingest starts with this request, so it waits only for the changes that created the dataset and the key.
DescribeDatasetRequest::Response IngestService::describe_dataset(const DescribeDatasetRequest& request) {
  Lock lock = catalog_.lock_for_serving();
  if (!catalog_.get_catalog().checksum_key) {
    catalog_.append_change(SetChecksumKey{{generate_random_bits(), generate_random_bits()}});
    key_change_index_ = catalog_.get_catalog().position.index;
  }
  IngestTarget target{.checksum_key = catalog_.get_catalog().checksum_key.value()};
  const HistoryPosition durable_position = catalog_.get_log().get_durable_position();
  bool is_durable = key_change_index_ <= durable_position.index;
  if (const Dataset* dataset = catalog_.get_catalog().find_dataset(request.dataset)) {
    target.defaults = {.schema = dataset->schema, .timezone = dataset->timezone};
    is_durable &= dataset->created_sequence <= durable_position.sequence;
  }
  if (!is_durable) catalog_.wait_until_durable(lock);
  return target;
}

const Dataset* IngestService::find_dataset(const OpenUploadRequest& ingest) const {
  const Dataset* dataset = catalog_.get_catalog().find_dataset(ingest.dataset);
  if (dataset == nullptr || dataset->schema == ingest.schema) return dataset;
  if (!is_earlier_schema(ingest.schema, dataset->schema)) {
    throw_error(ErrorCode::kInvalidInput, "dataset \"{}\" has the schema {}, not {}", ingest.dataset,
                format_json(format_schema(dataset->schema)), format_json(format_schema(ingest.schema)));
  }
  return dataset;
}

uint64_t IngestService::count_other_records(UploadId upload) const {
  const auto own = open_ingests_.find(upload);
  if (own == open_ingests_.end()) return 0;
  const Dataset* dataset = catalog_.get_catalog().find_dataset(own->second.dataset);
  uint64_t record_count = dataset == nullptr ? 0 : dataset->totals.record_count;
  for (const auto& [other_upload, other] : open_ingests_) {
    if (other_upload != upload && other.dataset == own->second.dataset && uploads_.is_open(other_upload)) {
      record_count += other.estimated_record_count;
    }
  }
  return record_count;
}

IngestService::IngestHealth IngestService::get_ingest_health(const Dataset& dataset, const IngestRecord& ingest) {
  ReplicaMap& replicas = services_.replicas;
  services_.placement.refresh_workers();
  if (ingest.is_undone || replicas.count_segments(GroupHealth::kUnavailable) == 0) return IngestHealth::kStored;
  const bool is_netted = ingest.sequence <= dataset.netted_sequence;
  const DeletionRule rule{.sequences = {.first = is_netted ? 0 : ingest.sequence, .last = ingest.sequence}};
  IngestHealth health = IngestHealth::kStored;
  bool is_replaceable = !is_netted;
  bool are_holders_expected = true;
  const auto is_expected = [&](WorkerId holder) {
    return !replicas.is_unavailable_for(replicas.get_worker(holder), kHolderTimeout);
  };
  for (const DatasetGroup& group : dataset.groups) {
    if (!rule.may_delete_rows(group)) continue;
    const GroupHealth group_health = replicas.get_group(group.info.id).health;
    if (group_health < GroupHealth::kUnavailable) continue;
    if (replicas.is_inventory_pending())
      throw Error(ErrorCode::kUnavailable, "the workers have not listed their files yet");
    health = std::max(health, group_health == GroupHealth::kLost ? IngestHealth::kLost : IngestHealth::kUnavailable);
    is_replaceable &= rule.deletes_all_rows(group);
    are_holders_expected &= std::ranges::any_of(replicas.get_group(group.info.id).holders, is_expected);
  }
  if (is_replaceable || health == IngestHealth::kStored) return health;
  throw_error(
      are_holders_expected ? ErrorCode::kUnavailable : ErrorCode::kConflict,
      "batch \"{}\" was committed, but no worker that is up holds a segment that may have records of it. A "
      "repeat cannot restore that segment, which also has other batches' records; start the workers that are down",
      ingest.id);
}

OpenUploadRequest::Response IngestService::open_upload(const OpenUploadRequest& request) {
  validate_ingest(request);
  Lock lock = catalog_.lock_for_serving();
  const std::optional<IndexEntry> entry =
      request.has_explicit_id ? IngestLookup(index_, lock, request.dataset).find_ingest(request.ingest_id)
                              : std::nullopt;
  const Dataset* dataset = find_dataset(request);
  if (entry && get_ingest_health(*dataset, get_ingest(*entry)) == IngestHealth::kStored) return {};
  services_.placement.check_capacity();
  const size_t worker_count = services_.replicas.get_worker_count();
  const bool has_old_schema = dataset != nullptr && dataset->schema != request.schema;
  OpenUploadRequest::Response response{
      .lease_milliseconds = 1000 * catalog_.get_catalog().settings.upload_lease_seconds,
      .worker_count = static_cast<uint32_t>(worker_count),
      .copy_count = static_cast<uint32_t>(get_acknowledged_copy_count()),
      .watermark = get_ingest_watermark(dataset),
      .sort_key_words = has_old_schema ? std::vector<uint32_t>()
                                       : list_sort_key_words(request.schema, resolve_sort_key(dataset, request))};
  response.upload = acquire_upload(lock);
  catalog_.check_serving();
  open_ingests_[response.upload] = {.dataset = request.dataset,
                                    .estimated_record_count = request.estimated_record_count};
  response.other_record_count = count_other_records(response.upload);
  const uint64_t row_count =
      choose_ingest_segment_row_count(request.estimated_record_count, response.other_record_count, worker_count);
  response.offers = services_.placement.offer_placements(
      std::max<uint64_t>(divide_rounding_up(request.estimated_record_count, row_count), 1));
  return response;
}

void IngestService::open_spare_upload() {
  const UploadId upload = uploads_.open_upload();
  spare_uploads_[upload] = catalog_.get_catalog().position.index;
}

UploadId IngestService::acquire_upload(Lock& lock) {
  const auto is_closed = [&](const auto& entry) { return !uploads_.is_open(entry.first); };
  std::erase_if(spare_uploads_, is_closed);
  std::erase_if(open_ingests_, is_closed);
  if (spare_uploads_.empty()) open_spare_upload();
  const auto [upload, change_index] = *spare_uploads_.begin();
  spare_uploads_.erase(upload);
  uploads_.renew_client_lease(upload);
  if (change_index > catalog_.get_log().get_durable_position().index) catalog_.wait_until_durable(lock);
  return upload;
}

ExtendUploadRequest::Response IngestService::extend_upload(const ExtendUploadRequest& request) {
  const Lock lock = catalog_.lock_for_serving();
  if (!uploads_.is_open(request.upload)) {
    throw_error(ErrorCode::kConflict, "the lease of upload {} has expired; repeat the ingest", request.upload);
  }
  uploads_.renew_client_lease(request.upload);
  return {.other_record_count = count_other_records(request.upload),
          .worker_count = static_cast<uint32_t>(services_.replicas.get_worker_count()),
          .offers = services_.placement.offer_placements(request.segment_count),
          .slow_addresses = services_.placement.list_slow_addresses()};
}

EmptyMessage IngestService::admit_commit(const AdmitCommitRequest& request) {
  const Lock lock = catalog_.lock_for_serving();
  check_commit_memory(request.memory_bytes, request.file_count);
  return {};
}

EmptyMessage IngestService::abort_upload(const AbortUploadRequest& request) {
  const Lock lock = catalog_.lock_for_serving();
  uploads_.close_upload(request.upload);
  return {};
}

void IngestService::check_upload_open(const CommitUploadRequest& request) const {
  const OpenUploadRequest& ingest = request.ingest;
  if (!uploads_.is_open(request.upload)) {
    throw_error(ErrorCode::kConflict, "batch \"{}\" is not stored, because its upload has expired; repeat the ingest",
                ingest.ingest_id);
  }
  // The client retracts from a dataset that has since been dropped, or skipped rows below its watermark.
  const Dataset* dataset = find_dataset(ingest);
  if ((dataset == nullptr && request.conditions.requires_dataset) ||
      request.watermark > get_ingest_watermark(dataset)) {
    throw_error(ErrorCode::kConflict,
                "batch \"{}\" is not stored, because dataset \"{}\" was dropped; repeat the ingest", ingest.ingest_id,
                ingest.dataset);
  }
}

IngestService::CommitState IngestService::check_commit(IngestLookup& lookup, const CommitUploadRequest& request) {
  const bool refuses_duplicates = !request.ingest.has_explicit_id && !request.conditions.skips_stored_files;
  const std::string& replaced_id = request.conditions.replaced_ingest_id;
  if (request.checksum_key != catalog_.get_catalog().checksum_key) {
    throw_error(ErrorCode::kConflict,
                "batch \"{}\" is not stored, because the cluster was recovered meanwhile; repeat the ingest",
                request.ingest.ingest_id);
  }
  CommitState state;
  std::optional<RepeatedFile> duplicate;
  lookup.run_atomically([&] {
    state = {.entry = lookup.find_ingest(request.ingest.ingest_id)};
    if (!replaced_id.empty()) state.replaced_entry = lookup.find_ingest(replaced_id);
    if (state.entry) return;
    state.replaces_first_ingest =
        state.replaced_entry && (state.replaced_entry->first.ordinal == 0 ||
                                 lookup.find_registry_entry(make_first_ingest_key(get_ingest(*state.replaced_entry))));
    state.is_stale = lookup.is_guard_stale(request.conditions.guard);
    if (!refuses_duplicates) return;
    duplicate = lookup.find_repeated_file(request.provenance.files);
    for (const EarlierChecksums& earlier : request.conditions.earlier_checksums) {
      if (!duplicate) duplicate = lookup.find_repeated_file(earlier.files);
    }
  });
  const Dataset* dataset = find_dataset(request.ingest);
  if (!replaced_id.empty())
    check_replacement(request, state.entry.has_value(),
                      state.replaced_entry ? &get_ingest(*state.replaced_entry) : nullptr);
  if (state.entry) return state;
  if (duplicate) refuse_duplicate_file(*duplicate);
  if (dataset != nullptr) {
    state.is_stale |= may_miss_repeat(*dataset, request);
    check_digests_complete(*dataset, request);
    check_exporter_names(*dataset, request.provenance);
  }
  check_upload_open(request);
  return state;
}

// A receipt counts only while its worker is up in the same incarnation, or has listed the file since.
bool IngestService::are_groups_durable(const CommitUploadRequest& request) {
  ReplicaMap& replicas = services_.replicas;
  services_.placement.refresh_workers();
  uploads_.renew_lease(request.upload);
  const bool needs_second_copy = get_acknowledged_copy_count() > 1;
  size_t missing_count = 0;
  bool is_lost = false;
  for (const UploadedGroup& group : request.groups) {
    replicas.stage_group(group.info, group.placement, group.receipts);
    if (!needs_second_copy || replicas.is_durable(group.info.id)) continue;
    ++missing_count;
    is_lost |= is_upload_lost(replicas, group);
  }
  if (missing_count == 0) return true;
  OpenIngest& ingest = open_ingests_[request.upload];
  if (ingest.missing_count != missing_count) ingest.progress_time = Clock::now();
  ingest.missing_count = missing_count;
  const bool is_repeat_faster = is_lost && replicas.get_up_domain_count() >= kAcknowledgedCopyCount;
  if (!is_repeat_faster && Clock::now() - ingest.progress_time < kReplicationTimeout) return false;
  uploads_.close_upload(request.upload);
  throw_error(ErrorCode::kIo,
              "batch \"{}\" is not stored, because {} of its segments are no longer on {} machines; repeat the ingest",
              request.ingest.ingest_id, missing_count, kAcknowledgedCopyCount);
}

CommitIngest IngestService::describe_ingest(const CommitUploadRequest& request, IngestProvenance provenance) const {
  const OpenUploadRequest& ingest = request.ingest;
  const Dataset* dataset = find_dataset(ingest);
  const uint32_t default_replica_count =
      dataset == nullptr ? services_.replicas.get_default_replica_count() : dataset->replica_count;
  CommitIngest change{.dataset = ingest.dataset,
                      .schema = ingest.schema,
                      .replica_count = ingest.replica_count == 0 ? default_replica_count : ingest.replica_count,
                      .ingest = {.id = ingest.ingest_id,
                                 .upload = request.upload,
                                 .input_record_count = request.input_record_count,
                                 .input_checksum = request.input_checksum,
                                 .keyed_checksum = request.keyed_checksum},
                      .provenance = std::move(provenance),
                      .summary = request.summary};
  if (ingest.sort_key) change.sort_key = parse_sort_key(ingest.schema, *ingest.sort_key);
  for (const UploadedGroup& group : request.groups) {
    change.groups.push_back({.info = group.info, .placement = group.placement});
    change.groups.back().placement.replica_count = change.replica_count;
  }
  return change;
}

void IngestService::append_ingest(CommitIngest change, const CommitUploadRequest& request, bool replaces_first_ingest) {
  const CommitConditions& conditions = request.conditions;
  IngestRecord& ingest = change.ingest;
  ingest.commit_time = get_unix_milliseconds();
  for (const DatasetGroup& group : change.groups) ingest.record_count += group.info.record_count;
  const Dataset* dataset = catalog_.get_catalog().find_dataset(change.dataset);
  if (dataset != nullptr) {
    const bool is_first_ingest = replaces_first_ingest || !has_other_records(*dataset, change);
    change.provenance.timezone = choose_timezone(*dataset, change, is_first_ingest);
    if (auto& entries = change.provenance.registry_entries; is_first_ingest && entries)
      entries->push_back({.key = make_first_ingest_key(ingest)});
  }
  const Word watermark = get_ingest_watermark(dataset);
  const auto is_expired = [&](const DatasetGroup& group) { return group.info.time_bounds.maximum < watermark; };
  // An expired file must not fail every later ingest of its directory.
  if (!conditions.skips_stored_files && ingest.input_record_count > 0 &&
      std::ranges::all_of(change.groups, is_expired)) {
    throw_error(ErrorCode::kInvalidInput,
                "all {} records are below the watermark {} of dataset \"{}\", so nothing is stored",
                ingest.input_record_count, format_json(format_time(watermark)), change.dataset);
  }
  check_commit_memory(estimate_commit_memory(change.provenance), change.provenance.files.size());
  evaluate_failpoint("commit.before_catalog");
  catalog_.append_change(SetRetentionTime{catalog_.get_log().get_retention_time()});
  catalog_.append_change(std::move(change));
  log_audit_event(request.token_name,
                  conditions.replaced_ingest_id.empty() ? "dataset.ingest" : "dataset.replace-ingest",
                  request.ingest.dataset);
  activity_.record_commit();
  open_spare_upload();
}

// For an ingest that replaces another, or that was uploaded while the dataset's watermark rose.
void IngestService::commit_with_rewrite(const OperationScope& scope, const CommitUploadRequest& request) {
  const Dataset* dataset = find_dataset(request.ingest);
  if (dataset == nullptr) return;
  IngestLookup lookup(index_, scope.lock, scope.dataset, request.conditions.replaced_ingest_id);
  CommitState state = check_commit(lookup, request);
  if (state.is_final()) return;
  const std::unique_ptr<GroupRewriter> undo_rewriter =
      state.replaced_entry ? operations_.prepare_undo(scope, get_ingest(*state.replaced_entry)) : nullptr;
  const DeletionRule rule{.sequences = kAllSequences, .watermark = get_ingest_watermark(dataset)};
  CommitIngest change = describe_ingest(request, request.provenance);
  GroupRewriter rewriter(services_, scope.lock, scope.stop_token, *dataset);
  for (DatasetGroup& group : change.groups) {
    group.ingest_sequences = kAllSequences;
    if (rule.may_delete_rows(group)) rewriter.delete_rows(group, rule);
  }
  do {
    state = check_commit(lookup, request);
    if (state.is_final()) return;
  } while (!rewriter.advance_steps() || (undo_rewriter && !undo_rewriter->advance_steps()));
  if (!are_groups_durable(request)) return;
  if (undo_rewriter) {
    change.undo = {.dataset = scope.dataset, .undone_ingest = state.replaced_entry};
    undo_rewriter->describe_change(*change.undo);
  }
  ReplaceGroups replacement;
  rewriter.describe_change(replacement);
  const GroupSet removed(replacement.removed.begin(), replacement.removed.end());
  std::erase_if(change.groups, [&](const DatasetGroup& group) { return removed.contains(group.info.id); });
  change.groups.append_range(replacement.added);
  append_ingest(std::move(change), request, state.replaces_first_ingest);
}

void IngestService::restore_ingest(const OperationScope& scope, const CommitUploadRequest& request) {
  const std::optional<IndexEntry> entry =
      IngestLookup(index_, scope.lock, scope.dataset).find_ingest(request.ingest.ingest_id);
  if (!entry || get_ingest_health(*find_dataset(request.ingest), get_ingest(*entry)) == IngestHealth::kStored) return;
  check_repeat(request, get_ingest(*entry));
  check_restoration(*find_dataset(request.ingest), request, get_ingest(*entry));
  operations_.replace_ingest(scope, get_ingest(*entry).sequence, describe_ingest(request, {}).groups, [&] {
    check_upload_open(request);
    if (request.watermark == get_ingest_watermark(find_dataset(request.ingest)) && are_groups_durable(request)) {
      // A group has one reference, so no later change may commit these groups again.
      return uploads_.close_upload(request.upload);
    }
    throw_error(
        ErrorCode::kConflict,
        "batch \"{}\" is not restored, because the watermark or the workers changed meanwhile; repeat the ingest",
        request.ingest.ingest_id);
  });
}

IngestService::CommitState IngestService::try_commit(Lock& lock, IngestLookup& lookup, CommitUploadRequest& request) {
  const std::string& name = request.ingest.dataset;
  const auto poll_operation = [&](void (IngestService::*method)(const OperationScope&, const CommitUploadRequest&)) {
    runner_.poll_operation(lock, name, format_text("ingest {}", request.upload),
                           [this, method, request](Lock& operation_lock, const std::stop_token& stop_token) {
                             (this->*method)({operation_lock, stop_token, request.ingest.dataset}, request);
                             return Json();
                           });
  };
  CommitState state = check_commit(lookup, request);
  if (state.is_stale) return state;
  if (const std::optional<IndexEntry>& entry = state.entry) {
    const IngestHealth health = get_ingest_health(*find_dataset(request.ingest), get_ingest(*entry));
    const bool has_upload = uploads_.is_open(request.upload);
    // The receipt of the upload that was committed states only that its records were durable then.
    const bool is_original = get_ingest(*entry).upload == request.upload;
    if (health == IngestHealth::kStored || (health == IngestHealth::kUnavailable && is_original)) return state;
    if (!has_upload) {
      throw_error(ErrorCode::kIo,
                  "no worker that is up holds some records of batch \"{}\"; repeat the ingest to restore them",
                  request.ingest.ingest_id);
    }
    if (are_groups_durable(request)) poll_operation(&IngestService::restore_ingest);
    return {};
  }
  if (!are_groups_durable(request) || operations_.are_ingests_suspended(name)) return {};
  const Word watermark = operations_.get_pending_watermark(name);
  if (state.replaced_entry || std::ranges::any_of(request.groups, [&](const auto& group) {
        return group.info.time_bounds.minimum < watermark;
      })) {
    poll_operation(&IngestService::commit_with_rewrite);
    return {};
  }
  append_ingest(describe_ingest(request, std::move(request.provenance)), request);
  return {.entry = lookup.find_ingest(request.ingest.ingest_id)};
}

CommitUploadRequest::Response IngestService::commit_upload(CommitUploadRequest request) {
  validate_commit(request);
  Lock lock = catalog_.lock_for_serving();
  IngestLookup lookup(index_, lock, request.ingest.dataset, request.conditions.replaced_ingest_id);
  std::optional<IndexEntry> entry;
  try {
    for (const auto deadline = Clock::now() + kRequestWaitTime / 2;; catalog_.wait_for_progress(lock, 20ms)) {
      CommitState state = try_commit(lock, lookup, request);
      if (state.is_stale) return {.is_finished = true, .is_stale = true};
      entry = std::move(state.entry);
      if (entry) break;
      if (Clock::now() > deadline) return {};
    }
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kInvalidInput) throw;
    // The refusal can rest on an earlier ingest, which must not be revealed until a recovery would keep it.
    if (!catalog_.wait_until_recorded(lock, catalog_.get_catalog().position.index)) return {};
    uploads_.close_upload(request.upload);
    throw;
  }
  const IngestRecord& ingest = get_ingest(*entry);
  const bool is_duplicate = ingest.upload != request.upload;
  const auto get_group_id = [](const DatasetGroup& group) { return group.info.id; };
  const bool is_restored = is_duplicate && !request.groups.empty() &&
                           std::ranges::binary_search(find_dataset(request.ingest)->groups,
                                                      request.groups.front().info.id, {}, get_group_id);
  // A duplicate's records can rest on a later change, which restored them.
  const uint64_t change_index = is_duplicate ? catalog_.get_catalog().position.index : entry->second.change_index;
  uploads_.close_upload(request.upload);
  if (!catalog_.wait_until_recorded(lock, change_index)) {
    const Duration age(get_unix_milliseconds() - ingest.commit_time);
    if (std::min(age, services_.replicas.get_leader_age()) < kReplicationTimeout) return {};
    throw_error(is_duplicate ? ErrorCode::kUnavailable : ErrorCode::kIo,
                "batch \"{}\" is in the catalog but not acknowledged, because too few machines have its commit "
                "record; start or decommission the workers that are down, then repeat the ingest with this batch ID",
                ingest.id);
  }
  lock.unlock();
  check_repeat(request, ingest);
  evaluate_failpoint("commit.before_acknowledgement");
  return {.is_finished = true,
          .is_duplicate = is_duplicate,
          .sequence = ingest.sequence,
          .record_count = ingest.record_count,
          .expired_record_count = ingest.input_record_count - ingest.record_count,
          .is_restored = is_restored};
}

}  // namespace tercet
