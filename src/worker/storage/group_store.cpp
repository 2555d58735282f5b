#include "worker/storage/group_store.h"

#include <spdlog/spdlog.h>

#include <boost/scope/scope_exit.hpp>
#include <ranges>

#include "base/failpoint.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMemberListName = "members";
constexpr VersionedMagic kMemberListMagic("TCTGRP0");

// The stored form of a member list.
struct MemberListFile {
  uint64_t magic = 0;
  uint64_t checksum = 0;
  Bytes members;

  uint64_t compute_checksum(GroupId id) const {
    return hash_bytes(members, id + VersionedMagic::get_checksum_seed(magic));
  }
};

}  // namespace

Bytes encode_member_list(GroupId id, const std::vector<GroupMember>& members) {
  const FeatureVersion version = get_cluster_feature_version();
  MemberListFile file{.magic = kMemberListMagic.make_magic(version), .members = encode_for_version(members, version)};
  file.checksum = file.compute_checksum(id);
  return encode_message(file);
}

std::vector<GroupMember> decode_member_list(GroupId id, ByteSpan file) {
  const auto list = decode_message<MemberListFile>(file);
  if (!kMemberListMagic.matches_magic(list.magic) || list.checksum != list.compute_checksum(id)) {
    throw_error(ErrorCode::kCorrupt, "the member list of group {:016x} is damaged", id);
  }
  return decode_for_version<std::vector<GroupMember>>(list.members, VersionedMagic::get_version(list.magic));
}

GroupStore::GroupStore(const Path& data_directory, SegmentStore& segments)
    : segments_(segments), group_directory_(data_directory / "groups"), trash_directory_(data_directory / "trash") {
  for (const Path& directory : {group_directory_, trash_directory_}) fs::create_directories(directory);
  sync_unless_read_only(data_directory);
  for (const auto& entry : fs::directory_iterator(group_directory_)) {
    const std::optional<GroupId> id = parse_stored_name(entry.path().filename(), kGroupSuffix);
    if (!id) continue;
    groups_[*id] = measure_group(*id);
  }
  // The last process may have died between a rename and its fsync.
  if (!groups_.empty()) sync_unless_read_only(group_directory_);
}

Path GroupStore::get_directory(GroupId id) const { return group_directory_ / format_stored_name(id, kGroupSuffix); }

Path GroupStore::get_member_path(GroupId group, SegmentId member) const {
  return group == member ? segments_.get_segment_path(member) : get_directory(group) / format_stored_name(member);
}

Path GroupStore::get_member_list_path(GroupId id) const { return get_directory(id) / kMemberListName; }

std::optional<ReplicaReport> GroupStore::find_group(GroupId id) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = groups_.find(id);
  return entry == groups_.end() ? std::nullopt : std::optional(entry->second);
}

std::vector<GroupMember> GroupStore::read_members(GroupId id) const {
  return decode_member_list(id, view_bytes(read_file(get_member_list_path(id))));
}

std::vector<GroupMember> GroupStore::read_verified_members(const GroupInfo& expected) const {
  std::vector<GroupMember> members = read_members(expected.id);
  const GroupInfo actual = summarize_members(expected.id, members).info;
  if (std::tie(actual.member_count, actual.record_count, actual.digest) !=
      std::tie(expected.member_count, expected.record_count, expected.digest)) {
    throw_error(ErrorCode::kCorrupt, "group {:016x} has member_count={} and digest={:016x}; expected {} and {:016x}",
                expected.id, actual.member_count, actual.digest, expected.member_count, expected.digest);
  }
  return members;
}

ReplicaReport GroupStore::measure_group(GroupId id) const {
  const ReplicaReport partial{.id = id, .is_partial = true};
  try {
    ReplicaReport report{.id = id};
    for (const GroupMember& member : read_members(id)) {
      if (!has_member(id, member.info)) return partial;
      report.size += member.info.size;
    }
    sync_unless_read_only(get_directory(id));
    return report;
  } catch (const Error& error) {
    spdlog::warn("group_unreadable group={:016x} error={}", id, error.what());
    return partial;
  }
}

bool GroupStore::inspect_group(GroupId id) {
  const ReplicaReport report = measure_group(id);
  if (!report.is_partial) sync_unless_read_only(group_directory_);
  const std::scoped_lock lock(mutex_);
  if (std::error_code error; fs::exists(get_directory(id), error) || error) {
    changes_.push_back(groups_[id] = report);
    return !report.is_partial;
  }
  if (groups_.erase(id) > 0) changes_.push_back({.id = id});
  return false;
}

bool GroupStore::create_group(GroupId id, const std::vector<GroupMember>& members, std::span<const Path> paths) {
  const Path directory = segments_.get_incoming_path(id, generate_random_bits());
  const boost::scope::scope_exit cleanup([&] {
    std::error_code error;
    fs::remove_all(directory, error);
  });
  fs::create_directory(directory);
  for (const auto& [member, path] : std::views::zip(members, paths)) {
    fs::create_hard_link(path, directory / format_stored_name(member.info.id));
  }
  write_file_durably(directory / kMemberListName, encode_member_list(id, members));
  evaluate_failpoint("group.before_publish");
  fs::rename(directory, get_directory(id));
  return inspect_group(id);
}

void GroupStore::write_member_list(GroupId id, const std::vector<GroupMember>& members) {
  fs::create_directory(get_directory(id));
  write_file_durably(get_member_list_path(id), encode_member_list(id, members));
  inspect_group(id);
}

bool GroupStore::has_member(GroupId id, const SegmentInfo& member) const {
  std::error_code error;
  const Path path = get_member_path(id, member.id);
  return fs::file_size(path, error) == member.size && !segments_.is_failed_file(path);
}

void GroupStore::add_member(GroupId id, SegmentId member, const Path& path) {
  segments_.verify_identity(path, member);
  File::open_for_reading(path).sync_data();
  fs::rename(path, get_member_path(id, member));
  segments_.forget_failure(get_member_path(id, member));
}

void GroupStore::quarantine_member(const Path& path) try {
  if (fs::exists(path)) {
    fs::last_write_time(path, fs::file_time_type::clock::now());
    const Path destination = segments_.get_quarantine_directory() / path.filename();
    fs::remove(destination);  // Renaming one link of a file onto another does nothing.
    fs::rename(path, destination);
  }
  segments_.forget_failure(path);
} catch (const fs::filesystem_error& error) {
  spdlog::warn("segment_not_quarantined error={}", error.what());
}

void GroupStore::verify_member(GroupId id, SegmentId member) {
  const Path path = get_member_path(id, member);
  const bool was_intact = !segments_.is_failed_file(path);
  const FileHealth health = segments_.check_file(path, member);
  if (health == FileHealth::kDamaged) quarantine_member(path);
  if (was_intact != (health == FileHealth::kIntact)) inspect_group(id);
}

void GroupStore::verify_file(const Path& path) {
  const SegmentId id = parse_stored_name(path.filename()).value();
  const std::optional<GroupId> group = parse_stored_name(path.parent_path().filename(), kGroupSuffix);
  group ? verify_member(*group, id) : segments_.verify_segment(id);
}

void GroupStore::verify_group(GroupId id, const std::function<void()>& report_progress) {
  std::vector<GroupMember> members;
  try {
    members = read_members(id);
  } catch (const Error& error) {
    spdlog::warn("group_not_verified group={:016x} error={}", id, error.what());
  }
  for (const GroupMember& member : members) {
    verify_member(id, member.info.id);
    report_progress();
  }
  inspect_group(id);
}

void GroupStore::inspect_partial_groups() {
  for (const ReplicaReport& group : list_groups()) {
    if (group.is_partial && !measure_group(group.id).is_partial) inspect_group(group.id);
  }
}

void GroupStore::rescan_groups() {
  for (const auto& entry : fs::directory_iterator(group_directory_)) {
    if (const std::optional<GroupId> id = parse_stored_name(entry.path().filename(), kGroupSuffix)) inspect_group(*id);
  }
}

void GroupStore::remove_group(GroupId id, const Path& destination) {
  const std::scoped_lock lock(mutex_);
  if (const Path directory = get_directory(id); fs::exists(directory)) {
    fs::last_write_time(directory, fs::file_time_type::clock::now());
    fs::rename(directory, destination);
  }
  groups_.erase(id);
  changes_.push_back({.id = id});
}

void GroupStore::delete_group(GroupId id) { remove_group(id, trash_directory_ / generate_random_id()); }

bool GroupStore::free_deleted_group() {
  const fs::directory_iterator entry(trash_directory_);
  return entry != fs::directory_iterator() && fs::remove_all(*entry) > 0;
}

void GroupStore::quarantine_group(GroupId id) {
  const Path destination = segments_.get_quarantine_directory() / get_directory(id).filename();
  fs::remove_all(destination);
  remove_group(id, destination);
}

void GroupStore::restore_quarantined_groups() {
  for (const auto& entry : fs::directory_iterator(segments_.get_quarantine_directory())) {
    const std::optional<GroupId> id = parse_stored_name(entry.path().filename(), kGroupSuffix);
    if (!id || fs::exists(get_directory(*id))) continue;
    fs::rename(entry, get_directory(*id));
    inspect_group(*id);
  }
}

std::vector<ReplicaReport> GroupStore::list_groups() const {
  const std::scoped_lock lock(mutex_);
  return {std::from_range, groups_ | std::views::values};
}

std::vector<ReplicaReport> GroupStore::take_changes() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(changes_, {});
}

}  // namespace tercet
