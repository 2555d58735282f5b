#include "cli/files/stored_files.h"

#include <ranges>

#include "base/failpoint.h"
#include "catalog/digest_name.h"
#include "cli/files/file_comparison.h"
#include "cli/files/ingest_digests.h"

namespace tercet {
namespace {

void fetch_versions(std::span<const TrackedFile> files, RegistryView& registry) {
  std::vector<RegistryKey> keys;
  for (const TrackedFile& file : files) {
    if (file.status) keys.push_back(file.make_path_key());
    if (file.status && file.records.count > 0) keys.push_back(file.make_first_record_key());
  }
  evaluate_failpoint("ingest.before_version_lookup");
  registry.fetch_entries(keys);
}

// Returns the stored files from which `file` may have grown: the one at its path, and one that may have been rotated.
std::vector<RegistryMatch> list_predecessors(const TrackedFile& file, const RegistryView& registry) {
  std::vector<RegistryMatch> matches;
  if (!file.input.table_directory.empty()) return matches;  // Such a file is immutable.
  if (const RegistryMatch* match = registry.find_entry(file.make_path_key())) matches.push_back(*match);
  if (const RegistryMatch* match = registry.find_entry(file.make_first_record_key())) {
    // A file that is still unchanged at its own path has not grown into another.
    const std::optional<FileStatus> status = read_file_status(match->version.value().path);
    if (!status || status->hash != match->version->status_hash || match->version->is_appended)
      matches.push_back(*match);
  }
  return matches;
}

// Returns the versions that other files have replaced at the paths of `files`, as a rotation does.
std::vector<RegistryMatch> list_replaced_versions(std::span<const TrackedFile> files, const RegistryView& registry) {
  std::vector<RegistryMatch> matches;
  for (const TrackedFile& file : files) {
    const RegistryMatch* match = registry.find_entry(file.make_path_key());
    if (match != nullptr && !may_start_with(file, match->version.value())) matches.push_back(*match);
  }
  return matches;
}

[[noreturn]] void refuse_partial_copy(const TrackedFile& file, const std::string& longer_name) {
  throw_error(ErrorCode::kInvalidInput,
              "{} may be an incomplete copy of {}, which starts with the same records, so nothing is stored; complete "
              "or omit it, "
              "or to store its rows anyway, ingest it alone with a new --batch-id and without --skip-stored",
              file.input.path, longer_name);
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
  if (!file.input.table_directory.empty()) return;
  for (const RegistryKey& key : {file.make_path_key(), file.make_first_record_key()}) {
    const RegistryMatch* match = registry.find_entry(key);
    if (match == nullptr) continue;
    const FileVersion& version = match->version.value();
    if (!may_be_start_of(file, version)) continue;
    if (!unchanged_files.contains(version.status_hash))
      refuse_partial_copy(file, "a file of " + describe_ingests(version));
    TrackedFile stored_file = unchanged_files.at(version.status_hash);
    stored_file.records = {.count = version.record_count, .first_checksum = version.first_record_checksum};
    check_not_prefixes(std::array{&file}, stored_file, options);
  }
}

// Sets `stored_record_count` and `stored_checksum` of `files`, none of which has the same records as a stored file.
void find_stored_records(std::span<TrackedFile> files, std::span<const RegistryMatch> replaced_versions,
                         RegistryView& registry, const InputOptions& options, size_t thread_count) {
  std::map<uint64_t, std::vector<const TrackedFile*>> unstored_files;  // By the first record's checksum.
  // Of two grown copies of one file, the longer continues the shorter.
  for (TrackedFile* file : sort_by_record_count(files)) {
    std::vector<const TrackedFile*>& shorter_files = unstored_files[file->records.first_checksum];
    check_not_prefixes(shorter_files, *file, options);
    std::vector<RegistryMatch> predecessors = list_predecessors(*file, registry);
    std::ranges::copy_if(replaced_versions, std::back_inserter(predecessors),
                         [&](const RegistryMatch& match) { return may_start_with(*file, match.version.value()); });
    const std::optional<RegistryMatch> prefix = find_stored_prefix(*file, std::move(predecessors), options);
    if (!prefix) {
      if (const RegistryMatch* match = registry.find_entry(file->make_path_key()))
        check_rows_not_inserted(*file, match->version.value(), options, thread_count);
      shorter_files.push_back(file);
      continue;
    }
    file->stored_record_count = prefix->version->record_count;
    file->stored_checksum = prefix->version->checksum;
    registry.assume_entry({file->make_first_record_key(), file->make_version("")});
  }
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

// Requires that the registry would know it if records of `file` were stored from another file.
void check_registry_covers(const TrackedFile& file, const RegistryView& registry) {
  check_input(
      !registry.has_forgotten_ingests() || registry.get_untracked_commit_time() == 0 ||
          file.status->modification_time > registry.get_untracked_commit_time(),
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
                                               const InputOptions& options, size_t thread_count) {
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
  reader.read_new_records(thread_count, [&](Block& block) { return reader.compute_checksums(block); });
  registry.fetch_entries(files | std::views::transform(&TrackedFile::make_content_key) |
                         std::ranges::to<std::vector>());
  fetch_versions(files, registry);
  const std::map<RegistryKey, std::string> untracked_ingest_ids = find_untracked_ingests(files, registry);
  const std::vector<RegistryMatch> replaced_versions = list_replaced_versions(files, registry);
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
  find_stored_records(files, replaced_versions, registry, options, thread_count);
  return entries | std::views::values | std::ranges::to<std::vector>();
}

void check_files_not_grown(std::span<const TrackedFile> files, RegistryView& registry, const InputOptions& options,
                           size_t thread_count) {
  fetch_versions(files, registry);
  for (const TrackedFile& file : files) {
    if (!file.status || file.records.count == 0) continue;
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
      return !version.is_appended && (match.is_undone || has_same_length || version.checksum == file.records.checksum);
    });
    if (const std::optional<RegistryMatch> prefix = find_stored_prefix(file, std::move(predecessors), options)) {
      throw_error(
          ErrorCode::kInvalidInput,
          "{} has grown: its first {} records were stored by {}, so nothing is stored; pass --skip-stored to "
          "store only the new records{}",
          file.input.path, prefix->version->record_count, describe_ingests(*prefix->version),
          prefix->is_undone ? ", or if all those batches were undone, ingest it alone with a new --batch-id" : "");
    }
    const RegistryMatch* match = registry.find_entry(file.make_path_key());
    if (match != nullptr && (!match->is_undone || match->version.value().is_appended))
      check_rows_not_inserted(file, match->version.value(), options, thread_count);
  }
}

void mark_grown_files(std::span<TrackedFile> files, RegistryView& registry) {
  fetch_versions(files, registry);
  for (TrackedFile& file : files) {
    file.may_have_grown = std::ranges::any_of(list_predecessors(file, registry), [&](const RegistryMatch& match) {
      const FileVersion& version = match.version.value();
      return version.first_record_checksum == file.records.first_checksum &&
             (version.is_appended || (!match.is_undone && version.record_count < file.records.count));
    });
  }
}

}  // namespace tercet
