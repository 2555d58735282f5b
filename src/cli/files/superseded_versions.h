// Recognizes the versions of stored files that have since grown into other records than those of an input file.
#pragma once

#include "client/registry_view.h"

namespace tercet {

// Removes those of `matches` whose file, and each recorded copy of it, was continued by a version that does not match.
// `matches` are the `predecessors` with which the file with `inode_hash` starts. Their retractions must be fetched.
void remove_superseded_versions(std::vector<RegistryMatch>& matches, std::span<const RegistryMatch> predecessors,
                                uint64_t inode_hash, const RegistryView& registry);

}  // namespace tercet
