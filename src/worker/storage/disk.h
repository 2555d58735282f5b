#pragma once

#include <set>

#include "worker/storage/commit_log_store.h"
#include "worker/storage/quarantine_limiter.h"
#include "worker/storage/scrubber.h"

namespace tercet {

struct DiskSpace {
  uint64_t free_bytes = 0;
  uint64_t total_bytes = 0;
};

// Returns the space of one file system that is above its reserve by as much as `spaces` are above theirs. Of its own
// reserve, it has the largest fraction that one of them has.
DiskSpace combine_disk_spaces(std::span<const DiskSpace> spaces);

// The stores in the directory of one disk. Thread-safe, except for `scrubber`.
class Disk {
 public:
  // `directory` must have been claimed for the cluster.
  explicit Disk(const Path& directory);

  // Throws if the directory has vanished or cannot be read. Opens and allocates nothing, so a lack of descriptors or of
  // space cannot make it fail.
  void check_readable() const;
  // Throws if the disk's files were deleted, although its directories remain.
  void check_identity_path() const { identity_file_.check_path(); }
  // Returns why no file can be created, or "". A lack of descriptors or of space is no such reason.
  std::string find_write_error() const;
  // Returns zeros if the directory has vanished.
  DiskSpace measure_space() const;
  uint64_t get_device() const;
  // Returns the state of the copy of a group, which may be a single segment.
  ReplicaReport describe_copy(GroupId id) const;
  // Reads the copy in full, and returns whether it is complete and intact. Otherwise it no longer counts.
  bool verify_copy(GroupId id, const std::function<void()>& report_progress);
  // Returns whether the disk can complete its copy of a group of `size` bytes without using its reserve.
  bool has_space_for_copy(GroupId id, uint64_t size) const;
  void delete_scratch_files() const;
  // A copy that a read-only disk cannot remove is *hidden*: it counts as absent, so another disk can take the group.
  void remove_copy(GroupId id, bool is_quarantined);
  // Reports a hidden copy as present again. The leader then decides anew whether to remove it.
  void reveal_copy(GroupId id);
  // Replaces the reports of hidden copies by those of absent ones.
  std::vector<ReplicaReport> mask_hidden_copies(std::vector<ReplicaReport> reports) const;
  // Returns the changes of all copies since the last call.
  std::vector<ReplicaReport> take_changes();
  // Returns the quarantined copies to the stores, now or once the disk is writable.
  void restore_quarantined_copies();
  // If the disk has become writable, reveals all copies and makes a deferred restore.
  void resume_deferred_writes();

  const Path directory;
  const File root = File::open_for_reading(directory);  // See disk_root.h.
  const Path scratch_directory = directory / "scratch";
  SegmentStore store;
  GroupStore groups{directory, store};
  CommitLogStore commit_log{directory};
  QuarantineLimiter quarantine{store.get_quarantine_directory()};
  Scrubber scrubber{store, groups};
  std::atomic<bool> has_failed = false;  // Final: a disk that returns gets a new object.

 private:
  void reveal_copies();

  File identity_file_;
  std::vector<File> directories_;  // Kept open, so that no other directory gets their inode numbers.
  std::atomic<bool> is_restore_deferred_ = false;
  mutable std::mutex mutex_;
  std::set<GroupId> hidden_ids_;
  std::set<GroupId> changed_ids_;  // Hidden or revealed since take_changes.
};

using DiskList = std::vector<std::shared_ptr<Disk>>;

}  // namespace tercet
