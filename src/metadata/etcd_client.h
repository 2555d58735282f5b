// etcd's v3 API through its JSON gateway, which writes bytes as base64 and 64-bit integers as strings.
#pragma once

#include <atomic>

#include "rpc/client.h"
#include "rpc/http.h"

namespace tercet {

// Thread-safe.
class EtcdClient {
 public:
  explicit EtcdClient(const ProcessConfig& config);

  // Posts `body` to /v3/`method` on member `member_index`, once. Throws kResourceExhausted if a size limit is
  // exceeded, kInternal for a malformed request, and otherwise kUnavailable: the request may yet apply.
  Json call_member(size_t member_index, std::string_view method, std::string_view body, Duration timeout);
  // Like call_member, on the member that answered last. After kUnavailable, the next call uses another member.
  Json call_cluster(std::string_view method, std::string_view body, Duration timeout);
  // Returns the response to make_barrier_request: the member has then applied every earlier write.
  Json commit_barrier(size_t member_index, Duration timeout);
  // Returns the revision after such a barrier on another member than that of call_cluster, if one answers. Returns 0 if
  // the cluster has one member.
  std::optional<uint64_t> read_other_revision(Duration timeout);
  // Returns the membership that a member has applied, from its peer listener, which answers without a quorum.
  Json read_local_membership(size_t member_index, Duration timeout);
  // After an election, etcd 3.4 can block every linearizable read of a member for over 6 seconds, while writes
  // proceed. True for that long after a failed call: a read should then be accompanied by make_barrier_request.
  bool are_reads_suspect() const { return Clock::now() < blocked_read_deadline_.load(); }
  size_t get_member_count() const { return members_.size(); }
  size_t get_preferred_index() const { return preferred_index_; }
  // Makes call_cluster use the next member.
  void switch_member() { preferred_index_ = (preferred_index_ + 1) % members_.size(); }
  // Returns false if the supervisor of call_cluster's member has another version, or has yet to verify its entries.
  // Returns nullopt if it is silent.
  std::optional<bool> is_member_verified();
  // Asks the supervisor of call_cluster's member to verify it, which replaces a damaged one. Then switches the member.
  void report_damage(const Error& error);

 private:
  std::optional<bool> call_supervisor(bool is_damage_suspected);

  std::vector<MetadataMember> members_;
  HttpClient http_client_;
  RpcClient supervisor_client_;
  std::atomic<size_t> preferred_index_;
  std::atomic<Clock::time_point> blocked_read_deadline_;
};

// The keys in [begin, end).
struct KeyRange {
  std::string begin;
  std::string end;
};

KeyRange make_key_range(const std::string& key);
KeyRange make_full_range();
// `prefix` must have a byte below 0xFF.
KeyRange make_prefix_range(const std::string& prefix);

// The operations and comparisons of a transaction. `target` is "VERSION" or "MOD".
Json make_range_request(const KeyRange& range);
Json make_read_operation(const std::string& key);
Json make_put_operation(std::string_view key, std::string_view value);
Json make_delete_operation(const KeyRange& range);
// A "kv/deleterange" request that changes nothing, but is committed to the log.
Json make_barrier_request();
Json make_comparison(std::string_view key, std::string_view target, std::string_view relation, uint64_t operand);

// The gateway omits a field that is zero or empty; these return such a value for it.
uint64_t get_integer_field(const Json& object, const char* name);
std::string get_bytes_field(const Json& object, const char* name);
const Json& get_array_field(const Json& object, const char* name);
// Returns the entry found by read operation `index` of a transaction, or an empty object.
const Json& get_read_entry(const Json& transaction_response, size_t index);
uint64_t get_revision(const Json& response);
// Throws kCorrupt if the linearizable `response` is behind the revision that another member had before the request.
void check_revision(const Json& response, uint64_t other_revision);

}  // namespace tercet
