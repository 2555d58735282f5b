// How an exporter learns that a later publication has replaced the export on its machine's disk while it was absent.
#pragma once

#include <string>
#include <vector>

#include "base/message.h"

namespace tercet {

inline constexpr size_t kMaxPublicationWitnessCount = 5;

struct MissedPublication {
  static constexpr FeatureVersion kSinceVersion = 7;
  std::string directory;
  // All three are those of the later manifest.
  int64_t generation = 0;
  int64_t publication_number = 0;
  uint64_t manifest_hash = 0;
  // Of some exporters that took part. The publication replaces an export only while one of them still has it.
  std::vector<std::string> witness_addresses;
  std::string owner;  // The token that wrote it, and whose exports it replaces. Empty for an administrator.
  bool operator==(const MissedPublication&) const = default;
};

// Both requests go from an exporter to the leader.
struct ListMissedPublicationsRequest {
  static constexpr std::string_view kMethod = "export.list_missed_publications";
  struct Response {
    std::vector<MissedPublication> publications;
    uint64_t next_key = 0;  // The `start_key` of the next page, or 0 after the last.
  };
  std::string machine;
  uint64_t start_key = 0;
};

// The machine no longer has the exports that `publications`, which are of one page, replace.
struct ConfirmMissedPublicationsRequest {
  static constexpr std::string_view kMethod = "export.confirm_missed_publications";
  struct Response {};
  std::string machine;
  std::vector<MissedPublication> publications;
};

}  // namespace tercet
