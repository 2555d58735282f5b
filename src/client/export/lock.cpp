#include "client/export/lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "base/directory.h"
#include "base/error.h"
#include "client/export/removal_fence.h"

namespace tercet {
namespace {

bool is_linked(const File& file) {
  struct stat file_status{};
  struct stat path_status{};
  return fstat(file.get_descriptor(), &file_status) == 0 && stat(file.get_path().c_str(), &path_status) == 0 &&
         file_status.st_ino == path_status.st_ino;
}

// Other errors than EWOULDBLOCK mean that the file system has no locks.
bool try_lock_file(const File& file, int operation) {
  return flock(file.get_descriptor(), operation | LOCK_NB) == 0 || errno != EWOULDBLOCK;
}

}  // namespace

ExportLock::ExportLock(const Path& directory) {
  const Clock::time_point deadline = Clock::now() + kLeaseWaitTimeout;
  // The previous holder removes the file before it releases the lock.
  for (bool is_leased = false; !is_linked(file_);) {
    const bool is_last_attempt = Clock::now() >= deadline;
    file_ = File(directory / kExportLockName, O_RDWR | O_CREAT | O_NOFOLLOW, 0666);
    if (try_lock_file(file_, LOCK_EX)) continue;
    is_leased = is_leased || try_lock_file(file_, LOCK_SH);
    if (is_last_attempt || !is_leased) throw_export_conflict(directory);
    file_ = File();
    std::this_thread::sleep_for(kLeaseRetryInterval);
  }
  revoke_removal_fence(directory);
}

ExportLock::ExportLock(const Path& directory, const std::string& owner_id) {
  while (!is_linked(file_)) {
    file_ = File(directory / kExportLockName, O_RDONLY | O_CREAT | O_NOFOLLOW, 0666);
    if (get_owner_id() == owner_id) {
      file_ = File();
      return;
    }
    // Several exporters may see one directory.
    if (!try_lock_file(file_, LOCK_SH)) throw_export_conflict(directory);
  }
  revoke_removal_fence(directory);
}

ExportLock::~ExportLock() {
  // Only the last holder removes the file.
  if (try_lock_file(file_, LOCK_EX) && is_linked(file_)) unlink(file_.get_path().c_str());
}

std::string ExportLock::get_owner_id() const {
  struct stat status{};
  if (fstat(file_.get_descriptor(), &status) != 0)
    throw_error(ErrorCode::kIo, "cannot stat {}", file_.get_path().string());
  return format_text("{}-{}.{}", status.st_ino, status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
}

ExportLeaseTable::LockPointer ExportLeaseTable::assign_lease(const std::string& directory, const std::string& owner_id,
                                                             bool allows_revoked_owner) {
  LockPointer directory_lock;
  {
    const std::lock_guard lock(mutex_);
    if (!allows_revoked_owner && revoked_owner_ids_.contains(owner_id)) {
      throw_error(ErrorCode::kConflict, "another export has taken over {}, since this client was silent for {} s",
                  directory, kExportLeaseTimeout / 1s);
    }
    const Clock::time_point now = Clock::now();
    Lease& lease = leases_.try_emplace(directory, owner_id).first->second;
    if (lease.owner_id != owner_id) {
      if (now < lease.expiry_time) throw_export_conflict(directory);
      revoked_owner_ids_.insert(std::exchange(lease.owner_id, owner_id));
      directory_lock = std::exchange(lease.lock, nullptr);
    }
    revoked_owner_ids_.erase(owner_id);
    lease.expiry_time = now + kExportLeaseTimeout;
    if (lease.lock) return lease.lock;
  }
  create_directories_durably(directory);
  directory_lock = std::make_shared<ExportLock>(directory, owner_id);
  const std::lock_guard lock(mutex_);
  const auto entry = leases_.find(directory);
  if (entry != leases_.end() && entry->second.owner_id == owner_id && !entry->second.lock)
    entry->second.lock = directory_lock;
  return directory_lock;
}

ExportLeaseTable::LockPointer ExportLeaseTable::acquire_lease(const std::string& directory,
                                                              const std::string& owner_id) {
  return assign_lease(directory, owner_id, true);
}

ExportLeaseTable::LockPointer ExportLeaseTable::verify_lease(const std::string& directory,
                                                             const std::string& owner_id) {
  return assign_lease(directory, owner_id, false);  // A restarted exporter has no leases.
}

void ExportLeaseTable::renew_leases(const std::set<std::string>& owner_ids) {
  for (const std::lock_guard lock(mutex_); auto& [directory, lease] : leases_) {
    if (owner_ids.contains(lease.owner_id)) lease.expiry_time = Clock::now() + kExportLeaseTimeout;
  }
}

void ExportLeaseTable::release_lease(const std::string& owner_id) {
  std::vector<LockPointer> released_locks;
  const std::lock_guard lock(mutex_);
  for (const auto& [directory, lease] : leases_) {
    if (lease.owner_id == owner_id) released_locks.push_back(lease.lock);
  }
  std::erase_if(leases_, [&](const auto& entry) { return entry.second.owner_id == owner_id; });
  revoked_owner_ids_.erase(owner_id);
}

void ExportLeaseTable::release_expired_locks() {
  std::vector<LockPointer> released_locks;
  for (const std::lock_guard lock(mutex_); auto& [directory, lease] : leases_) {
    if (lease.lock && Clock::now() >= lease.expiry_time) released_locks.push_back(std::exchange(lease.lock, nullptr));
  }
}

}  // namespace tercet
