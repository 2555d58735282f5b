#include "metadata/key_seal.h"

#include <algorithm>
#include <ranges>

#include "metadata/leader_lease.h"
#include "metadata/value_reader.h"

namespace tercet {
namespace {

constexpr const char* kKeyCountKey = "key_count";
constexpr Duration kReadTimeout = 5s;
constexpr size_t kRangesPerRequest = 64;
constexpr uint64_t kEmptyRevision = 1;  // Of a new etcd.

std::string make_lane_prefix() { return format_text("{}lane/", kEpochScopedPrefix); }

Json make_count_request(const KeyRange& range, uint64_t revision) {
  Json request = make_range_request(range);
  request.update({{"count_only", true}, {"revision", revision}});
  return request;
}

// Selects the entries of `range` that were put at `revision`.
Json make_change_request(const KeyRange& range, uint64_t revision, bool is_keys_only) {
  Json request = make_range_request(range);
  request.update({{"keys_only", is_keys_only}, {"revision", revision}, {"min_mod_revision", revision}});
  return request;
}

// Version 0.1.0 put empty lane keys without a seal.
std::string read_content(const Json& entry) {
  return entry.contains("value") ? unseal_value(get_bytes_field(entry, "key"), get_bytes_field(entry, "value")) : "";
}

class SealVerifier {
 public:
  SealVerifier(EtcdClient& etcd, size_t member_index) : etcd_(etcd), member_index_(member_index) {}

  bool verify_history() {
    const Json count_page = read_range(make_range_request(make_key_range(kKeyCountKey)));
    const uint64_t last_revision = get_revision(count_page);
    const uint64_t first_revision = *std::ranges::partition_point(std::views::iota(kEmptyRevision, last_revision + 1),
                                                                  std::bind_front(&SealVerifier::is_compacted, this));
    for (uint64_t revision = first_revision + 1; revision <= last_revision; revision += kRangesPerRequest) {
      verify_transactions(revision, std::min(revision + kRangesPerRequest, last_revision + 1));
    }
    return (first_revision == kEmptyRevision || verify_key_count(count_page, first_revision)) &&
           !has_unsealed_transaction_;
  }

 private:
  std::vector<Json> read_ranges(std::span<const Json> requests) {
    std::vector<Json> pages;
    for (const auto chunk : requests | std::views::chunk(kRangesPerRequest)) {
      Json operations = Json::array();
      for (Json request : chunk) {
        request["serializable"] = true;
        operations.push_back({{"request_range", std::move(request)}});
      }
      Json response = etcd_.call_member(member_index_, "kv/txn", format_json({{"success", operations}}), kReadTimeout);
      for (Json& result : response.at("responses")) pages.push_back(std::move(result.at("response_range")));
    }
    return pages;
  }

  Json read_range(const Json& request) { return read_ranges({&request, 1}).at(0); }

  bool is_compacted(uint64_t revision) {
    try {
      read_range(make_count_request(make_key_range(kKeyCountKey), revision));
      return false;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kInternal) throw;
      return true;
    }
  }

  // Returns false if no count was sealed at or after `first_revision`.
  bool verify_key_count(const Json& count_page, uint64_t first_revision) {
    if (!count_page.contains("kvs")) return false;
    const Json seal =
        parse_json(unseal_value(kKeyCountKey, get_bytes_field(count_page["kvs"].front(), "value")), kKeyCountKey);
    const uint64_t revision = seal.at("revision");
    const uint64_t expected_count = seal.at("count");
    if (revision < first_revision) return false;
    const uint64_t count = get_integer_field(read_range(make_count_request(make_full_range(), revision)), "count");
    if (count < expected_count) {
      throw_error(ErrorCode::kCorrupt, "it has {} of the {} keys of revision={}", count, expected_count, revision);
    }
    return true;
  }

  void verify_transactions(uint64_t begin_revision, uint64_t end_revision) {
    std::vector<Json> requests;
    for (uint64_t revision = begin_revision; revision < end_revision; ++revision) {
      requests.push_back(make_change_request(make_prefix_range(make_lane_prefix()), revision, false));
      requests.push_back(make_change_request(make_key_range(kRenewalKey), revision, true));
    }
    const std::vector<Json> pages = read_ranges(requests);
    std::vector<Json> checks;
    for (size_t index = 0; index < pages.size(); index += 2) {
      const uint64_t revision = begin_revision + index / 2;
      if (pages[index].contains("kvs")) {
        append_checks(read_content(pages[index]["kvs"].front()), revision, checks);
      } else if (!pages[index + 1].contains("kvs") && !is_external_put(revision)) {
        throw_error(ErrorCode::kCorrupt, "it lacks the write of revision={}", revision);
      }
    }
    for (const auto& [check, page] : std::views::zip(checks, read_ranges(checks))) {
      const bool is_deletion = check.contains("count_only");
      if (is_deletion ? get_integer_field(page, "count") == 0 : page.contains("kvs")) continue;
      throw_error(ErrorCode::kCorrupt, "it lacks the {} of key={:?} at revision={}", is_deletion ? "deletion" : "put",
                  get_bytes_field(check, "key"), check.at("revision").get<uint64_t>());
    }
  }

  // Appends one range request for each operation of `transaction`.
  void append_checks(const std::string& transaction, uint64_t revision, std::vector<Json>& checks) {
    if (!transaction.starts_with('{')) {
      has_unsealed_transaction_ = true;
      return;
    }
    const Json operations = parse_json(transaction, "a lane key").at("operations");
    for (const Json& operation : operations) {
      const std::string key = get_bytes_field(operation, "key");
      checks.push_back(operation.contains("range_end")
                           ? make_count_request({key, get_bytes_field(operation, "range_end")}, revision)
                           : make_change_request(make_key_range(key), revision, true));
    }
  }

  // Returns whether `revision` put only keys that no lane writes, as another client of etcd does.
  bool is_external_put(uint64_t revision) {
    const Json page = read_range(make_change_request(make_full_range(), revision, true));
    return page.contains("kvs") && std::ranges::none_of(page["kvs"], [](const Json& entry) {
             const std::string key = get_bytes_field(entry, "key");
             return key.starts_with(kValuePrefix) || key.starts_with(kChunkPrefix);
           });
  }

  EtcdClient& etcd_;
  size_t member_index_;
  bool has_unsealed_transaction_ = false;
};

}  // namespace

std::string make_lane_key(size_t lane) { return make_lane_prefix() + std::to_string(lane); }

std::string describe_transaction(uint64_t version, const Json& operations) {
  Json ranges = Json::array();
  for (const Json& operation : operations) {
    ranges.push_back(operation.contains("request_put") ? Json{{"key", operation["request_put"].at("key")}}
                                                       : operation.at("request_delete_range"));
  }
  return format_json({{"version", version}, {"operations", std::move(ranges)}});
}

Json make_key_count_read() { return {{"request_range", make_count_request(make_full_range(), 0)}}; }

Json make_key_count_put(const Json& transaction_response) {
  const uint64_t count = get_integer_field(transaction_response.at("responses").at(0).at("response_range"), "count");
  return make_sealed_put(kKeyCountKey,
                         format_json({{"revision", get_revision(transaction_response)}, {"count", count}}));
}

bool verify_key_seals(EtcdClient& etcd, size_t member_index) {
  return SealVerifier(etcd, member_index).verify_history();
}

}  // namespace tercet
