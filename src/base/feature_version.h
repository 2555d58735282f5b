// The *feature version* numbers all stored and RPC formats together. A cluster writes those of its stored feature
// version, which is raised only when all of its programs read the new ones. docs/formats.md has the procedure.
#pragma once

#include <cstdint>
#include <string_view>

namespace tercet {

using FeatureVersion = uint32_t;

// This program reads the versions from the oldest to the newest.
inline constexpr FeatureVersion kOldestFeatureVersion = 2;
inline constexpr FeatureVersion kNewestFeatureVersion = 7;
// It cannot run beside a program that does not read this version, so its first leader raises a cluster to it.
inline constexpr FeatureVersion kMinRunningFeatureVersion = 6;

// A member of a message, which takes no bytes: the fields after it were added in `version`.
template <FeatureVersion version>
struct SinceVersion {
  static_assert(kOldestFeatureVersion < version && version <= kNewestFeatureVersion);
  bool operator==(const SinceVersion&) const = default;
};

// 0 unless T is a SinceVersion.
template <class T>
inline constexpr FeatureVersion kMarkerVersion = 0;
template <FeatureVersion version>
inline constexpr FeatureVersion kMarkerVersion<SinceVersion<version>> = version;

// Returns the highest version that this process knows its cluster to have stored. The leader learns it from the
// catalog, and every other process from the messages that it receives.
FeatureVersion get_cluster_feature_version();
void observe_cluster_feature_version(FeatureVersion version);

// Throws kConflict, naming `feature`, if `version` is below `required_version`.
void check_feature_enabled(std::string_view feature, FeatureVersion required_version,
                           FeatureVersion version = get_cluster_feature_version());
// Throws kInvalidInput if this program does not read `version`. Such data is intact, and must not be discarded.
void check_version_readable(std::string_view subject, FeatureVersion version);

// A *versioned magic* is seven characters, then '0' plus a version, such as "TCTCMT06".
class VersionedMagic {
 public:
  consteval explicit VersionedMagic(std::string_view prefix) {
    for (int index = 0; index < 7; ++index) prefix_ |= static_cast<uint64_t>(prefix.at(index)) << (8 * index);
  }
  constexpr uint64_t make_magic(FeatureVersion version) const { return prefix_ | (uint64_t{'0' + version} << 56); }
  constexpr bool matches_magic(uint64_t magic) const { return magic << 8 == prefix_ << 8; }
  static constexpr FeatureVersion get_version(uint64_t magic) { return static_cast<uint8_t>((magic >> 56) - '0'); }
  // Makes a checksum cover the version. Member lists and index pages had version 1, and seed 0, before version 6.
  static constexpr uint64_t get_checksum_seed(uint64_t magic) { return get_version(magic) - 1; }

 private:
  uint64_t prefix_ = 0;
};

}  // namespace tercet
