// Builds the catalog of a month of flows without any segment file, for mock_workers. Every exporter's five-minute file
// is committed to the real catalog, and the real compaction planner groups the segments; only the workers are modelled.
// Writes DIRECTORY/catalog, a checkpoint, and the shards of an ingest index into DIRECTORY/files/.
#include <CLI/CLI.hpp>
#include <print>
#include <random>
#include <ranges>

#include "catalog/dataset_catalog.h"
#include "coordinator/storage/compaction_planner.h"
#include "modelled_group.h"
#include "record/value.h"

namespace tercet {
namespace {

constexpr int64_t kFirstTime = 1'767'225'600'000;  // 2026-01-01.
constexpr int64_t kFileMilliseconds = 300'000;
constexpr uint64_t kFilesPerDay = 288;
constexpr uint64_t kRecordBytes = 29;
constexpr uint64_t kEntriesPerShard = 18'000;

struct ModelOptions {
  Path directory;
  uint32_t worker_count = 1000;
  uint32_t rack_count = 25;
  uint64_t exporter_count = 200;
  uint64_t day_count = 30;
  double record_count = 3e13;
  uint64_t ingest_id_count = 15'120'000;
};

// Every word takes random values of its full width.
RecordSummary summarize_random_records(const Schema& schema) {
  Block block(get_unlimited_budget(), schema.get_word_count());
  std::mt19937_64 random(1);
  for (const auto [word, bit_count] : std::views::enumerate(schema.list_word_bit_counts())) {
    std::generate_n(block.get_mutable_words(word), block.get_capacity(), [&] { return random() >> (64 - bit_count); });
  }
  block.set_row_count(block.get_capacity());
  RecordSummary summary;
  summary.add_block(schema, block);
  return summary;
}

class CatalogModel {
 public:
  explicit CatalogModel(const ModelOptions& options) : options_(options) {
    std::vector<WorkerInfo> workers(options.worker_count);
    for (WorkerId id = 0; id < options.worker_count; ++id) {
      workers[id] = {.description = {.id = id,
                                     .incarnation = 1,
                                     .machine = std::to_string(id),
                                     .rack = std::to_string(id * options.rack_count / options.worker_count)},
                     .state = WorkerState::kUp};
      replicas_.set_incarnation(id, 1);
      replicas_.mark_reconciled(id);
    }
    replicas_.set_members(workers);
    apply_change(StartTerm{1});
    apply_change(plan_copysets({}, replicas_.list_copyset_members(1h)));
    replicas_.set_copyset_table(catalog_.copyset_table);
  }

  // Returns the highest number of groups.
  size_t ingest_files() {
    const uint64_t file_count = options_.day_count * kFilesPerDay * options_.exporter_count;
    const auto record_count = static_cast<uint64_t>(options_.record_count) / file_count;
    size_t max_group_count = 0;
    for (uint64_t index = 0; index < file_count; ++index) {
      commit_file(kFirstTime + static_cast<int64_t>(index / options_.exporter_count) * kFileMilliseconds, record_count);
      if ((index + 1) % options_.exporter_count != 0) continue;
      max_group_count = std::max(max_group_count, get_dataset().groups.size());
      compact_groups();
    }
    return max_group_count;
  }

  // The IDs are "file-0", "file-1" and so on.
  void write_ingest_index() {
    IngestHistory& ingests = get_dataset().ingests;
    const int64_t now = get_unix_milliseconds();
    ingests = {
        .ingest_count = options_.ingest_id_count, .periods = {{now, now, options_.ingest_id_count}}, .shards = {}};
    const auto get_id = [](uint64_t ordinal) { return format_text("file-{}", ordinal); };
    std::vector<IndexKey> keys(options_.ingest_id_count);
    for (uint64_t ordinal = 0; ordinal < keys.size(); ++ordinal) {
      keys[ordinal] = {hash_ingest_id(get_id(ordinal), ingests.hash_seed), ordinal};
    }
    std::ranges::sort(keys);
    for (const auto shard_keys : keys | std::views::chunk(kEntriesPerShard)) {
      IndexShard shard{.layout = {.first_hash = ingests.shards.empty() ? 0 : ingests.shards.back().layout.last_hash + 1,
                                  .last_hash = shard_keys.end() == keys.end() ? UINT64_MAX : shard_keys.back().hash},
                       .file = {.info = {.id = ++last_id_}, .placement = choose_placement()},
                       .last_ordinal = keys.size() - 1};
      std::vector<IndexEntry> entries;
      for (const IndexKey& key : shard_keys) {
        entries.push_back({key, {.content = IngestRecord{.id = get_id(key.ordinal), .sequence = 1, .upload = 1}}});
      }
      const Bytes file = encode_index_file(last_id_, entries, shard.layout);
      shard.file.info.size = file.size();
      File::create_file(options_.directory / "files" / format_stored_name(last_id_)).write_at(0, file);
      ingests.shards.push_back(shard);
    }
  }

  size_t write_checkpoint() const {
    Bytes stream;
    append_checkpoint(stream, catalog_);
    write_file_durably(options_.directory / "catalog", stream);
    return stream.size();
  }

  Dataset& get_dataset() { return catalog_.datasets.begin()->second; }

 private:
  // A new group is on its copyset at once, and a released one is gone.
  void apply_change(const CatalogChange& change) {
    catalog_.apply_change(change, {}, [&](const GroupInfo& info, const GroupPlacement& placement) {
      if (placement.replica_count > 0) {
        for (const CopysetSlot& slot : catalog_.copyset_table.copysets[placement.copyset_index]) {
          replicas_.add_holder(info.id, slot.worker);
        }
      }
      replicas_.set_reference(info, placement);
      replicas_.collect_group(info.id);
    });
  }

  GroupPlacement choose_placement() {
    const auto count = static_cast<uint32_t>(catalog_.copyset_table.copysets.size());
    return {
        .copyset_index = next_copyset_index_++ % count, .copyset_count = count, .replica_count = kDefaultReplicaCount};
  }

  void commit_file(int64_t time, uint64_t record_count) {
    const uint64_t stored_count = catalog_.datasets.empty() ? 0 : get_dataset().totals.record_count;
    const uint64_t row_count = choose_ingest_segment_row_count(record_count, stored_count, options_.worker_count);
    auto& change = std::get<CommitIngest>(commit_);
    change.ingest.record_count = record_count;
    change.groups.clear();
    for (uint64_t offset = 0; offset < record_count; offset += row_count) {
      const uint64_t count = std::min(row_count, record_count - offset);
      const SegmentInfo info{
          .id = ++last_id_, .size = count * kRecordBytes, .record_count = count, .retraction_count = count / 20};
      const WordBounds times{encode_i64(time), encode_i64(time + kFileMilliseconds - 1)};
      change.groups.push_back({.info = make_single_segment_group(info, times), .placement = choose_placement()});
    }
    apply_change(commit_);
  }

  void compact_groups() {
    ReplaceGroups change{.dataset = "flows"};
    const CompactionPlan plan = trigger_.plan_compaction(get_dataset(), replicas_, catalog_.settings, false);
    const auto add_merge = [&](std::span<const DatasetGroup> sources, const GroupPlacement& placement) -> GroupInfo& {
      DatasetGroup& merged = change.added.emplace_back(summarize_groups(++last_id_, sources));
      merged.placement = placement;
      for (const DatasetGroup& source : sources) change.removed.push_back(source.info.id);
      return merged.info;
    };
    for (const auto& segments : plan.segment_merges) {
      GroupInfo& info = add_merge(segments, choose_placement());
      info = make_single_segment_group(info.get_segment(), info.time_bounds);
    }
    for (const auto& groups : plan.group_merges) add_merge(groups, groups.front().placement);
    get_dataset().ingests.buffer.clear();
    if (change.added.empty()) return;
    apply_change(change);
    apply_change(PurgeHistory{.sequence = catalog_.position.sequence});
    replicas_.get_changed_groups().clear();
    for (StorageWorker& worker : replicas_.get_workers() | std::views::values) worker.deletions.clear();
  }

  const ModelOptions& options_;
  DatasetCatalog catalog_{.feature_version = kNewestFeatureVersion};
  ReplicaMap replicas_;
  CompactionTrigger trigger_;
  const Schema schema_ = *find_builtin_schema("flow");
  CatalogChange commit_ = CommitIngest{.dataset = "flows",
                                       .schema = schema_,
                                       .replica_count = kDefaultReplicaCount,
                                       .summary = summarize_random_records(schema_)};
  GroupId last_id_ = 0;
  uint32_t next_copyset_index_ = 0;
};

}  // namespace
}  // namespace tercet

int main(int argument_count, char** arguments) try {
  using namespace tercet;
  ModelOptions options;
  CLI::App app("Builds the catalog of a month of flows, for mock_workers");
  app.add_option("directory", options.directory)->required();
  app.add_option("--workers", options.worker_count);
  app.add_option("--racks", options.rack_count);
  app.add_option("--exporters", options.exporter_count);
  app.add_option("--days", options.day_count);
  app.add_option("--records", options.record_count);
  app.add_option("--ingest-ids", options.ingest_id_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);
  std::filesystem::create_directories(options.directory / "files");
  CatalogModel model(options);
  const size_t max_group_count = model.ingest_files();
  model.write_ingest_index();
  const Dataset& dataset = model.get_dataset();
  std::println("{}", format_json({{"record_count", dataset.totals.record_count},
                                  {"segment_count", dataset.totals.segment_count},
                                  {"group_count", dataset.groups.size()},
                                  {"max_group_count", max_group_count},
                                  {"index_shard_count", dataset.ingests.shards.size()},
                                  {"checkpoint_bytes", model.write_checkpoint()}}));
} catch (const std::exception& exception) {
  std::fputs(exception.what(), stderr);
  return 1;
}
