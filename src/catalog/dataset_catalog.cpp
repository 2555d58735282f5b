#include "catalog/dataset_catalog.h"

#include <ranges>

#include "base/hash.h"
#include "storage/block_packer.h"

namespace tercet {
namespace {

constexpr size_t kMaxTermCount = 1024;
constexpr size_t kMaxSummaryCount = 64;

SegmentId get_segment_id(const DatasetSegment& segment) { return segment.info.id; }

auto find_segment(Dataset& dataset, SegmentId id) {
  return std::ranges::lower_bound(dataset.segments, id, {}, get_segment_id);
}

// Returns whether the oldest batch is beyond the retention time, or the batches exceed their count by `slack`.
bool has_forgettable_batch(const Dataset& dataset, const StorageSettings& settings, int64_t time, size_t slack) {
  return !dataset.batches.empty() && (dataset.batches.size() > settings.batch_retention_count + slack ||
                                      time - dataset.batches.begin()->second.commit_time >
                                          static_cast<int64_t>(settings.batch_retention_seconds * 1000));
}

// Starts a partition whenever the last one holds 1/16 of the records.
void add_summary(Dataset& dataset, const CommitBatch& change, uint64_t sequence) {
  if (change.batch.record_count == 0) return;
  auto& summaries = dataset.summaries;
  uint64_t total_count = 0;
  for (const SummaryPartition& partition : summaries) total_count += partition.record_count;
  if (summaries.empty() || summaries.back().removed_sequence != kNeverRemoved ||
      (summaries.back().record_count * 16 >= total_count && summaries.size() < kMaxSummaryCount)) {
    summaries.push_back({.added_sequence = sequence});
  }
  summaries.back().summary.merge_summary(change.summary);
  summaries.back().record_count += change.batch.record_count;
}

struct ChangeApplier {
  DatasetCatalog& catalog;
  const SegmentObserver& observer;

  Dataset& get_dataset(const std::string& name) const { return const_cast<Dataset&>(catalog.get_dataset(name)); }

  // New IDs are near the end, so this does not move the whole list.
  void add_segments(Dataset& dataset, std::span<const DatasetSegment> added) const {
    if (added.empty()) return;
    auto& segments = dataset.segments;
    const SegmentId lowest_id = std::ranges::min(added | std::views::transform(get_segment_id));
    const auto first_index = find_segment(dataset, lowest_id) - segments.begin();
    for (const DatasetSegment& segment : added) {
      segments.emplace_back(segment).added_sequence = catalog.position.sequence;
      catalog.open_uploads.erase(get_upload_id(segment.info.id));
      observer(segment.info, segment.replica_count);
    }
    std::ranges::sort(segments | std::views::drop(first_index), {}, get_segment_id);
  }

  void operator()(const StartTerm& change) const {
    catalog.position.term_hash = catalog.position.history_hash;
    catalog.terms.push_back({catalog.position.index, catalog.position.term_hash, catalog.position.sequence});
    if (catalog.terms.size() > kMaxTermCount) catalog.terms.erase(catalog.terms.begin());
    if (change.recovered_generation == 0) return;
    catalog.position.generation = change.recovered_generation;
    catalog.open_uploads.clear();
    catalog.outputs.clear();
    catalog.recorders = {};
  }

  void operator()(const OpenUpload& change) const {
    catalog.last_upload = change.upload;
    catalog.open_uploads.insert(change.upload);
  }

  void operator()(const CloseUpload& change) const { catalog.open_uploads.erase(change.upload); }

  void operator()(const CommitBatch& change) const {
    const uint64_t sequence = ++catalog.position.sequence;
    if (catalog.find_dataset(change.dataset) == nullptr) {
      catalog.datasets.emplace(change.dataset, Dataset{change.schema, change.replica_count, sequence});
    }
    Dataset& dataset = get_dataset(change.dataset);
    dataset.batches.emplace(sequence, change.batch).first->second.index = catalog.position.index;
    dataset.batch_sequences[change.batch.id] = sequence;
    catalog.open_uploads.erase(change.batch.upload);
    add_segments(dataset, change.segments);
    add_summary(dataset, change, sequence);
  }

  void operator()(const ReplaceSegments& change) const {
    const uint64_t sequence = ++catalog.position.sequence;
    Dataset& dataset = get_dataset(change.dataset);
    for (const SegmentId id : change.removed) find_segment(dataset, id)->removed_sequence = sequence;
    dataset.removed_segments[sequence] = change.removed;
    add_segments(dataset, change.added);
    if (change.watermark != 0 || change.undone_sequence != 0 || change.netted_sequence != 0) {
      dataset.last_deletion_sequence = sequence;
    }
    if (const auto batch = dataset.batches.find(change.undone_sequence); batch != dataset.batches.end()) {
      batch->second.is_undone = true;
    }
    dataset.undo_floor = std::max(dataset.undo_floor, change.netted_sequence);
    if (change.netted_sequence != 0) dataset.netting_job_id = change.netting_job_id;
    if (change.watermark == 0) return;
    dataset.watermark = change.watermark;
    for (SummaryPartition& partition : dataset.summaries) {
      if (partition.summary.bounds[*find_time_word(dataset.schema)].maximum < change.watermark) {
        partition.removed_sequence = std::min(partition.removed_sequence, sequence);
      }
    }
  }

  void operator()(const DropDataset& change) const {
    get_dataset(change.dataset).dropped_sequence = ++catalog.position.sequence;
  }

  void purge_segments(Dataset& dataset, uint64_t sequence) const {
    SegmentId lowest_id = UINT64_MAX;
    auto& removed = dataset.removed_segments;
    for (; !removed.empty() && removed.begin()->first <= sequence; removed.erase(removed.begin())) {
      dataset.oldest_readable_sequence = removed.begin()->first;
      for (const SegmentId id : removed.begin()->second) {
        lowest_id = std::min(lowest_id, id);
        observer(find_segment(dataset, id)->info, 0);
      }
    }
    const auto is_purged = [&](const auto& item) { return item.removed_sequence <= sequence; };
    auto& segments = dataset.segments;
    segments.erase(std::remove_if(find_segment(dataset, lowest_id), segments.end(), is_purged), segments.end());
    std::erase_if(dataset.summaries, is_purged);
  }

  void operator()(const PurgeHistory& change) const {
    for (auto entry = catalog.datasets.begin(); entry != catalog.datasets.end();) {
      Dataset& dataset = entry->second;
      purge_segments(dataset, change.sequence);
      while (has_forgettable_batch(dataset, catalog.settings, change.time, 0)) {
        const auto oldest = dataset.batches.extract(dataset.batches.begin());
        dataset.batch_sequences.erase(oldest.mapped().id);
        dataset.undo_floor = std::max(dataset.undo_floor, oldest.key());
      }
      if (dataset.dropped_sequence > change.sequence) {
        ++entry;
        continue;
      }
      for (const DatasetSegment& segment : dataset.segments) observer(segment.info, 0);
      entry = catalog.datasets.erase(entry);
    }
  }

  void operator()(const CommitOutput& change) const {
    catalog.outputs[change.job_id] = change.segments;
    for (const SegmentInfo& info : change.segments) observer(info, kDefaultReplicaCount);
  }

  void operator()(const DeleteOutput& change) const {
    const auto output = catalog.outputs.extract(change.job_id);
    for (const SegmentInfo& info : output.mapped()) observer(info, 0);
  }

  void operator()(const StorageSettings& settings) const { catalog.settings = settings; }

  void operator()(const SetRecorders& change) const {
    catalog.recorders = change;
    catalog.recorder_change_index = catalog.position.index;
  }
};

}  // namespace

std::vector<RowRun> DatasetSegment::list_runs() const {
  return runs.empty() ? std::vector<RowRun>{{added_sequence, info.record_count}} : runs;
}

void DatasetCatalog::apply_change(const CatalogChange& change, ByteSpan body, const SegmentObserver& observer) {
  ++position.index;
  position.history_hash = hash_bytes(body, position.history_hash);
  std::visit(ChangeApplier{*this, observer}, change);
}

const Dataset* DatasetCatalog::find_dataset(const std::string& name, uint64_t sequence) const {
  for (auto [entry, end] = datasets.equal_range(name); entry != end; ++entry) {
    const Dataset& dataset = entry->second;
    if (dataset.created_sequence <= sequence && sequence < dataset.dropped_sequence) return &dataset;
  }
  return nullptr;
}

const Dataset& DatasetCatalog::get_dataset(const std::string& name) const {
  const Dataset* dataset = find_dataset(name);
  if (dataset == nullptr) throw_error(ErrorCode::kNotFound, "dataset \"{}\" does not exist", name);
  return *dataset;
}

void DatasetCatalog::visit_segments(const SegmentObserver& observer) const {
  for (const Dataset& dataset : datasets | std::views::values) {
    for (const DatasetSegment& segment : dataset.segments) observer(segment.info, segment.replica_count);
  }
  for (const SegmentInfo& info : outputs | std::views::values | std::views::join) observer(info, kDefaultReplicaCount);
}

bool DatasetCatalog::is_purge_effective(const PurgeHistory& purge) const {
  return std::ranges::any_of(datasets | std::views::values, [&](const Dataset& dataset) {
    return dataset.dropped_sequence <= purge.sequence ||
           (!dataset.removed_segments.empty() && dataset.removed_segments.begin()->first <= purge.sequence) ||
           has_forgettable_batch(dataset, settings, purge.time, settings.batch_retention_count / 100);
  });
}

bool DatasetCatalog::includes_position(const HistoryPosition& other) const {
  return other.sequence == 0 || other.generation < position.generation || shares_history(other);
}

bool DatasetCatalog::shares_history(const HistoryPosition& other) const {
  if (other.generation != position.generation || other.index > position.index) return false;
  if (other.index == position.index) return other == position;
  // Two histories that share a term agree on all of it that both contain.
  const auto next_term = std::ranges::upper_bound(terms, other.index, {}, &Term::first_index);
  return next_term == terms.begin() || std::prev(next_term)->hash == other.term_hash;
}

uint64_t DatasetCatalog::count_forked_changes(const DatasetCatalog& other) const {
  uint64_t fork_sequence = position.sequence;
  for (const Term& term : terms | std::views::reverse) {
    if (std::ranges::contains(other.terms, term.hash, &Term::hash)) break;
    fork_sequence = term.sequence;
  }
  return position.sequence - fork_sequence;
}

DatasetSnapshot make_snapshot(const Dataset& dataset, uint64_t sequence) {
  DatasetSnapshot snapshot{dataset.schema, sequence};
  const auto is_visible = [&](const auto& item) {
    return item.added_sequence <= sequence && sequence < item.removed_sequence;
  };
  for (const auto& segment : dataset.segments | std::views::filter(is_visible)) {
    snapshot.segments.push_back(segment.info);
    snapshot.groups.push_back(make_single_segment_group(segment.info, segment.time_bounds));
  }
  snapshot.watermark = dataset.watermark;
  for (const auto& partition : dataset.summaries | std::views::filter(is_visible)) {
    snapshot.summary.merge_summary(partition.summary);
  }
  return snapshot;
}

DatasetCatalog replay_history(ByteSpan stream) {
  auto catalog = decode_message<DatasetCatalog>(take_commit_record(stream).body);
  while (!stream.empty()) {
    const CommitRecord record = take_commit_record(stream);
    const auto throw_mismatch = [&] {
      throw_error(ErrorCode::kCorrupt, "the commit record with index={} does not continue the catalog's history",
                  record.header.position.index);
    };
    if (hash_bytes(record.body, catalog.position.history_hash) != record.header.position.history_hash) throw_mismatch();
    catalog.apply_change(decode_message<CatalogChange>(record.body), record.body, [](const SegmentInfo&, uint32_t) {});
    if (catalog.position != record.header.position) throw_mismatch();
  }
  return catalog;
}

}  // namespace tercet
