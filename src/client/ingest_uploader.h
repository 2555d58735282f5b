#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <map>
#include <mutex>
#include <thread>
#include <unordered_map>

#include "catalog/dataset_upload.h"
#include "client/cluster_client.h"
#include "rpc/http.h"
#include "storage/block_packer.h"

namespace tercet {

template <class Request>
Request::Response call_upload_route(ClusterClient& cluster, const Request& request) {
  std::string target(Request::kRoute);
  // For the audit log: the leader denies a request without decoding its body.
  if constexpr (requires { request.dataset; }) target += "?dataset=" + encode_url_component(request.dataset);
  return decode_rpc_message<typename Request::Response>(
      unwrap_message(cluster.call_api("POST", target, wrap_request(request))));
}

struct EncodedSegment {
  SegmentInfo info;
  WordBounds time_bounds = kEmptyBounds;
  std::vector<Bytes> chunks;  // All but the last have kSegmentChunkBytes.
  bool is_partial = false;    // The input ended before the segment was full.
};

// Copies encoded segments to workers in the background, and keeps the upload's lease. Thread-safe.
class SegmentUploader {
 public:
  // `replica_count` is 0 for the dataset's default.
  SegmentUploader(ClusterClient& cluster, const OpenUploadRequest::Response& upload, size_t replica_count);
  ~SegmentUploader();

  // Appends to the segment's chunks, reusing those of uploaded segments.
  void append_bytes(EncodedSegment& segment, ByteSpan bytes);
  // Blocks while too many bytes await their upload. Throws the error of any earlier upload.
  void submit_segment(EncodedSegment segment);
  // Waits until every submitted segment is durable on two machines.
  std::vector<UploadedGroup> finish_uploads();
  // Returns the leader's latest count of the records that the dataset has or expects from other ingests.
  uint64_t get_other_record_count() const { return other_record_count_; }

 private:
  struct WorkerShare {
    uint64_t acknowledged_bytes = 0;
    uint64_t all_copy_bytes = 0;
  };

  struct RunningWrite {
    std::span<const std::string> addresses;
    std::stop_source stop_source;
  };

  void run_upload_loop();
  void run_lease_loop(Duration interval, uint32_t worker_count);
  // Cancels the writes to the `addresses` that were not slow before.
  void update_slow_addresses(const std::vector<std::string>& addresses);
  // Returns nothing if one of the `addresses` has become slow.
  std::optional<std::vector<std::expected<ReplicaReceipt, Error>>> try_write_replicas(
      const SegmentInfo& info, std::span<const std::string> addresses,
      const std::function<ByteSpan(uint64_t)>& read_chunk, Duration timeout);
  // Sets `holders` to the addresses of the copies.
  UploadedGroup upload_segment(const EncodedSegment& segment, PlacementOffer offer, std::vector<std::string>& holders);
  // Discards the offers if no request has confirmed them in time. Needs `placement_mutex_`.
  void expire_offers();
  // Returns whether offers have expired since `placement_time`, and a new one lacks one of `holders`.
  bool may_have_missed_drain(Clock::time_point placement_time, std::span<const std::string> holders);
  PlacementOffer choose_placement(const EncodedSegment& segment, bool is_retry);
  void record_failure(std::exception_ptr failure);

  ClusterClient& cluster_;
  const UploadId upload_;
  const std::string first_capability_;  // Proves the upload's ownership to the leader.
  const size_t copy_count_;
  const size_t balanced_copy_count_;
  std::stop_source stop_source_;
  std::atomic<uint64_t> other_record_count_;

  std::mutex dequeue_mutex_;  // Places the segments in the order of their submission.
  std::mutex placement_mutex_;
  std::vector<PlacementOffer> offers_;
  size_t used_offer_count_ = 0;                        // This prefix of `offers_` has a full segment each.
  size_t unused_placement_count_;                      // Until the leader is asked for current placements.
  Clock::time_point offer_check_time_ = Clock::now();  // Of the last request that returned or confirmed `offers_`.
  Clock::time_point offer_expiry_time_;                // When expire_offers last discarded them.
  size_t placed_segment_count_ = 0;
  std::unordered_map<std::string, WorkerShare> shares_;     // By address.
  std::map<uint32_t, uint64_t> copyset_bytes_;              // By copyset index.
  std::map<std::string, Clock::time_point> failure_times_;  // By address.
  std::vector<std::string> slow_addresses_;

  std::mutex mutex_;
  std::condition_variable condition_;
  std::string latest_capability_ = first_capability_;  // For the workers.
  std::deque<EncodedSegment> queue_;
  std::list<RunningWrite> running_writes_;
  std::vector<Bytes> free_chunks_;
  size_t pending_bytes_ = 0;
  size_t pending_count_ = 0;
  std::vector<UploadedGroup> uploaded_;
  std::exception_ptr failure_;
  std::vector<std::jthread> threads_;
};

}  // namespace tercet
