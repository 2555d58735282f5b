#include "catalog/dataset_catalog.h"

#include <ranges>

#include "catalog/catalog_size.h"
#include "catalog/message_compression.h"
#include "storage/secondary_times.h"

namespace tercet {
namespace {

constexpr FeatureVersion kCompressedCheckpointVersion = 6;
constexpr size_t kMaxTermCount = 1024;
constexpr size_t kMaxReceiptCount = 4096;

std::span<const uint64_t> list_pins(const PurgeHistory& purge, const std::string& dataset) {
  const auto pins = purge.pinned_sequences.find(dataset);
  return pins == purge.pinned_sequences.end() ? std::span<const uint64_t>() : pins->second;
}

// A succeeded batch pins no snapshot, but it can be rerun, so a removed table stays for a day.
bool is_table_purgeable(const TableVersion& table, const PurgeHistory& purge) {
  const auto is_unseen = [&](std::span<const uint64_t> pins) {
    return is_purgeable(table.added_sequence, table.removed_sequence, purge.sequence, pins);
  };
  return is_unseen({}) && Duration(purge.time - table.removal_time) >= 24h &&
         std::ranges::all_of(purge.pinned_sequences | std::views::values, is_unseen);
}

struct ChangeApplier {
  DatasetCatalog& catalog;
  const GroupObserver& observer;

  Dataset& get_dataset(const std::string& name) const { return const_cast<Dataset&>(catalog.get_dataset(name)); }

  void operator()(const StartTerm& change) const {
    catalog.position.term_hash = catalog.position.history_hash;
    catalog.terms.push_back({catalog.position.index, catalog.position.term_hash, catalog.position.sequence});
    if (catalog.terms.size() > kMaxTermCount) catalog.terms.erase(catalog.terms.begin());
    if (change.recovered_generation == 0) return;
    catalog.position.generation = change.recovered_generation;
    catalog.open_uploads.clear();
    catalog.recorders = {};
  }

  void operator()(const OpenUpload& change) const {
    catalog.last_upload = change.upload;
    catalog.open_uploads.insert(change.upload);
  }

  void operator()(const CloseUpload& change) const { catalog.open_uploads.erase(change.upload); }

  void operator()(const SetClusterSeed& change) const {
    catalog.cluster_seed = change.seed;
    catalog.seed_change_index = catalog.position.index;
  }

  void operator()(const CommitIngest& change) const {
    const uint64_t sequence = ++catalog.position.sequence;
    if (catalog.find_dataset(change.dataset) == nullptr) {
      catalog.datasets.emplace(change.dataset, Dataset{.schema = change.schema,
                                                       .replica_count = change.replica_count,
                                                       .created_sequence = sequence,
                                                       .ingests = {.hash_seed = catalog.position.history_hash},
                                                       .sort_key = change.sort_key});
      // An ingest that began before a drop has the added columns of the dropped dataset. They precede every ingest.
      get_dataset(change.dataset).column_sequences.assign(change.schema.default_values.size(), sequence - 1);
    }
    catalog.open_uploads.erase(change.ingest.upload);
    const int64_t time = catalog.retention_time.value_or(change.ingest.commit_time);
    get_dataset(change.dataset).commit_ingest(change, catalog.position, time, catalog.settings, observer);
    if (catalog.feature_version >= kSecondaryTimesVersion)
      get_dataset(change.dataset).record_skipped_times(change, sequence);
  }

  void operator()(const ReplaceGroups& change) const {
    ++catalog.position.sequence;
    get_dataset(change.dataset).replace_groups(change, catalog.position, observer);
    if (change.watermark != 0 && catalog.feature_version >= kSecondaryTimesVersion)
      get_dataset(change.dataset).record_expiry_times(catalog.position.sequence);
  }

  void operator()(const SetExpiredTimes& change) const {
    get_dataset(change.dataset).set_expiry_times(catalog.position.sequence, change.times);
  }

  void operator()(const DropDataset& change) const {
    Dataset& dataset = get_dataset(change.dataset);
    dataset.drop_groups(++catalog.position.sequence);
    dataset.ingests.clear_index(observer);
  }

  void operator()(const SetTable& change) const {
    const uint64_t sequence = ++catalog.position.sequence;
    if (auto* previous = const_cast<TableVersion*>(catalog.find_table(change.name))) {
      previous->removed_sequence = sequence;
      previous->removal_time = change.time;
    }
    if (!change.version) return;
    catalog.tables.emplace(change.name, *change.version)->second.added_sequence = sequence;
    observer(make_single_segment_group(change.version->file.info), change.version->file.placement);
  }

  void operator()(const PurgeHistory& change) const {
    std::erase_if(catalog.tables, [&](const auto& entry) {
      if (!is_table_purgeable(entry.second, change)) return false;
      observer(make_single_segment_group(entry.second.file.info), {});
      return true;
    });
    for (auto& [name, dataset] : catalog.datasets) {
      dataset.purge_groups(change.sequence, list_pins(change, name), observer);
      dataset.ingests.forget_ingests(dataset.ingests.count_expired_ingests(catalog.settings, change.time, 0), observer);
    }
    std::erase_if(catalog.datasets, [&](const auto& entry) {
      const auto& [name, dataset] = entry;
      return is_purgeable(dataset.created_sequence, dataset.dropped_sequence, change.sequence, list_pins(change, name));
    });
  }

  void operator()(const FlushIngestIndex& change) const {
    get_dataset(change.dataset).ingests.flush_buffer(change, observer);
  }

  void operator()(const WriteRegistry& change) const {
    get_dataset(change.dataset).ingests.write_registry(change.entries, catalog.position.index);
  }

  void operator()(const SetSortKey& change) const { get_dataset(change.dataset).sort_key = change.sort_key; }

  void operator()(const AddColumn& change) const {
    get_dataset(change.dataset).add_column(change, ++catalog.position.sequence);
  }

  void operator()(const CommitOutput& change) const {
    catalog.outputs[change.output_id] = change.parts;
    for (const PlacedFile& part : change.parts) observer(make_single_segment_group(part.info), part.placement);
  }

  void operator()(const DeleteOutput& change) const {
    const auto output = catalog.outputs.extract(change.output_id);
    for (const PlacedFile& part : output.mapped()) observer(make_single_segment_group(part.info), {});
  }

  void operator()(const RenameOutput& change) const {
    auto output = catalog.outputs.extract(change.old_id);
    output.key() = change.new_id;
    catalog.outputs.insert(std::move(output));
  }

  void operator()(const OperationReceipt& receipt) const {
    if (catalog.receipts.size() == kMaxReceiptCount) catalog.receipts.erase(catalog.receipts.begin());
    catalog.receipts.push_back(receipt);
  }

  void operator()(const SetChecksumKey& change) const { catalog.checksum_key = change.key; }

  void operator()(const SetRequestTime& change) const {
    if (catalog.request_times.size() == kMaxReceiptCount) catalog.request_times.erase(catalog.request_times.begin());
    catalog.request_times.push_back(change);
  }

  void operator()(const SetToken& change) const {
    ++catalog.position.sequence;
    catalog.tokens[change.name] = change.token;
  }

  void operator()(const SetMissedPublication& change) const {
    catalog.missed_publications.erase(change.key);
    if (!change.record.empty()) catalog.missed_publications.emplace(change.key, change.record);
  }

  void operator()(const SetBatchArchive& change) const {
    auto& archives = catalog.batch_archives;
    const auto previous = std::ranges::equal_range(archives, change.batch_id_hash, {}, &SetBatchArchive::batch_id_hash);
    const auto next = archives.erase(previous.begin(), previous.end());
    if (change.content_hash != 0) archives.insert(next, change);
  }

  void operator()(const RegisterWorker& change) const { catalog.members[change.id] = change; }

  void operator()(const RemoveWorker& change) const {
    catalog.members.erase(change.id);
    catalog.removed_workers.insert(change.id);
  }

  void operator()(const SetRetentionTime& change) const {
    if (!catalog.retention_time) {
      for (Dataset& dataset : catalog.datasets | std::views::values) dataset.ingests.rebase_periods(change.time);
    }
    catalog.retention_time = change.time;
  }

  void operator()(const StartSequence& change) const { catalog.position.sequence = change.sequence; }

  void operator()(const RaiseFeatureVersion& change) const { catalog.feature_version = change.version; }

  void operator()(const CopysetTable& table) const { catalog.copyset_table = table; }

  void operator()(const StorageSettings& settings) const { catalog.settings = settings; }

  void operator()(const SetRecorders& change) const {
    catalog.recorders = change;
    catalog.recorder_change_index = catalog.position.index;
  }
};

}  // namespace

Bytes DatasetCatalog::encode_change(const CatalogChange& change) const {
  const auto* raise = std::get_if<RaiseFeatureVersion>(&change);
  return encode_for_version(change, raise != nullptr ? raise->version : feature_version);
}

void DatasetCatalog::apply_change(const CatalogChange& change, ByteSpan body, const GroupObserver& observer) {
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

const TableVersion* DatasetCatalog::find_table(const std::string& name, uint64_t sequence) const {
  for (auto [entry, end] = tables.equal_range(name); entry != end; ++entry) {
    if (entry->second.added_sequence <= sequence && sequence < entry->second.removed_sequence) return &entry->second;
  }
  return nullptr;
}

uint64_t DatasetCatalog::find_batch_archive(uint64_t batch_id_hash) const {
  const auto archives = std::ranges::equal_range(batch_archives, batch_id_hash, {}, &SetBatchArchive::batch_id_hash);
  return archives.empty() ? 0 : archives.front().content_hash;
}

void DatasetCatalog::visit_groups(const GroupObserver& observer) const {
  for (const auto& [name, table] : tables) observer(make_single_segment_group(table.file.info), table.file.placement);
  for (const Dataset& dataset : datasets | std::views::values) dataset.visit_groups(observer);
  for (const PlacedFile& part : outputs | std::views::values | std::views::join) {
    observer(make_single_segment_group(part.info), part.placement);
  }
}

bool DatasetCatalog::is_purge_effective(const PurgeHistory& purge) const {
  if (std::ranges::any_of(tables, [&](const auto& entry) { return is_table_purgeable(entry.second, purge); }))
    return true;
  return std::ranges::any_of(datasets, [&](const auto& entry) {
    const auto& [name, dataset] = entry;
    const std::span<const uint64_t> pins = list_pins(purge, name);
    const IngestHistory& ingests = dataset.ingests;
    const uint64_t slack = settings.batch_retention_count / 100;
    return is_purgeable(dataset.created_sequence, dataset.dropped_sequence, purge.sequence, pins) ||
           dataset.has_purgeable_group(purge.sequence, pins) ||
           ingests.count_expired_ingests(settings, purge.time, slack) > ingests.forgotten_count;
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
  if (next_term != terms.begin()) return std::prev(next_term)->hash == other.term_hash;
  // Its term is forgotten. A diverged leader adds terms but no sequence numbers, so its witnesses stay ahead.
  return terms.empty() || other.sequence <= terms.front().sequence;
}

uint64_t DatasetCatalog::count_forked_changes(const DatasetCatalog& other) const {
  uint64_t fork_sequence = position.sequence;
  for (const Term& term : terms | std::views::reverse) {
    if (std::ranges::contains(other.terms, term.hash, &Term::hash)) break;
    fork_sequence = term.sequence;
  }
  return position.sequence - fork_sequence;
}

void replay_changes(DatasetCatalog& catalog, ByteSpan stream) {
  while (!stream.empty()) {
    const CommitRecord record = take_commit_record(stream);
    replay_record(record, catalog.position, [&] {
      catalog.apply_change(decode_for_version<CatalogChange>(record.body, record.header.get_version()), record.body,
                           ignore_group);
    });
  }
}

DatasetCatalog take_checkpoint(ByteSpan& stream) {
  const CommitRecord record = take_commit_record(stream);
  const FeatureVersion version = record.header.get_version();
  if (version < kCompressedCheckpointVersion) return decode_for_version<DatasetCatalog>(record.body, version);
  Bytes body = decompress_message(record.body);
  try {
    return decode_for_version<DatasetCatalog>(body, version);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kCorrupt || version != SetBatchArchive::kSinceVersion) throw;
  }
  // Builds of that version from before its release end without `batch_archives` and `missed_publications`.
  body.append_range(encode_message(std::vector<SetBatchArchive>()));
  body.append_range(encode_message(std::map<uint64_t, Bytes>()));
  return decode_for_version<DatasetCatalog>(body, version);
}

void append_checkpoint(Bytes& stream, const DatasetCatalog& catalog) {
  Bytes body;
  body.reserve(estimate_catalog_size(catalog) / 8 * 9);  // A reallocation needs three times the size.
  MessageWriter{body, catalog.feature_version}(catalog);
  if (catalog.feature_version >= kCompressedCheckpointVersion) body = compress_message(body);
  append_commit_record(stream, catalog.position, body, catalog.feature_version);
}

}  // namespace tercet
