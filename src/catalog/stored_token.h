// The catalog's record of a role token. These types are stored; see dataset_catalog.h.
#pragma once

#include "base/feature_version.h"
#include "rpc/caller.h"

namespace tercet {

// It has no secret: the token's signature is derived from the cluster's token.
struct StoredToken {
  uint64_t id = 0;
  Role role = Role::kRead;
  uint64_t request_hash = 0;  // Of the request that created it.
  int64_t created_unix_ms = 0;
  std::optional<int64_t> revoked_unix_ms;
};

// Creates or revokes a token.
struct SetToken {
  static constexpr FeatureVersion kSinceVersion = 6;
  std::string name;
  StoredToken token;
};

}  // namespace tercet
