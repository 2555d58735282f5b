#include "coordinator/storage/ingest_index.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/failpoint.h"
#include "base/memory_cap.h"
#include "base/parallel.h"
#include "catalog/digest_name.h"
#include "coordinator/storage/file_replication.h"

namespace tercet {
namespace {

// Every ingest needs the index, so a shard has more copies than a segment.
constexpr uint32_t kShardReplicaCount = 5;
constexpr size_t kIdleConnectionBytes = 16 * kMiB;
constexpr Duration kFlushInterval = 200ms;
constexpr Duration kCopyTimeout = 20s;
// A shard is discarded once this many consecutive checks, which take at least 10 s, have found it lost. A worker can
// miss a file before it detects the failure of the disk, and reports a disk's return before it lists the files.
constexpr uint32_t kLossCheckCount = 10s / kFlushInterval;
// A request changes to the next holder after reading for this long, so that a slow one serves few of its pages.
constexpr Duration kMaxSourceDuration = 250ms;
// With the default `index_buffer_entry_count`, a shard has at most 4 MiB and the buffer grows by 32 entries per shard.
// A flush then still moves about 64 entries.
constexpr uint64_t kBuffersPerShard = 6;
constexpr uint64_t kShardsPerBuffer = 128;
constexpr uint64_t kFlushBytesPerEntry = kKiB;  // Of one shard, decoded, merged and encoded.
constexpr uint64_t kMaxBufferedLargeEntryBytes = 32 * kKiB;
// No page may overflow, and each holds only a few large entries. Their file is up to this many times their size.
constexpr uint64_t kLargeEntryExpansion = 8;
// The file registry adds shards for ever, so the buffer stops growing at this many.
constexpr size_t kMaxBufferedShardCount = 2048;
// Of the ingests that stored one file again and again, a shard keeps the latest. A hash with this many entries
// in its shard is *saturated*: older live entries may have been dropped.
constexpr size_t kMaxEntriesPerHash = 8;

bool is_flush_due(const IngestHistory& ingests, const StorageSettings& settings) {
  const uint64_t limit = settings.index_buffer_entry_count;
  return ingests.buffer.size() >
         limit + limit * std::min(ingests.shards.size(), kMaxBufferedShardCount) / kShardsPerBuffer;
}

// Counts the registry entries that are much larger than a file's, such as a day's sample of connections.
uint64_t count_large_entry_bytes(const IndexValue& value) {
  const auto* entry = std::get_if<RegistryValue>(&value.content);
  const uint64_t size =
      entry != nullptr && entry->version ? entry->version->scattered_checksums.size() * sizeof(uint64_t) : 0;
  return size < kFlushBytesPerEntry ? 0 : size;
}

template <class Entries>
uint64_t sum_large_entry_bytes(const Entries& entries) {
  return std::ranges::fold_left(entries | std::views::values | std::views::transform(count_large_entry_bytes),
                                uint64_t{0}, std::plus());
}

// Of two entries with one key, the buffer's is the newer.
std::vector<IndexEntry> merge_entries(std::vector<IndexEntry> buffered, std::vector<IndexEntry> stored,
                                      uint64_t forgotten_count) {
  std::vector<IndexEntry> entries;
  entries.reserve(buffered.size() + stored.size());
  std::ranges::set_union(std::views::as_rvalue(buffered), std::views::as_rvalue(stored), std::back_inserter(entries),
                         {}, &IndexEntry::first, &IndexEntry::first);
  std::erase_if(entries, [&](const IndexEntry& entry) { return entry.first.ordinal < forgotten_count; });
  return entries;
}

bool have_same_hash(const IndexEntry& left, const IndexEntry& right) { return left.first.hash == right.first.hash; }

std::set<uint64_t> list_saturated_hashes(std::span<const IndexEntry> stored, uint64_t forgotten_count) {
  std::set<uint64_t> hashes;
  for (const auto entries : stored | std::views::chunk_by(have_same_hash)) {
    const IndexKey& oldest = entries.front().first;
    if (entries.size() >= kMaxEntriesPerHash && oldest.ordinal >= forgotten_count) hashes.insert(oldest.hash);
  }
  return hashes;
}

// Keeps the latest live entries of each hash that reaches kMaxEntriesPerHash. A saturated hash stays saturated.
std::vector<IndexEntry> limit_entries(std::vector<IndexEntry> entries, const std::set<uint64_t>& saturated_hashes,
                                      IngestLookup& lookup) {
  std::vector<IndexEntry> kept;
  kept.reserve(entries.size());
  for (const auto repeats : entries | std::views::reverse | std::views::chunk_by(have_same_hash)) {
    const size_t count = repeats.size();
    const bool is_prunable = count >= kMaxEntriesPerHash && !saturated_hashes.contains(repeats.front().first.hash);
    size_t droppable_count = is_prunable ? count : count - std::min(count, kMaxEntriesPerHash);
    const size_t max_size = kept.size() + kMaxEntriesPerHash;
    for (IndexEntry& entry : repeats) {
      if (kept.size() == max_size) break;
      if (droppable_count > 0 && lookup.is_file_removed(entry)) {
        --droppable_count;
      } else {
        kept.push_back(std::move(entry));
      }
    }
  }
  std::ranges::reverse(kept);
  return kept;
}

bool has_digest(const IndexEntry& entry, const InputFileDigest& digest) {
  const auto* file = std::get_if<IngestedFile>(&entry.second.content);
  return file != nullptr && may_have_equal_records(file->digest, digest);
}

std::vector<IndexEntry> list_buffered_entries(const IngestHistory& ingests, uint64_t first_hash, uint64_t last_hash) {
  return {ingests.buffer.lower_bound({.hash = first_hash}), ingests.buffer.upper_bound({last_hash, UINT64_MAX})};
}

}  // namespace

std::optional<uint64_t> get_flush_memory_bytes() {
  return get_usable_memory_bytes().transform(
      [](uint64_t size) { return std::clamp(size / 6, kMiB, kMaxFlushMemoryBytes); });
}

IngestIndex::IngestIndex(CatalogService& catalog, ReplicaMap& replicas, PlacementService& placement,
                         UploadTable& uploads, const Credentials& credentials)
    : catalog_(catalog),
      replicas_(replicas),
      placement_(placement),
      uploads_(uploads),
      client_(credentials, kIdleConnectionBytes),
      flush_thread_(std::bind_front(&IngestIndex::run_flush_loop, this)) {}

std::vector<IndexEntry> IngestIndex::read_pages(Lock& lock, const std::string& dataset, SegmentId id,
                                                uint32_t first_page_index, uint32_t page_count, size_t source_offset) {
  std::vector<IndexEntry> entries;
  if (page_count == 0) return entries;
  std::vector<ReplicaSource> sources;
  for (const WorkerId holder : replicas_.get_group(id).holders) {
    const StorageWorker& worker = replicas_.get_worker(holder);
    if (!replicas_.is_down_for(worker, 0s)) sources.push_back({holder, worker.info.description.address});
  }
  if (!sources.empty())
    std::ranges::rotate(sources, sources.begin() + static_cast<ptrdiff_t>(source_offset % sources.size()));
  const ReadGroupFileRequest request{
      .group = id, .member = id, .offset = first_page_index * kIndexPageBytes, .size = page_count * kIndexPageBytes};
  std::vector<std::pair<GroupId, WorkerId>> damaged_sources;
  std::optional<Error> failure;
  try {
    const ScopedUnlock unlock(lock);
    const ReplicaReader reader(client_, peer_failures_, {}, damaged_sources);
    reader.read_file(request, sources, [&](uint64_t, const ByteSource& source) {
      Bytes pages(request.size);
      source(pages);
      entries = decode_index_pages(id, first_page_index, pages);
    });
  } catch (const Error& error) {
    failure = error;
  }
  for (const auto& [group, worker] : damaged_sources) replicas_.suspect_copy(group, worker);
  if (failure) {
    throw_error(ErrorCode::kUnavailable,
                "cannot read the batch IDs of dataset \"{}\": {}. If every copy is lost, replace the failed disks, "
                "start every worker, on an empty disk if necessary, and lower batch_retention_count until those IDs "
                "are forgotten",
                dataset, failure->what());
  }
  return entries;
}

std::vector<IndexEntry> IngestIndex::read_shard(Lock& lock, const std::string& dataset, uint64_t hash) {
  const IngestHistory& ingests = catalog_.get_catalog().get_dataset(dataset).ingests;
  const IndexShard shard = ingests.get_shard(hash);
  const uint64_t forgotten_count = ingests.forgotten_count;
  std::vector<IndexEntry> buffered = list_buffered_entries(ingests, shard.layout.first_hash, shard.layout.last_hash);
  return merge_entries(std::move(buffered),
                       read_pages(lock, dataset, shard.file.info.id, 0, shard.layout.page_count, 0), forgotten_count);
}

IndexShard IngestIndex::write_shard(Lock& lock, SegmentId id, ShardLayout layout, std::span<const IndexEntry> entries) {
  IndexShard shard{.layout = layout};
  if (entries.empty()) return shard;
  for (const auto& [key, value] : entries) {
    if (key.ordinal < kFirstRegistryOrdinal) {
      shard.last_ordinal = std::max(shard.last_ordinal, key.ordinal);
    } else {
      shard.registry_change_index = std::max(shard.registry_change_index, value.change_index);
    }
  }
  const PlacementOffer offer = placement_.offer_placements(1).front();
  std::vector<ReplicaReceipt> receipts;
  {
    const ScopedUnlock unlock(lock);
    const Bytes file = encode_index_file(id, entries, shard.layout);
    shard.file = {.info = {.id = id, .size = file.size()}, .placement = offer.placement};
    receipts = replicate_file(client_, id, file, offer.addresses);
  }
  shard.file.placement.replica_count = kShardReplicaCount;
  replicas_.stage_group(make_single_segment_group(shard.file.info), shard.file.placement, receipts);
  return shard;
}

void IngestIndex::wait_for_copies(Lock& lock, std::span<const IndexShard> shards) {
  const auto is_replicated = [&](const IndexShard& shard) {
    return shard.layout.page_count == 0 || replicas_.replicate_staged_group(shard.file.info.id, kShardReplicaCount);
  };
  for (const auto deadline = Clock::now() + kCopyTimeout;
       std::ranges::count_if(shards, is_replicated) < std::ssize(shards);) {
    if (Clock::now() > deadline) throw Error(ErrorCode::kUnavailable, "a new shard lacks copies");
    catalog_.wait_for_progress(lock, kFlushInterval);
  }
}

void IngestIndex::flush_shard(Lock& lock, const std::string& name) {
  LeaderUpload upload(uploads_, lock);
  const DatasetCatalog& catalog = catalog_.get_catalog();
  const uint64_t created_sequence = catalog.get_dataset(name).created_sequence;
  const IngestHistory& ingests = catalog.get_dataset(name).ingests;
  if (ingests.buffer.empty()) return;
  const auto next_entry = ingests.buffer.lower_bound({.hash = next_hashes_[name]});
  const IndexShard old_shard =
      ingests.get_shard((next_entry == ingests.buffer.end() ? ingests.buffer.begin() : next_entry)->first.hash);
  const auto [first_hash, last_hash, page_count] = old_shard.layout;
  next_hashes_[name] = last_hash + 1;
  FlushIngestIndex change{.dataset = name, .change_index = catalog.position.index};
  const uint64_t forgotten_count = ingests.forgotten_count;
  const uint64_t max_entry_count = std::min(kBuffersPerShard * catalog.settings.index_buffer_entry_count,
                                            get_flush_memory_bytes().value_or(UINT64_MAX) / kFlushBytesPerEntry);
  const auto find_ingests = [&] {
    const Dataset& dataset = catalog.get_dataset(name);
    return dataset.created_sequence == created_sequence ? &dataset.ingests : nullptr;
  };
  uint64_t entry_count = std::distance(ingests.buffer.lower_bound({.hash = first_hash}),
                                       ingests.buffer.upper_bound({last_hash, UINT64_MAX}));
  std::vector<IndexEntry> stored = read_pages(lock, name, old_shard.file.info.id, 0, page_count, 0);
  if (find_ingests() == nullptr) return;
  const auto& buffer = find_ingests()->buffer;
  entry_count += std::ranges::count_if(stored | std::views::keys, [&](const IndexKey& key) {
    return key.ordinal >= forgotten_count && !buffer.contains(key);
  });
  const std::ranges::subrange buffered(buffer.lower_bound({.hash = first_hash}),
                                       buffer.upper_bound({last_hash, UINT64_MAX}));
  entry_count +=
      kLargeEntryExpansion * (sum_large_entry_bytes(stored) + sum_large_entry_bytes(buffered)) / kFlushBytesPerEntry;
  const std::set<uint64_t> saturated_hashes = list_saturated_hashes(stored, forgotten_count);
  IngestLookup lookup(*this, lock, name);
  const Uint128 hash_count = Uint128{last_hash - first_hash} + 1;
  const Uint128 shard_count = std::clamp<Uint128>(divide_rounding_up(entry_count, max_entry_count), 1, hash_count);
  // A large commit can buffer the entries of many shards, so only those of one are copied at a time.
  auto begin = stored.begin();
  for (uint64_t index = 0; index < shard_count; ++index) {
    if (find_ingests() == nullptr) return;
    const ShardLayout layout{
        .first_hash = first_hash + static_cast<uint64_t>(hash_count * index / shard_count),
        .last_hash = first_hash + static_cast<uint64_t>(hash_count * (index + 1) / shard_count - 1)};
    std::vector<IndexEntry> entries = list_buffered_entries(*find_ingests(), layout.first_hash, layout.last_hash);
    {
      const ScopedUnlock unlock(lock);
      std::erase_if(entries, [&](const IndexEntry& entry) { return entry.second.change_index > change.change_index; });
      const auto end =
          std::ranges::upper_bound(begin, stored.end(), IndexKey{layout.last_hash, UINT64_MAX}, {}, &IndexEntry::first);
      entries =
          merge_entries(std::move(entries), {std::move_iterator(begin), std::move_iterator(end)}, forgotten_count);
      begin = end;
    }
    entries = limit_entries(std::move(entries), saturated_hashes, lookup);
    change.shards.push_back(write_shard(lock, upload.allocate_id(), layout, entries));
  }
  wait_for_copies(lock, change.shards);
  upload.check_open();
  if (find_ingests() == nullptr) return;
  evaluate_failpoint("index.before_commit");
  catalog_.append_change(change);
}

void IngestIndex::discard_lost_shards() {
  const std::map<SegmentId, uint32_t> previous_counts = std::exchange(loss_check_counts_, {});
  const auto may_have_unknown_copies = [](const StorageWorker& worker) {
    return worker.is_member && (!worker.is_up || worker.has_failed_disk());
  };
  if (replicas_.count_segments(GroupHealth::kLost) == 0 ||
      std::ranges::any_of(replicas_.get_workers() | std::views::values, may_have_unknown_copies))
    return;
  std::vector<FlushIngestIndex> changes;
  for (const auto& [name, dataset] : catalog_.get_catalog().datasets) {
    if (dataset.dropped_sequence != kNeverRemoved) continue;
    for (const IndexShard& shard : dataset.ingests.shards) {
      if (shard.layout.page_count == 0 || shard.last_ordinal >= dataset.ingests.forgotten_count) continue;
      const SegmentId id = shard.file.info.id;
      // A partial holder's file is being verified, or its read error may be transient.
      const GroupState& group = replicas_.get_group(id);
      if (group.health != GroupHealth::kLost || !group.partial_holders.empty()) continue;
      loss_check_counts_[id] = previous_counts.contains(id) ? previous_counts.at(id) + 1 : 0;
      if (loss_check_counts_[id] < kLossCheckCount) continue;
      spdlog::warn("index_shard_discarded dataset={} file={:016x}", name, id);
      const ShardLayout layout{.first_hash = shard.layout.first_hash, .last_hash = shard.layout.last_hash};
      changes.push_back({.dataset = name, .shards = {{.layout = layout}}});
    }
  }
  for (const FlushIngestIndex& change : changes) catalog_.append_change(change);
}

void IngestIndex::run_flush_loop(const std::stop_token& stop_token) {
  for (bool has_flushed = false; sleep_unless_stopped(has_flushed ? 0ms : kFlushInterval, stop_token);) {
    const bool has_slept = !std::exchange(has_flushed, false);
    Lock lock = catalog_.acquire_lock();
    if (!catalog_.is_serving() || replicas_.is_inventory_pending()) continue;
    const DatasetCatalog& catalog = catalog_.get_catalog();
    std::erase_if(examined_states_, [&](const auto& entry) { return !catalog.datasets.contains(entry.first); });
    std::erase_if(next_hashes_, [&](const auto& entry) { return !catalog.datasets.contains(entry.first); });
    if (has_slept) discard_lost_shards();
    std::vector<std::string> names;
    for (const auto& [name, dataset] : catalog.datasets) {
      if (dataset.dropped_sequence != kNeverRemoved) continue;
      // Only a commit adds large entries, so a buffer without too many is examined once per commit.
      const IngestHistory& ingests = dataset.ingests;
      const std::pair state(dataset.created_sequence, ingests.ingest_count);
      if (examined_states_[name] != state && sum_large_entry_bytes(ingests.buffer) <= kMaxBufferedLargeEntryBytes)
        examined_states_[name] = state;
      if (examined_states_[name] != state || is_flush_due(ingests, catalog.settings)) names.push_back(name);
    }
    for (const std::string& name : names) {
      try {
        flush_shard(lock, name);
        has_flushed = true;
      } catch (const std::exception& error) {
        spdlog::warn("index_flush_failed dataset={} error={}", name, error.what());
        const ScopedUnlock unlock(lock);
        sleep_unless_stopped(kPeerTimeout, stop_token);
      }
      if (!catalog_.is_serving()) break;
    }
  }
}

void IngestLookup::expect_lookups(std::span<const RegistryKey> keys, std::span<const InputFileDigest> digests) {
  const Dataset* dataset = index_.catalog_.get_catalog().find_dataset(dataset_);
  if (dataset == nullptr) return;
  const uint64_t seed = dataset->ingests.hash_seed;
  for (const RegistryKey& key : keys) expected_hashes_.insert(make_index_key(key, seed).hash);
  for (const InputFileDigest& digest : digests) expected_hashes_.insert(hash_file_digest(digest, seed));
}

void IngestLookup::read_page(SegmentId id, ShardLayout layout, uint64_t hash) {
  const uint32_t page_index = layout.get_page_index(hash);
  const auto start_time = Clock::now();
  const std::vector<IndexEntry> page = index_.read_pages(lock_, dataset_, id, page_index, 1, source_offset_);
  source_duration_ += Clock::now() - start_time;
  if (source_duration_ > kMaxSourceDuration) {
    ++source_offset_;
    source_duration_ = {};
  }
  const auto is_in_page = [&](uint64_t other_hash) {
    return layout.first_hash <= other_hash && other_hash <= layout.last_hash &&
           layout.get_page_index(other_hash) == page_index;
  };
  auto expected = expected_hashes_.insert(hash).first;
  while (expected != expected_hashes_.begin() && is_in_page(*std::prev(expected))) --expected;
  for (; expected != expected_hashes_.end() && is_in_page(*expected); ++expected) {
    const auto get_hash = [](const IndexEntry& entry) { return entry.first.hash; };
    shard_entries_.try_emplace({id, *expected}, std::from_range,
                               std::ranges::equal_range(page, *expected, {}, get_hash));
  }
}

std::vector<IndexEntry> IngestLookup::find_entries(const std::function<uint64_t(uint64_t)>& hash_key,
                                                   std::optional<uint64_t> registry_index) {
  while (true) {
    index_.catalog_.check_serving();
    const Dataset* dataset = index_.catalog_.get_catalog().find_dataset(dataset_);
    if (dataset == nullptr) return {};
    const IngestHistory& ingests = dataset->ingests;
    const uint64_t hash = hash_key(ingests.hash_seed);
    const IndexShard& shard = ingests.get_shard(hash);
    const std::pair key(shard.file.info.id, hash);
    const auto stored = shard_entries_.find(key);
    const bool is_relevant =
        registry_index ? shard.registry_change_index > *registry_index : shard.last_ordinal >= ingests.forgotten_count;
    if (shard.layout.page_count == 0 || !is_relevant || stored != shard_entries_.end()) {
      std::vector<IndexEntry> entries = merge_entries(
          list_buffered_entries(ingests, hash, hash),
          stored == shard_entries_.end() ? std::vector<IndexEntry>() : stored->second, ingests.forgotten_count);
      std::ranges::reverse(entries);
      return entries;
    }
    read_page(key.first, shard.layout, hash);
  }
}

std::optional<IndexValue> IngestLookup::find_registry_entry(const RegistryKey& key, uint64_t after_index) {
  const auto hash_key = [&](uint64_t seed) { return make_index_key(key, seed).hash; };
  for (auto& [index_key, value] : find_entries(hash_key, after_index)) {
    if (index_key.ordinal == make_index_key(key, 0).ordinal && value.change_index > after_index)
      return std::move(value);
  }
  return std::nullopt;
}

bool IngestLookup::is_guard_stale(const RegistryGuard& guard) {
  const RegistryPosition& position = guard.position;
  const DatasetCatalog& catalog = index_.catalog_.get_catalog();
  if (position.history && !catalog.shares_history(*position.history)) return true;
  const Dataset* dataset = catalog.find_dataset(dataset_);
  if (position.created_sequence != 0 && (dataset == nullptr || dataset->created_sequence != position.created_sequence))
    return true;
  expect_lookups(guard.keys, {});
  return std::ranges::any_of(
      guard.keys, [&](const RegistryKey& key) { return find_registry_entry(key, position.change_index).has_value(); });
}

std::optional<IndexValue> IngestLookup::find_file(const InputFileDigest& digest) {
  for (IndexEntry& entry : find_entries([&](uint64_t seed) { return hash_file_digest(digest, seed); })) {
    if (has_digest(entry, digest)) return std::move(entry.second);
  }
  return std::nullopt;
}

std::optional<IndexEntry> IngestLookup::find_ingest(const std::string& id) {
  for (IndexEntry& entry : find_entries([&](uint64_t seed) { return hash_ingest_id(id, seed); })) {
    const auto* ingest = std::get_if<IngestRecord>(&entry.second.content);
    if (ingest != nullptr && ingest->id == id) return std::move(entry);
  }
  return std::nullopt;
}

bool IngestLookup::is_file_removed(const IndexEntry& entry) {
  const auto* file = std::get_if<IngestedFile>(&entry.second.content);
  if (file == nullptr) return false;
  if (file->ingest_id == replaced_id_) return true;
  const std::optional<IndexEntry> ingest = find_ingest(file->ingest_id);
  return !ingest || ingest->first.ordinal != entry.first.ordinal ||
         std::get<IngestRecord>(ingest->second.content).is_undone;
}

std::optional<RepeatedFile> IngestLookup::find_live_file(const InputFileDigest& digest) {
  const std::vector<IndexEntry> entries = find_entries([&](uint64_t seed) { return hash_file_digest(digest, seed); });
  if (entries.empty()) return std::nullopt;
  const auto& buffer = index_.catalog_.get_catalog().get_dataset(dataset_).ingests.buffer;
  const auto stored_count =
      std::ranges::count_if(entries, [&](const IndexEntry& entry) { return !buffer.contains(entry.first); });
  for (const IndexEntry& entry : entries) {
    if (has_digest(entry, digest) && !is_file_removed(entry))
      return RepeatedFile{.file = digest, .earlier_file = std::get<IngestedFile>(entry.second.content)};
  }
  if (std::cmp_less(stored_count, kMaxEntriesPerHash)) return std::nullopt;
  return RepeatedFile{.file = digest};
}

std::optional<RepeatedFile> IngestLookup::find_repeated_file(std::span<const InputFileDigest> files) {
  const Dataset* dataset = index_.catalog_.get_catalog().find_dataset(dataset_);
  const bool has_single_digests = dataset != nullptr && dataset->has_single_digests();
  expect_lookups({}, files);
  InputFileDigest prefix;  // Digests add up, so the first files can match the whole input of such an ingest.
  for (const InputFileDigest& file : files) {
    if (auto repeat = find_live_file(file)) return repeat;
    if (!has_single_digests) continue;
    prefix = {.name = format_text("the input from {} to {}", parse_digest_name(files.front().name).path,
                                  parse_digest_name(file.name).path),
              .record_count = prefix.record_count + file.record_count,
              .checksum = prefix.checksum + file.checksum};
    if (&file == &files.front()) continue;
    if (auto repeat = find_live_file(prefix)) return repeat;
  }
  return std::nullopt;
}

void IngestLookup::run_atomically(const std::function<void()>& lookups) {
  for (size_t read_count = SIZE_MAX; read_count != shard_entries_.size(); lookups()) read_count = shard_entries_.size();
}

}  // namespace tercet
