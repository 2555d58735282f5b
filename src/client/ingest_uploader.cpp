#include "client/ingest_uploader.h"

#include <boost/scope/scope_exit.hpp>

#include "base/failpoint.h"
#include "base/parallel.h"

namespace tercet {
namespace {

constexpr size_t kMaxPendingBytes = 64 * kMiB;
constexpr size_t kMaxThreadCount = 32;
// Each renewal also tells of concurrent ingests, which allow larger segments.
constexpr Duration kMaxRenewalInterval = 1s;
// Offers expire unless a renewal confirms them within this time, which is half the minimum duration of a drain.
constexpr Duration kOfferLifetime = 3s;

// A worker that does not answer in time is replaced by another; each further pass doubles the timeout.
constexpr Duration kFirstWriteTimeout = 2s;
constexpr Duration kMaxWriteTimeout = 32s;
constexpr Duration kAvoidanceDuration = 10s;
constexpr Duration kSegmentTimeout = 120s;
constexpr size_t kMaxDiskFailurePassCount = 4;

}  // namespace

SegmentUploader::SegmentUploader(ClusterClient& cluster, const OpenUploadRequest::Response& upload,
                                 size_t replica_count)
    : cluster_(cluster),
      upload_(upload.upload),
      first_capability_(upload.capability),
      copy_count_(upload.copy_count),
      balanced_copy_count_(replica_count == kAcknowledgedCopyCount ? replica_count : kAcknowledgedCopyCount + 1),
      other_record_count_(upload.other_record_count),
      offers_(upload.offers),
      unused_placement_count_(offers_.size()) {
  threads_.emplace_back(&SegmentUploader::run_lease_loop, this,
                        std::min(Duration(upload.lease_milliseconds / 6), kMaxRenewalInterval), upload.worker_count);
}

SegmentUploader::~SegmentUploader() {
  const std::scoped_lock lock(mutex_);
  stop_source_.request_stop();
  condition_.notify_all();
}

void SegmentUploader::append_bytes(EncodedSegment& segment, ByteSpan bytes) {
  while (!bytes.empty()) {
    if (segment.chunks.empty() || segment.chunks.back().size() == kSegmentChunkBytes) {
      Bytes& chunk = segment.chunks.emplace_back();
      if (const std::scoped_lock lock(mutex_); !free_chunks_.empty()) {
        chunk = std::move(free_chunks_.back());
        free_chunks_.pop_back();
      }
      chunk.clear();
      chunk.reserve(kSegmentChunkBytes);
    }
    Bytes& chunk = segment.chunks.back();
    const size_t size = std::min(bytes.size(), kSegmentChunkBytes - chunk.size());
    chunk.insert(chunk.end(), bytes.begin(), bytes.begin() + size);
    bytes = bytes.subspan(size);
  }
}

void SegmentUploader::submit_segment(EncodedSegment segment) {
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [&] { return failure_ || pending_bytes_ < kMaxPendingBytes; });
  if (failure_) std::rethrow_exception(failure_);
  pending_bytes_ += segment.chunks.size() * kSegmentChunkBytes;
  queue_.push_back(std::move(segment));
  if (threads_.size() <= std::min(++pending_count_, kMaxThreadCount)) {
    threads_.emplace_back(&SegmentUploader::run_upload_loop, this);
  }
  condition_.notify_all();
}

std::vector<UploadedGroup> SegmentUploader::finish_uploads() {
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [&] { return failure_ || pending_count_ == 0; });
  if (failure_) std::rethrow_exception(failure_);
  return std::move(uploaded_);
}

void SegmentUploader::record_failure(std::exception_ptr failure) {
  const std::scoped_lock lock(mutex_);
  if (!failure_) failure_ = std::move(failure);
  stop_source_.request_stop();
  condition_.notify_all();
}

void SegmentUploader::run_lease_loop(Duration interval, uint32_t worker_count) try {
  while (sleep_unless_stopped(interval, stop_source_.get_token())) {
    evaluate_failpoint("ingest.before_renewal");
    const Clock::time_point request_time = Clock::now();
    const auto response = call_upload_route(cluster_, ExtendUploadRequest{upload_, 0, first_capability_});
    {
      const std::scoped_lock lock(mutex_);
      latest_capability_ = response.capability;
    }
    other_record_count_ = std::max(other_record_count_.load(), response.other_record_count);
    update_slow_addresses(response.slow_addresses);
    // The remaining offers can name workers that are being decommissioned.
    const std::scoped_lock lock(placement_mutex_);
    if (std::exchange(worker_count, response.worker_count) != response.worker_count) unused_placement_count_ = 0;
    expire_offers();
    offer_check_time_ = std::max(offer_check_time_, request_time);
  }
} catch (...) {
  record_failure(std::current_exception());
}

void SegmentUploader::expire_offers() {
  if (Clock::now() - offer_check_time_ <= kOfferLifetime) return;
  unused_placement_count_ = 0;
  offer_expiry_time_ = Clock::now();
}

bool SegmentUploader::may_have_missed_drain(Clock::time_point placement_time, std::span<const std::string> holders) {
  {
    const std::scoped_lock lock(placement_mutex_);
    expire_offers();
    if (offer_expiry_time_ <= placement_time) return false;
  }
  const auto response = call_upload_route(cluster_, ExtendUploadRequest{upload_, 1, first_capability_});
  return std::ranges::any_of(holders, [&](const std::string& address) {
    return !std::ranges::contains(response.offers.at(0).addresses, address);
  });
}

void SegmentUploader::update_slow_addresses(const std::vector<std::string>& addresses) {
  const std::scoped_lock lock(placement_mutex_, mutex_);
  const auto is_newly_slow = [&](const std::string& address) {
    return std::ranges::contains(addresses, address) && !std::ranges::contains(slow_addresses_, address);
  };
  if (std::ranges::any_of(addresses, is_newly_slow)) unused_placement_count_ = 0;
  for (RunningWrite& write : running_writes_) {
    if (std::ranges::any_of(write.addresses, is_newly_slow)) write.stop_source.request_stop();
  }
  slow_addresses_ = addresses;
}

std::optional<std::vector<std::expected<ReplicaReceipt, Error>>> SegmentUploader::try_write_replicas(
    const SegmentInfo& info, std::span<const std::string> addresses,
    const std::function<ByteSpan(uint64_t)>& read_chunk, Duration timeout) {
  std::unique_lock lock(mutex_);
  const auto write = running_writes_.emplace(running_writes_.end(), addresses);
  const CallOptions options{
      .timeout = timeout, .stop_token = write->stop_source.get_token(), .capability = latest_capability_};
  lock.unlock();
  const boost::scope::scope_exit remove_write([&] {
    lock.lock();
    running_writes_.erase(write);
  });
  const std::stop_callback forward_stop(stop_source_.get_token(), [&] { write->stop_source.request_stop(); });
  try {
    return write_replicas(cluster_.get_rpc_client(), {info.id, info.size}, addresses, read_chunk, options);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kCancelled || stop_source_.stop_requested()) throw;
    return std::nullopt;
  }
}

void SegmentUploader::run_upload_loop() try {
  while (true) {
    std::unique_lock dequeue_lock(dequeue_mutex_);
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [&] { return stop_source_.stop_requested() || !queue_.empty(); });
    if (stop_source_.stop_requested()) return;
    EncodedSegment segment = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    evaluate_failpoint("ingest.before_placement");
    PlacementOffer offer = choose_placement(segment, false);
    const Clock::time_point placement_time = Clock::now();
    dequeue_lock.unlock();
    std::vector<std::string> holders;
    UploadedGroup group = upload_segment(segment, std::move(offer), holders);
    if (may_have_missed_drain(placement_time, holders))
      group = upload_segment(segment, choose_placement(segment, true), holders);
    lock.lock();
    uploaded_.push_back(std::move(group));
    pending_bytes_ -= segment.chunks.size() * kSegmentChunkBytes;
    --pending_count_;
    std::ranges::move(segment.chunks, std::back_inserter(free_chunks_));
    condition_.notify_all();
  }
} catch (...) {
  record_failure(std::current_exception());
}

// Segments differ in size, so each goes to the offered placement whose workers have the least of this ingest, counting
// both the first two copies and all of them. Addresses that failed recently come last. Full segments use each offer
// once, since a free choice can leave one worker a whole segment ahead.
PlacementOffer SegmentUploader::choose_placement(const EncodedSegment& segment, bool is_retry) {
  const std::scoped_lock lock(placement_mutex_);
  expire_offers();
  if (is_retry || unused_placement_count_ == 0) {
    offer_check_time_ = Clock::now();
    const auto count = static_cast<uint32_t>(std::clamp<size_t>(placed_segment_count_, 1, kMaxPlacementCount));
    offers_ = call_upload_route(cluster_, ExtendUploadRequest{upload_, count, first_capability_}).offers;
    unused_placement_count_ = offers_.size();
    used_offer_count_ = 0;
  }
  --unused_placement_count_;
  ++placed_segment_count_;
  std::erase_if(failure_times_, [](const auto& entry) { return Clock::now() - entry.second > kAvoidanceDuration; });
  for (PlacementOffer& offer : offers_) {
    if (failure_times_.empty()) break;
    std::ranges::stable_partition(offer.addresses,
                                  [&](const std::string& address) { return !failure_times_.contains(address); });
  }
  const auto add_load = [&](const PlacementOffer& offer, uint64_t added_bytes) {
    const std::vector<std::string>& addresses = offer.addresses;
    uint64_t load = 0;
    for (size_t rank = 0; rank < std::min(addresses.size(), balanced_copy_count_); ++rank) {
      WorkerShare& share = shares_[addresses[rank]];
      load += share.all_copy_bytes += added_bytes;
      if (rank < kAcknowledgedCopyCount) load += share.acknowledged_bytes += added_bytes;
    }
    return load;
  };
  const auto candidates = std::span(offers_).subspan(segment.is_partial ? 0 : used_offer_count_);
  const auto best = std::ranges::min_element(candidates, {}, [&](const auto& offer) {
    // In a small cluster, several copysets have the same workers.
    return std::pair(add_load(offer, 0), copyset_bytes_[offer.placement.copyset_index]);
  });
  add_load(*best, segment.info.size);
  copyset_bytes_[best->placement.copyset_index] += segment.info.size;
  if (segment.is_partial) return *best;
  std::rotate(candidates.begin(), best, best + 1);
  return offers_[used_offer_count_++];
}

UploadedGroup SegmentUploader::upload_segment(const EncodedSegment& segment, PlacementOffer offer,
                                              std::vector<std::string>& holders) {
  Clock::time_point deadline = Clock::now() + (evaluate_failpoint("ingest.short_timeout") ? 10s : kSegmentTimeout);
  CallOptions options{kFirstWriteTimeout, stop_source_.get_token()};
  Clock::time_point chunk_start_time;
  const auto read_chunk = [&](uint64_t offset) {
    // The time of an acknowledged chunk does not count, except in the last passes, which could then repeat forever.
    if (offset > 0 && options.timeout < kMaxWriteTimeout) deadline += Clock::now() - chunk_start_time;
    chunk_start_time = Clock::now();
    evaluate_failpoint("ingest.before_chunk");
    return ByteSpan(segment.chunks[offset / kSegmentChunkBytes]);
  };
  std::vector<ReplicaReceipt> receipts;
  holders.clear();
  Error last_error(ErrorCode::kUnavailable, "no worker is available");
  size_t disk_failure_pass_count = 0;
  GroupPlacement placement;
  for (;; offer = choose_placement(segment, true)) {
    auto& [offered_placement, candidates] = offer;
    if (receipts.empty()) placement = offered_placement;
    std::erase_if(candidates, [&](const std::string& address) { return std::ranges::contains(holders, address); });
    bool has_unreachable_worker = false;
    for (std::span remaining(candidates); !remaining.empty();) {
      const auto targets = remaining.first(std::min(remaining.size(), copy_count_ - receipts.size()));
      remaining = remaining.subspan(targets.size());
      const auto result = try_write_replicas(segment.info, targets, read_chunk, options.timeout);
      if (!result) {
        has_unreachable_worker = true;
        break;
      }
      const auto& outcomes = *result;
      for (size_t index = 0; index < targets.size(); ++index) {
        if (outcomes[index]) {
          receipts.push_back(*outcomes[index]);
          holders.push_back(targets[index]);
          continue;
        }
        last_error = outcomes[index].error();
        has_unreachable_worker |= last_error.get_code() == ErrorCode::kUnavailable;
        const std::scoped_lock lock(placement_mutex_);
        failure_times_[targets[index]] = Clock::now();
      }
      if (receipts.size() == copy_count_) {
        return {make_single_segment_group(segment.info, segment.time_bounds), placement, std::move(receipts)};
      }
    }
    if (!has_unreachable_worker) ++disk_failure_pass_count;
    if (disk_failure_pass_count == kMaxDiskFailurePassCount || Clock::now() > deadline) {
      throw_error(last_error.get_code(), "cannot store a segment on {} machines, so the batch is not stored: {}",
                  copy_count_, last_error.what());
    }
    options.timeout = std::min(2 * options.timeout, kMaxWriteTimeout);
    sleep_unless_stopped(100ms, options.stop_token);
  }
}

}  // namespace tercet
