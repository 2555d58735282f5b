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
// Below it, a lock has no claim, since an exporter of release 0.4.0 expects the owner ID in the lock.
constexpr FeatureVersion kLockClaimVersion = 7;
// Absent from the lock of a client of release 0.4.0, which does not abort other claims.
constexpr std::string_view kLockSuffix = " claims\n";

Duration get_lock_timeout() { return evaluate_failpoint("export.expire_bucket_lock") ? 0s : 20s; }

std::string get_private_prefix(const Path& directory) { return directory / "_export."; }

std::string get_claim_url(const Path& directory) { return (directory / kExportLockName).native() + ".claim"; }

std::string get_probe_url(const Path& directory, const std::string& lock_id) {
  return get_private_prefix(directory) + lock_id + ".probe";
}

bool is_owned_by(const std::optional<ObjectContent>& lock, const std::string& lock_id) {
  return lock && lock->bytes.starts_with(lock_id + ' ');
}

// The random number gives each write another ETag.
bool try_write_lock(const std::string& url, const std::string& lock_id, const std::string& expected_etag) {
  const std::string content = format_text("{} {}{}", lock_id, generate_random_id(), kLockSuffix);
  return get_object_client().try_replace_object(url, content, expected_etag).has_value();
}

// `lock` is the current content of the lock object.
bool is_holder(const Path& directory, const std::optional<ObjectContent>& lock, const std::string& lock_id,
               const std::string& claim_id) {
  if (claim_id.empty()) return is_owned_by(lock, lock_id);
  const ObjectUpload claim{get_claim_url(directory), claim_id, std::vector<std::string>(1)};
  return (!lock || lock->bytes.ends_with(kLockSuffix)) && get_object_client().is_upload_open(claim);
}

}  // namespace

BucketLock::BucketLock(Path directory, const std::function<BucketAttempt()>& choose_salts)
    : directory_(std::move(directory)), lock_id_(generate_random_id()) {
  create_lock();
  try {
    check_conditional_writes();
    while (!try_replace_claims()) create_lock();
    renewal_thread_ = std::jthread(std::bind_front(&BucketLock::renew_lock, this));
    delete_other_private_objects();
    BucketAttempt attempt = choose_salts();
    attempt.lock_id = lock_id_;
    attempt.claim_id = claim_id_;
    owner_id_ = format_owner_id(attempt);
  } catch (const std::exception&) {
    release_lock();
    throw;
  }
}

BucketLock::~BucketLock() { release_lock(); }

void BucketLock::create_lock() const {
  const std::string url = directory_ / kExportLockName;
  for (std::set<std::string> etags;; std::this_thread::sleep_for(kLeaseRetryInterval)) {
    const std::optional<ObjectContent> lock = get_object_client().read_object(url);
    if (!lock || lock->age >= get_lock_timeout()) {
      if (try_write_lock(url, lock_id_, lock ? lock->etag : "")) return;
    } else if (etags.insert(lock->etag); etags.size() > 2) {  // One renewal can take effect after its client died.
      throw_export_conflict(directory_);
    }
  }
}

// Uses a private object, since a late deletion can remove the lock.
void BucketLock::check_conditional_writes() const {
  const std::string url = get_probe_url(directory_, lock_id_);
  get_object_client().write_object(url, "");
  check_input(!try_write_lock(url, lock_id_, ""), "cannot lock {}: the server ignores If-None-Match",
              directory_.native());
}

// Each client lists the claims after it has created its own, so of two clients at least one aborts the other's.
// Returns false, and aborts none, if the lock object has changed its owner.
bool BucketLock::try_replace_claims() {
  ObjectClient& client = get_object_client();
  if (get_cluster_feature_version() >= kLockClaimVersion) {
    ObjectUpload claim = client.create_upload(get_claim_url(directory_));
    claim_id_ = claim.upload_id;
    client.upload_part(claim, view_bytes(lock_id_));  // Some servers describe an aborted upload as one without parts.
  }
  std::vector<ObjectUpload> claims = client.list_uploads(get_claim_url(directory_));
  std::erase_if(claims, [&](const ObjectUpload& claim) { return claim.upload_id == claim_id_; });
  if (!claims.empty() && !is_owned_by(client.read_object(directory_ / kExportLockName), lock_id_)) return false;
  for (const ObjectUpload& claim : claims) client.abort_upload(claim);
  return true;
}

void BucketLock::delete_other_private_objects() const {
  std::vector<std::string> urls;
  for (const ObjectInfo& object : get_object_client().list_objects(get_private_prefix(directory_), SIZE_MAX)) {
    if (object.url.ends_with(".probe") ? object.url != get_probe_url(directory_, lock_id_)
                                       : object.url.ends_with(".marker"))
      urls.push_back(object.url);
  }
  if (urls.empty()) return;
  verify_bucket_lock(directory_, format_owner_id({.lock_id = lock_id_, .claim_id = claim_id_}));
  get_object_client().delete_objects(urls);
}

// Also restores a lock object that late requests have deleted or replaced.
void BucketLock::renew_lock(const std::stop_token& stop_token) const {
  const std::string url = directory_ / kExportLockName;
  while (sleep_unless_stopped(kRenewalInterval, stop_token)) {
    try {
      const std::optional<ObjectContent> lock = get_object_client().read_object(url);
      if (!is_holder(directory_, lock, lock_id_, claim_id_)) return;
      try_write_lock(url, lock_id_, lock ? lock->etag : "");
    } catch (const std::exception& exception) {
      spdlog::warn("cannot renew the export's lock: {:?}", std::string_view(exception.what()));
    }
  }
}

void BucketLock::release_lock() noexcept {
  renewal_thread_ = {};
  try {
    if (!claim_id_.empty()) get_object_client().abort_upload({get_claim_url(directory_), claim_id_});
    std::vector urls = {get_probe_url(directory_, lock_id_), get_marker_source_url(directory_, lock_id_)};
    const std::string url = directory_ / kExportLockName;
    if (is_owned_by(get_object_client().read_object(url), lock_id_)) urls.push_back(url);
    get_object_client().delete_objects(urls);
  } catch (const std::exception&) {
    return;  // The lock expires.
  }
}

void verify_bucket_lock(const Path& directory, const std::string& owner_id) {
  const BucketAttempt attempt = parse_owner_id(owner_id);
  const std::optional<ObjectContent> lock = get_object_client().read_object(directory / kExportLockName);
  if (is_holder(directory, lock, attempt.lock_id, attempt.claim_id)) return;
  if (!lock) {
    throw_error(ErrorCode::kIo, "{} is missing: it has expired, or the client and an exporter use different endpoints",
                (directory / kExportLockName).native());
  }
  throw_export_conflict(directory);
}

std::string get_marker_source_url(const Path& directory, const std::string& owner_id) {
  return get_private_prefix(directory) + parse_owner_id(owner_id).lock_id + ".marker";
}

}  // namespace tercet
