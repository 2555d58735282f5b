// The layout in etcd, beside the keys of leader_lease.h:
//   value/KEY                   'i' and the value; or 'c' and a ChunkedValue
//   chunk/BLOB_ID INDEX KEY     one chunk of a large value, written before the value/ entry that refers to it
//   epoch/lane/N                a key whose version counts the transactions of one writer lane
#include "metadata/metadata_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/scope/scope_exit.hpp>
#include <condition_variable>
#include <numeric>
#include <set>

#include "base/failpoint.h"
#include "base/hash.h"
#include "base/message.h"
#include "base/parallel.h"
#include "metadata/leader_lease.h"

namespace tercet {
namespace {

const std::string kValuePrefix = "value/";
const std::string kChunkPrefix = "chunk/";
constexpr char kInlineTag = 'i';
constexpr char kChunkedTag = 'c';
constexpr size_t kBlobIdSize = 16;
constexpr size_t kChunkIndexSize = 8;
constexpr size_t kMaxBatchEntryCount = 100;
constexpr size_t kChunkBytes = 512 * kKiB;  // Also the most value bytes in one transaction.
constexpr size_t kPageBytes = 2 * kMiB;     // etcd's gateway refuses a response above 4 MiB.
constexpr size_t kMaxPageEntryCount = 10000;
constexpr size_t kLaneCount = 32;
constexpr size_t kChunkThreadCount = 4;
constexpr Duration kMaintenanceInterval = 10s;
constexpr size_t kSweepThresholdBytes = 32 * kMiB;

struct ChunkedValue {
  std::string blob_id;
  uint64_t size = 0;
  uint64_t checksum = 0;
};

std::string make_chunk_key(const std::string& blob_id, size_t index, const std::string& key) {
  return std::format("{}{}{:0{}x}{}", kChunkPrefix, blob_id, index, kChunkIndexSize, key);
}

std::optional<ChunkedValue> parse_chunked_value(const std::string& stored_value) {
  if (!stored_value.starts_with(kChunkedTag)) return {};
  return decode_message<ChunkedValue>(view_bytes(stored_value).subspan(1));
}

// etcd refuses a transaction that puts a key inside a deleted range, so the range is split around `puts`.
void append_deletion(KeyRange range, const std::map<std::string, const Bytes*>& puts, Json& operations) {
  for (auto put = puts.lower_bound(range.begin); put != puts.end() && put->first < range.end; ++put) {
    if (range.begin < put->first) operations.push_back(make_delete_operation({range.begin, put->first}));
    range.begin = make_key_range(put->first).end;
  }
  if (range.begin < range.end) operations.push_back(make_delete_operation(range));
}

void run_for_each_chunk(size_t value_size, const std::function<void(size_t index, size_t offset)>& function) {
  const size_t chunk_count = divide_rounding_up(value_size, kChunkBytes);
  run_in_parallel(std::min(chunk_count, kChunkThreadCount), [&](size_t thread_index) {
    for (size_t index = thread_index; index < chunk_count; index += kChunkThreadCount) {
      function(index, index * kChunkBytes);
    }
  });
}

using ScopeExit = boost::scope::scope_exit<std::function<void()>>;

}  // namespace

struct MetadataStore::State {
  State(const ProcessConfig& config, std::function<void()> on_leadership_lost,
        const TakeoverCondition& should_take_over)
      : etcd(config), lease(config, etcd, std::move(on_leadership_lost), should_take_over) {
    std::iota(idle_lanes.rbegin(), idle_lanes.rend(), 0);
    maintenance_thread = std::jthread(std::bind_front(&State::maintain_periodically, this));
  }

  // A lane has one transaction in flight, which requires and increments the version of the lane's key. So a repeated
  // or delayed copy of a request cannot apply, and a retry learns from the version that the first attempt did.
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
    const std::string key = std::format("{}lane/{}", kEpochScopedPrefix, lane);
    uint64_t& version = lane_versions[lane];
    operations.push_back(make_put_operation(key, ""));
    Json response;
    try {
      response = lease.run_fenced_transaction(Json::array({make_comparison(key, "VERSION", "EQUAL", version)}),
                                              std::move(operations), Json::array({make_read_operation(key)}));
    } catch (const std::exception& exception) {
      lease.abandon_leadership(exception.what());  // The outcome of the write is unknown.
    }
    ++version;
    if (!response.value("succeeded", false) && get_integer_field(get_read_entry(response, 0), "version") != version) {
      lease.abandon_leadership("etcd has lost committed writes");
    }
    const std::scoped_lock revision_lock(mutex);
    written_revision = std::max(written_revision, get_revision(response));
  }

  // Runs a range request at `revision`; if that is 0, at the current revision, which it stores.
  Json read_range(Json request, uint64_t& revision) {
    request["revision"] = std::to_string(revision);
    Json response = lease.run_fenced_transaction({}, Json::array({{{"request_range", std::move(request)}}}), {});
    if (revision == 0) revision = get_revision(response);
    return std::move(response.at("responses").at(0).at("response_range"));
  }

  // Keeps the history from being compacted while the returned object exists.
  ScopeExit hold_history() {
    ++reader_count;
    return ScopeExit([this] { --reader_count; });
  }

  // Visits the entries of `range` at one revision, in pages whose entry count adapts to the entries' sizes.
  void scan_range(KeyRange range, bool is_keys_only,
                  const std::function<void(const std::string& key, const std::string& value, uint64_t)>& visit) {
    const auto hold = hold_history();
    uint64_t revision = 0;
    size_t entry_limit = 64;
    for (bool has_more = true; has_more;) {
      Json request = make_range_request(range);
      request["limit"] = entry_limit;
      request["keys_only"] = is_keys_only;
      Json page;
      try {
        page = read_range(std::move(request), revision);
      } catch (const Error& error) {
        if (error.get_code() != ErrorCode::kResourceExhausted || entry_limit == 1) throw;
        entry_limit = divide_rounding_up(entry_limit, 8);
        continue;
      }
      size_t page_bytes = 1;
      for (const Json& entry : get_array_field(page, "kvs")) {
        const std::string key = get_bytes_field(entry, "key");
        const std::string value = get_bytes_field(entry, "value");
        page_bytes += key.size() + value.size() + 32;
        visit(key, value, revision);
        range.begin = make_key_range(key).end;
      }
      has_more = page.value("more", false);
      entry_limit = std::clamp<size_t>(entry_limit * kPageBytes / page_bytes, 1, kMaxPageEntryCount);
    }
  }

  std::string read_stored_value(const std::string& stored_key, uint64_t revision) {
    const Json page = read_range(make_range_request(make_key_range(stored_key)), revision);
    return page.contains("kvs") ? get_bytes_field(page["kvs"].front(), "value") : "";
  }

  void visit_values(const KeyRange& range, const std::function<void(const std::string&, Bytes)>& visit) {
    scan_range(range, false, [&](const std::string& stored_key, const std::string& stored_value, uint64_t revision) {
      const std::string key = stored_key.substr(kValuePrefix.size());
      const auto chunked_value = parse_chunked_value(stored_value);
      visit(key, chunked_value ? read_chunks(key, *chunked_value, revision)
                               : Bytes(stored_value.begin() + 1, stored_value.end()));
    });
  }

  Bytes read_chunks(const std::string& key, const ChunkedValue& reference, uint64_t revision) {
    Bytes value(reference.size);
    run_for_each_chunk(value.size(), [&](size_t index, size_t offset) {
      const std::string chunk = read_stored_value(make_chunk_key(reference.blob_id, index, key), revision);
      std::memcpy(&value[offset], chunk.data(), std::min(chunk.size(), value.size() - offset));
    });
    if (hash_bytes(value) != reference.checksum) {
      throw_error(ErrorCode::kCorrupt, "the catalog value of key={:?} fails its checksum", key);
    }
    return value;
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
                                                        view_text(value).substr(offset, kChunkBytes))}));
    });
    return kChunkedTag + std::string(view_text(encode_message(reference)));
  }

  // Deletes the chunks of values that were replaced, deleted or never committed.
  void sweep_chunks() {
    std::map<std::string, std::string> keys_by_blob_id;
    scan_range(make_prefix_range(kChunkPrefix), true, [&](const std::string& chunk_key, const std::string&, uint64_t) {
      keys_by_blob_id[chunk_key.substr(kChunkPrefix.size(), kBlobIdSize)] =
          chunk_key.substr(kChunkPrefix.size() + kBlobIdSize + kChunkIndexSize);
    });
    for (const auto& [blob_id, key] : keys_by_blob_id) {
      if (const std::scoped_lock lock(mutex); staged_blob_ids.contains(blob_id)) continue;
      const auto reference = parse_chunked_value(read_stored_value(kValuePrefix + key, 0));
      if (reference && reference->blob_id == blob_id) continue;
      commit_operations(Json::array({make_delete_operation(make_prefix_range(kChunkPrefix + blob_id))}));
    }
  }

  void maintain_periodically(const std::stop_token& stop_token) {
    const Duration interval = evaluate_failpoint("metadata.maintain_often") ? 100ms : kMaintenanceInterval;
    while (sleep_unless_stopped(interval, stop_token)) {
      try {
        if (unswept_bytes >= kSweepThresholdBytes) {
          unswept_bytes = 0;
          sweep_chunks();
        }
        // A read that starts after this check uses `revision` or a later one.
        const uint64_t revision = get_revision(lease.run_fenced_transaction({}, {}, {}));
        if (reader_count == 0) etcd.call_cluster("kv/compaction", format_json({{"revision", revision}}), 5s);
      } catch (const Error& error) {
        spdlog::debug("compaction_skipped error={:?}", std::string_view(error.what()));
      }
    }
  }

  EtcdClient etcd;
  LeaderLease lease;
  std::mutex mutex;  // Guards written_revision, idle_lanes and staged_blob_ids.
  // At or after every completed write, also of earlier leaders.
  uint64_t written_revision = get_revision(lease.run_fenced_transaction({}, {}, {}));
  std::condition_variable lane_condition;
  std::vector<size_t> idle_lanes = std::vector<size_t>(kLaneCount);
  std::array<uint64_t, kLaneCount> lane_versions{};
  std::set<std::string> staged_blob_ids;
  std::atomic<size_t> reader_count = 0;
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

std::optional<Bytes> MetadataStore::read_value(const std::string& key) {
  std::optional<Bytes> result;
  state_->visit_values(make_key_range(kValuePrefix + key),
                       [&](const std::string&, Bytes value) { result = std::move(value); });
  return result;
}

void MetadataStore::read_prefix(const std::string& prefix,
                                const std::function<void(const std::string& key, Bytes value)>& visit) {
  state_->visit_values(make_prefix_range(kValuePrefix + prefix), visit);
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
    const bool is_inline = inline_bytes + value->size() <= kChunkBytes;
    inline_bytes += is_inline ? value->size() : 0;
    operations.push_back(make_put_operation(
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
