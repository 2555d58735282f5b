#include "coordinator/storage/dataset_operations.h"

#include <spdlog/spdlog.h>

#include <boost/scope/scope_exit.hpp>
#include <ranges>

#include "base/failpoint.h"
#include "base/parallel.h"
#include "base/units.h"
#include "coordinator/storage/net_sort.h"
#include "coordinator/storage/row_separation.h"
#include "record/filter.h"
#include "record/filter_bounds.h"
#include "record/filter_graph.h"
#include "record/value.h"
#include "storage/secondary_times.h"

namespace tercet {
namespace {

// A dataset that has not changed is still examined this often, since the workers may have.
constexpr Duration kExaminationInterval = 10s;
constexpr Duration kDeferralInterval = 200ms;
constexpr Duration kDeferralTimeout = 60s;
// A storage task compiles its filter outside the budgets, so the filter may take this fraction of a worker's cap.
constexpr uint64_t kFilterMemoryDivisor = 32;

void check_filter_memory(const RecordFilter& filter, ReplicaMap& replicas) {
  const auto get_filter_bytes = [&](const std::string& where) {
    return FilterSet::get_memory_bytes(filter.schema, {&where, 1});
  };
  const uint64_t total_bytes = get_filter_bytes(filter.where);
  const uint64_t size = total_bytes - std::min<uint64_t>(total_bytes, get_filter_bytes(""));
  for (const StorageWorker& worker : replicas.get_workers() | std::views::values) {
    const uint64_t cap_bytes = worker.info.description.memory_cap_bytes;
    if (!worker.is_up || size <= cap_bytes / kFilterMemoryDivisor) continue;
    throw_error(ErrorCode::kInvalidInput,
                "the filter takes {}, too much for the workers' memory cap of {}; divide it among several deletions, "
                "or use a memory cap of {} MiB",
                format_byte_size(size), format_byte_size(cap_bytes),
                divide_rounding_up(size * kFilterMemoryDivisor, kMiB));
  }
}

void check_expiry(const std::string& name, const Dataset& dataset, const ExpiryRequest& request) {
  const std::string time = format_json(format_time(request.watermark));
  const bool is_future = decode_i64(request.watermark) > get_unix_milliseconds();
  check_input(!is_future || request.is_future_allowed,
              "before={} is in the future, so new records would be skipped until then; pass --allow-future (in HTTP, "
              "\"allow_future\": true) if that is intended",
              time);
  const DatasetTotals& totals = dataset.totals;
  const bool is_emptying =
      totals.record_count > 0 && totals.time_bounds.maximum < request.watermark && !is_link_log(dataset.schema);
  check_input(!is_emptying || is_future || request.is_emptying_allowed,
              "before={} would remove all {} records of dataset \"{}\", whose last time is {}; pass --allow-empty (in "
              "HTTP, \"allow_empty\": true) if that is intended",
              time, totals.record_count, name, format_json(format_time(totals.time_bounds.maximum)));
}

// Returns the replica count for rows that replace those that `rule` deletes.
uint32_t get_max_replica_count(const Dataset& dataset, const DeletionRule& rule) {
  uint32_t replica_count = 0;
  for (const DatasetGroup& group : dataset.groups) {
    if (rule.may_delete_rows(group)) replica_count = std::max(replica_count, group.placement.replica_count);
  }
  return replica_count == 0 ? dataset.replica_count : replica_count;
}

// An expiry must be able to free full disks.
RewritePurpose get_net_sort_purpose(std::optional<Word> watermark) {
  return watermark ? RewritePurpose::kRequired : RewritePurpose::kRequested;
}

}  // namespace

Word get_ingest_watermark(const Dataset* dataset) {
  return dataset == nullptr || is_link_log(dataset->schema) ? 0 : dataset->get_watermark();
}

Json describe_receipt(const OperationReceipt& receipt) {
  return {{"sequence", receipt.sequence}, {"removed_record_count", receipt.removed_record_count}};
}

Json format_time(Word time) { return format_json_value({TypeKind::kTimestamp}, std::span(&time, 1)); }

JobGateway& DatasetOperations::get_gateway() const {
  if (gateway_ == nullptr) throw Error(ErrorCode::kUnavailable, "the leader has not resumed its batches yet");
  return *gateway_;
}

Word DatasetOperations::get_pending_watermark(const std::string& dataset) const {
  if (const auto pending = pending_watermarks_.find(dataset); pending != pending_watermarks_.end()) {
    return pending->second;
  }
  return get_ingest_watermark(catalog_.get_catalog().find_dataset(dataset));
}

RewriteLimits DatasetOperations::get_rewrite_limits(RewritePurpose purpose) {
  services_.update_disk_space();  // The limits last for the whole operation.
  return services_.disk_space.get_rewrite_limits(purpose);
}

Json DatasetOperations::describe_no_change() const {
  return describe_receipt({.sequence = catalog_.get_catalog().position.sequence});
}

Json DatasetOperations::record_change(const OperationScope& scope, uint64_t removed_record_count) {
  const OperationReceipt receipt{.request_hash = scope.request_hash.value_or(0),
                                 .sequence = catalog_.get_catalog().position.sequence,
                                 .removed_record_count = removed_record_count};
  if (scope.request_hash) catalog_.append_change(receipt);
  return describe_receipt(receipt);
}

Json DatasetOperations::commit_change(const OperationScope& scope, ReplaceGroups change,
                                      const GroupRewriter& rewriter) {
  rewriter.describe_change(change);
  const Dataset& dataset = catalog_.get_catalog().get_dataset(change.dataset);
  const uint64_t old_record_count = dataset.totals.record_count;
  evaluate_failpoint("rewrite.before_commit");
  catalog_.append_change(change);
  const uint64_t sequence = catalog_.get_catalog().position.sequence;
  spdlog::info("groups_replaced dataset={} sequence={} removed={} added={}", change.dataset, sequence,
               change.removed.size(), change.added.size());
  return record_change(scope, old_record_count - dataset.totals.record_count);
}

// Ingest continues during a rewrite. Ingests with rows below a new watermark wait only from the second pass on. Any
// ingest can match a filter, so all wait, from the third pass on.
bool DatasetOperations::try_delete_rows(const OperationScope& scope, const DeletionRule& rule, GroupRewriter& rewriter,
                                        bool stops_on_full_disks) {
  const boost::scope::scope_exit cleanup([&] {
    pending_watermarks_.erase(scope.dataset);
    suspended_datasets_.erase(scope.dataset);
  });
  GroupSet examined;
  for (size_t pass_index = 0;; ++pass_index) {
    for (const DatasetGroup& group : get_dataset(scope).groups) {
      if (rule.may_delete_rows(group) && examined.insert(group.info.id).second) rewriter.delete_rows(group, rule);
    }
    if (rewriter.advance_steps()) return true;
    const uint64_t sequence = catalog_.get_catalog().position.sequence;
    while (!rewriter.advance_steps()) {
      if (stops_on_full_disks && rewriter.is_out_of_space()) return false;
    }
    if (rule.watermark && rule.sequences.last > sequence) pending_watermarks_[scope.dataset] = *rule.watermark;
    if (rule.filter && pass_index > 0) suspended_datasets_.insert(scope.dataset);
  }
}

std::unique_ptr<GroupRewriter> DatasetOperations::delete_rows(const OperationScope& scope, const DeletionRule& rule,
                                                              const std::function<void(GroupRewriter&)>& add_rows,
                                                              RewritePurpose final_purpose) {
  const RewriteLimits requested_limits = get_rewrite_limits(RewritePurpose::kRequested);
  std::string space_error;
  const auto try_rewrite = [&](bool is_limited) {
    auto rewriter = std::make_unique<GroupRewriter>(services_, scope.lock, scope.stop_token, get_dataset(scope),
                                                    is_limited ? requested_limits : RewriteLimits());
    if (add_rows) add_rows(*rewriter);
    if (try_delete_rows(scope, rule, *rewriter, is_limited)) return rewriter;
    space_error = rewriter->get_last_error();
    return std::unique_ptr<GroupRewriter>();
  };
  if (auto rewriter = try_rewrite(true)) return rewriter;
  separate_deleted_rows(services_, scope.lock, scope.stop_token, scope.dataset, rule);
  const auto has_held_snapshot = [&] { return services_.get_max_held_sequence(scope.dataset) > 0; };
  try {
    // The commit frees no segment that a batch keeps.
    if (auto rewriter = try_rewrite(final_purpose != RewritePurpose::kRequired || has_held_snapshot())) return rewriter;
    throw_error(ErrorCode::kIo, "cannot rewrite the dataset's segments, so it is unchanged: {}", space_error);
  } catch (const Error& error) {
    const bool is_held = !get_dataset(scope).removed_groups.empty() || has_held_snapshot();
    if (error.get_code() != ErrorCode::kIo || !is_held) throw;
    throw_error(ErrorCode::kIo,
                "{}; a batch keeps the segments of dataset \"{}\", so repeat the command after its end or after "
                "`tercet batch delete`",
                error.what(), scope.dataset);
  }
}

Json DatasetOperations::drop_dataset(const OperationScope& scope, uint64_t created_sequence) {
  const Dataset* dataset = catalog_.get_catalog().find_dataset(scope.dataset);
  if (dataset == nullptr || dataset->created_sequence != created_sequence) return describe_no_change();
  const uint64_t record_count = dataset->totals.record_count;
  catalog_.append_change(DropDataset{scope.dataset});
  return record_change(scope, record_count);
}

Json DatasetOperations::set_sort_key(const OperationScope& scope, std::span<const std::string> column_names) {
  catalog_.append_change(SetSortKey{scope.dataset, parse_sort_key(get_dataset(scope).schema, column_names)});
  return record_change(scope, 0);
}

Json DatasetOperations::undo_ingest(const OperationScope& scope, const std::string& ingest_id) {
  const std::optional<IndexEntry> entry = IngestLookup(index_, scope.lock, scope.dataset).find_ingest(ingest_id);
  if (!entry) {
    throw_error(ErrorCode::kNotFound, "dataset \"{}\" has no batch \"{}\" within the retention limits", scope.dataset,
                ingest_id);
  }
  const auto& ingest = std::get<IngestRecord>(entry->second.content);
  if (ingest.is_undone) return describe_no_change();
  return commit_change(scope, {.dataset = scope.dataset, .undone_ingest = entry}, *prepare_undo(scope, ingest));
}

std::unique_ptr<GroupRewriter> DatasetOperations::prepare_undo(const OperationScope& scope,
                                                               const IngestRecord& ingest) {
  if (ingest.sequence <= get_dataset(scope).netted_sequence) {
    throw_error(ErrorCode::kConflict, "batch \"{}\" cannot be undone: dataset \"{}\" was compacted to its net records",
                ingest.id, scope.dataset);
  }
  return delete_rows(scope, {.sequences = {.first = ingest.sequence, .last = ingest.sequence}});
}

Json DatasetOperations::delete_records(const OperationScope& scope, const std::string& where) {
  check_input(std::ranges::any_of(where, [](unsigned char character) { return character > ' '; }),
              "field \"where\" is empty; to delete every record, drop the dataset");
  RecordFilter filter{.schema = get_dataset(scope).schema};
  filter.where = resolve_time_literals(filter.schema, where, scope.now_unix_ms);
  validate_filter(filter.schema, filter.where);
  check_filter_memory(filter, services_.replicas);
  if (const std::optional<uint32_t> time_word = find_time_word(filter.schema))
    filter.time_bounds = compute_selected_ranges(filter.schema, filter.where, *time_word).get_bounds();
  const auto rewriter =
      delete_rows(scope, {.sequences = kAllSequences, .filter = std::make_shared<RecordFilter>(filter)});
  ReplaceGroups change;
  rewriter->describe_change(change);
  if (change.removed.empty()) return record_change(scope, 0);
  const uint64_t filtered_sequence =
      std::max(rewriter->get_last_deleted_sequence(), get_dataset(scope).netted_sequence);
  return commit_change(scope, {.dataset = scope.dataset, .filtered_sequence = filtered_sequence}, *rewriter);
}

Json DatasetOperations::add_column(const OperationScope& scope, const AddColumn& change) {
  const Dataset& dataset = get_dataset(scope);
  const Column& column = change.column;
  Schema schema = dataset.schema;
  if (const std::optional<size_t> index = schema.find_column(column.name)) {
    const std::vector<Word>* default_value = schema.find_default_value(*index);
    check_input(schema.columns[*index] == column && default_value != nullptr && *default_value == change.default_value,
                "dataset \"{}\" already has the column \"{}\", with another type or default", scope.dataset,
                column.name);
    return describe_no_change();
  }
  schema.columns.push_back(column);
  parse_schema(format_schema(schema));
  // Release 0.4.0 would take the column for the time column, whose bounds the earlier segments lack.
  if (column.type.kind == TypeKind::kTimestamp && !find_time_word(dataset.schema))
    check_feature_enabled("a dataset's first timestamp column", 7);
  check_input(
      is_link_log(schema) == is_link_log(dataset.schema) || dataset.get_watermark() == 0,
      "column \"{}\" would make dataset \"{}\" a link log, but its expired records were not folded; use another name",
      column.name, scope.dataset);
  catalog_.append_change(change);
  return record_change(scope, 0);
}

Json DatasetOperations::replace_ingest(const OperationScope& scope, uint64_t sequence, std::vector<DatasetGroup> groups,
                                       const std::function<void()>& check_groups) {
  const SequenceRange sequences{.first = sequence, .last = sequence};
  const DeletionRule rule{.sequences = sequences};
  const uint32_t replica_count = get_max_replica_count(get_dataset(scope), rule);
  for (DatasetGroup& group : groups) {
    group.ingest_sequences = sequences;
    group.placement.replica_count = replica_count;
  }
  const auto rewriter = delete_rows(scope, rule, [&](GroupRewriter& target) {
    for (const DatasetGroup& group : groups) target.add_staged_group(group);
  });
  check_groups();
  return commit_change(scope, {.dataset = scope.dataset}, *rewriter);
}

Json DatasetOperations::expire_records(const OperationScope& scope, const ExpiryRequest& request) {
  const Dataset& dataset = get_dataset(scope);
  check_input(find_time_word(dataset.schema).has_value(),
              "dataset \"{}\" was created without a timestamp column to expire by", scope.dataset);
  if (request.watermark <= dataset.get_watermark()) return describe_no_change();
  check_expiry(scope.dataset, dataset, request);
  const DeletionRule rule{.sequences = kAllSequences, .watermark = request.watermark};
  if (is_link_log(dataset.schema) && dataset.totals.time_bounds.minimum < request.watermark) {
    return run_net_sort(scope, build_fold_sort(scope.dataset, dataset.schema, request.watermark), request.watermark);
  }
  // The summaries bound `end_time` by the longest duration. For another timestamp, they lack the lags of ingests from
  // before kSecondaryTimesVersion, and include deleted rows.
  const auto rewriter = delete_rows(scope, rule, [&](GroupRewriter& target) {
    if (catalog_.get_catalog().feature_version >= kSecondaryTimesVersion && has_second_timestamp(dataset.schema))
      target.measure_expired_times(dataset.schema);
  });
  Json response = commit_change(scope, {.dataset = scope.dataset, .watermark = request.watermark}, *rewriter);
  if (const std::optional<TimeMaxima> times = rewriter->get_expired_times())
    catalog_.append_change(SetExpiredTimes{scope.dataset, *times});
  return response;
}

Json DatasetOperations::net_records(const OperationScope& scope) {
  return run_net_sort(scope, build_net_sort(scope.dataset, get_dataset(scope).schema), std::nullopt);
}

Json DatasetOperations::run_net_sort(const OperationScope& scope, const Json& sort, std::optional<Word> watermark) {
  NetSortBatch batch(get_gateway(), scope.lock);
  const auto [job_id, origin] = batch.run_sort(sort, get_net_sort_purpose(watermark), scope.stop_token);
  return import_net_records(scope, job_id, origin, watermark);
}

Json DatasetOperations::replace_with_output(const OperationScope& scope, const std::string& job_id,
                                            std::optional<uint64_t> sequence) {
  JobGateway& gateway = get_gateway();
  JobOrigin origin;
  {
    const ScopedUnlock unlock(scope.lock);
    origin = gateway.describe_job(job_id);
  }
  check_complete_net_sort(job_id, origin, scope.dataset, get_dataset(scope).schema);
  check_input(sequence.value_or(origin.sequence) == origin.sequence, "job \"{}\" read sequence={}, not sequence={}",
              job_id, origin.sequence, sequence.value_or(0));
  // A later batch can have the same ID, but reads a later snapshot.
  const Dataset& dataset = get_dataset(scope);
  if (dataset.netting_job_id == job_id && dataset.netted_sequence == origin.sequence) return describe_no_change();
  return import_net_records(scope, job_id, origin, std::nullopt);
}

Json DatasetOperations::import_net_records(const OperationScope& scope, const std::string& job_id,
                                           const JobOrigin& origin, std::optional<Word> watermark) {
  catalog_.check_serving();
  const DatasetCatalog& catalog = catalog_.get_catalog();
  const Dataset& dataset = get_dataset(scope);
  const uint64_t sequence = origin.sequence;
  const auto output = catalog.outputs.find(origin.output_id);
  if (output == catalog.outputs.end()) throw_error(ErrorCode::kNotFound, "job \"{}\" has no stored output", job_id);
  if (sequence < std::max({dataset.created_sequence, dataset.last_deletion_sequence, dataset.netted_sequence})) {
    throw_error(ErrorCode::kConflict, "records of dataset \"{}\" were removed after sequence={}; compact it again",
                scope.dataset, sequence);
  }
  if (!dataset.column_sequences.empty() && sequence < dataset.column_sequences.back()) {
    throw_error(ErrorCode::kConflict, "dataset \"{}\" gained a column after sequence={}; compact it again",
                scope.dataset, sequence);
  }
  const DeletionRule rule{.sequences = {.first = 0, .last = sequence}, .watermark = watermark};
  // Output parts have no sample, so they are rewritten.
  const std::optional<Word> net_time = watermark.transform([](Word time) { return time - 1; });
  const uint32_t replica_count = get_max_replica_count(dataset, rule);
  const auto import_parts = [&, parts = output->second](GroupRewriter& target) {
    for (const PlacedFile& part : parts) target.import_part(part.info, net_time, replica_count);
  };
  const auto rewriter = delete_rows(scope, rule, import_parts, get_net_sort_purpose(watermark));
  // Later ingests keep all their rows, and so can still be undone.
  const uint64_t netted_sequence =
      watermark ? std::max(dataset.created_sequence, rewriter->get_last_deleted_sequence()) : sequence;
  return commit_change(scope,
                       {.dataset = scope.dataset,
                        .watermark = watermark.value_or(0),
                        .netted_sequence = netted_sequence,
                        .netting_job_id = job_id},
                       *rewriter);
}

CompactionPlan DatasetOperations::plan_dataset_compaction(const std::string& name, bool is_requested,
                                                          uint64_t last_sequence) {
  const DatasetCatalog& catalog = catalog_.get_catalog();
  return compaction_states_[name].trigger.plan_compaction(catalog.get_dataset(name), services_.replicas,
                                                          catalog.settings, is_requested, last_sequence);
}

bool DatasetOperations::run_compaction(const OperationScope& scope, CompactionPlan plan, const RewriteLimits& limits) {
  GroupRewriter rewriter(services_, scope.lock, scope.stop_token, get_dataset(scope), limits);
  for (const auto& segments : plan.segment_merges) rewriter.merge_segments(segments);
  for (auto& groups : plan.group_merges) rewriter.merge_groups(std::move(groups));
  for (const auto& [group, slice_count] : plan.splits) rewriter.split_group(group, slice_count);
  while (!rewriter.advance_steps()) {
  }
  ReplaceGroups change;
  rewriter.describe_change(change);
  if (change.removed.empty()) return false;
  commit_change(scope, {.dataset = scope.dataset}, rewriter);
  return true;
}

// The groups that one pass writes can be merged by the next. Later ingests are left out, so that the passes end.
Json DatasetOperations::compact_groups(const OperationScope& scope) {
  const uint64_t last_sequence = catalog_.get_catalog().position.sequence;
  const RewriteLimits limits = get_rewrite_limits(RewritePurpose::kRequested);
  size_t min_deferred_count = SIZE_MAX;
  for (Clock::time_point progress_time = Clock::now(); !scope.stop_token.stop_requested();) {
    catalog_.check_serving();
    CompactionPlan plan = plan_dataset_compaction(scope.dataset, true, last_sequence);
    const size_t merge_count = plan.segment_merges.size() + plan.group_merges.size();
    const size_t deferred_count = plan.deferred_group_count + merge_count;
    // A pass leaves no receipt, so that a new leader continues the request.
    if (run_compaction({scope.lock, scope.stop_token, scope.dataset}, std::move(plan), limits)) {
      min_deferred_count = SIZE_MAX;
      continue;
    }
    if (deferred_count == 0) return describe_no_change();
    if (min_deferred_count == SIZE_MAX)
      spdlog::info("compaction_deferred dataset={} group_count={}", scope.dataset, deferred_count);
    if (deferred_count < min_deferred_count)
      std::tie(min_deferred_count, progress_time) = std::pair(deferred_count, Clock::now());
    if (Clock::now() - progress_time > kDeferralTimeout) {
      if (merge_count > 0) {
        throw_error(
            ErrorCode::kIo,
            "dataset \"{}\" is only partly compacted: {} merges would take the disk space that the workers keep "
            "free for ingests; expire or drop data, or add workers",
            scope.dataset, merge_count);
      }
      throw_error(
          ErrorCode::kIo,
          "dataset \"{}\" is only partly compacted: {} groups lack a copy or have a holder that is down; repeat "
          "the command after `tercet cluster wait`",
          scope.dataset, deferred_count);
    }
    runner_.yield_dataset(scope.lock, scope.dataset, kDeferralInterval, scope.stop_token);
    if (get_dataset(scope).created_sequence > last_sequence) {
      throw_error(ErrorCode::kNotFound, "dataset \"{}\" was dropped during its compaction", scope.dataset);
    }
  }
  throw Error(ErrorCode::kCancelled, "the compaction was cancelled");
}

void DatasetOperations::start_compactions() {
  const DatasetCatalog& catalog = catalog_.get_catalog();
  std::erase_if(compaction_states_, [&](const auto& entry) { return catalog.find_dataset(entry.first) == nullptr; });
  if (services_.replicas.is_inventory_pending()) return;
  for (const auto& [name, dataset] : catalog.datasets) {
    if (dataset.groups.empty() || !runner_.can_start_in_background(name)) continue;
    CompactionState& state = compaction_states_[name];
    const GroupId last_group = dataset.groups.back().info.id;
    if (state.examined_group == last_group && Clock::now() - state.examination_time < kExaminationInterval) continue;
    state.examined_group = last_group;
    state.examination_time = Clock::now();
    const auto plan = std::make_shared<CompactionPlan>(plan_dataset_compaction(name, false, catalog.position.sequence));
    if (plan->is_empty()) continue;
    runner_.start_in_background(name, [this, name, plan](Lock& lock, const std::stop_token& stop_token) {
      run_compaction({lock, stop_token, name}, std::move(*plan), get_rewrite_limits(RewritePurpose::kBackground));
      return Json();
    });
  }
}

}  // namespace tercet
