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

}  // namespace tercet
