#include "coordinator/storage/garbage_collector.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/failpoint.h"
#include "base/parallel.h"

namespace tercet {
namespace {

constexpr Duration kCollectionInterval = 250ms;
constexpr Duration kMinHoldAge = 5s;
// A leader change can set the retention clock back by this much.
constexpr Duration kRetentionTimeInterval = 10min;

}  // namespace

std::shared_ptr<const uint64_t> GarbageCollector::add_hold(uint64_t sequence, std::optional<std::string> dataset) {
  return holds_.emplace_back(std::move(dataset), std::make_shared<const uint64_t>(sequence)).sequence;
}

uint64_t GarbageCollector::get_max_held_sequence(const std::string& dataset) const {
  uint64_t sequence = 0;
  for (const Hold& hold : holds_) {
    if (hold.dataset == dataset && hold.sequence.use_count() > 1 && Clock::now() - hold.start_time >= kMinHoldAge)
      sequence = std::max(sequence, *hold.sequence);
  }
  return sequence;
}

void GarbageCollector::start_collection() {
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    while (sleep_unless_stopped(kCollectionInterval, stop_token)) {
      try {
        collect_garbage();
      } catch (const Error& error) {
        spdlog::warn("collection_failed error={}", error.what());
      }
    }
  });
}

void GarbageCollector::purge_history() {
  std::erase_if(holds_, [](const Hold& hold) { return hold.sequence.use_count() == 1; });
  std::ranges::sort(holds_, {}, [](const Hold& hold) { return *hold.sequence; });
  const int64_t time = catalog_.get_log().get_retention_time();
  const std::optional<int64_t> stored_time = catalog_.get_catalog().retention_time;
  if (!stored_time || Duration(time - *stored_time) > kRetentionTimeInterval)
    catalog_.append_change(SetRetentionTime{time});
  PurgeHistory purge{.sequence = catalog_.get_recoverable_sequence(), .time = time};
  for (const auto& [dataset, sequence, start_time] : holds_) {
    if (!dataset) {
      purge.sequence = std::min(purge.sequence, *sequence);
    } else if (auto& pins = purge.pinned_sequences[*dataset]; pins.empty() || pins.back() != *sequence) {
      pins.push_back(*sequence);
    }
  }
  if (catalog_.get_catalog().is_purge_effective(purge)) catalog_.append_change(purge);
}

// Such a group can never be referenced again, because a closed upload never reopens.
std::vector<GroupId> GarbageCollector::list_garbage() {
  const std::set<UploadId> open_outputs = outputs_.list_open_uploads();
  const auto adoption_start_time =
      Clock::now() - std::chrono::seconds(catalog_.get_catalog().settings.orphan_grace_seconds);
  std::erase_if(orphan_owners_, [](const auto& owner) { return owner.expired(); });
  std::vector<GroupId> garbage;
  for (const auto& [id, time] : replicas_.get_unreferenced_groups()) {
    const UploadId upload = get_upload_id(id);
    GroupState& group = *replicas_.find_group(id);
    const bool is_open = uploads_.is_open(upload) || open_outputs.contains(upload);
    group.has_known_origin = group.has_known_origin || is_open || uploads_.is_recently_closed(upload);
    const bool may_be_adopted = JobOutputStore::is_output_upload(upload) && !group.has_known_origin &&
                                (time > adoption_start_time || !orphan_owners_.empty());
    if (!is_open && !may_be_adopted) garbage.push_back(id);
  }
  return garbage;
}

void GarbageCollector::collect_garbage() {
  Lock lock = catalog_.acquire_lock();
  if (!catalog_.is_serving()) return;
  uploads_.expire_leases();
  if (catalog_.are_batches_current()) purge_history();  // A restored batch may hold a snapshot.
  const std::vector<GroupId> garbage = list_garbage();
  const HistoryPosition position = catalog_.get_catalog().position;
  // Neither a recovery nor a newer leader may bring back a reference to a deleted file.
  if (garbage.empty() || !catalog_.wait_until_recorded(lock, position.index)) return;
  lock.unlock();
  const GroupSet confirmed(garbage.begin(), garbage.end());
  evaluate_failpoint("collection.before_delete");
  store_.confirm_leadership();
  lock.lock();
  if (catalog_.get_divergence() || catalog_.get_catalog().position.generation != position.generation) return;
  for (const GroupId id : list_garbage()) {
    if (!confirmed.contains(id)) continue;
    // A worker may report its copy only after the group's entry is erased.
    if (replicas_.get_group(id).has_known_origin) uploads_.close_upload(get_upload_id(id));
    replicas_.collect_group(id);
  }
}

}  // namespace tercet
