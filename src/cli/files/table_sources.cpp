#include "cli/files/table_sources.h"

#include "cli/files/file_comparison.h"
#include "cli/files/live_versions.h"
#include "cli/files/retractions.h"
#include "cli/files/version_history.h"

namespace tercet {
namespace {

// Returns how often the dataset has the records of `version`, whose history must be fetched.
int64_t count_live_duplicates(const FileVersion& version, const TrackedFile& file, const RegistryView& registry) {
  const std::vector<RegistryMatch> history = list_related_versions(version, file, registry);
  return count_version_records(version, history, registry).get_min_count(version.record_count);
}

// Returns the versions of `paths`, in the partition of `file`, whose records the dataset has, by index.
std::map<size_t, FileVersion> fetch_stored_versions(std::span<const std::string> paths, const TrackedFile& file,
                                                    RegistryView& registry) {
  std::map<size_t, FileVersion> stored_versions;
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
    const auto is_removed = [&](const RegistryMatch& match) {
      return !may_have_live_records(&match) || is_retracted(match.version.value(), registry);
    };
    versions.clear();
    for (const TrackedFile& source : sources) {
      const RegistryMatch* match = find_path_version(source, registry);
      if (match != nullptr && is_removed(*match)) versions.push_back(match->version.value());
    }
    fetch_histories(versions, file, registry);
    for (const TrackedFile& source : sources) {
      const RegistryMatch* match = find_path_version(source, registry);
      if (match != nullptr && (!is_removed(*match) || count_live_duplicates(*match->version, file, registry) > 0))
        stored_versions.emplace(index, *match->version).first->second.path = paths[index];
      ++index;
    }
  }
  return stored_versions;
}

// The records of stored files that a table has removed from the partition of `file`.
class SourceComparison {
 public:
  // Of a source that is vacuumed, only the remembered records are known.
  SourceComparison(std::span<const FileVersion> sources, const TrackedFile& file, const InputOptions& options)
      : options_(options) {
    constexpr uint64_t kMaxChecksumCount = 1 << 20;  // Beyond it, a uniform sample is compared.
    uint64_t record_count = 0;
    for (const FileVersion& source : sources) record_count += source.record_count;
    const uint64_t divisor = record_count / kMaxChecksumCount + 1;
    for (const FileVersion& source : sources) {
      const uint32_t count = std::min(source.added_column_count, file.records.added_column_count);
      std::set<uint64_t>& checksums = checksums_[count];
      checksums.insert_range(source.scattered_checksums);
      checksums.insert({source.first_record_checksum, source.last_record_checksum});
      InputFile input = file.input;
      input.path = input.canonical_path = source.path;
      TrackedFile stored_file(std::move(input), file.is_retraction());
      if (!stored_file.status) continue;
      stored_file.input.size = stored_file.status->size;
      stored_file.records = {.added_column_count = count,
                             .word_count = file.get_records(count).word_count,
                             .count = source.record_count,
                             .first_checksum = source.first_record_checksum};
      try {
        checksums.merge(select_checksums(stored_file, source.record_count, options,
                                         [&](uint64_t checksum) { return checksum % divisor == 0; }));
      } catch (const Error&) {
        has_unreadable_source_ = true;
      }
    }
  }

  bool may_share_records(const TrackedFile& file) const {
    return has_unreadable_source_ || std::ranges::any_of(checksums_, [&](const auto& entry) {
             const auto is_stored = [&](uint64_t checksum) { return entry.second.contains(checksum); };
             return !select_checksums(file.make_view(entry.first), file.records.count, options_, is_stored).empty();
           });
  }

 private:
  const InputOptions& options_;
  std::map<uint32_t, std::set<uint64_t>> checksums_;  // By added_column_count.
  bool has_unreadable_source_ = false;
};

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

std::set<const TrackedFile*> find_files_with_stored_sources(std::span<const TrackedFile> files, RegistryView& registry,
                                                            const InputOptions& options) {
  std::set<const TrackedFile*> matching_files;
  if (registry.get_position().created_sequence == 0) return matching_files;
  std::map<const std::vector<std::string>*, std::vector<const TrackedFile*>> partitions;  // By `removed_paths`.
  for (const TrackedFile& file : files) {
    const RowProvenance& provenance = file.input.provenance;
    if (provenance.source_count + provenance.undescribed_count > 0)
      partitions[provenance.removed_paths.get()].push_back(&file);
  }
  for (const auto& [paths, partition_files] : partitions) {
    const std::map<size_t, FileVersion> versions = fetch_stored_versions(*paths, *partition_files.front(), registry);
    std::map<size_t, SourceComparison> comparisons;  // By `undescribed_count`.
    for (const TrackedFile* file : partition_files) {
      const RowProvenance& provenance = file->input.provenance;
      if (versions.lower_bound(provenance.source_count) != versions.begin()) {
        matching_files.insert(file);
        continue;
      }
      const auto end = versions.lower_bound(provenance.undescribed_count);
      if (end == versions.begin()) continue;
      const std::vector sources(std::from_range, std::ranges::subrange(versions.begin(), end) | std::views::values);
      const auto comparison = comparisons.try_emplace(provenance.undescribed_count, sources, *file, options).first;
      if (comparison->second.may_share_records(*file)) matching_files.insert(file);
    }
  }
  return matching_files;
}

void check_reloaded_copies(std::span<const TrackedFile* const> files, RegistryView& registry) {
  std::map<Path, std::map<uint64_t, size_t>> counts_by_directory;
  std::vector<FileVersion> versions;
  for (const TrackedFile* file : files) versions.push_back(file->records.make_version());
  if (!files.empty()) fetch_histories(versions, *files.front(), registry);
  for (const TrackedFile* file : files) {
    const auto [entry, is_new] = counts_by_directory.try_emplace(Path(file->input.canonical_path).parent_path());
    if (is_new) entry->second = count_known_siblings(*file, registry);
    // The registry of release 0.4.0 can have the content key without a version.
    const size_t stored_count =
        std::max<int64_t>(count_live_duplicates(file->records.make_version(), *file, registry), 1);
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
