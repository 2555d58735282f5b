#pragma once

#include "worker/storage/disk_history.h"

namespace tercet {

// A CommitLogStore on each disk of a worker, presented as one. A state is reported only once a *quorum*, half of the
// configured disks, has it. So while fewer disks than that are failed, empty or copied, one of the others has the last
// reported state. Otherwise the worker reports its directory as copied, and excludes no rollback. A disk of
// another history counts as empty, and one of another worker as copied. Thread-safe.
class MirroredCommitLog {
 public:
  using StoreList = std::vector<std::shared_ptr<CommitLogStore>>;

  // `list_stores` returns those of the `disk_count` disks that work.
  MirroredCommitLog(WorkerId worker, size_t disk_count, std::function<StoreList()> list_stores)
      : worker_(worker), disk_count_(disk_count), list_stores_(std::move(list_stores)) {}

  // See CommitLogStore. The first also brings outdated disks up to date, and must precede each change.
  void describe_history(SyncStorageRequest& request);
  HistoryPosition get_known_position() const;
  void append_chunk(const CommitLogChunk& chunk);
  void delete_records();
  void store_known_position(const HistoryPosition& position);
  // Returns the store that has the newest records. Throws kIo if no disk works.
  std::shared_ptr<CommitLogStore> find_newest_store();

 private:
  size_t get_quorum_size() const { return divide_rounding_up(disk_count_, 2); }
  // These need `mutex_`.
  std::vector<Mirror> read_mirrors();
  void abandon_other_histories(std::span<Mirror> mirrors);
  // Returns this process's activation, which the first call creates, or an empty one before feature version 7.
  DiskActivation activate_disks();
  HistoryPosition get_newest_reported_position() const;
  const Mirror& find_newest_mirror(std::span<const Mirror> mirrors) const;
  // Calls `write` for each of `stores` in parallel. Throws unless it succeeds for `required_count` of them.
  static void write_to_stores(const StoreList& stores, size_t required_count,
                              const std::function<void(CommitLogStore&)>& write);

  const WorkerId worker_;
  const size_t disk_count_;
  const std::function<StoreList()> list_stores_;
  std::atomic<uint64_t> appended_checkpoint_hash_ = 0;  // Of the last complete append.
  mutable std::mutex mutex_;
  std::optional<DiskActivation> activation_;
  DiskActivation last_activation_;  // `activation_`, or else the latest on the disks.
  bool is_first_description_ = true;
  bool may_lack_reported_state_ = false;
  HistoryPosition reported_position_;
  CommitLogStatus reported_log_;
  std::optional<HistoryPosition> deleted_position_;  // A disk that refuses writes can still have those records.
  std::vector<std::weak_ptr<CommitLogStore>> current_stores_;  // Those that the leader's next chunk continues.
};

}  // namespace tercet
