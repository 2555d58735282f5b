#include "cli/files/stored_files.h"

#include <ranges>

#include "base/failpoint.h"
#include "catalog/digest_name.h"
#include "cli/files/ingest_digests.h"
#include "formats/input/byte_stream.h"
#include "record/checksum.h"

namespace tercet {
namespace {

using PrefixChecksums = std::map<uint64_t, uint64_t>;  // The checksum of a file's first records, by their count.

// Sets the value of each key of `checksums`.
void compute_prefix_checksums(const TrackedFile& file, const InputOptions& options, PrefixChecksums& checksums) {
  if (checksums.empty()) return;
  uint64_t record_count = 0;
  InputReader reader(options, InputFiles{.files = {file.input}});
  const InputReport report = reader.read_blocks(1, [&](Block& block, size_t /*file_index*/) {
    const size_t row_count = block.get_row_count();
    for (auto& [count, checksum] : std::ranges::subrange(checksums.upper_bound(record_count), checksums.end())) {
      block.set_row_count(std::min<uint64_t>(row_count, count - record_count));
      checksum += compute_ingest_checksum(block, block.get_word_count());
    }
    record_count += row_count;
  });
  if (record_count < file.records.count || report.end_records[0].first_checksum != file.records.first_checksum)
    throw_error(ErrorCode::kConflict, "{} was replaced while it was read, so nothing is stored; repeat the ingest",
                file.input.path);
}

void fetch_versions(std::span<const TrackedFile> files, RegistryView& registry) {
  std::vector<RegistryKey> keys;
  for (const TrackedFile& file : files) {
    if (file.status && file.records.count > 0)
      keys.append_range(std::array{file.make_path_key(), file.make_first_record_key()});
  }
  evaluate_failpoint("ingest.before_version_lookup");
  registry.fetch_entries(keys);
}

// Returns the stored files from which `file` may have grown: the one at its path, and one that may have been rotated.
std::vector<RegistryMatch> list_predecessors(const TrackedFile& file, const RegistryView& registry) {
  std::vector<RegistryMatch> matches;
  if (const RegistryMatch* match = registry.find_entry(file.make_path_key())) matches.push_back(*match);
  if (const RegistryMatch* match = registry.find_entry(file.make_first_record_key())) {
    // A file that is still unchanged at its own path has not grown into another.
    const std::optional<FileStatus> status = read_file_status(match->version.value().path);
    if (!status || status->hash != match->version->status_hash || match->version->is_appended)
      matches.push_back(*match);
  }
  return matches;
}

bool is_file_compressed(const std::string& path) {
  std::atomic<uint64_t> progress_bytes = 0;
  return ByteStream::open_path(path, progress_bytes)->is_compressed();
}

std::string describe_ingests(const FileVersion& version) {
  if (version.ingest_id.empty()) return "an earlier batch";
  return format_text("batch \"{}\"{}", version.ingest_id, version.is_appended ? " and earlier ones" : "");
}

// `file` does not start with the records of `version`. Requires that it does not start with its bytes either.
void check_file_is_new(const TrackedFile& file, const FileVersion& version, bool differs_only_in_last_record) {
  const std::string& path = file.input.path;
  if (!differs_only_in_last_record && file.records.first_checksum == version.first_record_checksum) return;
  // The bytes of a file that was compressed afterwards cannot be compared.
  if (hash_file_sample(path, version.size) != version.sample_hash &&
      !(differs_only_in_last_record && is_file_compressed(path)))
    return;
  throw_error(
      ErrorCode::kInvalidInput,
      "{} was stored by {}, but its record {} now differs, so nothing is stored. If the options differ, pass those "
      "of that batch. If that row was incomplete, remove the file's records with `tercet dataset undo`, and "
      "then ingest only the files of what was undone, with a new --batch-id",
      path, describe_ingests(version), differs_only_in_last_record ? version.record_count : 1);
}

// Requires that `version` is not what `file` has grown into since it was read.
void check_not_overtaken(const TrackedFile& file, const FileVersion& version) {
  if (version.first_record_checksum != file.records.first_checksum || version.record_count <= file.records.count)
    return;
  check_input(read_file_status(file.input.canonical_path).value_or(FileStatus()).hash == file.status.value().hash,
              "{} changed during this ingest, and {} may have stored its records, so nothing is stored; pass "
              "--skip-stored to store only the new records",
              file.input.path, describe_ingests(version));
}

// Returns the longest of `predecessors` whose records are the first ones of `file`.
std::optional<RegistryMatch> find_stored_prefix(const TrackedFile& file, std::vector<RegistryMatch> predecessors,
                                                const InputOptions& options) {
  std::ranges::sort(predecessors, std::greater(),
                    [](const RegistryMatch& match) { return match.version.value().record_count; });
  const auto may_be_prefix = [&](const FileVersion& version) {
    return version.first_record_checksum == file.records.first_checksum && version.record_count <= file.records.count;
  };
  PrefixChecksums checksums;
  for (const auto& [version, is_undone] : predecessors) {
    if (may_be_prefix(version.value())) checksums.insert({{version->record_count - 1, 0}, {version->record_count, 0}});
  }
  compute_prefix_checksums(file, options, checksums);
  for (const RegistryMatch& match : predecessors) {
    const FileVersion& version = *match.version;
    if (may_be_prefix(version) && checksums.at(version.record_count) == version.checksum) return match;
    check_file_is_new(file, version,
                      may_be_prefix(version) &&
                          checksums.at(version.record_count - 1) + version.last_record_checksum == version.checksum);
  }
  return std::nullopt;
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
  for (const RegistryEntry& entry : file.make_entries(ingest_id)) {
    const RegistryMatch* match = registry.find_entry(entry.key);
    // A version with the same first record may be a longer one of this file.
    if (match != nullptr && (!match->version || match->version->first_record_checksum == file.records.first_checksum))
      continue;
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
  std::erase_if(files, [&](const TrackedFile& file) { return registry.find_entry(file.make_status_key()) != nullptr; });
  if (files.empty()) return {};

  sample_files(files);
  DigestingReader reader(options, files);
  reader.read_new_records(thread_count, [&](Block& block) { return reader.compute_checksums(block); });
  registry.fetch_entries(files | std::views::transform(&TrackedFile::make_content_key) |
                         std::ranges::to<std::vector>());
  fetch_versions(files, registry);
  const std::map<RegistryKey, std::string> untracked_ingest_ids = find_untracked_ingests(files, registry);

  std::map<RegistryKey, RegistryEntry> entries;
  std::map<RegistryKey, const InputFile*> first_files;  // By content.
  std::vector<TrackedFile> new_files;
  for (const TrackedFile& file : files) {
    const RegistryKey key = file.make_content_key();
    if (file.records.count == 0 || registry.find_entry(key) != nullptr) {
      add_missing_entries(file, "", registry, entries);
    } else if (untracked_ingest_ids.contains(key)) {
      add_missing_entries(file, untracked_ingest_ids.at(key), registry, entries);
    } else if (const auto [first, is_new] = first_files.try_emplace(key, &file.input);
               is_new || are_parts_of_one_export(file.input, *first->second)) {
      check_registry_covers(file, registry);
      new_files.push_back(file);
    }
  }
  files = std::move(new_files);
  // Of two grown copies of one file, the longer continues the shorter.
  for (TrackedFile* file : sort_by_record_count(files)) {
    const std::optional<RegistryMatch> prefix = find_stored_prefix(*file, list_predecessors(*file, registry), options);
    if (!prefix) continue;
    file->stored_record_count = prefix->version->record_count;
    file->stored_checksum = prefix->version->checksum;
    registry.assume_entry({file->make_first_record_key(), file->make_version("")});
  }
  return entries | std::views::values | std::ranges::to<std::vector>();
}

void check_files_not_grown(std::span<const TrackedFile> files, RegistryView& registry, const InputOptions& options) {
  fetch_versions(files, registry);
  for (const TrackedFile& file : files) {
    if (!file.status || file.records.count == 0) continue;
    std::vector<RegistryMatch> predecessors = list_predecessors(file, registry);
    for (const RegistryMatch& match : predecessors) check_not_overtaken(file, match.version.value());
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
