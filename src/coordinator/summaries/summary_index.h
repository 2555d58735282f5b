#pragma once

#include <atomic>
#include <mutex>
#include <set>

#include "coordinator/membership.h"
#include "coordinator/summaries/round_space_queue.h"
#include "planning/reuse_context.h"
#include "protocol/summary_protocol.h"

namespace tercet {

class StorageService;

// The summaries that the workers hold, in memory and in etcd. Workers delete the files that it does not list. No
// result depends on it: a plan checks each set against its own snapshot, and scans instead of a lost file. Thread-safe.
class SummaryIndex {
 public:
  using SetPointer = std::shared_ptr<const SummarySet>;

  SummaryIndex(MetadataStore& store, Membership& membership, StorageService& storage);
  // Called once, after the resumed batches have started.
  void start_serving(RpcServer& server);

  // Keeps all files of `writer_id` while the result exists.
  std::shared_ptr<const void> hold_writer(uint64_t writer_id);
  RoundSpaceQueue& get_round_queue() { return round_queue_; }
  // See ReuseContext. The sum starts with this leader.
  uint64_t get_written_bytes() const { return written_bytes_; }
  void add_written_bytes(uint64_t size) { written_bytes_ += size; }
  std::vector<SetPointer> list_sets() const;
  std::map<WorkerId, SummaryHost> list_hosts() const;

  // The remaining methods are durable on return.
  void apply_update(SummaryUpdate update);
  // Returns the deleted sets.
  std::vector<SetPointer> clear_sets(const std::function<bool(const SummarySet&)>& is_deleted);
  // Deletes the summaries whose records have changed, that no batch has used for 7 days, or that exceed the space for
  // them.
  void expire_summaries();

 private:
  // Deletes the entries of `set` for which `is_deleted` holds, and the set if it is then useless.
  static SetPointer delete_entries(const SetPointer& set, const std::function<bool(const SummaryEntry&)>& is_deleted);
  // Replaces each set by `change(set)`, which is null to delete it, and adds `added_sets`.
  void change_sets(const std::function<SetPointer(const SetPointer&)>& change, std::vector<SummarySet> added_sets = {});
  void publish_disk_use(std::span<const SetPointer> sets) const;
  SyncSummariesRequest::Response sync_worker(const SyncSummariesRequest& request);

  MetadataStore& store_;
  Membership& membership_;
  StorageService& storage_;
  const Clock::time_point start_time_ = Clock::now();
  std::mutex change_mutex_;  // Held during a write to etcd. Taken before `mutex_`.
  mutable std::mutex mutex_;
  std::map<SummaryId, SetPointer> sets_;
  std::map<uint64_t, std::weak_ptr<const void>> writer_holds_;
  RoundSpaceQueue round_queue_;
  std::atomic<uint64_t> written_bytes_ = 0;
};

}  // namespace tercet
