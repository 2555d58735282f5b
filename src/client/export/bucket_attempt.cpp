#include "client/export/bucket_attempt.h"

#include <sstream>

#include "base/hash.h"

namespace tercet {

std::string generate_name_salt() {
  return get_cluster_feature_version() >= kNameSaltVersion ? generate_random_id() : "";
}

std::string format_owner_id(const BucketAttempt& attempt) {
  const std::string salted_id = attempt.lock_id + '/' + attempt.staging_salt + '/' + attempt.part_salt;
  if (!attempt.claim_id.empty()) return salted_id + '/' + attempt.claim_id;
  return attempt.staging_salt.empty() && attempt.part_salt.empty() ? attempt.lock_id : salted_id;
}

BucketAttempt parse_owner_id(const std::string& owner_id) {
  BucketAttempt attempt;
  std::istringstream stream(owner_id);
  for (std::string* field : {&attempt.lock_id, &attempt.staging_salt, &attempt.part_salt})
    std::getline(stream, *field, '/');
  std::getline(stream, attempt.claim_id);
  return attempt;
}

}  // namespace tercet
