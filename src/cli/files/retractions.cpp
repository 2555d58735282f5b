#include "cli/files/retractions.h"

#include <ranges>

#include "base/hash.h"
#include "cli/files/file_comparison.h"
#include "cli/files/version_history.h"
#include "record/value.h"

namespace tercet {
namespace {

constexpr size_t kMaxLoggedFileCount = 256;

// The record count and keyed checksum of a multiset. Both are additive.
struct RecordDigest {
  uint64_t count = 0;
  uint64_t checksum = 0;
};

// Has the version of the file that cancelled these records, unless they were stored again since.
RegistryKey make_retraction_key(RecordDigest digest) {
  return hash_key_text(format_text("retraction {} {}", digest.count, digest.checksum));
}

// Exists if these records were stored in full, as the next version of a retracted file. Its `scattered_checksums` are
// the hashes of the IDs of those retractions.
RegistryKey make_successor_key(RecordDigest digest) {
  return hash_key_text(format_text("successor {} {}", digest.count, digest.checksum));
}

// The `record_count` of its version is the number of files of retractions.
RegistryKey make_count_key() { return hash_key_text("retraction count"); }

bool is_live_retraction(const RegistryMatch* match) { return match != nullptr && match->version && !match->is_undone; }

uint64_t hash_retraction_id(const std::string& ingest_id) { return hash_bytes(view_bytes(ingest_id)); }

std::optional<RecordDigest> find_cancelled_digest(const FileRecords& records) {
  if (!records.may_cancel_file()) return std::nullopt;
  return RecordDigest{records.count, records.negated_checksum};
}

std::vector<RecordDigest> read_log(uint32_t added_column_count, const RegistryView& registry) {
  std::vector<RecordDigest> digests;
  if (const RegistryMatch* match = registry.find_entry(make_retraction_log_key(added_column_count))) {
    for (const auto words : match->version.value().scattered_checksums | std::views::chunk(2))
      digests.push_back({words.front(), words.back()});
  }
  return digests;
}

RegistryEntry make_log_entry(uint32_t added_column_count, std::span<const RecordDigest> digests) {
  FileVersion version;
  for (const auto [count, checksum] : digests.last(std::min(digests.size(), kMaxLoggedFileCount)))
    version.scattered_checksums.append_range(std::array{count, checksum});
  return {make_retraction_log_key(added_column_count), std::move(version)};
}

// Returns the sets of retraction keys that cancel `version` if all their entries are live.
std::vector<std::vector<RegistryKey>> list_cancelling_key_sets(const FileVersion& version,
                                                               const RegistryView& registry) {
  const std::vector<RecordDigest> log = read_log(version.added_column_count, registry);
  std::vector key_sets(1, std::vector(1, make_retraction_key({version.record_count, version.checksum})));
  RecordDigest sum;
  for (auto begin = log.begin(), end = begin; end != log.end();) {
    sum = {sum.count + end->count, sum.checksum + end->checksum};
    ++end;
    for (; sum.count > version.record_count; ++begin) sum = {sum.count - begin->count, sum.checksum - begin->checksum};
    if (end - begin > 1 && sum.count == version.record_count && sum.checksum == version.checksum) {
      key_sets.emplace_back(std::from_range,
                            std::ranges::subrange(begin, end) | std::views::transform(make_retraction_key));
    }
  }
  return key_sets;
}

std::vector<RegistryKey> list_live_keys(const FileVersion& version, const RegistryView& registry) {
  const auto is_live = [&](const RegistryKey& key) { return is_live_retraction(registry.find_entry(key)); };
  std::vector<RegistryKey> live_keys;
  for (const std::vector<RegistryKey>& keys : list_cancelling_key_sets(version, registry)) {
    if (std::ranges::all_of(keys, is_live)) live_keys.append_range(keys);
  }
  return live_keys;
}

}  // namespace

std::vector<RegistryKey> list_retraction_keys(const FileRecords& records) {
  std::vector<RegistryKey> keys = {make_count_key(), make_retraction_log_key(records.added_column_count)};
  if (const auto digest = find_cancelled_digest(records))
    keys.append_range(std::array{make_successor_key(*digest), make_retraction_key(*digest)});
  return keys;
}

// The `scattered_checksums` of its version are the RecordDigests that the latest files of retractions cancelled, the
// oldest first.
RegistryKey make_retraction_log_key(uint32_t added_column_count) {
  return hash_key_text(format_text("retraction log {}", added_column_count));
}

uint64_t count_retraction_files(const RegistryView& registry) {
  const RegistryMatch* match = registry.find_entry(make_count_key());
  return match == nullptr ? 0 : match->version.value().record_count;
}

std::vector<FileVersion> fetch_later_retractions(const FileVersion& version, const TrackedFile& file,
                                                 RegistryView& registry) {
  if (count_retraction_files(registry) <= version.retraction_count) return {};
  std::vector<RegistryKey> keys;
  for (uint32_t count = version.added_column_count; count <= file.records.added_column_count; ++count)
    keys.append_range(read_log(count, registry) | std::views::transform(make_retraction_key));
  registry.fetch_entries(keys);
  std::map<uint64_t, FileVersion> retractions;  // By checksum, since each has one entry per schema.
  for (const RegistryKey& key : keys) {
    const RegistryMatch* match = registry.find_entry(key);
    if (is_live_retraction(match) && match->version->retraction_count >= version.retraction_count &&
        !match->version->scattered_checksums.empty())
      retractions.emplace(match->version->checksum, *match->version);
  }
  return {std::from_range, retractions | std::views::values};
}

void fetch_retractions(std::span<const FileVersion> versions, RegistryView& registry) {
  std::vector<RegistryKey> keys;
  for (const FileVersion& version : versions) {
    for (const std::vector<RegistryKey>& key_set : list_cancelling_key_sets(version, registry))
      keys.append_range(key_set);
  }
  registry.fetch_entries(keys);
}

std::vector<std::string> list_retraction_ids(const FileVersion& version, const RegistryView& registry) {
  std::vector<std::string> ingest_ids;
  for (const RegistryKey& key : list_live_keys(version, registry))
    ingest_ids.push_back(registry.find_entry(key)->version.value().ingest_id);
  return ingest_ids;
}

std::optional<size_t> count_retractions(const FileVersion& version, const RegistryView& registry) {
  const auto has_same_records = [&](RecordDigest digest) { return digest.checksum == version.checksum; };
  const size_t count = std::ranges::count_if(read_log(version.added_column_count, registry), has_same_records) +
                       list_cancelling_key_sets(version, registry).size() - 1;
  if (count == 0 || count_retraction_files(registry) > version.retraction_count + kMaxLoggedFileCount)
    return std::nullopt;
  return count;
}

bool cancels_successor(const TrackedFile& file, const RegistryView& registry) {
  const RegistryMatch* previous = find_path_version(file, registry);
  for (size_t count = 0; count <= file.records.added_column_count; ++count) {
    const auto digest = find_cancelled_digest(file.get_records(count));
    const RegistryMatch* successor = digest ? registry.find_entry(make_successor_key(*digest)) : nullptr;
    if (successor == nullptr || successor->is_undone) continue;
    // A later retraction from this path may have cancelled some records of the successor.
    if (!may_have_live_records(previous) ||
        std::ranges::contains(successor->version.value().scattered_checksums,
                              hash_retraction_id(previous->version.value().ingest_id)))
      return true;
  }
  return false;
}

void check_retractions_match_schema(std::span<const TrackedFile> files, RegistryView& registry, const Schema& schema) {
  const auto has_original = [&](const FileRecords& records) {
    const RegistryKey key = make_content_key(records.count, records.negated_checksum);
    registry.fetch_entries({&key, 1});
    return registry.find_entry(key) != nullptr;
  };
  for (const TrackedFile& file : files) {
    if (file.earlier_records.empty() || !file.earlier_records.front().omits_values) continue;
    for (size_t count = file.records.added_column_count + 1; count-- > 0;) {
      if (!has_original(file.get_records(count))) continue;
      if (!file.get_records(count).omits_values) break;
      std::string options;
      for (size_t index = count; index < file.records.added_column_count; ++index) {
        const Column& column = schema.columns[schema.get_original_column_count() + index];
        const Json value = format_json_value(column.type, schema.default_values[index]);
        options += format_text(" --set {}={}", column.name, format_json(value));
      }
      throw_error(ErrorCode::kInvalidInput,
                  "{} retracts a file that was stored before `dataset add-column`, but differs from the default in an "
                  "added column, so nothing is stored; to cancel that file, pass{}, and to store these retractions as "
                  "they are, {}",
                  file.input.path, options, kWholeFileRemedy);
    }
  }
}

std::vector<RegistryEntry> list_retraction_entries(std::span<const TrackedFile> files, const RegistryView& registry,
                                                   const std::string& ingest_id) {
  std::vector<RegistryEntry> entries;
  std::map<uint32_t, std::vector<RecordDigest>> logs;  // By added_column_count.
  uint64_t retraction_count = count_retraction_files(registry);
  for (const TrackedFile& file : files) {
    for (uint32_t count = 0; count <= file.records.added_column_count; ++count) {
      const FileRecords& records = file.get_records(count);
      for (const RegistryKey& key : list_live_keys(records.make_version(), registry)) entries.push_back({.key = key});
      const auto digest = find_cancelled_digest(records);
      if (!digest) continue;
      entries.push_back(
          {make_retraction_key(*digest), FileVersion{.added_column_count = file.records.added_column_count,
                                                     .record_count = digest->count,
                                                     .checksum = file.records.negated_checksum,
                                                     .ingest_id = ingest_id,
                                                     .scattered_checksums = file.cancelled_checksums,
                                                     .omitted_record_count = file.stored_record_count,
                                                     .retraction_count = retraction_count}});
      if (!logs.contains(count)) {
        std::vector<RecordDigest>& log = logs[count] = read_log(count, registry);
        // The repetition of an undone retraction replaces it, so that count_retractions counts only one.
        const RegistryMatch* previous = registry.find_entry(make_retraction_key(*digest));
        if (previous != nullptr && previous->is_undone && !log.empty() && log.back().checksum == digest->checksum)
          log.pop_back();
      }
      logs[count].push_back(*digest);
    }
    retraction_count += file.records.may_cancel_file() ? 1 : 0;
    if (file.predecessor_retraction_ids.empty() || file.stored_record_count > 0) continue;
    entries.push_back(
        {make_successor_key({file.records.count, file.records.checksum}),
         FileVersion{.ingest_id = ingest_id,
                     .scattered_checksums = {std::from_range, file.predecessor_retraction_ids |
                                                                  std::views::transform(hash_retraction_id)}}});
  }
  if (!logs.empty()) entries.push_back({make_count_key(), FileVersion{.record_count = retraction_count}});
  for (const auto& [count, digests] : logs) entries.push_back(make_log_entry(count, digests));
  return entries;
}

}  // namespace tercet
