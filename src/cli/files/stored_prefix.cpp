#include "cli/files/stored_prefix.h"

#include <boost/algorithm/string/join.hpp>

#include "cli/files/live_versions.h"
#include "cli/files/overwritten_versions.h"
#include "cli/files/retractions.h"
#include "cli/files/version_history.h"

namespace tercet {
namespace {

// Returns whether `file` can be what the file of one of `matches` has become, by growth, rotation or compression.
bool may_continue_stored_file(const TrackedFile& file, std::span<const RegistryMatch> matches,
                              const RegistryView& registry) {
  const RegistryMatch* path_match = find_path_version(file, registry);
  const auto versions = matches | std::views::transform([](const RegistryMatch& match) -> const FileVersion& {
                          return match.version.value();
                        });
  if (std::ranges::any_of(versions, [&](const FileVersion& version) {
        return (path_match != nullptr && path_match->version.value().checksum == version.checksum) ||
               (version.inode_hash != 0 && version.inode_hash == file.status.value().inode_hash);
      }))
    return true;
  std::vector<FileVersion> unchanged_versions;
  // The longest come first, since each accounts for the earlier versions of its file.
  std::vector<FileVersion> other_versions(std::from_range, versions | std::views::reverse);
  std::ranges::stable_sort(other_versions, std::greater(), &FileVersion::record_count);
  std::erase_if(other_versions, [&](const FileVersion& version) {
    // Without its path, which may be too long, nothing shows that the stored file has changed.
    if (version.path.empty() || !is_local_version(version, file, version.path)) return true;
    if (!is_unchanged_at_own_path(version)) return false;
    unchanged_versions.push_back(version);
    return true;
  });
  const auto is_accounted_for = [&](const FileVersion& version) {
    return std::ranges::any_of(unchanged_versions, [&](const FileVersion& unchanged) {
      return unchanged.record_count >= version.record_count && have_same_origin(version, unchanged);
    });
  };
  return !std::ranges::all_of(other_versions, is_accounted_for);
}

// Removes those of `retractions` that cancel exactly another stored file, and no more often than the dataset had it.
void remove_explained_retractions(std::set<const FileVersion*>& retractions, const TrackedFile& file,
                                  const RetractionIndex& index, RegistryView& registry) {
  std::erase_if(retractions, [&](const FileVersion* retraction) {
    std::vector<FileVersion> versions = fetch_versions_starting_with(index.list_samples(*retraction), file, registry);
    std::erase_if(versions, [&](const FileVersion& other) { return other.record_count != retraction->record_count; });
    fetch_histories(versions, file, registry);
    return std::ranges::any_of(versions, [&](const FileVersion& other) {
      const StoredCounts counts = count_version_records(other, list_related_versions(other, file, registry), registry);
      return counts.has_retraction(*retraction) && counts.get_min_count(other.record_count) >= 0;
    });
  });
}

// Returns whether the files of retractions that cancel some first records of `file` have enough to cancel all of them.
// It omits those that `counts` has, and those from the `retraction_count` `end_count` on.
bool has_cancelling_retractions(const TrackedFile& file, const FileVersion& first_version, uint64_t end_count,
                                const FileVersion& last_version, const StoredCounts& counts, RetractionIndex& index,
                                RegistryView& registry, const InputOptions& options) {
  std::set<const FileVersion*> retractions = index.fetch_later_retractions(first_version, last_version, file);
  std::erase_if(retractions, [&](const FileVersion* version) {
    return version->retraction_count >= end_count || counts.has_retraction(*version);
  });
  const auto has_enough_records = [&] {
    uint64_t count = 0;
    for (const FileVersion* version : retractions) count += version->record_count - version->omitted_record_count;
    return count >= last_version.record_count;
  };
  if (!has_enough_records()) return false;
  index.remove_unrelated_retractions(retractions, file, last_version.record_count, options);
  if (!has_enough_records()) return false;
  remove_explained_retractions(retractions, file, index, registry);
  return has_enough_records();
}

// An ingest in full makes up for such retractions since the previous one, unless an undo or a retraction has offset it.
bool may_be_retracted(const TrackedFile& file, std::span<const FileVersion* const> whole_versions,
                      const FileVersion& last_version, const StoredCounts& counts, RetractionIndex& index,
                      RegistryView& registry, const InputOptions& options) {
  if (has_cancelling_retractions(file, *whole_versions.back(), UINT64_MAX, last_version, counts, index, registry,
                                 options))
    return true;
  int64_t stored_count = counts.get_min_count(1);
  for (const auto [earlier, later] : whole_versions | std::views::pairwise) {
    if (earlier->retraction_count < later->retraction_count &&
        has_cancelling_retractions(file, *earlier, later->retraction_count, *earlier, counts, index, registry,
                                   options) &&
        --stored_count <= 0)
      return true;
  }
  return false;
}

}  // namespace

bool StoredPrefix::is_removed() const {
  return is_removal_exact && !removed_ranges.empty() &&
         removed_ranges[0] == std::pair(uint64_t{0}, version.record_count);
}

StoredPrefix describe_stored_prefix(const TrackedFile& file, std::span<const RegistryMatch> predecessors,
                                    std::span<const RegistryMatch> matches, RegistryView& registry,
                                    RetractionIndex& retractions, const InputOptions& options) {
  const std::set<uint64_t> matched_checksums(std::from_range, matches | std::views::transform([](const auto& match) {
                                                                return match.version.value().checksum;
                                                              }));
  const StoredCounts counts(predecessors, matched_checksums, registry);
  const uint64_t live_end = counts.get_live_end();
  StoredPrefix prefix;
  // The first version, and the live ones that were stored in full.
  std::vector<const FileVersion*> whole_versions = {&matches.front().version.value()};
  bool is_unverified = false;
  for (const auto& [version, is_undone] : predecessors) {
    if (is_copy_version(version.value()) || !matched_checksums.contains(version->checksum)) continue;
    // It ends the effect of earlier removals of later records.
    if (!is_undone && !version->is_appended && counts.get_min_count(version->record_count) > 0) {
      whole_versions.push_back(&*version);
      if (version->record_count >= live_end) prefix = {}, is_unverified = false;
    }
    if (version->record_count >= prefix.version.record_count) prefix.version = *version;
    prefix.is_retracted |= !is_undone;
    prefix.is_removal_exact &= !is_undone || !version->is_appended || version->omitted_record_count > 0;
    // The parts of an original in another row order are not ranges of `file`.
    is_unverified |= is_unverified_version(*version) || (version->is_appended && !may_start_with(file, *version));
  }
  if (prefix.version.record_count == 0) prefix.version = *whole_versions.back();
  const uint64_t record_count = prefix.version.record_count;
  prefix.removed_ranges = counts.list_removed_ranges(record_count);
  if (live_end > 0 &&
      (may_be_retracted(file, whole_versions, prefix.version, counts, retractions, registry, options) ||
       (prefix.removed_ranges.empty() && may_hide_removal(file, prefix.version, matches, registry, options)))) {
    prefix.removed_ranges = {{0, record_count}};
    prefix.is_removal_exact = false;
  }
  prefix.is_removal_exact &= !is_unverified && (prefix.removed_ranges.empty() || registry.has_replaced_ingest() ||
                                                !may_hide_duplicate(file, prefix.version, matches, registry));
  prefix.may_be_of_other_file = is_unverified || !may_continue_stored_file(file, matches, registry);
  return prefix;
}

void check_prefix_can_be_omitted(const TrackedFile& file, const StoredPrefix& prefix) {
  const FileVersion& version = prefix.version;
  if (prefix.is_removed()) refuse_removed_prefix(file, version, prefix.is_retracted);
  if (prefix.may_be_of_other_file) refuse_longer_file(file, version, version.path);
  if (prefix.removed_ranges.empty()) return;
  check_input(
      prefix.is_removal_exact,
      "{0} has grown: its first {1} records were stored by {2}, but some or all of them were undone or retracted "
      "since, so nothing is stored; if all those batches were undone or retracted, {3}, and to store only the "
      "later rows, delete the first {1} from it and pass --store-rewritten",
      file.input.path, version.record_count, describe_ingests(version), kWholeFileRemedy);
  std::vector<std::string> ranges;
  ranges.reserve(prefix.removed_ranges.size());
  for (const auto& [begin, end] : prefix.removed_ranges) ranges.push_back(format_text("{} to {}", begin + 1, end));
  throw_error(ErrorCode::kInvalidInput,
              "{0} has grown: its first {1} records were stored by {2}, but its records {3} were undone or retracted "
              "since, so nothing is stored; delete the first {1} rows from it, and if the dataset should have the "
              "removed ones, ingest them from another file with a new --batch-id",
              file.input.path, version.record_count, describe_ingests(version), boost::join(ranges, ", "));
}

}  // namespace tercet
