#include "cli/files/overwritten_versions.h"

#include "base/hash.h"
#include "cli/files/file_comparison.h"
#include "cli/files/retractions.h"
#include "cli/files/version_history.h"
#include "formats/input/input_paths.h"

namespace tercet {
namespace {

// Release 0.4.0 recorded a retraction only with the columns of its own time.
bool is_retracted_with_added_columns(const TrackedFile& file, const FileVersion& version, RegistryView& registry,
                                     const InputOptions& options) {
  for (uint32_t count = version.added_column_count + 1; count <= file.records.added_column_count; ++count) {
    PrefixChecksums checksums = {{version.record_count, 0}};
    compute_prefix_checksums(file.make_view(count), options, checksums);
    const FileVersion view{.added_column_count = count,
                           .record_count = version.record_count,
                           .checksum = checksums.at(version.record_count)};
    fetch_retractions({&view, 1}, registry);
    if (is_retracted_by_previous_release(view, registry)) return true;
  }
  return false;
}

std::span<const ListedDigest> find_files(const IngestListing& listing, uint64_t record_count, uint64_t checksum) {
  return std::ranges::equal_range(listing.files, std::pair(record_count, checksum), {},
                                  [](const ListedDigest& file) { return std::pair(file.record_count, file.checksum); });
}

// An ingest that stored or retracted the first `record_count` records of a file.
struct PrefixEvent {
  uint64_t ordinal = 0;
  uint64_t record_count = 0;
  bool is_retraction = false;
  auto operator<=>(const PrefixEvent&) const = default;
};

// Adds an event for each run of `retractions` whose digests add up to that of a negated prefix.
void add_retraction_events(std::span<const ListedDigest> retractions, uint64_t record_count, uint64_t negated_checksum,
                           std::set<PrefixEvent>& events) {
  ListedDigest sum;
  for (auto begin = retractions.begin(), end = begin; end != retractions.end(); ++end) {
    sum = {sum.record_count + end->record_count, sum.checksum + end->checksum};
    for (; sum.record_count > record_count; ++begin)
      sum = {sum.record_count - begin->record_count, sum.checksum - begin->checksum};
    if (sum.record_count == record_count && sum.checksum == negated_checksum)
      events.insert({end->ordinal, record_count, /*is_retraction=*/true});
  }
}

// Returns the events of the prefixes of `file` that have up to `record_count` records, in any of its schemas.
std::set<PrefixEvent> list_prefix_events(const TrackedFile& file, uint64_t record_count, const IngestListing& listing,
                                         const InputOptions& options) {
  std::set<PrefixEvent> events;
  PrefixChecksums checksums;
  for (const ListedDigest& stored : listing.files) {
    if (stored.record_count <= record_count) checksums.emplace_hint(checksums.end(), stored.record_count, 0);
  }
  PrefixChecksums negated_checksums = {{record_count, 0}};
  for (uint32_t count = 0; count <= file.records.added_column_count; ++count) {
    const TrackedFile view = file.make_view(count);
    compute_prefix_checksums(view, options, checksums);
    for (const auto [prefix_count, checksum] : checksums) {
      for (const ListedDigest& stored : find_files(listing, prefix_count, checksum)) {
        events.insert({stored.ordinal, prefix_count});
        negated_checksums[prefix_count] = 0;
      }
    }
    if (listing.retractions.empty()) continue;
    compute_prefix_checksums(view, options, negated_checksums, /*is_negated=*/true);
    for (const auto [prefix_count, checksum] : negated_checksums)
      add_retraction_events(listing.retractions, prefix_count, checksum, events);
  }
  return events;
}

// Returns whether `events` leave a range of records removed. One that they do not mention counts as live, since its
// ingests are forgotten.
bool has_removed_range(const std::set<PrefixEvent>& events, const IngestListing& listing) {
  std::map<uint64_t, std::optional<uint64_t>> counts;  // By the index after a range, which starts at the previous key.
  for (const PrefixEvent& event : events) counts[event.record_count];
  std::set<uint64_t> stored_ends = {0};
  for (const auto& [ordinal, end, is_retraction] : events) {
    const ListedIngest& ingest = listing.ingests.at(ordinal);
    uint64_t begin = 0;
    if (!is_retraction) {
      // An ingest that omitted records continued the longest shorter version.
      const uint64_t file_record_count = listing.file_record_counts.at(ordinal);
      const uint64_t omitted_count = file_record_count - std::min(file_record_count, ingest.digest.record_count);
      begin = std::min(*std::prev(stored_ends.lower_bound(end)), omitted_count);
      stored_ends.insert(end);
    }
    for (auto& [range_end, count] : std::ranges::subrange(counts.upper_bound(begin), counts.upper_bound(end))) {
      const uint64_t earlier_count = count.value_or(0);
      count = is_retraction ? std::max<uint64_t>(earlier_count, 1) - 1 : earlier_count + (ingest.is_undone ? 0 : 1);
    }
  }
  return std::ranges::contains(counts | std::views::values, std::optional<uint64_t>(0));
}

}  // namespace

bool may_hide_removal(const TrackedFile& file, const FileVersion& version, std::span<const RegistryMatch> matches,
                      RegistryView& registry, const InputOptions& options) {
  const IngestListing* listing = nullptr;
  if (may_be_of_previous_release(version)) {
    if (is_retracted_with_added_columns(file, version, registry, options)) return true;
    listing = registry.fetch_ingests();
  }
  // The earlier parts of such a version can be undone until they are forgotten.
  for (const auto& [stored, is_undone] : matches) {
    if (listing == nullptr && has_overwritten_parts(stored.value()) && has_ingest_id(*stored))
      listing = registry.fetch_ingests(stored->ingest_id);
  }
  if (listing == nullptr || (listing->retractions.empty() &&
                             std::ranges::none_of(listing->ingests | std::views::values, &ListedIngest::is_undone)))
    return false;
  return has_removed_range(list_prefix_events(file, version.record_count, *listing, options), *listing);
}

bool has_listed_duplicate(const FileVersion& version, std::span<const RegistryMatch> history, RegistryView& registry) {
  const IngestListing* listing = may_be_of_previous_release(version) ? registry.fetch_ingests() : nullptr;
  if (listing == nullptr) return false;
  std::vector<std::string> known_ids = list_all_retraction_ids(version, registry);
  for (const auto& [stored, is_undone] : history) known_ids.push_back(stored.value().ingest_id);
  const auto is_unknown = [&](const ListedDigest& digest) {
    const ListedIngest& ingest = listing->ingests.at(digest.ordinal);
    return digest.record_count == version.record_count && !ingest.is_undone &&
           !std::ranges::contains(known_ids, ingest.id);
  };
  // Release 0.4.0 also overwrote a retraction when its records were stored again.
  return std::ranges::count_if(find_files(*listing, version.record_count, version.checksum), is_unknown) >
         std::ranges::count_if(listing->retractions, is_unknown);
}

bool may_hide_duplicate(const TrackedFile& file, const FileVersion& version, std::span<const RegistryMatch> matches,
                        RegistryView& registry) {
  for (const auto& [stored, is_undone] : matches) {
    if (has_listed_duplicate(stored.value(), matches, registry)) return true;
  }
  if (!may_be_of_previous_release(version) ||
      (registry.fetch_ingests() != nullptr && !registry.has_forgotten_ingests()))
    return false;
  // The retraction of a longer version was meant for the file, and not for a duplicate.
  const RegistryMatch* latest = find_path_version(file, registry);
  if (latest != nullptr && latest->version.value().record_count > version.record_count &&
      is_retracted(*latest->version, registry))
    return false;
  // Only an ingest with --batch-id stores the duplicate of a remembered batch.
  const bool has_generated_id = version.ingest_id.size() == generate_random_id().size() &&
                                version.ingest_id.find_first_not_of("0123456789abcdef") == std::string::npos;
  return !is_object_url(version.path) && !version.is_appended && !has_generated_id;
}

}  // namespace tercet
