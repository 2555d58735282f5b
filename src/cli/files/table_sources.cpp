#include "cli/files/table_sources.h"

#include "cli/files/retractions.h"
#include "cli/files/version_history.h"

namespace tercet {
namespace {

// Returns the index of the first of `paths`, in the partition of `file`, whose records the dataset has, or their count.
size_t find_first_stored_path(std::span<const std::string> paths, const TrackedFile& file, RegistryView& registry) {
  size_t index = 0;
  for (const auto chunk : paths | std::views::chunk(kMaxRegistryRequestSize)) {
    std::vector<TrackedFile> sources;
    for (const std::string& path : chunk) sources.push_back(file.make_sibling(path));
    fetch_versions(sources, registry, /*includes_history=*/false);
    std::vector<FileVersion> versions;
    for (const TrackedFile& source : sources) {
      if (const RegistryMatch* match = find_path_version(source, registry)) versions.push_back(match->version.value());
    }
    fetch_retractions(versions, registry);
    for (const TrackedFile& source : sources) {
      const RegistryMatch* match = find_path_version(source, registry);
      if (may_have_live_records(match) && !is_retracted(match->version.value(), registry)) return index;
      ++index;
    }
  }
  return index;
}

// Counts the current files in the directory of `file` that were stored or skipped, by the checksum of their records.
std::map<uint64_t, size_t> count_known_siblings(const TrackedFile& file, RegistryView& registry) {
  const std::string prefix = Path(file.input.canonical_path).remove_filename();
  const std::set<std::string>& paths = file.input.table_version->file_paths;
  std::vector<TrackedFile> siblings;
  for (auto path = paths.lower_bound(prefix); path != paths.end() && path->starts_with(prefix); ++path)
    siblings.push_back(file.make_sibling(*path));
  fetch_versions(siblings, registry, /*includes_history=*/false);
  std::map<uint64_t, size_t> counts;
  for (const TrackedFile& sibling : siblings) {
    if (const RegistryMatch* match = find_path_version(sibling, registry)) ++counts[match->version.value().checksum];
  }
  return counts;
}

}  // namespace

std::set<const TrackedFile*> find_files_with_stored_sources(std::span<const TrackedFile> files,
                                                            RegistryView& registry) {
  std::set<const TrackedFile*> matching_files;
  if (registry.get_position().created_sequence == 0) return matching_files;
  std::map<const std::vector<std::string>*, size_t> first_stored_indexes;  // By `removed_paths`.
  for (const TrackedFile& file : files) {
    const RowProvenance& provenance = file.input.provenance;
    if (provenance.source_count == 0) continue;
    const auto [entry, is_new] = first_stored_indexes.try_emplace(provenance.removed_paths.get());
    if (is_new) entry->second = find_first_stored_path(*provenance.removed_paths, file, registry);
    if (entry->second < provenance.source_count) matching_files.insert(&file);
  }
  return matching_files;
}

void check_reloaded_copies(std::span<const TrackedFile* const> files, RegistryView& registry) {
  std::map<Path, std::map<uint64_t, size_t>> counts_by_directory;
  for (const TrackedFile* file : files) {
    const auto [entry, is_new] = counts_by_directory.try_emplace(Path(file->input.canonical_path).parent_path());
    if (is_new) entry->second = count_known_siblings(*file, registry);
    // The registry of release 0.4.0 can have the content key without a version.
    const size_t stored_count = std::max<size_t>(count_equal_versions(*file, registry), 1);
    if (++entry->second[file->records.checksum] > stored_count) refuse_moved_rows(*file);
  }
}

bool may_have_unknown_sources(const TrackedFile& file, const RegistryView& registry) {
  return file.input.provenance.may_be_rewritten && registry.get_position().created_sequence != 0;
}

void refuse_moved_rows(const TrackedFile& file) {
  throw_error(ErrorCode::kInvalidInput,
              "cannot verify which records of {} are stored, since its Delta Lake table may have moved them from other "
              "files; ingest the table into a new dataset, or if none of them is stored, ingest them with a new "
              "--batch-id and without --skip-stored",
              file.input.path);
}

}  // namespace tercet
