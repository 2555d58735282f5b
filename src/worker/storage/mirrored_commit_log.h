#pragma once

#include "worker/storage/commit_log_store.h"

namespace tercet {

// A CommitLogStore on each disk of a worker, presented as one. A state is reported only once a *quorum*, half of the
// configured disks, has it. So while fewer disks than that are failed, empty or copied, one of the others has the last
// reported state. Otherwise the worker reports its directory as copied, and excludes no rollback. Thread-safe.
class MirroredCommitLog {
 public:
  using StoreList = std::vector<std::shared_ptr<CommitLogStore>>;

  // `list_stores` returns those of the `disk_count` disks that work.
  MirroredCommitLog(size_t disk_count, std::function<StoreList()> list_stores)
      : disk_count_(disk_count), list_stores_(std::move(list_stores)) {}

  // See CommitLogStore. The first also brings outdated disks up to date, and must precede each change.
  void describe_history(SyncStorageRequest& request);
  HistoryPosition get_known_position() const;
  void append_chunk(const CommitLogChunk& chunk);
  void delete_records();
  void store_known_position(const HistoryPosition& position);
  // Returns the store that has the newest records. Throws kIo if no disk works.
  std::shared_ptr<CommitLogStore> find_newest_store() const;

 private:
  struct Mirror {
    std::shared_ptr<CommitLogStore> store;
    SyncStorageRequest state;
  };

  size_t get_quorum_size() const { return divide_rounding_up(disk_count_, 2); }
  std::vector<Mirror> read_mirrors() const;
  const Mirror& find_newest_mirror(std::span<const Mirror> mirrors) const;
  // Calls `write` for each of `stores` in parallel. Throws unless it succeeds for `required_count` of them.
  static void write_to_stores(const StoreList& stores, size_t required_count,
                              const std::function<void(CommitLogStore&)>& write);

  const size_t disk_count_;
  const std::function<StoreList()> list_stores_;
  std::atomic<uint64_t> appended_checkpoint_hash_ = 0;  // Of the last complete append.
  mutable std::mutex mutex_;
  bool is_first_description_ = true;
  bool may_lack_reported_state_ = false;
  HistoryPosition reported_position_;
  CommitLogStatus reported_log_;
  std::optional<HistoryPosition> deleted_position_;  // A disk that refuses writes can still have those records.
  std::vector<std::weak_ptr<CommitLogStore>> current_stores_;  // Those that the leader's next chunk continues.
};

}  // namespace tercet
