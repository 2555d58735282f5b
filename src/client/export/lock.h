// Excludes other exports: from the client's directory by an exclusive file lock, and from the exporters' directories by
// leases, each with a shared file lock.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "client/export/store.h"

namespace tercet {

// It locks a regular file, since NFS locks a directory only on one client. Both constructors revoke a RemovalFence.
class ExportLock final : public StoreLock {
 public:
  // The client's lock. Throws kConflict if another client holds the lock, or if an exporter does for kLeaseWaitTimeout.
  explicit ExportLock(const Path& directory);
  // An exporter's lock, which holds nothing if the lock file is that of `owner_id`. Throws kConflict if another client
  // holds the lock.
  ExportLock(const Path& directory, const std::string& owner_id);
  ExportLock(const ExportLock&) = delete;
  ExportLock& operator=(const ExportLock&) = delete;
  ~ExportLock() override;

  // Identifies the lock file. A killed client leaves that file, so its successor inherits its leases without a wait.
  std::string get_owner_id() const override;
  const Path& get_path() const { return file_.get_path(); }

 private:
  File file_;
};

inline constexpr Duration kExportLeaseTimeout = 10s;
inline constexpr Duration kLeaseRetryInterval = 200ms;
// Within this time, the lease of a client that has died expires.
inline constexpr Duration kLeaseWaitTimeout = kExportLeaseTimeout + 1s;

// An exporter's leases. One that is not renewed for kExportLeaseTimeout lasts until another owner takes it.
// Thread-safe.
class ExportLeaseTable {
 public:
  using LockPointer = std::shared_ptr<const ExportLock>;

  // Creates and locks `directory`. Throws kConflict if another owner's lease has not expired, or another client has the
  // lock. The result keeps the directory locked even if the lease expires.
  LockPointer acquire_lease(const std::string& directory, const std::string& owner_id);
  // Also throws kConflict if another owner has taken the lease since `owner_id` acquired it.
  LockPointer verify_lease(const std::string& directory, const std::string& owner_id);
  void renew_leases(const std::set<std::string>& owner_ids);
  void release_lease(const std::string& owner_id);
  void release_expired_locks();

 private:
  struct Lease {
    std::string owner_id;
    Clock::time_point expiry_time;
    LockPointer lock;
  };
  LockPointer assign_lease(const std::string& directory, const std::string& owner_id, bool allows_revoked_owner);

  std::mutex mutex_;                     // Never held across I/O, which includes the destruction of a lock.
  std::map<std::string, Lease> leases_;  // By directory.
  std::set<std::string> revoked_owner_ids_;
};

}  // namespace tercet
