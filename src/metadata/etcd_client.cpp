#include "metadata/etcd_client.h"

#include <spdlog/spdlog.h>

#include "base/base64.h"
#include "metadata/supervisor/protocol.h"

namespace tercet {
namespace {

constexpr int kGrpcInvalidArgument = 3;
constexpr int kGrpcResourceExhausted = 8;
constexpr int kGrpcOutOfRange = 11;
constexpr Duration kBlockedReadDuration = 7s;
constexpr Duration kSupervisorTimeout = 500ms;

Json parse_etcd_response(const HttpResponse& response, std::string_view address, std::string_view method) {
  Json document = Json::parse(response.body, nullptr, false);
  if (response.status == 200 && document.is_structured()) return document;
  const int grpc_code = document.is_object() ? document.value("code", 0) : 0;
  const ErrorCode code = grpc_code == kGrpcInvalidArgument || grpc_code == kGrpcOutOfRange ? ErrorCode::kInternal
                         : grpc_code == kGrpcResourceExhausted ? ErrorCode::kResourceExhausted
                                                               : ErrorCode::kUnavailable;
  throw_error(code, "etcd at {} answered {} with status {}: {}", address, method, response.status,
              document.is_object() ? document.value("error", "") : response.body.substr(0, 200));
}

}  // namespace

EtcdClient::EtcdClient(const ProcessConfig& config)
    : members_(config.metadata_members),
      http_client_(config.metadata_credentials),
      supervisor_client_(config.credentials, kMiB) {
  check_input(!members_.empty(), "the configuration of {} lists no metadata_members", config.id);
  preferred_index_ = config.index % members_.size();
}

Json EtcdClient::call_member(size_t member_index, std::string_view method, std::string_view body, Duration timeout) {
  const std::string& address = members_[member_index].client_address;
  try {
    return parse_etcd_response(http_client_.send_request(address, "POST", format_text("/v3/{}", method), body, timeout),
                               address, method);
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kUnavailable) blocked_read_deadline_ = Clock::now() + kBlockedReadDuration;
    throw;
  }
}

Json EtcdClient::call_cluster(std::string_view method, std::string_view body, Duration timeout) {
  size_t index = preferred_index_;
  try {
    return call_member(index, method, body, timeout);
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kUnavailable) {
      preferred_index_.compare_exchange_strong(index, (index + 1) % members_.size());
    }
    throw;
  }
}

Json EtcdClient::commit_barrier(size_t member_index, Duration timeout) {
  return call_member(member_index, "kv/deleterange", format_json(make_barrier_request()), timeout);
}

std::optional<uint64_t> EtcdClient::read_other_revision(Duration timeout) {
  if (members_.size() == 1) return 0;
  for (size_t offset = 1; offset < members_.size(); ++offset) {
    try {
      return get_revision(commit_barrier((preferred_index_ + offset) % members_.size(), timeout));
    } catch (const Error& error) {
      spdlog::debug("revision_unknown error={:?}", std::string_view(error.what()));
    }
  }
  return {};
}

Json EtcdClient::read_local_membership(size_t member_index, Duration timeout) {
  const std::string& address = members_[member_index].peer_address;
  return parse_etcd_response(http_client_.send_request(address, "GET", "/members", "", timeout), address, "members");
}

std::optional<bool> EtcdClient::call_supervisor(bool is_damage_suspected) {
  try {
    return supervisor_client_
        .call_method(members_[preferred_index_].supervisor_address, VerifyMemberRequest{is_damage_suspected},
                     {.timeout = kSupervisorTimeout})
        .is_verified;
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kConflict) return false;  // The supervisor has another protocol version.
    return std::nullopt;
  }
}

std::optional<bool> EtcdClient::is_member_verified() { return call_supervisor(false); }

void EtcdClient::report_damage(const Error& error) {
  spdlog::error("metadata_damaged member={} error={:?}", members_[preferred_index_].id, std::string_view(error.what()));
  call_supervisor(true);
  switch_member();
}

KeyRange make_full_range() { return {std::string(1, '\0'), std::string(1, '\0')}; }

KeyRange make_key_range(const std::string& key) { return {key, key + '\0'}; }

KeyRange make_prefix_range(const std::string& prefix) {
  std::string end = prefix.substr(0, prefix.find_last_not_of('\xFF') + 1);
  ++end.back();
  return {prefix, end};
}

Json make_range_request(const KeyRange& range) {
  return {{"key", encode_base64(range.begin)}, {"range_end", encode_base64(range.end)}};
}

Json make_read_operation(const std::string& key) { return {{"request_range", {{"key", encode_base64(key)}}}}; }

Json make_put_operation(std::string_view key, std::string_view value) {
  return {{"request_put", {{"key", encode_base64(key)}, {"value", encode_base64(value)}}}};
}

Json make_delete_operation(const KeyRange& range) { return {{"request_delete_range", make_range_request(range)}}; }

Json make_barrier_request() { return make_range_request(make_key_range("barrier")); }

Json make_comparison(std::string_view key, std::string_view target, std::string_view relation, uint64_t operand) {
  return {{"key", encode_base64(key)},
          {"target", target},
          {"result", relation},
          {target == "MOD" ? "mod_revision" : "version", std::to_string(operand)}};
}

uint64_t get_integer_field(const Json& object, const char* name) { return std::stoull(object.value(name, "0")); }

std::string get_bytes_field(const Json& object, const char* name) {
  if (!object.contains(name)) return {};
  std::optional<std::string> bytes = try_decode_base64(object[name].get_ref<const std::string&>());
  if (!bytes) throw_error(ErrorCode::kCorrupt, "the field {} of etcd's response is not base64", name);
  return std::move(*bytes);
}

const Json& get_array_field(const Json& object, const char* name) {
  static const Json kEmptyArray = Json::array();
  return object.contains(name) ? object[name] : kEmptyArray;
}

const Json& get_read_entry(const Json& transaction_response, size_t index) {
  static const Json kEmptyObject = Json::object();
  const Json& entries = get_array_field(transaction_response.at("responses").at(index).at("response_range"), "kvs");
  return entries.empty() ? kEmptyObject : entries.front();
}

uint64_t get_revision(const Json& response) { return get_integer_field(response.at("header"), "revision"); }

void check_revision(const Json& response, uint64_t other_revision) {
  if (get_revision(response) >= other_revision) return;
  throw_error(ErrorCode::kCorrupt, "it has skipped a write: its revision={} is below revision={} of another member",
              get_revision(response), other_revision);
}

}  // namespace tercet
