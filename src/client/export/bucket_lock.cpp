#include "client/export/bucket_lock.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "base/failpoint.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "client/export/lock.h"
#include "formats/objects/object_client.h"

namespace tercet {
namespace {

constexpr Duration kRenewalInterval = 2s;

Duration get_lock_timeout() { return evaluate_failpoint("export.expire_bucket_lock") ? 0s : 20s; }

bool is_owned_by(const std::optional<ObjectContent>& lock, const std::string& owner_id) {
  return lock && lock->bytes.starts_with(owner_id + ' ');
}

}  // namespace

BucketLock::BucketLock(const Path& directory) : url_(directory / kExportLockName), owner_id_(generate_random_id()) {
  for (std::set<std::string> etags;; std::this_thread::sleep_for(kLeaseRetryInterval)) {
    const std::optional<ObjectContent> lock = get_object_client().read_object(url_);
    if (!lock || lock->age >= get_lock_timeout()) {
      if (try_write_lock(lock ? lock->etag : "")) break;
    } else if (etags.insert(lock->etag); etags.size() > 2) {  // One renewal can take effect after its client died.
      throw_export_conflict(directory);
    }
  }
  if (try_write_lock("")) {
    get_object_client().delete_objects({url_});
    throw_error(ErrorCode::kInvalidInput, "cannot lock {}: the server ignores If-None-Match", directory.native());
  }
  renewal_thread_ = std::jthread(std::bind_front(&BucketLock::renew_lock, this));
}

BucketLock::~BucketLock() {
  renewal_thread_ = {};
  try {
    if (is_owned_by(get_object_client().read_object(url_), owner_id_)) get_object_client().delete_objects({url_});
  } catch (const std::exception&) {
    return;  // The lock expires.
  }
}

// The count gives each write another ETag.
bool BucketLock::try_write_lock(const std::string& expected_etag) {
  const std::string content = format_text("{} {}\n", owner_id_, ++write_count_);
  return get_object_client().try_replace_object(url_, content, expected_etag).has_value();
}

void BucketLock::renew_lock(const std::stop_token& stop_token) {
  while (sleep_unless_stopped(kRenewalInterval, stop_token)) {
    try {
      const std::optional<ObjectContent> lock = get_object_client().read_object(url_);
      if (!is_owned_by(lock, owner_id_)) return;
      try_write_lock(lock->etag);
    } catch (const std::exception& exception) {
      spdlog::warn("cannot renew the export's lock: {:?}", std::string_view(exception.what()));
    }
  }
}

void verify_bucket_lock(const Path& directory, const std::string& owner_id) {
  const std::string url = directory / kExportLockName;
  const std::optional<ObjectContent> lock = get_object_client().read_object(url);
  if (!lock) {
    throw_error(ErrorCode::kIo, "{} is missing: it has expired, or the client and an exporter use different endpoints",
                url);
  }
  if (!is_owned_by(lock, owner_id)) throw_export_conflict(directory);
}

}  // namespace tercet
