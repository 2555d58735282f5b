// Finds the disks of a worker whose commit records or position belong to another history, as after a restore.
#pragma once

#include "worker/storage/commit_log_store.h"

namespace tercet {

// The state of one disk's CommitLogStore.
struct Mirror {
  std::shared_ptr<CommitLogStore> store;
  SyncStorageRequest state;
  DiskMembership membership;
};

inline auto get_order(const HistoryPosition& position) { return std::pair(position.generation, position.index); }
bool has_history(const SyncStorageRequest& state);
bool is_from_other_worker(const Mirror& mirror, WorkerId worker);

// Returns the latest activation by `worker`, which has `unix_milliseconds` 0 if there is none.
DiskActivation find_last_activation(std::span<const Mirror> mirrors, WorkerId worker);
// Returns whether `mirror` missed `activation`, but is ahead of the disks that took it. A leader then continued the
// history without what `mirror` has. An outdated disk is behind them.
bool is_superseded(const Mirror& mirror, std::span<const Mirror> mirrors, const DiskActivation& activation);
// Returns whether `mirror` joined `worker` after a backup from which all earlier disks were restored. `mirrors` must
// have every configured disk.
bool has_joined_after_backup(const Mirror& mirror, std::span<const Mirror> mirrors, WorkerId worker);

}  // namespace tercet
