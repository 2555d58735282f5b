// Who sent a request. docs/reference/security.md describes the roles.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace tercet {

enum class Role : uint8_t {
  kRead,
  kIngest,
  kAdmin,
  kCluster,  // The holder of the cluster's own token: a server, or the administrator's directory.
};

inline constexpr std::string_view kClusterTokenName = "admin";
inline constexpr size_t kMaxTokenNameBytes = 64;

struct Caller {
  std::string token_name{kClusterTokenName};
  Role role = Role::kCluster;
  uint64_t token_id = 0;  // Differs between two tokens of the same name.

  bool has_role_token() const { return role != Role::kCluster; }
  bool is_administrator() const { return role == Role::kAdmin || role == Role::kCluster; }
};

// What a capability permits. Its resource ID is that of an upload, a segment or an attempt.
enum class CapabilityKind : uint8_t { kWriteUpload, kReadStoredPart, kReadStreamedPart };

std::string_view get_role_name(Role role);
// Returns nothing for "cluster", which no role token has.
std::optional<Role> try_parse_role(std::string_view name);

// A *role token* is CLAIMS.SIGNATURE, and its *claims* are ROLE.ID.NAME.
std::string format_claims(const Caller& caller);
std::optional<Caller> try_parse_claims(std::string_view claims);
// Returns the caller that `token` names, without verifying it. Any text but a role token names the cluster's token.
Caller parse_token(std::string_view token);

}  // namespace tercet
