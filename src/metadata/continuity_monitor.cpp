#include "metadata/continuity_monitor.h"

#include <algorithm>
#include <set>

#include "base/parallel.h"
#include "metadata/supervisor/protocol.h"

namespace tercet {
namespace {

constexpr const char* kVerifiedRunsKey = "storage/v1/verified_runs";
constexpr Duration kCallTimeout = 500ms;
constexpr Duration kUntrustedPollInterval = 20ms;
constexpr Duration kTrustedPollInterval = 500ms;

using Runs = std::vector<std::optional<ReadRunIdRequest::Response>>;

Runs read_runs(RpcClient& client, std::span<const MetadataMember> members) {
  Runs runs(members.size());
  run_in_parallel(members.size(), [&](size_t index) {
    try {
      runs[index] =
          client.call_method(members[index].supervisor_address, ReadRunIdRequest{}, {.timeout = kCallTimeout});
    } catch (const Error&) {
      return;
    }
  });
  return runs;
}

bool has_verified_majority(const Runs& runs, std::span<const uint64_t> recorded_ids) {
  std::set<uint64_t> verified_ids(std::from_range, recorded_ids);
  const auto is_verified = [&](uint64_t id) { return id != 0 && verified_ids.contains(id); };
  const ptrdiff_t majority = std::ssize(runs) / 2 + 1;
  // One run can have joined another that had just joined.
  for (size_t pass = 0; pass < runs.size(); ++pass) {
    for (const auto& run : runs) {
      if (run && std::ranges::count_if(run->joined_run_ids, is_verified) >= majority) verified_ids.insert(run->run_id);
    }
  }
  return std::ranges::count_if(runs, [&](const auto& run) { return run && is_verified(run->run_id); }) >= majority;
}

}  // namespace

std::vector<uint64_t> read_run_ids(RpcClient& client, std::span<const MetadataMember> members,
                                   std::vector<uint64_t> fallback_ids) {
  const Runs runs = read_runs(client, members);
  for (size_t index = 0; index < runs.size(); ++index) {
    if (runs[index] && runs[index]->run_id != 0) fallback_ids[index] = runs[index]->run_id;
  }
  return fallback_ids;
}

ContinuityMonitor::ContinuityMonitor(const ProcessConfig& config, MetadataStore& store,
                                     std::function<bool()> is_history_trusted)
    : members_(config.metadata_members),
      store_(store),
      is_history_trusted_(std::move(is_history_trusted)),
      client_(config.credentials, kMiB),
      verified_ids_(members_.size()) {
  if (const auto value = store.read_value(kVerifiedRunsKey)) {
    verified_ids_ = decode_message<std::vector<uint64_t>>(*value);
    verified_ids_.resize(members_.size());
  }
  thread_ = std::jthread(std::bind_front(&ContinuityMonitor::run_monitor_loop, this));
}

void ContinuityMonitor::run_monitor_loop(const std::stop_token& stop_token) {
  for (Duration delay{}; sleep_unless_stopped(delay, stop_token);) {
    if (is_history_trusted_()) {
      delay = kTrustedPollInterval;
      const std::vector<uint64_t> run_ids = read_run_ids(client_, members_, verified_ids_);
      // The write is fenced, so it fails if these processes started on another history than the leader's.
      if (run_ids != verified_ids_) store_.commit_writes({.puts = {{kVerifiedRunsKey, encode_message(run_ids)}}});
      verified_ids_ = run_ids;
    } else if (!is_continuous_) {
      delay = kUntrustedPollInterval;
      is_continuous_ = has_verified_majority(read_runs(client_, members_), verified_ids_);
    }
  }
}

}  // namespace tercet
