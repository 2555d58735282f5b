#include "coordinator/storage/upload_table.h"

#include "base/failpoint.h"

namespace tercet {
namespace {

constexpr UploadId kSkippedUploadCount = 1 << 19;
constexpr Duration kClosedUploadLifetime = 1min;

}  // namespace

// IDs follow the clock, so that they stay unique even if the catalog loses its newest changes. While they are ahead of
// the clock they count up instead, so each term first skips past any that were lost.
UploadId UploadTable::open_upload() {
  const Duration clock_error = evaluate_failpoint("upload.clock_ahead") ? 1h : 0h;
  const UploadId clock_upload = (get_unix_milliseconds() + clock_error.count()) / 4;
  UploadId upload = std::max(catalog_.get_catalog().last_upload + 1, clock_upload);
  const uint64_t term_hash = catalog_.get_catalog().position.term_hash;
  if (term_hash_ != term_hash && upload > clock_upload) {
    upload += kSkippedUploadCount + generate_random_bits() % kSkippedUploadCount;
  }
  term_hash_ = term_hash;
  catalog_.append_change(OpenUpload{upload});
  renew_lease(upload);
  return upload;
}

bool UploadTable::is_leased(UploadId upload) const {
  const auto entry = expiry_times_.find(upload);
  return is_open(upload) && (entry == expiry_times_.end() || entry->second != Clock::time_point::max());
}

void UploadTable::renew_lease(UploadId upload) {
  if (!is_open(upload)) return;
  expiry_times_[upload] = Clock::now() + std::chrono::seconds(catalog_.get_catalog().settings.upload_lease_seconds);
}

void UploadTable::renew_client_lease(UploadId upload) {
  renew_lease(upload);
  client_uploads_.insert(upload);
}

bool UploadTable::has_client_upload() const {
  return std::ranges::any_of(client_uploads_, [&](UploadId upload) { return is_open(upload); });
}

void UploadTable::close_upload(UploadId upload) {
  if (is_open(upload) && !catalog_.get_divergence()) catalog_.append_change(CloseUpload{upload});
  expiry_times_.erase(upload);
  client_uploads_.erase(upload);
  close_times_.emplace(upload, Clock::now());
}

void UploadTable::expire_leases() {
  // The uploads of earlier leaders start a new lease.
  for (const UploadId upload : catalog_.get_catalog().open_uploads) {
    if (!expiry_times_.contains(upload)) renew_lease(upload);
  }
  const Clock::time_point now = Clock::now();
  std::vector<UploadId> ended;
  for (const auto& [upload, expiry_time] : expiry_times_) {
    if (now > expiry_time || !is_open(upload)) ended.push_back(upload);
  }
  for (const UploadId upload : ended) close_upload(upload);
  std::erase_if(close_times_, [&](const auto& entry) { return now - entry.second > kClosedUploadLifetime; });
}

LeaderUpload::LeaderUpload(UploadTable& uploads, Lock& lock) : uploads_(uploads), upload_(uploads.open_upload()) {
  uploads.expiry_times_[upload_] = Clock::time_point::max();
  uploads.catalog_.wait_until_durable(lock);
}

SegmentId LeaderUpload::allocate_id() {
  const SegmentId id = make_segment_id(upload_, next_index_++);
  check_invariant(next_index_ <= uint64_t{1} << kSegmentIndexBitCount, "upload {} has too many segments", upload_);
  return id;
}

void LeaderUpload::check_open() const {
  uploads_.catalog_.check_serving();
  if (!uploads_.is_open(upload_)) throw_error(ErrorCode::kUnavailable, "a recovery has closed upload {}", upload_);
}

}  // namespace tercet
