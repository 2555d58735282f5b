#include "cli/files/table_sources.h"

#include "base/hash.h"
#include "cli/files/file_comparison.h"
#include "cli/files/ingest_digests.h"
#include "cli/files/live_versions.h"
#include "cli/files/retractions.h"
#include "cli/files/version_history.h"
#include "record/earlier_schema_view.h"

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
    versions.clear();
    for (const TrackedFile& source : sources) {
      const RegistryMatch* match = find_path_version(source, registry);
      if (match != nullptr && is_removed_version(*match, registry)) versions.push_back(match->version.value());
    }
    fetch_histories(versions, file, registry);
    for (const TrackedFile& source : sources) {
      const RegistryMatch* match = find_path_version(source, registry);
      if (match != nullptr &&
          (!is_removed_version(*match, registry) || count_live_duplicates(*match->version, file, registry) > 0))
        stored_versions.emplace(index, *match->version).first->second.path = paths[index];
      ++index;
    }
  }
  return stored_versions;
}

// The `scattered_checksums` of its version are the members of each ColumnRange of the stored file.
RegistryKey make_range_key(const TrackedFile& file) { return hash_key_text("ranges " + file.identity); }

ColumnRanges read_column_ranges(const TrackedFile& file, const RegistryView& registry) {
  ColumnRanges ranges;
  if (const RegistryMatch* match = registry.find_entry(make_range_key(file))) {
    for (const auto words : match->version.value().scattered_checksums | std::views::chunk(3))
      ranges.push_back({words[0], std::bit_cast<double>(words[1]), std::bit_cast<double>(words[2])});
  }
  return ranges;
}

// Compares files with the stored files that their table has removed from their partition. It reads each file once per
// kPassRecordCount records of those.
class SourceComparison {
 public:
  // Adds the files that may have a record of a source to `matching_files`.
  SourceComparison(std::set<const TrackedFile*>& matching_files, const InputOptions& options)
      : matching_files_(matching_files), options_(options) {}

  // Unless the statistics of `source` decide, it must still exist.
  void add_source(std::vector<const TrackedFile*> files, const FileVersion& source, const RegistryView& registry) {
    if (files.empty()) return;
    const ColumnRanges ranges = read_column_ranges(files.front()->make_sibling(source.path), registry);
    std::erase_if(files, [&](const TrackedFile* file) { return !may_share_rows(file->input.column_ranges, ranges); });
    if (files.empty()) return;
    InputFile input = files.front()->input;
    input.path = input.canonical_path = source.path;
    TrackedFile stored_file(std::move(input), files.front()->is_retraction());
    if (!stored_file.status) return matching_files_.insert_range(files);
    const uint32_t count = std::min(source.added_column_count, files.front()->records.added_column_count);
    stored_file.input.size = stored_file.status->size;
    stored_file.records = {.added_column_count = count,
                           .word_count = files.front()->get_records(count).word_count,
                           .count = source.record_count,
                           .first_checksum = source.first_record_checksum};
    const uint64_t pass_count = divide_rounding_up(source.record_count, kPassRecordCount);
    for (uint64_t pass = 0; pass < pass_count; ++pass) {
      if (pending_count_ + source.record_count / pass_count > kPassRecordCount) compare_pending_parts();
      try {
        parts_.emplace_back(count, files,
                            select_checksums(stored_file, source.record_count, options_,
                                             [&](uint64_t checksum) { return checksum % pass_count == pass; }));
      } catch (const Error&) {
        return matching_files_.insert_range(files);
      }
      pending_count_ += parts_.back().checksums.size() + files.size();
    }
  }

  // Must follow the last add_source.
  void compare_pending_parts() {
    std::set<std::pair<const TrackedFile*, uint32_t>> views;
    std::vector<uint64_t> checksums;
    for (const SourcePart& part : parts_) {
      checksums.append_range(part.checksums);
      for (const TrackedFile* file : part.files) views.emplace(file, part.added_column_count);
    }
    std::ranges::sort(checksums);
    const auto is_stored = [&](uint64_t checksum) { return std::ranges::binary_search(checksums, checksum); };
    for (const auto& [file, count] : views) {
      const std::set<uint64_t> shared =
          select_checksums(file->make_view(count), file->records.count, options_, is_stored);
      const auto is_source = [&](const SourcePart& part) {
        return std::ranges::contains(part.files, file) &&
               std::ranges::any_of(part.checksums, [&](uint64_t checksum) { return shared.contains(checksum); });
      };
      if (!shared.empty() && std::ranges::any_of(parts_, is_source)) matching_files_.insert(file);
    }
    parts_.clear();
    pending_count_ = 0;
  }

 private:
  static constexpr uint64_t kPassRecordCount = 1 << 21;

  struct SourcePart {
    uint32_t added_column_count = 0;
    std::vector<const TrackedFile*> files;
    std::set<uint64_t> checksums;
  };

  std::set<const TrackedFile*>& matching_files_;
  const InputOptions& options_;
  std::vector<SourcePart> parts_;
  uint64_t pending_count_ = 0;  // Of the files and checksums in `parts_`.
};

// Removes the `sources` whose first record is also in a current file of the table of `file`, other than `new_paths`.
// Such a record recurs, as a link does in each day's partition.
void remove_recurring_sources(std::vector<FileVersion>& sources, const TrackedFile& file,
                              const std::set<std::string>& new_paths, const InputOptions& options) {
  if (sources.empty()) return;
  std::set<std::string> listing_errors;
  InputFiles listing = list_input_files({file.input.table_directory}, /*allows_empty_input=*/true, &listing_errors);
  for (InputFile& input : listing.files | std::views::reverse) {
    if (sources.empty()) return;
    // The table may have changed since `file` was listed.
    if (new_paths.contains(input.canonical_path) ||
        !file.input.table_version->file_paths.contains(input.canonical_path))
      continue;
    TrackedFile current_file(std::move(input), file.is_retraction());
    if (!current_file.status) continue;
    const auto remove_sources = [&](Block& block) {
      std::map<uint32_t, std::vector<uint64_t>> checksums;  // By added_column_count.
      std::erase_if(sources, [&](const FileVersion& source) {
        const auto [entry, is_new] = checksums.try_emplace(source.added_column_count);
        const size_t word_count = file.get_records(source.added_column_count).word_count;
        EarlierSchemaView view(block, word_count);
        if (is_new) std::ranges::sort(entry->second = list_keyed_checksums(view, word_count, options.checksum_key));
        return std::ranges::binary_search(entry->second, source.first_record_checksum);
      });
      return BlockChecksums();
    };
    try {
      DigestingReader(options, {&current_file, 1}).read_new_records(1, remove_sources);
    } catch (const Error& error) {
      // A file outside the input need not have the dataset's columns.
      if (error.get_code() != ErrorCode::kInvalidInput) throw;
    }
  }
}

// Returns those of the ascending `checksums` that a record of `file` has, in any of its schemas.
std::set<uint64_t> find_checksums(const TrackedFile& file, std::span<const uint64_t> checksums,
                                  const InputOptions& options) {
  std::set<uint64_t> found_checksums;
  const auto is_listed = [&](uint64_t checksum) { return std::ranges::binary_search(checksums, checksum); };
  for (uint32_t count = 0; !checksums.empty() && count <= file.records.added_column_count; ++count)
    found_checksums.merge(select_checksums(file.make_view(count), file.records.count, options, is_listed));
  return found_checksums;
}

// Returns the live files that have left the table of `new_files`, and whose first record is in those.
std::vector<FileVersion> list_reloaded_sources(std::span<const TrackedFile* const> new_files, RegistryView& registry,
                                               const InputOptions& options) {
  std::set<uint64_t> checksums;
  std::set<std::string> new_paths;
  for (const TrackedFile* file : new_files) {
    checksums.merge(find_checksums(*file, registry.fetch_first_records(), options));
    new_paths.insert(file->input.canonical_path);
  }
  const TrackedFile& file = *new_files.front();
  std::vector<FileVersion> sources =
      fetch_versions_starting_with(std::vector(std::from_range, checksums), file, registry);
  const std::string directory = Path(file.input.table_directory) / "";
  std::erase_if(sources, [&](const FileVersion& source) {
    return !source.path.starts_with(directory) || file.input.table_version->file_paths.contains(source.path);
  });
  fetch_histories(sources, file, registry);
  std::erase_if(sources, [&](const FileVersion& source) { return count_live_duplicates(source, file, registry) <= 0; });
  remove_recurring_sources(sources, file, new_paths, options);
  return sources;
}

std::vector<uint64_t> sort_first_records(std::span<const FileVersion> sources) {
  std::vector records(std::from_range, sources | std::views::transform(&FileVersion::first_record_checksum));
  std::ranges::sort(records);
  return records;
}

// Returns those of `files` that are new to their table's dataset, by `table_directory`.
std::map<std::string, std::vector<const TrackedFile*>> group_new_files(auto&& files, const RegistryView& registry) {
  std::map<std::string, std::vector<const TrackedFile*>> tables;
  for (const TrackedFile* file : files) {
    if (file->input.table_version != nullptr && file->records.count > 0 &&
        find_path_version(*file, registry) == nullptr)
      tables[file->input.table_directory].push_back(file);
  }
  return tables;
}

// Adds the `files` that have the first record of a stored file which has left their table. This needs no commit of the
// log, and compares records instead of the table's columns, of which the dataset may lack some.
void find_reloaded_files(std::span<const TrackedFile> files, RegistryView& registry, const InputOptions& options,
                         std::set<const TrackedFile*>& matching_files) {
  const auto get_address = [](const TrackedFile& file) { return &file; };
  for (const auto& [directory, new_files] : group_new_files(files | std::views::transform(get_address), registry)) {
    const std::vector<uint64_t> records = sort_first_records(list_reloaded_sources(new_files, registry, options));
    for (const TrackedFile* file : new_files) {
      if (!find_checksums(*file, records, options).empty()) matching_files.insert(file);
    }
  }
}

// Has the ID of an ingest that may have stored rows of `file` from a later file of its table, although `file` itself
// was not stored.
RegistryKey make_removal_key(const TrackedFile& file) { return hash_key_text("removed " + file.identity); }

// Returns the latest removed files of each partition that may have had rows of `files`, and that have no version.
std::vector<TrackedFile> list_unstored_sources(std::span<const TrackedFile> files, const RegistryView& registry) {
  std::map<const std::vector<std::string>*, const TrackedFile*> partitions;  // The file with the most sources.
  for (const TrackedFile& file : files) {
    if (file.input.provenance.source_count == 0) continue;
    const TrackedFile*& latest = partitions[file.input.provenance.removed_paths.get()];
    if (latest == nullptr || latest->input.provenance.source_count < file.input.provenance.source_count) latest = &file;
  }
  std::vector<TrackedFile> sources;
  for (const auto& [paths, file] : partitions) {
    const size_t max_count = std::max<size_t>(kMaxRegistryRequestSize / partitions.size(), 1);
    for (const std::string& path : std::span(*paths).first(file->input.provenance.source_count) | std::views::reverse |
                                       std::views::take(max_count)) {
      TrackedFile source = file->make_sibling(path);
      if (find_path_version(source, registry) == nullptr && !file->input.table_version->file_paths.contains(path))
        sources.push_back(std::move(source));
    }
  }
  return sources;
}

// Adds the `files` that another ingest has seen removed from their table.
void find_removed_files(std::span<const TrackedFile> files, RegistryView& registry,
                        std::set<const TrackedFile*>& matching_files) {
  std::vector keys(std::from_range, list_unstored_sources(files, registry) | std::views::transform(make_removal_key));
  auto table_files = std::views::filter(files, [&](const TrackedFile& file) {
    return file.input.table_version != nullptr && find_path_version(file, registry) == nullptr;
  });
  keys.append_range(table_files | std::views::transform(make_removal_key));
  registry.fetch_entries(keys);
  for (const TrackedFile& file : table_files) {
    if (may_have_live_records(registry.find_entry(make_removal_key(file)))) matching_files.insert(&file);
  }
}

// Returns a key for the current files of each table among `files`.
std::map<const LoggedTableVersion*, RegistryKey> make_version_keys(std::span<const TrackedFile> files) {
  std::map<const LoggedTableVersion*, RegistryKey> keys;
  for (const TrackedFile& file : files) {
    const LoggedTableVersion* version = file.input.table_version.get();
    if (version == nullptr || keys.contains(version)) continue;
    uint64_t hash = 0;
    for (const std::string& path : version->file_paths) hash = hash_bytes(view_bytes(path), hash);
    keys[version] = hash_key_text(format_text("initial version {}", hash));
  }
  return keys;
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

Error make_moved_rows_error(const std::string& path) {
  return {ErrorCode::kInvalidInput,
          format_text("cannot verify which records of {} are stored, since its Delta Lake table may have moved them "
                      "from other files; ingest the table into a new dataset, or if none of them is stored, ingest "
                      "them with a new --batch-id and without --skip-stored",
                      path)};
}

void exempt_initial_versions(std::span<TrackedFile> files, RegistryView& registry) {
  const std::map<const LoggedTableVersion*, RegistryKey> keys = make_version_keys(files);
  registry.fetch_entries(std::vector(std::from_range, keys | std::views::values));
  for (TrackedFile& file : files) {
    const auto key = keys.find(file.input.table_version.get());
    if (key != keys.end() && registry.find_entry(key->second) != nullptr)
      file.input.provenance.may_be_rewritten = false;
  }
}

std::vector<RegistryEntry> list_initial_version_entries(std::span<const TrackedFile> files,
                                                        const RegistryView& registry) {
  std::vector<RegistryEntry> entries;
  if (registry.get_position().created_sequence != 0) return entries;
  for (const RegistryKey& key : make_version_keys(files) | std::views::values) entries.push_back({.key = key});
  return entries;
}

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
    std::vector<RegistryKey> range_keys;
    const size_t undescribed_count = std::ranges::max(partition_files | std::views::transform([](const auto* file) {
                                                        return file->input.provenance.undescribed_count;
                                                      }));
    const auto undescribed_versions = std::ranges::subrange(versions.begin(), versions.lower_bound(undescribed_count));
    for (const auto& [index, source] : undescribed_versions)
      range_keys.push_back(make_range_key(partition_files.front()->make_sibling(source.path)));
    registry.fetch_entries(range_keys);
    for (const TrackedFile* file : partition_files) {
      if (versions.lower_bound(file->input.provenance.source_count) != versions.begin()) matching_files.insert(file);
    }
    SourceComparison comparison(matching_files, options);
    for (const auto& [index, source] : undescribed_versions) {
      std::vector<const TrackedFile*> later_files;
      std::ranges::copy_if(partition_files, std::back_inserter(later_files), [&](const TrackedFile* file) {
        return index < file->input.provenance.undescribed_count && !matching_files.contains(file) &&
               file->records.count > 0 && !may_have_live_records(find_path_version(*file, registry));
      });
      comparison.add_source(std::move(later_files), source, registry);
    }
    comparison.compare_pending_parts();
  }
  find_removed_files(files, registry, matching_files);
  find_reloaded_files(files, registry, options, matching_files);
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

void check_files_not_reloaded(std::span<const TrackedFile* const> files, RegistryView& registry,
                              const InputOptions& options) {
  for (const auto& [directory, new_files] : group_new_files(files, registry)) {
    const std::vector<FileVersion> sources = list_reloaded_sources(new_files, registry, options);
    const std::vector<uint64_t> records = sort_first_records(sources);
    std::map<std::string, bool> refused_files;
    std::map<std::string, std::vector<const TrackedFile*>> partitions;  // The other files, by their partition values.
    for (const TrackedFile* file : new_files) {
      if (find_checksums(*file, records, options).empty()) {
        partitions[file->make_sibling("").identity].push_back(file);
      } else {
        refused_files[file->input.path] = true;
      }
    }
    if (refused_files.empty()) continue;
    std::set<const TrackedFile*> matching_files;
    SourceComparison comparison(matching_files, options);
    for (const std::vector<const TrackedFile*>& partition_files : partitions | std::views::values) {
      for (const FileVersion& source : sources) comparison.add_source(partition_files, source, registry);
    }
    comparison.compare_pending_parts();
    for (const TrackedFile* file : matching_files) refused_files.emplace(file->input.path, false);
    throw ReloadError(std::move(refused_files));
  }
}

std::vector<RegistryEntry> list_range_entries(std::span<const TrackedFile> files) {
  constexpr size_t kMaxRangeCount = 32;
  std::vector<RegistryEntry> entries;
  for (const TrackedFile& file : files) {
    if (file.input.column_ranges.empty()) continue;
    FileVersion version;
    for (const auto& [name_hash, min, max] : file.input.column_ranges | std::views::take(kMaxRangeCount))
      version.scattered_checksums.append_range(
          std::array{name_hash, std::bit_cast<uint64_t>(min), std::bit_cast<uint64_t>(max)});
    entries.push_back({make_range_key(file), std::move(version)});
  }
  return entries;
}

std::vector<RegistryEntry> list_removal_entries(std::span<const TrackedFile> files, const RegistryView& registry,
                                                const std::string& ingest_id) {
  std::vector<RegistryEntry> entries;
  for (const TrackedFile& source : list_unstored_sources(files, registry)) {
    const RegistryKey key = make_removal_key(source);
    if (!may_have_live_records(registry.find_entry(key)))
      entries.push_back({key, FileVersion{.record_count = 1, .ingest_id = ingest_id}});
  }
  return entries;
}

std::vector<RegistryKey> list_table_guard_keys(std::span<const TrackedFile> files, const RegistryView& registry) {
  std::vector keys(std::from_range,
                   list_unstored_sources(files, registry) | std::views::transform(&TrackedFile::make_path_key));
  for (const TrackedFile& file : files) {
    if (file.input.table_version != nullptr) keys.push_back(make_removal_key(file));
  }
  return keys;
}

bool may_have_unknown_sources(const TrackedFile& file, const RegistryView& registry) {
  return file.input.provenance.may_be_rewritten && registry.get_position().created_sequence != 0;
}

void refuse_moved_rows(const TrackedFile& file) { throw make_moved_rows_error(file.input.path); }

}  // namespace tercet
