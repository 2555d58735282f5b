// How an exporter learns that a later export has replaced one on its machine's disk while it was absent.
#pragma once

#include <string>
#include <vector>

#include "base/message.h"

namespace tercet {

struct MissedPublication {
  static constexpr FeatureVersion kSinceVersion = 7;
  std::string directory;
  int64_t generation = 0;  // Of the later export.
  std::string owner;       // The token that wrote it, and whose exports it replaces. Empty for an administrator.
  bool operator==(const MissedPublication&) const = default;
};

// Both requests go from an exporter to the leader.
struct ListMissedPublicationsRequest {
  static constexpr std::string_view kMethod = "export.list_missed_publications";
  using Response = std::vector<MissedPublication>;
  std::string machine;
};

// The machine no longer has the exports that `publications` replace.
struct ConfirmMissedPublicationsRequest {
  static constexpr std::string_view kMethod = "export.confirm_missed_publications";
  struct Response {};
  std::string machine;
  std::vector<MissedPublication> publications;
};

}  // namespace tercet
