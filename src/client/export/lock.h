// Excludes other exports: from the client's directory by a file lock, and from the exporters' directories by leases.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "base/file.h"

namespace tercet {

// It locks a regular file, since NFS locks a directory only on one client.
class ExportLock {
 public:
  // Creates `directory`. Throws kConflict if another export holds the lock.
  explicit ExportLock(const Path& directory);
  ExportLock(const ExportLock&) = delete;
  ExportLock& operator=(const ExportLock&) = delete;
  ~ExportLock();

  // Identifies the lock file. A killed client leaves that file, so its successor inherits its leases without a wait.
  std::string get_owner_id() const;

 private:
  File file_;
};

inline constexpr Duration kExportLeaseTimeout = 10s;

// An exporter's leases. One that is not renewed for kExportLeaseTimeout lasts until another owner takes it.
// Thread-safe.
class ExportLeaseTable {
 public:
  // Throws kConflict if another owner's lease has not expired.
  void acquire_lease(const std::string& directory, const std::string& owner_id);
  // Also throws kConflict if another owner has taken the lease since `owner_id` acquired it.
  void verify_lease(const std::string& directory, const std::string& owner_id);
  void renew_leases(const std::set<std::string>& owner_ids);
  void release_lease(const std::string& owner_id);

 private:
  struct Lease {
    std::string owner_id;
    Clock::time_point expiry_time;
  };
  void assign_lease(const std::string& directory, const std::string& owner_id);

  std::mutex mutex_;
  std::map<std::string, Lease> leases_;  // By directory.
  std::set<std::string> revoked_owner_ids_;
};

}  // namespace tercet
