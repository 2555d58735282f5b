// The client's lock on an export's prefix: an object that conditional writes create, renew and take over.
//
// Its holder also has *private objects*, named `_export.lock.LOCK_ID.NAME`, which the next holder deletes first. So a
// copy of one fails once the lock is lost. One of them, `claim`, lets the holder restore a lock that a predecessor's
// late deletion has removed. That deletion cannot be conditional, since servers such as MinIO ignore its If-Match.
#pragma once

#include <functional>
#include <thread>

#include "client/export/bucket_attempt.h"
#include "client/export/store.h"

namespace tercet {

class BucketLock final : public StoreLock {
 public:
  // Throws kConflict if another client renews its lock. Otherwise waits until that lock expires.
  // Calls `choose_salts` under the lock.
  BucketLock(Path directory, const std::function<BucketAttempt()>& choose_salts);
  BucketLock(const BucketLock&) = delete;
  BucketLock& operator=(const BucketLock&) = delete;
  ~BucketLock() override;

  std::string get_owner_id() const override { return owner_id_; }

 private:
  void write_claim() const;
  void delete_other_private_objects() const;
  void renew_lock(const std::stop_token& stop_token) const;
  void release_lock() noexcept;

  Path directory_;
  std::string lock_id_;
  std::string owner_id_;
  std::jthread renewal_thread_;
};

// Throws kConflict unless `owner_id` holds the lock.
void verify_bucket_lock(const Path& directory, const std::string& owner_id);

// Returns the URL of the private object that markers are copied from.
std::string get_marker_source_url(const Path& directory, const std::string& owner_id);

}  // namespace tercet
