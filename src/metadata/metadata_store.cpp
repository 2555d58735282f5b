// See value_reader.h for the layout in etcd. The version of a key epoch/lane/N counts the transactions of one writer.
#include "metadata/metadata_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/scope/scope_exit.hpp>
#include <condition_variable>
#include <deque>
#include <numeric>
#include <set>

#include "base/failpoint.h"
#include "base/hash.h"
#include "base/message.h"
#include "base/parallel.h"
#include "metadata/key_seal.h"
#include "metadata/leader_lease.h"
#include "metadata/value_reader.h"

namespace tercet {
namespace {

constexpr size_t kMaxBatchEntryCount = 100;
constexpr size_t kLaneCount = 32;
constexpr Duration kMaintenanceInterval = 10s;
constexpr size_t kSweepThresholdBytes = 32 * kMiB;
// Gives the supervisors time to stop damaged members. A read then waits for an intact one, or for `cluster recover`.
constexpr Duration kDamageRetryDelay = 1s;
constexpr size_t kDamageRetryCount = 2;

// etcd refuses a transaction that puts a key inside a deleted range, so the range is split around `puts`.
void append_deletion(KeyRange range, const std::map<std::string, const Bytes*>& puts, Json& operations) {
  for (auto put = puts.lower_bound(range.begin); put != puts.end() && put->first < range.end; ++put) {
    if (range.begin < put->first) operations.push_back(make_delete_operation({range.begin, put->first}));
    range.begin = make_key_range(put->first).end;
  }
  if (range.begin < range.end) operations.push_back(make_delete_operation(range));
}

// Makes a request and its response exceed a jumbo frame, so that the lease notices a link that drops large packets.
Json make_padding_reads() {
  Json operations(32, make_read_operation(kLeaderKey));
  operations.push_back(make_read_operation(std::string(9 * kKiB, 'x')));
  return operations;
}

using ScopeExit = boost::scope::scope_exit<std::function<void()>>;

class StandbyReader final : public MetadataReader {
 public:
  explicit StandbyReader(const ProcessConfig& config) : etcd_(config) {}

 private:
  static constexpr Duration kTimeout = 1s;

  void read_range(const KeyRange& range, const Visitor& visit) override {
    KeyRange remaining_range = range;
    ValueReader([&](const Json& request) {
      return etcd_.call_cluster("kv/range", format_json(request), kTimeout);
    }).visit_values(remaining_range, visit);
  }

  EtcdClient etcd_;
};

}  // namespace

std::optional<Bytes> MetadataReader::read_value(const std::string& key) {
  std::optional<Bytes> result;
  read_range(make_key_range(kValuePrefix + key), [&](const std::string&, Bytes value) { result = std::move(value); });
  return result;
}

void MetadataReader::read_prefix(const std::string& prefix, const Visitor& visit, const std::string& last_read_key) {
  KeyRange range = make_prefix_range(kValuePrefix + prefix);
  if (!last_read_key.empty()) range.begin = std::max(range.begin, make_key_range(kValuePrefix + last_read_key).end);
  read_range(range, visit);
}

std::unique_ptr<MetadataReader> open_standby_reader(const ProcessConfig& config) {
  return std::make_unique<StandbyReader>(config);
}

struct MetadataStore::State {
  State(const ProcessConfig& config, std::function<void()> on_leadership_lost,
        const TakeoverCondition& should_take_over)
      : etcd(config), lease(config, etcd, std::move(on_leadership_lost), should_take_over) {
    std::iota(idle_lanes.rbegin(), idle_lanes.rend(), 0);
    maintenance_thread = std::jthread(std::bind_front(&State::maintain_periodically, this));
  }

  // A lane has one transaction in flight, which requires and increments the version of the lane's key. So a repeated
  // or delayed copy of a request cannot apply, and a retry learns that the first attempt did from the key's value,
  // which unlike the version has a checksum.
  void commit_operations(Json operations) {
    std::unique_lock lock(mutex);
    lane_condition.wait(lock, [&] { return !idle_lanes.empty(); });
    const size_t lane = idle_lanes.back();
    idle_lanes.pop_back();
    lock.unlock();
    const ScopeExit release([&] {
      const std::scoped_lock release_lock(mutex);
      idle_lanes.push_back(lane);
      lane_condition.notify_one();
    });
    const std::string key = make_lane_key(lane);
    uint64_t& version = lane_versions[lane];
    const std::string content = describe_transaction(version + 1, operations);
    operations.push_back(make_sealed_put(key, content));
    Json response;
    try {
      response = lease.run_fenced_transaction(Json::array({make_comparison(key, "VERSION", "EQUAL", version)}),
                                              std::move(operations), Json::array({make_read_operation(key)}));
    } catch (const std::exception& exception) {
      lease.abandon_leadership(exception.what());  // The outcome of the write is unknown.
    }
    ++version;
    if (!response.value("succeeded", false) &&
        try_unseal_value(key, get_bytes_field(get_read_entry(response, 0), "value")) != content) {
      lease.abandon_leadership("etcd has lost committed writes");
    }
    const std::scoped_lock revision_lock(mutex);
    written_revision = std::max(written_revision, get_revision(response));
  }

  ValueReader open_reader() {
    return ValueReader([this](Json request) {
      Json response = lease.run_fenced_transaction({}, Json::array({{{"request_range", std::move(request)}}}), {});
      Json page = std::move(response.at("responses").at(0).at("response_range"));
      page["header"] = response.at("header");
      return page;
    });
  }

  // Keeps the revisions that a read can use from now on from being compacted, while the returned object exists.
  ScopeExit hold_history() {
    const std::scoped_lock lock(mutex);
    return ScopeExit([this, entry = held_revisions.insert(min_read_revision)] {
      const std::scoped_lock release_lock(mutex);
      held_revisions.erase(entry);
    });
  }

  void compact_history(std::deque<uint64_t>& recent_revisions) {
    // A member's audit reads all keys of each member at one revision, which can take several intervals.
    constexpr size_t kRetainedIntervalCount = 6;
    evaluate_failpoint("metadata.before_compaction");
    Json reads = make_padding_reads();
    reads.insert(reads.begin(), make_key_count_read());
    const Json response = lease.run_fenced_transaction({}, std::move(reads), {});
    commit_operations(Json::array({make_key_count_put(response)}));
    const uint64_t current_revision = get_revision(response);
    std::unique_lock lock(mutex);
    min_read_revision = current_revision;
    recent_revisions.push_back(current_revision);
    if (recent_revisions.size() <= kRetainedIntervalCount) return;
    const uint64_t revision =
        std::min(recent_revisions.front(), held_revisions.empty() ? UINT64_MAX : *held_revisions.begin());
    recent_revisions.pop_front();
    lock.unlock();
    etcd.call_cluster("kv/compaction", format_json({{"revision", revision}}), 5s);
  }

  void visit_values(KeyRange range, const Visitor& visit) {
    const auto hold = hold_history();
    ValueReader reader = open_reader();
    bool is_visiting = false;
    const auto visit_value = [&](const std::string& key, Bytes value) {
      is_visiting = true;
      visit(key, std::move(value));
      is_visiting = false;
    };
    for (size_t failure_count = 1;; ++failure_count) {
      try {
        return reader.visit_values(range, visit_value);
      } catch (const Error& error) {
        if (error.get_code() != ErrorCode::kCorrupt || is_visiting) throw;
        if (failure_count > kDamageRetryCount * etcd.get_member_count()) throw;
        etcd.report_damage(error);
        if (failure_count % etcd.get_member_count() == 0) std::this_thread::sleep_for(kDamageRetryDelay);
      }
    }
  }

  // Visits each entry's content, which for a large value is only the reference to its chunks.
  void visit_contents(KeyRange range, const std::function<void(const std::string&, const std::string&)>& visit) {
    const auto hold = hold_history();
    ValueReader reader = open_reader();
    reader.scan_entries(range, false, [&](const std::string& stored_key, const Json& entry) {
      visit(stored_key, reader.unseal_entry(stored_key, entry));
    });
  }

  // Returns the stored value that refers to the chunks. They are safe from the sweep while `pins` exists.
  std::string write_chunks(const std::string& key, const Bytes& value, std::vector<ScopeExit>& pins) {
    const ChunkedValue reference{generate_random_id(), value.size(), hash_bytes(value)};
    {
      const std::scoped_lock lock(mutex);
      staged_blob_ids.insert(reference.blob_id);
    }
    pins.emplace_back([this, blob_id = reference.blob_id] {
      const std::scoped_lock lock(mutex);
      staged_blob_ids.erase(blob_id);
    });
    unswept_bytes += value.size();
    run_for_each_chunk(value.size(), [&](size_t index, size_t offset) {
      commit_operations(Json::array({make_put_operation(make_chunk_key(reference.blob_id, index, key),
                                                        view_text(value).substr(offset, kValueChunkBytes))}));
    });
    return kChunkedTag + std::string(view_text(encode_message(reference)));
  }

  // Deletes the chunks of values that were replaced, deleted or never committed.
  void sweep_chunks() {
    std::map<std::string, std::string> keys_by_blob_id;
    KeyRange range = make_prefix_range(kChunkPrefix);
    open_reader().scan_entries(range, true, [&](const std::string& chunk_key, const Json&) {
      keys_by_blob_id.insert(parse_chunk_key(chunk_key));
    });
    for (const auto& [blob_id, key] : keys_by_blob_id) {
      if (const std::scoped_lock lock(mutex); staged_blob_ids.contains(blob_id)) continue;
      std::optional<ChunkedValue> reference;
      visit_contents(make_key_range(kValuePrefix + key),
                     [&](const std::string&, const std::string& content) { reference = parse_chunked_value(content); });
      if (reference && reference->blob_id == blob_id) continue;
      commit_operations(Json::array({make_delete_operation(make_prefix_range(kChunkPrefix + blob_id))}));
    }
  }

  void maintain_periodically(const std::stop_token& stop_token) {
    const Duration interval = evaluate_failpoint("metadata.maintain_often") ? 100ms : kMaintenanceInterval;
    std::deque<uint64_t> recent_revisions;
    while (sleep_unless_stopped(interval, stop_token)) {
      try {
        if (unswept_bytes >= kSweepThresholdBytes) {
          unswept_bytes = 0;
          sweep_chunks();
        }
        compact_history(recent_revisions);
      } catch (const Error& error) {
        spdlog::debug("compaction_skipped error={:?}", std::string_view(error.what()));
      }
    }
  }

  EtcdClient etcd;
  LeaderLease lease;
  std::mutex mutex;  // Guards the revisions, idle_lanes and staged_blob_ids.
  // At or after every completed write, also of earlier leaders.
  uint64_t written_revision = get_revision(lease.run_fenced_transaction({}, {}, {}));
  std::condition_variable lane_condition;
  std::vector<size_t> idle_lanes = std::vector<size_t>(kLaneCount);
  std::array<uint64_t, kLaneCount> lane_versions{};
  std::set<std::string> staged_blob_ids;
  uint64_t min_read_revision = written_revision;  // A read that starts now uses this revision or a later one.
  std::multiset<uint64_t> held_revisions;         // min_read_revision at the start of each running read.
  std::atomic<size_t> unswept_bytes = kSweepThresholdBytes;  // The first sweep covers earlier leaders.
  std::jthread maintenance_thread;
};

MetadataStore::MetadataStore(const ProcessConfig& config, std::function<void()> on_leadership_lost,
                             const TakeoverCondition& should_take_over)
    : state_(std::make_unique<State>(config, std::move(on_leadership_lost), should_take_over)) {}

MetadataStore::~MetadataStore() = default;

uint64_t MetadataStore::get_epoch() const { return state_->lease.get_epoch(); }

void MetadataStore::check_epoch(uint64_t seen_epoch) { state_->lease.check_epoch(seen_epoch); }

void MetadataStore::confirm_leadership() { state_->lease.run_fenced_transaction({}, {}, {}); }

bool MetadataStore::wait_for_confirmation(Clock::time_point start_time, Duration timeout) {
  return state_->lease.wait_for_confirmation(start_time, timeout);
}

void MetadataStore::run_monitored_operation(const std::function<void()>& operation) {
  state_->lease.run_monitored_operation(operation);
}

LogPosition MetadataStore::get_log_position() {
  std::unique_lock lock(state_->mutex);
  const uint64_t revision = state_->written_revision;
  lock.unlock();
  while (true) {  // The member that answers may lag.
    const Json status = state_->lease.call_until_answered("maintenance/status", Json::object());
    if (get_revision(status) >= revision) {
      return {get_integer_field(status.at("header"), "cluster_id"), get_integer_field(status, "raftTerm"),
              get_integer_field(status, "raftIndex")};
    }
    confirm_leadership();
  }
}

void MetadataStore::read_range(const KeyRange& range, const Visitor& visit) { state_->visit_values(range, visit); }

void MetadataStore::seal_old_entries() {
  bool is_sealed = false;
  state_->visit_contents(make_key_range(kSealedMarkerKey), [&](const auto&, const auto&) { is_sealed = true; });
  if (is_sealed) return;
  Json operations = Json::array();
  size_t content_bytes = 0;
  const auto commit_operations = [&] {
    if (operations.empty()) return;
    state_->commit_operations(std::exchange(operations, Json::array()));
    content_bytes = 0;
    evaluate_failpoint("migration.after_seal");
  };
  state_->visit_contents(
      make_prefix_range(kValuePrefix), [&](const std::string& stored_key, const std::string& content) {
        if (operations.size() == kMaxBatchEntryCount || content_bytes + content.size() > kValueChunkBytes)
          commit_operations();
        operations.push_back(make_sealed_put(stored_key, content));
        content_bytes += content.size();
      });
  commit_operations();
  state_->commit_operations(Json::array({make_sealed_put(kSealedMarkerKey, "")}));
}

void MetadataStore::commit_writes(const WriteBatch& batch) {
  const size_t entry_count = batch.puts.size() + batch.deleted_keys.size() + batch.deleted_prefixes.size();
  check_invariant(entry_count <= kMaxBatchEntryCount, "a WriteBatch has {} entries, above the limit of {}", entry_count,
                  kMaxBatchEntryCount);
  std::map<std::string, const Bytes*> puts;
  for (const auto& [key, value] : batch.puts) puts[kValuePrefix + key] = &value;
  Json operations = Json::array();
  for (const auto& key : batch.deleted_keys) append_deletion(make_key_range(kValuePrefix + key), puts, operations);
  for (const auto& prefix : batch.deleted_prefixes) {
    append_deletion(make_prefix_range(kValuePrefix + prefix), puts, operations);
  }
  std::vector<ScopeExit> pins;
  size_t inline_bytes = 0;
  for (const auto& [stored_key, value] : puts) {
    const bool is_inline = inline_bytes + value->size() <= kValueChunkBytes;
    inline_bytes += is_inline ? value->size() : 0;
    operations.push_back(make_sealed_put(
        stored_key, is_inline ? kInlineTag + std::string(view_text(*value))
                              : state_->write_chunks(stored_key.substr(kValuePrefix.size()), *value, pins)));
  }
  evaluate_failpoint("metadata.before_commit");
  state_->commit_operations(std::move(operations));
  // A single member of etcd before 3.4.21 replies while it still writes its log. It starts a linearizable read only
  // after that fsync.
  if (state_->etcd.get_member_count() == 1) confirm_leadership();
  evaluate_failpoint("metadata.after_commit");
}

}  // namespace tercet
