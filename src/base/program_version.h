// What tells this release from its neighbors in a rolling upgrade.
#pragma once

#include <string_view>

#include "base/feature_version.h"

namespace tercet {

// Increment on any incompatible change to an RPC frame, together with kNewestFeatureVersion.
inline constexpr uint32_t kProtocolVersion = 7;
// The protocol of kMinRunningFeatureVersion, which clients use until the upgrade is finalized.
inline constexpr uint32_t kMinProtocolVersion = 7;
// Servers accept the versions from this one on. It must not exceed the previous release's kMinProtocolVersion.
inline constexpr uint32_t kOldestProtocolVersion = 7;

struct ProgramVersion {
  // Also the *kernel version*: plans, tasks and their outputs pass only between processes of one release.
  std::string_view release;
  FeatureVersion feature_version = kNewestFeatureVersion;
  uint32_t protocol_version = kProtocolVersion;
};

// Alone in its object file, which the tests replace by tests/upgrade/next_version.cpp to link a later release.
extern const ProgramVersion kProgramVersion;

}  // namespace tercet
