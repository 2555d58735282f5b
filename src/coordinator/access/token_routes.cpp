#include "coordinator/access/token_routes.h"

#include <regex>

#include "base/hash.h"
#include "coordinator/storage/dataset_operations.h"
#include "planning/job.h"
#include "record/value.h"
#include "rpc/access_control.h"
#include "rpc/audit_log.h"

namespace tercet {
namespace {

const std::string& get_token_name(const HttpRequest& request) {
  static const std::regex pattern(R"(\w[\w.@-]*)");
  const std::string& name = request.parameters.at("name");
  check_input(name.size() <= kMaxTokenNameBytes && std::regex_match(name, pattern),
              "token name {:?} must have 1 to {} letters, digits or characters of _.@-, and not start with one of .@-",
              name.substr(0, 2 * kMaxTokenNameBytes), kMaxTokenNameBytes);
  check_input(name != kClusterTokenName,
              "\"{}\" names the cluster's own token, which only a rotation of the credentials replaces", name);
  return name;
}

const StoredToken* find_token(const CatalogService& catalog, const std::string& name) {
  const auto entry = catalog.get_catalog().tokens.find(name);
  return entry == catalog.get_catalog().tokens.end() ? nullptr : &entry->second;
}

Json describe_token(const std::string& name, const StoredToken& token) {
  return {{"name", name},
          {"role", get_role_name(token.role)},
          {"is_revoked", token.revoked_unix_ms.has_value()},
          {"created_time", format_time(encode_i64(token.created_unix_ms))},
          {"revoked_time", token.revoked_unix_ms ? format_time(encode_i64(*token.revoked_unix_ms)) : Json()}};
}

// Once the workers have the commit record, `cluster recover` restores it.
void wait_until_recorded(CatalogService& catalog, Lock& lock) {
  if (catalog.wait_until_recorded(lock, catalog.get_catalog().position.index)) return;
  throw Error(ErrorCode::kUnavailable, "the change of the token is in effect, but too few workers have recorded it");
}

Json create_token(CatalogService& catalog, const SigningKey& key, const HttpRequest& request, const Json& body) {
  const std::string& name = get_token_name(request);
  check_input(body.is_object(), "the body must be an object with \"role\"");
  FieldReader reader(body);
  const std::optional<Role> role = try_parse_role(reader.read_string("role"));
  check_input(role.has_value(), "field \"role\" must be \"read\", \"ingest\" or \"admin\"");
  const std::string request_id = reader.read_string("request_id", "");
  reader.reject_unread_fields();
  StoredToken token{.id = generate_random_bits(),
                    .role = *role,
                    .request_hash = request_id.empty() ? generate_random_bits() : hash_bytes(view_bytes(request_id)),
                    .created_unix_ms = get_unix_milliseconds()};
  Lock lock = catalog.lock_for_serving();
  if (const StoredToken* existing = find_token(catalog, name); existing != nullptr && !existing->revoked_unix_ms) {
    if (existing->request_hash != token.request_hash || existing->role != token.role)
      throw_error(ErrorCode::kConflict, "token \"{}\" exists; to replace it, revoke it first", name);
    token = *existing;
  } else if (existing != nullptr && existing->request_hash == token.request_hash) {
    throw_error(ErrorCode::kConflict, "the token \"{}\" that this request_id created is revoked", name);
  } else {
    catalog.append_change(SetToken{name, token});
    log_audit_event(request.caller.token_name, "token.create", name);
  }
  wait_until_recorded(catalog, lock);
  Json document = describe_token(name, token);
  document["token"] = key.sign_token({name, token.role, token.id});
  return document;
}

Json revoke_token(CatalogService& catalog, const HttpRequest& request) {
  const std::string& name = get_token_name(request);
  Lock lock = catalog.lock_for_serving();
  const StoredToken* existing = find_token(catalog, name);
  if (existing == nullptr) throw_error(ErrorCode::kNotFound, "token \"{}\" does not exist", name);
  StoredToken token = *existing;
  if (!token.revoked_unix_ms) {
    token.revoked_unix_ms = get_unix_milliseconds();
    catalog.append_change(SetToken{name, token});
    log_audit_event(request.caller.token_name, "token.revoke", name);
  }
  wait_until_recorded(catalog, lock);
  return describe_token(name, token);
}

Json list_tokens(CatalogService& catalog) {
  Lock lock = catalog.lock_for_serving();
  Json documents = Json::array();
  for (const auto& [name, token] : catalog.get_catalog().tokens) documents.push_back(describe_token(name, token));
  catalog.wait_until_durable(lock);
  return {{"tokens", std::move(documents)}};
}

}  // namespace

void start_token_service(HttpServer& http_server, RpcServer& rpc_server, CatalogService& catalog) {
  AccessControl& access = http_server.get_access();
  access.start_leading(rpc_server, [&catalog](const Caller& caller) {
    const Lock lock = catalog.lock_for_serving();  // A catalog that may be rolled back confirms no token.
    const StoredToken* token = find_token(catalog, caller.token_name);
    return token != nullptr && token->id == caller.token_id && !token->revoked_unix_ms;
  });
  http_server.add_json_route("GET", "/v1/tokens",
                             [&](const HttpRequest&, const Json&) { return list_tokens(catalog); });
  http_server.add_json_route("PUT", "/v1/tokens/{name}", [&](const HttpRequest& request, const Json& body) {
    return create_token(catalog, access.get_key(), request, body);
  });
  http_server.add_json_route("DELETE", "/v1/tokens/{name}",
                             [&](const HttpRequest& request, const Json&) { return revoke_token(catalog, request); });
}

}  // namespace tercet
