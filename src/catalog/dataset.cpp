#include "catalog/dataset.h"

#include <ranges>

#include "storage/secondary_times.h"

namespace tercet {
namespace {

constexpr size_t kMaxSummaryCount = 64;
constexpr size_t kMaxExporterNameCount = 16'384;
constexpr size_t kMaxReplacedTimezoneCount = 1024;
constexpr size_t kRecentIngestCount = 100;
constexpr uint64_t kPeriodsPerRetentionTime = 256;

GroupId get_group_id(const DatasetGroup& group) { return group.info.id; }

void report_shard(const IndexShard& shard, bool is_referenced, const GroupObserver& observer) {
  if (shard.layout.page_count == 0) return;
  observer(make_single_segment_group(shard.file.info), is_referenced ? shard.file.placement : GroupPlacement{});
}

void release_forgotten_shards(IngestHistory& ingests, const GroupObserver& observer) {
  for (IndexShard& shard : ingests.shards) {
    if (shard.last_ordinal >= ingests.forgotten_count || shard.registry_change_index > 0) continue;
    report_shard(shard, false, observer);
    shard = {.layout = {.first_hash = shard.layout.first_hash, .last_hash = shard.layout.last_hash}};
  }
}

void mark_ingests_untracked(IngestHistory& ingests) {
  ingests.untracked_commit_time = ingests.last_commit_time;
  ingests.untracked_ingest_count = ingests.ingest_count;
}

// Starts a partition whenever the last one holds 1/16 of the records, or lacks the lags that the ingest has.
void add_summary(Dataset& dataset, const CommitIngest& change, uint64_t sequence) {
  std::vector<SummaryPartition>& summaries = dataset.summaries;
  if (change.ingest.record_count == 0) return;
  uint64_t total_count = 0;
  for (const SummaryPartition& partition : summaries) total_count += partition.record_count;
  if (summaries.empty() || summaries.back().removed_sequence != kNeverRemoved ||
      summaries.back().summary.max_lags.size() < change.summary.max_lags.size() ||
      (summaries.back().record_count * 16 >= total_count && summaries.size() < kMaxSummaryCount)) {
    summaries.push_back({.added_sequence = sequence});
  }
  RecordSummary summary = change.summary;
  summary.convert_to_schema(dataset.schema);
  summary.skipped_times.clear();
  summaries.back().summary.merge_summary(summary);
  summaries.back().record_count += change.ingest.record_count;
}

// A partition that also has other ingests stays, since a summary cannot be subtracted.
void undo_summary(Dataset& dataset, const IngestRecord& ingest, uint64_t sequence) {
  const auto partition = std::ranges::find(dataset.summaries, ingest.sequence, &SummaryPartition::added_sequence);
  if (partition == dataset.summaries.end() || partition->record_count != ingest.record_count) return;
  partition->record_count = 0;
  partition->removed_sequence = std::min(partition->removed_sequence, sequence);
}

bool is_undone(const SummaryPartition& partition, uint64_t sequence) {
  return partition.record_count == 0 && partition.removed_sequence <= sequence;
}

void apply_watermark(Dataset& dataset, const ReplaceGroups& change, uint64_t sequence) {
  dataset.watermarks[sequence] = change.watermark;
  for (SummaryPartition& partition : dataset.summaries) {
    Word& last_time = partition.summary.bounds[*find_time_word(dataset.schema)].maximum;
    if (last_time >= change.watermark) continue;
    if (change.netted_sequence == 0) {
      partition.removed_sequence = std::min(partition.removed_sequence, sequence);
    } else {
      last_time = change.watermark - 1;  // The time of the net records that replace the partition's.
    }
  }
}

// Covers the partitions with a time below the watermark of `sequence`, including the expired ones until their purge.
TimeMaxima compute_partition_times(const Dataset& dataset, uint64_t sequence, const auto& compute_times) {
  const Word watermark = dataset.get_watermark(sequence);
  TimeMaxima times;
  for (const SummaryPartition& partition : dataset.summaries) {
    if (partition.added_sequence <= sequence && !is_undone(partition, sequence) &&
        partition.summary.bounds[*find_time_word(dataset.schema)].minimum < watermark)
      merge_time_maxima(times, compute_times(dataset.schema, partition.summary, watermark));
  }
  return times;
}

void add_expired_times(Dataset& dataset, uint64_t sequence, TimeMaxima times) {
  const TimeMaxima previous_times = dataset.get_expired_times(sequence - 1);
  merge_time_maxima(times, previous_times);
  if (dataset.expired_times.empty() || times != previous_times) dataset.expired_times[sequence] = std::move(times);
}

// Keeps the entries that apply from `sequence` on.
void erase_superseded_entries(auto& entries, uint64_t sequence) {
  while (entries.size() > 1 && std::next(entries.begin())->first <= sequence) entries.erase(entries.begin());
}

void set_timezone(Dataset& dataset, uint64_t sequence, const std::string& timezone) {
  auto& replaced = dataset.replaced_timezones;
  if (replaced.size() == kMaxReplacedTimezoneCount) replaced.erase(replaced.begin());
  replaced[sequence] = std::exchange(dataset.timezone, timezone);
}

void undo_timezone(Dataset& dataset, uint64_t sequence) {
  const auto undone = dataset.replaced_timezones.extract(sequence);
  if (undone.empty()) return;
  const auto next = dataset.replaced_timezones.upper_bound(sequence);
  (next == dataset.replaced_timezones.end() ? dataset.timezone : next->second) = undone.mapped();
}

// New IDs are near the end, so this does not move the whole list.
void add_groups(Dataset& dataset, std::vector<DatasetGroup> added, uint64_t sequence, const GroupObserver& observer) {
  if (added.empty()) return;
  auto& groups = dataset.groups;
  const GroupId lowest_id = std::ranges::min(added | std::views::transform(get_group_id));
  const auto first_index = std::ranges::lower_bound(groups, lowest_id, {}, get_group_id) - groups.begin();
  for (DatasetGroup& group : added) {
    group.added_sequence = sequence;
    dataset.totals.add_group(group.info);
    observer(group.info, group.placement);
    groups.push_back(std::move(group));
  }
  std::ranges::sort(groups | std::views::drop(first_index), {}, get_group_id);
}

void remove_groups(Dataset& dataset, uint64_t sequence, const std::function<bool(GroupId)>& is_removed) {
  dataset.totals = {};
  for (DatasetGroup& group : dataset.groups) {
    if (is_removed(group.info.id)) {
      group.removed_sequence = sequence;
      dataset.removed_groups.push_back(group);
    } else {
      dataset.totals.add_group(group.info);
    }
  }
  std::erase_if(dataset.groups, [&](const DatasetGroup& group) { return group.removed_sequence == sequence; });
}

}  // namespace

void IngestHistory::add_ingest(const IngestRecord& ingest, std::span<const InputFileDigest> files,
                               uint64_t change_index, int64_t time, const StorageSettings& settings) {
  const uint64_t ordinal = ingest_count++;
  buffer[{hash_ingest_id(ingest.id, hash_seed), ordinal}] = {change_index, ingest};
  for (const InputFileDigest& file : files) {
    buffer[{hash_file_digest(file, hash_seed), ordinal}] = {change_index, IngestedFile{file, ingest.id}};
  }
  if (recent_ingests.size() == kRecentIngestCount) recent_ingests.erase(recent_ingests.begin());
  recent_ingests.push_back(ingest);
  last_commit_time = ingest.commit_time;
  const auto period_duration = static_cast<int64_t>(1000 * settings.batch_retention_seconds / kPeriodsPerRetentionTime);
  if (periods.empty() || time - periods.back().first_time > period_duration) {
    periods.push_back({.first_time = time});
  }
  periods.back().last_time = std::max(periods.back().last_time, time);
  periods.back().end_ordinal = ingest_count;
}

void IngestHistory::write_registry(std::span<const RegistryEntry> entries, uint64_t change_index) {
  if (!untracked_commit_time) mark_ingests_untracked(*this);
  for (const auto& [key, version] : entries)
    buffer[make_index_key(key, hash_seed)] = {change_index, RegistryValue{version}};
}

void IngestHistory::clear_index(const GroupObserver& observer) {
  forget_ingests(ingest_count, observer);
  buffer.clear();
  for (IndexShard& shard : shards) shard.registry_change_index = 0;
  release_forgotten_shards(*this, observer);
}

void IngestHistory::rebase_periods(int64_t time) {
  if (periods.empty()) return;
  const int64_t offset = time - periods.back().last_time;
  for (IngestPeriod& period : periods) {
    period.first_time = std::min(period.first_time + offset, time);
    period.last_time = std::min(period.last_time + offset, time);
  }
}

void IngestHistory::mark_undone(IndexEntry entry, uint64_t change_index) {
  auto& ingest = std::get<IngestRecord>(entry.second.content);
  ingest.is_undone = true;
  const auto recent = std::ranges::find(recent_ingests, ingest.sequence, &IngestRecord::sequence);
  if (recent != recent_ingests.end()) recent->is_undone = true;
  if (untracked_commit_time) write_registry(std::array{RegistryEntry{.key = make_undo_key(ingest.id)}}, change_index);
  buffer[entry.first] = {change_index, std::move(ingest)};
}

void IngestHistory::flush_buffer(const FlushIngestIndex& change, const GroupObserver& observer) {
  const auto old_shard = shards.begin() + (&get_shard(change.shards.front().layout.first_hash) - shards.data());
  for (auto entry = buffer.lower_bound({.hash = old_shard->layout.first_hash});
       entry != buffer.end() && entry->first.hash <= old_shard->layout.last_hash;) {
    entry = entry->second.change_index <= change.change_index ? buffer.erase(entry) : std::next(entry);
  }
  if (old_shard->registry_change_index >
      std::ranges::max(change.shards | std::views::transform(&IndexShard::registry_change_index)))
    mark_ingests_untracked(*this);  // The shard was lost.
  report_shard(*old_shard, false, observer);
  for (const IndexShard& shard : change.shards) report_shard(shard, true, observer);
  shards.insert_range(shards.erase(old_shard), change.shards);
  release_forgotten_shards(*this, observer);
}

uint64_t IngestHistory::count_expired_ingests(const StorageSettings& settings, int64_t time, uint64_t slack) const {
  uint64_t count = ingest_count - std::min(ingest_count, settings.batch_retention_count + slack);
  for (const IngestPeriod& period : periods) {
    if (time - period.last_time <= static_cast<int64_t>(1000 * settings.batch_retention_seconds)) break;
    count = std::max(count, period.end_ordinal);
  }
  return std::max(count, forgotten_count);
}

void IngestHistory::forget_ingests(uint64_t count, const GroupObserver& observer) {
  if (std::exchange(forgotten_count, count) == count) return;
  std::erase_if(periods, [&](const IngestPeriod& period) { return period.end_ordinal <= count; });
  std::erase_if(buffer, [&](const auto& entry) { return entry.first.ordinal < count; });
  const uint64_t recent_count = std::min<uint64_t>(recent_ingests.size(), ingest_count - count);
  recent_ingests.erase(recent_ingests.begin(), recent_ingests.end() - static_cast<ptrdiff_t>(recent_count));
  release_forgotten_shards(*this, observer);
}

const IndexShard& IngestHistory::get_shard(uint64_t hash) const {
  return *std::ranges::lower_bound(shards, hash, {}, [](const IndexShard& shard) { return shard.layout.last_hash; });
}

void DatasetTotals::add_group(const GroupInfo& group) {
  segment_count += group.member_count;
  size += group.size;
  record_count += group.record_count;
  retraction_count += group.retraction_count;
  time_bounds = merge_bounds(time_bounds, group.time_bounds);
}

Word Dataset::get_watermark(uint64_t sequence) const {
  const auto next = watermarks.upper_bound(sequence);
  return next == watermarks.begin() ? 0 : std::prev(next)->second;
}

bool Dataset::is_readable(uint64_t sequence) const {
  return sequence >= oldest_readable_sequence || std::ranges::binary_search(pinned_sequences, sequence);
}

DatasetSnapshot Dataset::make_snapshot(uint64_t sequence) const {
  const auto later_column_count = column_sequences.end() - std::ranges::upper_bound(column_sequences, sequence);
  const size_t column_count = schema.columns.size() - later_column_count;
  DatasetSnapshot snapshot{
      .schema = schema.make_earlier_schema(column_count), .sequence = sequence, .watermark = get_watermark(sequence)};
  snapshot.expired_times = get_expired_times(sequence);
  snapshot.sort_key_words = list_sort_key_words(schema, get_sort_key());
  if (std::ranges::any_of(snapshot.sort_key_words,
                          [&](size_t word) { return word >= snapshot.schema.get_sign_word(); }))
    snapshot.sort_key_words.clear();
  const auto select_visible = std::views::filter(
      [&](const auto& item) { return item.added_sequence <= sequence && sequence < item.removed_sequence; });
  if (sequence >= truncation_sequence)
    snapshot.truncation_watermark = std::min(truncation_watermark, snapshot.watermark);
  std::vector<std::reference_wrapper<const DatasetGroup>> visible(std::from_range, removed_groups | select_visible);
  std::ranges::sort(visible, {}, get_group_id);
  const auto removed_count = std::ssize(visible);
  visible.append_range(groups | select_visible);
  std::ranges::inplace_merge(visible, visible.begin() + removed_count, {}, get_group_id);
  SnapshotHistory& history = snapshot.history;
  history = {.removals = removal_log.list_removals(sequence), .has_time_word = find_time_word(schema).has_value()};
  snapshot.groups.reserve(visible.size());
  history.group_sequences.reserve(visible.size());
  for (const DatasetGroup& group : visible) {
    snapshot.groups.push_back(group.info);
    history.group_sequences.push_back(group.ingest_sequences);
    if (!group.runs.empty()) history.segment_runs[group.info.id] = group.runs;
  }
  for (const auto& partition : summaries | select_visible) snapshot.summary.merge_summary(partition.summary);
  snapshot.summary.convert_to_schema(snapshot.schema);
  return snapshot;
}

void Dataset::visit_groups(const GroupObserver& observer) const {
  for (const DatasetGroup& group : groups) observer(group.info, group.placement);
  for (const DatasetGroup& group : removed_groups) observer(group.info, group.placement);
  for (const IndexShard& shard : ingests.shards) report_shard(shard, true, observer);
}

void Dataset::commit_ingest(const CommitIngest& change, const HistoryPosition& position, int64_t time,
                            const StorageSettings& settings, const GroupObserver& observer) {
  if (change.undo) replace_groups(*change.undo, position, observer);
  IngestRecord ingest = change.ingest;
  ingest.sequence = position.sequence;
  if (const auto& entries = change.provenance.registry_entries) ingests.write_registry(*entries, position.index);
  ingests.add_ingest(ingest, change.provenance.files, position.index, time, settings);
  if (ingest.record_count < ingest.input_record_count) record_truncation(position.sequence, get_watermark());
  if (!change.provenance.timezone.empty()) set_timezone(*this, position.sequence, change.provenance.timezone);
  for (const auto& entry : change.provenance.exporter_names) {
    if (exporter_names.size() < kMaxExporterNameCount) exporter_names.insert(entry);
  }
  removal_log.add_ingest(schema, position.sequence, change.groups);
  std::vector<DatasetGroup> added = change.groups;
  for (DatasetGroup& group : added) group.ingest_sequences = {.first = position.sequence, .last = position.sequence};
  add_groups(*this, std::move(added), position.sequence, observer);
  add_summary(*this, change, position.sequence);
}

void Dataset::replace_groups(const ReplaceGroups& change, const HistoryPosition& position,
                             const GroupObserver& observer) {
  if (change.netted_sequence == 0 && totals.time_bounds.minimum < change.watermark) {
    record_truncation(position.sequence, change.watermark);
  }
  std::vector<GroupId> removed = change.removed;
  std::ranges::sort(removed);
  const size_t earlier_count = removed_groups.size();
  remove_groups(*this, position.sequence, [&](GroupId id) { return std::ranges::binary_search(removed, id); });
  removal_log.add_change(schema, change, position.sequence, std::span(removed_groups).subspan(earlier_count));
  add_groups(*this, change.added, position.sequence, observer);
  if (change.watermark != 0 || change.undone_ingest || change.netted_sequence != 0 || change.filtered_sequence) {
    last_deletion_sequence = position.sequence;
  }
  if (change.undone_ingest) {
    ingests.mark_undone(*change.undone_ingest, position.index);
    const auto& ingest = std::get<IngestRecord>(change.undone_ingest->second.content);
    undo_timezone(*this, ingest.sequence);
    undo_summary(*this, ingest, position.sequence);
  }
  filtered_sequence = std::max(filtered_sequence, change.filtered_sequence.value_or(0));
  netted_sequence = std::max(netted_sequence, change.netted_sequence);
  if (!change.netting_job_id.empty()) netting_job_id = change.netting_job_id;
  if (change.watermark != 0) apply_watermark(*this, change, position.sequence);
}

void Dataset::add_column(const AddColumn& change, uint64_t sequence) {
  sort_key = get_sort_key();  // The new schema can have another default.
  schema.columns.push_back(change.column);
  schema.default_values.push_back(change.default_value);
  column_sequences.push_back(sequence);
  for (SummaryPartition& partition : summaries) partition.summary.convert_to_schema(schema);
  // Without recorded times, they are estimated from the summaries, which have the default.
  if (expired_times.empty()) return;
  if (const TimeMaxima times = get_expired_times(sequence); !times.empty())
    add_expired_times(*this, sequence, extend_expired_times(schema, times, get_watermark(sequence)));
}

void Dataset::record_truncation(uint64_t sequence, Word watermark) {
  if (watermark == 0) return;
  truncation_sequence = std::min(truncation_sequence, sequence);
  truncation_watermark = watermark;
}

TimeMaxima Dataset::get_expired_times(uint64_t sequence) const {
  if (const auto next = expired_times.upper_bound(sequence); next != expired_times.begin())
    return std::prev(next)->second;
  const Word watermark = get_watermark(sequence);
  if (watermark == 0) return {};
  TimeMaxima times = compute_partition_times(*this, sequence, estimate_expired_times);
  // The oldest retained partition is a sample of the purged ones, and of the records that ingests skipped.
  const auto oldest =
      std::ranges::find_if(summaries, [&](const auto& partition) { return partition.removed_sequence > sequence; });
  if (oldest != summaries.end()) merge_time_maxima(times, estimate_expired_times(schema, oldest->summary, watermark));
  return times;
}

void Dataset::record_expiry_times(uint64_t sequence) {
  add_expired_times(*this, sequence, compute_partition_times(*this, sequence, compute_expired_times));
}

void Dataset::set_expiry_times(uint64_t sequence, TimeMaxima times) {
  expired_times.erase(sequence);
  add_expired_times(*this, sequence, std::move(times));
}

void Dataset::record_skipped_times(const CommitIngest& change, uint64_t sequence) {
  const Word watermark = get_watermark();
  if (watermark == 0 || change.ingest.record_count == change.ingest.input_record_count) return;
  RecordSummary summary = change.summary;
  summary.convert_to_schema(schema);
  // The summary has such times if the watermark rose during the upload.
  if (!summary.bounds.empty() && summary.bounds[*find_time_word(schema)].minimum < watermark)
    merge_time_maxima(summary.skipped_times, compute_expired_times(schema, summary, watermark));
  add_expired_times(*this, sequence, std::move(summary.skipped_times));
}

void Dataset::drop_groups(uint64_t sequence) {
  dropped_sequence = sequence;
  remove_groups(*this, sequence, [](GroupId) { return true; });
}

bool is_purgeable(uint64_t added_sequence, uint64_t removed_sequence, uint64_t purge_sequence,
                  std::span<const uint64_t> pins) {
  if (removed_sequence > purge_sequence) return false;
  const auto pin = std::ranges::lower_bound(pins, added_sequence);
  return pin == pins.end() || *pin >= removed_sequence;
}

bool Dataset::has_purgeable_group(uint64_t sequence, std::span<const uint64_t> pins) const {
  return std::ranges::any_of(removed_groups, [&](const DatasetGroup& group) {
    return is_purgeable(group.added_sequence, group.removed_sequence, sequence, pins);
  });
}

void Dataset::purge_groups(uint64_t sequence, std::span<const uint64_t> pins, const GroupObserver& observer) {
  // A pin cannot make a snapshot readable again.
  pinned_sequences =
      pins | std::views::filter([&](uint64_t pin) { return is_readable(pin); }) | std::ranges::to<std::vector>();
  const auto release_item = [&](const auto& item) {
    if (!is_purgeable(item.added_sequence, item.removed_sequence, sequence, pins)) return false;
    oldest_readable_sequence = std::max(oldest_readable_sequence, item.removed_sequence);
    return true;
  };
  std::erase_if(summaries, release_item);
  std::erase_if(removed_groups, [&](const DatasetGroup& group) {
    const bool is_released = release_item(group);
    if (is_released) observer(group.info, {});
    return is_released;
  });
  const uint64_t oldest_sequence = std::min(oldest_readable_sequence, pins.empty() ? sequence : pins.front());
  erase_superseded_entries(watermarks, oldest_sequence);
  erase_superseded_entries(expired_times, oldest_sequence);
}

}  // namespace tercet
