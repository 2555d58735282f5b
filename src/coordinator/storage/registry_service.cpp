#include "coordinator/storage/registry_service.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/failpoint.h"
#include "base/hash.h"
#include "base/memory_cap.h"
#include "base/parallel.h"
#include "catalog/digest_name.h"
#include "coordinator/storage/ingest_rules.h"

namespace tercet {
namespace {

// Returns the change index below which the versions with `ingest_id` are undone.
uint64_t find_undo_limit(IngestLookup& lookup, const std::string& ingest_id) {
  if (const std::optional<IndexEntry> ingest = lookup.find_ingest(ingest_id))
    return std::get<IngestRecord>(ingest->second.content).is_undone ? UINT64_MAX : 0;
  const std::optional<IndexValue> undo = lookup.find_registry_entry(make_undo_key(ingest_id));
  if (!undo) return 0;
  // An ingest that reuses the ID rewrites the entry with a version.
  return std::get<RegistryValue>(undo->content).version ? undo->change_index : UINT64_MAX;
}

// Release 0.4.0 wrote such a version for each file of retractions, and for the file that succeeded one.
bool has_only_ingest_id(const FileVersion& version) {
  return !version.ingest_id.empty() && version.record_count == 0 && version.path.empty() &&
         version.scattered_checksums.empty();
}

// The ingests that have had one ID.
class IngestSuccession {
 public:
  IngestSuccession(IngestLookup& lookup, const std::string& ingest_id)
      : undo_limit_(ingest_id == kUndoneIngestId ? UINT64_MAX : find_undo_limit(lookup, ingest_id)) {
    const std::optional<IndexValue> reuse = lookup.find_registry_entry(make_reuse_key(ingest_id));
    if (!reuse) return;
    reuses_ = std::get<RegistryValue>(reuse->content).version.value_or(FileVersion()).scattered_checksums;
    // The client knew only the position at which it read the registry.
    if (reuses_.size() >= 2) reuses_[reuses_.size() - 2] = reuse->change_index - 1;
  }

  // Returns whether the ingest of `version`, which the change `change_index` wrote, is undone. See kUndoneIngestId.
  bool resolve_ingest(FileVersion& version, uint64_t change_index) const {
    for (const auto words : reuses_ | std::views::chunk(2)) {
      if (change_index > words.front()) continue;
      version.ingest_id = words.back() != 0 ? kUndoneIngestId : "";
      return words.back() != 0;
    }
    return change_index < undo_limit_;
  }

 private:
  uint64_t undo_limit_;
  std::vector<uint64_t> reuses_;  // See make_reuse_key.
};

}  // namespace

ReadRegistryRequest::Response RegistryService::read_entries(const ReadRegistryRequest& request) {
  check_input(request.keys.size() + request.digests.size() <= kMaxRegistryRequestSize,
              "a request is limited to {} keys and digests", kMaxRegistryRequestSize);
  Lock lock = catalog_.lock_for_serving();
  // The next leader can reuse the index of a change that is not durable.
  const HistoryPosition history = catalog_.get_log().get_durable_position();
  ReadRegistryRequest::Response response{.position = {.change_index = history.index}};
  if (get_cluster_feature_version() >= 7) response.position.history = history;
  const Dataset* dataset = catalog_.get_catalog().find_dataset(request.dataset);
  if (dataset == nullptr) return response;
  response.position.created_sequence = dataset->created_sequence;
  IngestLookup lookup(index_, lock, request.dataset);
  lookup.expect_lookups(request.keys, request.digests);
  uint64_t last_change_index = 0;
  std::map<std::string, IngestSuccession> successions;  // By ingest ID.
  for (const RegistryKey& key : request.keys) {
    const std::optional<IndexValue> value = lookup.find_registry_entry(key);
    if (!value) continue;
    last_change_index = std::max(last_change_index, value->change_index);
    RegistryMatch& match = response.matches[key] = {.version = std::get<RegistryValue>(value->content).version};
    if (!match.version || match.version->ingest_id.empty()) continue;
    const std::string& ingest_id = match.version->ingest_id;
    const IngestSuccession& succession = successions.try_emplace(ingest_id, lookup, ingest_id).first->second;
    match.is_undone = succession.resolve_ingest(*match.version, value->change_index);
  }
  for (uint32_t index = 0; index < request.digests.size(); ++index) {
    const std::optional<IndexValue> value = lookup.find_file(request.digests[index]);
    if (!value) continue;
    last_change_index = std::max(last_change_index, value->change_index);
    response.files[index] = std::get<IngestedFile>(value->content);
  }
  if (dataset = catalog_.get_catalog().find_dataset(request.dataset); dataset != nullptr) {
    response.untracked_commit_time = dataset->ingests.untracked_commit_time.value_or(dataset->ingests.last_commit_time);
    response.has_forgotten_ingests = dataset->ingests.forgotten_count > 0;
  }
  // The client reports these files as stored, so a recovery must keep them.
  if (last_change_index > 0 && !catalog_.wait_until_recorded(lock, last_change_index)) {
    throw_error(ErrorCode::kUnavailable,
                "too few machines have the commit record of an ingest of these files; start or decommission the "
                "workers that are down");
  }
  return response;
}

ListUntrackedIngestsRequest::Response RegistryService::list_untracked_ingests(
    const ListUntrackedIngestsRequest& request) {
  Lock lock = catalog_.lock_for_serving();
  const Dataset* dataset = catalog_.get_catalog().find_dataset(request.dataset);
  if (dataset == nullptr) return {};
  const IngestHistory& ingests = dataset->ingests;
  const uint64_t untracked_count = ingests.untracked_ingest_count;
  if (untracked_count <= ingests.forgotten_count) return {};
  ListUntrackedIngestsRequest::Response response{.next_hash =
                                                     ingests.get_shard(request.first_hash).layout.last_hash + 1};
  for (auto& [key, value] : index_.read_shard(lock, request.dataset, request.first_hash)) {
    if (key.ordinal >= untracked_count) continue;
    if (auto* file = std::get_if<IngestedFile>(&value.content)) response.files.push_back(std::move(*file));
    const auto* ingest = std::get_if<IngestRecord>(&value.content);
    if (ingest != nullptr) response.are_undone[ingest->id] = ingest->is_undone;
  }
  return response;
}

uint64_t RegistryService::visit_shard(const std::string& name, uint64_t hash,
                                      const std::function<void(const IndexEntry&)>& visit_entry) {
  const std::scoped_lock shard_lock(shard_mutex_);
  Lock lock = catalog_.lock_for_serving();
  const Dataset* dataset = catalog_.get_catalog().find_dataset(name);
  if (dataset == nullptr) return 0;
  const uint64_t next_hash = dataset->ingests.get_shard(hash).layout.last_hash + 1;
  const std::vector<IndexEntry> entries = index_.read_shard(lock, name, hash);
  const ScopedUnlock unlock(lock);
  for (const IndexEntry& entry : entries) {
    if (entry.first.hash >= hash) visit_entry(entry);
  }
  return next_hash;
}

ListFirstRecordsRequest::Response RegistryService::list_first_records(const ListFirstRecordsRequest& request) {
  ListFirstRecordsRequest::Response response;
  response.next_hash = visit_shard(request.dataset, request.first_hash, [&](const IndexEntry& entry) {
    const auto* value = std::get_if<RegistryValue>(&entry.second.content);
    if (value != nullptr && value->version && value->version->first_record_checksum != 0)
      response.checksums.push_back(value->version->first_record_checksum);
  });
  return response;
}

ListIngestsRequest::Response RegistryService::list_ingests(const ListIngestsRequest& request) {
  if (!request.required_ingest_id.empty()) {
    Lock lock = catalog_.lock_for_serving();
    if (!IngestLookup(index_, lock, request.dataset).find_ingest(request.required_ingest_id))
      return {.is_required_ingest_forgotten = true};
  }
  ListIngestsRequest::Response response;
  response.next_hash = visit_shard(request.dataset, request.first_hash, [&](const IndexEntry& entry) {
    const auto& [key, value] = entry;
    if (const auto* ingest = std::get_if<IngestRecord>(&value.content); ingest != nullptr && ingest->keyed_checksum) {
      response.ingests.push_back(
          {{ingest->input_record_count, *ingest->keyed_checksum, key.ordinal}, ingest->id, ingest->is_undone});
    }
    if (const auto* file = std::get_if<IngestedFile>(&value.content); file != nullptr && file->digest.keyed_checksum) {
      const uint64_t path_hash = hash_bytes(view_bytes(parse_digest_name(file->digest.name).path));
      response.files.push_back({file->digest.record_count, *file->digest.keyed_checksum, key.ordinal, path_hash});
    }
    const auto* registry_value = std::get_if<RegistryValue>(&value.content);
    if (registry_value == nullptr || !registry_value->version) return;
    const FileVersion& version = *registry_value->version;
    if (has_only_ingest_id(version)) response.retraction_ids.push_back(version.ingest_id);
    if (version.is_appended && !version.path.empty() && !version.scattered_checksums.empty())
      response.growths.push_back({version.scattered_checksums.front(), version.ingest_id});
  });
  return response;
}

uint64_t RegistryService::record_shard_undos(const std::string& name, uint64_t hash) {
  Lock lock = catalog_.acquire_lock();
  catalog_.check_serving();
  const Dataset* dataset = catalog_.get_catalog().find_dataset(name);
  if (dataset == nullptr || !dataset->ingests.untracked_commit_time) return 0;
  const uint64_t created_sequence = dataset->created_sequence;
  const uint64_t next_hash = dataset->ingests.get_shard(hash).layout.last_hash + 1;
  WriteRegistry change{.dataset = name};
  IngestLookup lookup(index_, lock, name);
  for (const auto& [key, value] : index_.read_shard(lock, name, hash)) {
    const auto* ingest = std::get_if<IngestRecord>(&value.content);
    if (ingest != nullptr && ingest->is_undone && !lookup.find_registry_entry(make_undo_key(ingest->id)))
      change.entries.push_back({.key = make_undo_key(ingest->id)});
  }
  catalog_.check_serving();
  dataset = catalog_.get_catalog().find_dataset(name);
  if (dataset == nullptr || dataset->created_sequence != created_sequence) return 0;
  if (!change.entries.empty()) catalog_.append_change(std::move(change));
  return next_hash;
}

void RegistryService::record_earlier_undos(const std::stop_token& stop_token) {
  std::map<std::string, uint64_t> next_hashes;  // By dataset.
  while (sleep_unless_stopped(20ms, stop_token)) {
    const Lock lock = catalog_.acquire_lock();
    if (!catalog_.is_serving()) continue;
    if (catalog_.get_catalog().feature_version >= 7) return;
    for (const std::string& name : catalog_.get_catalog().datasets | std::views::keys) next_hashes[name] = 0;
    break;
  }
  do {
    for (auto entry = next_hashes.begin(); entry != next_hashes.end() && !stop_token.stop_requested();) {
      auto& [name, hash] = *entry;
      try {
        evaluate_failpoint("registry.before_undo_scan");
        hash = record_shard_undos(name, hash);
        if (hash == 0) entry = next_hashes.erase(entry);
      } catch (const std::exception& error) {
        spdlog::debug("undo_scan_failed dataset={} error={}", name, error.what());
        ++entry;
      }
    }
  } while (!next_hashes.empty() && sleep_unless_stopped(500ms, stop_token));
}

void RegistryService::wait_for_undo_scan() const {
  if (undo_scan_end_.wait_for(5s) == std::future_status::ready) return;
  throw Error(ErrorCode::kUnavailable,
              "the upgrade cannot be finalized until the leader has read each dataset's ingest index; start any "
              "workers that are down, or drop a dataset whose index is lost, and repeat the command");
}

EmptyMessage RegistryService::write_entries(const WriteRegistryRequest& request) {
  check_input(request.entries.size() <= kMaxRegistryRequestSize, "a request is limited to {} entries",
              kMaxRegistryRequestSize);
  validate_registry_entries(request.entries);
  RegistryGuard guard{.position = request.position};
  for (const RegistryEntry& entry : request.entries) guard.keys.push_back(entry.key);
  Lock lock = catalog_.lock_for_serving();
  IngestLookup lookup(index_, lock, request.dataset);
  bool is_stale = false;
  lookup.run_atomically([&] { is_stale = lookup.is_guard_stale(guard); });
  if (is_stale || request.position.created_sequence == 0) return {};
  check_free_memory(estimate_registry_memory(request.entries),
                    format_text("{} registry entries", request.entries.size()));
  catalog_.append_change(WriteRegistry{.dataset = request.dataset, .entries = request.entries});
  catalog_.wait_until_durable(lock);
  return {};
}

}  // namespace tercet
