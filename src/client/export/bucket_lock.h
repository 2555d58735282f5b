// The client's lock on an export's prefix: an object that conditional writes create, renew and take over.
//
// Late requests can delete that object and create an earlier one again, so it only makes competitors wait. The holder
// is the client whose *claim* is open: a multipart upload of one part, which the next holder aborts first. The server
// chooses its ID, so no late request opens it again.
//
// The holder also has *private objects*, named `_export.LOCK_ID.NAME`, which the next holder deletes. So a copy of
// one fails once the lock is lost.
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
  void create_lock() const;
  void check_conditional_writes() const;
  bool try_replace_claims();
  void delete_other_private_objects() const;
  void renew_lock(const std::stop_token& stop_token) const;
  void release_lock() noexcept;

  Path directory_;
  std::string lock_id_;
  std::string claim_id_;
  std::string owner_id_;
  std::jthread renewal_thread_;
};

// Throws kConflict unless `owner_id` holds the lock.
void verify_bucket_lock(const Path& directory, const std::string& owner_id);

// Returns the URL of the private object that markers are copied from.
std::string get_marker_source_url(const Path& directory, const std::string& owner_id);

}  // namespace tercet
