#pragma once

#include "rpc/caller.h"

namespace tercet {

// The leader's permission for one token to access one resource on the workers.
struct Capability {
  CapabilityKind kind = CapabilityKind::kWriteUpload;
  uint64_t resource_id = 0;
  int64_t issue_unix_ms = 0;  // On the leader's clock.
};

// Signs role tokens and capabilities with HMAC-SHA-256, keyed by the cluster's token. Every server has that token, so
// it verifies what any leader has signed.
class SigningKey {
 public:
  explicit SigningKey(std::string cluster_token) : cluster_token_(std::move(cluster_token)) {}

  std::string sign_token(const Caller& caller) const;
  std::optional<Caller> verify_token(std::string_view token) const;
  // Returns KIND.RESOURCE_ID.ISSUE_UNIX_MS.SIGNATURE, which is valid only together with the token of `caller`.
  std::string sign_capability(const Caller& caller, const Capability& capability) const;
  std::optional<Capability> verify_capability(const Caller& caller, std::string_view text) const;

 private:
  // Returns TEXT.SIGNATURE. The signature also covers `context`.
  std::string append_signature(std::string_view context, std::string text) const;

  std::string cluster_token_;
};

}  // namespace tercet
