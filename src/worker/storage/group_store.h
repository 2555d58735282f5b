#pragma once

#include <map>

#include "catalog/dataset_group.h"
#include "storage/segment_store.h"

namespace tercet {

inline constexpr std::string_view kGroupSuffix = ".group";

Bytes encode_member_list(GroupId id, const std::vector<GroupMember>& members);
// Throws kCorrupt unless `file` is the intact member list of group `id`.
std::vector<GroupMember> decode_member_list(GroupId id, ByteSpan file);

// A worker's groups that have a member list. Each is a directory of that list and of hard links to the members' files,
// so the versions of a group share their data, and the file system frees a segment with its last version. A copy that
// lacks a member or the list is *partial*: it serves the files that it has, and a repair adds the others. Thread-safe.
class GroupStore {
 public:
  GroupStore(const Path& data_directory, SegmentStore& segments);

  std::optional<ReplicaReport> find_group(GroupId id) const;
  bool has_group(GroupId id) const { return find_group(id).has_value(); }
  // Also covers a single segment, whose `group` is its own ID.
  Path get_member_path(GroupId group, SegmentId member) const;
  Path get_member_list_path(GroupId id) const;
  // read_members and read_verified_members throw kNotFound or kCorrupt.
  std::vector<GroupMember> read_members(GroupId id) const;
  std::vector<GroupMember> read_verified_members(const GroupInfo& expected) const;

  // Links the file at each of `paths` as that member of a new group. Returns as inspect_group.
  bool create_group(GroupId id, const std::vector<GroupMember>& members, std::span<const Path> paths);
  // Starts a partial group, or replaces the damaged list of one.
  void write_member_list(GroupId id, const std::vector<GroupMember>& members);
  bool has_member(GroupId id, const SegmentInfo& member) const;
  // Verifies and fsyncs the file at `path`, and moves it into a partial group.
  void add_member(GroupId id, SegmentId member, const Path& path);
  // Makes the group's names durable, and returns whether it is complete, which is also recorded as a change.
  bool inspect_group(GroupId id);
  // Reads a member in full. Quarantines a damaged one, and records the group's state if that may have changed.
  void verify_member(GroupId id, SegmentId member);
  // Like verify_member, for the stored file at `path`, which may be a single segment.
  void verify_file(const Path& path);
  // Like verify_member, for every member; the outcome is recorded as a change.
  void verify_group(GroupId id, const std::function<void()>& report_progress);
  // Records the partial groups that are complete again, as after a transient failure.
  void inspect_partial_groups();
  // Inspects every group that has a directory.
  void rescan_groups();

  // Only renames the directory; free_deleted_group frees its files.
  void delete_group(GroupId id);
  // Returns false if no deleted group remains.
  bool free_deleted_group();
  void quarantine_group(GroupId id);
  void restore_quarantined_groups();

  // Returns the state of each group, ascending by ID, without reading the disk.
  std::vector<ReplicaReport> list_groups() const;
  // Returns the changes not yet taken, oldest first.
  std::vector<ReplicaReport> take_changes();

 private:
  Path get_directory(GroupId id) const;
  void quarantine_member(const Path& path);
  ReplicaReport measure_group(GroupId id) const;
  void remove_group(GroupId id, const Path& destination);

  SegmentStore& segments_;
  Path group_directory_;
  Path trash_directory_;
  mutable std::mutex mutex_;  // Keeps `changes_` in the order of the renames.
  std::map<GroupId, ReplicaReport> groups_;
  std::vector<ReplicaReport> changes_;
};

}  // namespace tercet
