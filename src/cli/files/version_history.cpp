#include "cli/files/version_history.h"

#include "base/failpoint.h"
#include "cli/files/file_comparison.h"
#include "cli/files/retractions.h"

namespace tercet {
namespace {

// Per history, so that a file that is delivered again and again costs no more lookups.
constexpr uint64_t kMaxCopyCount = 64;

// The `record_count` of this key's version is the size of the list.
RegistryKey make_history_size_key(uint64_t first_checksum) {
  return hash_key_text(format_text("history {}", first_checksum));
}

RegistryKey make_history_key(uint64_t first_checksum, uint64_t index) {
  return hash_key_text(format_text("history {} {}", first_checksum, index));
}

uint64_t get_history_size(uint64_t first_checksum, const RegistryView& registry) {
  return registry.get_counter(make_history_size_key(first_checksum));
}

// The first host that stores a file from a path has the key without a host.
RegistryKey select_path_key(const TrackedFile& file, const RegistryView& registry) {
  const RegistryKey key = file.make_path_key();
  const RegistryMatch* match = registry.find_entry(key);
  const bool is_local = match == nullptr || is_local_version(match->version.value(), file, file.input.canonical_path);
  return is_local ? key : hash_key_text(format_text("host {} {}", get_host_hash(), file.identity));
}

// Calls `add_keys(view, keys)` for each file with each of its schemas, and fetches the keys.
void fetch_view_keys(std::span<const TrackedFile> files, RegistryView& registry,
                     const std::function<void(const TrackedFile&, std::set<RegistryKey>&)>& add_keys) {
  std::set<RegistryKey> keys;
  for (const TrackedFile& file : files) {
    add_keys(file, keys);
    for (const TrackedFile& view : file.list_earlier_views()) add_keys(view, keys);
  }
  registry.fetch_entries(std::vector(std::from_range, keys));
}

FileVersion make_copy_version(const TrackedFile& file, const FileVersion& original) {
  FileVersion version = file.make_version(original.ingest_id);
  version.status_hash = 0;  // Feature version 6 has this field too.
  version.is_appended = original.is_appended;
  version.omitted_record_count = original.omitted_record_count;
  version.is_last_record_complete |= original.is_last_record_complete;
  return version;
}

// Returns the key under which release 0.4.0 finds `version`, which has the first record of `file`.
RegistryKey make_sample_key(TrackedFile file, const FileVersion& version) {
  const uint64_t complete_count = version.record_count - (version.is_last_record_complete ? 0 : 1);
  const size_t sample_count = std::bit_width(std::max<uint64_t>(complete_count, 1) - 1);
  file.records.samples.assign_range(version.record_samples | std::views::take(sample_count));
  return file.list_sample_keys().back();
}

// Returns `file` with the first records of `version`, and so with the keys of its history.
TrackedFile make_version_view(const FileVersion& version, const TrackedFile& file) {
  TrackedFile view = file.make_sibling(file.input.canonical_path);
  view.records = {.count = version.record_count,
                  .first_checksum = version.first_record_checksum,
                  .samples = version.record_samples};
  return view;
}

// Returns the versions with the first record of `view`, the oldest first.
std::vector<const RegistryMatch*> list_history(const TrackedFile& view, const RegistryView& registry) {
  const RegistryMatch* latest = registry.find_entry(view.make_first_record_key());
  if (latest == nullptr) return {};
  std::vector history(std::from_range, registry.get_list(make_history_size_key(view.records.first_checksum)));
  history.push_back(latest);
  for (const RegistryKey& key : view.list_sample_keys() | std::views::reverse) {
    const RegistryMatch* match = registry.find_entry(key);
    const auto is_same_version = [&](const RegistryMatch* other) {
      const FileVersion &left = match->version.value(), &right = other->version.value();
      return left.checksum == right.checksum && left.ingest_id == right.ingest_id && left.path == right.path;
    };
    if (match != nullptr && std::ranges::none_of(history, is_same_version)) history.insert(history.begin(), match);
  }
  return history;
}

}  // namespace

void fetch_versions(std::span<const TrackedFile> files, RegistryView& registry, bool includes_history) {
  evaluate_failpoint("ingest.before_version_lookup");
  fetch_view_keys(files, registry, [](const TrackedFile& view, std::set<RegistryKey>& keys) {
    keys.insert(make_text_sizes_key());
    keys.insert_range(list_retraction_keys(view.records));
    if (view.status) keys.insert(view.make_path_key());
    if (view.status && view.records.count > 0) keys.insert(view.make_first_record_key());
  });
  fetch_view_keys(files, registry, [&](const TrackedFile& view, std::set<RegistryKey>& keys) {
    if (const RegistryKey key = select_path_key(view, registry); key != view.make_path_key()) keys.insert(key);
    if (registry.find_entry(view.make_first_record_key()) == nullptr) return;
    keys.insert(make_history_size_key(view.records.first_checksum));
    keys.insert_range(view.list_sample_keys());
  });
  if (!includes_history) return;
  std::map<RegistryKey, std::vector<RegistryKey>> key_lists;
  for (const TrackedFile& file : files) {
    for (size_t count = 0; count <= file.records.added_column_count; ++count) {
      const uint64_t first_checksum = file.get_records(count).first_checksum;
      const uint64_t size = get_history_size(first_checksum, registry);
      if (size == 0) continue;
      std::vector<RegistryKey>& keys = key_lists[make_history_size_key(first_checksum)];
      while (keys.size() < size) keys.push_back(make_history_key(first_checksum, keys.size()));
    }
  }
  registry.fetch_lists(key_lists);
}

bool have_same_origin(const FileVersion& left, const FileVersion& right) {
  return (!left.path.empty() && left.path == right.path) ||
         (left.inode_hash != 0 && left.inode_hash == right.inode_hash);
}

bool may_continue_version(const FileVersion& later, const FileVersion& earlier) {
  const uint64_t continued_checksum = get_continued_checksum(later);
  if (continued_checksum != 0 &&
      (continued_checksum == earlier.checksum || later.added_column_count == earlier.added_column_count))
    return continued_checksum == earlier.checksum;
  if (later.omitted_record_count == 0 ? earlier.record_count >= later.record_count
                                      : earlier.record_count != later.omitted_record_count)
    return false;
  if (later.added_column_count != earlier.added_column_count) return have_same_origin(later, earlier);
  const size_t sample_count = std::bit_width(earlier.record_count - 1);
  return later.first_record_checksum == earlier.first_record_checksum &&
         std::ranges::equal(later.record_samples | std::views::take(sample_count),
                            earlier.record_samples | std::views::take(sample_count));
}

bool is_local_version(const FileVersion& version, const TrackedFile& file, const std::string& path) {
  if (version.host_hash == 0 || version.host_hash == get_host_hash()) return true;
  // A container can have a new host name in each run, and several hosts can mount one directory.
  return version.inode_hash == file.status.value().inode_hash || version.directory_hash == hash_parent_inode(path);
}

bool is_unchanged_at_own_path(const FileVersion& version) {
  const std::optional<FileStatus> status = read_file_status(version.path);
  return status && status->size == version.size && hash_file_sample(version.path, version.size) == version.sample_hash;
}

const RegistryMatch* find_path_version(const TrackedFile& file, const RegistryView& registry) {
  return file.status ? registry.find_entry(select_path_key(file, registry)) : nullptr;
}

std::vector<RegistryMatch> list_predecessors(const TrackedFile& file, const RegistryView& registry) {
  std::vector<RegistryMatch> matches;
  if (!file.status || !file.input.table_directory.empty()) return matches;  // A table's files are immutable.
  const RegistryMatch* path_match = find_path_version(file, registry);
  const auto add_match = [&](const RegistryMatch* match) {
    // A version has a later schema only if this ingest's is outdated, which the leader notices.
    if (match->version.value().added_column_count > file.records.added_column_count) return;
    FileVersion& version = matches.emplace_back(*match).version.value();
    if (match == path_match) version.scattered_checksums.clear();
    if (version.scattered_checksums.size() == 2) version.inode_hash = version.scattered_checksums.back();
  };
  bool may_have_prefix = false;  // If so, any later appended version may have superseded or cancelled it.
  const auto add_similar_files = [&](const TrackedFile& view) {
    const std::vector<const RegistryMatch*> history = list_history(view, registry);
    // The original of a reordered copy has other samples.
    std::set<uint64_t> checksums = {view.records.checksum};
    if (path_match != nullptr) checksums.insert(path_match->version.value().checksum);
    for (const RegistryMatch* match : history) {
      if (may_start_with(file, match->version.value())) checksums.insert(match->version->checksum);
    }
    for (const RegistryMatch* match : history) {
      const FileVersion& version = match->version.value();
      may_have_prefix |= may_start_with(file, version);
      if (checksums.contains(version.checksum) || may_be_start_of(file, version) || match == history.back() ||
          (may_have_prefix && is_grown_version(version)))
        add_match(match);
    }
  };
  std::ranges::for_each(file.list_earlier_views(), add_similar_files);
  add_similar_files(file);
  const auto get_checksum = [](const RegistryMatch& match) { return match.version.value().checksum; };
  if (path_match != nullptr && !std::ranges::contains(matches, get_checksum(*path_match), get_checksum)) {
    const auto similar_count = std::ssize(matches);
    add_match(path_match);
    std::ranges::rotate(matches, matches.begin() + similar_count);
  }
  return matches;
}

void fetch_histories(std::span<const FileVersion> versions, const TrackedFile& file, RegistryView& registry) {
  std::vector<TrackedFile> views;
  for (const FileVersion& version : versions) views.push_back(make_version_view(version, file));
  fetch_versions(views, registry);
  std::map<uint64_t, FileVersion> listed_versions;  // By checksum.
  for (const FileVersion& version : versions) {
    for (const auto& [listed, is_undone] : list_related_versions(version, file, registry))
      listed_versions.try_emplace(listed.value().checksum, *listed);
  }
  fetch_retractions(std::vector(std::from_range, listed_versions | std::views::values), registry);
}

std::vector<RegistryMatch> list_related_versions(const FileVersion& version, const TrackedFile& file,
                                                 const RegistryView& registry) {
  std::vector<RegistryMatch> matches;
  for (const RegistryMatch* match : list_history(make_version_view(version, file), registry)) {
    const FileVersion& listed = match->version.value();
    if (listed.is_appended || listed.checksum == version.checksum || listed.record_count < version.record_count)
      matches.push_back(*match);
  }
  return matches;
}

std::vector<FileVersion> fetch_versions_starting_with(std::span<const uint64_t> first_checksums,
                                                      const TrackedFile& file, RegistryView& registry) {
  std::vector<FileVersion> versions;
  for (const auto chunk : first_checksums | std::views::chunk(kMaxRegistryRequestSize)) {
    std::vector<TrackedFile> views;
    for (const uint64_t checksum : chunk)
      views.push_back(make_version_view({.record_count = 1, .first_record_checksum = checksum}, file));
    fetch_versions(views, registry);
    for (const TrackedFile& view : views) {
      std::set<std::pair<uint64_t, std::string>> identities;
      for (const RegistryMatch* match : list_history(view, registry)) {
        const FileVersion& version = match->version.value();
        if (!is_copy_version(version) && identities.emplace(version.checksum, version.path).second)
          versions.push_back(version);
      }
    }
  }
  return versions;
}

bool may_have_live_records(const RegistryMatch* match) {
  return match != nullptr && (!match->is_undone || match->version.value().is_appended);
}

std::vector<RegistryKey> list_guard_keys(const TrackedFile& file, const RegistryView& registry) {
  if (!file.status || file.records.count == 0) return {};
  return {file.make_content_key(), file.make_first_record_key(), make_history_size_key(file.records.first_checksum),
          select_path_key(file, registry)};
}

const FileVersion* RegistryUpdate::find_latest_version(const TrackedFile& file) const {
  if (const auto entry = latest_indexes_.find(file.records.first_checksum); entry != latest_indexes_.end())
    return &entries_[entry->second].version.value();
  const RegistryMatch* match = registry_.find_entry(file.make_first_record_key());
  return match == nullptr ? nullptr : &match->version.value();
}

void RegistryUpdate::set_latest_version(const TrackedFile& file, FileVersion version) {
  if (const FileVersion* latest = find_latest_version(file)) {
    const FileVersion displaced = *latest;
    append_to_history(displaced);
    if (get_cluster_feature_version() < 7 && displaced.checksum != file.stored_checksum &&
        displaced.checksum != version.checksum)
      entries_.push_back({make_sample_key(file, displaced), displaced});
  }
  latest_indexes_[file.records.first_checksum] = entries_.size();
  entries_.push_back({file.make_first_record_key(), std::move(version)});
}

void RegistryUpdate::append_to_history(FileVersion version) {
  const uint64_t first_checksum = version.first_record_checksum;
  uint64_t& size =
      history_sizes_.try_emplace(first_checksum, get_history_size(first_checksum, registry_)).first->second;
  if (is_copy_version(version)) {
    const auto [copy_count, is_new] = copy_counts_.try_emplace(first_checksum);
    if (is_new) {
      copy_count->second =
          std::ranges::count_if(registry_.get_list(make_history_size_key(first_checksum)),
                                [](const RegistryMatch* match) { return is_copy_version(match->version.value()); });
    }
    if (copy_count->second++ >= kMaxCopyCount) return;
  }
  entries_.push_back({make_history_key(first_checksum, size++), std::move(version)});
}

void RegistryUpdate::add_identity_entries(const TrackedFile& file, bool is_appended) {
  if (file.status && file.status->is_settled) entries_.push_back({.key = file.make_status_key()});
  if (file.records.count == 0) return;
  entries_.push_back({.key = file.make_content_key()});
  if (is_appended) entries_.back().version = {.is_appended = true};
}

void RegistryUpdate::add_path_entry(const TrackedFile& file, FileVersion version) {
  version.path.clear();
  version.scattered_checksums = file.scattered_checksums;
  entries_.push_back({select_path_key(file, registry_), std::move(version)});
}

// For a `copy` whose original is not in the history of its first record. The first such copy stands for the original.
FileVersion RegistryUpdate::make_substitute_version(const TrackedFile& copy, const std::string& ingest_id,
                                                    bool is_original_whole) {
  FileVersion version = copy.make_version(ingest_id);
  if (!is_original_whole) version.is_appended = true, version.omitted_record_count = version.record_count;
  const bool is_first = substitutes_.emplace(version.first_record_checksum, version.checksum).second;
  return is_first ? version : make_copy_version(copy, version);
}

void RegistryUpdate::add_stored_file(const TrackedFile& file, const std::string& ingest_id) {
  add_identity_entries(file, file.stored_record_count > 0);
  if (!file.status || file.records.count == 0) return;
  FileVersion version = file.make_version(ingest_id);
  version.retraction_count = count_retraction_files(registry_);
  add_path_entry(file, version);
  set_latest_version(file, version);
  for (const TrackedFile& copy : file.copies) {
    add_identity_entries(copy, version.is_appended);
    const bool has_same_start = copy.records.first_checksum == file.records.first_checksum;
    const FileVersion copy_version = has_same_start ? make_copy_version(copy, version)
                                                    : make_substitute_version(copy, ingest_id, !version.is_appended);
    add_path_entry(copy, copy_version);
    has_same_start ? append_to_history(copy_version) : set_latest_version(copy, copy_version);
  }
}

void RegistryUpdate::add_skipped_file(const TrackedFile& file, const std::string& ingest_id) {
  const RegistryMatch* content = registry_.find_entry(file.make_content_key());
  const bool is_appended = content != nullptr && content->version;
  add_identity_entries(file, is_appended);
  if (file.records.count == 0) return;
  std::optional<FileVersion> original;
  bool is_listed = !file.input.table_directory.empty();
  for (const auto& [stored, is_undone] : list_predecessors(file, registry_)) {
    if (stored.value().checksum != file.records.checksum ||
        stored->first_record_checksum != file.records.first_checksum)
      continue;
    is_listed |= stored->path == file.input.canonical_path && stored->sample_hash == file.sample_hash &&
                 is_local_version(*stored, file, stored->path);
    original = stored;
  }
  FileVersion version = original    ? make_copy_version(file, *original)
                        : is_listed ? file.make_version(ingest_id)
                                    : make_substitute_version(file, ingest_id, !ingest_id.empty() && !is_appended);
  // A version at this path with the same first record may be a longer one of this file.
  const RegistryMatch* previous = find_path_version(file, registry_);
  if (previous == nullptr || previous->version.value().first_record_checksum != file.records.first_checksum)
    add_path_entry(file, version);
  if (find_latest_version(file) == nullptr) {
    set_latest_version(file, std::move(version));
  } else if (!is_listed) {
    append_to_history(std::move(version));
  }
}

std::vector<RegistryEntry> RegistryUpdate::take_entries() {
  for (const auto& [first_checksum, size] : history_sizes_)
    entries_.push_back({make_history_size_key(first_checksum), FileVersion{.record_count = size}});
  if (get_cluster_feature_version() < 7) {
    for (auto& [key, version] : entries_) {
      if (!version) continue;
      version->omitted_record_count = version->retraction_count = 0;
      version->host_hash = version->inode_hash = version->directory_hash = 0;
    }
  }
  return std::move(entries_);
}

}  // namespace tercet
