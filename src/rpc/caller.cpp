#include "rpc/caller.h"

#include <array>
#include <utility>

#include "base/format.h"
#include "base/number.h"

namespace tercet {

std::string_view get_role_name(Role role) {
  return std::to_array({"read", "ingest", "admin", "cluster"}).at(std::to_underlying(role));
}

std::optional<Role> try_parse_role(std::string_view name) {
  for (const Role role : {Role::kRead, Role::kIngest, Role::kAdmin}) {
    if (get_role_name(role) == name) return role;
  }
  return std::nullopt;
}

std::string format_claims(const Caller& caller) {
  return format_text("{}.{}.{}", get_role_name(caller.role), caller.token_id, caller.token_name);
}

std::optional<Caller> try_parse_claims(std::string_view claims) {
  const size_t id_offset = claims.find('.') + 1;
  const size_t name_offset = claims.find('.', id_offset) + 1;
  if (name_offset == 0 || claims.size() - name_offset > kMaxTokenNameBytes) return std::nullopt;
  const std::optional<Role> role = try_parse_role(claims.substr(0, id_offset - 1));
  const auto token_id = try_parse_number<uint64_t>(claims.substr(id_offset, name_offset - 1 - id_offset));
  if (!role || !token_id) return std::nullopt;
  return Caller{std::string(claims.substr(name_offset)), *role, *token_id};
}

Caller parse_token(std::string_view token) {
  return try_parse_claims(token.substr(0, token.rfind('.'))).value_or(Caller{});
}

}  // namespace tercet
