#include "cli/files/retractions.h"

#include <ranges>

#include "base/hash.h"
#include "cli/files/file_comparison.h"
#include "cli/files/version_history.h"
#include "record/value.h"

namespace tercet {
namespace {

constexpr size_t kMaxLoggedFileCount = 256;
constexpr size_t kSamplePageSize = 128;
// Marks an event that is no retraction. A retraction of release 0.4.0 has only an `ingest_id`.
constexpr const char* kStoreEventPath = "stored";

// The record count and keyed checksum of a multiset. Both are additive.
struct RecordDigest {
  uint64_t count = 0;
  uint64_t checksum = 0;
  auto operator<=>(const RecordDigest&) const = default;
};

// Has the version of the last file that cancelled these records, or no version if they were stored again since.
RegistryKey make_retraction_key(RecordDigest digest) {
  return hash_key_text(format_text("retraction {} {}", digest.count, digest.checksum));
}

// The *events* of a digest are its retractions and the ingests that stored its records after one.
// A numbered list has those that make_retraction_key no longer has, so that any of them can be undone.
RegistryKey make_event_key(RecordDigest digest, uint64_t index) {
  return hash_key_text(format_text("retraction event {} {} {}", digest.count, digest.checksum, index));
}

// The `record_count` of its version is the size of that list.
RegistryKey make_event_count_key(RecordDigest digest) {
  return hash_key_text(format_text("retraction events {} {}", digest.count, digest.checksum));
}

// The `scattered_checksums` of its version are the RecordDigests that the latest files of retractions cancelled, the
// oldest first. Its `record_count` is the number of *pages*, which have the earlier ones in the same form.
RegistryKey make_log_key(uint32_t added_column_count) {
  return hash_key_text(format_text("retraction log {}", added_column_count));
}

RegistryKey make_log_page_key(uint32_t added_column_count, uint64_t index) {
  return hash_key_text(format_text("retraction log {} {}", added_column_count, index));
}

// Exists if these records were stored as a later version of a retracted file. Its `scattered_checksums` are
// the hashes of the IDs of those retractions.
RegistryKey make_successor_key(RecordDigest digest) {
  return hash_key_text(format_text("successor {} {}", digest.count, digest.checksum));
}

// The `scattered_checksums` of these keys' versions are the TrackedFile::cancelled_first_checksums of `retraction`,
// whose `size` is the number of keys.
std::vector<RegistryKey> list_sample_page_keys(const FileVersion& retraction) {
  std::vector<RegistryKey> keys;
  while (keys.size() < retraction.size) {
    keys.push_back(
        hash_key_text(format_text("retraction samples {} {} {}", retraction.checksum, retraction.size, keys.size())));
  }
  return keys;
}

// Exists, in each schema, for a grown file with a TrackedFile::defaulted_prefix, which its version has as
// `record_count` and `added_column_count`. With `is_appended`, its ingest has since stored the file in full, so it
// applies only after the undo or retraction of that one.
RegistryKey make_defaulted_prefix_key(RecordDigest digest) {
  return hash_key_text(format_text("defaulted prefix {} {}", digest.count, digest.checksum));
}

// `digest` is that of `version` in any schema.
const FileVersion* fetch_defaulted_prefix(RecordDigest digest, const FileVersion& version, RegistryView& registry) {
  const RegistryKey key = make_defaulted_prefix_key(digest);
  registry.fetch_entries({&key, 1});
  const RegistryMatch* match = registry.find_entry(key);
  if (match == nullptr || !match->version) return nullptr;
  if (match->version->is_appended == match->is_undone) return &*match->version;
  if (match->is_undone) return nullptr;
  fetch_retractions({&version, 1}, registry);
  return is_retracted(version, registry) ? &*match->version : nullptr;
}

// Returns the --set options that give the default to the added columns after the first `added_column_count`.
std::string format_default_options(const Schema& schema, size_t added_column_count) {
  std::string options;
  for (size_t index = added_column_count; index < schema.default_values.size(); ++index) {
    const Column& column = schema.columns[schema.get_original_column_count() + index];
    const Json value = format_json_value(column.type, schema.default_values[index]);
    options += format_text(" --set {}={}", column.name, format_json(value));
  }
  return options;
}

uint64_t hash_retraction_id(const std::string& ingest_id) { return hash_bytes(view_bytes(ingest_id)); }

std::optional<RecordDigest> find_cancelled_digest(const FileRecords& records) {
  if (!records.may_cancel_file()) return std::nullopt;
  return RecordDigest{records.count, records.negated_checksum};
}

// Returns whether `records` cancel exactly those of a stored file.
bool has_original_file(const FileRecords& records, RegistryView& registry) {
  const RegistryKey key = make_content_key(records.count, records.negated_checksum);
  registry.fetch_entries({&key, 1});
  return registry.find_entry(key) != nullptr;
}

std::vector<RecordDigest> read_log(const RegistryKey& key, const RegistryView& registry) {
  std::vector<RecordDigest> digests;
  if (const RegistryMatch* match = registry.find_entry(key)) {
    for (const auto words : match->version.value().scattered_checksums | std::views::chunk(2))
      digests.push_back({words.front(), words.back()});
  }
  return digests;
}

FileVersion encode_log(std::span<const RecordDigest> digests, uint64_t page_count = 0) {
  FileVersion version{.record_count = page_count};
  for (const auto [count, checksum] : digests) version.scattered_checksums.append_range(std::array{count, checksum});
  return version;
}

void add_log_entries(uint32_t added_column_count, std::span<const RecordDigest> digests, const RegistryView& registry,
                     std::vector<RegistryEntry>& entries) {
  uint64_t page_count = registry.get_counter(make_log_key(added_column_count));
  const size_t logged_count = std::min(digests.size(), kMaxLoggedFileCount);
  for (const auto page : digests.first(digests.size() - logged_count) | std::views::chunk(kMaxLoggedFileCount))
    entries.push_back({make_log_page_key(added_column_count, page_count++), encode_log(page)});
  entries.push_back({make_log_key(added_column_count), encode_log(digests.last(logged_count), page_count)});
}

// Returns the digest of `version`, and the digests of each run of logged files that add up to it.
std::set<std::multiset<RecordDigest>> list_cancelling_sets(const FileVersion& version, const RegistryView& registry) {
  const std::vector<RecordDigest> log = read_log(make_log_key(version.added_column_count), registry);
  std::set<std::multiset<RecordDigest>> sets;
  sets.insert({RecordDigest{version.record_count, version.checksum}});
  RecordDigest sum;
  for (auto begin = log.begin(), end = begin; end != log.end();) {
    sum = {sum.count + end->count, sum.checksum + end->checksum};
    ++end;
    for (; sum.count > version.record_count; ++begin) sum = {sum.count - begin->count, sum.checksum - begin->checksum};
    if (sum.count == version.record_count && sum.checksum == version.checksum) sets.emplace(begin, end);
  }
  return sets;
}

void fetch_events(std::set<RecordDigest> digests, RegistryView& registry) {
  registry.fetch_entries(std::vector(std::from_range, digests | std::views::transform(make_retraction_key)));
  std::erase_if(digests, [&](RecordDigest digest) { return !registry.find_entry(make_retraction_key(digest)); });
  registry.fetch_entries(std::vector(std::from_range, digests | std::views::transform(make_event_count_key)));
  std::vector<RegistryKey> keys;
  for (const RecordDigest digest : digests) {
    for (uint64_t index = 0; index < registry.get_counter(make_event_count_key(digest)); ++index)
      keys.push_back(make_event_key(digest, index));
  }
  registry.fetch_entries(keys);
}

// Returns the events of `digest`, the oldest first.
std::vector<const RegistryMatch*> list_events(RecordDigest digest, const RegistryView& registry) {
  std::vector<const RegistryMatch*> events;
  const uint64_t event_count = registry.get_counter(make_event_count_key(digest));
  for (uint64_t index = 0; index <= event_count; ++index) {
    const RegistryMatch* event =
        registry.find_entry(index < event_count ? make_event_key(digest, index) : make_retraction_key(digest));
    if (event != nullptr && event->version) events.push_back(event);
  }
  return events;
}

bool is_retraction_event(const RegistryMatch* event) { return event->version.value().path != kStoreEventPath; }

// Returns the last event of `digest` that was not undone, if that is a retraction.
const FileVersion* find_last_retraction(RecordDigest digest, const RegistryView& registry) {
  for (const RegistryMatch* event : list_events(digest, registry) | std::views::reverse) {
    if (!event->is_undone) return is_retraction_event(event) ? &event->version.value() : nullptr;
  }
  return nullptr;
}

// Collects the events of one ingest.
class EventWriter {
 public:
  EventWriter(const RegistryView& registry, std::vector<RegistryEntry>& entries)
      : registry_(registry), entries_(entries) {}

  void add_event(RecordDigest digest, FileVersion event) {
    const auto [entry, is_new] = lists_.try_emplace(digest);
    auto& [size, latest] = entry->second;
    if (const RegistryMatch* match = registry_.find_entry(make_retraction_key(digest)); match != nullptr && is_new) {
      size = registry_.get_counter(make_event_count_key(digest));
      latest = match->version;
    }
    if (latest) entries_.push_back({make_event_key(digest, size++), std::exchange(latest, std::nullopt)});
    if (event.path == kStoreEventPath) return entries_.push_back({make_event_key(digest, size++), std::move(event)});
    latest = std::move(event);
  }

  void finish_lists() {
    for (auto& [digest, list] : lists_) {
      entries_.push_back({make_retraction_key(digest), std::move(list.latest)});
      if (list.size > 0) entries_.push_back({make_event_count_key(digest), FileVersion{.record_count = list.size}});
    }
  }

  bool has_events() const { return !lists_.empty(); }

 private:
  struct EventList {
    uint64_t size = 0;
    std::optional<FileVersion> latest;
  };

  const RegistryView& registry_;
  std::vector<RegistryEntry>& entries_;
  std::map<RecordDigest, EventList> lists_;
};

}  // namespace

std::vector<RegistryKey> list_retraction_keys(const FileRecords& records) {
  std::vector<RegistryKey> keys = {make_retraction_count_key(), make_log_key(records.added_column_count)};
  if (const auto digest = find_cancelled_digest(records)) keys.push_back(make_successor_key(*digest));
  return keys;
}

// The `record_count` of its version is the number of files of retractions.
RegistryKey make_retraction_count_key() { return hash_key_text("retraction count"); }

uint64_t count_retraction_files(const RegistryView& registry) {
  return registry.get_counter(make_retraction_count_key());
}

void RetractionIndex::fetch_log(uint32_t added_column_count, uint64_t file_count) {
  std::vector keys(1, make_log_key(added_column_count));
  // The log is full if it has pages, and each page has at least one digest.
  for (uint64_t index = registry_.get_counter(keys[0]); index > 0 && kMaxLoggedFileCount + keys.size() <= file_count;)
    keys.push_back(make_log_page_key(added_column_count, --index));
  std::erase_if(keys, [&](const RegistryKey& key) { return !log_keys_.insert(key).second; });
  registry_.fetch_entries(keys);
  std::set<RecordDigest> digests;
  for (const RegistryKey& key : keys) digests.insert_range(read_log(key, registry_));
  fetch_events(digests, registry_);
  std::vector<const FileVersion*> new_retractions;
  std::vector<RegistryKey> page_keys;
  for (const RecordDigest digest : digests) {
    const FileVersion* retraction = find_last_retraction(digest, registry_);
    if (retraction == nullptr || !retractions_.emplace(retraction->checksum, retraction).second) continue;
    new_retractions.push_back(retraction);
    page_keys.append_range(list_sample_page_keys(*retraction));
  }
  registry_.fetch_entries(page_keys);
  for (const FileVersion* retraction : new_retractions) {
    for (const uint64_t checksum : list_samples(*retraction)) samples_.emplace(checksum, retraction);
  }
}

std::vector<uint64_t> RetractionIndex::list_samples(const FileVersion& retraction) const {
  std::vector<uint64_t> checksums = retraction.scattered_checksums;
  for (const RegistryKey& key : list_sample_page_keys(retraction)) {
    if (const RegistryMatch* page = registry_.find_entry(key))
      checksums.append_range(page->version.value().scattered_checksums);
  }
  return checksums;
}

std::set<const FileVersion*> RetractionIndex::fetch_later_retractions(const FileVersion& first_version,
                                                                      const FileVersion& last_version,
                                                                      const TrackedFile& file) {
  const uint64_t file_count = count_retraction_files(registry_);
  if (file_count <= first_version.retraction_count) return {};
  for (uint32_t count = first_version.added_column_count; count <= file.records.added_column_count; ++count)
    fetch_log(count, file_count - std::min(file_count, last_version.retraction_count));
  // Below feature version 7, each `retraction_count` is 0, so only the successor entry has the order.
  const RegistryKey successor_key = make_successor_key({first_version.record_count, first_version.checksum});
  if (first_version.host_hash == 0) registry_.fetch_entries({&successor_key, 1});
  const RegistryMatch* successor = first_version.host_hash == 0 ? registry_.find_entry(successor_key) : nullptr;
  const auto precedes_first_version = [&](const FileVersion& retraction) {
    return retraction.retraction_count == 0 && successor != nullptr && !successor->is_undone &&
           std::ranges::contains(successor->version.value().scattered_checksums,
                                 hash_retraction_id(retraction.ingest_id));
  };
  return {std::from_range, retractions_ | std::views::values | std::views::filter([&](const FileVersion* retraction) {
                             return retraction->retraction_count >= first_version.retraction_count &&
                                    retraction->added_column_count >= first_version.added_column_count &&
                                    !precedes_first_version(*retraction);
                           })};
}

void RetractionIndex::remove_unrelated_retractions(std::set<const FileVersion*>& retractions, const TrackedFile& file,
                                                   uint64_t record_count, const InputOptions& options) {
  std::set<uint32_t> added_column_counts;
  for (const FileVersion* retraction : retractions) added_column_counts.insert(retraction->added_column_count);
  std::set<const FileVersion*> related;
  const auto is_sampled = [&](uint64_t checksum) { return samples_.contains(checksum); };
  for (const uint32_t count : added_column_counts) {
    for (const uint64_t checksum : select_checksums(file.make_view(count), record_count, options, is_sampled)) {
      for (auto [sample, end] = samples_.equal_range(checksum); sample != end; ++sample) related.insert(sample->second);
    }
  }
  std::erase_if(retractions, [&](const FileVersion* retraction) { return !related.contains(retraction); });
}

void fetch_retractions(std::span<const FileVersion> versions, RegistryView& registry) {
  std::set<RecordDigest> digests;
  for (const FileVersion& version : versions)
    digests.insert_range(list_cancelling_sets(version, registry) | std::views::join);
  fetch_events(std::move(digests), registry);
}

std::vector<std::string> list_retraction_ids(const FileVersion& version, const RegistryView& registry) {
  std::vector<std::string> ingest_ids;
  for (const std::multiset<RecordDigest>& digests : list_cancelling_sets(version, registry)) {
    std::vector<std::string> part_ids;
    for (const RecordDigest digest : digests) {
      if (const FileVersion* retraction = find_last_retraction(digest, registry))
        part_ids.push_back(retraction->ingest_id);
    }
    if (part_ids.size() == digests.size()) ingest_ids.append_range(part_ids);
  }
  return ingest_ids;
}

std::vector<std::string> list_all_retraction_ids(const FileVersion& version, const RegistryView& registry) {
  std::vector<std::string> ingest_ids = list_retraction_ids(version, registry);
  for (const RegistryMatch* event : list_events({version.record_count, version.checksum}, registry)) {
    if (is_retraction_event(event) && !event->is_undone) ingest_ids.push_back(event->version.value().ingest_id);
  }
  return ingest_ids;
}

bool is_retracted_by_previous_release(const FileVersion& version, const RegistryView& registry) {
  const FileVersion* retraction = find_last_retraction({version.record_count, version.checksum}, registry);
  return retraction != nullptr && retraction->record_count == 0;
}

VersionEvents RetractionAttributor::attribute_events(const FileVersion& version) {
  VersionEvents attributed;
  const auto list_later_events = [&](RecordDigest digest) {
    std::vector<const RegistryMatch*> events;
    for (const RegistryMatch* event : list_events(digest, registry_)) {
      if (!is_retraction_event(event) && !first_ingest_id_.empty() && event->version->ingest_id == first_ingest_id_)
        events.clear();
      if (!event->is_undone) events.push_back(event);
    }
    return events;
  };
  const auto get_identity = [](const FileVersion& retraction, RecordDigest digest) {
    return std::tuple(retraction.checksum == 0 ? digest.checksum : retraction.checksum, retraction.ingest_id,
                      retraction.retraction_count);
  };
  const auto attribute_set = [&](const std::multiset<RecordDigest>& digests) {
    auto identities = identities_;
    for (const RecordDigest digest : digests) {
      const std::vector<const RegistryMatch*> events = list_later_events(digest);
      const auto event = std::ranges::find_if(events, [&](const RegistryMatch* event) {
        return is_retraction_event(event) && !identities.contains(get_identity(event->version.value(), digest));
      });
      if (event == events.end()) return false;
      identities.insert(get_identity((*event)->version.value(), digest));
      if (digests.size() == 1 && (*event)->version->is_appended) ++attributed.appended_count;
    }
    identities_ = std::move(identities);
    return true;
  };
  for (const std::multiset<RecordDigest>& digests : list_cancelling_sets(version, registry_)) {
    while (attribute_set(digests)) ++attributed.retraction_count;
  }
  const RecordDigest digest{version.record_count, version.checksum};
  for (const RegistryMatch* event : list_later_events(digest)) {
    if (!is_retraction_event(event)) attributed.ingest_ids.push_back(event->version.value().ingest_id);
  }
  // A client that keeps no list of events overwrites a retraction, which then remains only in the log.
  const auto logged_count = std::ranges::count(read_log(make_log_key(version.added_column_count), registry_), digest);
  const auto recorded_count = std::ranges::count_if(list_events(digest, registry_), is_retraction_event);
  attributed.was_retracted = recorded_count > 0;
  if (attributed.was_retracted) attributed.retraction_count += std::max<int64_t>(logged_count - recorded_count, 0);
  return attributed;
}

bool RetractionAttributor::is_attributed(const FileVersion& retraction) const {
  return identities_.contains({retraction.checksum, retraction.ingest_id, retraction.retraction_count});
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

void fetch_defaulted_prefixes(std::span<const TrackedFile> files, RegistryView& registry) {
  std::vector<RegistryKey> keys;
  for (const TrackedFile& file : files) {
    for (uint32_t count = 0; !file.earlier_records.empty() && count <= file.records.added_column_count; ++count)
      keys.push_back(make_defaulted_prefix_key({file.get_records(count).count, file.get_records(count).checksum}));
  }
  registry.fetch_entries(keys);
}

void find_defaulted_prefix(TrackedFile& file, const FileVersion& version, RegistryView& registry,
                           const InputOptions& options) {
  if (file.earlier_records.empty()) return;
  const FileVersion* prefix = has_default_values(file, version, options)
                                  ? fetch_defaulted_prefix({version.record_count, version.checksum}, version, registry)
                                  : &version;
  if (prefix != nullptr) file.defaulted_prefix = {prefix->record_count, prefix->added_column_count};
}

void check_retractions_match_schema(std::span<const TrackedFile> files, RegistryView& registry, const Schema& schema) {
  for (const TrackedFile& file : files) {
    if (file.earlier_records.empty() || file.records.negated_count == 0) continue;
    const FileRecords& original = file.earlier_records.front();
    FileVersion cancelled = file.records.make_version();
    cancelled.checksum = file.records.negated_checksum;
    if (const FileVersion* prefix =
            fetch_defaulted_prefix({original.count, original.negated_checksum}, cancelled, registry)) {
      throw_error(ErrorCode::kInvalidInput,
                  "{0} retracts a file whose first {1} records were stored before `dataset add-column`, and have the "
                  "default in an added column, so nothing is stored; retract the first {1} rows from one file with{2}, "
                  "and the others from a second file, and then ingest any corrected version with --store-rewritten; to "
                  "store these retractions as they are, {3}",
                  file.input.path, prefix->record_count, format_default_options(schema, prefix->added_column_count),
                  kWholeFileRemedy);
    }
    if (!original.omits_values) continue;
    for (size_t count = file.records.added_column_count + 1; count-- > 0;) {
      if (!has_original_file(file.get_records(count), registry)) continue;
      if (!file.get_records(count).omits_values) break;
      throw_error(ErrorCode::kInvalidInput,
                  "{} retracts a file that was stored before `dataset add-column`, but differs from the default in an "
                  "added column, so nothing is stored; to cancel that file, pass{}, and to store these retractions as "
                  "they are, {}",
                  file.input.path, format_default_options(schema, count), kWholeFileRemedy);
    }
  }
}

std::vector<RegistryEntry> list_retraction_entries(std::span<const TrackedFile> files, const RegistryView& registry,
                                                   const std::string& ingest_id) {
  std::vector<RegistryEntry> entries;
  std::map<uint32_t, std::vector<RecordDigest>> logs;  // By added_column_count.
  EventWriter events(registry, entries);
  uint64_t retraction_count = count_retraction_files(registry);
  const auto has_retraction = [&](RecordDigest digest) {
    return std::ranges::any_of(list_events(digest, registry), is_retraction_event);
  };
  for (const TrackedFile& file : files) {
    for (uint32_t count = 0; count <= file.records.added_column_count; ++count) {
      const FileRecords& records = file.get_records(count);
      const RegistryKey prefix_key = make_defaulted_prefix_key({records.count, records.checksum});
      if (const auto& prefix = file.defaulted_prefix) {
        entries.push_back(
            {prefix_key,
             FileVersion{.added_column_count = prefix->second, .record_count = prefix->first, .ingest_id = ingest_id}});
      } else if (const RegistryMatch* match = registry.find_entry(prefix_key);
                 match != nullptr && match->version && match->version->is_appended == match->is_undone) {
        FileVersion version = *match->version;
        version.ingest_id = ingest_id;
        version.is_appended = true;
        entries.push_back({prefix_key, std::move(version)});
      }
      std::set<RecordDigest> stored_digests;
      for (const std::multiset<RecordDigest>& digests : list_cancelling_sets(records.make_version(), registry)) {
        if (std::ranges::all_of(digests, has_retraction)) stored_digests.insert_range(digests);
      }
      if (!stored_digests.empty()) stored_digests.insert({records.count, records.checksum});
      for (const RecordDigest digest : stored_digests)
        events.add_event(digest, {.path = kStoreEventPath, .ingest_id = ingest_id});
      const auto digest = find_cancelled_digest(records);
      if (!digest) continue;
      const auto pages = file.cancelled_first_checksums | std::views::chunk(kSamplePageSize);
      FileVersion retraction{.added_column_count = file.records.added_column_count,
                             .record_count = digest->count,
                             .checksum = file.records.negated_checksum,
                             .size = pages.size(),
                             .ingest_id = ingest_id,
                             .is_appended = file.stored_record_count > 0,
                             .scattered_checksums = file.cancelled_checksums,
                             .omitted_record_count = file.stored_record_count,
                             .retraction_count = retraction_count};
      if (count == file.records.added_column_count) {
        for (const auto& [key, page] : std::views::zip(list_sample_page_keys(retraction), pages))
          entries.push_back({key, FileVersion{.scattered_checksums = {std::from_range, page}}});
      }
      events.add_event(*digest, std::move(retraction));
      if (!logs.contains(count)) logs[count] = read_log(make_log_key(count), registry);
      logs[count].push_back(*digest);
    }
    retraction_count += file.records.may_cancel_file() ? 1 : 0;
    if (file.predecessor_retraction_ids.empty()) continue;
    constexpr size_t kMaxIdCount = 256;  // An entry must fit a page of the index.
    entries.push_back(
        {make_successor_key({file.records.count, file.records.checksum}),
         FileVersion{
             .ingest_id = ingest_id,
             .scattered_checksums = {std::from_range, file.predecessor_retraction_ids | std::views::take(kMaxIdCount) |
                                                          std::views::transform(hash_retraction_id)}}});
  }
  events.finish_lists();
  if (events.has_events())
    entries.push_back({make_retraction_count_key(), FileVersion{.record_count = retraction_count}});
  for (const auto& [count, digests] : logs) add_log_entries(count, digests, registry, entries);
  return entries;
}

}  // namespace tercet
