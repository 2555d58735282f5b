#pragma once

#include "worker/storage/disk_set.h"

namespace tercet {

// The copies on all disks of a worker, which the leader sees as one store. Thread-safe.
class ReplicaStore {
 public:
  ReplicaStore(DiskSet& disks, WorkerId worker, uint64_t incarnation)
      : disks_(disks), worker_(worker), incarnation_(incarnation) {}

  // Returns the disk with a complete copy of the group, or else with a partial one, or else any. Throws kIo if no disk
  // works.
  std::shared_ptr<Disk> locate_group(GroupId id) const;
  // Returns the disk for `size` more bytes of the group: that of its earlier copy, unless only another disk has
  // the space for a complete one.
  std::shared_ptr<Disk> choose_disk(GroupId id, uint64_t size) const;
  // Returns the disk whose directory contains `path`. Throws kIo if it has failed.
  std::shared_ptr<Disk> locate_path(const Path& path) const;
  Path get_member_path(GroupId group, SegmentId member) const;
  // Makes a group of the files at `paths`. Hard links cannot cross disks, so it copies the files that are not on the
  // disk with most of their bytes. Returns that disk.
  std::shared_ptr<Disk> create_group(GroupId id, const std::vector<GroupMember>& members, std::vector<Path> paths,
                                     const std::function<void()>& report_progress) const;
  void remove_group(GroupId id, bool is_quarantined) const;
  // Returns the groups with files on several disks, as after a repair while one disk was absent, read-only or full.
  std::vector<GroupId> list_duplicates() const;
  // If several disks have files of the group, verifies their copies until one on a writable disk is intact, and only
  // then quarantines the others. A failure of a disk is logged.
  void quarantine_duplicates(GroupId id, const std::function<void()>& report_progress);

  // Replaces each report of an absent or partial copy by that of a better copy on another disk.
  std::vector<ReplicaReport> resolve_duplicates(std::vector<ReplicaReport> reports) const;
  // For a file that has just been published on `disk`. Throws kIo if that disk has failed.
  ReplicaReceipt make_receipt(const Disk& disk);
  // Sets the request's `replicas` to at most `limit` changes, and its `reported_change_count` and `disk_set_version`.
  // After a change of that version, the count voids all earlier receipts, and the leader takes a new inventory.
  void take_changes(SyncStorageRequest& request, size_t limit);
  bool has_changes();

 private:
  // Returns null if no disk has any file of the group.
  static std::shared_ptr<Disk> find_best_copy(const DiskList& disks, GroupId id);
  // Moves the disks' changes to `changes_`. Needs `mutex_`.
  void collect_changes();

  DiskSet& disks_;
  const WorkerId worker_;
  const uint64_t incarnation_;
  std::mutex duplicate_mutex_;  // Keeps two threads from each removing the copy that the other keeps.
  std::mutex mutex_;
  std::deque<ReplicaReport> changes_;
  uint64_t change_count_ = 0;
  uint64_t taken_version_ = disks_.get_version();
};

}  // namespace tercet
