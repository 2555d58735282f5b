#include "cli/files/stored_prefix.h"

#include <boost/algorithm/string/join.hpp>

#include "cli/files/live_versions.h"
#include "cli/files/retractions.h"
#include "cli/files/version_history.h"
#include "formats/input/input_paths.h"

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
    if (!is_local_version(version, file, version.path)) return true;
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

// Returns whether the files of retractions that cancel some first records of `file` have enough to cancel all of them.
// It omits those that `counts` has.
bool may_be_retracted(const TrackedFile& file, const FileVersion& first_version, const FileVersion& last_version,
                      const StoredCounts& counts, RetractionIndex& index, const InputOptions& options) {
  std::set<const FileVersion*> retractions = index.fetch_later_retractions(first_version, last_version, file);
  std::erase_if(retractions, [&](const FileVersion* version) { return counts.has_retraction(*version); });
  const auto has_enough_records = [&] {
    uint64_t count = 0;
    for (const FileVersion* version : retractions) count += version->record_count - version->omitted_record_count;
    return count >= last_version.record_count;
  };
  if (!has_enough_records()) return false;
  index.remove_unrelated_retractions(retractions, file, last_version.record_count, options);
  return has_enough_records();
}

// Release 0.4.0, which stored no `inode_hash`, recorded a retraction only with the columns of its own time.
bool is_retracted_with_added_columns(const TrackedFile& file, const FileVersion& version, RegistryView& registry,
                                     const InputOptions& options) {
  if (version.inode_hash != 0) return false;
  for (uint32_t count = version.added_column_count + 1; count <= file.records.added_column_count; ++count) {
    PrefixChecksums checksums = {{version.record_count, 0}};
    compute_prefix_checksums(file.make_view(count), options, checksums);
    const FileVersion view{.added_column_count = count,
                           .record_count = version.record_count,
                           .checksum = checksums.at(version.record_count)};
    fetch_retractions({&view, 1}, registry);
    if (is_retracted_by_previous_release(view, registry)) return true;
  }
  return false;
}

// Release 0.4.0 overwrote a version with that of its duplicate. Only an ingest with
// --batch-id stores the duplicate of a remembered batch.
bool may_hide_duplicate(const FileVersion& version) {
  const bool has_generated_id = version.ingest_id.size() == generate_random_id().size() &&
                                version.ingest_id.find_first_not_of("0123456789abcdef") == std::string::npos;
  return version.inode_hash == 0 && !is_object_url(version.path) && !version.is_appended && !has_generated_id;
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
  const FileVersion* first_version = &matches.front().version.value();  // The last live one that was stored in full.
  bool is_unverified = false;
  for (const auto& [version, is_undone] : predecessors) {
    if (is_copy_version(version.value()) || !matched_checksums.contains(version->checksum)) continue;
    // It ends the effect of earlier removals of later records.
    if (!is_undone && !version->is_appended && counts.get_min_count(version->record_count) > 0) {
      first_version = &*version;
      if (version->record_count >= live_end) prefix = {}, is_unverified = false;
    }
    if (version->record_count >= prefix.version.record_count) prefix.version = *version;
    prefix.is_retracted |= !is_undone;
    prefix.is_removal_exact &= !is_undone || !version->is_appended || version->omitted_record_count > 0;
    // The parts of an original in another row order are not ranges of `file`.
    is_unverified |= is_unverified_version(*version) || (version->is_appended && !may_start_with(file, *version));
  }
  if (prefix.version.record_count == 0) prefix.version = *first_version;
  const uint64_t record_count = prefix.version.record_count;
  prefix.removed_ranges = counts.list_removed_ranges(record_count);
  if (prefix.removed_ranges.empty() &&
      (may_be_retracted(file, *first_version, prefix.version, counts, retractions, options) ||
       is_retracted_with_added_columns(file, prefix.version, registry, options))) {
    prefix.removed_ranges.emplace_back(0, record_count);
    prefix.is_removal_exact = false;
  }
  prefix.is_removal_exact &= !is_unverified && (registry.has_replaced_ingest() || !may_hide_duplicate(prefix.version));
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
