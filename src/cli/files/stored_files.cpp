#include "cli/files/stored_files.h"

#include <ranges>

#include "base/failpoint.h"
#include "catalog/digest_name.h"
#include "cli/files/ingest_digests.h"
#include "cli/files/live_versions.h"
#include "cli/files/overwritten_versions.h"
#include "cli/files/replacement.h"
#include "cli/files/retractions.h"
#include "cli/files/stored_prefix.h"
#include "cli/files/table_sources.h"
#include "cli/files/version_history.h"

namespace tercet {
namespace {

std::vector<TrackedFile> list_earlier_views(std::span<const TrackedFile> files) {
  return files | std::views::transform(&TrackedFile::list_earlier_views) | std::views::join |
         std::ranges::to<std::vector>();
}

// Fetches the retractions of `files` and of their predecessors, and sets `predecessor_retraction_ids`.
void find_predecessor_retractions(std::span<TrackedFile> files, RegistryView& registry) {
  for (const auto chunk : files | std::views::chunk(kMaxRegistryRequestSize)) {
    std::vector<FileVersion> versions;
    for (const TrackedFile& file : chunk) {
      for (uint32_t count = 0; count <= file.records.added_column_count; ++count) {
        const FileRecords& records = file.get_records(count);
        versions.push_back(records.make_version());
        if (records.may_cancel_file())
          versions.emplace_back(records.make_version()).checksum = records.negated_checksum;
      }
      for (const auto& [version, is_undone] : list_predecessors(file, registry)) versions.push_back(version.value());
    }
    fetch_retractions(versions, registry);
    fetch_defaulted_prefixes(chunk, registry);
  }
  for (TrackedFile& file : files) {
    file.predecessor_retraction_ids.clear();
    for (const auto& [version, is_undone] : list_predecessors(file, registry)) {
      const auto list_ids = may_start_with(file, version.value()) ? list_all_retraction_ids : list_retraction_ids;
      file.predecessor_retraction_ids.insert_range(list_ids(*version, registry));
    }
  }
}

bool has_same_records(const TrackedFile& file, const FileVersion& version) {
  return version.checksum == file.get_records(version.added_column_count).checksum;
}

// Requires that none of `files` completes the only row of a stored file, which no record's checksum can show.
void check_first_rows_are_new(std::span<const TrackedFile* const> files, RegistryView& registry) {
  const RegistryMatch* sizes = registry.find_entry(make_text_sizes_key());
  if (sizes == nullptr) return;
  constexpr size_t kFilesPerLookup = 256;
  for (const auto chunk : files | std::views::chunk(kFilesPerLookup)) {
    std::map<RegistryKey, const TrackedFile*> files_by_key;
    for (const TrackedFile* file : chunk) {
      const std::string text = file->read_leading_text();
      for (const uint32_t size : sizes->version.value().record_samples)
        files_by_key[file->make_text_key(std::string_view(text).substr(0, size))] = file;
    }
    registry.fetch_entries(files_by_key | std::views::keys | std::ranges::to<std::vector>());
    for (const auto& [key, file] : files_by_key) {
      const RegistryMatch* match = registry.find_entry(key);
      if (may_have_live_records(match) && match->version->sample_hash != file->sample_hash &&
          match->version->first_record_checksum != file->get_records(match->version->added_column_count).first_checksum)
        refuse_changed_record(*file, *match->version, 1);
    }
  }
}

// Fetches what is_removed_path_version and find_live_version need. It follows find_predecessor_retractions.
void fetch_removed_histories(std::span<const TrackedFile> files, RegistryView& registry) {
  std::vector<FileVersion> versions;
  for (const TrackedFile& file : files) {
    const RegistryMatch* previous = find_path_version(file, registry);
    if (previous != nullptr && (previous->version.value().ingest_id.empty() || is_removed_version(*previous, registry)))
      versions.push_back(previous->version.value());
  }
  if (!versions.empty()) fetch_histories(versions, files.front(), registry);
}

// Release 0.4.0 stored no batch ID in the path's version of a skipped file, so the versions of its original decide.
bool is_removed_path_version(const RegistryMatch& match, const TrackedFile& file, const RegistryView& registry) {
  if (is_removed_version(match, registry)) return true;
  const FileVersion& version = match.version.value();
  if (!version.ingest_id.empty()) return false;
  std::vector<RegistryMatch> originals = list_related_versions(version, file, registry);
  std::erase_if(originals, [&](const RegistryMatch& other) { return other.version->checksum != version.checksum; });
  return !originals.empty() &&
         std::ranges::none_of(originals, [](const auto& other) { return may_have_live_records(&other); });
}

// The last `version` from the path of `file` was undone or retracted. Returns the version of that file which ends with
// the last of its records that the dataset still has.
std::optional<FileVersion> find_live_version(const TrackedFile& file, const FileVersion& version,
                                             const RegistryView& registry) {
  std::vector<RegistryMatch> history = list_related_versions(version, file, registry);
  const auto is_own_version = [&](const FileVersion& stored) {
    return stored.path == file.input.canonical_path || have_same_origin(stored, version);
  };
  std::erase_if(history, [&](const RegistryMatch& match) {
    return match.version.value().checksum == version.checksum && !is_own_version(*match.version);
  });
  const uint64_t live_end = count_version_records(version, history, registry).get_live_end();
  for (auto& [stored, is_undone] : history | std::views::reverse) {
    if (is_undone || stored.value().record_count != live_end || !is_own_version(*stored)) continue;
    stored->scattered_checksums = version.scattered_checksums;  // Only the path's version has these.
    return stored;
  }
  return std::nullopt;
}

// Returns the first records of `file` that one of `predecessors`, or an ingest from before the registry, has stored.
std::optional<StoredPrefix> find_stored_prefix(TrackedFile& file, std::span<const RegistryMatch> predecessors,
                                               RegistryView& registry, RetractionIndex& retractions,
                                               bool skips_stored_files, const InputOptions& options,
                                               size_t thread_count) {
  const std::vector<RegistryMatch> matches = list_stored_prefixes(file, predecessors, registry, options);
  std::optional<StoredPrefix> prefix;
  if (!matches.empty()) prefix = describe_stored_prefix(file, predecessors, matches, registry, retractions, options);
  // An edit can follow the rows of an earlier version.
  const RegistryMatch* previous = find_path_version(file, registry);
  if (previous != nullptr && previous->version.value().added_column_count <= file.records.added_column_count) {
    const FileVersion& version = *previous->version;
    const auto get_checksum = [](const RegistryMatch& match) { return match.version.value().checksum; };
    const bool is_matched = std::ranges::contains(matches, version.checksum, get_checksum);
    if (!is_matched && !has_same_records(file, version)) {
      if (!is_removed_path_version(*previous, file, registry) ||
          (!registry.has_replaced_ingest() &&
           has_listed_duplicate(version, list_related_versions(version, file, registry), registry))) {
        check_file_not_edited(file, version, options, thread_count);
      } else if (const auto live_version = find_live_version(file, version, registry);
                 live_version && !registry.has_replaced_ingest() &&
                 !std::ranges::contains(matches, live_version->checksum, get_checksum)) {
        check_file_not_edited(file, *live_version, options, thread_count);
      }
    }
    // With --store-rewritten, it is a new file, and not the growth of an earlier version at this path.
    if (may_have_live_records(previous) && !is_matched && prefix && prefix->version.path == file.input.canonical_path &&
        version.record_count > prefix->version.record_count &&
        version.first_record_checksum == prefix->version.first_record_checksum && options.stores_rewritten_files)
      return std::nullopt;
  }
  if (prefix) return prefix;
  const UntrackedFiles& untracked_files = registry.fetch_untracked_files();
  for (size_t count = 0; !untracked_files.empty() && count <= file.records.added_column_count; ++count) {
    TrackedFile view = file.make_view(count);
    if (auto version = find_untracked_prefix(view, registry, skips_stored_files, options))
      return StoredPrefix{.version = std::move(*version)};
    file.predecessor_retraction_ids = std::move(view.predecessor_retraction_ids);
  }
  return std::nullopt;
}

[[noreturn]] void refuse_partial_copy(const TrackedFile& file, const std::string& longer_name) {
  throw_error(ErrorCode::kInvalidInput,
              "{} may be an incomplete copy of {}, which starts with the same records, so nothing is stored; complete "
              "or omit it, or to store its rows anyway, {}",
              file.input.path, longer_name, kWholeFileRemedy);
}

// Requires that `longer_file` starts with the records of none of `files`.
void check_not_prefixes(std::span<const TrackedFile* const> files, const TrackedFile& longer_file,
                        const InputOptions& options) {
  const FileVersion version = longer_file.make_version("");
  auto candidates = std::views::filter(files, [&](const TrackedFile* file) {
    return may_be_start_of(*file, version) && !are_parts_of_one_table(file->input, longer_file.input);
  });
  PrefixChecksums checksums;
  for (const TrackedFile* file : candidates) checksums[file->get_complete_record_count()] = 0;
  compute_prefix_checksums(longer_file, options, checksums);
  for (const TrackedFile* file : candidates) {
    if (checksums.at(file->get_complete_record_count()) == file->get_complete_checksum())
      refuse_partial_copy(*file, longer_file.input.path);
  }
}

using FilesByPath = std::map<std::string, TrackedFile>;  // By canonical path.

// Requires that `file` is not the start of a stored file. Unless that is among `unchanged_files`, its samples decide.
void check_not_partial_copy(const TrackedFile& file, const RegistryView& registry, const FilesByPath& unchanged_files,
                            const InputOptions& options) {
  const std::vector<RegistryMatch> predecessors = list_predecessors(file, registry);
  const auto find_unchanged_file = [&](const FileVersion& version) -> const TrackedFile* {
    const auto entry = unchanged_files.find(version.path);
    const bool is_found = entry != unchanged_files.end() && entry->second.status.value().size >= version.size &&
                          hash_file_sample(version.path, version.size) == version.sample_hash;
    return is_found ? &entry->second : nullptr;
  };
  for (const RegistryMatch& match : predecessors | std::views::reverse) {
    const FileVersion& version = match.version.value();
    if (is_copy_version(version) || !may_be_start_of(file, version)) continue;
    const TrackedFile* unchanged_file = find_unchanged_file(version);
    if (unchanged_file == nullptr) refuse_partial_copy(file, "a file of " + describe_ingests(version));
    TrackedFile stored_file = *unchanged_file;
    const TrackedFile view = file.make_view(version.added_column_count);
    stored_file.records = {.added_column_count = version.added_column_count,
                           .word_count = view.records.word_count,
                           .count = version.record_count,
                           .first_checksum = version.first_record_checksum};
    check_not_prefixes(std::array{&view}, stored_file, options);
  }
}

// Returns `files` in the order in which they claim stored records: first the files that may continue the version at
// their own path, with their shorter copies. In each group, the shorter is first.
std::vector<TrackedFile*> sort_by_precedence(std::span<TrackedFile> files, const RegistryView& registry) {
  std::multimap<uint64_t, FileVersion> grown_versions;  // By the first record's checksum.
  std::set<const TrackedFile*> grown_files;
  for (const TrackedFile& file : files) {
    const RegistryMatch* previous = find_path_version(file, registry);
    if (previous == nullptr || !may_start_with(file, previous->version.value())) continue;
    grown_files.insert(&file);
    grown_versions.emplace(file.records.first_checksum, file.make_version(""));
  }
  std::vector<TrackedFile*> sorted_files = sort_by_record_count(files);
  std::ranges::stable_partition(sorted_files, [&](const TrackedFile* file) {
    const auto [begin, end] = grown_versions.equal_range(file->records.first_checksum);
    return grown_files.contains(file) ||
           std::any_of(begin, end, [&](const auto& entry) { return may_be_start_of(*file, entry.second); });
  });
  return sorted_files;
}

// Sets `stored_record_count` and `stored_checksum` of `files`, none of which has the same records as a stored file.
void find_stored_records(std::span<TrackedFile> files, RegistryView& registry, const InputOptions& options,
                         size_t thread_count, std::set<std::string>& notes) {
  // Both by the first record's checksum. Of two grown copies of one file, the longer continues the shorter.
  std::map<uint64_t, std::vector<const TrackedFile*>> unstored_files;
  std::map<uint64_t, std::vector<RegistryMatch>> grown_versions;
  std::vector<const TrackedFile*> new_files;
  RetractionIndex retractions(registry);
  for (TrackedFile* file : sort_by_precedence(files, registry)) {
    if (cancels_successor(*file, registry)) continue;
    const uint64_t first_checksum = file->records.first_checksum;
    check_not_prefixes(unstored_files[first_checksum], *file, options);
    std::vector<RegistryMatch> predecessors = list_predecessors(*file, registry);
    if (grown_versions.contains(first_checksum)) predecessors.append_range(grown_versions.at(first_checksum));
    const std::optional<StoredPrefix> prefix = find_stored_prefix(*file, predecessors, registry, retractions,
                                                                  /*skips_stored_files=*/true, options, thread_count);
    if (!prefix) {
      unstored_files[first_checksum].push_back(file);
      new_files.push_back(file);
      continue;
    }
    check_prefix_can_be_omitted(*file, *prefix);
    const FileVersion& version = prefix->version;
    file->stored_record_count = version.record_count;
    file->stored_checksum = version.checksum;
    file->stored_added_column_count = version.added_column_count;
    find_defaulted_prefix(*file, version, registry, options);
    grown_versions[first_checksum].push_back({.version = file->make_version("")});
    if (!version.path.empty() && version.path != file->input.canonical_path)
      notes.insert(format_text("the first {} records of {} are omitted, since they were stored from {}",
                               version.record_count, file->input.path, version.path));
  }
  check_first_rows_are_new(new_files, registry);
}

bool is_content_stored(const TrackedFile& file, const RegistryView& registry) {
  if (registry.find_entry(file.make_content_key()) == nullptr) return false;
  // A table that has appended the rows of one of its current files again has them twice.
  const InputFile& input = file.input;
  const RegistryMatch* match = registry.find_entry(file.make_first_record_key());
  if (input.table_directory.empty() || input.provenance.may_be_rewritten) return true;
  if (find_path_version(file, registry) != nullptr || match == nullptr ||
      !input.table_version->file_paths.contains(match->version.value().path))
    return true;
  // Another host, or other partition fields, give the same file another path key.
  return std::ranges::any_of(
      list_related_versions(file.records.make_version(), file, registry), [&](const auto& other) {
        return other.version->path == input.canonical_path && other.version->checksum == file.records.checksum;
      });
}

// Returns those of `files` that a table has appended with the rows of one of its stored, current files in another
// order. is_content_stored finds that file only by an equal first record.
std::set<const TrackedFile*> find_reordered_table_files(std::span<const TrackedFile> files, RegistryView& registry) {
  std::map<RegistryKey, std::set<uint64_t>> stored_checksums;  // By table and partition.
  std::set<const TrackedFile*> reordered_files;
  for (const TrackedFile& file : files) {
    const InputFile& input = file.input;
    if (input.table_directory.empty() || input.provenance.may_be_rewritten || file.records.count == 0 ||
        registry.find_entry(file.make_content_key()) == nullptr || find_path_version(file, registry) != nullptr ||
        registry.find_entry(file.make_first_record_key()) != nullptr)
      continue;
    const auto [entry, is_new] = stored_checksums.try_emplace(file.make_sibling(input.table_directory).make_path_key());
    if (is_new) {
      std::vector<RegistryKey> keys;
      for (const auto& path : input.table_version->file_paths) keys.push_back(file.make_sibling(path).make_path_key());
      registry.fetch_entries(keys);
      for (const RegistryKey& key : keys) {
        const RegistryMatch* match = registry.find_entry(key);
        if (may_have_live_records(match)) entry->second.insert(match->version.value().checksum);
      }
    }
    if (entry->second.contains(file.records.checksum)) reordered_files.insert(&file);
  }
  return reordered_files;
}

// A release before feature version 7, which stores no `host_hash`, may have read other values from the same bytes.
// Requires that no file has the bytes of such a version from any of their paths, as it has after a rotation.
void check_readings_unchanged(std::span<const TrackedFile> files, const RegistryView& registry,
                              const InputOptions& options) {
  std::map<uint64_t, const FileVersion*> versions;  // By `sample_hash`.
  for (const TrackedFile& file : files) {
    const RegistryMatch* match = find_path_version(file, registry);
    if (!may_have_live_records(match)) continue;
    const FileVersion& version = match->version.value();
    if (version.host_hash == 0 && version.is_size_exact && !has_same_records(file, version) &&
        !is_retracted(version, registry))
      versions.emplace(version.sample_hash, &version);
  }
  for (const TrackedFile& file : files) {
    const auto entry = versions.find(file.sample_hash);
    if (!file.status || entry == versions.end()) continue;
    const FileVersion& version = *entry->second;
    const FileRecords& records = file.get_records(version.added_column_count);
    // The hash omits the middle of a large file, which may have been edited.
    const bool has_same_bytes =
        version.size == file.status->size &&
        (version.size <= 2 * kFileSampleBytes || version.first_record_checksum != records.first_checksum);
    // With --set, the same bytes can be written to one path again for other records.
    const RegistryMatch* previous = find_path_version(file, registry);
    const bool may_be_new = !options.constants.empty() && previous != nullptr && &previous->version.value() == &version;
    const bool is_same_file = version.status_hash == file.status->hash || (has_same_bytes && !may_be_new);
    check_input(!is_same_file || version.checksum == records.checksum,
                "{} has the bytes that {} stored, but is now read with other values, so nothing is stored; {}, pass a "
                "new --batch-id with --replace to correct it, or only a new --batch-id to store it twice",
                file.input.path, describe_ingests(version),
                version.status_hash == file.status->hash ? "pass --skip-stored to skip it" : "omit it");
  }
}

// Returns whether `version` may be what `file` has grown into since it was read.
bool is_overtaken(const TrackedFile& file, const FileVersion& version) {
  return may_be_start_of(file, version) && file.has_changed();
}

// Returns the IDs of the ingests from before the registry that have stored any of `files`, by the file's content key.
std::map<RegistryKey, std::string> find_untracked_ingests(std::span<const TrackedFile> files, RegistryView& registry) {
  if (registry.get_untracked_commit_time() == 0) return {};
  std::vector<const TrackedFile*> unknown_files;
  std::vector<InputFileDigest> digests;
  for (const TrackedFile& file : files) {
    if (file.records.count == 0 || registry.find_entry(file.make_content_key()) != nullptr) continue;
    unknown_files.push_back(&file);
    digests.push_back(file.make_digest());
  }
  std::map<RegistryKey, std::string> ingest_ids;
  for (const auto& [index, stored_file] : registry.fetch_ingested_files(digests)) {
    const TrackedFile& file = *unknown_files.at(index);
    const DigestName name = parse_digest_name(stored_file.digest.name);
    const bool is_unmodified = file.status->modification_time <= registry.get_untracked_commit_time() &&
                               Path(name.path).filename() == Path(file.input.path).filename();
    if (!name.ingest_checksum && !is_unmodified) refuse_unverified_repeat(digests[index], stored_file.ingest_id);
    ingest_ids[file.make_content_key()] = stored_file.ingest_id;
  }
  return ingest_ids;
}

bool are_paths_unknown(std::span<const TrackedFile> files, RegistryView& registry) {
  const std::vector<RegistryKey> keys(std::from_range, files | std::views::transform(&TrackedFile::make_path_key));
  registry.fetch_entries(keys);
  return std::ranges::none_of(keys, [&](const RegistryKey& key) { return registry.find_entry(key) != nullptr; });
}

void fetch_content_entries(std::span<const TrackedFile> files, RegistryView& registry) {
  registry.fetch_entries(files | std::views::transform(&TrackedFile::make_content_key) |
                         std::ranges::to<std::vector>());
}

// `view` of `file` has the records of a stored file. If that still exists, they must be equal in the added columns too.
void check_added_columns_match(const TrackedFile& file, const TrackedFile& view, const RegistryView& registry,
                               const InputOptions& options, size_t thread_count) {
  for (const auto& [version, is_undone] : list_predecessors(view, registry)) {
    const std::string& path = version.value().path;
    if (version->checksum != view.records.checksum || path == file.input.canonical_path ||
        !is_local_version(*version, file, path) || !is_unchanged_at_own_path(*version))
      continue;
    InputFile input = file.input;
    input.path = input.canonical_path = path;
    TrackedFile original(std::move(input), file.is_retraction());
    DigestingReader reader(options, {&original, 1});
    reader.read_new_records(thread_count, [&](Block& block) { return reader.compute_checksums(block); });
    check_input(original.records.checksum == file.records.checksum,
                "{} differs from the stored file {} only in columns that were added since, so nothing is stored; omit "
                "it, or if it is another file, {}",
                file.input.path, path, kWholeFileRemedy);
    return;
  }
}

// Replaces each of `files` that was stored before a column was added by its view of that time.
void select_stored_views(std::span<TrackedFile> files, RegistryView& registry, const InputOptions& options,
                         size_t thread_count) {
  const std::vector<TrackedFile> views = list_earlier_views(files);
  fetch_content_entries(views, registry);
  const auto untracked_ingest_ids = find_untracked_ingests(views, registry);
  for (TrackedFile& file : files) {
    if (is_content_stored(file, registry)) continue;
    for (const TrackedFile& view : file.list_earlier_views() | std::views::reverse) {
      if (!is_content_stored(view, registry) && !untracked_ingest_ids.contains(view.make_content_key())) continue;
      if (!find_reordered_table_files({&view, 1}, registry).empty()) break;
      check_added_columns_match(file, view, registry, options, thread_count);
      file = view;
      break;
    }
  }
}

// Requires that the registry would know it if records of `file` were stored from another file.
void check_registry_covers(const TrackedFile& file, const RegistryView& registry) {
  const int64_t untracked_time = registry.get_untracked_commit_time();
  check_input(
      !registry.has_forgotten_ingests() || untracked_time == 0 || file.status->modification_time > untracked_time,
      "cannot verify whether {} is stored, since the dataset has forgotten the files of some batches that may be "
      "newer than it; omit the file, or if it is not stored, ingest it alone without --skip-stored",
      file.input.path);
  if (may_have_unknown_sources(file, registry)) refuse_moved_rows(file);
}

// Returns the entries of the stored `files` that `registry` lacks, and a note for each that is at a new path.
SkippedFiles describe_skipped_files(std::span<const TrackedFile> files, RegistryView& registry) {
  const std::map<size_t, IngestedFile> originals = registry.fetch_ingested_files(
      std::vector(std::from_range, files | std::views::transform(&TrackedFile::make_digest)));
  RegistryUpdate update(registry);
  SkippedFiles skipped;
  for (const auto& [index, file] : std::views::enumerate(files)) {
    const auto original = originals.find(index);
    const FileVersion version{.ingest_id = original == originals.end() ? "" : original->second.ingest_id};
    update.add_skipped_file(file, version.ingest_id);
    const RegistryMatch* previous = find_path_version(file, registry);
    if (file.records.count == 0 || (previous != nullptr && has_same_records(file, previous->version.value()))) continue;
    skipped.notes.insert(format_text(
        "{} is skipped, since {} stored the same {} records; if they were removed since, or if it is another file, {}",
        file.input.path, describe_ingests(version), file.records.count, kWholeFileRemedy));
  }
  skipped.entries = update.take_entries();
  return skipped;
}

}  // namespace

SkippedFiles remove_stored_files(std::vector<TrackedFile>& files, RegistryView& registry, InputOptions options,
                                 size_t thread_count, const FileReader& read_new_files) {
  for (const TrackedFile& file : files) {
    check_input(file.status.has_value(), "--skip-stored cannot read {} twice; write it to a file, and ingest that",
                file.input.path == "-" ? "stdin" : file.input.path);
  }
  registry.fetch_entries(files | std::views::transform(&TrackedFile::make_status_key) | std::ranges::to<std::vector>());
  const auto is_unchanged = [&](const TrackedFile& file) {
    return registry.find_entry(file.make_status_key()) != nullptr;
  };
  FilesByPath unchanged_files;
  const auto unchanged = std::ranges::stable_partition(files, std::not_fn(is_unchanged));
  for (TrackedFile& file : unchanged) unchanged_files.emplace(auto(file.input.canonical_path), std::move(file));
  files.erase(unchanged.begin(), unchanged.end());
  if (files.empty()) return {};

  sample_files(files);
  evaluate_failpoint("ingest.before_first_read");
  DigestingReader reader(options, files);
  if (read_new_files && are_paths_unknown(files, registry)) {
    read_new_files(reader);
  } else {
    reader.read_new_records(thread_count, [&](Block& block) { return reader.compute_checksums(block); });
  }
  options = reader.fix_schema(std::move(options));
  // In this order, a file that another ingest stores meanwhile cannot appear to have grown from its own version.
  fetch_versions(files, registry);
  fetch_content_entries(files, registry);
  exempt_initial_versions(files, registry);
  const std::set<const TrackedFile*> reinserted_files = find_files_with_stored_sources(files, registry, options);
  for (TrackedFile& file : files) file.input.provenance.may_be_rewritten |= reinserted_files.contains(&file);
  select_stored_views(files, registry, options, thread_count);
  std::vector<const TrackedFile*> reloaded_files;
  for (const TrackedFile* file : reinserted_files) {
    if (is_content_stored(*file, registry) && find_path_version(*file, registry) == nullptr)
      reloaded_files.push_back(file);
  }
  check_reloaded_copies(reloaded_files, registry);
  const std::map<RegistryKey, std::string> untracked_ingest_ids = find_untracked_ingests(files, registry);
  const std::set<const TrackedFile*> reordered_files = find_reordered_table_files(files, registry);
  const auto has_new_content = [&](const TrackedFile& file) {
    return file.records.count > 0 && (!is_content_stored(file, registry) || reordered_files.contains(&file)) &&
           !untracked_ingest_ids.contains(file.make_content_key());
  };
  if (std::ranges::any_of(reinserted_files, [&](const TrackedFile* file) { return has_new_content(*file); })) {
    std::vector<const TrackedFile*> unstored_files;
    for (const TrackedFile& file : files) {
      if (has_new_content(file)) unstored_files.push_back(&file);
    }
    check_files_not_reloaded(unstored_files, registry, options);
  }

  std::map<RegistryKey, size_t> first_indexes;  // In `new_files`, by content.
  std::vector<TrackedFile> new_files;
  std::vector<TrackedFile> stored_files;
  for (TrackedFile& file : files) {
    const RegistryKey key = file.make_content_key();
    if (!has_new_content(file)) {
      unchanged_files.emplace(file.input.canonical_path, file);
      stored_files.push_back(std::move(file));
    } else if (const auto [first, is_new] = first_indexes.try_emplace(key, new_files.size());
               is_new || are_parts_of_one_table(file.input, new_files[first->second].input)) {
      check_registry_covers(file, registry);
      new_files.push_back(std::move(file));
    } else {
      new_files[first->second].copies.push_back(std::move(file));
    }
  }
  SkippedFiles skipped = describe_skipped_files(stored_files, registry);
  files = std::move(new_files);
  std::erase_if(files, [&](const TrackedFile& file) {
    return std::ranges::any_of(list_predecessors(file, registry),
                               [&](const RegistryMatch& match) { return is_overtaken(file, match.version.value()); });
  });
  for (const TrackedFile& file : files) {
    check_not_partial_copy(file, registry, unchanged_files, options);
    for (const TrackedFile& copy : file.copies)
      skipped.notes.insert(format_text("{} is skipped, since it has the same {} records as {}", copy.input.path,
                                       copy.records.count, file.input.path));
  }
  check_retractions_match_schema(files, registry, options.schema.value());
  find_predecessor_retractions(files, registry);
  fetch_removed_histories(files, registry);
  check_readings_unchanged(files, registry, options);
  find_stored_records(files, registry, options, thread_count, skipped.notes);
  return skipped;
}

void check_files_not_grown(std::span<TrackedFile> files, RegistryView& registry, const InputOptions& options,
                           size_t thread_count) {
  fetch_versions(files, registry);
  check_retractions_match_schema(files, registry, options.schema.value());
  find_predecessor_retractions(files, registry);
  fetch_removed_histories(files, registry);
  check_readings_unchanged(files, registry, options);
  exempt_initial_versions(files, registry);
  const std::set<const TrackedFile*> reinserted_files = find_files_with_stored_sources(files, registry, options);
  std::vector<const TrackedFile*> new_files;
  RetractionIndex retractions(registry);
  for (TrackedFile& file : files) {
    if (!file.status || file.records.count == 0 || cancels_successor(file, registry)) continue;
    // A retraction or a replacement is meant for a dataset that has the table's rows.
    const bool adds_rows = !file.is_retraction() && !registry.has_replaced_ingest();
    const bool may_be_stored =
        reinserted_files.contains(&file) || (adds_rows && may_have_unknown_sources(file, registry));
    const RegistryMatch* previous = find_path_version(file, registry);
    // A RESTORE can add a file of a replaced batch again, whose rows the replacement has.
    const bool is_restored = adds_rows && reinserted_files.contains(&file) && !may_have_live_records(previous);
    if ((may_be_stored && previous == nullptr) || is_restored) refuse_moved_rows(file);
    std::vector<RegistryMatch> predecessors = list_predecessors(file, registry);
    for (const auto& [version, is_undone] : predecessors) {
      check_input(!is_overtaken(file, version.value()),
                  "{} changed during this ingest, and {} may have stored its records, so nothing is stored; pass "
                  "--skip-stored to store only the new records",
                  file.input.path, describe_ingests(*version));
    }
    // A file that has not grown is left to the leader, which refuses it if a remembered ingest has its records.
    std::erase_if(predecessors, [&](const RegistryMatch& match) {
      const FileVersion& version = match.version.value();
      const bool has_same_length = version.record_count == file.records.count && version.size == file.status->size;
      return (!version.is_appended || is_copy_version(version)) && (has_same_length || has_same_records(file, version));
    });
    const std::optional<StoredPrefix> prefix = find_stored_prefix(file, predecessors, registry, retractions,
                                                                  /*skips_stored_files=*/false, options, thread_count);
    // Two files can start with the same row.
    if (!prefix || prefix->is_removed() || (prefix->version.record_count == 1 && prefix->may_be_of_other_file)) {
      new_files.push_back(&file);
      continue;
    }
    check_prefix_can_be_omitted(file, *prefix);
    throw_error(ErrorCode::kInvalidInput,
                "{} has grown: its first {} records were stored by {}, so nothing is stored; if {}, ingest it alone "
                "with a new --batch-id, which stores all its records, and otherwise pass --skip-stored, which stores "
                "only the last {}",
                file.input.path, prefix->version.record_count, describe_ingests(prefix->version),
                file.is_retraction() ? "those retractions were undone or their records were stored again"
                                     : "all those batches were undone or retracted",
                file.records.count - prefix->version.record_count);
  }
  check_first_rows_are_new(new_files, registry);
}

void check_batch_not_forgotten(std::span<TrackedFile> files, RegistryView& registry, const std::string& ingest_id) {
  fetch_versions(files, registry, /*includes_history=*/false);
  find_predecessor_retractions(files, registry);
  if (!registry.has_forgotten_ingests()) return;
  for (const TrackedFile& file : files) {
    for (const auto& [version, is_undone] : list_predecessors(file, registry)) {
      if (version.value().ingest_id != ingest_id || is_undone || !has_same_records(file, *version)) continue;
      const InputFileDigest digest = file.make_view(version->added_column_count).make_digest();
      check_input(
          !registry.fetch_ingested_files({&digest, 1}).empty(),
          "{} was stored by batch \"{}\", whose ID is beyond the retention limits, so nothing is stored; pass "
          "--skip-stored instead of --batch-id to store only new files, or another --batch-id to store it twice",
          file.input.path, ingest_id);
      return;  // The leader remembers the ID, and compares the records.
    }
  }
}

void find_repeated_versions(std::span<TrackedFile> files, const RegistryView& registry, const InputOptions& options) {
  for (TrackedFile& file : files) {
    file.repeated_checksum = 0;
    const RegistryMatch* previous = find_path_version(file, registry);
    if (!may_have_live_records(previous) || file.has_changed()) continue;
    const FileVersion& version = previous->version.value();
    if (version.record_count >= file.records.count || version.added_column_count > file.records.added_column_count ||
        !may_start_with(file, version))
      continue;
    PrefixChecksums checksums = {{version.record_count, 0}};
    compute_prefix_checksums(file.make_view(version.added_column_count), options, checksums);
    if (checksums.at(version.record_count) == version.checksum) file.repeated_checksum = version.checksum;
  }
}

std::vector<RegistryEntry> list_new_entries(std::span<TrackedFile> files, const RegistryView& registry,
                                            const std::string& ingest_id, bool is_selection) {
  RegistryUpdate update(registry);
  update.reserve_entries(6 * files.size());  // A reallocation would hold the entries twice.
  update.add_entries(list_retraction_entries(files, registry, ingest_id));
  update.add_entries(list_range_entries(files));
  update.add_entries(list_initial_version_entries(files, registry));
  update.add_entries(list_removal_entries(files, registry, ingest_id));
  std::set<uint32_t> text_sizes;
  for (const TrackedFile* file : sort_by_record_count(files)) {
    update.add_stored_file(*file, ingest_id);
    const std::string& text = file->unterminated_text;
    if (text.empty()) continue;
    update.add_entries({{file->make_text_key(text), file->make_version(ingest_id)}});
    text_sizes.insert(text.size());
  }
  if (!text_sizes.empty()) {
    if (const RegistryMatch* match = registry.find_entry(make_text_sizes_key()))
      text_sizes.insert_range(match->version.value().record_samples);
    update.add_entries(
        {{make_text_sizes_key(), FileVersion{.record_samples = {text_sizes.begin(), text_sizes.end()}}}});
  }
  if (is_selection && files.size() > 1) update.add_entries({make_selection_entry(files, ingest_id)});
  return update.take_entries();
}

}  // namespace tercet
