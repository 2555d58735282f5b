#include "cli/files/stored_files.h"

#include <ranges>

#include "base/failpoint.h"
#include "catalog/digest_name.h"
#include "cli/files/file_comparison.h"
#include "cli/files/ingest_digests.h"
#include "cli/files/retractions.h"

namespace tercet {
namespace {

std::vector<TrackedFile> list_earlier_views(std::span<const TrackedFile> files) {
  return files | std::views::transform(&TrackedFile::list_earlier_views) | std::views::join |
         std::ranges::to<std::vector>();
}

void fetch_view_versions(std::span<const TrackedFile> files, RegistryView& registry) {
  std::vector<RegistryKey> keys = {make_text_sizes_key()};
  std::set<RegistryKey> retraction_keys;
  for (const TrackedFile& file : files) {
    if (file.status) keys.push_back(file.make_path_key());
    if (file.status && file.records.count > 0) keys.push_back(file.make_first_record_key());
    retraction_keys.insert_range(list_retraction_keys(file.records));
  }
  keys.append_range(retraction_keys);
  registry.fetch_entries(keys);
  keys.clear();
  for (const TrackedFile& file : files) {
    if (registry.find_entry(file.make_first_record_key()) != nullptr) keys.append_range(file.list_sample_keys());
  }
  registry.fetch_entries(keys);
}

void fetch_versions(std::span<const TrackedFile> files, RegistryView& registry) {
  evaluate_failpoint("ingest.before_version_lookup");
  fetch_view_versions(files, registry);
  if (const auto views = list_earlier_views(files); !views.empty()) fetch_view_versions(views, registry);
}

// Returns whether a longer file may be a second one, rather than what `version` has grown into.
bool is_unchanged_at_own_path(const FileVersion& version) {
  const std::optional<FileStatus> status = read_file_status(version.path);
  return status && status->hash == version.status_hash && !version.is_appended;
}

// Returns the stored files from which `file` may have grown: the one at its path, and those that start as it does.
std::vector<RegistryMatch> list_predecessors(const TrackedFile& file, const RegistryView& registry) {
  std::vector<RegistryMatch> matches;
  if (!file.input.table_directory.empty()) return matches;  // Such a file is immutable.
  const auto add_matches = [&](const RegistryKey& key) {
    const RegistryMatch* match = registry.find_entry(key);
    // A version has a later schema only if this ingest's is outdated, which the leader notices.
    if (match == nullptr || match->version.value().added_column_count > file.records.added_column_count) return false;
    matches.push_back(*match);
    const RegistryMatch* stored_match = registry.find_stored_entry(key);
    if (stored_match != nullptr && stored_match != match) matches.push_back(*stored_match);
    return true;
  };
  const auto add_similar_files = [&](const TrackedFile& view) {
    if (add_matches(view.make_first_record_key())) std::ranges::for_each(view.list_sample_keys(), add_matches);
  };
  add_matches(file.make_path_key());
  add_similar_files(file);
  std::ranges::for_each(file.list_earlier_views(), add_similar_files);
  return matches;
}

// Fetches the retractions of `files` and of their predecessors, and sets `predecessor_retraction_ids`.
void find_predecessor_retractions(std::span<TrackedFile> files, RegistryView& registry) {
  for (const auto chunk : files | std::views::chunk(kMaxRegistryRequestSize)) {
    std::vector<FileVersion> versions;
    for (const TrackedFile& file : chunk) {
      for (size_t count = 0; count <= file.records.added_column_count; ++count)
        versions.push_back(file.get_records(count).make_version());
      for (const auto& [version, is_undone] : list_predecessors(file, registry)) versions.push_back(version.value());
    }
    fetch_retractions(versions, registry);
  }
  for (TrackedFile& file : files) {
    file.predecessor_retraction_ids.clear();
    for (const auto& [version, is_undone] : list_predecessors(file, registry))
      file.predecessor_retraction_ids.insert_range(list_retraction_ids(version.value(), registry));
  }
}

bool is_retracted(const FileVersion& version, const RegistryView& registry) {
  return !list_retraction_ids(version, registry).empty();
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

// For a `file` that starts with no file of the registry. Returns an untracked file with which it starts.
std::optional<RegistryMatch> check_unmatched_file(TrackedFile& file, RegistryView& registry, bool skips_stored_files,
                                                  const InputOptions& options, size_t thread_count) {
  const RegistryMatch* match = registry.find_entry(file.make_path_key());
  if (may_have_live_records(match) && !has_same_records(file, *match->version) &&
      !is_retracted(*match->version, registry))
    check_file_not_edited(file, *match->version, options, thread_count);
  const UntrackedFiles& untracked_files = registry.fetch_untracked_files();
  for (size_t count = 0; !untracked_files.empty() && count <= file.records.added_column_count; ++count) {
    TrackedFile view = file.make_view(count);
    if (auto prefix = find_untracked_prefix(view, registry, skips_stored_files, options)) return prefix;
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

using FilesByStatus = std::map<uint64_t, TrackedFile>;  // By FileStatus::hash.

// Requires that `file` is not the start of a stored file. Unless that is among `unchanged_files`, its samples decide.
void check_not_partial_copy(const TrackedFile& file, const RegistryView& registry, const FilesByStatus& unchanged_files,
                            const InputOptions& options) {
  for (const RegistryMatch& match : list_predecessors(file, registry)) {
    const FileVersion& version = match.version.value();
    if (!may_be_start_of(file, version)) continue;
    if (!unchanged_files.contains(version.status_hash))
      refuse_partial_copy(file, "a file of " + describe_ingests(version));
    TrackedFile stored_file = unchanged_files.at(version.status_hash);
    const TrackedFile view = file.make_view(version.added_column_count);
    stored_file.records = {.added_column_count = version.added_column_count,
                           .word_count = view.records.word_count,
                           .count = version.record_count,
                           .first_checksum = version.first_record_checksum};
    check_not_prefixes(std::array{&view}, stored_file, options);
  }
}

// Sets `stored_record_count` and `stored_checksum` of `files`, none of which has the same records as a stored file.
void find_stored_records(std::span<TrackedFile> files, RegistryView& registry, const InputOptions& options,
                         size_t thread_count) {
  std::map<uint64_t, std::vector<const TrackedFile*>> unstored_files;  // By the first record's checksum.
  std::vector<const TrackedFile*> new_files;
  // Of two grown copies of one file, the longer continues the shorter.
  for (TrackedFile* file : sort_by_record_count(files)) {
    if (cancels_successor(*file, registry)) continue;
    std::vector<const TrackedFile*>& shorter_files = unstored_files[file->records.first_checksum];
    check_not_prefixes(shorter_files, *file, options);
    std::optional<RegistryMatch> prefix = find_stored_prefix(*file, list_predecessors(*file, registry), options);
    if (!prefix) prefix = check_unmatched_file(*file, registry, /*skips_stored_files=*/true, options, thread_count);
    if (!prefix) {
      shorter_files.push_back(file);
      new_files.push_back(file);
      continue;
    }
    if (!prefix->is_undone && is_retracted(prefix->version.value(), registry))
      refuse_retracted_prefix(*file, *prefix->version);
    if (is_unchanged_at_own_path(prefix->version.value()))
      refuse_longer_file(*file, *prefix->version, prefix->version->path);
    file->stored_record_count = prefix->version->record_count;
    file->stored_checksum = prefix->version->checksum;
    file->stored_added_column_count = prefix->version->added_column_count;
    const FileVersion version = file->make_version("");
    for (const RegistryKey& key : {file->make_first_record_key(), make_sample_key(version)})
      registry.assume_entry({key, version});
  }
  check_first_rows_are_new(new_files, registry);
}

bool is_content_stored(const TrackedFile& file, const RegistryView& registry) {
  if (registry.find_entry(file.make_content_key()) == nullptr) return false;
  // A table that has appended the rows of one of its files again has them twice.
  const InputFile& input = file.input;
  const RegistryMatch* match = registry.find_entry(file.make_first_record_key());
  return input.table_directory.empty() || input.may_be_rewritten ||
         registry.find_entry(file.make_path_key()) != nullptr || match == nullptr ||
         !match->version.value().path.starts_with(input.table_directory + '/');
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

// Replaces each of `files` that was stored before a column was added by its view of that time.
void select_stored_views(std::span<TrackedFile> files, RegistryView& registry) {
  const std::vector<TrackedFile> views = list_earlier_views(files);
  fetch_content_entries(views, registry);
  const auto untracked_ingest_ids = find_untracked_ingests(views, registry);
  for (TrackedFile& file : files) {
    for (const TrackedFile& view : file.list_earlier_views()) {
      if (is_content_stored(view, registry) || untracked_ingest_ids.contains(view.make_content_key())) file = view;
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
  check_input(!file.input.may_be_rewritten || registry.get_position().created_sequence == 0,
              "cannot verify which records of {} are stored, since its Delta Lake table may have moved them from other "
              "files; ingest the table into a new dataset",
              file.input.path);
}

// Appends the entries of the stored `file` that `registry` lacks.
void add_missing_entries(const TrackedFile& file, const std::string& ingest_id, RegistryView& registry,
                         std::map<RegistryKey, RegistryEntry>& entries) {
  for (RegistryEntry& entry : file.make_entries(ingest_id)) {
    const RegistryMatch* match = registry.find_entry(entry.key);
    if (match != nullptr && !match->version) continue;
    // A version with the same first record may be a longer one of this file.
    if (match != nullptr && match->version->first_record_checksum == file.records.first_checksum) {
      entry.version = match->version;
      // Once a file has a copy, either can grow while the other stays unchanged.
      const std::string path = std::exchange(entry.version->path, "");
      if (path.empty() || path == file.input.canonical_path || entry.version->checksum != file.records.checksum ||
          !file.input.table_directory.empty())
        continue;
    }
    registry.assume_entry(entry);
    entries[entry.key] = entry;
  }
}

}  // namespace

std::vector<RegistryEntry> remove_stored_files(std::vector<TrackedFile>& files, RegistryView& registry,
                                               const InputOptions& options, size_t thread_count,
                                               const FileReader& read_new_files) {
  for (const TrackedFile& file : files) {
    check_input(file.status.has_value(), "--skip-stored cannot read {} twice; write it to a file, and ingest that",
                file.input.path == "-" ? "stdin" : file.input.path);
  }
  registry.fetch_entries(files | std::views::transform(&TrackedFile::make_status_key) | std::ranges::to<std::vector>());
  const auto is_unchanged = [&](const TrackedFile& file) {
    return registry.find_entry(file.make_status_key()) != nullptr;
  };
  FilesByStatus unchanged_files;
  const auto unchanged = std::ranges::stable_partition(files, std::not_fn(is_unchanged));
  for (TrackedFile& file : unchanged) unchanged_files.emplace(auto(file.status.value().hash), std::move(file));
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
  fetch_content_entries(files, registry);
  fetch_versions(files, registry);
  select_stored_views(files, registry);
  const std::map<RegistryKey, std::string> untracked_ingest_ids = find_untracked_ingests(files, registry);
  // This precedes the entries that the loop assumes.
  std::vector<bool> are_stored;
  are_stored.reserve(files.size());
  for (const TrackedFile& file : files)
    are_stored.push_back(file.records.count == 0 || is_content_stored(file, registry));

  std::map<RegistryKey, RegistryEntry> entries;
  std::map<RegistryKey, size_t> first_indexes;  // In `new_files`, by content.
  std::vector<TrackedFile> new_files;
  for (const auto& [file, is_stored] : std::views::zip(files, are_stored)) {
    const RegistryKey key = file.make_content_key();
    if (is_stored) {
      unchanged_files.emplace(file.status.value().hash, file);
      add_missing_entries(file, "", registry, entries);
    } else if (untracked_ingest_ids.contains(key)) {
      add_missing_entries(file, untracked_ingest_ids.at(key), registry, entries);
    } else if (const auto [first, is_new] = first_indexes.try_emplace(key, new_files.size());
               is_new || are_parts_of_one_table(file.input, new_files[first->second].input)) {
      check_registry_covers(file, registry);
      new_files.push_back(file);
    } else {
      new_files[first->second].copies.push_back(file);
    }
  }
  files = std::move(new_files);
  std::erase_if(files, [&](const TrackedFile& file) {
    return std::ranges::any_of(list_predecessors(file, registry),
                               [&](const RegistryMatch& match) { return is_overtaken(file, match.version.value()); });
  });
  for (const TrackedFile& file : files) check_not_partial_copy(file, registry, unchanged_files, options);
  find_predecessor_retractions(files, registry);
  find_stored_records(files, registry, options, thread_count);
  return entries | std::views::values | std::ranges::to<std::vector>();
}

void check_files_not_grown(std::span<TrackedFile> files, RegistryView& registry, const InputOptions& options,
                           size_t thread_count) {
  fetch_versions(files, registry);
  find_predecessor_retractions(files, registry);
  std::vector<const TrackedFile*> new_files;
  for (TrackedFile& file : files) {
    if (!file.status || file.records.count == 0 || cancels_successor(file, registry)) continue;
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
      if (version.record_count == 1 && is_unchanged_at_own_path(version)) return true;  // Two files can start alike.
      if (is_retracted(version, registry)) return true;
      const bool has_same_length = version.record_count == file.records.count && version.size == file.status->size;
      return !version.is_appended && (match.is_undone || has_same_length || has_same_records(file, version));
    });
    std::optional<RegistryMatch> prefix = find_stored_prefix(file, std::move(predecessors), options);
    if (!prefix) prefix = check_unmatched_file(file, registry, /*skips_stored_files=*/false, options, thread_count);
    if (prefix) {
      if (is_unchanged_at_own_path(prefix->version.value()))
        refuse_longer_file(file, *prefix->version, prefix->version->path);
      throw_error(ErrorCode::kInvalidInput,
                  "{} has grown: its first {} records were stored by {}, so nothing is stored; if {}, ingest it alone "
                  "with a new --batch-id, which stores all its records, and otherwise pass --skip-stored, which stores "
                  "only the last {}",
                  file.input.path, prefix->version->record_count, describe_ingests(*prefix->version),
                  file.is_retraction() ? "those retractions were undone or their records were stored again"
                                       : "all those batches were undone or retracted",
                  file.records.count - prefix->version->record_count);
    }
    new_files.push_back(&file);
  }
  check_first_rows_are_new(new_files, registry);
}

void mark_grown_files(std::span<TrackedFile> files, RegistryView& registry) {
  fetch_versions(files, registry);
  find_predecessor_retractions(files, registry);
  for (TrackedFile& file : files) {
    file.may_have_grown = std::ranges::any_of(list_predecessors(file, registry), [&](const RegistryMatch& match) {
      const FileVersion& version = match.version.value();
      return version.first_record_checksum == file.get_records(version.added_column_count).first_checksum &&
             !is_unchanged_at_own_path(version) && !is_retracted(version, registry) &&
             (version.is_appended || (!match.is_undone && version.record_count < file.records.count));
    });
  }
}

std::vector<RegistryEntry> list_new_entries(std::span<TrackedFile> files, const RegistryView& registry,
                                            const std::string& ingest_id) {
  std::vector<RegistryEntry> entries = list_retraction_entries(files, registry, ingest_id);
  // A reallocation would be the client's memory peak. Unused capacity is never touched.
  constexpr size_t kMaxEntriesPerFile = 6;
  entries.reserve(entries.size() + kMaxEntriesPerFile * files.size());
  std::map<RegistryKey, FileVersion> latest_versions;  // By first record.
  std::set<uint32_t> text_sizes;
  for (const TrackedFile* file : sort_by_record_count(files)) {
    entries.append_range(file->make_entries(ingest_id));
    if (!file->status || file->records.count == 0) continue;
    const auto [key, version] = entries.back();
    if (const RegistryMatch* match = registry.find_stored_entry(key))
      latest_versions.try_emplace(key, match->version.value());
    FileVersion replaced = std::exchange(latest_versions[key], version.value());
    if (replaced.record_count > 0 && replaced.checksum != file->stored_checksum &&
        replaced.checksum != version->checksum)
      entries.push_back({make_sample_key(replaced), std::move(replaced)});
    const std::string& text = file->unterminated_text;
    if (text.empty()) continue;
    entries.push_back({file->make_text_key(text), version});
    text_sizes.insert(text.size());
  }
  if (text_sizes.empty()) return entries;
  if (const RegistryMatch* match = registry.find_entry(make_text_sizes_key()))
    text_sizes.insert_range(match->version.value().record_samples);
  entries.push_back({make_text_sizes_key(), FileVersion{.record_samples = {text_sizes.begin(), text_sizes.end()}}});
  return entries;
}

}  // namespace tercet
