#include "worker/storage/replica_store.h"

#include <spdlog/spdlog.h>

#include <boost/scope/scope_exit.hpp>
#include <ranges>

namespace tercet {
namespace {

constexpr uint64_t kCopyBufferBytes = 256 * kKiB;
constexpr size_t kFilesPerListing = 4096;

DiskList list_holders(DiskList disks, GroupId id) {
  std::erase_if(disks, [&](const std::shared_ptr<Disk>& disk) {
    const ReplicaReport copy = disk->describe_copy(id);
    return copy.size == 0 && !copy.is_partial;
  });
  return disks;
}

void copy_segment(const Path& source_path, const Disk& disk, const Path& path, const SegmentInfo& info,
                  const std::function<void()>& report_progress) {
  disk.store.check_free_space(info.size);
  const File source = File::open_for_reading(source_path);
  File file = File::create_file(path);
  Bytes buffer;
  for (uint64_t offset = 0; offset < info.size; offset += buffer.size()) {
    buffer.resize(std::min(kCopyBufferBytes, info.size - offset));
    source.read_at(offset, buffer);
    file.write_with_writeback(offset, buffer);
    report_progress();
  }
  disk.store.verify_identity(path, info.id);
  file.sync_data();
}

}  // namespace

std::shared_ptr<Disk> ReplicaStore::find_best_copy(const DiskList& disks, GroupId id) {
  std::shared_ptr<Disk> partial_holder;
  for (const std::shared_ptr<Disk>& disk : disks) {
    const ReplicaReport copy = disk->describe_copy(id);
    if (copy.size > 0) return disk;
    if (copy.is_partial && !partial_holder) partial_holder = disk;
  }
  return partial_holder;
}

std::shared_ptr<Disk> ReplicaStore::locate_group(GroupId id) const {
  const DiskList disks = disks_.list_disks();
  if (disks.size() == 1) return disks.front();
  const std::shared_ptr<Disk> disk = find_best_copy(disks, id);
  return disk ? disk : disks_.list_writable_disks().front().first;
}

std::shared_ptr<Disk> ReplicaStore::choose_disk(GroupId id, uint64_t size) const {
  const DiskList disks(std::from_range, disks_.list_writable_disks() | std::views::keys);
  for (const std::shared_ptr<Disk>& disk : disks) disk->reveal_copy(id);
  if (disks.size() == 1) return disks.front();
  const DiskList holders = list_holders(disks, id);
  if (holders.empty()) return disks_.choose_disk(DiskUse::kSegments, size);
  std::shared_ptr<Disk> best_holder = find_best_copy(holders, id);
  if (best_holder && best_holder->describe_copy(id).size > 0) return best_holder;
  const auto has_space = [&](const std::shared_ptr<Disk>& disk) { return disk->has_space_for_copy(id, size); };
  if (const auto holder = std::ranges::find_if(holders, has_space); holder != holders.end()) return *holder;
  const std::shared_ptr<Disk> disk = disks_.choose_disk(DiskUse::kSegments, size);
  return has_space(disk) ? disk : holders.front();
}

std::shared_ptr<Disk> ReplicaStore::locate_path(const Path& path) const {
  // A data directory that remains a disk comes after the disks within it.
  for (const std::shared_ptr<Disk>& disk : disks_.list_disks()) {
    if (std::ranges::mismatch(disk->directory, path).in1 == disk->directory.end()) return disk;
  }
  throw_error(ErrorCode::kIo, "the disk of {} has failed", path.string());
}

Path ReplicaStore::get_member_path(GroupId group, SegmentId member) const {
  return locate_group(group)->groups.get_member_path(group, member);
}

std::shared_ptr<Disk> ReplicaStore::create_group(GroupId id, const std::vector<GroupMember>& members,
                                                 std::vector<Path> paths,
                                                 const std::function<void()>& report_progress) const {
  std::map<std::shared_ptr<Disk>, uint64_t> held_sizes;
  uint64_t total_size = 0;
  for (const auto& [member, path] : std::views::zip(members, paths)) {
    held_sizes[locate_path(path)] += member.info.size;
    total_size += member.info.size;
  }
  std::shared_ptr<Disk> disk = held_sizes.begin()->first;
  if (held_sizes.size() > 1) {
    // The weight of the free space keeps a fuller disk from attracting ever more.
    disk = std::ranges::max(disks_.list_writable_disks(), {}, [&](const auto& entry) {
             const auto& [candidate, space] = entry;
             const uint64_t held_size = held_sizes[candidate];
             return std::pair(space.free_bytes + held_size >= total_size + get_disk_reserve_bytes(space.total_bytes),
                              static_cast<double>(held_size + 1) * static_cast<double>(space.free_bytes));
           }).first;
  }
  const Path copy_directory = disk->store.get_incoming_path(id, generate_random_bits());
  const boost::scope::scope_exit cleanup([&] {
    std::error_code error;
    std::filesystem::remove_all(copy_directory, error);
  });
  for (auto [member, path] : std::views::zip(members, paths)) {
    const std::shared_ptr<Disk> source = locate_path(path);
    if (source == disk) continue;
    std::filesystem::create_directory(copy_directory);
    try {
      copy_segment(path, *disk, copy_directory / path.filename(), member.info, report_progress);
    } catch (const Error&) {
      source->groups.verify_file(path);  // A damaged source must be repaired before the next attempt.
      throw;
    }
    path = copy_directory / path.filename();
  }
  if (!disk->groups.create_group(id, members, paths))
    throw_error(ErrorCode::kCorrupt, "the new group {:016x} is incomplete", id);
  return disk;
}

void ReplicaStore::remove_group(GroupId id, bool is_quarantined) const {
  locate_group(id)->remove_copy(id, is_quarantined);
  while (const std::shared_ptr<Disk> disk = find_best_copy(disks_.list_disks(), id))
    disk->remove_copy(id, is_quarantined);
}

std::vector<GroupId> ReplicaStore::list_duplicates() const {
  std::vector<GroupId> ids;
  for (const std::shared_ptr<Disk>& disk : disks_.list_disks()) {
    for (auto listing = disk->store.open_listing(); listing != std::filesystem::directory_iterator();)
      ids.append_range(disk->store.read_listing(listing, kFilesPerListing) | std::views::transform(&ReplicaReport::id));
    ids.append_range(disk->groups.list_groups() | std::views::transform(&ReplicaReport::id));
  }
  std::ranges::sort(ids);
  std::vector<GroupId> duplicate_ids;
  for (const auto equal_ids : ids | std::views::chunk_by(std::equal_to())) {
    if (equal_ids.size() > 1) duplicate_ids.push_back(equal_ids.front());
  }
  return duplicate_ids;
}

void ReplicaStore::quarantine_duplicates(GroupId id, const std::function<void()>& report_progress) {
  const DiskList holders = list_holders(disks_.list_disks(), id);
  if (holders.size() < 2) return;
  const auto try_operation = [&](const auto& operation) {
    try {
      return operation();
    } catch (const std::exception& exception) {
      spdlog::warn("duplicate_not_resolved group={:016x} error={}", id, exception.what());
      return false;
    }
  };
  // Readers use the first complete copy, so that one is kept if possible.
  const auto kept = std::ranges::find_if(holders, [&](const std::shared_ptr<Disk>& disk) {
    return disk->describe_copy(id).size > 0 && try_operation([&] { return disk->verify_copy(id, report_progress); }) &&
           disk->find_write_error().empty();
  });
  if (kept == holders.end()) return;
  const std::scoped_lock lock(duplicate_mutex_);
  for (const std::shared_ptr<Disk>& disk : holders) {
    if ((*kept)->has_failed || (*kept)->describe_copy(id).size == 0) return;
    if (disk == *kept || disk->has_failed || !disk->find_write_error().empty()) continue;
    try_operation([&] {
      disk->remove_copy(id, /*is_quarantined=*/true);
      return true;
    });
  }
}

std::vector<ReplicaReport> ReplicaStore::resolve_duplicates(std::vector<ReplicaReport> reports) const {
  if (disks_.get_configured_count() == 1) return reports;
  for (ReplicaReport& report : reports) {
    if (report.size > 0) continue;
    if (const auto holder = find_best_copy(disks_.list_disks(), report.id)) report = holder->describe_copy(report.id);
  }
  return reports;
}

void ReplicaStore::collect_changes() {
  for (const std::shared_ptr<Disk>& disk : disks_.list_disks()) {
    std::vector<ReplicaReport> changes = disk->take_changes();
    if (!changes.empty()) disks_.record_stored_copy();
    change_count_ += changes.size();
    changes_.append_range(resolve_duplicates(std::move(changes)));
  }
}

ReplicaReceipt ReplicaStore::make_receipt(const Disk& disk) {
  const std::scoped_lock lock(mutex_);
  collect_changes();
  if (disk.has_failed) throw_error(ErrorCode::kIo, "the disk {} has failed", disk.directory.string());
  return {worker_, incarnation_, change_count_};
}

void ReplicaStore::take_changes(SyncStorageRequest& request, size_t limit) {
  const std::scoped_lock lock(mutex_);
  request.disk_set_version = disks_.get_version();
  if (std::exchange(taken_version_, request.disk_set_version) != request.disk_set_version) {
    changes_.clear();
    ++change_count_;
  }
  collect_changes();
  const auto end = changes_.begin() + std::min(limit, changes_.size());
  request.replicas.assign(changes_.begin(), end);
  changes_.erase(changes_.begin(), end);
  request.reported_change_count = change_count_ - changes_.size();
}

bool ReplicaStore::has_changes() {
  const std::scoped_lock lock(mutex_);
  collect_changes();
  return !changes_.empty() || taken_version_ != disks_.get_version();
}

}  // namespace tercet
