#include "coordinator/storage/placement_service.h"

#include <ranges>

namespace tercet {
namespace {

constexpr size_t kOfferedAddressCount = 5;
constexpr Duration kRefreshInterval = 1s;
// A new leader places files on workers that have not called it yet, so that they land in their copysets.
constexpr Duration kFirstCallTimeout = 3s;

size_t count_machines(std::span<const WorkerEndpoint> workers) {
  return std::set(std::from_range, workers | std::views::transform(&WorkerEndpoint::machine)).size();
}

}  // namespace

PlacementService::PlacementService(const ProcessConfig& config, CatalogService& catalog, ReplicaMap& replicas,
                                   Membership& membership)
    : catalog_(catalog),
      replicas_(replicas),
      membership_(membership),
      configured_machine_count_(count_machines(config.workers)) {
  const Lock lock = catalog.acquire_lock();
  refresh_workers();
}

void PlacementService::refresh_workers() {
  const uint64_t version = membership_.get_version();
  if (version == membership_version_ && Clock::now() - refresh_time_ < kRefreshInterval) return;
  membership_version_ = version;
  refresh_time_ = Clock::now();
  replicas_.set_repair_grace(std::chrono::seconds(catalog_.get_catalog().settings.repair_grace_seconds));
  replicas_.set_members(membership_.list_workers());
  is_table_outdated_ = true;
}

void PlacementService::refresh_copysets() {
  refresh_workers();
  if (!is_table_outdated_) return;
  is_table_outdated_ = false;
  const DatasetCatalog& catalog = catalog_.get_catalog();
  const auto members = replicas_.list_copyset_members(std::chrono::seconds(catalog.settings.repair_grace_seconds));
  // Without data to move, a new table is better balanced than an adapted one.
  const bool is_rebuilt = catalog.datasets.empty() && hash_membership(members) != catalog.copyset_table.membership_hash;
  const CopysetTable table = is_rebuilt ? plan_copysets({}, members) : plan_copysets(catalog.copyset_table, members);
  if (table != catalog.copyset_table) {
    catalog_.append_change(table);
    replicas_.set_copyset_table(table);
  }
  if (table == indexed_table_) return;
  indexed_table_ = table;
  worker_copysets_.clear();
  for (const auto& [index, copyset] : std::views::enumerate(table.copysets)) {
    for (const CopysetSlot& slot : copyset) worker_copysets_[slot.worker].push_back(static_cast<uint32_t>(index));
  }
}

GroupPlacement PlacementService::choose_placement(uint32_t replica_count) {
  const auto count = static_cast<uint32_t>(std::max<size_t>(replicas_.get_copyset_table().copysets.size(), 1));
  return {.copyset_index = static_cast<uint32_t>(next_copyset_index_++ % count),
          .copyset_count = count,
          .replica_count = replica_count};
}

GroupPlacement PlacementService::match_placement(const StoredSegment& segment) {
  if (segment.receipts.empty() || worker_copysets_[segment.receipts[0].worker].empty()) {
    return choose_placement(0);
  }
  const auto rank_copyset = [&](uint32_t index) {
    const auto has_receipt = [&](const CopysetSlot& slot) {
      return std::ranges::contains(segment.receipts, slot.worker, &ReplicaReceipt::worker);
    };
    return std::pair(std::ranges::count_if(indexed_table_.copysets[index], has_receipt),
                     mix_bits(mix_bits(segment.info.id) + index));
  };
  return {.copyset_index = std::ranges::max(worker_copysets_[segment.receipts[0].worker], {}, rank_copyset),
          .copyset_count = static_cast<uint32_t>(indexed_table_.copysets.size())};
}

bool PlacementService::can_take_file(const StorageWorker& worker, bool may_use_reserve) const {
  const bool is_expected = !worker.has_reported() && replicas_.get_leader_age() < kFirstCallTimeout;
  return worker.is_member && !worker.info.is_draining && (may_use_reserve || worker.has_free_space()) &&
         (worker.info.state != WorkerState::kDown || is_expected);
}

void PlacementService::check_capacity() {
  refresh_copysets();
  std::set<uint32_t> domains;
  bool has_full_disk = false;
  bool has_racks = false;
  for (const StorageWorker& worker : replicas_.get_workers() | std::views::values) {
    if (can_take_file(worker)) domains.insert(worker.domain);
    if (domains.size() >= kAcknowledgedCopyCount) return;
    has_full_disk |= worker.is_up && !worker.has_free_space();
    has_racks |= !worker.info.description.rack.empty();
  }
  // A configured worker that has not joined yet is waited for.
  const size_t machine_count = std::max(configured_machine_count_, replicas_.get_machine_count());
  if (machine_count < kAcknowledgedCopyCount) {
    throw_error(ErrorCode::kConflict, "ingest needs workers on {} machines, but the cluster has {}",
                kAcknowledgedCopyCount, machine_count);
  }
  throw_error(
      has_full_disk && !replicas_.is_inventory_pending() ? ErrorCode::kResourceExhausted : ErrorCode::kUnavailable,
      "ingest needs workers {}, but only {} {}",
      format_text("{} {} {}", has_racks ? "in" : "on", kAcknowledgedCopyCount, has_racks ? "racks" : "machines"),
      domains.size(), has_full_disk ? "have free disk space; expire or drop data, or add workers" : "is up");
}

std::vector<std::string> PlacementService::list_addresses(std::span<const WorkerId> workers) {
  std::vector ids(std::from_range, workers);
  std::set<uint32_t> domains;
  const auto has_new_domain = [&](WorkerId id) { return domains.insert(replicas_.get_worker(id).domain).second; };
  std::ranges::stable_partition(ids.begin(), std::ranges::find_if_not(ids, has_new_domain),
                                [&](WorkerId id) { return !replicas_.get_worker(id).info.has_slow_link; });
  const auto get_address = [&](WorkerId id) { return replicas_.get_worker(id).info.description.address; };
  return {std::from_range, ids | std::views::transform(get_address)};
}

std::vector<std::string> PlacementService::list_slow_addresses() const {
  std::vector<std::string> addresses;
  for (const StorageWorker& worker : replicas_.get_workers() | std::views::values) {
    if (worker.info.has_slow_link) addresses.push_back(worker.info.description.address);
  }
  return addresses;
}

std::vector<PlacementOffer> PlacementService::offer_placements(size_t count) {
  if (count == 0) return {};
  check_capacity();
  // An aligned block of one copyset per worker gives every worker the same share.
  if (const size_t worker_count = replicas_.get_worker_count(); count >= worker_count) {
    next_copyset_index_ = divide_rounding_up(next_copyset_index_, worker_count) * worker_count;
  }
  std::vector<PlacementOffer> offers(std::min(count, kMaxPlacementCount));
  for (auto& [placement, addresses] : offers) {
    placement = choose_placement(0);
    addresses =
        list_addresses(replicas_.choose_workers(placement.copyset_index, {}, kOfferedAddressCount,
                                                [this](const StorageWorker& worker) { return can_take_file(worker); }));
  }
  return offers;
}

std::vector<std::string> PlacementService::list_peer_addresses(uint32_t copyset_index, WorkerId writer,
                                                               bool may_use_reserve) {
  const uint32_t writer_domain = replicas_.get_worker(writer).domain;
  const auto is_usable = [&](const StorageWorker& worker) {
    return worker.domain != writer_domain && can_take_file(worker, may_use_reserve);
  };
  const WorkerList workers = replicas_.choose_workers(copyset_index, {}, kOfferedAddressCount, is_usable, {writer});
  return list_addresses(std::span<const WorkerId>(workers).subspan(1));
}

std::vector<std::string> PlacementService::list_peer_addresses(WorkerId writer, bool may_use_reserve) {
  const std::vector<uint32_t>& indexes = worker_copysets_[writer];
  return list_peer_addresses(indexes.empty() ? writer : indexes[rotation_indexes_[writer]++ % indexes.size()], writer,
                             may_use_reserve);
}

}  // namespace tercet
