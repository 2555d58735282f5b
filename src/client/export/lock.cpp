#include "client/export/lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/directory.h"
#include "base/error.h"

namespace tercet {
namespace {

constexpr std::string_view kLockName = "_export.lock";

bool is_linked(const File& file) {
  struct stat file_status{};
  struct stat path_status{};
  return fstat(file.get_descriptor(), &file_status) == 0 && stat(file.get_path().c_str(), &path_status) == 0 &&
         file_status.st_ino == path_status.st_ino;
}

}  // namespace

ExportLock::ExportLock(const Path& directory) {
  create_directories_durably(directory);
  // The previous holder removes the file before it releases the lock.
  while (!is_linked(file_)) {
    file_ = File(directory / kLockName, O_RDWR | O_CREAT | O_NOFOLLOW, 0666);
    // Other errors mean that the file system has no locks.
    if (flock(file_.get_descriptor(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK)
      throw_error(ErrorCode::kConflict, "another export is writing to {}", directory.string());
  }
}

ExportLock::~ExportLock() { unlink(file_.get_path().c_str()); }

std::string ExportLock::get_owner_id() const {
  struct stat status{};
  if (fstat(file_.get_descriptor(), &status) != 0)
    throw_error(ErrorCode::kIo, "cannot stat {}", file_.get_path().string());
  return std::format("{}-{}.{}", status.st_ino, status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
}

void ExportLeaseTable::assign_lease(const std::string& directory, const std::string& owner_id) {
  const Clock::time_point now = Clock::now();
  if (const auto entry = leases_.find(directory); entry != leases_.end() && entry->second.owner_id != owner_id) {
    if (now < entry->second.expiry_time)
      throw_error(ErrorCode::kConflict, "another export is writing to {}", directory);
    revoked_owner_ids_.insert(entry->second.owner_id);
  }
  leases_[directory] = {owner_id, now + kExportLeaseTimeout};
}

void ExportLeaseTable::acquire_lease(const std::string& directory, const std::string& owner_id) {
  const std::lock_guard lock(mutex_);
  assign_lease(directory, owner_id);
  revoked_owner_ids_.erase(owner_id);
}

void ExportLeaseTable::verify_lease(const std::string& directory, const std::string& owner_id) {
  const std::lock_guard lock(mutex_);
  if (revoked_owner_ids_.contains(owner_id)) {
    throw_error(ErrorCode::kConflict, "another export has taken over {}, since this client was silent for {} s",
                directory, kExportLeaseTimeout / 1s);
  }
  assign_lease(directory, owner_id);  // A restarted exporter has no leases.
}

void ExportLeaseTable::renew_leases(const std::set<std::string>& owner_ids) {
  for (const std::lock_guard lock(mutex_); auto& [directory, lease] : leases_) {
    if (owner_ids.contains(lease.owner_id)) lease.expiry_time = Clock::now() + kExportLeaseTimeout;
  }
}

void ExportLeaseTable::release_lease(const std::string& owner_id) {
  const std::lock_guard lock(mutex_);
  std::erase_if(leases_, [&](const auto& entry) { return entry.second.owner_id == owner_id; });
  revoked_owner_ids_.erase(owner_id);
}

}  // namespace tercet
