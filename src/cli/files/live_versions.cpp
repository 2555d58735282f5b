#include "cli/files/live_versions.h"

#include "cli/files/retractions.h"
#include "cli/files/version_history.h"

namespace tercet {
namespace {

// Cancels the version `index`, and the chain of those that stored its first records.
void cancel_version(size_t index, std::span<const RegistryMatch> versions, const std::set<uint64_t>& prefix_checksums,
                    std::span<VersionState> states) {
  while (true) {
    if (states[index] == VersionState::kLive) states[index] = VersionState::kRetracted;
    const FileVersion& later = versions[index].version.value();
    if (!later.is_appended) return;
    // The longest is the continued one. Of its duplicates, a live one takes precedence.
    std::optional<std::tuple<uint64_t, bool, size_t>> continued;
    for (size_t earlier_index = 0; earlier_index < index; ++earlier_index) {
      const FileVersion& earlier = versions[earlier_index].version.value();
      const bool is_prefix = prefix_checksums.contains(later.checksum) && prefix_checksums.contains(earlier.checksum) &&
                             earlier.record_count < later.record_count &&
                             (later.omitted_record_count == 0 || earlier.record_count == later.omitted_record_count);
      if (states[earlier_index] == VersionState::kCopy || !(is_prefix || may_continue_version(later, earlier)))
        continue;
      const bool is_live = states[earlier_index] == VersionState::kLive;
      continued = std::max(continued, std::optional(std::tuple(earlier.record_count, is_live, earlier_index)));
    }
    if (!continued) return;
    index = std::get<2>(*continued);
  }
}

}  // namespace

std::vector<VersionState> list_version_states(std::span<const RegistryMatch> versions, const RegistryView& registry,
                                              const std::set<uint64_t>& prefix_checksums) {
  std::vector<VersionState> states;
  // By record count and checksum. Prefixes of one length are equal, even if their schemas and so their checksums
  // differ.
  std::map<std::pair<uint64_t, uint64_t>, std::vector<size_t>> duplicates;
  for (const RegistryMatch& match : versions) {
    const FileVersion& version = match.version.value();
    states.push_back(is_copy_version(version) ? VersionState::kCopy
                     : match.is_undone        ? VersionState::kUndone
                                              : VersionState::kLive);
    if (states.back() != VersionState::kLive) continue;
    const uint64_t checksum = prefix_checksums.contains(version.checksum) ? 0 : version.checksum;
    duplicates[{version.record_count, checksum}].push_back(states.size() - 1);
  }
  for (const std::vector<size_t>& indexes : duplicates | std::views::values) {
    const FileVersion& version = versions[indexes.front()].version.value();
    // If the records were stored after their last retraction, one version is live.
    const size_t max_count = indexes.size() - (is_retracted(version, registry) ? 0 : 1);
    if (max_count == 0) continue;
    for (const size_t index : indexes | std::views::take(std::min(max_count, count_retractions(version, registry))))
      cancel_version(index, versions, prefix_checksums, states);
  }
  return states;
}

}  // namespace tercet
