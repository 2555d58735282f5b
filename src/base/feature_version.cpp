#include "base/feature_version.h"

#include <atomic>

#include "base/error.h"
#include "base/feature_version_source.h"
#include "base/program_version.h"

namespace tercet {
namespace {

std::atomic<FeatureVersion> cluster_feature_version = kMinRunningFeatureVersion;
thread_local bool is_decoding_client_messages = false;
thread_local bool is_version_unobserved = false;

}  // namespace

ClientMessageScope::ClientMessageScope() { is_decoding_client_messages = true; }

ClientMessageScope::~ClientMessageScope() { is_decoding_client_messages = false; }

UnobservedVersionScope::UnobservedVersionScope() { is_version_unobserved = true; }

UnobservedVersionScope::~UnobservedVersionScope() { is_version_unobserved = false; }

void forget_cluster_feature_version() { cluster_feature_version = kMinRunningFeatureVersion; }

FeatureVersion get_cluster_feature_version() { return cluster_feature_version; }

void observe_cluster_feature_version(FeatureVersion version) {
  if (is_version_unobserved) return;
  FeatureVersion known_version = cluster_feature_version;
  if (is_decoding_client_messages && version > known_version) {
    throw_error(ErrorCode::kConflict,
                "the request has feature_version={}, but the cluster was restored to feature_version={}", version,
                known_version);
  }
  while (known_version < version && !cluster_feature_version.compare_exchange_weak(known_version, version)) {
  }
}

void check_feature_enabled(std::string_view feature, FeatureVersion required_version, FeatureVersion version) {
  if (version < required_version) {
    throw_error(ErrorCode::kConflict, "{} needs feature_version={}, but the cluster has feature_version={}", feature,
                required_version, version);
  }
}

void check_version_readable(std::string_view subject, FeatureVersion version) {
  check_input(kOldestFeatureVersion <= version && version <= kProgramVersion.feature_version,
              "{} has feature_version={}, but this program reads feature_version={} to {}", subject, version,
              kOldestFeatureVersion, kProgramVersion.feature_version);
}

}  // namespace tercet
