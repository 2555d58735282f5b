#include "cli/files/superseded_versions.h"

#include "cli/files/retractions.h"
#include "cli/files/version_history.h"

namespace tercet {
namespace {

// Returns the one of `earlier_matches` whose records the ingest of `appended` omitted, or null if that is ambiguous.
const FileVersion* find_continued_version(const FileVersion& appended, std::span<const RegistryMatch> earlier_matches) {
  // Several logs from one path can have equal counts and samples, so the inode takes precedence.
  if (appended.inode_hash != 0 && (appended.omitted_record_count > 0 || get_continued_checksum(appended) != 0)) {
    for (const RegistryMatch& match : earlier_matches | std::views::reverse) {
      const FileVersion& version = match.version.value();
      if (version.inode_hash == appended.inode_hash && may_continue_version(appended, version)) return &version;
    }
  }
  const FileVersion* continued = nullptr;
  bool is_ambiguous = false;
  for (const RegistryMatch& match : earlier_matches | std::views::reverse) {
    const FileVersion& version = match.version.value();
    if (!may_continue_version(appended, version)) continue;
    if (have_same_origin(appended, version) &&
        (continued == nullptr || continued->record_count <= version.record_count))
      return &version;
    if (is_copy_version(version)) continue;
    if (continued == nullptr) continued = &version;
    is_ambiguous |= continued->record_count == version.record_count && continued->checksum != version.checksum;
  }
  return is_ambiguous ? nullptr : continued;
}

// Returns whether `copy` may be the file of `earlier` after a rename. Release 0.4.0 stored no `inode_hash`.
bool may_be_renamed_version(const FileVersion& earlier, const FileVersion& copy) {
  if (!is_copy_version(copy) || (earlier.inode_hash != 0 && copy.inode_hash != 0) || earlier.path.empty() ||
      earlier.ingest_id != copy.ingest_id)
    return false;
  const std::optional<FileStatus> status = read_file_status(earlier.path);
  return !status || status->size < earlier.size || hash_file_sample(earlier.path, earlier.size) != earlier.sample_hash;
}

}  // namespace

void remove_superseded_versions(std::vector<RegistryMatch>& matches, std::span<const RegistryMatch> predecessors,
                                uint64_t inode_hash, const RegistryView& registry) {
  if (matches.empty()) return;
  const auto get_checksum = [](const RegistryMatch& match) { return match.version.value().checksum; };
  const std::set<uint64_t> matched_checksums(std::from_range, matches | std::views::transform(get_checksum));
  std::set<uint64_t> current_checksums;
  std::set<uint64_t> omitted_counts;  // Of the current versions, which depend on the versions with these counts.
  std::vector<bool> are_superseded(predecessors.size());
  for (size_t index = predecessors.size(); index-- > 0;) {
    const FileVersion& version = predecessors[index].version.value();
    if (matched_checksums.contains(version.checksum) &&
        (!are_superseded[index] || omitted_counts.contains(version.record_count)))
      current_checksums.insert(version.checksum);
    if (current_checksums.contains(version.checksum)) {
      omitted_counts.insert(version.omitted_record_count);
      continue;
    }
    // After an undo or a retraction, the file may have been corrected.
    if (!is_grown_version(version) || is_copy_version(version) || predecessors[index].is_undone ||
        is_retracted(version, registry))
      continue;
    const FileVersion* continued = find_continued_version(version, predecessors.first(index));
    if (continued == nullptr || !matched_checksums.contains(continued->checksum)) continue;
    // Another file with the same start may have been stored in full at its path.
    if (!version.is_appended && continued->inode_hash == inode_hash && version.inode_hash != inode_hash) continue;
    for (const auto& [earlier_index, match] : std::views::enumerate(predecessors.first(index))) {
      const FileVersion& earlier = match.version.value();
      if (earlier.checksum == continued->checksum && (&earlier == continued || have_same_origin(earlier, *continued) ||
                                                      may_be_renamed_version(earlier, *continued)))
        are_superseded[earlier_index] = true;
    }
  }
  std::erase_if(matches, [&](const RegistryMatch& match) { return !current_checksums.contains(get_checksum(match)); });
}

}  // namespace tercet
