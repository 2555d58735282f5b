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
// Below it, a claim proves nothing, since a client of release 0.4.0 takes the lock without deleting other claims.
constexpr FeatureVersion kLockClaimVersion = 7;

Duration get_lock_timeout() { return evaluate_failpoint("export.expire_bucket_lock") ? 0s : 20s; }

std::string get_private_prefix(const Path& directory) { return (directory / kExportLockName).native() + '.'; }

std::string get_claim_url(const Path& directory, const std::string& lock_id) {
  return get_private_prefix(directory) + lock_id + ".claim";
}

bool is_owned_by(const std::optional<ObjectContent>& lock, const std::string& lock_id) {
  return lock && lock->bytes.starts_with(lock_id + ' ');
}

// The random number gives each write another ETag.
bool try_write_lock(const std::string& url, const std::string& lock_id, const std::string& expected_etag) {
  const std::string content = format_text("{} {}\n", lock_id, generate_random_id());
  return get_object_client().try_replace_object(url, content, expected_etag).has_value();
}

// Restores a missing lock, unless another client has held it since `lock_id`.
std::optional<ObjectContent> read_or_restore_lock(const Path& directory, const std::string& lock_id) {
  ObjectClient& client = get_object_client();
  const std::string url = directory / kExportLockName;
  const auto has_claim = [&] { return client.find_object(get_claim_url(directory, lock_id)).has_value(); };
  if (std::optional<ObjectContent> lock = client.read_object(url); lock || !has_claim()) return lock;
  try_write_lock(url, lock_id, "");
  return has_claim() ? client.read_object(url) : std::nullopt;
}

}  // namespace

BucketLock::BucketLock(Path directory, const std::function<BucketAttempt()>& choose_salts)
    : directory_(std::move(directory)), lock_id_(generate_random_id()) {
  const std::string url = directory_ / kExportLockName;
  for (std::set<std::string> etags;; std::this_thread::sleep_for(kLeaseRetryInterval)) {
    const std::optional<ObjectContent> lock = get_object_client().read_object(url);
    if (!lock || lock->age >= get_lock_timeout()) {
      if (try_write_lock(url, lock_id_, lock ? lock->etag : "")) break;
    } else if (etags.insert(lock->etag); etags.size() > 2) {  // One renewal can take effect after its client died.
      throw_export_conflict(directory_);
    }
  }
  try {
    write_claim();
    renewal_thread_ = std::jthread(std::bind_front(&BucketLock::renew_lock, this));
    delete_other_private_objects();
    BucketAttempt attempt = choose_salts();
    attempt.lock_id = lock_id_;
    owner_id_ = format_owner_id(attempt);
  } catch (const std::exception&) {
    release_lock();
    throw;
  }
}

BucketLock::~BucketLock() { release_lock(); }

void BucketLock::write_claim() const {
  const std::string url = get_claim_url(directory_, lock_id_);
  get_object_client().write_object(url, "");
  check_input(!try_write_lock(url, lock_id_, ""), "cannot lock {}: the server ignores If-None-Match",
              directory_.native());
  if (get_cluster_feature_version() < kLockClaimVersion) get_object_client().delete_objects(std::vector{url});
}

void BucketLock::delete_other_private_objects() const {
  std::vector<std::string> urls;
  for (const ObjectInfo& object : get_object_client().list_objects(get_private_prefix(directory_), SIZE_MAX)) {
    if (object.url.ends_with(".claim") ? object.url != get_claim_url(directory_, lock_id_)
                                       : object.url.ends_with(".marker"))
      urls.push_back(object.url);
  }
  if (urls.empty()) return;
  verify_bucket_lock(directory_, lock_id_);
  get_object_client().delete_objects(urls);
}

void BucketLock::renew_lock(const std::stop_token& stop_token) const {
  while (sleep_unless_stopped(kRenewalInterval, stop_token)) {
    try {
      const std::optional<ObjectContent> lock = read_or_restore_lock(directory_, lock_id_);
      if (!is_owned_by(lock, lock_id_)) return;
      try_write_lock(directory_ / kExportLockName, lock_id_, lock->etag);
    } catch (const std::exception& exception) {
      spdlog::warn("cannot renew the export's lock: {:?}", std::string_view(exception.what()));
    }
  }
}

void BucketLock::release_lock() noexcept {
  renewal_thread_ = {};
  try {
    std::vector urls = {get_claim_url(directory_, lock_id_), get_marker_source_url(directory_, lock_id_)};
    const std::string url = directory_ / kExportLockName;
    if (is_owned_by(get_object_client().read_object(url), lock_id_)) urls.push_back(url);
    get_object_client().delete_objects(urls);
  } catch (const std::exception&) {
    return;  // The lock expires.
  }
}

void verify_bucket_lock(const Path& directory, const std::string& owner_id) {
  const std::string lock_id = parse_owner_id(owner_id).lock_id;
  const std::optional<ObjectContent> lock = read_or_restore_lock(directory, lock_id);
  if (!lock) {
    throw_error(ErrorCode::kIo, "{} is missing: it has expired, or the client and an exporter use different endpoints",
                (directory / kExportLockName).native());
  }
  if (!is_owned_by(lock, lock_id)) throw_export_conflict(directory);
}

std::string get_marker_source_url(const Path& directory, const std::string& owner_id) {
  return get_private_prefix(directory) + parse_owner_id(owner_id).lock_id + ".marker";
}

}  // namespace tercet
