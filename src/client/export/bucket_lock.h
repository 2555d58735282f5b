// The client's lock on an export's prefix: an object that conditional writes create, renew and take over.
#pragma once

#include <thread>

#include "client/export/store.h"

namespace tercet {

class BucketLock final : public StoreLock {
 public:
  // Throws kConflict if another client renews its lock. Otherwise waits until that lock expires.
  explicit BucketLock(const Path& directory);
  BucketLock(const BucketLock&) = delete;
  BucketLock& operator=(const BucketLock&) = delete;
  ~BucketLock() override;

  std::string get_owner_id() const override { return owner_id_; }

 private:
  bool try_write_lock(const std::string& expected_etag);
  void renew_lock(const std::stop_token& stop_token);

  std::string url_;
  std::string owner_id_;
  uint64_t write_count_ = 0;
  std::jthread renewal_thread_;
};

// Throws kConflict unless `owner_id` holds the lock.
void verify_bucket_lock(const Path& directory, const std::string& owner_id);

}  // namespace tercet
