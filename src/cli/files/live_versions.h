// Decides which versions of files a dataset still has.
#pragma once

#include "client/registry_view.h"

namespace tercet {

enum class VersionState : uint8_t { kLive, kUndone, kRetracted, kCopy };

// Returns the state of the records that each of `versions` stored. Each retraction of exactly a version's records
// cancels one such version, and those whose records it omitted. `versions` are the oldest first, and their retractions
// must be fetched. Those with `prefix_checksums` are known to be starts of one file.
std::vector<VersionState> list_version_states(std::span<const RegistryMatch> versions, const RegistryView& registry,
                                              const std::set<uint64_t>& prefix_checksums = {});

}  // namespace tercet
