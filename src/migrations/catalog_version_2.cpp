// The catalog as release 0.1.0 stored it, and its migration. The types in `version_2` must not change.
#include <ranges>

#include "catalog/packed_list.h"
#include "migrations/catalog_migration.h"

namespace tercet {
namespace version_2 {

struct Settings {
  uint64_t repair_grace_seconds = 30;
  uint64_t upload_lease_seconds = 0;
  uint64_t orphan_grace_seconds = 0;
  uint64_t quarantine_seconds = 0;
  uint64_t scrub_interval_seconds = 0;
  uint64_t batch_retention_seconds = 0;
  uint64_t batch_retention_count = 200'000;
};

struct Segment {
  SegmentInfo info;
  WordBounds time_bounds;
  uint32_t replica_count = 0;
  uint64_t added_sequence = 0;
  uint64_t removed_sequence = kNeverRemoved;
  std::vector<RowRun> runs;  // Empty if all rows came from the ingest with `added_sequence`.
};

void load(MessageReader& reader, std::vector<Segment>& segments) { load_packed_list(reader, segments); }

struct Ingest {
  std::string id;
  UploadId upload = 0;
  int64_t commit_time = 0;
  uint64_t input_record_count = 0;
  uint64_t input_checksum = 0;
  uint64_t record_count = 0;
  uint64_t change_index = 0;
  bool is_undone = false;
};

struct Dataset {
  Schema schema;
  uint32_t replica_count = 0;
  uint64_t created_sequence = 0;
  uint64_t dropped_sequence = kNeverRemoved;
  uint64_t oldest_readable_sequence = 0;
  uint64_t last_deletion_sequence = 0;
  uint64_t undo_floor = 0;
  std::string netting_job_id;
  Word watermark = 0;
  std::vector<Segment> segments;
  std::map<uint64_t, std::vector<SegmentId>> removed_segments;  // By sequence.
  std::vector<SummaryPartition> summaries;
  std::map<uint64_t, Ingest> ingests;  // By sequence.
  std::map<std::string, uint64_t> ingest_sequences;
};

struct Catalog {
  HistoryPosition position;
  std::vector<Term> terms;
  Settings settings;
  SetRecorders recorders;
  uint64_t recorder_change_index = 0;
  UploadId last_upload = 0;
  std::set<UploadId> open_uploads;
  std::multimap<std::string, Dataset> datasets;
  std::map<std::string, std::vector<SegmentInfo>> outputs;
};

struct CommitIngest {
  std::string dataset;
  Schema schema;
  uint32_t replica_count = 0;
  Ingest ingest;
  RecordSummary summary;
  std::vector<Segment> segments;
};
struct ReplaceSegments {
  std::string dataset;
  std::vector<SegmentId> removed;
  std::vector<Segment> added;
  Word watermark = 0;
  uint64_t undone_sequence = 0;
  uint64_t netted_sequence = 0;
  std::string netting_job_id;
};
struct PurgeHistory {
  uint64_t sequence = 0;
  int64_t time = 0;
};
struct CommitOutput {
  std::string job_id;
  std::vector<SegmentInfo> segments;
};

using Change = std::variant<StartTerm, OpenUpload, CloseUpload, CommitIngest, ReplaceSegments, DropDataset,
                            PurgeHistory, CommitOutput, DeleteOutput, Settings, SetRecorders>;

}  // namespace version_2

namespace {

// A setting that had its default gets today's default.
StorageSettings convert_settings(const version_2::Settings& old) {
  StorageSettings settings{.upload_lease_seconds = old.upload_lease_seconds,
                           .orphan_grace_seconds = old.orphan_grace_seconds,
                           .quarantine_seconds = old.quarantine_seconds,
                           .scrub_interval_seconds = old.scrub_interval_seconds,
                           .batch_retention_seconds = old.batch_retention_seconds};
  constexpr version_2::Settings kOldDefaults;
  if (old.repair_grace_seconds != kOldDefaults.repair_grace_seconds) {
    settings.repair_grace_seconds = old.repair_grace_seconds;
  }
  if (old.batch_retention_count != kOldDefaults.batch_retention_count) {
    settings.batch_retention_count = old.batch_retention_count;
  }
  return settings;
}

// Each segment becomes a group. Its placement in a table of one copyset spreads by hash over any later table.
DatasetGroup convert_segment(const version_2::Segment& segment) {
  GroupMember member{segment.info, segment.time_bounds, segment.runs};
  if (member.runs.empty()) member.runs = {{segment.added_sequence, segment.info.record_count}};
  DatasetGroup group = summarize_members(segment.info.id, {&member, 1});
  group.placement.replica_count = segment.replica_count;
  group.added_sequence = segment.added_sequence;
  group.removed_sequence = segment.removed_sequence;
  return group;
}

std::vector<DatasetGroup> convert_segments(const std::vector<version_2::Segment>& segments) {
  return {std::from_range, segments | std::views::transform(convert_segment)};
}

std::vector<PlacedFile> convert_parts(const std::vector<SegmentInfo>& segments) {
  std::vector<PlacedFile> parts;
  parts.reserve(segments.size());
  for (const SegmentInfo& info : segments) parts.push_back({info, {.replica_count = kDefaultReplicaCount}});
  return parts;
}

IngestRecord convert_ingest(const version_2::Ingest& ingest, uint64_t sequence) {
  return {.id = ingest.id,
          .sequence = sequence,
          .upload = ingest.upload,
          .commit_time = ingest.commit_time,
          .input_record_count = ingest.input_record_count,
          .input_checksum = ingest.input_checksum,
          .record_count = ingest.record_count,
          .is_undone = ingest.is_undone};
}

// Version 2 has no digest per file, so the whole input counts as one file.
std::vector<InputFileDigest> list_files(const version_2::Ingest& ingest) {
  if (ingest.input_record_count == 0) return {};
  return {{.record_count = ingest.input_record_count, .checksum = ingest.input_checksum}};
}

// Version 2 does not say when its watermark rose. An earlier snapshot gets the highest one that its records allow.
std::map<uint64_t, Word> convert_watermarks(const version_2::Dataset& old) {
  if (old.watermark == 0) return {};
  std::map<uint64_t, Word> watermarks{{old.created_sequence, old.watermark},
                                      {old.last_deletion_sequence, old.watermark}};
  for (const uint64_t sequence : old.removed_segments | std::views::keys) watermarks[sequence] = old.watermark;
  for (const version_2::Segment& segment : old.segments) {
    for (auto& [sequence, watermark] : watermarks) {
      if (sequence < segment.removed_sequence) watermark = std::min(watermark, segment.time_bounds.minimum);
    }
  }
  return watermarks;
}

// Converts a checkpoint, and then each change to its present form.
class CatalogMigration {
 public:
  explicit CatalogMigration(const version_2::Catalog& old)
      : catalog_{.position = old.position,
                 .terms = old.terms,
                 .settings = convert_settings(old.settings),
                 .recorders = old.recorders,
                 .recorder_change_index = old.recorder_change_index,
                 .last_upload = old.last_upload,
                 .open_uploads = old.open_uploads},
        old_settings_(old.settings) {
    for (const auto& [name, dataset] : old.datasets) catalog_.datasets.emplace(name, convert_dataset(dataset));
    for (const auto& [job_id, segments] : old.outputs) catalog_.outputs[job_id] = convert_parts(segments);
  }

  DatasetCatalog& get_catalog() { return catalog_; }

  void apply_change(ByteSpan body) {
    const auto old_change = decode_for_version<version_2::Change>(body, 2);
    catalog_.apply_change(std::visit([&](const auto& change) { return convert_change(change); }, old_change), body,
                          ignore_group);
    if (const auto* commit = std::get_if<version_2::CommitIngest>(&old_change)) {
      remember_last_ingest(const_cast<Dataset&>(catalog_.get_dataset(commit->dataset)));
    }
  }

 private:
  void remember_last_ingest(Dataset& dataset) {
    dataset.single_digest_ingest_count = dataset.ingests.ingest_count;
    const IngestRecord& ingest = dataset.ingests.recent_ingests.back();
    const IndexKey key{hash_ingest_id(ingest.id, dataset.ingests.hash_seed), dataset.ingests.ingest_count - 1};
    entries_[dataset.created_sequence][ingest.sequence] = {key, {.content = ingest}};
  }

  Dataset convert_dataset(const version_2::Dataset& old) {
    Dataset dataset{.schema = old.schema,
                    .replica_count = old.replica_count,
                    .created_sequence = old.created_sequence,
                    .oldest_readable_sequence = old.oldest_readable_sequence,
                    .last_deletion_sequence = old.last_deletion_sequence,
                    .netted_sequence = old.undo_floor,
                    .netting_job_id = old.netting_job_id,
                    .summaries = old.summaries,
                    .ingests = {.hash_seed = catalog_.position.history_hash}};
    dataset.watermarks = convert_watermarks(old);
    dataset.record_truncation(old.created_sequence, old.watermark);
    for (const version_2::Segment& segment : old.segments) {
      auto& groups = segment.removed_sequence == kNeverRemoved ? dataset.groups : dataset.removed_groups;
      groups.push_back(convert_segment(segment));
    }
    for (const DatasetGroup& group : dataset.groups) dataset.totals.add_group(group.info);
    for (const auto& [sequence, ingest] : old.ingests) {
      dataset.ingests.add_ingest(convert_ingest(ingest, sequence), list_files(ingest), ingest.change_index,
                                 ingest.commit_time, catalog_.settings);
      remember_last_ingest(dataset);
    }
    if (old.dropped_sequence != kNeverRemoved) dataset.drop_groups(old.dropped_sequence);
    return dataset;
  }

  CatalogChange convert_change(const auto& change) { return change; }

  CatalogChange convert_change(const version_2::Settings& settings) {
    old_settings_ = settings;
    return convert_settings(settings);
  }

  CatalogChange convert_change(const version_2::CommitOutput& change) {
    return CommitOutput{change.job_id, convert_parts(change.segments)};
  }

  CatalogChange convert_change(const version_2::CommitIngest& change) {
    return CommitIngest{.dataset = change.dataset,
                        .schema = change.schema,
                        .replica_count = change.replica_count,
                        .ingest = convert_ingest(change.ingest, 0),
                        .provenance = {.files = list_files(change.ingest)},
                        .summary = change.summary,
                        .groups = convert_segments(change.segments)};
  }

  CatalogChange convert_change(const version_2::ReplaceSegments& change) {
    ReplaceGroups replacement{.dataset = change.dataset,
                              .removed = change.removed,
                              .added = convert_segments(change.added),
                              .watermark = change.watermark,
                              .netted_sequence = change.netted_sequence,
                              .netting_job_id = change.netting_job_id};
    const auto& entries = entries_[catalog_.get_dataset(change.dataset).created_sequence];
    if (const auto entry = entries.find(change.undone_sequence); entry != entries.end()) {
      replacement.undone_ingest = entry->second;
    }
    return replacement;
  }

  // Rewrites of version 2 erased the runs of forgotten ingests, so exactly those must stay forgotten.
  CatalogChange convert_change(const version_2::PurgeHistory& change) {
    const auto retention_time = static_cast<int64_t>(1000 * old_settings_.batch_retention_seconds);
    for (Dataset& dataset : catalog_.datasets | std::views::values) {
      auto& entries = entries_[dataset.created_sequence];
      for (; !entries.empty(); entries.erase(entries.begin())) {
        const auto& [key, value] = entries.begin()->second;
        const int64_t age = change.time - std::get<IngestRecord>(value.content).commit_time;
        if (entries.size() <= old_settings_.batch_retention_count && age <= retention_time) break;
      }
      IngestHistory& ingests = dataset.ingests;
      ingests.forget_ingests(std::max(ingests.forgotten_count, ingests.ingest_count - entries.size()), ignore_group);
    }
    return PurgeHistory{.sequence = change.sequence, .time = change.time};
  }

  DatasetCatalog catalog_;
  version_2::Settings old_settings_;
  // The ingests that version 2 remembers, by their dataset's `created_sequence` and then by their own sequence.
  std::map<uint64_t, std::map<uint64_t, IndexEntry>> entries_;
};

}  // namespace

DatasetCatalog replay_version_2(ByteSpan& stream) {
  CatalogMigration migration(decode_for_version<version_2::Catalog>(take_commit_record(stream).body, 2));
  while (!stream.empty() && get_first_record_version(stream) == 2) {
    const CommitRecord record = take_commit_record(stream);
    replay_record(record, migration.get_catalog().position, [&] { migration.apply_change(record.body); });
  }
  return std::move(migration.get_catalog());
}

}  // namespace tercet
