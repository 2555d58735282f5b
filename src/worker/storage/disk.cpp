#include "worker/storage/disk.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cmath>

#include "catalog/ingest_index_file.h"

namespace tercet {

DiskSpace combine_disk_spaces(std::span<const DiskSpace> spaces) {
  DiskSpace total;
  double reserve_fraction = 0;
  for (const auto [free_bytes, total_bytes] : spaces) {
    const uint64_t reserve_bytes = std::max<uint64_t>(get_disk_reserve_bytes(total_bytes), 1);
    const uint64_t free_reserve_bytes = std::min(free_bytes, reserve_bytes);
    total.total_bytes += total_bytes;
    total.free_bytes += free_bytes - free_reserve_bytes;
    reserve_fraction =
        std::max(reserve_fraction, static_cast<double>(free_reserve_bytes) / static_cast<double>(reserve_bytes));
  }
  total.free_bytes += std::llround(reserve_fraction * static_cast<double>(get_disk_reserve_bytes(total.total_bytes)));
  return total;
}

Disk::Disk(const Path& directory)
    : directory(directory),
      store(directory, verify_stored_file),
      identity_file_(File::open_for_reading(directory / "identity")) {
  std::filesystem::create_directories(scratch_directory);
  sync_unless_read_only(directory);
  for (const char* name : {"segments", "groups"}) directories_.push_back(File::open_for_reading(directory / name));
}

void Disk::check_readable() const {
  for (const File& file : directories_) file.check_path();
  const int descriptor = identity_file_.get_descriptor();
  fsync(descriptor);                                     // Only its duration matters.
  posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);  // Makes the read reach the device.
  if (char byte = 0; pread(descriptor, &byte, 1, 0) >= 0) return;
  const std::string reason = std::generic_category().message(errno);
  throw_error(ErrorCode::kIo, "cannot read {}: {}", identity_file_.get_path().string(), reason);
}

std::string Disk::find_write_error() const {
  if (access(scratch_directory.c_str(), W_OK) == 0) return "";
  const std::string reason = std::generic_category().message(errno);
  return format_text("cannot write to {}: {}", scratch_directory.string(), reason);
}

DiskSpace Disk::measure_space() const {
  std::error_code error;
  // Unlike `directory`, this path does not exist while the disk is unmounted.
  const std::filesystem::space_info space = std::filesystem::space(directories_.front().get_path(), error);
  return error ? DiskSpace() : DiskSpace{space.available, space.capacity};
}

uint64_t Disk::get_device() const {
  struct stat status{};
  fstat(identity_file_.get_descriptor(), &status);
  return status.st_dev;
}

ReplicaReport Disk::describe_copy(GroupId id) const {
  if (const std::scoped_lock lock(mutex_); hidden_ids_.contains(id)) return {.id = id};
  if (const std::optional<ReplicaReport> group = groups.find_group(id)) return *group;
  const Path path = store.get_segment_path(id);
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(path, error);
  if (error) return {.id = id};
  return store.is_failed_file(path) ? ReplicaReport{.id = id, .is_partial = true}
                                    : ReplicaReport{id, std::max<uint64_t>(size, 1)};
}

bool Disk::verify_copy(GroupId id, const std::function<void()>& report_progress) {
  groups.has_group(id) ? groups.verify_group(id, report_progress) : store.verify_segment(id);
  return describe_copy(id).size > 0;
}

bool Disk::has_space_for_copy(GroupId id, uint64_t size) const {
  const DiskSpace space = measure_space();
  const uint64_t required_bytes = size + get_disk_reserve_bytes(space.total_bytes);
  uint64_t available_bytes = space.free_bytes;
  if (available_bytes >= required_bytes || !groups.has_group(id)) return available_bytes >= required_bytes;
  try {
    for (const GroupMember& member : groups.read_members(id))
      available_bytes += groups.has_member(id, member.info) ? member.info.size : 0;
  } catch (const Error&) {
    return false;  // The member list is unreadable, so every member may be missing.
  }
  return available_bytes >= required_bytes;
}

void Disk::delete_scratch_files() const {
  std::error_code error;  // The disk may refuse writes.
  for (const auto& entry : std::filesystem::directory_iterator(scratch_directory))
    std::filesystem::remove_all(entry, error);
}

void Disk::remove_copy(GroupId id, bool is_quarantined) {
  const auto remove_files = [&] {
    if (groups.has_group(id)) {
      is_quarantined ? groups.quarantine_group(id) : groups.delete_group(id);
    } else {
      is_quarantined ? store.quarantine_segment(id) : store.delete_segment(id);
    }
  };
  if (try_write_unless_read_only(scratch_directory, remove_files)) return;
  const std::scoped_lock lock(mutex_);
  hidden_ids_.insert(id);
  changed_ids_.insert(id);
}

void Disk::reveal_copy(GroupId id) {
  const std::scoped_lock lock(mutex_);
  if (hidden_ids_.erase(id) > 0) changed_ids_.insert(id);
}

void Disk::reveal_copies() {
  const std::scoped_lock lock(mutex_);
  changed_ids_.merge(std::exchange(hidden_ids_, {}));
}

std::vector<ReplicaReport> Disk::mask_hidden_copies(std::vector<ReplicaReport> reports) const {
  const std::scoped_lock lock(mutex_);
  for (ReplicaReport& report : reports) {
    if (hidden_ids_.contains(report.id)) report = {.id = report.id};
  }
  return reports;
}

std::vector<ReplicaReport> Disk::take_changes() {
  std::vector<ReplicaReport> changes = store.take_changes(SIZE_MAX);
  changes.append_range(groups.take_changes());
  std::unique_lock lock(mutex_);
  const std::set<GroupId> ids = std::exchange(changed_ids_, {});
  lock.unlock();
  for (const GroupId id : ids) changes.push_back(describe_copy(id));
  return mask_hidden_copies(std::move(changes));
}

void Disk::restore_quarantined_copies() {
  reveal_copies();
  is_restore_deferred_ = !try_write_unless_read_only(scratch_directory, [&] {
    store.restore_quarantined_segments();
    groups.restore_quarantined_groups();
  });
}

void Disk::resume_deferred_writes() {
  if (const std::scoped_lock lock(mutex_); hidden_ids_.empty() && !is_restore_deferred_) return;
  if (find_write_error().empty()) is_restore_deferred_ ? restore_quarantined_copies() : reveal_copies();
}

}  // namespace tercet
