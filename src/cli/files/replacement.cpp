#include "cli/files/replacement.h"

#include "base/hash.h"
#include "cli/files/file_comparison.h"
#include "cli/files/live_versions.h"
#include "cli/files/table_sources.h"
#include "cli/files/version_history.h"

namespace tercet {
namespace {

// Exists for an ingest of several files that --skip-stored selected. Its version has their number as `record_count`,
// the first paths as `path`, the hash and file count of each table as `scattered_checksums`, and the tables'
// `directory_hash` as `record_samples`.
RegistryKey make_selection_key(const std::string& ingest_id) { return hash_key_text("selection " + ingest_id); }

struct TableFiles {
  uint64_t count = 0;
  uint32_t directory_hash = 0;
  bool is_whole = false;  // They are all current files of the table.
};

// Returns the numbers of the `files` that belong to tables, by the hash of the table's ID, or else of its directory.
std::multimap<uint64_t, TableFiles> count_table_files(std::span<const TrackedFile> files) {
  std::map<std::string, std::vector<const InputFile*>> inputs;  // By directory, since a copy has the same ID.
  for (const TrackedFile& file : files) {
    if (file.input.table_version != nullptr) inputs[file.input.table_directory].push_back(&file.input);
  }
  std::multimap<uint64_t, TableFiles> tables;
  for (const auto& [directory, table_inputs] : inputs) {
    const LoggedTableVersion& version = *table_inputs.front()->table_version;
    tables.emplace(hash_bytes(view_bytes(version.table_id.empty() ? directory : version.table_id)),
                   TableFiles{table_inputs.size(), static_cast<uint32_t>(hash_bytes(view_bytes(directory))),
                              table_inputs.size() == version.file_paths.size()});
  }
  return tables;
}

// Returns the number of `files` outside tables that stand for no file of the ingest. It is 0 if none has the path of
// one, since all may then be corrected copies.
size_t count_other_files(std::span<const TrackedFile> files, RegistryView& registry, const std::string& ingest_id) {
  fetch_versions(files, registry);
  size_t file_count = 0;
  bool has_stored_path = false;
  std::set<std::pair<uint64_t, std::string>> originals;  // Only the parts of an export can have the same records.
  for (const TrackedFile& file : files) {
    if (file.input.table_version != nullptr) continue;
    ++file_count;
    const auto add_original = [&](const FileVersion& version) {
      return version.ingest_id == ingest_id &&
             originals.emplace(version.checksum, file.input.export_schema ? file.input.path : "").second;
    };
    const RegistryMatch* previous = find_path_version(file, registry);
    if (previous != nullptr && add_original(previous->version.value())) {
      has_stored_path = true;
      continue;
    }
    for (const auto& [version, is_undone] : list_predecessors(file, registry)) {
      if (may_start_with(file, version.value()) && add_original(*version)) break;
    }
  }
  return has_stored_path ? file_count - originals.size() : 0;
}

// Returns by how many the `files` that are a part of a table outnumber the ingest's files among them, and among those
// that their partitions have removed.
size_t count_other_table_files(std::span<const TrackedFile> files, RegistryView& registry,
                               const std::string& ingest_id) {
  std::map<const LoggedTableVersion*, size_t> file_counts;
  for (const TrackedFile& file : files) ++file_counts[file.input.table_version.get()];
  size_t file_count = 0;
  std::map<std::string, TrackedFile> candidates;  // By path.
  std::set<const std::vector<std::string>*> partitions = {nullptr};
  for (const TrackedFile& file : files) {
    const InputFile& input = file.input;
    if (!input.table_version || file_counts[input.table_version.get()] == input.table_version->file_paths.size())
      continue;
    ++file_count;
    candidates.emplace(input.canonical_path, file.make_sibling(input.canonical_path));
    if (!partitions.insert(input.provenance.removed_paths.get()).second) continue;
    for (const std::string& path : *input.provenance.removed_paths) candidates.emplace(path, file.make_sibling(path));
  }
  const std::vector originals(std::from_range, candidates | std::views::values | std::views::as_rvalue);
  fetch_versions(originals, registry, /*includes_history=*/false);
  const size_t original_count = std::ranges::count_if(originals, [&](const TrackedFile& original) {
    const RegistryMatch* match = find_path_version(original, registry);
    return match != nullptr && match->version.value().ingest_id == ingest_id;
  });
  return file_count - std::min(file_count, original_count);
}

void check_selection_named(std::span<const TrackedFile> files, RegistryView& registry, const std::string& dataset,
                           const std::string& replaced_id) {
  const RegistryKey key = make_selection_key(replaced_id);
  registry.fetch_entries({&key, 1});
  if (const RegistryMatch* selection = registry.find_entry(key)) {
    const FileVersion& version = selection->version.value();
    // A whole table replaces exactly its own files, whose number a compaction or an append has changed.
    std::multimap<uint64_t, TableFiles> tables = count_table_files(files);
    uint64_t stored_count = version.record_count;
    uint64_t named_count = files.size() - count_other_files(files, registry, replaced_id) -
                           count_other_table_files(files, registry, replaced_id);
    for (const auto [words, directory_hash] :
         std::views::zip(version.scattered_checksums | std::views::chunk(2), version.record_samples)) {
      auto table = tables.find(words.front());
      if (table == tables.end())  // A table that was created again has another ID.
        table =
            std::ranges::find(tables, directory_hash, [](const auto& entry) { return entry.second.directory_hash; });
      if (table == tables.end() || !table->second.is_whole) continue;
      stored_count -= words.back();
      named_count -= tables.extract(table).mapped().count;
    }
    check_input(named_count >= stored_count,
                "--replace would remove all {0} files of batch \"{1}\" ({2}), but the input lacks {3}, so nothing is "
                "stored; name all of them at their paths, or ingest the earlier version of a corrected file with "
                "--retract, and then "
                "the new one without --replace; `tercet dataset undo {4} {1}` removes them all",
                version.record_count, replaced_id, version.path, stored_count - named_count, dataset);
  }
}

// Returns whether the dataset has a file partly from `ingest`, and partly from another.
bool has_partial_file(const ListedIngest& ingest, const IngestListing& listing) {
  const auto file_record_count = listing.file_record_counts.find(ingest.digest.ordinal);
  if (file_record_count == listing.file_record_counts.end()) return false;
  if (file_record_count->second > ingest.digest.record_count) return true;
  std::set<uint64_t> checksums;
  for (const ListedDigest& file : listing.files) {
    if (file.ordinal == ingest.digest.ordinal) checksums.insert(file.checksum);
  }
  std::set<std::string_view> later_ids;
  for (const auto& [checksum, ingest_id] : listing.growths) {
    if (checksums.contains(checksum)) later_ids.insert(ingest_id);
  }
  return std::ranges::any_of(listing.ingests | std::views::values, [&](const ListedIngest& later) {
    return later.digest.ordinal > ingest.digest.ordinal && !later.is_undone && later_ids.contains(later.id);
  });
}

enum class Continuation : uint8_t { kAbsent, kUnknown, kPresent };

// A growth that release 0.4.0 stored does not name the version that it continued. Its omitted records have the digest
// of that version, unless several files grew, or a column was added. The paths decide in those cases.
Continuation find_unnamed_continuation(const ListedIngest& ingest, const IngestListing& listing) {
  const std::set<std::string_view> named_ids(std::from_range,
                                             listing.growths | std::views::transform(&ListedGrowth::ingest_id));
  std::map<uint64_t, std::vector<const ListedDigest*>> files;  // By ordinal.
  for (const ListedDigest& file : listing.files) {
    if (file.ordinal >= ingest.digest.ordinal) files[file.ordinal].push_back(&file);
  }
  const auto get_content = [](const ListedDigest& file) { return std::pair(file.record_count, file.checksum); };
  // The files of `ingest`, and of the undone ingests that continued one.
  std::set<std::pair<uint64_t, uint64_t>> contents;
  std::map<uint64_t, uint64_t> record_counts;  // Of those that are the latest at their path, by `path_hash`.
  Continuation continuation = Continuation::kAbsent;
  for (const auto& [ordinal, ingest_files] : files) {
    const ListedIngest& later = listing.ingests.at(ordinal);
    std::pair omitted(-later.digest.record_count, -later.digest.checksum);
    for (const ListedDigest* file : ingest_files) omitted.first += file->record_count, omitted.second += file->checksum;
    bool is_continuation = false;
    if (listing.file_record_counts.at(ordinal) > later.digest.record_count && !named_ids.contains(later.id)) {
      if (std::ranges::binary_search(listing.files, omitted, {}, get_content)) {
        is_continuation = contents.contains(omitted);
      } else {
        continuation = Continuation::kUnknown;
        is_continuation = std::ranges::any_of(ingest_files, [&](const ListedDigest* file) {
          const auto earlier = record_counts.find(file->path_hash);
          return earlier != record_counts.end() && earlier->second < file->record_count &&
                 earlier->second <= omitted.first;
        });
      }
    }
    if (is_continuation && !later.is_undone) return Continuation::kPresent;
    for (const ListedDigest* file : ingest_files) {
      if (is_continuation || &later == &ingest) {
        contents.insert(get_content(*file));
        record_counts[file->path_hash] = file->record_count;
      } else if (!later.is_undone) {
        record_counts.erase(file->path_hash);
      }
    }
  }
  return continuation;
}

// Requires that no other ingest than the replaced one has stored rows of the `files` that belong to tables.
void check_tables_replaced(std::span<const TrackedFile> files, RegistryView& registry, const std::string& replaced_id,
                           const InputOptions& options) {
  const std::set<const TrackedFile*> reinserted_files = find_files_with_stored_sources(files, registry, options);
  for (const TrackedFile& file : files) {
    const RegistryMatch* previous = file.input.table_version ? find_path_version(file, registry) : nullptr;
    if (previous != nullptr) fetch_retractions({&previous->version.value(), 1}, registry);
    check_input(previous == nullptr ? !reinserted_files.contains(&file) : is_removed_version(*previous, registry),
                "--replace removes only batch \"{}\", but another batch may have stored rows of {}, so nothing is "
                "stored; ingest its Delta Lake table into a new dataset, or if the table's other batches have no other "
                "files, first undo them",
                replaced_id, file.input.path);
  }
}

}  // namespace

RegistryEntry make_selection_entry(std::span<const TrackedFile> files, const std::string& ingest_id) {
  const std::string paths =
      format_text("{:.200}, {:.200}{}", files[0].input.path, files[1].input.path, files.size() > 2 ? ", ..." : "");
  constexpr size_t kMaxTableCount = 256;  // An entry must fit a page of the index.
  // A replacement can have empty and equal files, which --skip-stored omits.
  std::set<std::pair<uint64_t, std::string>> contents;
  for (const TrackedFile& file : files) {
    const bool is_part = file.input.table_version != nullptr || file.input.export_schema != nullptr;
    if (file.records.count > 0 || file.input.table_version != nullptr)
      contents.emplace(file.records.checksum, is_part ? file.input.path : "");
  }
  FileVersion selection{.record_count = contents.size(), .path = paths.substr(0, kMaxRegistryPathBytes)};
  for (const auto& [table_hash, table] : count_table_files(files) | std::views::take(kMaxTableCount)) {
    selection.scattered_checksums.append_range(std::array{table_hash, table.count});
    selection.record_samples.push_back(table.directory_hash);
  }
  return {make_selection_key(ingest_id), std::move(selection)};
}

bool has_selection_entry(const std::string& replaced_id, const RegistryView& registry) {
  return registry.find_entry(make_selection_key(replaced_id)) != nullptr;
}

void check_replaced_files(std::span<const TrackedFile> files, RegistryView& registry, const std::string& dataset,
                          const std::string& replaced_id, const InputOptions& options) {
  const IngestListing* listing = registry.fetch_ingests(replaced_id);
  const ListedIngest* replaced = nullptr;
  if (listing != nullptr) {
    for (const ListedIngest& ingest : listing->ingests | std::views::values) {
      if (ingest.id == replaced_id) replaced = &ingest;
    }
  }
  // The leader refuses a batch that is not live, unless this ingest repeats its replacement.
  if (replaced != nullptr && replaced->is_undone) return;
  check_selection_named(files, registry, dataset, replaced_id);
  const Continuation continuation =
      replaced == nullptr ? Continuation::kUnknown : find_unnamed_continuation(*replaced, *listing);
  for (const TrackedFile& file : files) {
    const RegistryMatch* previous = find_path_version(file, registry);
    // The file may be a corrected copy of a log whose first part is in the replaced ingest.
    if (const RegistryMatch* similar = registry.find_entry(file.make_first_record_key());
        continuation != Continuation::kAbsent && previous == nullptr && similar != nullptr && !similar->is_undone &&
        has_overwritten_parts(similar->version.value()))
      previous = similar;
    if (previous == nullptr) continue;
    const FileVersion& version = previous->version.value();
    check_input(!version.is_appended || is_retracted(version, registry),
                "{} was stored in parts by {}, and --replace removes only one batch, so nothing is stored; ingest its "
                "earlier version from another path with --retract, and then the new one without --replace",
                file.input.path, describe_ingests(version));
  }
  if (replaced == nullptr) return;
  check_input(continuation != Continuation::kPresent && !has_partial_file(*replaced, *listing),
              "batch \"{0}\" stored only a part of a file that has grown, and --replace removes only one batch, so "
              "nothing is stored; ingest that file's earlier version with --retract, and then the new one without "
              "--replace; `tercet dataset undo {1} {0}` removes only that batch",
              replaced_id, dataset);
  check_tables_replaced(files, registry, replaced_id, options);
}

}  // namespace tercet
