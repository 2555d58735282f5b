// A request to a bucket can take effect at any time after its client has lost the lock. So an attempt to export hashes
// random salts into the names of its staging area and its parts, and no later attempt uses a name that it deletes.
#pragma once

#include <string>

#include "base/feature_version.h"

namespace tercet {

// Below it, the salts are empty, since a program of release 0.4.0 derives the names from the export ID alone.
inline constexpr FeatureVersion kNameSaltVersion = 7;
inline constexpr const char* kPartSaltMember = "part_salt";  // Of the manifest.

// ExportTarget::owner_id encodes it. The owner ID of a file system's lock has no salts.
struct BucketAttempt {
  std::string lock_id;
  std::string staging_salt;
  std::string part_salt;
  std::string claim_id;  // The upload ID of the lock's claim, if it has one.
};

std::string generate_name_salt();
// The format is LOCK_ID[/STAGING_SALT/PART_SALT[/CLAIM_ID]].
std::string format_owner_id(const BucketAttempt& attempt);
BucketAttempt parse_owner_id(const std::string& owner_id);

}  // namespace tercet
