#include "metadata/supervisor/member_audit.h"

#include <map>
#include <set>
#include <thread>

#include "base/hash.h"
#include "base/parallel.h"
#include "metadata/key_seal.h"
#include "metadata/leader_lease.h"
#include "metadata/value_reader.h"

namespace tercet {
namespace {

constexpr Duration kValueTimeout = 5s;
constexpr Duration kKeyTimeout = 1s;
constexpr Duration kStatusTimeout = 200ms;
// Another member may not have applied a revision yet.
constexpr int kRevisionAttemptCount = 8;
constexpr Duration kRevisionRetryDelay = 25ms;

// The entries of one member at one revision.
struct EntrySummary {
  uint64_t cluster_id = 0;
  uint64_t revision = 0;
  uint64_t key_count = 0;
  uint64_t revision_sum = 0;
  uint64_t digest = 0;
};

Json read_local_range(EtcdClient& etcd, size_t index, Json request, Duration timeout) {
  request["serializable"] = true;
  return etcd.call_member(index, "kv/range", format_json(request), timeout);
}

void verify_entries(EtcdClient& etcd, size_t index) {
  const auto read_range = [&](Json request) {
    return read_local_range(etcd, index, std::move(request), kValueTimeout);
  };
  ValueReader(read_range).verify_all_entries();
  const Json page = read_range(make_range_request(make_key_range(kLeaderKey)));
  for (const Json& entry : get_array_field(page, "kvs")) parse_leader_record(entry);
}

// The digest covers the keys with either their values or, which is quicker, the revisions of their last changes.
EntrySummary summarize_entries(EtcdClient& etcd, size_t index, uint64_t revision, bool is_keys_only) {
  EntrySummary summary;
  const auto read_range = [&](Json request) {
    Json page = read_local_range(etcd, index, std::move(request), is_keys_only ? kKeyTimeout : kValueTimeout);
    summary.cluster_id = get_integer_field(page.at("header"), "cluster_id");
    return page;
  };
  ValueReader reader(read_range, revision);
  KeyRange range = make_full_range();
  reader.scan_entries(range, is_keys_only, [&](const std::string& key, const Json& entry) {
    if (key.starts_with(kChunkPrefix)) return;  // Its value's entry has its checksum.
    ++summary.key_count;
    summary.revision_sum += get_integer_field(entry, "mod_revision");
    summary.digest =
        hash_bytes(view_bytes(key + entry.value(is_keys_only ? "mod_revision" : "value", "")), summary.digest);
  });
  summary.revision = reader.get_read_revision();
  return summary;
}

enum class Comparison : uint8_t {
  kUnknown,  // The other member is silent, or belongs to another generation.
  kOtherIsDamaged,
  kEqual,
  kOtherLacksEntry,
  kOwnLacksEntry,
};

Comparison compare_member(EtcdClient& etcd, size_t own_index, size_t index, const EntrySummary& own) {
  for (int attempt = 0; attempt < kRevisionAttemptCount; ++attempt) {
    try {
      const EntrySummary other = summarize_entries(etcd, index, own.revision, true);
      if (other.cluster_id != own.cluster_id) break;
      const auto hash_values = [&](size_t member) {
        return summarize_entries(etcd, member, own.revision, false).digest;
      };
      if (other.digest == own.digest || hash_values(index) == hash_values(own_index)) return Comparison::kEqual;
      verify_entries(etcd, index);
      return std::tie(own.key_count, own.revision_sum) < std::tie(other.key_count, other.revision_sum)
                 ? Comparison::kOwnLacksEntry
                 : Comparison::kOtherLacksEntry;
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kCorrupt) return Comparison::kOtherIsDamaged;
      if (error.get_code() != ErrorCode::kInternal) break;
      std::this_thread::sleep_for(kRevisionRetryDelay);
    }
  }
  return Comparison::kUnknown;
}

}  // namespace

AuditResult audit_own_member(const ProcessConfig& config, bool is_rebuilt) {
  EtcdClient etcd(config);
  verify_entries(etcd, config.index);
  const EntrySummary own = summarize_entries(etcd, config.index, 0, true);
  std::vector comparisons(etcd.get_member_count(), Comparison::kUnknown);
  run_in_parallel(comparisons.size(), [&](size_t index) {
    if (index != config.index) comparisons[index] = compare_member(etcd, config.index, index, own);
  });
  const auto is_voter = [](const Json& entry) { return !entry.value("isLearner", false); };
  if (!is_rebuilt && std::ranges::max(comparisons) == Comparison::kUnknown &&
      std::ranges::count_if(etcd.read_local_membership(config.index, kKeyTimeout), is_voter) > 1) {
    throw Error(ErrorCode::kUnavailable, "no other member of the quorum has answered the audit");
  }
  const auto is_different = [](Comparison comparison) { return comparison > Comparison::kEqual; };
  if (std::ranges::contains(comparisons, Comparison::kEqual)) {
    const auto outvoted = std::ranges::find_if(comparisons, is_different);
    return {outvoted == comparisons.end() ? std::optional<size_t>() : outvoted - comparisons.begin()};
  }
  // Rebuilding a rebuilt member would give the same entries again, so it leaves the decision to the third one.
  if (std::ranges::count_if(comparisons, is_different) > 1 ||
      (!is_rebuilt && std::ranges::contains(comparisons, Comparison::kOwnLacksEntry))) {
    throw_error(ErrorCode::kCorrupt, "its entries at revision={} differ from those of the other members", own.revision);
  }
  return {.is_complete = verify_key_seals(etcd, config.index)};
}

void check_own_revision(const ProcessConfig& config, EtcdClient& etcd) {
  std::map<uint64_t, std::set<uint64_t>> revisions_by_cluster_id;
  for (size_t index = 0; index < etcd.get_member_count(); ++index) {
    if (index == config.index) continue;
    try {
      const Json status = etcd.call_member(index, "maintenance/status", "{}", kStatusTimeout);
      revisions_by_cluster_id[get_integer_field(status.at("header"), "cluster_id")].insert(get_revision(status));
    } catch (const Error&) {
      continue;
    }
  }
  if (revisions_by_cluster_id.empty()) return;
  const Json status = etcd.call_member(config.index, "maintenance/status", "{}", kKeyTimeout);
  const auto& revisions = revisions_by_cluster_id[get_integer_field(status.at("header"), "cluster_id")];
  if (revisions.empty() || get_revision(status) >= *revisions.begin()) return;
  check_revision(etcd.commit_barrier(config.index, kKeyTimeout), *revisions.begin());
}

}  // namespace tercet
