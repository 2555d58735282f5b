#include "coordinator/summaries/summary_index.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/failpoint.h"
#include "base/stored_record.h"
#include "coordinator/space/disk_space_ledger.h"
#include "coordinator/storage_service.h"
#include "planning/summary_planner.h"

namespace tercet {
namespace {

constexpr const char* kKeyPrefix = "summaries/v1/";
constexpr Duration kMaxUnusedDuration = 7 * 24h;
// A use is stored only if the last one is older, so that frequent batches do not rewrite the index.
constexpr Duration kUseTimeResolution = 1h;
constexpr size_t kSetsPerWrite = 32;
// For this time, a new leader assumes that a worker which has not contacted it is up.
constexpr Duration kContactTimeout = 3s;

std::string get_set_key(SummaryId id) { return format_text("{}{:016x}/{}", kKeyPrefix, id.writer_id, id.index); }

int64_t get_use_time(const StorageService& storage) {
  const Duration offset = evaluate_failpoint("summary.after_8_days")   ? 8 * 24h
                          : evaluate_failpoint("summary.after_4_days") ? 4 * 24h
                                                                       : 0h;
  return storage.get_retention_time() + offset.count();
}

uint64_t estimate_memory_bytes(const SummarySet& set) {
  uint64_t size = sizeof(set) + (set.extent.size() + set.empty_extent.size()) * sizeof(RecordCell);
  for (const SummaryEntry& entry : set.entries) size += sizeof(entry) + entry.tag.size() + entry.job_name.size();
  return size;
}

// Returns the least recently used sets beyond the index's memory.
std::set<SummaryId> list_excess_sets(std::vector<SummaryIndex::SetPointer> sets) {
  std::ranges::sort(sets, std::greater(), [](const auto& set) { return std::pair(set->use_time, set->sequence); });
  const uint64_t max_bytes = get_max_summary_index_bytes();
  std::set<SummaryId> ids;
  for (uint64_t size = 0; const auto& set : sets) {
    size += estimate_memory_bytes(*set);
    if (size > max_bytes) ids.insert(set->id);
  }
  return ids;
}

}  // namespace

SummaryIndex::SummaryIndex(MetadataStore& store, Membership& membership, StorageService& storage)
    : store_(store), membership_(membership), storage_(storage) {
  try {
    store.read_prefix(kKeyPrefix, [&](const std::string& /*key*/, const Bytes& value) {
      auto set = std::make_shared<const SummarySet>(decode_stored_record<SummarySet>(value));
      sets_[set->id] = set;
    });
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kCorrupt) throw;
    spdlog::warn("summary_index_discarded error={:?}", std::string_view(error.what()));
    sets_.clear();
    store.commit_writes({.deleted_prefixes = {kKeyPrefix}});
  }
  publish_disk_use(list_sets());
}

void SummaryIndex::start_serving(RpcServer& server) {
  server.add_handler<SyncSummariesRequest>(
      HandlerKind::kBlocking, [this](const SyncSummariesRequest& request, ByteSpan, const Responder& responder) {
        responder.send_response(sync_worker(request));
      });
}

SyncSummariesRequest::Response SummaryIndex::sync_worker(const SyncSummariesRequest& request) {
  SyncSummariesRequest::Response response{.epoch = store_.get_epoch(),
                                          .scrub_interval_seconds = storage_.get_scrub_interval_seconds()};
  const std::scoped_lock lock(mutex_);
  std::erase_if(writer_holds_, [](const auto& hold) { return hold.second.expired(); });
  for (const auto& [writer_id, digest] : request.writer_digests) {
    if (writer_holds_.contains(writer_id)) continue;
    std::vector<uint32_t> indexes;
    for (auto set = sets_.lower_bound({writer_id}); set != sets_.end() && set->first.writer_id == writer_id; ++set) {
      if (std::ranges::contains(set->second->holders, request.worker))
        indexes.append_range(std::views::transform(set->second->entries, &SummaryEntry::index));
    }
    std::ranges::sort(indexes);
    if (hash_bytes(view_bytes(indexes)) != digest) response.live_indexes[writer_id] = std::move(indexes);
  }
  return response;
}

std::shared_ptr<const void> SummaryIndex::hold_writer(uint64_t writer_id) {
  const auto hold = std::make_shared<const uint64_t>(writer_id);
  const std::scoped_lock lock(mutex_);
  writer_holds_[writer_id] = hold;
  return hold;
}

std::vector<SummaryIndex::SetPointer> SummaryIndex::list_sets() const {
  const std::scoped_lock lock(mutex_);
  return {std::from_range, sets_ | std::views::values};
}

std::map<WorkerId, SummaryHost> SummaryIndex::list_hosts() const {
  std::map<WorkerId, SummaryHost> hosts;
  for (const WorkerInfo& worker : membership_.list_workers()) {
    const bool is_expected = worker.state_time <= start_time_ && Clock::now() - start_time_ < kContactTimeout &&
                             worker.inherited_down_duration == 0ms;
    // Scanning a day again is faster than moving its summary over a slow link.
    if ((worker.state == WorkerState::kDown && !is_expected) || worker.has_slow_link) continue;
    const WorkerDescription& description = worker.description;
    hosts[description.id] = {
        .address = description.address,
        .failure_domain = description.rack.empty() ? description.machine : description.rack,
        .accepts_summaries = !worker.is_draining && storage_.get_disk_space().has_space_for_summaries(description.id)};
  }
  return hosts;
}

SummaryIndex::SetPointer SummaryIndex::delete_entries(const SetPointer& set,
                                                      const std::function<bool(const SummaryEntry&)>& is_deleted) {
  if (std::ranges::none_of(set->entries, is_deleted)) return set;
  auto changed = std::make_shared<SummarySet>(*set);
  std::erase_if(changed->entries, is_deleted);
  return changed->entries.empty() ? nullptr : changed;
}

void SummaryIndex::change_sets(const std::function<SetPointer(const SetPointer&)>& change,
                               std::vector<SummarySet> added_sets) {
  const std::scoped_lock change_lock(change_mutex_);
  std::map<SummaryId, SetPointer> changes;
  for (const SetPointer& set : list_sets()) {
    if (SetPointer changed = change(set); changed != set) changes[set->id] = std::move(changed);
  }
  for (SummarySet& set : added_sets) {
    const auto added = std::make_shared<const SummarySet>(std::move(set));
    changes.emplace(added->id, added);
  }
  for (const auto chunk : changes | std::views::chunk(kSetsPerWrite)) {
    WriteBatch writes;
    for (const auto& [id, set] : chunk) {
      set ? writes.puts.push_back({get_set_key(id), encode_stored_record(*set)})
          : writes.deleted_keys.push_back(get_set_key(id));
    }
    store_.commit_writes(writes);
    const std::scoped_lock lock(mutex_);
    for (const auto& [id, set] : chunk) {
      sets_.erase(id);
      if (set) sets_[id] = set;
    }
  }
  if (!changes.empty()) publish_disk_use(list_sets());
}

void SummaryIndex::publish_disk_use(std::span<const SetPointer> sets) const {
  std::map<WorkerId, uint64_t> sizes;
  for (const SetPointer& set : sets) {
    for (const WorkerId holder : set->holders) sizes[holder] += set->get_size();
  }
  storage_.get_disk_space().set_summary_bytes(sizes);
}

void SummaryIndex::apply_update(SummaryUpdate update) {
  const int64_t now = get_use_time(storage_);
  uint64_t ordinal = 0;
  for (const SetPointer& set : list_sets()) ordinal = std::max(ordinal, set->ordinal + 1);
  for (SummarySet& set : update.added_sets) {
    set.ordinal = ordinal;
    set.use_time = now;
    for (SummaryEntry& entry : set.entries) entry.use_time = now;
  }
  std::ranges::sort(update.used_ids);
  std::ranges::sort(update.lost_ids);
  if (!update.lost_ids.empty()) spdlog::warn("summaries_lost count={}", update.lost_ids.size());
  const auto update_set = [&](SetPointer set) {
    const auto is_listed = [writer_id = set->id.writer_id](std::span<const SummaryId> ids, const SummaryEntry& entry) {
      return std::ranges::binary_search(ids, SummaryId{writer_id, entry.index});
    };
    const auto needs_use_time = [&](const SummaryEntry& entry) {
      return now - entry.use_time >= kUseTimeResolution.count() && is_listed(update.used_ids, entry);
    };
    if (std::ranges::any_of(set->entries, needs_use_time)) {
      const auto changed = std::make_shared<SummarySet>(*set);
      for (SummaryEntry& entry : changed->entries) {
        if (is_listed(update.used_ids, entry)) changed->use_time = entry.use_time = now;
      }
      set = changed;
    }
    return delete_entries(set, [&](const SummaryEntry& entry) { return is_listed(update.lost_ids, entry); });
  };
  change_sets(update_set, std::move(update.added_sets));
}

std::vector<SummaryIndex::SetPointer> SummaryIndex::clear_sets(
    const std::function<bool(const SummarySet&)>& is_deleted) {
  std::vector<SetPointer> deleted_sets;
  change_sets([&](const SetPointer& set) -> SetPointer {
    if (!is_deleted(*set)) return set;
    deleted_sets.push_back(set);
    return nullptr;
  });
  return deleted_sets;
}

void SummaryIndex::expire_summaries() {
  const int64_t min_use_time = get_use_time(storage_) - (kMaxUnusedDuration + kUseTimeResolution).count();
  const std::set<SummaryId> excess_ids = list_excess_sets(list_sets());
  const auto lacks_space = [&](WorkerId holder) { return storage_.get_disk_space().must_delete_summaries(holder); };
  std::map<std::string, SnapshotHistory> histories;
  change_sets([&](const SetPointer& set) -> SetPointer {
    if (!histories.contains(set->dataset)) histories[set->dataset] = storage_.get_removal_history(set->dataset);
    const SnapshotHistory& history = histories[set->dataset];
    if (history.dataset_id != set->dataset_id || set->use_time < min_use_time || excess_ids.contains(set->id) ||
        do_extents_overlap(set->extent, list_removed_cells(history.removals, set->sequence)) ||
        std::ranges::any_of(set->holders, lacks_space))
      return nullptr;
    return delete_entries(set, [&](const SummaryEntry& entry) { return entry.use_time < min_use_time; });
  });
}

}  // namespace tercet
