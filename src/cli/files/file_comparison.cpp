#include "cli/files/file_comparison.h"

#include <ranges>

#include "catalog/digest_name.h"
#include "cli/files/ingest_digests.h"
#include "cli/files/retractions.h"
#include "cli/files/superseded_versions.h"
#include "cli/files/version_history.h"
#include "formats/input/input_paths.h"
#include "record/checksum.h"
#include "record/earlier_schema_view.h"
#include "record/negated_view.h"

namespace tercet {
namespace {

// Compares the first record, and the other sampled ones among the first `record_count`.
bool have_equal_samples(const TrackedFile& file, const FileVersion& version, uint64_t record_count) {
  const FileRecords& records = file.get_records(version.added_column_count);
  if (records.first_checksum != version.first_record_checksum) return false;
  for (uint64_t index = 1; const auto [left, right] : std::views::zip(records.samples, version.record_samples)) {
    if (index < record_count && left != right) return false;
    index *= 2;
  }
  return true;
}

// `file` does not start with the records of `version`. Requires that it cannot start with its rows either.
void check_file_is_new(const TrackedFile& file, const FileVersion& version, bool differs_only_in_last_record) {
  if (differs_only_in_last_record && !version.is_last_record_complete)
    refuse_changed_record(file, version, version.record_count);
  // If the file grew while it was read, `size` can be that of its header alone.
  const bool has_sampled_record = version.is_size_exact || version.size >= kFileSampleBytes;
  if (file.records.first_checksum != version.first_record_checksum && has_sampled_record && version.sample_hash != 0 &&
      hash_file_sample(file.input.path, version.size) == version.sample_hash)
    refuse_changed_record(file, version, 1);
}

// `stored_path` is as it was typed, so it can be relative to another directory.
bool is_same_or_renamed_file(const TrackedFile& file, const Path& stored_path) {
  std::error_code error;
  return stored_path == parse_digest_name(file.make_digest().name).path ||
         std::filesystem::equivalent(stored_path, file.input.path, error) ||
         (is_object_url(stored_path) && !is_input_present(stored_path)) ||
         (stored_path.is_absolute() && !std::filesystem::exists(stored_path, error) && !error);
}

// Reads the records that `file` had, and any that were appended since.
void read_blocks_in_order(const TrackedFile& file, const InputOptions& options,
                          const std::function<void(BlockView&)>& consume_block) {
  InputReader reader(options, InputFiles{.files = {file.input}});
  const InputReport report = reader.read_blocks(1, [&](Block& block, size_t /*file_index*/) {
    EarlierSchemaView view(block, file.records.word_count);
    consume_block(view);
  });
  file.check_same_version();
  if (report.record_count < file.records.count ||
      report.end_records[file.records.added_column_count][0].first_checksum != file.records.first_checksum)
    throw FileChangedError(file.input.path);
}

struct UntrackedPrefix {
  const UntrackedFile* file = nullptr;
  uint64_t keyed_checksum = 0;
};

// Returns the files whose records are the first, but not all, of `file`, or with `is_negated` cancel them. The shortest
// is first.
std::vector<UntrackedPrefix> list_untracked_prefixes(const TrackedFile& file, const UntrackedFiles& untracked_files,
                                                     const InputOptions& options, bool is_negated) {
  std::vector<UntrackedPrefix> prefixes;
  FileRecords prefix;
  const size_t word_count = file.records.word_count;
  read_blocks_in_order(file, options, [&](BlockView& block) {
    NegatedView negated_block(block, word_count);
    BlockView& view = is_negated ? negated_block : block;
    for (const auto [multiset_checksum, ingest_checksum, keyed_checksum] :
         std::views::zip(list_multiset_checksums(view, word_count), list_ingest_checksums(view, word_count),
                         list_keyed_checksums(view, word_count, options.checksum_key))) {
      if (++prefix.count >= file.records.count) return;
      prefix.multiset_checksum += multiset_checksum;
      prefix.ingest_checksum += ingest_checksum;
      prefix.checksum += keyed_checksum;
      for (auto [entry, end] = untracked_files.equal_range({prefix.count, prefix.multiset_checksum}); entry != end;
           ++entry) {
        const std::optional<uint64_t> stored_checksum = parse_digest_name(entry->second.digest.name).ingest_checksum;
        if (!stored_checksum || stored_checksum == prefix.ingest_checksum)
          prefixes.push_back({&entry->second, prefix.checksum});
      }
    }
  });
  return prefixes;
}

std::vector<std::string> list_live_ingest_ids(std::span<const UntrackedPrefix> prefixes, uint64_t record_count) {
  std::vector<std::string> ingest_ids;
  for (const auto& [file, checksum] : prefixes) {
    if (!file->is_undone && file->digest.record_count == record_count) ingest_ids.push_back(file->ingest_id);
  }
  return ingest_ids;
}

}  // namespace

void compute_prefix_checksums(const TrackedFile& file, const InputOptions& options, PrefixChecksums& checksums,
                              bool is_negated) {
  if (checksums.empty()) return;
  uint64_t record_count = 0;
  uint64_t checksum = 0;
  auto next_prefix = checksums.upper_bound(0);
  read_blocks_in_order(file, options, [&](BlockView& block) {
    NegatedView negated_block(block, file.records.word_count);
    BlockView& view = is_negated ? negated_block : block;
    for (const uint64_t record_checksum : list_keyed_checksums(view, file.records.word_count, options.checksum_key)) {
      checksum += record_checksum;
      ++record_count;
      if (next_prefix != checksums.end() && next_prefix->first == record_count) (next_prefix++)->second = checksum;
    }
  });
}

void refuse_changed_record(const TrackedFile& file, const FileVersion& version, uint64_t record_number) {
  // An undo is no remedy, since the batch can also have the new rows of other files.
  throw_error(ErrorCode::kInvalidInput,
              "{} was stored by {}, but its record {} now differs, so nothing is stored. If the options differ, pass "
              "those of that batch. If that row was incomplete{}, ingest the incomplete row with --retract, and delete "
              "the rows above it from the file. Then, or if it is another file, {}",
              file.input.path, describe_ingests(version), record_number,
              version.is_size_exact ? format_text(" when the file had {} bytes", version.size) : "", kWholeFileRemedy);
}

std::string describe_ingests(const FileVersion& version) {
  if (!has_ingest_id(version)) return "an earlier batch";
  return format_text("batch \"{}\"{}", version.ingest_id, version.is_appended ? " and earlier ones" : "");
}

bool may_start_with(const TrackedFile& file, const FileVersion& version) {
  return version.record_count <= file.records.count &&
         have_equal_samples(file, version, version.record_count - (version.is_last_record_complete ? 0 : 1));
}

bool may_be_start_of(const TrackedFile& file, const FileVersion& longer_version) {
  const bool may_end_in_last_record = file.records.count == longer_version.record_count &&
                                      !file.is_last_record_complete() && file.status.value().size < longer_version.size;
  return (file.records.count < longer_version.record_count || may_end_in_last_record) &&
         have_equal_samples(file, longer_version, file.get_complete_record_count());
}

std::vector<RegistryMatch> list_stored_prefixes(const TrackedFile& file, std::span<const RegistryMatch> predecessors,
                                                const RegistryView& registry, const InputOptions& options) {
  std::map<uint32_t, PrefixChecksums> checksums;  // By added_column_count.
  for (const auto& [version, is_undone] : predecessors) {
    if (may_start_with(file, version.value()))
      checksums[version->added_column_count].insert({{version->record_count - 1, 0}, {version->record_count, 0}});
  }
  for (auto& [count, values] : checksums) compute_prefix_checksums(file.make_view(count), options, values);
  const auto has_checksum = [&](const FileVersion& version, uint64_t record_count, uint64_t checksum) {
    return may_start_with(file, version) && checksums.at(version.added_column_count).at(record_count) == checksum;
  };
  std::vector<RegistryMatch> matches;
  uint64_t matched_count = 0;
  for (const RegistryMatch& match : predecessors) {
    const FileVersion& version = match.version.value();
    if (!has_checksum(version, version.record_count, version.checksum)) continue;
    matches.push_back(match);
    matched_count = std::max(matched_count, version.record_count);
  }
  for (const RegistryMatch& match : predecessors | std::views::reverse) {
    const FileVersion& version = match.version.value();
    if (version.record_count <= matched_count || match.is_undone || is_retracted(version, registry)) continue;
    check_file_is_new(file.make_view(version.added_column_count), version,
                      has_checksum(version, version.record_count - 1, version.checksum - version.last_record_checksum));
  }
  remove_superseded_versions(matches, predecessors, file.status.value_or(FileStatus()).inode_hash, registry);
  return matches;
}

bool has_default_values(const TrackedFile& file, const FileVersion& version, const InputOptions& options) {
  if (version.added_column_count == file.records.added_column_count) return true;
  const size_t first_word = file.get_records(version.added_column_count).word_count - 1;
  const std::vector defaults(std::from_range, options.schema.value().default_values |
                                                  std::views::drop(version.added_column_count) | std::views::join);
  bool has_defaults = true;
  uint64_t remaining_count = version.record_count;
  read_blocks_in_order(file, options, [&](BlockView& block) {
    const size_t row_count = std::min<uint64_t>(block.get_row_count(), remaining_count);
    remaining_count -= row_count;
    for (const auto [index, value] : std::views::enumerate(defaults)) {
      const std::span words(block.get_words(first_word + index), row_count);
      has_defaults &= std::ranges::count(words, value) == std::ssize(words);
    }
  });
  return has_defaults;
}

std::set<uint64_t> select_checksums(const TrackedFile& file, uint64_t record_count, const InputOptions& options,
                                    const std::function<bool(uint64_t)>& is_selected) {
  std::set<uint64_t> checksums;
  uint64_t index = 0;
  read_blocks_in_order(file, options, [&](BlockView& block) {
    for (const uint64_t checksum : list_keyed_checksums(block, file.records.word_count, options.checksum_key)) {
      if (index++ < record_count && is_selected(checksum)) checksums.insert(checksum);
    }
  });
  return checksums;
}

std::optional<FileVersion> find_untracked_prefix(TrackedFile& file, RegistryView& registry, bool skips_stored_files,
                                                 const InputOptions& options) {
  const UntrackedFiles& untracked_files = registry.fetch_untracked_files();
  if (untracked_files.empty() || untracked_files.begin()->first.first >= file.records.count ||
      !file.input.table_directory.empty())
    return std::nullopt;
  const std::vector<UntrackedPrefix> prefixes =
      list_untracked_prefixes(file, untracked_files, options, /*is_negated=*/false);
  if (prefixes.empty()) return std::nullopt;
  const std::vector<UntrackedPrefix> retractions =
      list_untracked_prefixes(file, untracked_files, options, /*is_negated=*/true);
  for (const auto& [stored_file, checksum] : prefixes | std::views::reverse) {
    FileVersion version{.added_column_count = file.records.added_column_count,
                        .record_count = stored_file->digest.record_count,
                        .checksum = checksum,
                        .ingest_id = stored_file->ingest_id};
    fetch_retractions({&version, 1}, registry);
    std::vector<std::string> retraction_ids = list_live_ingest_ids(retractions, version.record_count);
    const std::vector<std::string> tracked_ids = list_retraction_ids(version, registry);
    const size_t live_count = list_live_ingest_ids(prefixes, version.record_count).size();
    if (live_count <= retraction_ids.size() + (tracked_ids.empty() ? 0 : 1)) {
      if (skips_stored_files) refuse_removed_prefix(file, version, /*is_retracted=*/live_count > 0);
      file.predecessor_retraction_ids.insert_range(retraction_ids);
      file.predecessor_retraction_ids.insert_range(tracked_ids);
      continue;
    }
    if (stored_file->is_undone) continue;
    const DigestName name = parse_digest_name(stored_file->digest.name);
    if (!name.ingest_checksum || !is_same_or_renamed_file(file, name.path))
      refuse_longer_file(file, version, name.path);
    return version;
  }
  return std::nullopt;
}

void refuse_removed_prefix(const TrackedFile& file, const FileVersion& version, bool is_retracted) {
  throw_error(ErrorCode::kInvalidInput,
              "{} starts with the {} records that {} stored, which were {} since, so nothing is stored; to store all "
              "its rows, ingest it alone without --skip-stored, and to store only the later rows, as after a "
              "--replace, delete those rows "
              "from it",
              file.input.path, version.record_count, describe_ingests(version), is_retracted ? "retracted" : "undone");
}

void refuse_longer_file(const TrackedFile& file, const FileVersion& version, const std::string& stored_path) {
  throw_error(ErrorCode::kInvalidInput,
              "{} starts with the {} records that {} stored from {}, so nothing is stored; if it is a later version of "
              "that file, delete those rows from it, unless they were retracted; to store all its rows, {}",
              file.input.path, version.record_count, describe_ingests(version),
              stored_path.empty() ? "another path" : stored_path, kWholeFileRemedy);
}

void check_file_not_edited(TrackedFile file, const FileVersion& version, const InputOptions& options,
                           size_t thread_count) {
  if (options.stores_rewritten_files) return;
  std::vector<uint64_t> stored_checksums = version.scattered_checksums;
  stored_checksums.append_range(std::array{version.first_record_checksum, version.last_record_checksum});
  std::ranges::sort(stored_checksums);
  const auto is_stored = [&](uint64_t checksum) { return std::ranges::binary_search(stored_checksums, checksum); };
  const size_t word_count = file.get_records(version.added_column_count).word_count;
  std::atomic<bool> has_stored_record = false;
  DigestingReader(options, {&file, 1}).read_new_records(thread_count, [&](Block& block) {
    EarlierSchemaView view(block, word_count);
    const std::vector<uint64_t> checksums = list_keyed_checksums(view, word_count, options.checksum_key);
    if (std::ranges::any_of(checksums, is_stored)) has_stored_record = true;
    return BlockChecksums();
  });
  check_input(
      !has_stored_record,
      "{} has {} and still has records that {} stored from it, but does not start with all of them, so "
      "nothing is stored. If rows were corrected or removed, first ingest its earlier version with --retract{}. "
      "After the retraction, repeat any `dataset delete` that removed rows of it. If rows were only added, delete the "
      "stored rows from it. If the stored rows were all retracted, or if it "
      "is a new file, pass --store-rewritten",
      file.input.path, file.records.count > version.record_count ? "grown" : "changed", describe_ingests(version),
      version.is_appended || !has_ingest_id(version)
          ? ""
          : format_text(", or ingest all files of that batch with --replace \"{}\" and without --skip-stored",
                        version.ingest_id));
}

}  // namespace tercet
