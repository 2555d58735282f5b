#include "metadata/continuity_monitor.h"

#include <numeric>

#include "base/parallel.h"
#include "metadata/supervisor/protocol.h"

namespace tercet {
namespace {

constexpr const char* kVerifiedRunsKey = "storage/v1/verified_runs";
constexpr Duration kCallTimeout = 500ms;
constexpr Duration kUntrustedPollInterval = 20ms;
constexpr Duration kTrustedPollInterval = 500ms;

}  // namespace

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

std::vector<uint64_t> ContinuityMonitor::read_run_ids(std::vector<uint64_t> fallback_ids) {
  run_in_parallel(members_.size(), [&](size_t index) {
    try {
      fallback_ids[index] =
          client_.call_method(members_[index].supervisor_address, ReadRunIdRequest{}, {.timeout = kCallTimeout}).run_id;
    } catch (const Error&) {
      return;
    }
  });
  return fallback_ids;
}

void ContinuityMonitor::run_monitor_loop(const std::stop_token& stop_token) {
  for (Duration delay{}; sleep_unless_stopped(delay, stop_token);) {
    if (is_history_trusted_()) {
      delay = kTrustedPollInterval;
      const std::vector<uint64_t> run_ids = read_run_ids(verified_ids_);
      // The write is fenced, so it fails if these processes started on another history than the leader's.
      if (run_ids != verified_ids_) store_.commit_writes({.puts = {{kVerifiedRunsKey, encode_message(run_ids)}}});
      verified_ids_ = run_ids;
    } else if (!is_continuous_) {
      delay = kUntrustedPollInterval;
      const std::vector<uint64_t> run_ids = read_run_ids(std::vector<uint64_t>(members_.size()));
      const size_t same_count =
          std::inner_product(run_ids.begin(), run_ids.end(), verified_ids_.begin(), size_t{0}, std::plus(),
                             [](uint64_t id, uint64_t verified_id) { return id != 0 && id == verified_id; });
      is_continuous_ = same_count > members_.size() / 2;
    }
  }
}

}  // namespace tercet
