#include "cli/files/live_versions.h"

#include "cli/files/version_history.h"

namespace tercet {
namespace {

std::vector<RegistryMatch> select_prefixes(std::span<const RegistryMatch> versions,
                                           const std::set<uint64_t>& prefix_checksums) {
  std::vector<RegistryMatch> prefixes;
  for (const RegistryMatch& match : versions) {
    const FileVersion& version = match.version.value();
    if (is_copy_version(version) || !prefix_checksums.contains(version.checksum)) continue;
    if (has_overwritten_parts(version) && !match.is_undone)
      std::erase_if(prefixes,
                    [&](const auto& earlier) { return earlier.version->record_count < version.record_count; });
    prefixes.push_back(match);
  }
  return prefixes;
}

std::string get_first_ingest_id(std::span<const RegistryMatch> prefixes) {
  return prefixes.empty() ? "" : prefixes.front().version.value().ingest_id;
}

// Returns the index of the stored version that `versions[index]` continues.
std::optional<size_t> find_continued_index(std::span<const RegistryMatch> versions, size_t index) {
  const FileVersion& later = versions[index].version.value();
  while (later.is_appended && index-- > 0) {
    const FileVersion& earlier = versions[index].version.value();
    if (!is_copy_version(earlier) && may_continue_version(later, earlier)) return index;
  }
  return std::nullopt;
}

}  // namespace

StoredCounts::StoredCounts(std::span<const RegistryMatch> versions, const std::set<uint64_t>& prefix_checksums,
                           const RegistryView& registry)
    : attributor_(registry, get_first_ingest_id(select_prefixes(versions, prefix_checksums))) {
  const std::vector<RegistryMatch> prefixes = select_prefixes(versions, prefix_checksums);
  add_ingests(prefixes);
  add_diverged_retractions(versions, prefix_checksums);
  add_events(prefixes);
}

void StoredCounts::add_range(RecordRange range, int64_t count) {
  changes_[range.first] += count;
  changes_[range.second] -= count;
}

void StoredCounts::add_ingests(std::span<const RegistryMatch> prefixes) {
  uint64_t known_count = 0;
  for (const auto& [index, match] : std::views::enumerate(prefixes)) {
    const FileVersion& version = match.version.value();
    uint64_t begin = version.omitted_record_count;
    if (const auto continued = begin == 0 ? find_continued_index(prefixes, index) : std::nullopt)
      begin = prefixes[*continued].version.value().record_count;
    if (known_count < begin) add_range({known_count, begin}, 1);  // An ingest from before the registry has no version.
    add_range({begin, version.record_count}, match.is_undone ? 0 : 1);
    known_count = std::max(known_count, version.record_count);
  }
}

void StoredCounts::add_events(std::span<const RegistryMatch> prefixes) {
  std::set<std::string> ingest_ids;
  // The longest is first, since the retraction of a shorter one can be a part of its retraction.
  std::map<std::pair<uint64_t, uint64_t>, const FileVersion*, std::greater<>> distinct_versions;
  for (const auto& [version, is_undone] : prefixes) {
    ingest_ids.insert(version.value().ingest_id);
    distinct_versions.try_emplace({version->record_count, version->checksum}, &*version);
  }
  int64_t appended_count = 0;  // Of the longer retractions that continue the next shorter one.
  for (const FileVersion* version : distinct_versions | std::views::values) {
    const VersionEvents events = attributor_.attribute_events(*version);
    int64_t count = -events.retraction_count;
    if (events.was_retracted) count += std::exchange(appended_count, 0);
    appended_count += events.appended_count;
    // An ingest in another row order has no version among `prefixes`.
    for (const std::string& ingest_id : events.ingest_ids) count += ingest_ids.insert(ingest_id).second ? 1 : 0;
    add_range({0, version->record_count}, count);
  }
}

// The retraction of a grown file also cancels its earlier versions, with which a corrected file may still start.
void StoredCounts::add_diverged_retractions(std::span<const RegistryMatch> versions,
                                            const std::set<uint64_t>& prefix_checksums) {
  std::set<uint64_t> visited_checksums = prefix_checksums;
  for (size_t index = versions.size(); index-- > 0;) {
    const FileVersion& version = versions[index].version.value();
    if (is_copy_version(version) || !visited_checksums.insert(version.checksum).second) continue;
    int64_t retraction_count = attributor_.attribute_events(version).retraction_count;
    if (retraction_count == 0) continue;
    retraction_count -= std::ranges::count_if(versions, [&](const RegistryMatch& match) {
      const FileVersion& duplicate = match.version.value();
      return duplicate.checksum == version.checksum && !duplicate.is_appended && !is_copy_version(duplicate) &&
             !match.is_undone;
    });
    std::optional<size_t> earlier_index = index;
    while (earlier_index && !prefix_checksums.contains(versions[*earlier_index].version.value().checksum))
      earlier_index = find_continued_index(versions, *earlier_index);
    if (earlier_index && retraction_count > 0)
      add_range({0, versions[*earlier_index].version.value().record_count}, -retraction_count);
  }
}

int64_t StoredCounts::get_min_count(uint64_t record_count) const {
  int64_t count = 0;
  int64_t min_count = changes_.contains(0) ? INT64_MAX : 0;
  for (auto change = changes_.begin(); change != changes_.lower_bound(record_count); ++change)
    min_count = std::min(min_count, count += change->second);
  return min_count;
}

std::vector<RecordRange> StoredCounts::list_removed_ranges(uint64_t record_count) const {
  std::vector<RecordRange> ranges = {{0, record_count}};
  int64_t count = 0;
  for (auto change = changes_.begin(); change != changes_.lower_bound(record_count); ++change) {
    const bool was_live = count > 0;
    count += change->second;
    if (count > 0 && !was_live) ranges.back().second = change->first;
    if (count <= 0 && was_live) ranges.emplace_back(change->first, record_count);
  }
  if (ranges.front().second == 0) ranges.erase(ranges.begin());
  return ranges;
}

uint64_t StoredCounts::get_live_end() const {
  uint64_t end = 0;
  for (int64_t count = 0; const auto& [index, change] : changes_) {
    if (count > 0) end = index;
    count += change;
  }
  return end;
}

bool is_removed_version(const RegistryMatch& match, const RegistryView& registry) {
  return !may_have_live_records(&match) || is_retracted(match.version.value(), registry);
}

StoredCounts count_version_records(const FileVersion& version, std::span<const RegistryMatch> versions,
                                   const RegistryView& registry) {
  std::set<uint64_t> prefix_checksums = {version.checksum};
  std::vector<const FileVersion*> grown_versions;
  for (const RegistryMatch& match : versions | std::views::reverse) {
    const FileVersion& listed = match.version.value();
    const auto continues_listed = [&](const FileVersion* later) { return may_continue_version(*later, listed); };
    if (std::ranges::any_of(grown_versions | std::views::reverse, continues_listed))
      prefix_checksums.insert(listed.checksum);
    if (prefix_checksums.contains(listed.checksum) && is_grown_version(listed)) grown_versions.push_back(&listed);
  }
  return {versions, prefix_checksums, registry};
}

}  // namespace tercet
