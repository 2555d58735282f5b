// Recognizes the versions of stored files that have since grown into other records than those of an input file.
#pragma once

#include "client/registry_view.h"

namespace tercet {

// Removes those of `matches` whose file, and each recorded copy of it, was continued by a version that does not match.
// `matches` are the `predecessors` with which one file starts. Their retractions must be fetched.
void remove_superseded_versions(std::vector<RegistryMatch>& matches, std::span<const RegistryMatch> predecessors,
                                const RegistryView& registry);

}  // namespace tercet
